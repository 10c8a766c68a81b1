"""What a command costs, counting every process that it starts, daemons included. Linux only."""

import argparse
import ctypes
import json
import os
import re
import subprocess
import sys
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import psutil

REFEREE = Path(__file__).parent / "referee"
PR_SET_CHILD_SUBREAPER = 36
SAMPLE_SECONDS = 0.5


@dataclass(frozen=True)
class Cost:
    seconds: float
    cpu_seconds: float


class Meter:
    """Runs commands on the given number of cores, and keeps the peaks of memory and of a folder's size."""

    def __init__(self, cores: int | None, folder: Path) -> None:
        # A daemon then becomes our child when its parent exits, and its CPU time comes back to us.
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        self.cores = sorted(os.sched_getaffinity(0))[:cores]
        self.peak_rss = self.peak_disk = 0
        self._folder = folder

    def run(self, *command: object) -> Cost:
        """Its output goes to our standard error, so that our own results stay apart."""
        pinned = ["taskset", "--cpu-list", ",".join(map(str, self.cores)), *map(str, command)]
        cpu, began = self._cpu_seconds(), time.perf_counter()
        process = subprocess.Popen(pinned, stdout=sys.stderr)
        while True:
            with suppress(subprocess.TimeoutExpired):
                process.wait(SAMPLE_SECONDS)
            ended = time.perf_counter()
            self._sample(spare=process.pid)
            if process.returncode is not None:
                break
        if process.returncode:
            raise SystemExit(f"exit code {process.returncode} from: {' '.join(pinned[3:])}")
        return Cost(round(ended - began, 2), round(self._cpu_seconds() - cpu, 2))

    def _cpu_seconds(self) -> float:
        """Of the descendants that are alive, and of those that they or we have waited for."""
        ours = os.times()
        total = ours.children_user + ours.children_system
        for process in psutil.Process().children(recursive=True):
            with suppress(psutil.Error):
                total += sum(process.cpu_times()[:4])
        return total

    def _sample(self, spare: int) -> None:
        for process in psutil.Process().children(recursive=True):
            with suppress(OSError):
                status = Path(f"/proc/{process.pid}/status").read_text()
                if high_water := re.search(r"VmHWM:\s*(\d+) kB", status):
                    self.peak_rss = max(self.peak_rss, int(high_water[1]) * 1024)
                elif process.pid != spare:
                    os.waitpid(process.pid, os.WNOHANG)  # an adopted daemon has ended
        self.peak_disk = max(self.peak_disk, _disk_bytes(self._folder))


def _disk_bytes(folder: Path) -> int:
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(OSError):
                total += os.lstat(f"{parent}/{name}").st_blocks * 512
    return total


def add_graph_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--edges", type=float, default=20e6)
    parser.add_argument("--seed", type=int, default=0, help="of the graph")
    parser.add_argument("--graph", type=Path, help="a graph with its truth, in place of the market")
    parser.add_argument("--work", type=Path, default=Path(".benchmarks"), help="for graphs and scratch")


def chosen_graph(options: argparse.Namespace) -> Path:
    """The referee's market is generated once, and kept for the next time."""
    options.work.mkdir(parents=True, exist_ok=True)
    graph = options.graph or options.work / f"market-{options.edges:.0f}-{options.seed}"
    if not options.graph and not graph.exists():
        partial = graph.with_suffix(".partial")
        recipe = [f"--edges={options.edges}", f"--seed={options.seed}"]
        subprocess.run(
            [sys.executable, REFEREE / "market.py", partial, *recipe], check=True, stdout=sys.stderr
        )
        partial.rename(graph)
    return graph.resolve()


def score(graph: Path, vectors: Path) -> dict[str, float]:
    return json.loads(subprocess.check_output([sys.executable, REFEREE / "score.py", graph, vectors]))[
        "scores"
    ]


def print_table(rows: list[dict[str, object]]) -> None:
    """As Markdown, with a column for every key."""
    names = list(dict.fromkeys(name for row in rows for name in row))
    lines = [names, ["---"] * len(names), *([str(row.get(name, "")) for name in names] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        print("|", " | ".join(cell.ljust(width) for cell, width in zip(line, widths, strict=True)), "|")
    print()
