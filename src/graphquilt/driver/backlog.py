"""Tracks which tasks still have to run, and which blobs are still needed.

A task is *due* if it has no result yet, or if a blob of its result is needed and has been lost. Tasks are
pure, so a result stays true when its blobs are lost: the task runs again only to put the same bytes back.

Dependencies are recorded between steps and not between tasks, because a shuffle would otherwise need an entry
for every pair of tasks.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence
from typing import TypeVar

from graphquilt.dataflow.tasks import Output, Result, Step
from graphquilt.runs.records import PARTITION_STEP, RunRecord, TaskId
from graphquilt.storage.blobs import SCRATCH, BlobRef

Key = TypeVar("Key")


class _BlobClaims:
    """Counts the results that name each blob, so that a blob is freed only when none of them needs it.

    A run has up to a million blobs, and nearly all have one claim. Those cost a single entry here.
    """

    def __init__(self) -> None:
        self._by_space: defaultdict[str, dict[str, BlobRef]] = defaultdict(dict)
        self._further_claims: Counter[BlobRef] = Counter()

    def __contains__(self, ref: BlobRef) -> bool:
        return ref.digest in self._by_space.get(ref.space, ())

    def all(self) -> list[BlobRef]:
        # Each dict is copied in one step, because a background job calls this from another thread.
        return [ref for space in list(self._by_space.values()) for ref in list(space.values())]

    def with_digests(self, digests: Collection[str]) -> list[BlobRef]:
        return [space[digest] for space in self._by_space.values() for digest in digests if digest in space]

    def add(self, ref: BlobRef) -> None:
        space = self._by_space[ref.space]
        if ref.digest in space:
            self._further_claims[ref] += 1
        else:
            space[ref.digest] = ref

    def drop(self, ref: BlobRef) -> bool:
        """Drop one claim, and return whether it was the last."""
        if self._further_claims.get(ref):
            self._further_claims[ref] -= 1
            return False
        del self._by_space[ref.space][ref.digest]
        return True


class StepState:
    """The progress of one step, with links to the steps that it reads and the steps that read it."""

    def __init__(self, step: Step) -> None:
        self.step = step
        self.segments: list[list[Result]] = [[] for _ in range(step.tasks)]
        """For each task, the result of each segment that it has finished."""
        self.due = dict.fromkeys(range(step.tasks), 0)
        """For each task that is due, the segment to run next."""
        self.queue = dict.fromkeys(range(step.tasks))
        """An ordered set of tasks that may have become ready. It has every ready task that is not running."""
        self.stored: defaultdict[str, dict[int, BlobRef]] = defaultdict(dict)
        """By output and then by task, the blobs of last segments that have been neither freed nor lost."""
        self.checkpoints: defaultdict[int, dict[tuple[int, str], BlobRef]] = defaultdict(dict)
        """Likewise for the other segments, by task and then by segment and output."""
        self.reads_all: list[StepState] = []
        self.reads_own: list[StepState] = []
        self.all_readers: dict[str | None, list[StepState]] = {}
        """The steps that read every task's output, by the name of the blob. None stands for the facts."""
        self.own_readers: defaultdict[str | None, list[StepState]] = defaultdict(list)
        """Likewise, the steps in which each task reads only the output of the task with its own number."""

    def results(self) -> list[Result]:
        return [segments[-1] for segments in self.segments]

    def is_ready(self, number: int) -> bool:
        """Whether the task is due and all its inputs are there."""
        return (
            number in self.due
            and not any(source.due for source in self.reads_all)
            and not any(number in source.due for source in self.reads_own)
        )

    @property
    def is_precious(self) -> bool:
        """Whether any of its outputs is retained. A task writes to one space, so all are then precious."""
        return bool(self.step.keeps) or self.step.name == PARTITION_STEP

    def is_retained(self, blob: str) -> bool:
        """Whether this output is kept while the run lasts. If it goes missing, we wait for it to return."""
        return blob in self.step.keeps or self.step.name == PARTITION_STEP

    def is_needed_in_full(self, blob: str) -> bool:
        return self.is_retained(blob) or any(reader.due for reader in self.all_readers.get(blob, ()))

    def needed(self, blob: str) -> set[int]:
        """The tasks whose output is still needed."""
        if self.is_needed_in_full(blob):
            return set(range(self.step.tasks))
        return {number for reader in self.own_readers[blob] for number in reader.due}


