"""Agreeing on the graph's types and relations, and on its other facts that fit in one task."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import cached_property
from typing import Annotated

import numpy as np

from graphquilt.dataflow import Cached, Outputs, Task, cache, step
from graphquilt.dataflow.tasks import RunSpec
from graphquilt.errors import BadInputError
from graphquilt.inputs.rows import Tally, by_table, check_tallies
from graphquilt.inputs.splits import read_identities
from graphquilt.kernels.columns import I32, I64, Columns, Mask, RaggedBy
from graphquilt.kernels.grouping import take
from graphquilt.method.expiry import Reach, Stretch
from graphquilt.method.recency import UNDATED
from graphquilt.method.weights import Moments
from graphquilt.pipeline.history import Night
from graphquilt.pipeline.index.holdout import Period
from graphquilt.pipeline.index.origins import Origin, Origins, matching
from graphquilt.pipeline.index.reserve import Reserve
from graphquilt.pipeline.index.stray_times import Milestones
from graphquilt.published.format import NO_AXES, Axes
from graphquilt.settings import Frozen

MOST_TYPES = 1024
MOST_RELATIONS = 4096
"""The catalog records a count for each. More than this usually means that a column of ids was taken."""


class TypeUse(Frozen):
    """Where a type was first met, and whether its ids were strings there."""

    name: str
    textual: bool
    file: str
    column: str


class SplitFacts(Frozen):
    """What holds for a split on any night. Within the split, types and relations are positions here."""

    origin: Origin
    tally: Tally
    types: list[TypeUse]
    relations: dict[str, Moments]
    dated_relations: list[str]
    leads_to: list[tuple[str, str]]
    sum_of_rows: int
    marks: Milestones
    first_times: dict[str, int]
    """By relation, that of its earliest dated edge."""


class SplitLabels(SplitFacts):
    """With the sample that tonight takes of a new split."""

    sampled_times: list[int]


class Labels(Frozen):
    """The types and relations of the whole graph, in order of name. A *code* is a position here."""

    types: dict[str, bool]
    """For each type, whether its ids are strings."""
    relations: dict[str, Moments]
    checksum: str
    tables: list[Tally]
    starts: list[int | None]
    """Each table's `since`."""
    dated_relations: list[str]
    """Those that have edges with times."""
    undated_relations: list[str]
    """Those that may have edges without."""
    states: list[str]
    """Those whose tables are all declared to be states."""
    last_time: int | None
    """That of the latest edge, whether or not it is believed."""
    leads_to: list[tuple[str, str]]
    """Each relation, with each type to which it leads from another."""
    reserve: Reserve
    period: Period
    reach: Reach
    table_of_origin: list[int]
    """It is -1 for a split that tonight has dropped."""
    last_relations: list[str]
    """What the codes in the cache stand for."""

    @property
    def relations_with_edges(self) -> list[str]:
        """The relations by which degrees are counted. A name that no edge uses must not change a digest."""
        return [name for name, edges in self.relations.items() if edges.count]

    @property
    def rows(self) -> dict[str, int]:
        return {name: edges.count for name, edges in self.relations.items()}

    @cached_property
    def sales(self) -> dict[int, tuple[int, ...]]:
        """The same by codes: for each such type, its relations."""
        types, relations = list(self.types), self.relations_with_edges
        sales = defaultdict[int, tuple[int, ...]](tuple)
        for relation, type in self.leads_to:
            sales[types.index(type)] += (relations.index(relation),)
        return dict(sales)

    @property
    def kept_relations(self) -> I32:
        """Tonight's code, or -1, for each code in the cache."""
        return codes_in(self.relations_with_edges, [self.last_relations])[1]

    def tables_of(self, origins: I32) -> I32:
        return take(np.array(self.table_of_origin, np.int32), origins)

    def are_live(self, origins: I32) -> Mask:
        return take(np.array(self.table_of_origin) >= 0, origins)


