"""Every measured figure that `estimate` rests on. Recalibrate here, and nowhere else.

The reference is the market graph at 300e6 edges, on 144 one-core cloud machines (Zen 5) that are each a
store and a worker. The columns on large tasks come from benchmarks/production.py, which is in commit 5e38b48
and ran the earlier trainer. What counting degrees adds to parse, number and publish is scaled up from a run
at 20e6 edges.

The steps from pack to last_stitch have not run on those machines since the trainer was replaced. Their CPU
seconds and written bytes are the means of two runs at 7305c77 on one 32-core machine, and the seconds are
scaled to the reference. For train and the stitches the factor is 0.30, which is the ratio between the two
machines over parse, number, route and collect. That factor is far too low for pack, address and
find_neighbours, so each of them is scaled by its own earlier form, which ran on both. The bytes that these
seven steps read and keep are calculated, and were not measured.
"""

from typing import Final, Literal, NamedTuple

from graphquilt.dataflow.tasks import Stage

EDGES: Final = 300e6
NODES: Final = 15.8e6
LANDMARKS: Final = 79e3
SHARDS: Final = 256
SMALL_TASK_ROWS: Final = 1e6
LARGE_TASK_ROWS: Final = 5e6
LARGE_TASK_LANDMARKS: Final = 8.4e6

START_SECONDS: Final = 0.6
BARRIER_SECONDS: Final = 0.1
STRAGGLING: Final = 2.2
"""A step outlasts its even share of the work by the time of this many typical tasks."""
COORDINATOR_SECONDS_A_TASK: Final = 1.2e-3
CPU_SECONDS_A_GB_MOVED: Final = 8.5
"""This is spent outside the tasks, by the store with its TLS and by both ends' tunnelled network stacks."""
CPU_SECONDS_A_PART: Final = 40e-6
CPU_SECONDS_A_REQUEST: Final = 200e-6
INDEX_BYTES_A_TASK: Final = 150
INDEX_PAGE: Final = 512
"""A step's index lists the results of its tasks, in pages of this many."""
DISK_GB_A_SECOND: Final = 0.2
"""The writing rate of a modest cloud disk. It is assumed, and was not measured."""
INPUT_GB: Final = 3.3
PROCESS_GIB: Final = 0.4
THREADS_EFFICIENCY: Final = 0.15
"""The speed that each further thread adds to the frame. Eight were twice as fast as one."""

EXPORT_BYTES_A_NODE: Final = {"float32": 541, "float16": 285}
EXPORT_CPU_SECONDS_A_NODE: Final = {"float32": 2.1e-6, "float16": 2.5e-6}
"""These come from `benchmarks/export.py`, writing integer ids to S3 on a busy machine, and are not scaled."""
EXPORT_BARRIERS: Final = 5
"""An export's tasks begin it, write it, clear the older one, reveal its files and mark it."""


class Rate(NamedTuple):
    """What one step of the reference run cost. The gigabytes count only one copy."""

    step: str
    stage: Stage
    tasks: Literal["splits", "shards", "partitions", "scorers", "one"]
    grows_with: Literal["edges", "nodes", "landmarks", "shards"]
    cpu_seconds: float
    slowdown: float
    """How much slower large tasks are for each row, because their rows miss the cache."""
    written_gb: float
    read_gb: float
    """This counts only what is read from other machines."""
    more_read: float
    """How much more a task reads for each arc in a huge graph, where its nodes share fewer neighbours."""
    sources: tuple[Literal["splits", "shards", "partitions", "scorers"], ...]
    """A task reads a part from every task of a step of each of these widths."""
    stored_gb: float
    """What is not yet freed when the step ends."""
    large_task_gib: float


_IN: Final = "splits"
_SH: Final = "shards"
_PA: Final = "partitions"
_SC: Final = "scorers"

