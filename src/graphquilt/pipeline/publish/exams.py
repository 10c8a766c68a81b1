"""Setting the *exams*, by which a run fits its bias and scores itself.

An exam ranks the target of each test edge in several ways at once. The random sample of `holdout` makes one
exam, which chooses the temperatures. If edges have times, the newest ones make a second, which chooses the
half-life. It sees popularity and queries as they were before them. A continued night has trained on the rest
of a test edge's basket, so there a query starts from last night's vector.

The half-life is chosen by popularity alone, so the second exam's targets are ranked beside the publishing,
once the first has set the temperatures. No cosine changes when the whole space is turned, so both exams use
the vectors as they were before that.
"""

from functools import partial
from typing import NamedTuple, Self

import numpy as np

from graphquilt.dataflow import Facts, Lookup, Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import F32, I32, I64, U8, Columns, Mask
from graphquilt.kernels.grouping import inverse, renumber
from graphquilt.kernels.linalg import row_dots
from graphquilt.kernels.quantization import Codes8, coarsen_codes
from graphquilt.kernels.randomness import derive, hashes
from graphquilt.method import tuning
from graphquilt.method.bias import TEMPERATURES, Ranking, usual_temperature
from graphquilt.method.recency import HALF_LIVES, POPULARITY_SCALE, ByHalfLife
from graphquilt.pipeline.common import Addresses, Embedding, locate
from graphquilt.pipeline.history import Night
from graphquilt.pipeline.index.holdout import Edges, TestEdges, fits
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.publish.edges import DatedEdges
from graphquilt.pipeline.publish.members import Members
from graphquilt.pipeline.publish.queries import LatestEdges, make_queries
from graphquilt.pipeline.returning import Returning
from graphquilt.pipeline.train.proposals import Proposals, agreed_temperature
from graphquilt.published.format import published_vectors
from graphquilt.settings import Frozen

COSINE_WEIGHTS = np.array([1] * len(TEMPERATURES) + [0], np.float32)
"""An exam has a column for each of its rankings, and a last one that ranks by popularity alone."""
_MOST_RELATIONS = 32
"""Each relation has biases of its own, and so costs a pass over the nodes. The largest ones are tested."""
_NEWEST_OF_A_SOURCE = 32
"""A source with more is asked about roughly so many. Otherwise a robot would fill the exam."""


class SampleSize(Facts):
    held_out: int
    """Rows of the input."""
    seen_before: int
    """Distinct held-out edges that an earlier night may have trained on."""


class Chosen(Outputs):
    edges: TestEdges
    held_out: TestEdges
    """The whole random sample. Published degrees count it, and its exam must not."""
    size: SampleSize


@step("pack", per="run")
def set_exams(task: Task, found: TestEdges, labels: Labels) -> Chosen:
    """Choose the held-out edges that no earlier night has seen, and some newest edges of each source."""
    found = found.merged()
    held_out = found.where(~found.is_newest)
    usable = (held_out.tickets < labels.reserve.unseen) | fits(held_out.tickets)  # The fit can do with any.
    newest = found.where(found.is_newest & _is_tested(found, labels))
    _, rows, sizes = np.unique(newest.sources, return_inverse=True, return_counts=True)
    lots = hashes(derive("test edges"), newest.targets ^ newest.tickets) % sizes[rows]
    chosen = _is_tested(found, labels)
    chosen[chosen & found.is_newest] = lots < _NEWEST_OF_A_SOURCE
    chosen[~found.is_newest] &= usable
    size = SampleSize(held_out=int(held_out.repeats.sum()), seen_before=int((~usable).sum()))
    return Chosen(found.where(chosen), held_out, size)


def _is_tested(edges: Edges, labels: Labels) -> Mask:
    sizes = np.array([labels.relations[name].count for name in labels.relations_with_edges])
    return np.isin(edges.relations, np.argsort(-sizes, kind="stable")[:_MOST_RELATIONS])


class Standing(Columns):
    """How popular some nodes are in one relation, as an exam sees them."""

    degrees: I64
    popularity: ByHalfLife