class LabelCodes(Columns):
    """For each new split, its origin, and the code of each of its types and of each of its relations."""

    origins: I32
    type_counts: I64
    types: Annotated[I32, RaggedBy("type_counts")]
    relation_counts: I64
    relations: Annotated[I32, RaggedBy("relation_counts")]
    """Positions in `Labels.relations_with_edges`, or -1 for a relation that is not there."""


class KeptLabels(Frozen):
    splits: Sequence[SplitFacts] = ()
    relations: Sequence[str] = ()

    @classmethod
    def read(cls, task: Task) -> "KeptLabels":
        if not task.spec.cache:
            return cls()
        [section] = task.blobs.read_sections([(cache.left_for(task, "list_labels.kept"), 0)])
        return cls.model_validate_json(bytes(section))


class TimesRead(Frozen):
    """What the steps on this night must know of its rows' times."""

    by_split: list[tuple[int, int] | None]
    """The first and the last second of all its rows, within the window or not."""
    marks: Milestones

    @classmethod
    def of(cls, splits: Sequence[SplitFacts]) -> "TimesRead":
        spans = (split.origin.times for split in splits)
        return cls(
            by_split=[
                (math.floor(span.earliest), math.floor(span.latest)) if span else None for span in spans
            ],
            marks=Milestones.merged([split.marks for split in splits]),
        )


class Listed(Outputs):
    labels: Labels
    times: TimesRead
    codes: LabelCodes
    night: Night
    last_axes: Axes
    kept: Cached[KeptLabels]
    origins: Cached[Origins]


def _undated_relations(split: SplitFacts) -> list[str]:
    """If the split has a relation both with times and without, we cannot tell which, and so name them all."""
    counts = {name: edges.count for name, edges in split.relations.items() if edges.count}
    is_mixed = sum(counts.get(name, 0) for name in split.dated_relations) > sum(split.marks.rows)
    return [name for name in counts if is_mixed or name not in split.dated_relations]


def _for_later_nights(split: SplitFacts) -> SplitFacts:
    """Its erased rows excuse a loss only once."""
    if not split.tally.erased:
        return split
    return split.model_copy(update={"tally": split.tally.model_copy(update={"erased": {}})})


def _reach(spec: RunSpec, splits: Sequence[SplitFacts], starts: dict[str, int], period: Period) -> Reach:
    keeps = {each.feed: each.keep for split in splits if (each := split.tally.declared).feed and each.keep}
    dated: dict[str, list[SplitFacts]] = {split.tally.table: [] for split in splits}
    for split in splits:
        if split.first_times:
            dated[split.tally.table].append(split)

    def stretch(number: int, table: str, its: list[SplitFacts]) -> Stretch:
        declared, firsts = its[0].tally.declared, dict[str, int]()
        for split in its:
            firsts |= {name: min(time, firsts.get(name, time)) for name, time in split.first_times.items()}
        kept_from = starts.get(table) if spec.snapshot.until else None
        if keep := declared.keep or keeps.get(declared.feed):
            kept_from = (spec.stated or period.now) - keep
        return Stretch(
            number=number,
            name=declared.name,
            is_state=declared.is_state,
            by_relation=firsts,
            end=min(max(time for split in its for time in split.marks.times), period.end),
            since=starts.get(table, UNDATED),
            kept_from=kept_from,
        )

    since = UNDATED if spec.snapshot.since is None else spec.snapshot.since
    tables = [stretch(number, table, its) for number, (table, its) in enumerate(dated.items()) if its]
    return Reach(tables=tables, since=since, end=period.end, stated=spec.stated)


