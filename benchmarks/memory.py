"""What does a run cost when its scratch does not fit in memory, and which steps read from the disk?

    graphquilt synth graph --edges 1e9
    python -m benchmarks memory --graph graph --cores 8
    systemd-run --scope -p MemoryMax=8G -p MemorySwapMax=0 python -m benchmarks memory --graph graph --cores 8

A control group's limit must hold both the run's processes and its page cache. The totals of the disk are the
whole machine's, so use one that does nothing else. The last line printed is one JSON object.
"""

import json
import os
import subprocess
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

import psutil

from benchmarks import nightly
from benchmarks.common import GRAPHQUILT, add_graph_options, chosen_graph, make_parser, print_table
from benchmarks.meter import Meter


def evict(graph: Path) -> None:
    """Drop the graph from the page cache, so that every run reads it from the disk."""
    os.sync()
    for path in graph.rglob("*.parquet"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def steps(home: Path) -> list[dict[str, object]]:
    """What the tasks of each step spent together."""
    totals: dict[str, Counter[str]] = defaultdict(Counter)
    for path in home.rglob("task-costs.*"):
        for task in map(json.loads, path.read_text().splitlines()):
            totals[task["step"]].update(
                seconds=task["whole"][0],
                cpu=task["user"] + task["system"],
                reading=task["reading"][0],
                putting=task["putting"][0],
                read_mb=task["disk_read"] / 1e6,
            )
    return [
        {"step": step} | {name: round(value) for name, value in total.items()}
        for step, total in totals.items()
    ]


def measure(graph: Path, home: Path, cores: int | None) -> dict[str, object]:
    meter = Meter(cores, home)
    before = psutil.disk_io_counters()
    cost = meter.run(*GRAPHQUILT, "run", graph, "--home", home)
    after = psutil.disk_io_counters()
    assert before
    assert after
    status = json.loads(subprocess.check_output([*GRAPHQUILT, "status", "--json", "--home", home]))
    return {
        "digest": status["digest"][:16],
        "peak_disk_gb": round(meter.peak_disk / 1e9, 1),
        "peak_rss_gb": round(meter.peak_rss / 1e9, 2),
        "read_gb": round((after.read_bytes - before.read_bytes) / 1e9, 1),
        "written_gb": round((after.write_bytes - before.write_bytes) / 1e9, 1),
        "cpu_seconds": cost.cpu_seconds,
        "wall_seconds": cost.seconds,
    }


def main() -> None:
    parser = make_parser(__doc__)
    add_graph_options(parser)
    parser.add_argument("--cores", type=int, help="pin every process to this many cores")
    parser.add_argument("--low-memory", action="store_true", help="turn on the setting `low_memory`")
    parser.add_argument("--nights", type=int, default=1, help="time the last of so many nights")
    options = parser.parse_args()

    graph = chosen_graph(options)
    with tempfile.TemporaryDirectory(dir=options.work) as scratch:
        nightly.warm_up(Path(scratch, "warm-up"))
        home = Path(scratch, "home")
        home.mkdir()
        (home / "graphquilt.toml").write_text(f"[run]\nlow_memory = {json.dumps(options.low_memory)}\n")
        for _ in range(options.nights):
            for log in home.rglob("task-costs.*"):
                log.unlink()
            evict(graph)
            result = measure(graph, home, options.cores)
        print_table(steps(home))
    print(json.dumps(result))
