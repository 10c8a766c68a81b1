"""Finding the kept splits that have a node which has been erased since, so that only those are read again.

The list of erased nodes has no ids, so every kept key is tested. A split's facts, such as its samples and its
milestones, cannot be taken apart by row. So the whole split goes, as if its file had been rewritten.
"""

from typing import Final

import numpy as np

from graphquilt.dataflow import Facts, Replan, Task, step
from graphquilt.inputs.erased import Pinned
from graphquilt.kernels.columns import I32, I64, Columns
from graphquilt.method import handles
from graphquilt.pipeline.history import last_run
from graphquilt.pipeline.index.directory import Mentions
from graphquilt.pipeline.index.labels import KeptLabels
from graphquilt.pipeline.index.origins import cache_use
from graphquilt.pipeline.index.roll import KeptKeys, Tails, kept_arcs
from graphquilt.pipeline.layout import layout
from graphquilt.published.scan import are_erased

_MOST_OF_A_SHARD: Final = 256
"""With more erased nodes hardly a split would be left, and every part of the cache is told of them all."""
_EVERY_SPLIT: Final = -1


class Stale(Columns):
    origins: I32
    """Of splits that must be read again."""


class Erasures(Stale):
    numbers: I64
    """Those that the erased nodes have in the cache."""


@step("index", per="shard")
def find_erased(task: Task) -> Erasures:
    """Test the shard's kept keys, and name the splits that have an erased one without any arc."""
    snapshot, before = task.spec.snapshot, task.spec.snapshot.erased_before
    hopeless = Erasures(np.array([_EVERY_SPLIT], np.int32), np.empty(0, np.int64))
    if not snapshot.erased_list:
        return hopeless
    erased, new = Pinned(snapshot.erased, before, snapshot.erased_list).read(task.blobs)
    if before and not erased.count_at(before):  # The cache may lack rows that tonight has.
        return hopeless
    keys, types = KeptKeys.read(task).keys.in_full(), dict(enumerate(last_run(task).types))
    ranks = np.flatnonzero(are_erased(task.blobs, new, types, keys))
    if len(ranks) > _MOST_OF_A_SHARD:
        return hopeless
    mentions = Mentions.kept(task)
    origins = np.unique(mentions.origins[np.isin(mentions.nodes, ranks)])
    return Erasures(origins, ranks * layout(task.spec).shards + task.index)


@step("index", per="kept")
def trace_erased(task: Task, erasures: Erasures) -> Stale:
    """Name the splits of the erased nodes' own arcs. Each of their edges has one."""
    are_theirs = np.isin(handles.numbers(Tails.kept(task, None).handles), erasures.numbers)
    return Stale(np.unique(kept_arcs(task).only(are_theirs).origins)) if are_theirs.any() else Stale.empty()


class Unaffected(Facts):
    """No kept split has an erased node."""


@step("index", per="run")
def drop_stale(task: Task, erasures: Erasures, traced: Stale) -> Unaffected | Replan:
    """Plan the night again with those splits among the new ones."""
    spec, last = task.spec, task.spec.cache
    assert last is not None
    stale = {*erasures.origins.tolist(), *traced.origins.tolist()}
    if not spec.snapshot.erased_before:  # Until then, a bad row was quoted.
        stale |= {split.origin.number for split in KeptLabels.read(task).splits if split.tally.example}
    if not stale:
        return Unaffected()
    use = None if _EVERY_SPLIT in stale else cache_use(spec, task.blobs, last.index, stale)
    use = use and use.model_copy(update={"on_workers": last.on_workers})
    return Replan(spec.model_copy(update={"cache": use}), "kept splits have erased nodes", keeps_saved=True)
