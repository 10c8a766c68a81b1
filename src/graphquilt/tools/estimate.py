"""What a night would cost on a fleet, from the nights that were measured.

Those are of `synth`'s lake, on virtual machines of AMD EPYC cores that are each a store and a worker.
Disk and memory follow from the layout. The time is fitted to `MEASURED`, so a new run is one more row there.
"""

from typing import Final, Literal, NamedTuple

import numpy as np

from graphquilt.home.description import default_copies
from graphquilt.pipeline.layout import layout_for
from graphquilt.settings import RunSettings
from graphquilt.storage.formats import fewest_copies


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


class Measured(NamedTuple):
    edges: float
    partitions: int
    fleet: Fleet
    fresh: float
    continued: float | None
    """Both are in seconds."""


MEASURED: Final = (
    Measured(88e6, 128, Fleet(1, 32, 128, 10), 39.8, 22.6),
    Measured(645e6, 256, Fleet(8, 2, 8, 10), 761, None),
    Measured(665e6, 256, Fleet(12, 2, 8, 10), 463, 358),
    Measured(1.3e9, 512, Fleet(192, 1, 4, 10), 369, 293),
    Measured(10.08e9, 2048, Fleet(250, 2, 8, 10), 792, None),
)
"""See journal/the-estimate.md. No link was capped, and they count as 10 Gbit/s."""

EDGES_PER_NODE: Final = 19
"""The shape of the reference graph."""

# For each edge.
INPUT_BYTES: Final = 53
"""Of a lake with UUIDs and times."""
_SENT_BYTES: Final = {"fresh": 650, "continued": 275}
_PARTITION_BYTES: Final = 265
_SHARD_BYTES: Final = 210
"""These two are the memory of a task, for each edge of its share."""
_KEPT_BYTES: Final = 43
"""A published run of a dated graph, with its queries, its memory, its stamps and its saved partitions."""
_CACHE_BYTES: Final = 29
"""With the neighbours' vectors, which have one copy and so count half."""
_SCRATCH_BYTES: Final = 85
"""While a night publishes, which is when its disks are fullest. Stashes count half too."""
_EXCHANGE_BYTES: Final = 33
"""The largest exchange, which the page cache should hold."""

_START_SECONDS: Final = 5
_IDLE_PROCESS_GIB: Final = 0.5
_NODE_GIB: Final = 1.5
"""For a machine's store, worker and system."""
_SHARD_BYTES_PER_NODE: Final = 2000
_EXPORT_BYTES_PER_NODE: Final = 541
_BEYOND: Final = 1.5
"""So many times the most that was measured gets a warning."""


class Estimate(NamedTuple):
    partitions: int
    seconds: float
    """Of a fresh night."""
    continued_seconds: float
    memory_gib: float
    """Of one machine's tasks."""
    machine_memory_gib: float
    disk_gb: float
    """One machine's share of the input, the runs, two caches and scratch, if none of them has to give way."""
    export_gb: float
    warnings: list[str]


def estimate(
    nodes: int,
    edges: int,
    fleet: Fleet,
    settings: RunSettings,
    kept_runs: int,
    input_bytes: float = INPUT_BYTES,
) -> Estimate:
    """The totals do not tell nodes from edges, so a graph of another shape is priced as a larger one."""
    size = max(edges, nodes * EDGES_PER_NODE)
    layout = layout_for(edge_rows=edges, node_rows=nodes, nodes=0, settings=settings)

    # A process keeps its heap, so its largest task decides.
    of_all_shards = max(edges * _SHARD_BYTES, nodes * _SHARD_BYTES_PER_NODE)
    task_gib = max(size * _PARTITION_BYTES / layout.partitions, of_all_shards / layout.shards) / 2**30
    memory_gib = min(fleet.cores, layout.partitions) * (_IDLE_PROCESS_GIB + task_gib)
    passing = size * (_SCRATCH_BYTES + (0 if settings.low_disk else 2 * _CACHE_BYTES))
    kept = edges * input_bytes + size * (kept_runs + 1) * _KEPT_BYTES
    copies = min(fleet.copies or default_copies(fleet.machines), fleet.machines)

    warnings = _beyond_the_measured(size, fleet)
    if memory_gib + _NODE_GIB > fleet.memory_gib:
        warnings.append(
            f"it would not fit in {fleet.memory_gib:g} GiB: lower task_memory_gib, or use fewer cores"
        )
    return Estimate(
        partitions=layout.partitions,
        seconds=_seconds("fresh", size, layout.partitions, fleet),
        continued_seconds=_seconds(
            "fresh" if settings.low_disk else "continued", size, layout.partitions, fleet
        ),
        memory_gib=memory_gib,
        machine_memory_gib=memory_gib + _NODE_GIB,
        disk_gb=(copies * kept + fewest_copies(copies) * passing) / fleet.machines / 1e9,
        export_gb=nodes * _EXPORT_BYTES_PER_NODE / 1e9,
        warnings=warnings,
    )


def _seconds(night: Literal["fresh", "continued"], edges: float, partitions: int, fleet: Fleet) -> float:
    return _unfitted_seconds(night, edges, fleet) + float(_work(edges, partitions, fleet) @ rates(night))


def rates(night: Literal["fresh", "continued"]) -> np.ndarray:
    """The seconds for each unit of `_work` that leave the least relative errors."""
    runs = [(run, seconds) for run in MEASURED if (seconds := getattr(run, night))]
    work = [_work(run.edges, run.partitions, run.fleet) / seconds for run, seconds in runs]
    left = [1 - _unfitted_seconds(night, run.edges, run.fleet) / seconds for run, seconds in runs]
    return np.asarray(np.linalg.lstsq(work, left)[0])


def _work(edges: float, partitions: int, fleet: Fleet) -> np.ndarray:
    """For each core: millions of edges to compute, as many to move, and pairs of a partition and a machine.

    Each such pair makes requests in every exchange, however little it has to say.
    """
    is_spread = fleet.machines > 1
    work = [edges / 1e6, is_spread * edges / 1e6, is_spread * partitions * fleet.machines]
    return np.array([each * fleet.slowness / min(fleet.machines * fleet.cores, partitions) for each in work])


def _unfitted_seconds(night: str, edges: float, fleet: Fleet) -> float:
    on_links = edges * _SENT_BYTES[night] * 8 / (fleet.machines * fleet.gbit * 1e9)
    return _START_SECONDS + (fleet.machines > 1) * on_links


def _beyond_the_measured(size: int, fleet: Fleet) -> list[str]:
    alike = [run for run in MEASURED if (run.fleet.machines > 1) == (fleet.machines > 1)]
    machines, cores = max(run.fleet.machines for run in alike), max(run.fleet.cores for run in alike)
    edges = max(run.edges for run in MEASURED)
    reasons = []
    if fleet.machines > _BEYOND * machines:
        reasons.append(f"over {machines} machines")
    if fleet.cores > _BEYOND * cores:
        reasons.append(f"over {cores} cores on each machine")
    if size > _BEYOND * edges:
        reasons.append(
            f"a graph of over {edges / 1e9:.2g} B edges or {edges / EDGES_PER_NODE / 1e6:.0f} M nodes"
        )
    if size * _EXCHANGE_BYTES / fleet.machines > fleet.memory_gib * 2**30:
        reasons.append("more scratch than memory, so that the disks may decide the time")
    return [f"the time lies outside what was measured: {reason}" for reason in reasons]
