"""Scoring two runs on the same later edges.

This goes twice through the edges: to draw some of the sources that have later ones, and to gather theirs.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from datetime import datetime
from typing import NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.analysis.edges import IN_DOUBT, EdgeKind, Edges, Reader, degrees_or_zero
from graphquilt.analysis.leaks import Trained
from graphquilt.errors import BadInputError
from graphquilt.kernels.columns import Mask
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.randomness import derive, hashes
from graphquilt.published.ids import Id
from graphquilt.published.rankings import Neighbour

_Targets: TypeAlias = dict[EdgeKind, dict[Id, Counter[Id]]]


class Difference(NamedTuple):
    lists: int
    """How many were scored: one for each source, relation and type of target."""
    first: float
    second: float
    """Each run's recall: the mean share of a source's new targets that its list has."""
    gain: float
    """The second's recall minus the first's."""
    standard_error: float
    """Of the gain, from each source's own difference."""


class Comparison(NamedTuple):
    overall: Difference
    by_relation: dict[str, Difference]
    unknown_sources: int
    """How many of the sources that were drawn are left out, since a run has no edges of theirs."""
    approximate: bool
    overlap: float
    """The least share of their exact lists that a sample had, of any run and relation."""


class _Answer(NamedTuple):
    relation: str
    source: tuple[str, Id]
    recalls: list[float]


def compare(
    runs: tuple[Reader, Reader],
    edges: Edges,
    since: datetime,
    k: int,
    sources: int,
    say: Callable[[str], None],
    trained: Sequence[Trained],
    *,
    exact: bool | None,
) -> Comparison:
    for each in trained:
        each.require_end_before(since)
    say("reading the edges, to draw sources")
    drawn = _draw(edges, since, sources)
    known = {
        type: ids.filter(np.all([degrees_or_zero(run, type, ids) for run in runs], axis=0))
        for type, ids in drawn.items()
        if all(type in run.types for run in runs)
    }
    say("reading the edges again, for those sources' own")
    earlier, later = _gather(edges, since, known)
    if {kind._replace(relation=IN_DOUBT) for kind in later} & {*earlier, *later}:
        raise BadInputError(
            "the runs have different relations, and a table names none. "
            'Say --default relation=NAME, or in Python Table(..., relation="NAME")'
        )
    for each in trained:
        each.require_only_earlier(edges, since, later)
    answers: list[_Answer] = []
    overlaps: list[float] = []
    for kind, targets in sorted(later.items()):
        say(f"asking both runs for {len(targets):,} lists of {' '.join(kind)}")
        some, measured = _ask(runs, kind, earlier[kind], targets, k, exact=exact)
        answers += some
        overlaps += measured
    if not answers:
        raise BadInputError(f"no source that both runs know has a new target from {since.isoformat()} on")
    return Comparison(
        overall=_difference(answers),
        by_relation={
            name: _difference([answer for answer in answers if answer.relation == name])
            for name in sorted({answer.relation for answer in answers})
        },
        unknown_sources=sum(map(len, drawn.values())) - sum(map(len, known.values())),
        approximate=bool(overlaps),
        overlap=min(overlaps, default=1.0),
    )


def _are_later(table: pa.Table, since: datetime) -> Mask:
    if "time" not in table.column_names:
        return np.zeros(len(table), np.bool_)
    return np.asarray(table["time"].to_numpy() >= since.timestamp())


def _draw(edges: Edges, since: datetime, count: int) -> dict[str, pa.Array]:
    """So many of each type, by the lowest hash, so that the order of the rows makes no difference."""
    drawn: dict[str, pa.Array] = {}
    for (type, _, _), table in edges.read():
        ids = table["src"].filter(_are_later(table, since)).unique()
        if len(ids):
            ids = pa.concat_arrays([drawn.get(type, ids), ids]).unique()
            lots = hashes(derive("compare"), Keys.of(np.zeros(len(ids), np.int32), ids).hashes([type]))
            drawn[type] = ids.take(np.argsort(lots)[:count])
    if not drawn:
        raise BadInputError(
            f"no edge between these runs' types has a time from {since.isoformat()} on. "
            "To name the column of times, say --column time=NAME, or in Python give a Table"
        )
    return drawn


def _gather(edges: Edges, since: datetime, sources: dict[str, pa.Array]) -> tuple[_Targets, _Targets]:
    earlier: _Targets = defaultdict(lambda: defaultdict(Counter))
    later: _Targets = defaultdict(lambda: defaultdict(Counter))
    for kind, table in edges.read():
        if kind.src_type in sources:
            some = table.filter(pc.is_in(table["src"], sources[kind.src_type]))
            rows = zip(some["src"].to_pylist(), some["dst"].to_pylist(), _are_later(some, since), strict=True)
            for source, target, is_later in rows:
                if (kind.src_type, source) != (kind.dst_type, target):
                    (later if is_later else earlier)[kind][source][target] += 1
    return earlier, later


def _ask(
    runs: Sequence[Reader],
    kind: EdgeKind,
    earlier: dict[Id, Counter[Id]],
    later: dict[Id, Counter[Id]],
    k: int,
    *,
    exact: bool | None,
) -> tuple[list[_Answer], list[float]]:
    """Also the overlap of each approximate search. A run that lacks the relation ranks by all of its own."""
    new = {source: left for source in sorted(later) if (left := later[source].keys() - earlier[source])}
    excluded = [list(earlier[source]) for source in new]
    answers = [_Answer(kind.relation, (kind.src_type, source), []) for source in new]
    overlaps = []
    for run in runs:
        relation = kind.relation if kind.relation in run.relations else None
        lists: Sequence[list[Neighbour]] = [[]] * len(new)
        if kind.dst_type in run.types:
            lists = run.recommend(
                kind.src_type, list(new), kind.dst_type, k, exclude=excluded, relation=relation, exact=exact
            )
            overlaps += [lists.overlap] * lists.approximate
        for answer, wanted, offered in zip(answers, new.values(), lists, strict=True):
            answer.recalls.append(sum(target.id in wanted for target in offered) / len(wanted))
    return answers, overlaps


def _difference(answers: Sequence[_Answer]) -> Difference:
    first, second = np.mean([answer.recalls for answer in answers], axis=0).tolist()
    errors = defaultdict[tuple[str, Id], float](float)  # The lists of one source are lucky together.
    for _, source, recalls in answers:
        errors[source] += recalls[1] - recalls[0] - (second - first)
    squares = math.fsum(error**2 for error in errors.values())
    error = math.sqrt(squares * len(errors) / (len(errors) - 1)) / len(answers) if len(errors) > 1 else 1.0
    return Difference(len(answers), first, second, second - first, error)
