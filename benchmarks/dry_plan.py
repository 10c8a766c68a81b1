"""A pipeline whose tasks only sleep, for `dry_run`.

`dry_plan.csv` is the plan of version 0.4 for a fresh night at production's size, with each step's seconds in
proportion to those of a small night. It is frozen, so that the driver's figures stay comparable.
"""

import csv
import heapq
import os
import zlib
from pathlib import Path
from types import SimpleNamespace

from graphquilt.dataflow.tasks import PARTITION_STEP, Output, Result, RunSpec, Step

CODE_VERSION = "dry"
MACHINES_VARIABLE = "DRY_MACHINES"
PRODUCTION_MACHINES = 600
SLOTS = 8
SPREAD = 0.2
"""A task takes up to this share more or less than its step's usual time."""

ROWS = {
    row["name"]: row for row in csv.DictReader(Path(__file__).with_suffix(".csv").read_text().splitlines())
}


def count_tasks(name: str) -> int:
    """A smaller fleet has the same load on each machine."""
    return max(1, int(ROWS[name]["tasks"]) * int(os.environ[MACHINES_VARIABLE]) // PRODUCTION_MACHINES)


def layout(_: RunSpec) -> SimpleNamespace:
    return SimpleNamespace(partitions=count_tasks(PARTITION_STEP))


def plan(_: RunSpec | None = None) -> list[Step]:
    def outputs(text: str) -> tuple[Output, ...]:
        pairs = (word.split(".") for word in text.split())
        return tuple(Output(step, blob or None) for step, blob in pairs)

    return [
        Step(
            name,
            row["stage"],
            count_tasks(name),
            work=lambda _: Result(),
            reads_all=outputs(row["reads_all"]),
            reads_own=outputs(row["reads_own"]),
            keeps=tuple(row["keeps"].split()),
            saved=name == PARTITION_STEP,
        )
        for name, row in ROWS.items()
    ]


def seconds_of(step: str, number: int) -> float:
    draw = zlib.crc32(f"{step}/{number}".encode()) / 2**31 - 1
    return float(ROWS[step]["seconds"]) * (1 + SPREAD * draw)


def seconds_with_free_dispatch(machines: int) -> float:
    """The night's length if every task took the first free slot, at the moment when its inputs exist."""
    slots = [0.0] * (SLOTS * machines)
    ends: dict[str, list[float]] = {}
    for step in plan():
        barrier = max((max(ends[name]) for name, _ in step.reads_all), default=0)
        ready = [max([barrier, *(ends[name][n] for name, _ in step.reads_own)]) for n in range(step.tasks)]
        ends[step.name] = ready.copy()
        for number in sorted(range(step.tasks), key=ready.__getitem__):
            ends[step.name][number] = max(ready[number], slots[0]) + seconds_of(step.name, number)
            heapq.heapreplace(slots, ends[step.name][number])
    return max(slots)
