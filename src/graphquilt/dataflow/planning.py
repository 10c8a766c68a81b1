"""Declaring steps, and building a plan from calls of them.

While a plan is written, the values that pass between steps are placeholders. Type checkers are told that
they are the real thing, so they check every connection. A call checks what they cannot see: that a task
never asks for "its own" part of an output that is divided in another way.
"""

import inspect
import itertools
import operator
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from copy import copy
from dataclasses import dataclass, field, replace
from functools import partial, reduce
from types import GenericAlias, UnionType
from typing import (
    Any,
    Concatenate,
    Generic,
    Literal,
    ParamSpec,
    Self,
    TypeAlias,
    TypeVar,
    Union,
    cast,
    get_args,
    get_origin,
    get_type_hints,
)

from graphquilt.dataflow import outputs, transport
from graphquilt.dataflow.excerpts import column
from graphquilt.dataflow.outputs import Field, Outputs, Refused, is_a
from graphquilt.dataflow.tasks import PARTITION_STEP, Output, Replan, Result, Stage, Step, Task
from graphquilt.dataflow.transport import Lookup, Parcel, Runs, Shuffle
from graphquilt.kernels.columns import Columns
from graphquilt.settings import Frozen
from graphquilt.storage.formats import SCRATCH, STASHED, step_space

P = ParamSpec("P")
R = TypeVar("R")
AnyColumns = TypeVar("AnyColumns", bound=Columns)
Document = TypeVar("Document", bound=Frozen)

Per: TypeAlias = Literal["split", "kept", "shard", "piece", "slice", "partition", "run"]
"""What a step has one task for. A step per "run" has a single task. "kept" is a part of the cache."""
Reading: TypeAlias = Literal["own", "every", "joined", "total"]


class PlanError(TypeError):
    """Two steps do not fit together."""


@dataclass(frozen=True)
class Placeholder:
    """Stands for one output of a call, and says how its reader wants it."""

    call: "StepCall"
    field: Field
    reading: Reading

    @property
    def output(self) -> Output:
        return Output(self.call.name, self.field.blob)

    @property
    def is_stashed(self) -> bool:
        return self.field.name in self.call.stashed

    def load(self, task: Task, inbox: transport.Inbox) -> Any:
        if self.is_stashed:
            return self.field.kind.deferred(partial(self._unstash, task))
        if self.reading == "own":
            return outputs.load(task, self.field, [task.own[self.call.name]])
        results = task.every[self.call.name]
        if is_a(self.field.kind, Shuffle, Parcel):
            return inbox.expect(self.field.kind, column(results, self.field.name))
        if task.broadcast and not is_a(self.field.kind, Lookup):
            task = replace(task, blobs=task.broadcast)
        if self.reading == "joined":
            return outputs.load(task, self.field, results)
        if self.reading == "every":
            return outputs.load_each(task, self.field, results)
        return self.field.kind.model_validate(_sum(outputs.as_json(task, self.field, results)))

    def _unstash(self, task: Task) -> object:
        made = task.own[self.call.name].blobs[self.field.name]
        if not made.space.endswith(STASHED):  # The step has passed on a blob that was there already.
            return transport.read_columns(task.blobs, self.field.kind, [made])
        if (found := transport.unstash_columns(task, self.field.kind, made)) is None:
            again = replace(task, space=step_space(made.space) + SCRATCH, read_inbox=None)
            for name, value in outputs.named(self.call.invoke(self.call.step.function, again)).items():
                if name in self.call.stashed and isinstance(value, Columns):
                    transport.stash_columns(again, value, remade=task.remade)
            if (found := transport.unstash_columns(task, self.field.kind, made)) is None:
                raise ValueError(f"{self.call.name} gave another result when it was done again")
        return found


@dataclass(eq=False)
class StepCall:
    """One use of a step in a plan. Calling it performs one task."""

    step: "StepFunction[..., Any]"
    arguments: Mapping[str, object]
    """By name, in the order of the step's parameters."""
    name: str
    order: int = field(default_factory=itertools.count().__next__)
    checkpointed: dict[str, str] = field(default_factory=dict)
    stashed: set[str] = field(default_factory=set)

    def inputs(self) -> Iterator[Placeholder]:
        """Its arguments, and all that it would need to make the stashed ones again."""
        calls = [self]
        for call in calls:  # The list grows while it is read.
            for value in call.arguments.values():
                if isinstance(value, Placeholder):
                    yield value
                    if value.is_stashed and value.call not in calls:
                        calls.append(value.call)

    def invoke(self, function: Callable[..., R], task: Task) -> R:
        """Call a function that has the step's parameters with this task's inputs."""
        inbox = transport.Inbox(task)
        given = self.arguments.values()
        return function(task, *(it.load(task, inbox) if isinstance(it, Placeholder) else it for it in given))

    def __call__(self, task: Task) -> Result:
        return self.store(task, self.invoke(self.step.function, task))

    def store(self, task: Task, returned: Any) -> Result:
        return outputs.store(task, returned, self.checkpointed, self.stashed, keeps_all=self.step.saved)