class Examinees(NamedTuple):
    """What a partition knows of its members, for the exams."""

    members: Members
    held_out: TestEdges
    past: Shuffle[DatedEdges] | None
    """As of the cutoff."""
    cutoff: int

    def standing(self, rows: I32, relation: int, *, is_newest: bool) -> Standing:
        """Of the members in these distinct rows."""
        degrees = self.members.degrees.take(rows).of(relation)
        numbers = self.members.numbers[rows]
        if is_newest and self.past:
            entries = np.flatnonzero(self.past.rows.relations == relation)
            _, places = renumber(numbers, self.past.rows.numbers[entries])
            past = self.past.rows.take(entries[places < len(rows)])
            places = places[places < len(rows)]
            np.subtract.at(degrees, places, past.newer)
            return Standing(degrees, past.popularity(degrees, places, self.cutoff))
        held_out = self.held_out.where(self.held_out.relations == relation)
        _, places = renumber(numbers, np.append(held_out.sources, held_out.targets))
        degrees -= np.bincount(places, np.tile(held_out.repeats, 2), len(rows))[: len(rows)].astype(np.int64)
        return Standing(degrees, POPULARITY_SCALE * degrees[:, None].repeat(len(HALF_LIVES), axis=1))


def by_relation(relations: I32, is_newest: Mask) -> list[tuple[int, bool, Mask]]:
    """For each relation of each exam: its code, whether the exam is of the newest edges, and its edges."""
    kinds = 2 * relations + is_newest
    return [(kind // 2, bool(kind % 2), kinds == kind) for kind in np.unique(kinds).tolist()]


class Ends(Standing):
    """The test edges' sources and targets."""

    slots: I64
    """The edge's position for its source. For its target, that plus the number of edges."""
    types: I32
    all_degrees: I64
    returning: Mask
    """As in `DayHits`."""


@step("pack", per="partition")
def describe_ends(
    task: Task,
    edges: TestEdges,
    members: Shuffle[Members],
    held_out: TestEdges,
    past: Shuffle[DatedEdges] | None,
    labels: Labels,
) -> Ends:
    """Describe the ends that this partition owns."""
    if not len(edges.sources):
        return Ends.empty()
    own = members.rows
    examinees = Examinees(own, held_out, past, labels.period.cutoff)
    rows = own.rows_of(np.append(edges.sources, edges.targets))
    slots = np.flatnonzero(rows >= 0)
    rows = rows[slots]
    ends = Ends(
        degrees=np.zeros(len(rows), np.int64),
        popularity=np.zeros((len(rows), len(HALF_LIVES)), np.int64),
        slots=slots,
        types=own.types[rows],
        all_degrees=own.degrees.take(rows).of(),
        returning=own.returning[rows] | (task.spec.previous is None),
    )
    targets = np.flatnonzero(slots >= len(edges.sources))
    theirs = edges.take(slots[targets] - len(edges.sources))
    for relation, is_newest, its in by_relation(theirs.relations, theirs.is_newest):
        some = targets[its]
        nodes, places = np.unique(rows[some], return_inverse=True)
        standing = examinees.standing(nodes, relation, is_newest=is_newest).take(places)
        ends.degrees[some] = standing.degrees
        ends.popularity[some] = standing.popularity
    return ends


class Exams(Frozen):
    """The rankings that each exam tries."""

    relations: list[str]
    random: list[Ranking]
    newest: list[Ranking]
    """It is empty until the temperatures have been fitted."""
    usual: Ranking
    """It has the temperatures that stand unless the random sample shows a better one."""

    @classmethod
    def of(cls, labels: Labels, edges: TestEdges, cosines: F32, trained_at: float) -> Self:
        fitting = ~edges.is_newest & fits(edges.tickets)
        # Best sellers are lifted only where the fit has enough edges to see whether that does harm.
        names = labels.relations_with_edges
        enough = np.flatnonzero(np.bincount(edges.relations[fitting]) >= tuning.FEWEST_TO_FIT)
        sizes = {names[code]: labels.relations[names[code]].count for code in enough}
        total = sum(each.count for each in labels.relations.values()) if sizes else 0
        ranking = partial(Ranking, edges=total, edges_by_relation=sizes)
        usual = ranking(
            temperature=usual_temperature(trained_at, cosines[fitting]),
            temperature_by_relation={
                names[code]: usual_temperature(trained_at, cosines[fitting & (edges.relations == code)])
                for code in np.unique(edges.relations[~edges.is_newest])
            },
        )
        return cls(
            relations=names,
            random=[ranking(temperature=each) for each in TEMPERATURES],
            newest=[],
            usual=usual,
        )

    def biases(
        self, relation: int, nodes: I64, standing: Standing, base_bias: F32, *, is_newest: bool
    ) -> F32:
        """A row for each of the nodes with these numbers, with the columns of the exam."""
        columns = [
            ranking.biases(
                self.relations[relation], popularity=popularity, degrees=standing.degrees, base_bias=base_bias
            )
            for ranking, popularity in zip(
                self.newest if is_newest else self.random, standing.popularity.T, strict=True
            )
        ]
        # Many nodes are equally popular, so a random fraction breaks their ties.
        fractions = hashes(derive("ties"), nodes) / 2**63
        popular = standing.popularity[:, HALF_LIVES.index(tuning.HALF_LIFE_DAYS)] + fractions
        return np.stack([*columns, popular], axis=1, dtype=np.float32)


class Questions(Edges):
    """The test edges, with all that is needed to rank their targets."""

    is_newest: Mask
    target_types: I32
    queries: Codes8
    cosines: F32
    base_bias: F32
    degrees: I64
    popularity: ByHalfLife
    """These four make the target's score, which a rival must beat."""


class Traits(Columns):
    """For each test edge, that by which its result is broken down."""

    cosines: F32
    target_types: I32
    source_degrees: I64
    target_degrees: I64
    target_popularity: ByHalfLife
    across: Mask
    returning: Mask


class Posed(Outputs):
    exams: Exams
    questions: Questions
    traits: Traits


@step("publish", per="run")
def pose_questions(
    _: Task,
    edges: TestEdges,
    ends: Ends,
    earlier: LatestEdges,
    last_night: Returning,
    addresses: Lookup[Addresses],
    finished: Lookup[Embedding],
    labels: Labels,
    proposals: Proposals | None,
    night: Night,
) -> Posed:
    """Fetch the ends' vectors, and work out the score of each target in each ranking."""
    count = len(edges.sources)
    sources, targets = (ends.take(rows) for rows in inverse(ends.slots).reshape(2, count))
    is_drawn = np.isin(earlier.sources, edges.sources[edges.is_newest])
    nodes = np.unique(np.concatenate([edges.sources, edges.targets, earlier.targets[is_drawn]]))
    at = addresses.gather(*locate(nodes, len(addresses.parts)))
    found = finished.gather(at.partitions, at.rows)
    source_rows, target_rows = np.searchsorted(nodes, [edges.sources, edges.targets])

    def coarse(numbers: I64) -> U8:
        return coarsen_codes(found.codes[np.searchsorted(nodes, numbers)])

    drawn, of_edge = np.unique(edges.sources[edges.is_newest], return_inverse=True)
    starts = found.codes[np.searchsorted(nodes, drawn)]
    before = last_night.where(np.isin(last_night.numbers, drawn))
    starts[np.searchsorted(drawn, before.numbers)] = before.codes
    earlier = earlier.where(is_drawn)
    queries = found.codes[source_rows]
    turned = make_queries(starts, np.searchsorted(drawn, earlier.sources).astype(np.int32), earlier, coarse)
    queries[edges.is_newest] = turned[of_edge]

    cosines = row_dots(published_vectors(queries), published_vectors(found.codes[target_rows]))
    exams = Exams.of(labels, edges, cosines, trained_at=agreed_temperature(night, proposals))
    return Posed(
        exams,
        Questions(
            sources=edges.sources,
            relations=edges.relations,
            targets=edges.targets,
            is_newest=edges.is_newest,
            target_types=targets.types,
            queries=queries,
            cosines=cosines,
            base_bias=found.base_bias[target_rows],
            degrees=targets.degrees,
            popularity=targets.popularity,
        ),
        Traits(
            cosines=cosines,
            target_types=targets.types,
            source_degrees=sources.all_degrees,
            target_degrees=targets.all_degrees,
            target_popularity=targets.popularity,
            across=at.partitions[source_rows] != at.partitions[target_rows],
            returning=sources.returning | targets.returning,
        ),
    )