RATES: Final = (
    Rate("parse", "index", _IN, "edges", 72, 1.0, 4.1, 3.3, 1.0, (), 4.1, 1.0),
    Rate("list_labels", "index", "one", "shards", 0.01, 1.0, 0.0, 0.0, 1.0, (_IN,), 4.0, 0.0),
    Rate("number", "index", _SH, "edges", 28, 1.0, 1.9, 2.5, 1.2, (_IN,), 6.0, 0.2),
    Rate("census", "index", "one", "shards", 0.01, 1.0, 0.0, 0.0, 1.0, (_SH,), 5.8, 0.0),
    Rate("route", "index", _IN, "edges", 48, 1.1, 4.2, 1.8, 1.2, (_SH,), 8.0, 0.7),
    Rate("choose_questions", "index", "one", "shards", 0.01, 1.0, 0.0, 0.0, 1.0, (_IN,), 8.0, 0.0),
    Rate("collect", "index", _SH, "edges", 53, 1.3, 3.4, 4.2, 1.0, (_IN,), 7.8, 0.6),
    Rate("link", "frame", _SH, "edges", 10, 1.0, 0.04, 0.3, 4.0, (_SH,), 3.6, 0.1),
    Rate("make_frame", "frame", "one", "landmarks", 1.1, 1.9, 0.01, 0.01, 1.3, (_SH,), 3.3, 10.6),
    Rate("distribute_frame", "frame", _SH, "shards", 0.5, 1.0, 0.00, 0.0, 1.0, (), 3.3, 0.0),
    Rate("first_vote", "cut", _SH, "edges", 21, 1.0, 0.4, 0.7, 1.6, (_SH,) * 2, 3.6, 0.3),
    Rate("second_vote", "cut", _SH, "edges", 19, 1.0, 0.4, 0.7, 1.6, (_SH,) * 2, 3.9, 0.3),
    Rate("last_vote", "cut", _SH, "edges", 15, 1.0, 0.3, 0.4, 1.6, (_SH,), 3.9, 0.3),
    Rate("price", "cut", "one", "shards", 0.06, 1.0, 0.0, 0.0, 1.0, (_SH,), 3.6, 0.0),
    Rate("assign", "cut", _SH, "edges", 18, 1.0, 2.4, 0.0, 1.0, (), 6.0, 0.2),
    Rate("pack", "pack", _PA, "edges", 54, 1.0, 2.7, 2.9, 1.0, (_SH,) * 3, 5.4, 0.5),
    Rate("address", "pack", _SH, "nodes", 5, 1.0, 0.2, 0.0, 1.0, (_PA,), 5.6, 0.1),
    Rate("find_neighbours", "pack", _PA, "edges", 13, 1.0, 0.5, 2.9, 1.3, (_SH,), 6.1, 0.2),
    Rate("train", "train", _PA, "edges", 253, 1.3, 3.2, 0.0, 1.0, (), 7.0, 0.9),
    Rate("stitch-1", "stitch", _PA, "edges", 104, 1.3, 3.2, 6.5, 1.3, (_PA,), 10.1, 0.9),
    Rate("stitch-2", "stitch", _PA, "edges", 96, 1.3, 3.2, 6.5, 1.3, (_PA,), 12.2, 0.9),
    Rate("last_stitch", "stitch", _PA, "edges", 99, 1.3, 4.4, 6.5, 1.3, (_PA,), 13.3, 0.9),
    Rate("publish", "publish", _SH, "nodes", 27, 1.2, 4.8, 2.2, 1.0, (_PA,), 10.3, 0.4),
    Rate("list_contents", "publish", "one", "shards", 0.02, 1.0, 0.0, 0.0, 1.0, (_SH,), 10.3, 0.0),
    Rate("rank_targets", "publish", _SC, "nodes", 10, 1.0, 0.0, 0.6, 1.0, (_IN, _SH), 10.3, 0.0),
    Rate("score", "publish", "one", "shards", 0.02, 1.0, 0.0, 0.0, 1.0, (_SH, _SC), 7.8, 0.0),
    Rate("write_manifest", "publish", "one", "shards", 0.02, 1.0, 0.0, 0.0, 1.0, (_SH, _PA), 7.8, 0.0),
)
