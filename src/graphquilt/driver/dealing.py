"""Deals the tasks that are ready to the machines that hold their blobs."""

import math
import statistics
from collections.abc import Collection, Sequence
from functools import partial
from typing import Final

from graphquilt.dataflow.tasks import Step
from graphquilt.driver.backlog import Backlog, StepState
from graphquilt.driver.blame import Opinion
from graphquilt.driver.board import Assignment
from graphquilt.driver.dispatcher import Dispatcher
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.loop import Loop
from graphquilt.driver.requests import StepRequest, TaskSuccess, excerpt, write_step_index
from graphquilt.runs.records import RunRecord, TaskId
from graphquilt.storage.blobs import SCRATCH, BlobRef
from graphquilt.storage.grouping import grouped

INLINE_TASKS: Final = 8
"""A step with this many tasks or fewer needs no step index, since its results fit inside each request."""
TASKS_PER_SUBMISSION: Final = 1000
"""The first machines get their shares of a step while the others' are prepared."""
LAST_WAVES: Final = 3
"""With so few tasks of a step left for each slot, the work that can wait is kept to fill its tail."""
LONGEST_TASK_SHARE: Final = 2
LONGEST_TRAINING_SHARE: Final = 100
"""No sound task takes this many times as long as all the run's work before it, at the usual effort."""


class Dealer:
    def __init__(
        self, run: RunRecord, backlog: Backlog, dispatcher: Dispatcher, fleet: Fleet, loop: Loop
    ) -> None:
        self._run = run
        self._backlog = backlog
        self._dispatcher = dispatcher
        self._fleet = fleet
        self._loop = loop
        sizes = [state.step.tasks for state in backlog.steps.values() if state.step.tasks > 1]
        dispatcher.machines.usual_tasks = statistics.mode(sizes or [1])
        self.rosters: dict[str, Sequence[str] | None] = {}
        """The machines that hold each step's blobs, in order, or None while they are being chosen."""
        self._step_indexes: dict[str, list[BlobRef]] = {}
        """The pages of the step index of each large step that has finished, or none while it is written."""

    def deal(self, held_back: Collection[TaskId]) -> None:
        """Start every task that is ready and is not under way. Call the dispatcher's `submit` afterwards."""
        for state in self._backlog.steps.values():
            if state.due and state.candidates and self._dispatcher.machines.fit and self._prepare(state):
                self._start_ready_tasks(state, held_back)

    def index_pages(self) -> list[BlobRef]:
        """This may be called from any thread."""
        return [page for pages in list(self._step_indexes.values()) for page in pages]

    @property
    def is_writing_an_index(self) -> bool:
        return not all(self._step_indexes.values())

    def renew_step_indexes(self) -> None:
        """What took one may have taken all. Those that no task is using are written when they are needed."""
        steps = self._backlog.steps
        under_way = {task.step for task in self._dispatcher.assignments}
        for name in [name for name, pages in self._step_indexes.items() if pages]:
            if any(name in steps[reader].reads_all for reader in under_way):
                self._write_step_index(steps[name])
            else:
                del self._step_indexes[name]

    def _prepare(self, state: StepState) -> bool:
        """Ask for the roster and the step indexes that a step needs, and return whether it has them all."""
        large = {name: source for name, source in state.reads_all.items() if source.step.tasks > INLINE_TASKS}
        for name, source in large.items():
            if not source.due and name not in self._step_indexes:
                self._write_step_index(source)
        if not state.has_shared_inputs or self._awaits_last_night(state):
            return False
        if state.space not in self.rosters:
            self.rosters[state.space] = None
            choose = partial(self._fleet.roster_of, state.space)
            self._loop.later(choose, lambda roster: self.rosters.update({state.space: roster}))
        return all(map(self._step_indexes.get, large)) and self.rosters.get(state.space) is not None

    def _awaits_last_night(self, state: StepState) -> bool:
        """A lost part of last night makes the run start again, so nothing is saved before all are read."""
        if not (state.step.saved and self._run.spec.previous):
            return False
        return any(len(source.results) < source.step.tasks for source in state.reads_own.values())

    def _write_step_index(self, source: StepState) -> None:
        name = source.step.name
        space = self._run.space_of(f"index_of_{name}") + SCRATCH

        def write() -> list[BlobRef]:
            self._fleet.roster_of(space)
            blobs = self._fleet.blobs
            blobs.avoid(self._dispatcher.machines.avoided)
            try:
                return write_step_index(blobs, space, source.all_results(), list(source.all_readers))
            finally:
                blobs.avoid(())  # Repairs must reach every store.

        self._step_indexes[name] = []
        self._loop.wait_for(write, lambda pages: self._step_indexes.update({name: pages}))

    def _start_ready_tasks(self, state: StepState, held_back: Collection[TaskId]) -> None:
        """Task number p goes to the machine that holds the first copy of its blobs."""
        step = state.step
        machines = self._dispatcher.machines
        roster = (self.rosters[state.space] or ()) if step.tasks > 1 else ()
        shares = self._fleet.blobs.shares_of(state.space, machines.speeds)
        indexes = {name: pages[0] for name in state.reads_all if (pages := self._step_indexes.get(name))}
        request = StepRequest(
            run_id=self._run.id,
            spec=self._run.spec,
            work_space=self._run.work_space,
            space=state.space,
            every={name: each.all_results() for name, each in state.reads_all.items() if name not in indexes},
            step_indexes=indexes,
            slots=max(1, machines.slots // max(1, len(machines.usable))),
            # A task gets more than one core only if its step could not fill the cores otherwise.
            threads=max(1, machines.slots // step.tasks) if step.threaded else 1,
        )
        # If much is left of the step that it reads, a task jumps the queue. Otherwise a machine would run all
        # of one step and then all of the next, and so use first only its network and then only its cores.
        follows_on = any(len(source.due) > LAST_WAVES * machines.slots for source in state.reads_own.values())
        longest_seconds = self._longest_seconds(step)
        own_outputs = grouped(step.reads_own).items()
        for count, number in enumerate(state.candidates_by_home(len(roster)), 1):
            task = TaskId(step.name, number)
            if task in self._dispatcher.assignments or task in held_back or not state.is_next(number):
                continue
            own = {name: excerpt(state.reads_own[name].results[number], some) for name, some in own_outputs}
            assignment = Assignment(
                task,
                request,
                particulars={"task": task, "own": own},
                step_size=step.tasks,
                inputs=[ref for each in own.values() for ref in each["blobs"].values()],
                is_urgent=step.tasks == 1 or follows_on,
                rank=state.steps_ahead,
                longest_seconds=longest_seconds,
                is_final=step.saved,
            )
            if roster:
                assignment.hosts = shares.hosts(number)
                if machines.has_slots_for(home := shares.home(number), number // len(roster), step.tasks):
                    assignment.home = home
            if known := state.receipts.get(number):
                assignment.recorded = Opinion(known.worker, TaskSuccess(result=known.result, cost=known.cost))
            self._dispatcher.start(assignment)
            if count % TASKS_PER_SUBMISSION == 0:
                self._dispatcher.submit()
        state.candidates.clear()

    def _longest_seconds(self, step: Step) -> float:
        so_far = sum(each.tally.seconds for each in self._backlog.steps.values()) or math.inf
        if step.stage in ("frame", "train", "stitch"):
            return so_far * LONGEST_TRAINING_SHARE * max(1, self._run.spec.settings.effort)
        return so_far * LONGEST_TASK_SHARE
