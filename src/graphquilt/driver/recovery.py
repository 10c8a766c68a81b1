"""Finds out whether the blobs that a task has missed are lost, and has those made again."""

from collections import defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from functools import partial
from typing import Final

from graphquilt.dataflow.tasks import Replan
from graphquilt.driver.backlog import Backlog
from graphquilt.driver.blame import LONGEST_RETRY_SECONDS, SECOND_MACHINE_SECONDS
from graphquilt.driver.dealing import Dealer
from graphquilt.driver.dispatcher import Dispatcher
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.loop import Loop
from graphquilt.driver.requests import TaskFailure
from graphquilt.errors import LOST_ADVICE, GraphquiltError
from graphquilt.runs import caches
from graphquilt.runs.copies import (
    SHORT_PING_SECONDS,
    SNAPSHOT_LOST,
    find_lost,
    found_again,
    is_of_previous_run,
    is_snapshot_lost,
    plan_without_lost_blobs,
)
from graphquilt.runs.records import RunRecord, TaskId
from graphquilt.storage.blobs import BlobRef

OVERDUE_SECONDS: Final = 900.0
"""How long to wait for a blob that we cannot recompute, or do not want to.

Beyond that, a saved partition is waited for while a store is away, and on a cluster the previous run until
an operator gives it up.
"""
CACHE_SECONDS: Final = 30.0
"""How long to wait for the stores that have a part of the cache, before all the input is read instead."""
LOOK_AGAIN_SECONDS: Final = 3.0
"""How often to look for the blobs that are being made again."""


@dataclass
class _Absence:
    """Every missing blob has its own clock, or a trickle of unrelated misses would look like one outage."""

    first_noticed: float
    last_noticed: float
    machines: set[str] = field(default_factory=set)
    """The machines that could not read it."""