class Backlog:
    """The state of every step of one run."""

    def __init__(self, run: RunRecord, plan: Sequence[Step]) -> None:
        self.steps = {step.name: StepState(step) for step in plan}
        self._own_spaces = run.space_of("")
        self._claims = _BlobClaims()
        """One claim for each entry of the steps' `stored` and `checkpoints`."""
        for state in self.steps.values():
            for source, blob in self._outputs(state.step.reads_all):
                source.all_readers.setdefault(blob, []).append(state)
                if source not in state.reads_all:
                    state.reads_all.append(source)
            for source, blob in self._outputs(state.step.reads_own):
                source.own_readers[blob].append(state)
                if source not in state.reads_own:
                    state.reads_own.append(source)

    def is_empty(self) -> bool:
        return not any(state.due for state in self.steps.values())

    def is_due(self, task: TaskId) -> bool:
        return self.steps[task.step].due.get(task.number) == task.segment

    def result(self, task: TaskId) -> Result | None:
        segments = self.steps[task.step].segments[task.number]
        return segments[task.segment] if task.segment < len(segments) else None

    def stored(self) -> list[BlobRef]:
        """The blobs that the run has written and has not yet freed."""
        return self._claims.all()

    def stored_with(self, digests: Collection[str]) -> list[BlobRef]:
        return self._claims.with_digests(digests)

    def is_stored(self, ref: BlobRef) -> bool:
        return ref in self._claims

    def may_be_writing(self, ref: BlobRef) -> bool:
        """Whether the task that wrote this blob is due, and so may write it again at any moment."""
        state = self.steps.get(ref.space.removeprefix(self._own_spaces).removesuffix(SCRATCH))
        return state is not None and ref.place in state.due

    def kept(self) -> list[BlobRef]:
        """The blobs that stay with the run once it is complete."""
        finals = (
            (s.step.keeps, result) for s in self.steps.values() if s.step.keeps for result in s.results()
        )
        return [ref for keeps, result in finals for blob, ref in result.blobs.items() if blob in keeps]

    def retained(self, refs: Iterable[BlobRef]) -> set[BlobRef]:
        """Those of the blobs that finished tasks have written, and that are kept while the run lasts."""
        asked = set(refs)
        return {
            ref
            for state in (self.steps.values() if asked else ())
            for blob, stored in state.stored.items()
            if state.is_retained(blob)
            for number, ref in stored.items()
            if ref in asked and number not in state.due
        }

    def finish(self, task: TaskId, result: Result) -> list[BlobRef]:
        """Record the result of a task's segment, and return the blobs that nothing needs any more."""
        state, number = self.steps[task.step], task.number
        if task.segment == len(state.segments[number]):
            state.segments[number].append(result)
        if number not in state.due or task.segment < state.due[number]:
            return []
        for blob, ref in result.blobs.items():
            if result.unfinished:
                self._hold(state.checkpoints[number], (task.segment, blob), ref)
            else:
                self._hold(state.stored[blob], number, ref)
        checkpoints = state.checkpoints.get(number, {})
        freed = self._release(checkpoints, [key for key in checkpoints if key[0] < task.segment])
        if result.unfinished:
            state.due[number] = task.segment + 1
            state.queue[number] = None
            return freed
        del state.due[number]
        for readers in state.own_readers.values():
            for reader in readers:
                reader.queue[number] = None
        if state.due:
            return freed + self._free(state.reads_own, [number])
        return freed + self._free([state, *state.reads_all, *state.reads_own], None)

    def lose(self, refs: Iterable[BlobRef]) -> None:
        """Mark as due the tasks that can restore these blobs, and the tasks of any inputs that were freed."""
        lost = set(refs)
        for state in self.steps.values():
            self._forget(state.stored.values(), lost)
            self._forget(state.checkpoints.values(), lost)
        for name, state in reversed(self.steps.items()):
            under_way = {number: segment for number, segment in state.due.items() if segment}
            for number, segment in sorted((under_way | self._to_repeat(state)).items()):
                first = segment
                while first and self._gone(TaskId(name, number, first - 1)):
                    first -= 1
                state.due[number] = first
                state.queue[number] = None

    def _forget(self, groups: Iterable[dict[Key, BlobRef]], lost: set[BlobRef]) -> None:
        for held in groups:
            self._release(held, [key for key, ref in held.items() if ref in lost])

    def _to_repeat(self, state: StepState) -> dict[int, int]:
        """The last segment of each finished task that has an output which is needed and is gone."""
        missing = (
            (TaskId(state.step.name, number, len(state.segments[number]) - 1), blob)
            for blob, stored in state.stored.items()
            for number in state.needed(blob).difference(stored, state.due)
        )
        return {task.number: task.segment for task, blob in missing if blob in self._gone(task)}

    def _outputs(self, outputs: Sequence[Output]) -> list[tuple[StepState, str | None]]:
        return [(self.steps[output.step], output.blob) for output in outputs]

    def _is_ours(self, ref: BlobRef) -> bool:
        """A result may also name a blob of the snapshot or of an earlier run, which we must not free."""
        return ref.space.startswith(self._own_spaces)

    def _gone(self, task: TaskId) -> list[str]:
        """The names of the task's blobs that have been freed or lost."""
        state, (_, number, segment) = self.steps[task.step], task
        result = state.segments[number][segment]
        ours = [blob for blob, ref in result.blobs.items() if self._is_ours(ref)]
        if result.unfinished:
            return [blob for blob in ours if (segment, blob) not in state.checkpoints[number]]
        return [blob for blob in ours if number not in state.stored[blob]]

    def _free(self, states: Sequence[StepState], numbers: list[int] | None) -> list[BlobRef]:
        freed = []
        for state in states:
            if state.due:  # One of its tasks may be writing the same bytes at this moment.
                continue
            for blob, stored in state.stored.items():
                if stored and not state.is_needed_in_full(blob):
                    unneeded = numbers or list(stored)
                    for reader in state.own_readers[blob]:
                        unneeded = [number for number in unneeded if number not in reader.due]
                    freed += self._release(stored, unneeded)
        return freed

    def _hold(self, held: dict[Key, BlobRef], key: Key, ref: BlobRef) -> None:
        if key not in held and self._is_ours(ref):
            held[key] = ref
            self._claims.add(ref)

    def _release(self, held: dict[Key, BlobRef], keys: Iterable[Key]) -> list[BlobRef]:
        """Drop these claims, and return the blobs that no other result claims."""
        return [ref for key in keys if (ref := held.pop(key, None)) and self._claims.drop(ref)]
