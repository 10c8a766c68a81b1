"""The policy of one run: which results get receipts, when a partition is saved, and when the run ends.

Nothing here waits for the catalog. A task's blobs are already stored when it reports, and a repeat would
give the same bytes. So the tasks that read them start at once, and the receipt follows in the next commit.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from functools import partial
from typing import Final, NamedTuple

from graphquilt.dataflow.tasks import Replan, Step
from graphquilt.driver import chores
from graphquilt.driver.backlog import Backlog
from graphquilt.driver.blame import Opinion
from graphquilt.driver.dealing import Dealer
from graphquilt.driver.dispatcher import Dispatcher
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.health import Health
from graphquilt.driver.heartbeat import Heartbeat
from graphquilt.driver.loop import Loop
from graphquilt.driver.recorder import End
from graphquilt.driver.recovery import Recovery
from graphquilt.driver.requests import Outcome, TaskSuccess
from graphquilt.errors import GraphquiltError, RefusedError, brief
from graphquilt.runs.copies import SHORT_PING_SECONDS, short_of_copies
from graphquilt.runs.patience import GIVE_UP_SECONDS
from graphquilt.runs.records import HistoryEntry, Progress, Receipt, RunRecord, StepProgress, TaskId
from graphquilt.storage.blobs import BlobRef

HISTORY_ENTRIES_PER_BATCH: Final = 5000
MOST_REMAKES: Final = 3
"""Running a task again counts as progress only so often between two receipts. More is going in a circle."""
CHECK_COPIES_SECONDS: Final = 1.0
MUCH_WORK_SECONDS: Final = 60.0
LONGEST_JOB_SECONDS: Final = 900.0
"""Until then, a job that has met no error is taken to be slow, and not blocked. It may copy a whole disk."""


class Batch(NamedTuple):
    """What a schedule has to record, all as of one moment. The bookkeeper commits it from another thread."""

    run: RunRecord
    receipts: tuple[Receipt, ...]
    history: tuple[HistoryEntry, ...]
    progress: Progress
    unsaved: frozenset[int]
    """The partitions that may still be trained."""
    unneeded: tuple[BlobRef, ...]
    """The blobs to delete once the receipts are committed. Without those, a new driver would need them."""


class Discredited(Replan):
    """A result with a receipt has turned out to be wrong, before any partition was saved."""


class Retraction(NamedTuple):
    """Likewise, but there are saved partitions, and none was made from it. Only these receipts are to go."""

    task: TaskId
    made_from_it: list[TaskId]


class Schedule:
    """Turn the loop and call `advance` until there is an `end`, or until either raises our error."""

    def __init__(
        self,
        run: RunRecord,
        plan: Sequence[Step],
        fleet: Fleet,
        loop: Loop,
        health: Health | None = None,
        heartbeat: Heartbeat | None = None,
    ) -> None:
        """A schedule that goes on beside a run's has a `health` and a `heartbeat` of its own."""
        self._heartbeat = heartbeat or fleet.heartbeat
        self.run = run
        self._fleet = fleet
        self._loop = loop
        self.backlog = Backlog(run, plan)
        self.dispatcher = Dispatcher(fleet, loop, health or fleet.health, self._on_outcome)
        self._dealer = Dealer(run, self.backlog, self.dispatcher, fleet, loop)
        self.recovery = Recovery(run, self.backlog, self.dispatcher, self._dealer, fleet, loop)
        self.end: End | Replan | Retraction | None = None
        self.waiting_for: str | None = None
        """What is holding the run up, in words for `status`."""
        self.receipts: list[Receipt] = []
        self.unneeded: list[BlobRef] = []
        """These two gather for the next `Batch`."""
        self.timeline_offset = 0.0
        """Adding this to a time of the loop's clock gives a time on the run's timeline."""

        self._well_at = loop.now()
        self._unhindered_at = loop.now()
        self._remakes: Counter[TaskId] = Counter()
        self._disproved: str | None = None
        self._is_checking_copies = False
        self._uncounted: dict[TaskId, bool] = {}
        """The trained partitions whose copies are being counted, and whether some were found short."""
        self._to_count: dict[TaskId, Opinion] = {}
        self._count_due = -math.inf
        """When the next count begins, unless the last one ends first."""

    def resume(
        self,
        receipts: Iterable[Receipt],
        disputed: Collection[TaskId] = (),
        earlier: Iterable[StepProgress] = (),
    ) -> None:
        """Take in what earlier drivers recorded. Scratch that they failed to free is left to retention."""
        for receipt in sorted(receipts, key=lambda receipt: self.backlog.steps[receipt.task.step].position):
            self._accept(receipt)
            self._count(receipt)
            self._heartbeat.beat()  # A large run has so many that this takes a while.
        for step in earlier:
            if state := self.backlog.steps.get(step.name):
                state.tally.add_redone(step.redone, step.redone_cpu_seconds)
        self.backlog.free(at_once=True)
        self.dispatcher.disputed.update(disputed)
        for task in disputed:
            # Its lost blobs may be back, which settles nothing. Those of a saved partition are surely lost.
            state = self.backlog.steps[task.step]
            if task.number in state.receipts and not state.step.saved:
                self.backlog.reopen(task)

    def advance(self) -> None:
        self.end = self.end or self.recovery.replan
        if self.end:
            return
        self.dispatcher.advance()
        if self.end:
            return
        self._reopen_contradicted()
        self._dealer.deal(held_back=self._uncounted)
        self.dispatcher.submit()
        if self._to_count and self._loop.now() >= self._count_due:
            self._count_copies()
        if self.backlog.is_empty() and not (self._is_checking_copies or self.dispatcher.may_be_contradicted):
            self._check_copies()
        self.unneeded += self.backlog.free()
        self._note_waiting()

    def take_batch(self) -> Batch:
        """Hand over what has happened since the last batch."""
        history = self.dispatcher.history[:HISTORY_ENTRIES_PER_BATCH]
        saved_steps = [state for state in self.backlog.steps.values() if state.step.saved]
        batch = Batch(
            run=self.run,
            receipts=tuple(self.receipts),
            history=tuple(entry._replace(time=entry.time + self.timeline_offset) for entry in history),
            progress=self.progress(),
            unsaved=frozenset(number for state in saved_steps for number in state.due),
            unneeded=tuple(self.unneeded),
        )
        self.receipts = []
        self.unneeded = []
        del self.dispatcher.history[: len(history)]
        return batch

    def note_committed(self, batch: Batch) -> None:
        """The heartbeat beats here, since we get here only while the loop turns and commits pass."""
        if batch.receipts:
            self._heartbeat.advance()
        elif not self.is_held_up:
            self._heartbeat.beat()

    def progress(self) -> Progress:
        """This may be called from any thread."""
        waiting_for = None if self.end else self.waiting_for
        return Progress(
            steps=tuple(state.tally.progress() for state in self.backlog.steps.values()),
            waiting_for=waiting_for and brief(waiting_for),
            disputed=tuple(sorted(self.dispatcher.disputed.copy())),
            disproved=self._disproved,
        )

    @property
    def is_held_up(self) -> bool:
        """Whether the run stands still for a reason that may lie with the driver's own machine."""
        lacks_copies = self.recovery.short_of_copies or any(self._uncounted.values())
        if self._loop.waiting_for or (self._heartbeat.is_cut_off and (self._loop.awaited or lacks_copies)):
            return not self.dispatcher.is_working
        if lacks_copies:
            return not self.dispatcher.machines.fit  # The workers have seen that too, if there are any.
        if any(self._loop.now() - began < LONGEST_JOB_SECONDS for began in self._loop.awaited.values()):
            return False  # Another driver would only begin it again.
        return not (self.dispatcher.is_up_to_the_machines or self._fleet.running_chores)

    def _note_waiting(self) -> None:
        now = self._loop.now()
        for_tasks = None if self.backlog.is_empty() else self.dispatcher.obstacle()
        for_tasks = for_tasks and self.recovery.advice + for_tasks
        unsaved = sum(self._uncounted.values())
        for_copies = f"waiting for storage nodes: {unsaved} partition(s) lack a copy" if unsaved else None
        obstacle = self._loop.waiting_for or self.recovery.short_of_copies or for_copies or for_tasks
        self.waiting_for = obstacle or self.dispatcher.long_task()
        self._heartbeat.is_stuck = bool(obstacle) and not self.dispatcher.is_working
        self._heartbeat.has_long_task = self.dispatcher.oldest_seconds > MUCH_WORK_SECONDS
        if not obstacle:
            self._unhindered_at = now
        # A retry that merely looks well must not restart the clock, or slow failures could go on for ever.
        if not (obstacle or self.dispatcher.is_troubled):
            self._well_at = now
        # But the time that a long retry has taken does not count towards a wait of the driver's own.
        since = self._well_at if for_tasks else max(self._well_at, self._unhindered_at)
        if obstacle and now - since >= GIVE_UP_SECONDS and not self.dispatcher.is_working:
            minutes = f"{GIVE_UP_SECONDS / 60:.0f} minutes"
            raise GraphquiltError(f"gave up after {minutes} {obstacle}. Repeat the command to resume")

    # Results

    def _on_outcome(self, task: TaskId, machine: str, outcome: Outcome) -> None:
        state = self.backlog.steps[task.step]
        is_to_be_saved = state.step.saved and task.number not in state.receipts
        if not isinstance(outcome, TaskSuccess):
            if outcome.kind == "lost":
                self.recovery.on_missed(task, machine, outcome)
        elif is_to_be_saved and self._fleet.blobs.nodes:
            self._uncounted[task] = False
            self._to_count[task] = Opinion(machine, outcome)
        else:
            self._on_success(task, machine, outcome)

    def _count_copies(self) -> None:
        """Its receipt will say that a partition is saved, and nobody has repaired its blobs since their put.

        That may be long ago, if its worker or the scheduler was paused.
        """
        trained, self._to_count = self._to_count, {}

        def on_counted(lost: set[BlobRef], short: set[BlobRef]) -> None:
            self._count_due = -math.inf
            for task, (machine, success) in trained.items():
                del self._uncounted[task]
                if lost.intersection(success.result.blobs.values()):
                    self.backlog.steps[task.step].candidates.add(task.number)
                elif short.intersection(success.result.blobs.values()):
                    self._uncounted[task] = True
                else:
                    self._on_success(task, machine, success)
            if again := {task: opinion for task, opinion in trained.items() if task in self._uncounted}:
                self._loop.after(CHECK_COPIES_SECONDS, lambda: self._to_count.update(again))

        self._count_due = self._loop.now() + CHECK_COPIES_SECONDS
        refs = [ref for _, success in trained.values() for ref in success.result.blobs.values()]
        self._loop.wait_for(partial(self._secure, refs), lambda found: on_counted(*map(set, found)))

    def _on_success(self, task: TaskId, machine: str, success: TaskSuccess) -> None:
        state = self.backlog.steps[task.step]
        result = success.result
        known = state.results.get(task.number)
        if known not in (None, result):
            self._discredit(task)
        if self.end or task.number not in state.due:
            return
        if result.replan:  # It gets no receipt. After a crash, the task runs again and says the same.
            self.end = result.replan
            return
        now = self._loop.now()
        # The machine knows how long the task took, but its clock cannot say when that was.
        started = round(now + self.timeline_offset - success.cost.seconds, 4)
        receipt = Receipt(
            task=task,
            result=result,
            worker=machine,
            cost=success.cost.model_copy(update={"started": started}),
            keeps=tuple(output for output in state.step.keeps if output in result.blobs),
        )
        self.recovery.on_success(task)
        self._accept(receipt)
        if known is None:
            self.receipts.append(receipt)
            self._count(receipt)
            self._remakes.clear()
        else:
            self._remakes[task] += 1
            state.tally.add_redone(1, success.cost.cpu_seconds)
        if self._remakes[task] <= MOST_REMAKES:
            self._well_at = now

    def _reopen_contradicted(self) -> None:
        """Run the tasks again whose receipts are in doubt. Their readers wait until that is settled."""
        while self.dispatcher.contradicted:
            self.backlog.reopen(self.dispatcher.contradicted.pop())
            self.recovery.withdraw_unready()

    def _discredit(self, task: TaskId) -> None:
        steps = self.backlog.steps
        worker = steps[task.step].receipts[task.number].worker
        reason = f"the result that task {task} gave on {worker} was contradicted"
        self.dispatcher.disputed.add(task)  # Another driver may take over before the receipt has gone.
        made_from_it = self.backlog.made_from(task)
        if spoiled := sum(steps[each.step].step.saved for each in made_from_it):
            self._disproved = (
                f"{reason}, and {spoiled} saved partition(s) were made from it. They are kept, but the run "
                "cannot be published. Run the input under a new ID, and free them with `graphquilt cancel`"
            )
        if self._disproved:
            self.end = End.by(GraphquiltError(self._disproved))
        elif any(each.step.saved and each.results for each in steps.values()):
            self.end = Retraction(task, made_from_it)
        else:
            self.end = Discredited(self.run.spec, reason)

    def _accept(self, receipt: Receipt) -> None:
        if receipt.result.refusal is None:
            self.backlog.finish(receipt.task, receipt.result)
        else:
            self.end = End("refused", receipt.result.refusal, RefusedError.exit_code)

    def _count(self, receipt: Receipt) -> None:
        state = self.backlog.steps[receipt.task.step]
        state.receipts[receipt.task.number] = receipt
        state.tally.add(receipt)

    # Publishing

    def _check_copies(self) -> None:
        """Every task is done. Make sure that each blob that will be published has all its copies."""
        self._is_checking_copies = True
        secure = partial(self._secure, self.backlog.kept())
        self._loop.wait_for(secure, lambda found: self._on_copies_checked(*found))

    def _secure(self, refs: list[BlobRef]) -> tuple[list[BlobRef], list[BlobRef]]:
        """A job that repairs the blobs, and returns those that have no copy and those that have too few."""
        short = short_of_copies(self._fleet.blobs, refs, quick=True)
        if short and self._fleet.blobs.unreachable(SHORT_PING_SECONDS):
            short = chores.short_to_the_workers(self._fleet, short)  # It may be we who are cut off.
        return chores.repair(self._fleet, short), self._fleet.blobs.unsaved(short)

    def _on_copies_checked(self, lost: list[BlobRef], short: list[BlobRef]) -> None:
        self._is_checking_copies = False
        if lost or short:
            self.recovery.short_of_copies = f"waiting for storage nodes: {len(short)} blob(s) lack a copy"
            self.recovery.remake(lost)
            if self.backlog.is_empty():
                self._is_checking_copies = True
                self._loop.after(CHECK_COPIES_SECONDS, self._check_copies)
        elif self.backlog.is_empty() and not (self.end or self.dispatcher.may_be_contradicted):
            *_, last = self.backlog.steps.values()
            self.end = End("published", manifest=last.results[0])