class Recovery:
    def __init__(
        self,
        run: RunRecord,
        backlog: Backlog,
        dispatcher: Dispatcher,
        dealer: Dealer,
        fleet: Fleet,
        loop: Loop,
    ) -> None:
        self._run = run
        self._backlog = backlog
        self._dispatcher = dispatcher
        self._dealer = dealer
        self._fleet = fleet
        self._loop = loop
        self.replan: Replan | None = None
        """How to go on, once blobs of the previous run have turned out to be lost."""
        self.short_of_copies: str | None = None
        """What publishing waits for, until a loss gives the run work again."""
        self._overdue_seconds = OVERDUE_SECONDS
        self._of_previous_run: set[str] = set()
        self._absences: dict[str, _Absence] = {}
        self._missed_by_task: defaultdict[TaskId, set[str]] = defaultdict(set)
        self._is_auditing = False
        self._is_proving_loss = False
        self._is_looking_again = False

    def at_risk(self) -> list[BlobRef]:
        """The blobs that the run needs, and that only our machines' disks have. Any thread may ask."""
        refs = self._backlog.stored() + self._dealer.index_pages()
        return [ref for ref in refs if not self._fleet.blobs.is_in_home(ref.space)]

    @property
    def advice(self) -> str:
        """What to add to the reason why tasks wait."""
        is_awaited = self._fleet.blobs.nodes and not self._of_previous_run.isdisjoint(self._absences)
        return f"part of the previous run is missing ({LOST_ADVICE}); " if is_awaited else ""

    def on_success(self, task: TaskId) -> None:
        self._found(self._missed_by_task.pop(task, ()))

    def on_missed(self, task: TaskId, machine: str, failure: TaskFailure) -> None:
        """A task could not read some blobs. They may be step indexes, outputs, or older than the run."""
        digests = set(failure.digests)
        self._missed_by_task[task] |= digests
        workers = set(self._dealer.rosters.get(self._backlog.steps[task.step].space) or ())
        self._dispatcher.machines.note_unreached(workers.intersection(failure.unreached), self._loop.now())
        for digest in digests:
            self._note_absent(digest).machines.add(machine)
        if any(page.digest in digests for page in self._dealer.index_pages()):
            self._dealer.renew_step_indexes()
        if self._is_auditing:
            return  # If that does not help, the task will fail again.
        if suspects := {ref for digest in digests for ref in self._backlog.stored_with(digest)}:
            self._audit(suspects)
        elif not self._dealer.is_writing_an_index:
            self._audit_previous(digests, f"task {task}: {failure.message}")

    def _audit(self, suspects: set[BlobRef]) -> None:
        blobs = self._fleet.blobs

        def audit() -> tuple[list[BlobRef], bool]:
            self._fleet.note_stores()
            if self._fleet.parking:
                self._fleet.parking.put_back(set(self.at_risk()))
            lost = find_lost(blobs, sorted(suspects), self.at_risk)
            return lost, bool(lost and blobs.unreachable(SHORT_PING_SECONDS))

        def on_audited(lost: list[BlobRef], misses_stores: bool) -> None:
            self._is_auditing = False
            self._found(ref.digest for ref in suspects.difference(lost))
            # We may be cut off together with the worker that missed them. Its task is being tried elsewhere.
            if not misses_stores or any(map(self._is_widely_missed, suspects)):
                self.remake(lost)

        self._is_auditing = True
        self._loop.wait_for(audit, lambda found: on_audited(*found))

    def _is_widely_missed(self, ref: BlobRef) -> bool:
        """Whether a second machine has missed it too, or has had the time to turn up."""
        if (absence := self._absences.get(ref.digest)) is None:
            return False
        has_waited = absence.last_noticed - absence.first_noticed >= SECOND_MACHINE_SECONDS
        return has_waited or len(absence.machines) >= min(2, self._fleet.health.machines)

    def _audit_previous(self, digests: Collection[str], reason: str) -> None:
        """Go on without the lost parts of the previous run. Anything else that is older is the snapshot's."""
        # One machine's word is not enough, since it may be the only one that cannot reach the blob.
        absences = [self._absences[digest] for digest in digests]
        now = self._loop.now()
        confirmed = [each for each in absences if self._dispatcher.machines.confirm(each.machines, now)]
        overdue = any(map(self._is_overdue, confirmed))
        has_waited = any(now - each.first_noticed >= CACHE_SECONDS for each in absences)
        fleet = self._fleet

        def audit() -> Replan | None:
            if replan := caches.plan_without_lost_cache(self._run, fleet.blobs, digests, overdue=has_waited):
                return replan
            if is_of_previous_run(self._run, fleet.ledger, fleet.blobs, digests):
                self._of_previous_run = set(digests)
                return plan_without_lost_blobs(self._run, fleet.ledger, fleet.blobs, digests, overdue=overdue)
            if overdue or (confirmed and is_snapshot_lost(self._run, fleet.blobs, digests)):
                raise GraphquiltError(f"{reason}. {SNAPSHOT_LOST}")
            return None

        def on_audited(replan: Replan | None) -> None:
            self._is_auditing = False
            self.replan = self.replan or replan

        self._is_auditing = True
        self._loop.wait_for(audit, on_audited)

    def remake(self, missing: list[BlobRef]) -> None:
        """Recompute scratch at once, and what is kept once no disk has it or it is overdue.

        A saved partition is waited for until no disk has it.
        """
        if not missing:
            return
        protected = self._backlog.protected()
        saved = self._backlog.saved()
        awaited = {ref for ref in missing if ref in protected}
        overdue = {ref for ref in awaited if self._is_overdue(self._note_absent(ref.digest))}
        self._lose(set(missing).difference(awaited) | (overdue - saved))
        blobs = self._fleet.blobs
        late = sorted(overdue & saved)
        early = sorted(awaited - overdue)

        def prove() -> list[BlobRef]:
            return blobs.gone(late, overdue=True) + blobs.gone(early, overdue=False)

        def on_proved(lost: list[BlobRef]) -> None:
            self._is_proving_loss = False
            self._lose(set(lost))

        if (late or early) and not self._is_proving_loss:
            self._is_proving_loss = True
            self._loop.wait_for(prove, on_proved)

    def _lose(self, lost: set[BlobRef]) -> None:
        if not lost:
            return
        self._found(ref.digest for ref in lost)  # Their new copies get new clocks.
        self.short_of_copies = None
        self._backlog.lose(lost)
        self._look_again()
        self.withdraw_unready()
        if lost.intersection(self._dealer.index_pages()):
            self._dealer.renew_step_indexes()

    def withdraw_unready(self) -> None:
        # The newest go first, or each would start in the slot that an older one gives up.
        for task in list(reversed(self._dispatcher.assignments)):
            state = self._backlog.steps[task.step]
            if not state.is_ready(task.number):
                self._dispatcher.withdraw(task)
                state.candidates.add(task.number)

    def _look_again(self) -> None:
        """Machines that were only away may return long before their blobs have been made again."""
        given_up = list(self._backlog.given_up)

        def on_looked(found: list[BlobRef]) -> None:
            self._is_looking_again = False
            if found and not self._dispatcher.disputed:  # A remake that has given another result must go on.
                for task in self._backlog.regain(found):
                    self._dispatcher.call_off(task)
            self._look_again()

        if given_up and not self._is_looking_again:
            self._is_looking_again = True
            look = partial(found_again, self._fleet.blobs, given_up)
            self._loop.later(look, on_looked, after=LOOK_AGAIN_SECONDS)

    def _note_absent(self, digest: str) -> _Absence:
        now = self._loop.now()
        absence = self._absences.get(digest)
        # If nobody has missed it for a long time, it may have been back in between.
        forget_after = max(self._overdue_seconds / 3, 3 * LONGEST_RETRY_SECONDS)
        if absence is None or now - absence.last_noticed > forget_after:
            absence = self._absences[digest] = _Absence(first_noticed=now, last_noticed=now)
        absence.last_noticed = now
        return absence

    def _found(self, digests: Iterable[str]) -> None:
        for digest in digests:
            self._absences.pop(digest, None)

    def _is_overdue(self, absence: _Absence) -> bool:
        return absence.last_noticed - absence.first_noticed >= self._overdue_seconds
