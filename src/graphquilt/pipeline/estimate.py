"""What a night would cost on a fleet: the steps of the real plan, priced by the measurements in `rates`.

A task holds its slot while it computes and while its data moves. A step shares its tasks among the slots, and
then waits for its stragglers. The steps run one after another.
"""

import math
from collections.abc import Sequence
from typing import Final, NamedTuple, cast

from graphquilt.dataflow.planning import Call, StepFunction
from graphquilt.dataflow.tasks import RunSpec, Stage, Step
from graphquilt.inputs.splits import Snapshot
from graphquilt.inputs.splitting import split_rows
from graphquilt.pipeline import rates
from graphquilt.pipeline.layout import Layout, layout
from graphquilt.pipeline.plan import plan
from graphquilt.pipeline.rates import Night
from graphquilt.settings import RunSettings
from graphquilt.storage.blobs import BlobRef
from graphquilt.storage.placement import COPIES

MOST_MACHINES: Final = 4096
_STORED_INPUTS: Final = 2
"""Tonight's graph is uploaded while last night's is still there."""
_NO_BLOB: Final = BlobRef("", "", 0, 0, 0, 0)


class Fleet(NamedTuple):
    """Identical machines. Each is a store, and a worker with a slot for each core."""

    machines: int
    cores: int
    gbit: float
    slowness: float = 1.0
    """The CPU time that a task takes here, divided by what it takes on the reference machines."""
    crashes_per_hour: float = 0.0

    @property
    def slots(self) -> int:
        return self.machines * self.cores

    @property
    def copies(self) -> int:
        return min(COPIES, self.machines)


class Job:
    """One night's run on a graph of which only the size is known."""

    def __init__(self, nodes: int, edges: int, night: Night, settings: RunSettings) -> None:
        rows = edges + nodes
        splits = math.ceil(rows / split_rows(rows))
        snapshot = Snapshot(
            source="", fingerprint="", edge_rows=edges, node_rows=nodes, splits=splits, listing=_NO_BLOB
        )
        previous = None if night == "full" else _NO_BLOB
        spec = RunSpec(snapshot=snapshot, settings=settings, previous=previous, continuation=night)
        self.nodes, self.night = nodes, night
        self.layout: Layout = layout(spec)
        self.steps = {step.name: step for step in plan(spec)}
        self.size = max(edges, nodes * rates.EDGES_PER_NODE)
        """The edges of the smallest graph of the reference's shape that is as large in edges and in nodes.

        The rates do not tell the work on nodes from that on edges, so any other shape is priced too high.
        """


class StepCost(NamedTuple):
    step: str
    stage: Stage
    tasks: int
    seconds: float
    bound_by: str
    """What takes the largest share of those seconds."""
    cpu_seconds: float
    """This is the tasks' own, as in `status`."""
    network_gb: float
    """This is the traffic of the whole fleet."""


class ExportCost(NamedTuple):
    gb: float
    seconds: float
    bound_by: str
    cpu_seconds: float


class Disk(NamedTuple):
    """The gigabytes on each machine at the peak of a night."""

    inputs: float
    kept_runs: float
    tonight: float


def step_costs(job: Job, fleet: Fleet) -> list[StepCost]:
    return [_cost(step, job, fleet) for step in job.steps.values()]


def run_seconds(job: Job, fleet: Fleet) -> float:
    """From the command's start to the published run."""
    snapshot = job.size * rates.SNAPSHOT_SECONDS_PER_EDGE * fleet.slowness
    calm = rates.START_SECONDS + snapshot + sum(cost.seconds for cost in step_costs(job, fleet))
    return calm / (1 - fleet.crashes_per_hour * rates.CRASH_SECONDS / 3600)


def fewest_machines(job: Job, fleet: Fleet, seconds: float) -> int | None:
    """The fewest machines of the fleet's kind that finish in time, or None if no number of them does."""
    counts = range(1, MOST_MACHINES + 1)
    return next((n for n in counts if run_seconds(job, fleet._replace(machines=n)) <= seconds), None)


def memory_gib(job: Job, fleet: Fleet) -> float:
    """The peak of one machine's task processes. A process keeps its heap, so its largest task decides."""

    def in_use(step: Step) -> float:
        one_task = job.size / step.tasks * rates.TASK_BYTES_PER_EDGE.get(_declared(step).per, 0)
        return _at_once(step, fleet) * one_task / 2**30

    return fleet.cores * rates.IDLE_PROCESS_GIB + max(map(in_use, job.steps.values()))


