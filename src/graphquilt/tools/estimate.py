"""What a night would cost on a fleet, from a few measured totals for each edge.

The reference is `synth`'s graph on virtual machines of AMD EPYC cores that are each a store and a worker.
Disk and memory follow from the layout. The time is that of the cores plus that of the links, and holds only
for fleets like those in benchmarks/runs.csv.
"""

from typing import Final, NamedTuple

from graphquilt.home.description import default_copies
from graphquilt.pipeline.layout import layout_for
from graphquilt.settings import RunSettings
from graphquilt.storage.formats import fewest_copies

EDGES_PER_NODE: Final = 19
"""The shape of the reference graph."""

# For each edge of a fresh night.
_TASK_SECONDS: Final = 4.2e-6
_WAITING_SECONDS: Final = 4.4e-6
"""What the cores spend besides, on moving data and on waiting for stragglers. Only this was fitted."""
_MOVED_BYTES: Final = 390
_PARTITION_BYTES: Final = 265
_SHARD_BYTES: Final = 210
"""These two are the memory of a task, for each edge of its share."""
_INPUT_BYTES: Final = 4.5
_KEPT_BYTES: Final = 42.0
"""A published run of a dated graph, with its queries, its memory, its stamps and its saved partitions."""
_CACHE_BYTES: Final = 20.0
_EXCHANGE_BYTES: Final = 33.0
"""The largest exchange, which the page cache should hold."""
_SCRATCH_BYTES: Final = 32.0
"""While a night publishes, which is when its disks are fullest. Stashes and the kept halo count half."""

_CONTINUED_SHARE: Final = 0.7
"""Of a fresh night's time, if the cache has nearly all the rows. It was measured on one machine."""
_START_SECONDS: Final = 5
_IDLE_PROCESS_GIB: Final = 0.5
_STORED_INPUTS: Final = 2
"""Tonight's graph is uploaded while last night's is still there."""
_SHARD_BYTES_PER_NODE: Final = 2000
_EXPORT_BYTES_PER_NODE: Final = 541

_MOST_MEASURED_MACHINES: Final = 60
_MOST_MEASURED_EDGES: Final = 6.5e9
_FEWEST_MEASURED_EDGES_PER_CORE: Final = 16e6


class Fleet(NamedTuple):
    """Identical machines."""

    machines: int
    cores: int
    memory_gib: float
    gbit: float
    slowness: float = 1.0
    """The CPU time that a task takes here, divided by what it takes on the reference machines."""
    copies: int | None = None
    """As in cluster.toml."""


class Estimate(NamedTuple):
    partitions: int
    seconds: float
    """Of a fresh night."""
    continued_seconds: float
    memory_gib: float
    disk_gb: float
    """These two are for one machine. The disk has two inputs, the runs, two caches and scratch."""
    export_gb: float
    warnings: list[str]


def estimate(nodes: int, edges: int, fleet: Fleet, settings: RunSettings, kept_runs: int) -> Estimate:
    """The totals do not tell nodes from edges, so a graph of another shape is priced as a larger one."""
    size = max(edges, nodes * EDGES_PER_NODE)
    layout = layout_for(edge_rows=edges, node_rows=nodes, nodes=0, settings=settings)
    cores = min(fleet.machines * fleet.cores, layout.partitions)

    seconds = size * (_TASK_SECONDS + _WAITING_SECONDS) * fleet.slowness / cores
    if fleet.machines > 1:
        seconds += size * _MOVED_BYTES * 8 / (fleet.machines * fleet.gbit * 1e9)

    # A process keeps its heap, so its largest task decides.
    of_all_shards = max(edges * _SHARD_BYTES, nodes * _SHARD_BYTES_PER_NODE)
    task_gib = max(size * _PARTITION_BYTES / layout.partitions, of_all_shards / layout.shards) / 2**30
    memory_gib = min(fleet.cores, layout.partitions) * (_IDLE_PROCESS_GIB + task_gib)
    passing = _SCRATCH_BYTES + (0 if settings.low_disk else 2 * _CACHE_BYTES)
    kept = _STORED_INPUTS * _INPUT_BYTES + (kept_runs + 1) * _KEPT_BYTES
    copies = min(fleet.copies or default_copies(fleet.machines), fleet.machines)
    disk_gb = size * (copies * kept + fewest_copies(copies) * passing) / fleet.machines / 1e9

    warnings = _beyond_the_measured(size, fleet)
    if memory_gib > fleet.memory_gib:
        warnings.append(
            f"it would not fit in {fleet.memory_gib:g} GiB: lower task_memory_gib, or use fewer cores"
        )
    return Estimate(
        partitions=layout.partitions,
        seconds=_START_SECONDS + seconds,
        continued_seconds=_START_SECONDS + seconds * (1 if settings.low_disk else _CONTINUED_SHARE),
        memory_gib=memory_gib,
        disk_gb=disk_gb,
        export_gb=nodes * _EXPORT_BYTES_PER_NODE / 1e9,
        warnings=warnings,
    )


def _beyond_the_measured(size: int, fleet: Fleet) -> list[str]:
    reasons = []
    if fleet.machines > _MOST_MEASURED_MACHINES:
        reasons.append(f"over {_MOST_MEASURED_MACHINES} machines (240 of one core took three times as long)")
    if fleet.machines > 1 and size / (fleet.machines * fleet.cores) < _FEWEST_MEASURED_EDGES_PER_CORE:
        reasons.append("so little work for each core that waiting decides the time")
    if size > _MOST_MEASURED_EDGES:
        reasons.append("a graph of over 6 B edges or 340 M nodes")
    if size * _EXCHANGE_BYTES / fleet.machines > fleet.memory_gib * 2**30:
        reasons.append("more scratch than memory, so that the disks may decide the time")
    return [f"the time lies outside what was measured: {reason}" for reason in reasons]
