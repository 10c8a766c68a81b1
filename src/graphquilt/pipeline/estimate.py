"""What a fresh run would cost on a fleet, scaled from the measurements in `rates`.

A step takes as long as its scarcest resource needs, and then waits for its stragglers.
"""

import math
from dataclasses import dataclass
from typing import Final, NamedTuple

from graphquilt.dataflow.tasks import Stage
from graphquilt.inputs.splitting import split_rows
from graphquilt.method.landmarks import quota
from graphquilt.pipeline import rates
from graphquilt.pipeline.layout import MOST_SCORERS, layout_for
from graphquilt.pipeline.rates import Rate
from graphquilt.settings import RunSettings
from graphquilt.storage.placement import COPIES

MOST_MACHINES: Final = 4096


class Fleet(NamedTuple):
    """A fleet of identical machines, each of which is both a store and a worker."""

    machines: int
    cores: int
    memory_gib: float
    gbit: float
    slowness: float = 1.0
    """The CPU time that a task takes here, divided by what it takes on the reference machines."""


@dataclass(frozen=True)
class Job:
    nodes: int
    edges: int
    splits: int
    shards: int
    partitions: int
    landmarks: int

    @classmethod
    def of(cls, nodes: int, edges: int, settings: RunSettings, *, listed: bool = True) -> "Job":
        """Nodes that are `listed` in files of their own are rows of the input too."""
        rows = edges + nodes * listed
        splits = math.ceil(rows / split_rows(rows))
        shards, partitions, _ = layout_for(edges, nodes * listed, nodes, settings)
        return cls(nodes, edges, splits, shards, partitions, quota(nodes, 1, settings.nodes_per_landmark))

    def width(self, over: str) -> int:
        widths = {"splits": self.splits, "shards": self.shards, "partitions": self.partitions, "one": 1}
        return min(self.shards, MOST_SCORERS) if over == "scorers" else widths[over]

    def growth(self, of: str) -> float:
        """How many times larger this job is than the reference run, in the given respect."""
        return {
            "edges": self.edges / rates.EDGES,
            "nodes": self.nodes / rates.NODES,
            "landmarks": self.landmarks / rates.LANDMARKS,
            "shards": self.shards / rates.SHARDS,
        }[of]


class StepCost(NamedTuple):
    step: str
    stage: Stage
    tasks: int
    seconds: float
    bound_by: str
    cpu_seconds: float
    network_gb: float
    """This is the traffic of the whole fleet."""
    disk_gb: float
    """This is for each machine. It includes the input and every copy, but no earlier run."""
    memory_gib: float
    """This is for each machine."""


class Estimate(NamedTuple):
    steps: list[StepCost]
    seconds: float
    fits_memory: bool


class ExportCost(NamedTuple):
    gb: float
    seconds: float
    bound_by: str
    cpu_seconds: float


def _largeness(rate: Rate, job: Job) -> tuple[float, float]:
    """Return two measures of the size of the step's tasks.

    The first runs from 0 for the reference run's tasks to 1 for production's, on a logarithmic scale. The
    second is a task's size divided by that of one in production.
    """
    if rate.grows_with == "landmarks":
        size, small, large = float(job.landmarks), rates.LANDMARKS, rates.LARGE_TASK_LANDMARKS
    else:
        size = (job.edges + job.nodes) / job.width(rate.tasks)
        small, large = rates.SMALL_TASK_ROWS, rates.LARGE_TASK_ROWS
    return min(max(math.log(size / small, large / small), 0), 1), size / large


def _threads(rate: Rate, fleet: Fleet) -> float:
    return 1 + (fleet.cores - 1) * rates.THREADS_EFFICIENCY if rate.step == "make_frame" else 1


