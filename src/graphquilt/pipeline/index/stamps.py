"""Finding the rows that have gone since the previous run, and keeping tonight's stamps for the next.

A run publishes a blob of stamps for each shard, with a section for each split. A split is stamped once, when
it is read. For as long as it stays, its sections are handed on unopened.
"""

from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np

from graphquilt.dataflow import Kept, Shuffle, Task, step
from graphquilt.dataflow.transport import pack_sections, unpack_sections
from graphquilt.kernels.columns import I64, Mask
from graphquilt.method.expiry import Reach
from graphquilt.method.stamps import Losses, PackedStamps, Stamps, shares_of
from graphquilt.pipeline.history import last_run, last_shards
from graphquilt.pipeline.index.kept import Stock
from graphquilt.pipeline.layout import layout
from graphquilt.storage.blobs import BlobRef
from graphquilt.storage.formats import Bytes


@step("index", per="shard")
def find_losses(task: Task, new: Shuffle[PackedStamps], stock: Stock | None) -> Shuffle[Losses]:
    """Look for the stamps of the splits that have gone among those of the splits that have come.

    The losses go to the shards of their nodes. Those of expired rows are among them.
    """
    shards, staying = layout(task.spec).shards, set(stock.places if stock else ())
    last = _last_sections(task) if _has_stamps(task) else []
    gone = Stamps.empty()
    if left := [section for place, section in enumerate(last) if place not in staying]:
        gone = unpack_sections(PackedStamps, task.blobs.read_sections(left)).rows.unpacked()
        gone = gone.where(shares_of(gone.mixes, shards) == task.index).without(new.rows.unpacked())
    losses = Losses.of(gone)
    return Shuffle.by(losses, shares_of(losses.ends, shards), shards)


@step("index", per="shard")
def check_stamps(task: Task, new: Shuffle[PackedStamps], stock: Stock | None) -> Kept[BlobRef]:
    """Join the sections of the splits that stay with the new ones. Numbering does not wait for this."""
    sections: Sequence[Bytes] = pack_sections(new)
    if stock:
        last, came = _last_sections(task), iter(sections)
        kept = iter(task.blobs.read_sections([last[place] for place in stock.places if place >= 0]))
        sections = [next(kept if place >= 0 else came) for place in stock.places]
    return task.blobs.put_sections(task.space, sections, task.index)


def _has_stamps(task: Task) -> bool:
    """A run that has lost any blob is not trusted with this."""
    return last_run(task).has_stamps and not task.spec.lost


def _last_sections(task: Task) -> list[tuple[BlobRef, int]]:
    """With a cache, the shards are as they were, and so there is one for each of the last run's splits."""
    refs = [shard.stamps for _, shard in last_shards(task) if shard.stamps]
    return [(ref, split) for ref in refs for split in range(ref.count)]


class Erased(NamedTuple):
    """Whether rows have gone from a shard other than by expiry, and from which of its nodes."""

    is_any: bool
    nodes: Mask

    @classmethod
    def of(cls, task: Task, losses: Shuffle[Losses] | None, reach: Reach, key_hashes: I64) -> Self:
        """After a run without stamps, any row may have."""
        if not (losses and _has_stamps(task)):
            return cls(task.spec.continues, np.full(len(key_hashes), task.spec.continues))
        erased = losses.rows.but_for(reach.expired_since(last_run(task).reach))
        return cls(len(erased.ends) > 0, erased.among(key_hashes))
