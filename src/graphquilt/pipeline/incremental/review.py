"""Giving up an incremental run for a full night, while no partition has been trained yet."""

import numpy as np

from graphquilt.dataflow import Lookup, Replan, Task, step
from graphquilt.kernels import fixed_point
from graphquilt.kernels.grouping import bounds_of, renumber
from graphquilt.method import gate, handles, mooring
from graphquilt.method.arcs import Arcs
from graphquilt.pipeline.common import CoarseVectors, Owners, locate, look_up
from graphquilt.pipeline.cut.assignment import Members, Probes
from graphquilt.pipeline.history import History
from graphquilt.pipeline.incremental.stale_cut import LastOwners, StaleArcs
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.publish.inspection import ProbeCounts

_MOST_EDGES_AMONG_NEW_NODES = 0.02
_MOST_ARCS_ADRIFT = 1 << 21
"""One task moors all the nodes that are adrift, and needs about 600 bytes for each of their arcs."""
_MOST_REMOTE_NODES = 64
"""A group this small is about one community, which may well lie in one spot."""


@step("cut", per="shard")
def inspect_last_night(
    task: Task, probes: Probes, history: History, vectors: Lookup[CoarseVectors], owners: Lookup[LastOwners]
) -> ProbeCounts:
    """Test the vectors that the run would keep, by the probes of the nodes whose edges are last night's."""
    shape = layout(task.spec)
    _, ranks = locate(handles.numbers(probes.tails), shape.shards)
    kept = probes.take(np.flatnonzero(~history.touched[ranks]).astype(np.int32))
    if not len(kept.tails):
        return ProbeCounts()
    ends = np.concatenate([kept.tails, kept.heads])
    codes = fixed_point.as_codes(fixed_point.from_coarse(look_up(vectors, ends).codes))
    partitions = look_up(owners, ends).partitions.clip(min=0)  # A lost shard's nodes count as new.
    return ProbeCounts.of(task, kept, partitions, codes)


@step("cut", per="run")
def review(task: Task, size: StaleArcs, inspected: ProbeCounts) -> StaleArcs | Replan:
    """Ask for a full night if whole new regions have arrived, or if last night left a partition spoiled."""
    threshold = gate.limit_after_training(task.spec.settings.max_alignment_error)
    if size.among_new_nodes > _MOST_EDGES_AMONG_NEW_NODES * 2 * task.spec.snapshot.edge_rows:
        reason = f"over {_MOST_EDGES_AMONG_NEW_NODES:.0%} of its edges are between new nodes"
    elif size.adrift > _MOST_ARCS_ADRIFT:
        reason = (
            f"nodes with over {_MOST_ARCS_ADRIFT:,} edges have only neighbours that are new or much changed"
        )
    elif max(inspected.errors().values(), default=0) > threshold:
        reason = "a partition of last night's run does not align"
    else:
        return size
    return Replan(task.spec.model_copy(update={"continuation": "full"}), reason)


class OwnersOfAdrift(Owners):
    """For each of a shard's nodes that may be adrift."""


@step("cut", per="shard")
def locate_adrift(task: Task, adrift: Members, owners: Owners) -> OwnersOfAdrift:
    """Say which partitions would train the shard's nodes that may be adrift."""
    _, ranks = locate(handles.numbers(adrift.handles), layout(task.spec).shards)
    return OwnersOfAdrift(owners.partitions[ranks])


@step("cut", per="run")
def review_adrift(task: Task, size: StaleArcs, adrift: Members, owners: OwnersOfAdrift) -> StaleArcs | Replan:
    """Ask for a full night if a new region has a structure of its own, which mooring would flatten.

    This is apart from `review`, which first makes sure that one task can hold these nodes.
    """
    nodes, heads = renumber(adrift.handles, adrift.head_handles)
    arcs = Arcs(bounds_of(adrift.lengths), heads, adrift.weights)
    if mooring.largest_remote_group(nodes, arcs, owners.partitions) > _MOST_REMOTE_NODES:
        reason = "a whole new region has arrived, which old neighbours cannot place"
        return Replan(task.spec.model_copy(update={"continuation": "full"}), reason)
    return size
