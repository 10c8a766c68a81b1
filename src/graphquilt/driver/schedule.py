"""The policy of one run: which tasks start, which results get receipts, and what to do about lost blobs.

Nothing here waits for the catalog. A task's blobs are already stored when it reports, and a repeat would
give the same bytes. So the tasks that read them start at once, and the receipt follows in the next commit.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Final, NamedTuple, TypeVar

from graphquilt.dataflow.tasks import Replan, Step
from graphquilt.driver import chores
from graphquilt.driver.backlog import Backlog, StepState
from graphquilt.driver.blame import LONGEST_RETRY_SECONDS, SECOND_MACHINE_SECONDS
from graphquilt.driver.dispatcher import Assignment, Dispatcher
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.loop import Loop
from graphquilt.driver.opinions import Opinion
from graphquilt.driver.recorder import End
from graphquilt.driver.requests import (
    Outcome,
    StepRequest,
    TaskFailure,
    TaskSuccess,
    excerpt,
    write_step_index,
)
from graphquilt.driver.tally import Tally
from graphquilt.errors import GraphquiltError, RefusedError, brief
from graphquilt.runs import caches
from graphquilt.runs.copies import (
    SHORT_PING_SECONDS,
    SNAPSHOT_LOST,
    find_lost,
    found_again,
    is_of_previous_run,
    is_snapshot_lost,
    missing_singles,
    plan_without_lost_blobs,
    short_of_copies,
)
from graphquilt.runs.patience import GIVE_UP_SECONDS
from graphquilt.runs.records import (
    HistoryEntry,
    Progress,
    Receipt,
    RunRecord,
    TaskId,
)
from graphquilt.storage.blobs import SCRATCH, BlobRef
from graphquilt.storage.grouping import grouped

T = TypeVar("T")

INLINE_TASKS: Final = 8
"""A step with this many tasks or fewer needs no step index, since its results fit inside each request."""
TASKS_PER_SUBMISSION: Final = 1000
"""The first machines get their shares of a step while the others' are prepared."""
HISTORY_ENTRIES_PER_BATCH: Final = 5000
MOST_REMAKES: Final = 3
"""Running a task again counts as progress only so often between two receipts. More is going in a circle."""
LONGEST_TASK_SHARE: Final = 2
LONGEST_TRAINING_SHARE: Final = 100
"""No sound task takes this many times as long as all the run's work before it, at the usual effort."""
CHECK_COPIES_SECONDS: Final = 1.0
OVERDUE_SECONDS: Final = 900.0
"""How long to wait for a blob that we cannot recompute, or do not want to.

A saved partition and the previous run are waited for beyond that, as long as any disk may still have a copy.
"""
LOOK_AGAIN_SECONDS: Final = 3.0
"""How often to look for the blobs that are being made again."""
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


@dataclass
class _Absence:
    """Every missing blob has its own clock, or a trickle of unrelated misses would look like one outage."""

    first_noticed: float
    last_noticed: float
    machines: set[str] = field(default_factory=set)
    """The machines that could not read it."""