class StepFunction(Generic[P, R]):
    """What `step` makes of a function. Calling it adds the step to a plan."""

    def __init__(
        self,
        function: Callable[..., object],
        stage: Stage,
        per: Per,
        *,
        threaded: bool,
        saved: bool,
        stashed: bool,
        checkpoint: bool,
    ) -> None:
        self.function = function
        self.stage = stage
        self.per = per
        self.threaded = threaded
        self.saved = saved
        self.stashed = stashed
        self.checkpoint = checkpoint
        self.__doc__ = function.__doc__
        self._signature = inspect.signature(partial(function, None))  # The task is not the plan's to pass.
        hint = get_type_hints(function, include_extras=True)["return"]
        returns = get_args(hint) if get_origin(hint) in (Union, UnionType) else (hint,)
        [self.result] = (kind for kind in returns if kind not in (Refused, Replan))
        self.may_replan = Replan in returns
        if self.may_replan and per != "run":
            raise PlanError(f"{function.__name__} may return Replan, so it must run once, and not per {per}")
        self.fields = outputs.fields_of(self.result)
        if stashed and saved:
            raise PlanError(f"{function.__name__} is saved and so is never repeated: it cannot be stashed")

    def stashing(self, is_stashed: bool) -> Self:
        """The same step, `stashed` or not."""
        changed = copy(self)
        changed.stashed = is_stashed
        return changed

    def __call__(self, *args: P.args, **kwargs: P.kwargs) -> R:
        arguments = self._signature.bind(*args, **kwargs).arguments
        call = StepCall(step=self, arguments=arguments, name=self.function.__name__)
        for given in call.inputs():
            if given.reading == "own" and given.call.step.per != self.per:
                raise PlanError(
                    f"{call.name} runs once per {self.per}, and {given.call.name} does not, so no part of "
                    "that output is its own: pass every(...), joined(...) or total(...) of it"
                )
        placeholders = []
        for each in self.fields:
            is_shared = self.per == "run" or is_a(each.kind, Shuffle, Parcel, Lookup)
            placeholders.append(Placeholder(call, each, "joined" if is_shared else "own"))
        return cast(R, self.result(*placeholders) if is_a(self.result, Outputs) else placeholders[0])


def step(
    stage: Stage,
    *,
    per: Per,
    threaded: bool = False,
    saved: bool = False,
    stashed: bool = False,
    checkpoint: bool = False,
) -> Callable[[Callable[Concatenate[Task, P], R | Refused | Replan]], StepFunction[P, R]]:
    """Declare a step, which is named after its function. `threaded` says that it can use several cores.

    `saved` marks the one step whose tasks, once they have a receipt, are never repeated.
    Of a `stashed` step, the columns that only tasks with the same index read have one copy, on their home,
    and only if that has room. A reader that does not get them at once calls the function again. So the
    step's inputs are kept for as long as those have readers, and should be small or be kept anyway.
    Once a `checkpoint` and the steps before it have ended, no loss of workers makes any of them run again.
    The function must be pure: the same inputs must give the same bytes, whatever `task.threads` is.
    """
    return lambda function: StepFunction(
        function,
        stage,
        per,
        threaded=threaded,
        saved=saved,
        stashed=stashed,
        checkpoint=checkpoint,
    )


def every(output: R) -> Sequence[R]:
    """The output of every task of a step, as a list in order of task."""
    return cast("Sequence[R]", _read_as("every", output))


def joined(output: AnyColumns) -> AnyColumns:
    """The columns of every task of a step, end to end."""
    return _read_as("joined", output)


def total(output: Document) -> Document:
    """The sum over every task of a step, field by field. Lists are added by position, and dicts by key."""
    return _read_as("total", output)


def own(output: Lookup[AnyColumns]) -> Lookup[AnyColumns]:
    """Only the part of a lookup that was written by the task with the reader's index."""
    return _read_as("own", output)