@step("index", per="run")
def list_labels(task: Task, new: Sequence[SplitLabels]) -> Listed:
    """Merge the facts of the new splits with those of the splits that the cache has."""
    last = KeptLabels.read(task)
    kept = matching(task).kept
    others = iter(new)
    splits = [
        last.splits[kept[at]] if at in kept else next(others) for at in range(task.spec.snapshot.splits)
    ]

    tables = by_table(split.tally for split in splits)
    check_tallies(tables)
    place_of = {tally.table: place for place, tally in enumerate(tables)}
    table_of = {split.origin.number: place_of[split.tally.table] for split in splits}
    origins = range(1 + max(split.origin.number for split in (*last.splits, *new)))
    edges = defaultdict[str, Moments](Moments)
    for split in splits:
        for name, sums in split.relations.items():
            edges[name] += sums
    check_count("relations", len(edges), MOST_RELATIONS)
    in_logs = {name for split in splits if not split.tally.declared.is_state for name in split.relations}
    windows = zip(splits, read_identities(task.blobs, task.spec.snapshot), strict=False)
    starts = {split.tally.table: math.ceil(each.window.since) for split, each in windows if each.window.since}
    reserve = Reserve.of(task)
    period = Period.of(
        task,
        milestones=[split.marks for split in splits],
        sampled_times=[time for split in new for time in split.sampled_times],
        reserve=reserve,
    )
    labels = Labels(
        types={use.name: use.textual for use in reconcile(use for split in splits for use in split.types)},
        relations=dict(sorted(edges.items())),
        checksum=f"{sum(split.sum_of_rows for split in splits) % 2**64:016x}",
        tables=tables,
        starts=[starts.get(tally.table) for tally in tables],
        dated_relations=sorted({name for split in splits for name in split.dated_relations}),
        undated_relations=sorted({name for split in splits for name in _undated_relations(split)}),
        states=sorted(edges.keys() - in_logs),
        last_time=max((time for split in splits for time in split.marks.times), default=None),
        leads_to=sorted({pair for split in splits for pair in split.leads_to}),
        reserve=reserve,
        period=period,
        reach=_reach(task.spec, splits, starts, period),
        table_of_origin=[table_of.get(origin, -1) for origin in origins],
        last_relations=list(last.relations),
    )
    return Listed(
        labels=labels,
        times=TimesRead.of(splits),
        codes=LabelCodes(
            np.array([split.origin.number for split in new], np.int32),
            *codes_in(labels.types, [[use.name for use in split.types] for split in new]),
            *codes_in(labels.relations_with_edges, [list(split.relations) for split in new]),
        ),
        night=Night.of(task),
        last_axes=Axes.read(task.blobs, task.spec.axes_from or task.spec.previous, task.spec.lost)
        if task.spec.previous
        else NO_AXES,
        kept=KeptLabels(splits=list(map(_for_later_nights, splits)), relations=labels.relations_with_edges),
        origins=Origins(
            by_split=[split.origin for split in splits],
            by_partition=task.spec.keeps_cut,
            has_hashes=task.spec.keeps_hashes,
        ),
    )


def codes_in(names: Iterable[str], names_by_split: list[list[str]]) -> tuple[I64, I32]:
    """How many names each split has, and the position of each of those in `names`."""
    code_of = {name: code for code, name in enumerate(names)}
    codes = [code_of.get(name, -1) for some in names_by_split for name in some]
    return np.array([len(some) for some in names_by_split], np.int64), np.array(codes, np.int32)


def reconcile(uses: Iterable[TypeUse]) -> list[TypeUse]:
    """The first use of each type, in order of name.

    A type whose ids are both integers and strings is refused, since 17 and "17" may or may not be one node.
    """
    first: dict[str, TypeUse] = {}
    for use in uses:
        other = first.setdefault(use.name, use)
        if other.textual != use.textual:
            text, number = (use, other) if use.textual else (other, use)
            raise BadInputError(
                f"{text.file}: column {text.column!r} gives the type {use.name!r} string ids, "
                f"but column {number.column!r} of {number.file} gives it integers"
            )
        check_count("types", len(first), MOST_TYPES)
    return [first[name] for name in sorted(first)]


def check_count(what: str, found: int, most: int) -> None:
    if found > most:
        raise BadInputError(f"expected at most {most:,} {what}, found more: is that column one of ids?")
