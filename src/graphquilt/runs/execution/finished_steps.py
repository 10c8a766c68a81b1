"""A standby reads the receipts while a run goes on, so that it has few left to read if it is elected."""

from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import Receipt, RunRecord


class FinishedSteps:
    """Holds the receipts of the steps that are complete. Receipts never change, so these cannot go stale."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._receipts: dict[tuple[str, str], list[Receipt]] = {}
        """By the run's `work_space` and the step."""

    def read_ahead(self) -> None:
        """Read the steps that have ended since the last call, and forget the runs that have."""
        known, wanted = self._receipts, {}
        for run in self._ledger.queue():
            for step in self._ledger.progress(run).steps:
                if step.done == step.tasks:
                    key = run.work_space, step.name
                    wanted[key] = known.get(key) or self._complete(run, step.name, step.tasks)
        self._receipts = wanted

    def take(self, run: RunRecord, step: str) -> list[Receipt]:
        """The receipts of any step, from the catalog if they are not held here."""
        return self._receipts.pop((run.work_space, step), None) or self._ledger.receipts(run, step)

    def _complete(self, run: RunRecord, step: str, tasks: int) -> list[Receipt]:
        """The receipts are counted again, since the run may have been restarted after its record was read."""
        receipts = self._ledger.receipts(run, step)
        return receipts if sum(not receipt.result.unfinished for receipt in receipts) == tasks else []