def in_runs(output: AnyColumns) -> Runs[AnyColumns]:
    """The task's own columns, of which it unpacks only the runs that it needs."""
    given = cast(Placeholder, output)
    return cast(
        Runs[AnyColumns],
        replace(given, field=given.field._replace(kind=GenericAlias(Runs, given.field.kind))),
    )


def build(last: object, tasks: Mapping[Per, int]) -> list[Step]:
    """The steps that `last` depends on, in the order in which the plan called them.

    `tasks` says how many tasks there are of each kind, such as shards. A step that is used more than
    once is numbered, as in "stitch-1" and "stitch-2".
    """
    if isinstance(last, Outputs):
        last = next(iter(vars(last).values()))  # All of its fields come from one call.
    calls = [cast(Placeholder, last).call]
    for call in calls:  # The list grows while it is read.
        calls += {each.call for each in call.inputs()}.difference(calls)
    calls.sort(key=lambda call: call.order)
    uses = Counter(call.name for call in calls)
    seen = Counter[str]()
    for call in calls:
        seen[call.name] += 1
        if uses[call.name] > 1:
            call.name += f"-{seen[call.name]}"
        if call.step.saved != (call.name == PARTITION_STEP):
            raise PlanError(f"{call.name}: the saved step, and no other, must be named {PARTITION_STEP}")
    _mark_stashed(calls)
    _mark_checkpointed(calls)
    steps = [_as_step(call, 1 if call.step.per == "run" else tasks[call.step.per]) for call in calls]
    for position, call in enumerate(calls):
        if call.step.may_replan:
            steps[position + 1 :] = _waiting_for(call.name, steps[position + 1 :])
    return steps


def _mark_stashed(calls: Sequence[StepCall]) -> None:
    read = [given for call in calls for given in call.inputs()]
    shared = {given.output for given in read if given.reading != "own"}
    for call in calls:
        call.stashed = {
            each.name
            for each in (call.step.fields if call.step.stashed else ())
            if is_a(each.kind, Columns) and not (each.kept or each.cached)
            if Output(call.name, each.name) not in shared
        }


def _mark_checkpointed(calls: Sequence[StepCall]) -> None:
    """The checkpoints divide the plan into stretches. What one stretch takes from another is checkpointed."""
    end_of_stretch: dict[StepCall, StepCall] = {}
    end = calls[-1]
    for call in reversed(calls):
        end = end_of_stretch[call] = call if call.step.checkpoint else end
    for call in calls:
        for given in call.inputs():
            is_from_earlier = end_of_stretch[given.call] is not end_of_stretch[call]
            if is_from_earlier and given.field.blob:  # A stash is only not freed, or its maker would be due.
                given.call.checkpointed[given.field.blob] = end_of_stretch[call].name


def _waiting_for(first: str, later: Sequence[Step]) -> Iterator[Step]:
    """The `later` steps, changed so that none of them can start before the step `first` has ended.

    Otherwise the timing would decide which of two replans counts, or whether a refusal comes before one.
    """
    waiting = {first}
    for step in later:
        waits = any(output.step in waiting for output in (*step.reads_all, *step.reads_own))
        yield step if waits else replace(step, reads_all=(*step.reads_all, Output(first)))
        waiting.add(step.name)


def _as_step(call: StepCall, tasks: int) -> Step:
    return Step(
        name=call.name,
        stage=call.step.stage,
        tasks=tasks,
        work=call,
        reads_all=tuple(dict.fromkeys(each.output for each in call.inputs() if each.reading != "own")),
        reads_own=tuple(dict.fromkeys(each.output for each in call.inputs() if each.reading == "own")),
        keeps=tuple(output.name for output in call.step.fields if output.kept),
        caches=tuple(output.name for output in call.step.fields if output.cached),
        threaded=call.step.threaded,
        saved=call.step.saved,
        checkpointed=call.checkpointed,
    )


def _read_as(reading: Reading, output: R) -> R:
    return cast(R, replace(cast(Placeholder, output), reading=reading))


def _sum(terms: Sequence[Any]) -> Any:
    """Of values as JSON has them. Floats are added from left to right, in any version of Python."""
    if not (terms := [term for term in terms if term is not None]):
        return None
    if isinstance(terms[0], dict):
        by_key = defaultdict(list)
        for term in terms:
            for key, value in term.items():
                by_key[key].append(value)
        return {key: _sum(values) for key, values in by_key.items()}
    if isinstance(terms[0], list):
        return [_sum(column) for column in itertools.zip_longest(*terms)]
    return reduce(operator.add, terms)
