"""Tracks which tasks still have to run, and which blobs are still needed.

A task is *due* if it has no result yet, or if a blob of its result is needed and has been lost. Tasks are
pure, so a result stays true when its blobs are lost: the task runs again only to put the same bytes back.

Dependencies are recorded between steps and not between tasks, because a shuffle would otherwise need an entry
for every pair of tasks.
"""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Collection, Sequence
from typing import Final

from graphquilt.dataflow.tasks import Result, Step
from graphquilt.runs.records import Receipt, RunRecord, StepProgress, TaskId
from graphquilt.storage.formats import CHECKPOINT, SCRATCH, SPARE, STASHED, BlobRef

_BLOBS_PER_RESULT: Final = 100
"""Freeing looks at every stored blob. So it waits until there is a new result for each so many."""


class Tally:
    """Adds up the receipts of one step.

    One thread adds to it, and any may ask for the progress.
    """

    def __init__(self, step: Step) -> None:
        self._blank = StepProgress(name=step.name, stage=step.stage, tasks=step.tasks)
        self._durations: list[float] = []
        self._done = self._peak_rss = self._bytes_written = 0
        self.seconds = self._cpu_seconds = self._ended = 0.0
        self._started = math.inf

    def add(self, receipt: Receipt) -> None:
        cost = receipt.cost
        self._done += receipt.result.refusal is None
        self._started = min(self._started, cost.started)
        self._ended = max(self._ended, cost.ended)
        self.seconds += cost.seconds
        self._cpu_seconds += cost.cpu_seconds
        self._peak_rss = max(self._peak_rss, cost.peak_rss)
        self._bytes_written += sum(ref.size for ref in receipt.result.blobs.values())
        bisect.insort(self._durations, cost.seconds)

    def add_redone(self, tasks: int, cpu_seconds: float) -> None:
        sums = {
            "redone": self._blank.redone + tasks,
            "redone_cpu_seconds": self._blank.redone_cpu_seconds + cpu_seconds,
        }
        self._blank = self._blank.model_copy(update=sums)

    def progress(self) -> StepProgress:
        if not self._durations:
            return self._blank
        sums = {
            "done": self._done,
            "started": self._started,
            "ended": self._ended,
            "seconds": self.seconds,
            "cpu_seconds": self._cpu_seconds,
            "median_task_seconds": self._durations[len(self._durations) // 2],
            "max_task_seconds": self._durations[-1],
            "peak_rss": self._peak_rss,
            "bytes_written": self._bytes_written,
        }
        return self._blank.model_copy(update=sums)


class StepState:
    """The progress of one step, with links to the steps that it reads and the steps that read it."""

    def __init__(self, step: Step, run: RunRecord, position: int) -> None:
        self.step = step
        self.position = position
        is_precious = step.keeps or step.saved
        scratch = CHECKPOINT if step.checkpointed else SCRATCH
        self.space = run.space_of(step.name) + ("" if is_precious else scratch)
        """A task writes here what it keeps, and any blob that it writes itself."""
        self.results: dict[int, Result] = {}
        self.receipts: dict[int, Receipt] = {}
        self.tally = Tally(step)
        self.due = set(range(step.tasks))
        self.candidates = set() if step.reads_own else set(self.due)
        """The tasks that may have become ready. It has every ready task that is not under way."""
        self.stored: defaultdict[str, dict[int, BlobRef]] = defaultdict(dict)
        """By output and then by task, the blobs that have been neither freed nor lost."""
        self.reads_all: dict[str, StepState] = {}
        self.reads_own: dict[str, StepState] = {}
        self.all_readers: dict[str | None, list[StepState]] = {}
        """The steps that read every task's output, by the name of the output. None stands for the facts."""
        self.own_readers: defaultdict[str | None, list[StepState]] = defaultdict(list)
        """Likewise, the steps in which each task reads only the output of the task with its own number."""
        self.followers: list[StepState] = []
        """All of those, each once."""
        self.steps_ahead = 0
        """The length of the longest chain of steps that wait for it."""

    def all_results(self) -> list[Result]:
        return [self.results[number] for number in range(self.step.tasks)]

    @property
    def has_shared_inputs(self) -> bool:
        return not any(source.due for source in self.reads_all.values())

    def candidates_by_home(self, homes: int) -> list[int]:
        """A machine takes its tasks backwards in every other step. So it begins with the data that it has
        just used, and one that only ever gets to its first task can be told from a large partition.
        """
        sign = -1 if self.position % 2 else 1
        return sorted(
            self.candidates, key=lambda number: (number % homes, sign * number) if homes else number
        )

    def is_next(self, number: int) -> bool:
        """Whether the task is due and its own inputs are there."""
        return number in self.due and not any(number in source.due for source in self.reads_own.values())

    def is_ready(self, number: int) -> bool:
        return self.is_next(number) and self.has_shared_inputs

    def is_protected(self, output: str) -> bool:
        """Whether this output is kept or saved. We never free it, and if it goes missing we wait for it."""
        return output in self.step.keeps or self.step.saved

    def needed(self, output: str, numbers: Collection[int]) -> set[int]:
        """Those of the tasks whose output is still needed."""
        if self.is_protected(output) or any(reader.due for reader in self.all_readers.get(output, ())):
            return set(numbers)
        return {number for reader in self.own_readers[output] for number in reader.due.intersection(numbers)}


class Backlog:
    """The state of every step of one run."""

    def __init__(self, run: RunRecord, plan: Sequence[Step]) -> None:
        self.steps = {step.name: StepState(step, run, position) for position, step in enumerate(plan)}
        self.is_low_on_disk = run.spec.settings.low_disk
        self.always_keeps_checkpoints = False
        """Even if it is low on disk, since they lie in the home or take little of the machines' room."""
        self._own_spaces = run.space_of("")
        self._claims: dict[str, list[BlobRef]] = {}
        """Every entry of the steps' `stored`, by digest. Several results may name the same blob."""
        self._unfreed = 0.0
        """How many results have come since the last freeing."""
        self.given_up: set[BlobRef] = set()
        """The blobs that were lost, and have been neither made nor found again."""
        for state in self.steps.values():
            for name, output in state.step.reads_all:
                state.reads_all[name] = self.steps[name]
                self.steps[name].all_readers.setdefault(output, []).append(state)
            for name, output in state.step.reads_own:
                state.reads_own[name] = self.steps[name]
                self.steps[name].own_readers[output].append(state)
            for source in state.reads_own.values():
                source.followers.append(state)
        for state in reversed(self.steps.values()):
            for source in (state.reads_own | state.reads_all).values():
                source.steps_ahead = max(source.steps_ahead, state.steps_ahead + 1)

    def is_empty(self) -> bool:
        return not any(state.due for state in self.steps.values())

    def stored(self) -> list[BlobRef]:
        """The blobs that the run has not yet freed, and would miss. This may be called from any thread."""
        return [ref for ref in self.unfreed() if not ref.space.endswith((STASHED, SPARE))]

    def unfreed(self) -> list[BlobRef]:
        """Those, and its stashes and spares."""
        return [ref for refs in list(self._claims.values()) for ref in refs]

    def checkpointed_bytes(self) -> int:
        """Of one copy. This too may be called from any thread."""
        outputs = (s.stored.get(output, {}) for s in self.steps.values() for output in s.step.checkpointed)
        return sum(ref.size for stored in outputs for ref in list(stored.values()))

    def stored_with(self, digest: str) -> Sequence[BlobRef]:
        return self._claims.get(digest, ())

    def kept(self) -> list[BlobRef]:
        """The blobs that stay with the run once it is complete."""
        return [
            result.blobs[output]
            for state in self.steps.values()
            for output in state.step.keeps
            for result in state.results.values()
            if output in result.blobs
        ]

    def protected(self) -> set[BlobRef]:
        """The stored blobs that are kept or saved."""
        return {
            ref
            for state in self.steps.values()
            for output, stored in state.stored.items()
            if state.is_protected(output)
            for ref in stored.values()
        }

    def saved(self) -> set[BlobRef]:
        """The stored blobs of the saved partitions."""
        states = (state for state in self.steps.values() if state.step.saved)
        return {ref for state in states for stored in state.stored.values() for ref in stored.values()}

    def finish(self, task: TaskId, result: Result) -> None:
        """Record the result of a task that is due."""
        state = self.steps[task.step]
        state.results[task.number] = result
        state.due.remove(task.number)
        for output, ref in result.blobs.items():
            self._claim(state, output, task.number, ref)
        for reader in state.followers:
            if reader.is_next(task.number):
                reader.candidates.add(task.number)
        self._unfreed = self._unfreed + 1 if state.due else math.inf

    def free(self, *, at_once: bool = False) -> list[BlobRef]:
        """Give up the blobs that nothing needs any more, and return them."""
        if self._unfreed * _BLOBS_PER_RESULT <= len(self._claims) and not at_once:
            return []
        self._unfreed = 0
        unneeded: list[BlobRef] = []
        unfinished = set(itertools.dropwhile(lambda name: not self.steps[name].due, self.steps))
        for state in reversed(self.steps.values()):
            if state.due:  # One of its tasks may be writing the same bytes at this moment.
                continue
            for output, stored in state.stored.items():
                is_checkpoint = state.step.checkpointed.get(output) in unfinished
                if self.is_low_on_disk:
                    is_kept = is_checkpoint and self.always_keeps_checkpoints
                else:
                    is_kept = is_checkpoint or output in state.step.caches
                if stored and not is_kept:
                    unneeded += map(stored.pop, sorted(stored.keys() - state.needed(output, stored)))
        return [ref for ref in unneeded if self._drop_claim(ref)]

    def lose(self, lost: Collection[BlobRef]) -> None:
        """Mark as due the tasks that can restore these blobs, and the tasks of any inputs that were freed.

        Say that c reads b, b reads a, and only c/0 is due, so a's blobs have been freed. Now b/0's blob is
        lost. We walk from the last step to the first. At b, that blob is needed and is not stored, so b/0
        becomes due. At a, that makes a/0's blob needed, so a/0 becomes due too. One walk is enough, since
        what a step needs depends only on later steps. Each task becomes a candidate as it becomes due, and
        `finish` makes it one again when an input of its own is back.
        """
        for state in reversed(self.steps.values()):
            for stored in state.stored.values():
                for number in [number for number, ref in stored.items() if ref in lost]:
                    self.given_up.add(stored[number])
                    self._drop_claim(stored.pop(number))
            to_remake = self._to_remake(state)
            state.due |= to_remake
            state.candidates |= to_remake

    def reopen(self, task: TaskId) -> None:
        """Make a task that has a result due again, with the tasks of any inputs that were freed."""
        state = self.steps[task.step]
        state.due.add(task.number)
        state.candidates.add(task.number)
        self.lose(())

    def made_from(self, task: TaskId) -> list[TaskId]:
        """The tasks that have a result and read this one's, directly or not, in the order of the plan."""
        numbers = {task.step: {task.number}}
        for name, state in self.steps.items():
            if any(numbers.get(source) for source in state.reads_all):
                numbers[name] = set(state.results)
            elif name != task.step:
                read = {number for source in state.reads_own for number in numbers[source]}
                numbers[name] = read.intersection(state.results)
        del numbers[task.step]
        return [TaskId(name, number) for name, some in numbers.items() for number in sorted(some)]

    def regain(self, found: Collection[BlobRef]) -> list[TaskId]:
        """Undo `lose`, and return the tasks that are no longer due."""
        found = self.given_up.intersection(found)
        called_off = []
        for state in reversed(self.steps.values()):
            for number, result in state.results.items():
                for output, ref in result.blobs.items():
                    if ref in found:
                        self._claim(state, output, number, ref)
            needless = state.due.intersection(state.results) - self._to_remake(state)
            called_off += [TaskId(state.step.name, number) for number in sorted(needless)]
            state.due -= needless
            state.candidates |= state.due
        self._unfreed = math.inf
        return called_off

    def _to_remake(self, state: StepState) -> set[int]:
        """The tasks that have a result, of which a blob is needed and is not stored."""
        return {
            number
            for output, stored in state.stored.items()
            for number in state.needed(output, state.results.keys() - stored.keys())
            if (ref := state.results[number].blobs.get(output)) and self._is_ours(ref)
        }

    def _claim(self, state: StepState, output: str, number: int, ref: BlobRef) -> None:
        if self._is_ours(ref) and number not in state.stored[output]:
            state.stored[output][number] = ref
            self._claims.setdefault(ref.digest, []).append(ref)
            self.given_up.discard(ref)

    def _is_ours(self, ref: BlobRef) -> bool:
        """A result may also name a blob of the snapshot or of an earlier run, which we must not free."""
        return ref.space.startswith(self._own_spaces)

    def _drop_claim(self, ref: BlobRef) -> bool:
        """Returns whether that was the last claim on the blob."""
        claims = self._claims[ref.digest]
        claims.remove(ref)
        if not claims:
            del self._claims[ref.digest]
        return ref not in claims
