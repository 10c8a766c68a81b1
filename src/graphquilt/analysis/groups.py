"""Tight, isolated groups of nodes, such as fraud rings.

Each is grown from one node, which is a seed that the user gave or else a *suspect*. Those are the few nodes
whose list of similar nodes drops steeply, and the fleet finds them as it makes any table.
"""

import time
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import Any, Final, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from graphquilt.analysis.edges import Reader, degrees_or_zero
from graphquilt.kernels.columns import F32, F64
from graphquilt.method import isolation
from graphquilt.published.export import places
from graphquilt.published.export.tasks import Given
from graphquilt.published.filters import read_sources
from graphquilt.published.format import NodeType
from graphquilt.published.ids import Id
from graphquilt.published.rankings import Neighbour
from graphquilt.published.search import MEASURED_LISTS
from graphquilt.settings import InputSettings

USUAL_SCORE: Final = 0.2
USUAL_SCORE_FROM_SEEDS: Final = 0.12
NEAREST: Final = 140
"""How long a list is looked at for a drop."""
_REACH: Final = 200
_REACH_FROM_A_SEED: Final = 1024
"""A group is sought among so many nodes around its centre. The second is tried if the first finds none."""
_MOST_PASSED_OVER: Final = 32
"""For each of those, so many may have too few edges."""
_SAME_VECTOR: Final = 0.99
_HOPELESS: Final = 0.7
_LEAST_REST: Final = 1 / 4
"""A group of which better ones leave less is one of those, found again with a few outsiders."""
_MOST_MOVES: Final = 4
_PROGRESS_SECONDS: Final = 5


class Member(NamedTuple):
    id: Id
    cosine: float
    """Its mean with the group's other members."""
    degree: int


class Group(NamedTuple):
    score: float
    inside: float
    """The mean cosine between two members."""
    outside: float
    """The mean cosine between a member and one of the twelve nearest other nodes."""
    members: list[Member]
    """The surest first."""
    first_outsider: Member

    @property
    def ids(self) -> list[Id]:
        return [member.id for member in self.members]


Reduce = Callable[[Group, list[Member]], Group | None]
"""Measures what is left of a group. It gives None if that scores too little."""


class Groups(list[Group]):
    """Groups that share no node, with the highest score first. `alone` lists the seeds that are in none.

    If the searches were `approximate`, `overlap` is the share of their exact lists that a sample had.
    """

    approximate = False
    overlap = 1.0

    def __init__(
        self, kind: NodeType, found: Iterable[Group], reduce: Reduce, seeds: Sequence[Id] = ()
    ) -> None:
        taken: set[Id] = set()
        wanted = set(seeds)
        for group in sorted(found, key=_rank):
            rest = [member for member in group.members if member.id not in taken]
            is_much = len(rest) >= max(isolation.SMALLEST, _LEAST_REST * len(group.members))
            if len(rest) == len(group.members):
                self.append(group)
            elif not (is_much or any(member.id in wanted for member in rest)) or not self._add_around(
                group, rest, reduce
            ):
                continue
            taken.update(group.ids)
        self.sort(key=_rank)
        self.alone = [seed for seed in seeds if seed not in taken]
        self._kind = kind

    def _add_around(self, group: Group, rest: list[Member], reduce: Reduce) -> bool:
        """A ring replaces its tighter cores. If another group reaches beyond it, it keeps the rest."""
        ids = set(group.ids)
        met = [other for other in self if not ids.isdisjoint(other.ids)]
        if all(ids.issuperset(other.ids) for other in met):
            self[:] = [*(other for other in self if other not in met), group]
        elif len(rest) >= isolation.SMALLEST and (left := reduce(group, rest)):
            self.append(left)
        else:
            return False
        return True

    def to_arrow(self) -> pa.Table:
        """A row for each member. Groups are numbered from 1."""
        ids = pa.string() if self._kind.textual else pa.int64()
        of_member = {"id": ids, "cosine": pa.float64(), "degree": pa.int64()}
        of_group = {"size": pa.int64()} | dict.fromkeys(("score", "inside", "outside"), pa.float64())
        rows = [
            {"group": number, "size": len(group.members)} | group._asdict() | member._asdict()
            for number, group in enumerate(self, start=1)
            for member in group.members
        ]
        return pa.Table.from_pylist(rows, pa.schema({"group": pa.int64()} | of_member | of_group))

    def to_pandas(self) -> Any:
        return self.to_arrow().to_pandas()

    def as_file(self) -> Given:
        sink = pa.BufferOutputStream()
        pq.write_table(self.to_arrow(), sink)
        return Given(name="groups.parquet", data=sink.getvalue().to_pybytes())


def _group(cut: isolation.Cut, near: Sequence[Member | Neighbour]) -> Group:
    *inside, outsider = (
        Member(near[row].id, float(cut.cosines[row]), near[row].degree)
        for row in (*cut.members, cut.first_outsider)
    )
    return Group(cut.score, cut.inside, cut.outside, inside, outsider)


def _rank(group: Group) -> tuple[float, list[Id]]:
    return -group.score, group.ids