def _cost(rate: Rate, job: Job, fleet: Fleet) -> StepCost:
    tasks, growth = job.width(rate.tasks), job.growth(rate.grows_with)
    largeness, size = _largeness(rate, job)
    machines, processes = min(fleet.machines, tasks), min(fleet.machines * fleet.cores, tasks)
    copies, link = min(COPIES, fleet.machines), fleet.gbit / 8
    written = rate.written_gb * growth * copies
    read = rate.read_gb * growth * (1 + largeness * (rate.more_read - 1))
    moved = (written + read) * (1 - 1 / fleet.machines)
    sources = [job.width(over) for over in rate.sources]
    requests = sum(min(count, fleet.machines) for count in sources)
    cpu = fleet.slowness * (
        rate.cpu_seconds * growth * (1 + largeness * (rate.slowdown - 1))
        + moved * rates.CPU_SECONDS_A_GB_MOVED
        + tasks * (sum(sources) * rates.CPU_SECONDS_A_PART + requests * rates.CPU_SECONDS_A_REQUEST)
    )
    # Each process first fetches the index of every step that it reads. A page of one lies on a few stores.
    fetched = processes * rates.INDEX_BYTES_A_TASK / 1e9 * (1 - 1 / fleet.machines)
    indexes, pages = fetched * sum(sources), fetched * sum(min(n, rates.INDEX_PAGE) for n in sources)
    needs = {
        "cpu": cpu / processes / _threads(rate, fleet),
        "network": moved / machines / link,
        "disk": written / min(fleet.machines, tasks * copies) / rates.DISK_GB_A_SECOND,
        "coordinator": tasks * rates.COORDINATOR_SECONDS_A_TASK * fleet.slowness,
    }
    bound_by = max(needs, key=needs.__getitem__)
    # A task straggles when others compete for its machine or its link, so a lone task does not.
    lateness = rates.STRAGGLING * (1 - 1 / processes) * min(fleet.machines / 8, 1)
    typical = max(cpu, moved / link) / tasks
    waiting = rates.BARRIER_SECONDS + max(pages / copies, indexes / fleet.machines) / link
    at_once = math.ceil(processes / fleet.machines)
    return StepCost(
        *(rate.step, rate.stage, tasks),
        seconds=needs[bound_by] + lateness * typical + waiting,
        bound_by=bound_by if needs[bound_by] > waiting else "barriers",
        cpu_seconds=cpu,
        network_gb=moved + indexes,
        disk_gb=(rate.stored_gb + rates.INPUT_GB) * job.growth("edges") * copies / fleet.machines,
        memory_gib=fleet.cores * rates.PROCESS_GIB + at_once * rate.large_task_gib * size,
    )


def estimate(job: Job, fleet: Fleet) -> Estimate:
    steps = [_cost(rate, job, fleet) for rate in rates.RATES]
    seconds = rates.START_SECONDS + sum(cost.seconds for cost in steps)
    return Estimate(steps, seconds, max(cost.memory_gib for cost in steps) <= fleet.memory_gib)


def export_cost(job: Job, fleet: Fleet, precision: str, destination_gbit: float | None) -> ExportCost:
    """What an export adds to a run. No time is taken off for its overlap with the scoring, which also needs
    the cores. Each task reads a shard that is stored on its own machine.
    """
    gb = job.nodes * rates.EXPORT_BYTES_A_NODE[precision] / 1e9
    cpu = fleet.slowness * job.nodes * rates.EXPORT_CPU_SECONDS_A_NODE[precision]
    needs = {
        "cpu": cpu / min(fleet.machines * fleet.cores, job.shards),
        "network": gb * 8 / fleet.gbit / min(fleet.machines, job.shards),
        "destination": gb * 8 / (destination_gbit or math.inf),
    }
    bound_by = max(needs, key=needs.__getitem__)
    return ExportCost(gb, needs[bound_by] + rates.EXPORT_BARRIERS * rates.BARRIER_SECONDS, bound_by, cpu)


def fewest_machines(job: Job, fleet: Fleet, seconds: float) -> int | None:
    """The fewest machines of the fleet's kind that finish in time, or None if no number of them does."""
    counts = range(1, MOST_MACHINES + 1)
    return next((n for n in counts if estimate(job, fleet._replace(machines=n)).seconds <= seconds), None)
