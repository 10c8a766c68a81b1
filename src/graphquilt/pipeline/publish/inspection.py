"""Judging every partition once more, by the vectors that are about to be published.

Each partition has judged its own vectors, and has tried again if they failed. So every vector that is written
must be the one that passed, but for the turn. A sample of arcs also judges the partitions together. If one
fails here, all that follows the saved partitions is done again: to the bit, then with that one retrained, and
then with it re-cut.
"""

from collections.abc import Iterable, Sequence
from typing import Self

import numpy as np

from graphquilt.dataflow import Facts, Lookup, Refused, Replan, Task, step
from graphquilt.kernels import rotations
from graphquilt.kernels.columns import I32, U8, Mask
from graphquilt.method import gate
from graphquilt.pipeline.common import Addresses, Embedding, Rows, Turn, look_up
from graphquilt.pipeline.cut.assignment import Probes
from graphquilt.pipeline.facts import StitchFacts
from graphquilt.pipeline.layout import layout
from graphquilt.published.format import gather_codes
from graphquilt.storage.blobs import BlobRef

_ATTEMPTS = ("training", "repeating that", "retraining", "re-cutting")
_THE_SAME = 0.99
"""The least cosine of a vector with itself. To round it to eight bits leaves 0.999 at the very worst."""
_OF_A_DAMAGED_NODE = 1.0


class Damage(Facts):
    nodes: dict[int, int]
    """For each partition that has any, how many were not written as they passed the gate."""

    @classmethod
    def of(
        cls, task: Task, passed: Embedding, turn: Turn | None, has_edges: Mask, written: U8, rows: I32
    ) -> Self:
        """Each node is listed at its row of what was `written`."""
        if turn:
            is_sound = rotations.cosines(passed.codes, written, rows, has_edges, turn.rotation) > _THE_SAME
        else:
            is_sound = (written.view(np.int32).take(rows, axis=0) == passed.codes.view(np.int32)).all(axis=1)
        is_sound &= passed.are_intact()
        return cls(nodes={} if is_sound.all() else {task.index: (~is_sound).sum()})


class ProbeCounts(Facts):
    groups: dict[int, tuple[int, int, int]]
    """Probes, misses and distinct tails. Group 2p has the arcs within partition p, and 2p + 1 the others."""

    @classmethod
    def of(cls, task: Task, probes: Probes, partitions: I32, codes: U8) -> Self:
        """`partitions` and `codes` are those of the tails, and then those of the heads."""
        count = len(probes.tails)
        counts = gate.count_misses(
            tails=probes.tails,
            owners=partitions[:count],
            leaves=partitions[:count] != partitions[count:],
            tail_codes=codes[:count],
            head_codes=codes[count:],
            partitions=layout(task.spec).partitions,
        )
        probed = np.flatnonzero(counts[0])
        return cls(groups=dict(zip(probed.tolist(), np.column_stack(counts)[probed].tolist(), strict=True)))

    def errors(self) -> dict[int, float]:
        """Of the partitions that have enough probes to tell."""
        counts = np.zeros((2 * (max(self.groups, default=0) // 2 + 1), 3), np.int64)
        for group, its in self.groups.items():
            counts[group] = its
        errors = gate.published_errors(*counts.T)
        return {partition: round(error, 4) for partition, error in enumerate(errors) if error is not None}

    def failures(self, task: Task, damaged: Iterable[int] = ()) -> dict[int, float]:
        threshold = gate.limit_after_training(task.spec.settings.max_alignment_error)
        errors = self.errors()
        errors |= {partition: max(errors.get(partition, 0), _OF_A_DAMAGED_NODE) for partition in damaged}
        return {partition: error for partition, error in errors.items() if error > threshold}

    def objection(self, task: Task, damage: Damage) -> Replan | Refused | None:
        """Another attempt for each partition that has failed, unless one has had them all."""
        before = task.spec.failed_inspections
        failures = self.failures(task, damage.nodes)
        failed = {number: (*before.get(number, ()), error) for number, error in failures.items()}
        if not failed:
            return None
        partition = max(failed, key=lambda number: (len(failed[number]), failed[number][-1]))
        errors = failed[partition]
        tried = ", ".join(f"{error:.2f} after {name}" for name, error in zip(_ATTEMPTS, errors, strict=False))
        reason = (
            f"partition {partition} does not align as it would be published: its error was {tried}, "
            f"and the threshold is {gate.limit_after_training(task.spec.settings.max_alignment_error)}"
        )
        if partition in damage.nodes:
            reason += f". {damage.nodes[partition]:,} node(s) were not written as they passed the gate"
        if len(errors) < len(_ATTEMPTS):
            spec = task.spec.model_copy(update={"failed_inspections": before | failed})
            return Replan(spec, reason, keeps_saved=True)
        return Refused(StitchFacts(stitch_errors=errors, partition=partition), reason)


@step("publish", per="shard")
def inspect(
    task: Task,
    everyones: Sequence[Probes],
    addresses: Lookup[Addresses],
    places: Lookup[Rows],
    vectors: Sequence[BlobRef],
) -> ProbeCounts:
    """Test the shard's probes on the published vectors. In a large graph, only the first shards have any."""
    probes = Probes.of_shard(task, everyones)
    if not len(probes.tails):
        return ProbeCounts(groups={})
    ends = np.concatenate([probes.tails, probes.heads])
    found = look_up(addresses, ends)
    at = places.gather(found.partitions, found.rows)
    codes = gather_codes(task.blobs, vectors, found.partitions, at.rows)
    return ProbeCounts.of(task, probes, found.partitions, codes)
