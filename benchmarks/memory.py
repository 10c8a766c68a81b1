"""What does a run cost when its scratch does not fit in memory, and which steps read from the disk?

    graphquilt synth graph --edges 1e9
    graphquilt synth tomorrow --edges 1e9 --night 1
    python -m benchmarks memory --graph graph --then tomorrow --cores 8
    systemd-run --scope -p MemoryMax=8G -p MemorySwapMax=0 python -m benchmarks memory --graph graph --cores 8

A control group's limit must hold both the run's processes and its page cache. Each night prints a table of
its steps, and then one JSON object.
"""

import json
import os
import resource
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

from benchmarks import nightly
from benchmarks.common import GRAPHQUILT, add_graph_options, chosen_graph, make_parser, print_table
from benchmarks.meter import Meter

BLOCK_BYTES = 512


def evict(graph: Path) -> None:
    """Drop the graph from the page cache, so that every run reads it from the disk."""
    for path in graph.rglob("*.parquet"):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def steps(home: Path) -> list[dict[str, object]]:
    """What the tasks of each step spent together."""
    totals: dict[str, Counter[str]] = defaultdict(Counter)
    for path in home.rglob("task-costs.*"):
        for task in map(json.loads, path.read_text().splitlines()):
            totals[task["step"]].update(
                seconds=task["whole"][0],
                cpu=task["user"] + task["system"],
                system=task["system"],
                reading=task["reading"][0],
                putting=task["putting"][0],
                read_mb=task.get("disk_read", 0) / 1e6,
            )
    return [
        {"step": step} | {name: round(value) for name, value in total.items()}
        for step, total in totals.items()
    ]


def measure(graph: Path, home: Path, cores: int | None) -> dict[str, object]:
    meter = Meter(cores, home)
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    cost = meter.run(*GRAPHQUILT, "run", graph, "--home", home)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    subprocess.run([*GRAPHQUILT, "verify", "--home", home], check=True, stdout=sys.stderr)
    status = json.loads(subprocess.check_output([*GRAPHQUILT, "status", "--json", "--home", home]))
    return {
        "digest": status["digest"][:16],
        "recall": status["holdout"]["recall"],
        "popular_recall": status["holdout"]["popular_recall"],
        "stored_gb": round(sum(step["bytes_written"] for step in status["steps"]) / 1e9, 1),
        "peak_disk_gb": round(meter.peak_disk / 1e9, 1),
        "peak_rss_gb": round(meter.peak_rss / 1e9, 2),
        "read_gb": round((after.ru_inblock - before.ru_inblock) * BLOCK_BYTES / 1e9, 1),
        "written_gb": round((after.ru_oublock - before.ru_oublock) * BLOCK_BYTES / 1e9, 1),
        "cpu_seconds": cost.cpu_seconds,
        "wall_seconds": cost.seconds,
    }


def main() -> None:
    parser = make_parser(__doc__)
    add_graph_options(parser)
    parser.add_argument("--cores", type=int, help="pin every process to this many cores")
    parser.add_argument("--set", nargs="*", default=[], help="settings of the run, such as low_memory=true")
    parser.add_argument("--then", type=Path, nargs="*", default=[], help="the graphs of the following nights")
    options = parser.parse_args()

    graph = chosen_graph(options)
    with tempfile.TemporaryDirectory(dir=options.work) as scratch:
        nightly.warm_up(Path(scratch, "warm-up"))
        home = Path(scratch, "home")
        home.mkdir()
        (home / "graphquilt.toml").write_text("\n".join(["[run]", *options.set]))
        for night in [graph, *options.then]:
            for log in home.rglob("task-costs.*"):
                log.unlink()
            evict(night)
            result = measure(night, home, options.cores)
            print_table(steps(home))
            print(json.dumps(result), flush=True)