def disk_gb(job: Job, fleet: Fleet, kept_runs: int) -> Disk:
    """With the inputs stored in the cluster, and as many earlier runs as retention keeps."""
    share = job.size / 1e9 * fleet.copies / fleet.machines
    return Disk(
        inputs=share * rates.INPUT_BYTES * _STORED_INPUTS,
        kept_runs=share * rates.KEPT_BYTES * kept_runs,
        tonight=share * rates.PEAK_BYTES[job.night],
    )


def export_cost(job: Job, fleet: Fleet, precision: str, destination_gbit: float | None) -> ExportCost:
    """What an export adds to a run. Each task reads a shard that is stored on its own machine.

    No time is taken off for its overlap with the scoring, which also needs the cores.
    """
    gb = job.nodes * rates.EXPORT_BYTES_PER_NODE[precision] / 1e9
    cpu = fleet.slowness * job.nodes * rates.EXPORT_CPU_SECONDS_PER_NODE[precision]
    needs = {
        "cpu": cpu / min(fleet.slots, job.layout.shards),
        "network": gb * 8 / fleet.gbit / min(fleet.machines, job.layout.shards),
        "destination": gb * 8 / (destination_gbit or math.inf),
    }
    bound_by = max(needs, key=needs.__getitem__)
    return ExportCost(gb, needs[bound_by] + rates.EXPORT_BARRIERS * rates.BARRIER_SECONDS, bound_by, cpu)


def _cost(step: Step, job: Job, fleet: Fleet) -> StepCost:
    rate = rates.RATES[job.night][_declared(step).function.__name__]
    cpu = rate.cpu_ns * job.size / 1e9 * fleet.slowness
    written_gb, fetched_gb = rate.written_bytes * job.size / 1e9, rate.fetched_bytes * job.size / 1e9
    # The first copy of an output stays on the machine that made it.
    moved_gb = written_gb * (fleet.copies - 1) + fetched_gb * (1 - 1 / fleet.machines)
    sources = [job.steps[output.step].tasks for output in step.reads_all if output.blob]
    slot_seconds = {
        "cpu": cpu,
        "network": moved_gb * _seconds_per_gb(step, fleet),
        "requests": step.tasks * _asking_seconds(sources, fleet),
    }
    in_use = min(fleet.slots, step.tasks)
    stragglers = rates.STRAGGLING * math.log(in_use) / step.tasks
    shares = {use: seconds * (1 / in_use + stragglers) for use, seconds in slot_seconds.items()}
    limits = {
        max(shares, key=shares.__getitem__): sum(shares.values()),
        "disk": written_gb * fleet.copies / fleet.machines / rates.DISK_GB_PER_SECOND,
        "coordinator": step.tasks * rates.COORDINATOR_SECONDS_PER_TASK * fleet.slowness,
    }
    limit = max(limits, key=limits.__getitem__)
    bound_by = limit if limits[limit] > rates.BARRIER_SECONDS else "barriers"
    seconds = limits[limit] + rates.BARRIER_SECONDS
    return StepCost(step.name, step.stage, step.tasks, seconds, bound_by, cpu, moved_gb)


def _seconds_per_gb(step: Step, fleet: Fleet) -> float:
    """A machine's tasks start together, so they want its link at the same time and each gets a share."""
    return max(rates.SECONDS_PER_GB * fleet.slowness, _at_once(step, fleet) * 8 / fleet.gbit)


def _asking_seconds(sources: Sequence[int], fleet: Fleet) -> float:
    """What one task spends on asking for a part from every task of steps with these numbers of tasks."""
    requests = sum(min(tasks, fleet.machines - 1) for tasks in sources)
    return fleet.slowness * (requests * rates.SECONDS_PER_REQUEST + sum(sources) * rates.SECONDS_PER_PART)


def _at_once(step: Step, fleet: Fleet) -> int:
    """How many of the step's tasks a machine runs at a time."""
    return min(fleet.cores, math.ceil(step.tasks / fleet.machines))


def _declared(step: Step) -> StepFunction[..., object]:
    return cast(Call, step.work).step
