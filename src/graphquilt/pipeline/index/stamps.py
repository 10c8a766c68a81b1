"""Finding the rows that have gone since the previous run, and keeping tonight's stamps for the next.

A run publishes a blob of stamps for each shard, with a section for each split. A split is stamped once, when
it is read. For as long as it stays, its sections are handed on unopened.
"""

from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np

from graphquilt.dataflow import Kept, Outputs, Shuffle, Task, step
from graphquilt.dataflow.transport import pack_sections, unpack_sections
from graphquilt.kernels.columns import I64, Mask
from graphquilt.method.expiry import Reach
from graphquilt.method.stamps import Losses, PackedStamps, Stamps, shares_of
from graphquilt.pipeline.history import last_run, last_shards
from graphquilt.pipeline.index.kept import Stock
from graphquilt.pipeline.layout import layout
from graphquilt.storage.blobs import BlobRef


class Checked(Outputs):
    stamps: Kept[BlobRef]
    losses: Shuffle[Losses]
    """By the shards of their nodes. Those of expired rows are among them."""


@step("index", per="shard")
def check_stamps(task: Task, new: Shuffle[PackedStamps], stock: Stock | None) -> Checked:
    """Look for the stamps of the splits that have gone among those of the splits that have come."""
    shards = layout(task.spec).shards
    places = stock.places if stock else [-1] * task.spec.snapshot.splits
    compares = task.spec.continues and _has_stamps(task)
    last = _last_sections(task) if compares or stock else []
    gone = Stamps.empty()
    if compares:
        staying = set(places)
        left = [section for place, section in enumerate(last) if place not in staying]
        gone = unpack_sections(PackedStamps, left).rows.unpacked() if left else gone
        gone = gone.where(shares_of(gone.mixes, shards) == task.index).without(new.rows.unpacked())
    came = iter(pack_sections(new))
    sections = [last[place] if place >= 0 else next(came) for place in places]
    losses = Losses.of(gone)
    return Checked(
        stamps=task.blobs.put_sections(task.space, sections, task.index),
        losses=Shuffle.by(losses, shares_of(losses.ends, shards), shards),
    )


def _has_stamps(task: Task) -> bool:
    """A run that has lost any blob is not trusted with this."""
    return last_run(task).has_stamps and not task.spec.lost


def _last_sections(task: Task) -> Sequence[memoryview]:
    """With a cache, the shards are as they were, and so there is one for each of the last run's splits."""
    refs = [shard.stamps for _, shard in last_shards(task) if shard.stamps]
    return task.blobs.read_sections([(ref, split) for ref in refs for split in range(ref.count)])


class Erased(NamedTuple):
    """Whether rows have gone from a shard other than by expiry, and from which of its nodes."""

    is_any: bool
    nodes: Mask

    @classmethod
    def of(cls, task: Task, losses: Losses, reach: Reach, key_hashes: I64) -> Self:
        """After a run without stamps, any row may have."""
        if not (task.spec.continues and _has_stamps(task)):
            return cls(task.spec.continues, np.full(len(key_hashes), task.spec.continues))
        erased = losses.but_for(reach.expired_since(last_run(task).reach))
        return cls(len(erased.ends) > 0, erased.among(key_hashes))
