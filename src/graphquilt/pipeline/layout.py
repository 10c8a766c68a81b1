"""How many shards, partitions and pieces of the frame a run has.

This depends on the graph and the settings but never on the fleet, so that every fleet gives the same bits.
"""

import math
from typing import NamedTuple

from graphquilt.dataflow.planning import Per
from graphquilt.dataflow.tasks import RunSpec
from graphquilt.method.landmarks import quota
from graphquilt.settings import RunSettings


class _Memory(NamedTuple):
    """The most bytes that any task of a kind takes for its share of the graph, measured with slack."""

    per_row: int
    per_node: int
    """This is the greater need in a sparse graph. Nodes that the input does not list are counted only once
    `census` has run."""


_OF_A_PARTITION = _Memory(per_row=400, per_node=4000)
_OF_A_SHARD = _Memory(per_row=200, per_node=2000)
_QUICK_ROWS = 680_000
"""A task with this many input rows takes under a second."""
_QUICK_TASKS = 128
_USUAL_ROWS = 2_700_000
"""Beyond so many tasks, they first grow to this size: see journal/larger-tasks.md."""
_ENOUGH_PARTITIONS = 512
_ENOUGH_SHARDS = 256
"""There are fewer shards than partitions, because a shard's tasks compute little and mostly move data."""
_SLOW_ROWS = 5_400_000
_SHARDS_FOR_EVERY_CORE = 1024
"""A shard grows beyond `_SLOW_ROWS` only once there are this many, so that hundreds of machines have work."""
_MANY_PARTITIONS = 8192
"""From here they double in four steps, each of which takes a new cut. A gather's parts are their square."""
_MOST_PARTITIONS = 1 << 16
"""A bid names its partition in 16 bits."""

_BYTES_PER_LANDMARK_OF_A_PIECE = 20_000
"""A piece holds the vectors of the landmarks that its own are linked to, which are up to 32 times as many."""
_QUICK_LANDMARKS = 20_000
_ENOUGH_PIECES = 512
_FEWEST_LANDMARKS_OF_A_PIECE = 4096
"""Each piece whitens by its own landmarks, and with fewer the pieces would not agree."""
_USUAL_EDGES_PER_NODE = 20

_PARTITIONS_OF_A_SLICE = 32
_MOST_SLICES = 32


class Layout(NamedTuple):
    shards: int
    """Nodes are numbered and published in shards, by the hash of their key. This is a power of two."""
    partitions: int
    pieces: int
    """The frame is made in so many pieces, each from the landmarks of an equal run of the shards."""

    @property
    def slices(self) -> int:
        """Megabytes that every partition reads are written in so many. A fleet would wait for two stores."""
        return min(-(-self.partitions // _PARTITIONS_OF_A_SLICE), _MOST_SLICES)

    @property
    def tasks(self) -> dict[Per, int]:
        return {
            "shard": self.shards,
            "piece": self.pieces,
            "slice": self.slices,
            "partition": self.partitions,
        }


def layout(spec: RunSpec) -> Layout:
    edge_rows = spec.planned_rows or spec.snapshot.edge_rows
    return layout_for(edge_rows, spec.snapshot.node_rows, spec.nodes or 0, spec.settings)


def layout_for(edge_rows: int, node_rows: int, nodes: int, settings: RunSettings) -> Layout:
    """Divide the graph into tasks of a few seconds, until there are enough for a large fleet.

    Beyond that, tasks grow as large as memory allows. A shuffle has a part for every pair of tasks, so more
    tasks would cost more than they gain.
    """
    rows = edge_rows + node_rows

    def tasks(memory: _Memory, enough: int, usual_rows: int = _USUAL_ROWS, doubled: float = math.inf) -> int:
        needed = max(rows * memory.per_row, max(node_rows, nodes) * memory.per_node)
        for_memory = needed / (settings.task_memory_gib * 2**30)
        for_speed = max(min(rows / _QUICK_ROWS, _QUICK_TASKS), min(rows / usual_rows, enough))
        count = 1
        while count < max(for_memory, for_speed):
            count += count if count < doubled else 2 ** (count.bit_length() - 3)
        return count

    usual = min(tasks(_OF_A_PARTITION, _ENOUGH_PARTITIONS, doubled=_MANY_PARTITIONS), _MOST_PARTITIONS)
    partitions = settings.partitions or usual
    shards = max(tasks(_OF_A_SHARD, _ENOUGH_SHARDS), tasks(_OF_A_SHARD, _SHARDS_FOR_EVERY_CORE, _SLOW_ROWS))
    pieces = _pieces(edge_rows, node_rows, nodes, settings)
    return Layout(max(shards, pieces), partitions, pieces)


def _pieces(edge_rows: int, node_rows: int, nodes: int, settings: RunSettings) -> int:
    """The number that is quickest is judged from the input's rows, even if the nodes have been counted.

    So the count changes the plan only if the pieces would be too large for memory, or too small to be sound.
    """
    memory = settings.task_memory_gib * 2**30
    expected = quota(node_rows or edge_rows // _USUAL_EDGES_PER_NODE, 1, settings.nodes_per_landmark)
    landmarks = quota(nodes, 1, settings.nodes_per_landmark) if nodes else expected
    quickest = min(expected / _QUICK_LANDMARKS, _ENOUGH_PIECES)
    wanted = max(quickest, landmarks * _BYTES_PER_LANDMARK_OF_A_PIECE / memory)
    count = 1
    while count < wanted and landmarks / (2 * count) >= _FEWEST_LANDMARKS_OF_A_PIECE:
        count *= 2
    return count
