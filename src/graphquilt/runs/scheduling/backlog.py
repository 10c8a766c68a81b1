"""Tracks which tasks still have to run, and which blobs are still needed.

A task is *due* if it has no result yet, or if a blob of its result is needed and has been lost. Tasks are
pure, so a result stays true when its blobs are lost: the task runs again only to put the same bytes back.

Dependencies are recorded between steps and not between tasks, because a shuffle would otherwise need an entry
for every pair of tasks.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence

from graphquilt.dataflow.tasks import Output, Result, Step
from graphquilt.runs.records import PARTITION_STEP, RunRecord, TaskId
from graphquilt.storage.blobs import BlobRef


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
        self.reads_all: list[StepState] = []
        self.reads_own: list[StepState] = []
        self.all_readers: defaultdict[str | None, list[StepState]] = defaultdict(list)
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

    def is_retained(self, blob: str) -> bool:
        """Whether this output is kept while the run lasts. If it goes missing, we wait for it to return."""
        return blob in self.step.keeps or self.step.name == PARTITION_STEP

    def is_needed(self, number: int, blob: str) -> bool:
        return (
            self.is_retained(blob)
            or any(reader.due for reader in self.all_readers[blob])
            or any(number in reader.due for reader in self.own_readers[blob])
        )


class Backlog:
    """The state of every step of one run."""

    def __init__(self, run: RunRecord, plan: Sequence[Step]) -> None:
        self._run = run
        self.steps = {step.name: StepState(step) for step in plan}
        self._holders: dict[BlobRef, set[tuple[TaskId, str]]] = {}
        """The results that name each blob believed to be in storage. Results with equal bytes share a blob.
        """
        for state in self.steps.values():
            for source, blob in self._outputs(state.step.reads_all):
                source.all_readers[blob].append(state)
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
        return list(self._holders)

    def kept(self) -> list[BlobRef]:
        """The blobs that stay with the run once it is complete."""
        finals = ((s.step.keeps, result) for s in self.steps.values() for result in s.results())
        return [ref for keeps, result in finals for blob, ref in result.blobs.items() if blob in keeps]

    def is_retained(self, ref: BlobRef) -> bool:
        return any(
            self.steps[task.step].is_retained(blob) and task.number not in self.steps[task.step].due
            for task, blob in self._holders.get(ref, ())
        )

    def finish(self, task: TaskId, result: Result) -> list[BlobRef]:
        """Record the result of a task's segment, and return the blobs that nothing needs any more."""
        state, number = self.steps[task.step], task.number
        if task.segment == len(state.segments[number]):
            state.segments[number].append(result)
        if number not in state.due or task.segment < state.due[number]:
            return []
        for blob, ref in self._own_blobs(result):
            self._holders.setdefault(ref, set()).add((task, blob))
        freed = [
            ref
            for segment in range(task.segment)
            for ref in self._release(task._replace(segment=segment), keep=())
        ]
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
        for ref in refs:
            self._holders.pop(ref, None)
        for name, state in reversed(self.steps.items()):
            for number, segments in enumerate(state.segments):
                segment = state.due.get(number)
                if segment is None:
                    segment = len(segments) - 1
                    if not any(state.is_needed(number, b) for b in self._gone(TaskId(name, number, segment))):
                        continue
                while segment and self._gone(TaskId(name, number, segment - 1)):
                    segment -= 1
                state.due[number] = segment
                state.queue[number] = None

    def _outputs(self, outputs: Sequence[Output]) -> list[tuple[StepState, str | None]]:
        return [(self.steps[output.step], output.blob) for output in outputs]

    def _own_blobs(self, result: Result) -> list[tuple[str, BlobRef]]:
        """The result's blobs, without those of the snapshot or an earlier run, which we must not free."""
        prefix = self._run.space_of("")
        return [(blob, ref) for blob, ref in result.blobs.items() if ref.space.startswith(prefix)]

    def _gone(self, task: TaskId) -> list[str]:
        """The names of the task's blobs that have been freed or lost."""
        blobs = self._own_blobs(self.steps[task.step].segments[task.number][task.segment])
        return [blob for blob, ref in blobs if (task, blob) not in self._holders.get(ref, ())]

    def _free(self, states: Sequence[StepState], numbers: Sequence[int] | None) -> list[BlobRef]:
        freed = []
        for state in states:
            if state.due:  # One of its tasks may be writing the same bytes at this moment.
                continue
            for number in numbers or range(state.step.tasks):
                segments = state.segments[number]
                needed = [blob for blob in segments[-1].blobs if state.is_needed(number, blob)]
                freed += self._release(TaskId(state.step.name, number, len(segments) - 1), keep=needed)
        return freed

    def _release(self, task: TaskId, keep: Collection[str]) -> list[BlobRef]:
        """Drop the task's claim on its blobs, and return those that no other result claims."""
        freed = []
        for blob, ref in self.steps[task.step].segments[task.number][task.segment].blobs.items():
            if blob not in keep and (holders := self._holders.get(ref)):
                holders.discard((task, blob))
                if not holders:
                    del self._holders[ref]
                    freed.append(ref)
        return freed