class Schedule:
    """Turn the loop and call `advance` until there is an `end`, or until either raises our error."""

    def __init__(self, run: RunRecord, plan: Sequence[Step], fleet: Fleet, loop: Loop) -> None:
        self.run = run
        self._fleet = fleet
        self._loop = loop
        self.backlog = Backlog(run, plan)
        self.dispatcher = Dispatcher(fleet, loop, fleet.health, self._on_outcome)
        self.end: End | Replan | Retraction | None = None
        self.waiting_for: str | None = None
        """What is holding the run up, in words for `status`."""
        self.receipts: list[Receipt] = []
        self.unneeded: list[BlobRef] = []
        """These two gather for the next `Batch`."""
        self.timeline_offset = 0.0
        """Adding this to a time of the loop's clock gives a time on the run's timeline."""

        self._tallies = {step.name: Tally(step) for step in plan}
        self._rosters: dict[str, Sequence[str] | None] = {}
        """The machines that hold each step's blobs, in order, or None while they are being chosen."""
        self._step_indexes: dict[str, BlobRef | None] = {}
        """The step index of each large step that has finished, or None while it is being written."""
        self._well_at = loop.now()
        self._unhindered_at = loop.now()
        self._recorded: dict[TaskId, Receipt] = {}
        self._remakes: Counter[TaskId] = Counter()
        self._disproved: str | None = None
        self._jobs: dict[object, float] = {}
        """When each began, of the jobs on storage for which the run is waiting."""

        self._overdue_seconds = OVERDUE_SECONDS
        self._absences: dict[str, _Absence] = {}
        self._missed_by_task: defaultdict[TaskId, set[str]] = defaultdict(set)
        self._is_auditing = False
        self._is_proving_loss = False
        self._is_looking_again = False
        self._is_checking_copies = False
        self._short_of_copies: str | None = None
        self._uncounted: dict[TaskId, bool] = {}
        """The trained partitions whose copies are being counted, and whether some were found short."""
        self._to_count: dict[TaskId, Opinion] = {}
        self._count_due = -math.inf
        """When the next count begins, unless the last one ends first."""

    def resume(self, receipts: Iterable[Receipt], disputed: Collection[TaskId] = ()) -> None:
        """Take in what earlier drivers recorded. Scratch that they failed to free is left to retention."""
        for receipt in sorted(receipts, key=lambda receipt: self.backlog.steps[receipt.task.step].position):
            self._accept(receipt)
            self._count(receipt)
            self._fleet.heartbeat.beat()  # A large run has so many that this takes a while.
        self.backlog.free(at_once=True)
        self.dispatcher.disputed.update(disputed)
        for task in disputed:
            # Its lost blobs may be back, which settles nothing. Those of a saved partition are surely lost.
            if task in self._recorded and not self.backlog.steps[task.step].step.saved:
                self.backlog.reopen(task)

    def advance(self) -> None:
        if self.end:
            return
        self.dispatcher.advance()
        if self.end:
            return
        for state in self.backlog.steps.values():
            if state.due and state.candidates and self.dispatcher.machines.fit and self._prepare(state):
                self._start_ready_tasks(state)
        self.dispatcher.submit()
        if self._to_count and self._loop.now() >= self._count_due:
            self._count_copies()
        if self.backlog.is_empty() and not self._is_checking_copies:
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
            self._fleet.heartbeat.advance()
        elif not self.is_held_up:
            self._fleet.heartbeat.beat()

    def progress(self) -> Progress:
        """This may be called from any thread."""
        waiting_for = None if self.end else self.waiting_for
        return Progress(
            steps=tuple(tally.progress() for tally in self._tallies.values()),
            waiting_for=waiting_for and brief(waiting_for),
            disputed=tuple(sorted(self.dispatcher.disputed.copy())),
            disproved=self._disproved,
        )

    @property
    def is_held_up(self) -> bool:
        """Whether the run stands still for a reason that may lie with the driver's own machine."""
        lacks_copies = self._short_of_copies or any(self._uncounted.values())
        if self._loop.waiting_for or (self._fleet.heartbeat.is_cut_off and (self._jobs or lacks_copies)):
            return not self.dispatcher.is_working
        if lacks_copies:
            return not self.dispatcher.machines.fit  # The workers have seen that too, if there are any.
        if any(self._loop.now() - began < LONGEST_JOB_SECONDS for began in self._jobs.values()):
            return False  # Another driver would only begin it again.
        return not (self.dispatcher.is_up_to_the_machines or self._fleet.running_chores)

    def _note_waiting(self) -> None:
        now = self._loop.now()
        for_tasks = None if self.backlog.is_empty() else self.dispatcher.obstacle()
        unsaved = sum(self._uncounted.values())
        for_copies = f"waiting for storage nodes: {unsaved} partition(s) lack a copy" if unsaved else None
        obstacle = self._loop.waiting_for or self._short_of_copies or for_copies or for_tasks
        self.waiting_for = obstacle or self.dispatcher.long_task()
        self._fleet.heartbeat.is_stuck = bool(obstacle) and not self.dispatcher.is_working
        self._fleet.heartbeat.has_long_task = self.dispatcher.oldest_seconds > MUCH_WORK_SECONDS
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

    def _await(self, job: Callable[[], T], then: Callable[[T], object]) -> None:
        def on_done(result: T) -> None:
            del self._jobs[job]
            then(result)

        self._jobs[job] = self._loop.now()
        self._loop.later(job, on_done)

    # Starting tasks

    def _prepare(self, state: StepState) -> bool:
        """Ask for the roster and the step indexes that a step needs, and return whether it has them all."""
        large = {name: source for name, source in state.reads_all.items() if source.step.tasks > INLINE_TASKS}
        for name, source in large.items():
            if not source.due and name not in self._step_indexes:
                self._write_step_index(source)
        if not state.has_shared_inputs:
            return False
        if state.space not in self._rosters:
            self._rosters[state.space] = None
            choose = partial(self._fleet.roster_of, state.space)
            self._loop.later(choose, lambda roster: self._rosters.update({state.space: roster}))
        return all(map(self._step_indexes.get, large)) and self._rosters.get(state.space) is not None

    def _write_step_index(self, source: StepState) -> None:
        name = source.step.name
        space = self.run.space_of(f"index_of_{name}") + SCRATCH

        def write() -> BlobRef:
            self._fleet.roster_of(space)
            blobs = self._fleet.blobs
            blobs.avoid(self.dispatcher.machines.avoided)
            try:
                return write_step_index(blobs, space, source.all_results(), list(source.all_readers))
            finally:
                blobs.avoid(())  # Repairs must reach every store.

        self._step_indexes[name] = None
        self._await(write, lambda ref: self._step_indexes.update({name: ref}))

    def _start_ready_tasks(self, state: StepState) -> None:
        """Task number p goes to the machine that holds the first copy of its blobs."""
        step = state.step
        machines = self.dispatcher.machines
        roster = (self._rosters[state.space] or ()) if step.tasks > 1 else ()
        indexes = {name: ref for name in state.reads_all if (ref := self._step_indexes.get(name))}
        request = StepRequest(
            run_id=self.run.id,
            spec=self.run.spec,
            work_space=self.run.work_space,
            space=state.space,
            every={name: each.all_results() for name, each in state.reads_all.items() if name not in indexes},
            step_indexes=indexes,
            # A task gets more than one core only if its step could not fill the cores otherwise.
            threads=max(1, machines.slots // step.tasks) if step.threaded else 1,
        )
        # If the step that it reads is not finished, a task jumps the queue. Otherwise a machine would run all
        # of one step and then all of the next, and so use first only its network and then only its cores.
        follows_on = any(source.due for source in state.reads_own.values())
        longest_seconds = self._longest_seconds(step)
        own_outputs = grouped(step.reads_own).items()
        for count, number in enumerate(state.candidates_by_home(len(roster)), 1):
            task = TaskId(step.name, number)
            if task in self.dispatcher.assignments or task in self._uncounted or not state.is_next(number):
                continue
            own = {name: excerpt(state.reads_own[name].results[number], some) for name, some in own_outputs}
            assignment = Assignment(
                task,
                request,
                particulars={"task": task, "own": own},
                step_size=step.tasks,
                home=machines.home_of(number, step.tasks, roster),
                is_urgent=step.tasks == 1 or follows_on,
                longest_seconds=longest_seconds,
            )
            if known := self._recorded.get(task):
                assignment.recorded = Opinion(known.worker, TaskSuccess(result=known.result, cost=known.cost))
            self.dispatcher.start(assignment)
            if count % TASKS_PER_SUBMISSION == 0:
                self.dispatcher.submit()
        state.candidates.clear()

    def _longest_seconds(self, step: Step) -> float:
        so_far = sum(each.seconds for each in self._tallies.values()) or math.inf
        if step.stage in ("frame", "train", "stitch"):
            return so_far * LONGEST_TRAINING_SHARE * max(1, self.run.spec.settings.effort)
        return so_far * LONGEST_TASK_SHARE

    # Results

    def _on_outcome(self, task: TaskId, machine: str, outcome: Outcome) -> None:
        is_to_be_saved = self.backlog.steps[task.step].step.saved and task not in self._recorded
        if not isinstance(outcome, TaskSuccess):
            if outcome.kind == "lost":
                self._on_missed(task, machine, outcome)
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
        self._await(partial(self._secure, refs), lambda found: on_counted(*map(set, found)))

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
        self._found(self._missed_by_task.pop(task, ()))
        self._accept(receipt)
        if known is None:
            self.receipts.append(receipt)
            self._count(receipt)
            self._remakes.clear()
        else:
            self._remakes[task] += 1
        if self._remakes[task] <= MOST_REMAKES:
            self._well_at = now

    def _discredit(self, task: TaskId) -> None:
        reason = f"the result that task {task} gave on {self._recorded[task].worker} was contradicted"
        self.dispatcher.disputed.add(task)  # Another driver may take over before the receipt has gone.
        steps = self.backlog.steps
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
        self._recorded[receipt.task] = receipt
        self._tallies[receipt.task.step].add(receipt)

    # Missing blobs

    def _on_missed(self, task: TaskId, machine: str, failure: TaskFailure) -> None:
        """A task could not read some blobs. They may be step indexes, outputs, or older than the run."""
        digests = set(failure.digests)
        self._missed_by_task[task] |= digests
        workers = set(self._rosters.get(self.backlog.steps[task.step].space) or ())
        self.dispatcher.machines.note_unreached(workers.intersection(failure.unreached), self._loop.now())
        for digest in digests:
            self._note_absent(digest).machines.add(machine)
        for name, ref in self._step_indexes.items():
            if ref and ref.digest in digests:
                self._write_step_index(self.backlog.steps[name])
        if self._is_auditing:
            return  # If that does not help, the task will fail again.
        if suspects := {ref for digest in digests for ref in self.backlog.stored_with(digest)}:
            self._audit(suspects)
        elif None not in self._step_indexes.values():
            self._audit_previous(digests, f"task {task}: {failure.message}")

    def _audit(self, suspects: set[BlobRef]) -> None:
        blobs = self._fleet.blobs

        def audit() -> tuple[list[BlobRef], bool]:
            self._fleet.note_stores()
            if singles := missing_singles(blobs, suspects, self.backlog.stored):
                return singles, False
            lost = find_lost(blobs, sorted(suspects), self.backlog.stored)
            return lost, bool(lost and blobs.unreachable(SHORT_PING_SECONDS))

        def on_audited(lost: list[BlobRef], misses_stores: bool) -> None:
            self._is_auditing = False
            self._found(ref.digest for ref in suspects.difference(lost))
            # We may be cut off together with the worker that missed them. Its task is being tried elsewhere.
            if not misses_stores or any(map(self._is_widely_missed, suspects)):
                self._remake(lost)

        self._is_auditing = True
        self._await(audit, lambda found: on_audited(*found))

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
        confirmed = [each for each in absences if self.dispatcher.machines.confirm(each.machines, now)]
        overdue = any(map(self._is_overdue, confirmed))
        fleet = self._fleet

        def audit() -> Replan | None:
            if replan := caches.plan_without_lost_cache(self.run, fleet.blobs, digests):
                return replan
            if is_of_previous_run(self.run, fleet.ledger, fleet.blobs, digests):
                return plan_without_lost_blobs(self.run, fleet.ledger, fleet.blobs, digests, overdue=overdue)
            # With no storage node that could return, a loss that is sure needs no wait.
            is_final = confirmed and not fleet.blobs.nodes
            if overdue or (is_final and is_snapshot_lost(self.run, fleet.blobs, digests)):
                raise GraphquiltError(f"{reason}. {SNAPSHOT_LOST}")
            return None

        def on_audited(replan: Replan | None) -> None:
            self._is_auditing = False
            self.end = self.end or replan

        self._is_auditing = True
        self._await(audit, on_audited)

    def _remake(self, missing: list[BlobRef]) -> None:
        """Recompute scratch at once, and what is kept when it has been waited for long enough.

        A saved partition must be surely lost too. With no storage nodes, a loss that is sure needs no wait.
        """
        if not missing:
            return
        protected = self.backlog.protected()
        saved = self.backlog.saved()
        awaited = {ref for ref in missing if ref in protected}
        overdue = {ref for ref in awaited if self._is_overdue(self._note_absent(ref.digest))}
        self._lose(set(missing).difference(awaited) | (overdue - saved))
        blobs = self._fleet.blobs
        late = sorted(overdue & saved)
        early = [] if blobs.nodes else sorted(awaited - overdue)

        def prove() -> list[BlobRef]:
            return blobs.surely_lost(late, overdue=True) + blobs.surely_lost(early, overdue=False)

        def on_proved(lost: list[BlobRef]) -> None:
            self._is_proving_loss = False
            self._lose(set(lost))

        if (late or early) and not self._is_proving_loss:
            self._is_proving_loss = True
            self._await(prove, on_proved)

    def _lose(self, lost: set[BlobRef]) -> None:
        if not lost:
            return
        self._found(ref.digest for ref in lost)  # Their new copies get new clocks.
        self._short_of_copies = None
        self.backlog.lose(lost)
        self._look_again()
        # The newest go first, or each would start in the slot that an older one gives up.
        for task in list(reversed(self.dispatcher.assignments)):
            state = self.backlog.steps[task.step]
            if not state.is_ready(task.number):
                self.dispatcher.withdraw(task)
                state.candidates.add(task.number)

    def _look_again(self) -> None:
        """Machines that were only away may return long before their blobs have been made again."""
        given_up = list(self.backlog.given_up)

        def on_looked(found: list[BlobRef]) -> None:
            self._is_looking_again = False
            if found and not self.dispatcher.disputed:  # A remake that has given another result must go on.
                for task in self.backlog.regain(found):
                    self.dispatcher.call_off(task)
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

    # Publishing

    def _check_copies(self) -> None:
        """Every task is done. Make sure that each blob that will be published has all its copies."""
        self._is_checking_copies = True
        secure = partial(self._secure, self.backlog.kept())
        self._await(secure, lambda found: self._on_copies_checked(*found))

    def _secure(self, refs: list[BlobRef]) -> tuple[list[BlobRef], list[BlobRef]]:
        """A job that repairs the blobs, and returns those that have no copy and those that have too few."""
        short = short_of_copies(self._fleet.blobs, refs, quick=True)
        if short and self._fleet.blobs.unreachable(SHORT_PING_SECONDS):
            short = chores.short_to_the_workers(self._fleet, short)  # It may be we who are cut off.
        return chores.repair(self._fleet, short), short_of_copies(self._fleet.blobs, short)

    def _on_copies_checked(self, lost: list[BlobRef], short: list[BlobRef]) -> None:
        self._is_checking_copies = False
        if lost or short:
            self._short_of_copies = f"waiting for storage nodes: {len(short)} blob(s) lack a copy"
            self._remake(lost)
            if self.backlog.is_empty():
                self._is_checking_copies = True
                self._loop.after(CHECK_COPIES_SECONDS, self._check_copies)
        elif self.backlog.is_empty() and not self.end:
            *_, last = self.backlog.steps.values()
            self.end = End("published", manifest=last.results[0])