def read_suspects(place: places.Place) -> list[Id]:
    """From a table of their two nearest, those that are near another suspect, as a group's members are."""
    names = sorted(name for name in place.sizes() if name.endswith(".parquet"))
    table = pa.concat_tables(pq.read_table(pa.BufferReader(place.read(name))) for name in names)
    table = table.filter(pc.is_in(table["id"], table["source"].unique()))
    return list(table.sort_by([("score", "descending"), ("source", "ascending")])["source"].unique().tolist())


class Search(NamedTuple):
    run: Reader
    kind: NodeType
    min_score: float
    min_degree: int
    say: Callable[[str], None]
    exact: bool | None

    def read_seeds(self, given: object, settings: InputSettings) -> list[Id]:
        return list(read_sources(self.run, given, settings, self.kind, self.say).unique().sort().tolist())

    def among(self, suspects: Sequence[Id]) -> Groups:
        found = self._grow_each(suspects, lambda start: self._grow(start, _REACH, set()))
        return Groups(self.kind, found, partial(self._reduce, seeds=set()))

    def around(self, seeds: Sequence[Id]) -> Groups:
        known = set(seeds)

        def grow(seed: Id) -> Group | None:
            tries = (self._grow(seed, reach, known) for reach in (_REACH, _REACH_FROM_A_SEED))
            return next((it for it in tries if it and seed in it.ids and it.score >= self.min_score), None)

        degrees = degrees_or_zero(self.run, self.kind.name, seeds)
        starts = [seed for seed, degree in zip(seeds, degrees, strict=True) if degree]
        found = Groups(self.kind, self._grow_each(starts, grow), partial(self._reduce, seeds=known), seeds)
        if self.exact is False and starts:
            vectors = self.run.vectors(self.kind.name, starts[:MEASURED_LISTS])
            lists = self.run.nearest(vectors, self.kind.name, 2 * _REACH, exact=False)
            found.approximate, found.overlap = lists.approximate, lists.overlap
        return found

    def _grow_each(self, starts: Sequence[Id], grow: Callable[[Id], Group | None]) -> list[Group]:
        found = []
        met: set[Id] = set()
        news_due = time.monotonic() + _PROGRESS_SECONDS
        for done, start in enumerate(starts):
            if start not in met and (group := grow(start)):
                met.update(group.ids)
                if group.score >= self.min_score:
                    found.append(group)
            if time.monotonic() > news_due:
                self.say(f"{len(found):,} group(s) around the first {done + 1:,} of {len(starts):,} nodes")
                news_due = time.monotonic() + _PROGRESS_SECONDS
        return found

    def _grow(self, start: Id, reach: int, seeds: set[Id]) -> Group | None:
        """A group counts only if it is found again around its own centre, where no outsider is overlooked."""
        members = {start}
        centre = self.run.vectors(self.kind.name, [start])[0]
        for _ in range(_MOST_MOVES):
            near = self._near(centre, reach, seeds)
            if len(near) <= isolation.SMALLEST:
                return None
            vectors = self.run.vectors(self.kind.name, [node.id for node in near])
            doubts = self._doubts(near)
            rows = np.flatnonzero([node.id in members for node in near])
            cut = isolation.settle(vectors, doubts, rows if len(rows) > 1 else np.arange(isolation.SMALLEST))
            before, members = members, {near[row].id for row in cut.members}
            if members == before or cut.score < _HOPELESS * self.min_score:
                return _group(cut, near)
            centre = vectors[cut.members].sum(axis=0)
        return None

    def _reduce(self, whole: Group, rest: list[Member], seeds: set[Id]) -> Group | None:
        """The members that a better group has taken count neither as inside nor as outside."""
        ids = set(whole.ids)
        centre = self.run.vectors(self.kind.name, [member.id for member in rest]).sum(axis=0)
        others = [node for node in self._near(centre, len(ids) + _REACH, seeds) if node.id not in ids]
        near: list[Member | Neighbour] = [*rest, *others] if others else [*rest, whole.first_outsider]
        vectors = self.run.vectors(self.kind.name, [node.id for node in near])
        cut = isolation.settle(vectors, self._doubts(near), np.arange(len(rest)), is_fixed=True)
        return _group(cut, near) if cut.score >= self.min_score else None

    def _doubts(self, nodes: Sequence[Member | Neighbour]) -> F64:
        return np.array([1 / max(node.degree, self.min_degree) for node in nodes])

    def _near(self, centre: F32, count: int, seeds: set[Id]) -> list[Neighbour]:
        asked = 2 * count
        while True:
            [found] = self.run.nearest(centre, self.kind.name, asked, exact=self.exact)
            if not seeds and self._is_a_crowd(found):
                return []
            near = [node for node in found if node.degree >= self.min_degree or node.id in seeds]
            if len(near) >= count or len(found) < asked or asked >= _MOST_PASSED_OVER * count:
                return near[:count]
            asked *= 4

    def _is_a_crowd(self, found: list[Neighbour]) -> bool:
        """Those who only ever took one best seller are all alike. Most of them took it once or twice."""
        degrees = [node.degree for node in found if node.cosine > _SAME_VECTOR]
        return bool(degrees and np.median(degrees) < self.min_degree)
