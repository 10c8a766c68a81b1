"""Judging the vectors that an incremental run would keep, while no partition has been trained yet."""

from collections.abc import Sequence

import numpy as np

from graphquilt.dataflow import Lookup, Replan, Task, step
from graphquilt.kernels.columns import I32
from graphquilt.pipeline.common import Addresses, look_up
from graphquilt.pipeline.cut.assignment import Probes
from graphquilt.pipeline.history import NEW, History, last_codes
from graphquilt.pipeline.pack.subgraphs import PartitionSize
from graphquilt.pipeline.publish.inspection import ProbeCounts


class LastPlaces(Addresses):
    tables: I32


@step("frame", per="shard")
def locate_last_night(task: Task, history: History) -> Lookup[LastPlaces]:
    """Say where last night's run has each of the shard's unchanged nodes."""
    return Lookup.write(task, LastPlaces(history.partitions, history.rows_to_start_from(), history.tables))


@step("pack", per="shard")
def inspect_last_night(task: Task, everyones: Sequence[Probes], places: Lookup[LastPlaces]) -> ProbeCounts:
    """Test last night's vectors by the probes between unchanged nodes."""
    probes = Probes.of_shard(task, everyones)
    if not len(probes.tails):
        return ProbeCounts()
    found = look_up(places, np.concatenate([probes.tails, probes.heads]))
    kept = np.flatnonzero((found.rows != NEW).reshape(2, -1).all(axis=0))
    found = found.take(np.append(kept, kept + len(probes.tails)))
    return ProbeCounts.of(
        task, probes.take(kept), found.partitions, last_codes(task, found.tables, found.rows)
    )


@step("pack", per="run")
def review(task: Task, size: PartitionSize, inspected: ProbeCounts) -> PartitionSize | Replan:
    """Ask for a full night if last night left a partition spoiled."""
    if not inspected.failures(task):
        return size
    full = task.spec.model_copy(update={"continuation": "full"})
    return Replan(full, "a partition of last night's run does not align")
