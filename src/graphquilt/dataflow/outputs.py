"""Turning what a step returns into a `Result`, and results back into what a step takes."""

from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from functools import partial
from typing import (
    Annotated,
    Any,
    NamedTuple,
    TypeAlias,
    TypeVar,
    dataclass_transform,
    get_args,
    get_origin,
    get_type_hints,
)

from pydantic_core import from_json

from graphquilt.dataflow import transport
from graphquilt.dataflow.excerpts import column
from graphquilt.dataflow.tasks import Facts, Replan, Result, Task
from graphquilt.dataflow.transport import Lookup, Parcel, Runs, Shuffle
from graphquilt.kernels.columns import Columns
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef
from graphquilt.storage.formats import CHECKPOINT, FOR_NEXT_RUN, SCRATCH

T = TypeVar("T")

Kept: TypeAlias = Annotated[T, "kept"]
"""Marks an output that stays for as long as the run does. Any other is freed once its readers are done."""
Cached: TypeAlias = Annotated[T, "cached"]
"""Marks one of several outputs as left for the next run: see `dataflow.cache`."""

_SOLE_OUTPUT = "result"


@dataclass_transform(frozen_default=True)
class Outputs:
    """The result of a step that has several outputs, of which at most one is `Facts`."""

    def __init_subclass__(cls) -> None:
        dataclass(frozen=True, eq=False)(cls)


@dataclass(frozen=True)
class Refused:
    """Returned by a task that finds that the run must not be published."""

    facts: Facts
    reason: str


class Field(NamedTuple):
    """One output of a step, as the step's annotation declares it."""

    name: str
    kind: Any
    kept: bool
    cached: bool

    @property
    def blob(self) -> str | None:
        return None if is_a(self.kind, Facts) else self.name


def is_a(kind: Any, *bases: type) -> bool:
    """Like `issubclass`, for any annotation."""
    origin = get_origin(kind) or kind
    return isinstance(origin, type) and issubclass(origin, bases)


def fields_of(result: Any) -> list[Field]:
    hints = get_type_hints(result, include_extras=True) if is_a(result, Outputs) else {_SOLE_OUTPUT: result}
    fields = []
    for name, hint in hints.items():
        kind, *marks = get_args(hint) if get_origin(hint) is Annotated else (hint,)
        kind = BlobRef if kind == BlobRef | None else kind
        fields.append(Field(name, kind, kept="kept" in marks, cached="cached" in marks))
    if sum(field.blob is None for field in fields) > 1:
        raise TypeError(f"{result.__name__} has more than one field of facts")
    return fields


def named(returned: object) -> dict[str, object]:
    return vars(returned) if isinstance(returned, Outputs) else {_SOLE_OUTPUT: returned}


def store(
    task: Task,
    returned: object,
    checkpointed: Collection[str] = (),
    stashed: Collection[str] = (),
    *,
    keeps_all: bool = False,
) -> Result:
    """Write the blobs of whatever a step returned."""
    if isinstance(returned, Replan):
        revised = returned.spec
        if (
            revised == task.spec
            or revised.snapshot != task.spec.snapshot
            or revised.settings != task.spec.settings
        ):
            raise ValueError("a replan must change the spec, and must keep its snapshot and its settings")
        return Result(replan=returned)
    if isinstance(returned, Refused):
        return Result(facts=returned.facts.model_dump(mode="json"), refusal=returned.reason)
    values = named(returned)

    def writer(field: Field) -> Task:
        if field.cached:
            return task.writing(FOR_NEXT_RUN)
        if field.kept or keeps_all:
            return task
        return task.writing(CHECKPOINT if field.name in checkpointed else SCRATCH)

    blobs = {
        field.name: _write(writer(field), values[field.name], is_stashed=field.name in stashed)
        for field in fields_of(type(returned))
        if not isinstance(values[field.name], Facts | None)
    }
    facts = (value.model_dump(mode="json") for value in values.values() if isinstance(value, Facts))
    return Result(blobs=blobs, facts=next(facts, {}))


def _write(task: Task, value: object, *, is_stashed: bool) -> BlobRef:
    match value:
        case BlobRef():
            return value
        case Lookup(parts=[part]):
            return part
        case Shuffle() | Parcel():
            return transport.write_shuffle(task, value)
        case Columns() if is_stashed:
            return transport.stash_columns(task, value)
        case Columns():
            return transport.write_columns(task, value)
        case Frozen():
            return task.blobs.put_sections(task.space, [value.model_dump_json().encode()], task.index)
    raise TypeError(f"a step cannot return {type(value).__name__}: see `graphquilt.dataflow` for what it can")


def load(task: Task, field: Field, results: Sequence[Result]) -> Any:
    """One value, made of this output of all the results. Only columns can be made of more than one."""
    if is_a(field.kind, Columns, Shuffle, Parcel, Lookup):
        return _joining(task, field)(column(results, field.name))
    [value] = load_each(task, field, results)
    return value


def _joining(task: Task, field: Field) -> Callable[[Sequence[BlobRef]], Any]:
    if is_a(field.kind, Shuffle, Parcel):
        return lambda refs: transport.Inbox(task).expect(field.kind, refs)
    if is_a(field.kind, Lookup):
        return lambda refs: Lookup(task.blobs, refs, get_args(field.kind)[0])
    return lambda refs: field.kind.deferred(partial(transport.read_columns, task.blobs, field.kind, refs))


def load_each(task: Task, field: Field, results: Sequence[Result]) -> list[Any]:
    """This output of each result, apart."""
    if is_a(field.kind, Frozen):
        return [field.kind.model_validate(each) for each in as_json(task, field, results)]
    refs = column(results, field.name)
    if is_a(field.kind, BlobRef):
        return list(refs)
    if is_a(field.kind, Runs):
        return [Runs(task.blobs, get_args(field.kind)[0], ref) for ref in refs]
    return list(map(_joining(task, field), zip(refs)))


def as_json(task: Task, field: Field, results: Sequence[Result]) -> Sequence[Any]:
    """The facts or the document of each result, as plain values."""
    values = column(results, field.blob)
    if is_a(field.kind, Facts):
        return values
    return [from_json(bytes(each)) for each in task.blobs.read_sections([(ref, 0) for ref in values])]
