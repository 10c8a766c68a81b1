"""Which of the held-out edges a run is scored on, and what must be known of their ends.

A continued run starts from vectors that remember every edge that an earlier night trained on. So an edge
is a fair *question* only if each night since the last fresh run held it out too, or did not have it.
"""

from collections.abc import Iterator
from typing import NamedTuple, Self

import numpy as np

from graphquilt.dataflow import Facts, Kept, Outputs, Shuffle, Task, step
from graphquilt.kernels import quantization
from graphquilt.kernels.columns import F32, I32, I64, Columns
from graphquilt.kernels.grouping import inverse
from graphquilt.pipeline.common import locate
from graphquilt.pipeline.history import last_run
from graphquilt.pipeline.holdout import SampledEdges, threshold
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.parse import MOST_RELATIONS, Labels
from graphquilt.pipeline.published import NodeRows
from graphquilt.storage.blobs import BlobRef, Blobs

MOST_SCORED_RELATIONS = 32
"""Each relation has biases of its own, and so costs a pass over the nodes. The largest ones are scored."""


class Unseen(NamedTuple):
    """The pairs that no night since the last fresh run has trained on. Each run hands this to the next."""

    threshold: int
    """The lowest of those nights' thresholds. A pair must have a lower ticket."""
    exceptions: I64
    """The lower tickets that were trained on all the same, because a node had no other edge."""

    def write(self, blobs: Blobs, space: str) -> BlobRef:
        return blobs.put_sections(space, [np.append(self.exceptions, self.threshold)])

    @classmethod
    def read(cls, blobs: Blobs, ref: BlobRef) -> Self:
        words = np.frombuffer(blobs.read_sections([(ref, 0)])[0], np.int64)
        return cls(int(words[-1]), words[:-1])


def _unseen(task: Task, trained_tonight: I64) -> Unseen:
    """If the last run's record is lost, any edge may have been trained on."""
    nights = [Unseen(threshold(task.spec), trained_tonight)]
    if task.spec.continues:
        record = last_run(task).unseen
        if task.spec.can_use(record):
            nights.append(Unseen.read(task.blobs, record))
        else:
            nights.append(Unseen(0, np.empty(0, np.int64)))
    lowest = min(night.threshold for night in nights)
    exceptions = np.unique(np.concatenate([night.exceptions for night in nights]))
    return Unseen(lowest, exceptions[exceptions < lowest])


class Questions(Columns):
    """Each asks whether its target is among the best that its source does not have yet, by that relation."""

    tickets: I64
    sources: I64
    relations: I32
    targets: I64


class HeldOutDegrees(Columns):
    """How many of a node's edges of one relation were held out. Published degrees count them."""

    numbers: I64
    relations: I32
    edges: I64

    @classmethod
    def of(cls, held: SampledEdges) -> Self:
        return cls(
            np.append(held.sources, held.targets), np.tile(held.relations, 2), np.tile(held.repeats, 2)
        )

    def sums(self) -> Iterator[I64]:
        """For each row, the node's held-out edges in all, and then those of that row's relation."""
        for keys in (self.numbers, pair_with_relation(self.numbers, self.relations)):
            places = np.unique(keys, return_inverse=True)[1]
            yield np.bincount(places, self.edges).astype(np.int64).take(places)


def pair_with_relation(numbers: I64, relations: I32) -> I64:
    return numbers * MOST_RELATIONS + relations


class WantedEnds(Columns):
    slots: I64
    """The question's position for its source. For its target, that plus the number of questions."""
    ranks: I32
    relations: I32
    held_out_edges: I64
    held_out_in_relation: I64


class SampleSize(Facts):
    held_out: int
    """Rows of the input."""
    seen_before: int
    """Distinct held-out edges that an earlier night may have trained on."""


class Chosen(Outputs):
    questions: Questions
    held_out_degrees: HeldOutDegrees
    wanted: Shuffle[WantedEnds]
    unseen: Kept[BlobRef]
    size: SampleSize


@step("index", per="run")
def choose_questions(task: Task, sampled: SampledEdges, labels: Labels) -> Chosen:
    """Choose the held-out edges that no earlier night has seen, and ask their ends' shards about them."""
    sampled = sampled.merged()
    unseen = _unseen(task, sampled.tickets[~sampled.held_out])
    held = sampled.take(np.flatnonzero(sampled.held_out))
    fair = (held.tickets < unseen.threshold) & ~np.isin(held.tickets, unseen.exceptions)
    sizes = np.array([labels.relations[name].count for name in labels.relations_with_edges], np.int64)
    largest = np.argsort(-sizes, kind="stable")[:MOST_SCORED_RELATIONS]
    asked = np.flatnonzero(fair & np.isin(held.relations, largest))

    degrees, count = HeldOutDegrees.of(held), layout(task.spec).shards
    ends = np.append(asked, asked + len(fair))
    shards, ranks = locate(degrees.numbers[ends], count)
    wanted = WantedEnds(
        np.arange(len(ends)), ranks, degrees.relations[ends], *(s[ends] for s in degrees.sums())
    )
    return Chosen(
        questions=Questions(held.tickets, held.sources, held.relations, held.targets).take(asked),
        held_out_degrees=degrees,
        wanted=Shuffle.by(wanted, shards, count),
        unseen=unseen.write(task.blobs, task.space),
        size=SampleSize(held_out=int(held.repeats.sum()), seen_before=int((~fair).sum())),
    )


class Ends(Columns):
    """The ends of the questions, as they are published, but for degrees that leave out the held-out edges."""

    slots: I64
    types: I32
    partitions: I32
    degrees: I64
    degrees_in_relation: I64
    base_bias: F32
    codes: quantization.Codes8

    @classmethod
    def of(cls, nodes: NodeRows, wanted: WantedEnds) -> Self:
        """Those among one shard's nodes, which are in order of rank."""
        ranks, degrees = wanted.ranks, nodes.degrees.take(wanted.ranks)
        # An end has its question's relation, so exactly one of its entries matches.
        matching = degrees.relations == wanted.relations.repeat(degrees.relation_counts)
        return cls(
            slots=wanted.slots,
            types=nodes.keys.types[ranks],
            partitions=nodes.partitions[ranks],
            degrees=degrees.of() - wanted.held_out_edges,
            degrees_in_relation=degrees.edge_counts[matching] - wanted.held_out_in_relation,
            base_bias=nodes.base_bias[ranks],
            codes=nodes.codes[ranks],
        )

    def sources_and_targets(self) -> tuple[Self, Self]:
        """Given the ends from all shards. Both are in the order of the questions."""
        sources, targets = inverse(self.slots).reshape(2, -1)
        return self.take(sources), self.take(targets)
