"""How a run is divided. It follows from the snapshot and the settings, never from the fleet."""

from typing import NamedTuple

from graphquilt.pipeline.tasks import RunSpec

_BYTES_PER_ROW = 400
"""The most memory that any task takes for each input row of its share, measured with slack."""
_QUICK_ROWS = 680_000
_ENOUGH_TASKS = 512
_MOST_PARTITIONS = 1 << 16
"""A bid names its partition in 16 bits."""


class Layout(NamedTuple):
    shards: int
    """Nodes are numbered, and published, in shards by the hash of their key. A power of two."""
    partitions: int


def layout(spec: RunSpec) -> Layout:
    """Tasks of a few seconds until there are enough for a large fleet; then as large as memory allows.

    An exchange has tasks x tasks parts, so more tasks than that would cost more than they gain.
    """
    rows = spec.snapshot.edge_rows + spec.snapshot.node_rows
    largest = spec.settings.task_memory_gib * 2**30 / _BYTES_PER_ROW
    width = 1
    while rows / width > largest or (rows / width > _QUICK_ROWS and width < _ENOUGH_TASKS):
        width *= 2
    return Layout(shards=width, partitions=spec.settings.partitions or min(width, _MOST_PARTITIONS))
