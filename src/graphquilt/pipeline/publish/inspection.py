"""Judging every partition once more, by a sample of its arcs and the vectors that are about to be published.

Each partition has judged its own vectors, and has tried again if they failed. But it cannot see what befalls
them on their way to the shards, or the vectors that an incremental run keeps.
"""

from collections.abc import Sequence
from typing import Self

import numpy as np

from graphquilt.dataflow import Lookup, Task, step
from graphquilt.kernels.columns import I32, U8
from graphquilt.method import gate, handles
from graphquilt.pipeline.common import Addresses, Vectors, locate, look_up
from graphquilt.pipeline.cut.assignment import Probes
from graphquilt.pipeline.layout import layout
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef


class ProbeCounts(Frozen):
    """For each partition, first of the arcs within it and then of those that leave it."""

    probes: tuple[int, ...] = ()
    misses: tuple[int, ...] = ()
    tails: tuple[int, ...] = ()

    @classmethod
    def of(cls, task: Task, probes: Probes, partitions: I32, codes: U8) -> Self:
        """`partitions` and `codes` are those of the tails, and then those of the heads."""
        count = len(probes.tails)
        tested, missed, tails = gate.count_misses(
            tails=probes.tails,
            owners=partitions[:count],
            leaves=partitions[:count] != partitions[count:],
            tail_codes=codes[:count],
            head_codes=codes[count:],
            partitions=layout(task.spec).partitions,
        )
        return cls(probes=tested.tolist(), misses=missed.tolist(), tails=tails.tolist())

    def errors(self) -> dict[int, float]:
        """Of the partitions that have enough probes to tell."""
        errors = gate.published_errors(np.array(self.probes), np.array(self.misses), np.array(self.tails))
        return {partition: round(error, 4) for partition, error in enumerate(errors) if error is not None}

    def reason_to_refuse(self, task: Task) -> str | None:
        threshold = gate.limit_after_training(task.spec.settings.max_alignment_error)
        errors = self.errors()
        if max(errors.values(), default=0) <= threshold:
            return None
        partition = max(errors, key=errors.__getitem__)
        reason = (
            f"partition {partition} does not align as it would be published: its error is "
            f"{errors[partition]:.2f}, and the threshold is {threshold}"
        )
        if task.spec.is_incremental:
            reason += ". If last night's vectors are to blame, a full night mends them"
        return reason


@step("publish", per="shard")
def inspect(task: Task, probes: Probes, places: Lookup[Addresses], vectors: Sequence[BlobRef]) -> ProbeCounts:
    """Test the shard's probes on the published vectors. In a large graph, only the first shards have any."""
    if not len(probes.tails):
        return ProbeCounts()
    ends = np.concatenate([probes.tails, probes.heads])
    found = look_up(places, ends)
    shards, _ = locate(handles.numbers(ends), len(vectors))
    codes = Lookup(task.blobs, vectors, Vectors).gather(shards, found.rows).codes
    return ProbeCounts.of(task, probes, found.partitions, codes)
