"""Every measured figure that `estimate` rests on. Recalibrate here, and nowhere else.

The reference is `synth`'s graph on machines of 4 Zen 5 cores that are each a store and a worker. The steps'
bytes are those at 40 B edges. Their CPU time is that at 4 B, where little of it goes on requests and parts,
which are priced apart. journal/the-estimate.md says how each figure was obtained, and benchmarks/runs.csv
has the runs that the estimate is tested against.
"""

from typing import Final, Literal, NamedTuple, TypeAlias

from graphquilt.dataflow.planning import Per

Night: TypeAlias = Literal["full", "incremental"]

EDGES_PER_NODE: Final = 19
"""The shape of the reference graph."""

# Time. These four were fitted together to the stages of the measured runs.

SECONDS_PER_GB: Final = 9.6
"""How long a slot is held for each GB that it moves, beyond its task's own CPU time, if the link is fast.

Most of it is the CPU time of the stores and of the network stacks, which share the cores with the tasks.
"""
SECONDS_PER_REQUEST: Final = 0.13e-3
"""The same for each request. A task makes one to every machine for each exchange that it reads."""
SECONDS_PER_PART: Final = 56e-6
"""The same for each part. An exchange has one for every pair of a writing and a reading task."""
STRAGGLING: Final = 0.2
"""A step waits for the slowest of its last tasks, which is slower the more of them there are.

It outlasts its even share of the work by this many average tasks, times the natural logarithm of that number.
"""

# Time, measured apart from the fit.

START_SECONDS: Final = 2.7
"""Starting the command, and publishing after the last task."""
SNAPSHOT_SECONDS_PER_EDGE: Final = 0.13e-9
"""This is for a graph that is stored in the cluster, in files of 500,000 rows."""
BARRIER_SECONDS: Final = 0.05
"""What even an empty step takes."""
COORDINATOR_SECONDS_PER_TASK: Final = 0.4e-3
CRASH_SECONDS: Final = 5.0
"""What the crash of one machine adds to a run: about 3 s for a worker, and 7 s for the leader."""
DISK_GB_PER_SECOND: Final = 0.5
"""How fast a machine writes. This is assumed for an SSD, because no measured run waited for its disks."""

# Memory.

IDLE_PROCESS_GIB: Final = 0.5
TASK_BYTES_PER_EDGE: Final[dict[Per, int]] = {"split": 135, "shard": 105, "partition": 265}
"""The most that a task of each kind needs for its share of the edges. The other kinds need far less."""

# Disk, in bytes for each edge and for one copy.

INPUT_BYTES: Final = 5.0
KEPT_BYTES: Final = 11.6
"""A published run, with its saved partitions."""
PEAK_BYTES: Final[dict[Night, float]] = {"full": 31.0, "incremental": 18.0}
"""The most that tonight's run holds at once."""

# The export, from `python -m benchmarks export`, writing integer ids to S3.

EXPORT_BYTES_PER_NODE: Final = {"float32": 541, "float16": 285}
EXPORT_CPU_SECONDS_PER_NODE: Final = {"float32": 2.1e-6, "float16": 2.5e-6}
EXPORT_BARRIERS: Final = 3
"""An export's tasks claim its place, write its files and mark it complete."""


class Rate(NamedTuple):
    """What a step costs for each edge of the graph. `status --json` gives the first two."""

    cpu_ns: float
    written_bytes: float
    """This counts one copy."""
    fetched_bytes: float
    """What its tasks read of the outputs of tasks with other numbers, which lie on other machines."""


_SMALL: Final = Rate(0, 0, 0)
"""A single task that gathers a little from each of many others. Its parts and its barrier are its cost."""

_EVERY_NIGHT: Final = {
    "parse": Rate(200, 12.2, INPUT_BYTES),
    "list_labels": _SMALL,
    "number": Rate(115, 4.9, 7.5),
    "census": _SMALL,
    "set_random_exam": _SMALL,
    "price": _SMALL,
    "list_contents": _SMALL,
    "describe_ends": Rate(2, 0, 0),
    "rank_targets": Rate(46, 0, 0.3),
    "score": _SMALL,
    "write_manifest": _SMALL,
}

RATES: Final[dict[Night, dict[str, Rate]]] = {
    "full": {
        **_EVERY_NIGHT,
        "route": Rate(132, 14.4, 3.7),
        "collect": Rate(188, 15.1, 14.4),
        "link": Rate(25, 0.07, 0.8),
        "send_links": Rate(1.5, 0.11, 0.07),
        "start_piece": Rate(3.4, 0.13, 0.1),
        "diffuse": Rate(2.1, 0.05, 0.2),
        "blur": Rate(2.2, 0.05, 0.2),
        "fit_regions": _SMALL,
        "send_to_regions": Rate(0.4, 0.04, 0),
        "bisect_region": Rate(0.7, 0, 0.04),
        "receive_seeds": Rate(0.4, 0.01, 0),
        "vote_on_seeds": Rate(2.7, 0.01, 0.1),
        "settle_seeds": Rate(2.1, 0, 0.1),
        "first_vote": Rate(74, 2.9, 2.4),
        "second_vote": Rate(66, 2.9, 4.8),
        "last_vote": Rate(32, 0.7, 2.9),
        "assign": Rate(59, 11.4, 0),
        "pack": Rate(155, 14.7, 12.8),
        "address": Rate(17, 2.8, 0.8),
        "find_neighbours": Rate(29, 3.1, 2.1),
        "train": Rate(477, 3.6, 0),
        "stitch": Rate(260, 3.6, 44.0),
        "last_stitch": Rate(387, 7.4, 44.0),
        "publish": Rate(58, 8.8, 7.4),
    },
    "incremental": {
        **_EVERY_NIGHT,
        "route": Rate(71, 3.8, 3.7),
        "carry_over": Rate(20, 4.0, 0),
        "bid_for_stale": Rate(82, 5.0, 8.5),
        "review_new_nodes": _SMALL,
        "assign_stale": Rate(33, 4.5, 0),
        "train": Rate(161, 1.6, 22.5),
        "publish": Rate(50, 8.8, 1.6),
    },
}
"""By the name of the step's function. In the incremental run of the reference, a fifth of the arcs were
trained.
"""
