"""Measures what a command costs, counting every process that it starts, daemons included. It needs Linux."""

import ctypes
import os
import re
import subprocess
import sys
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import psutil

PR_SET_CHILD_SUBREAPER = 36
SAMPLE_SECONDS = 0.5


@dataclass(frozen=True)
class Cost:
    seconds: float
    cpu_seconds: float


class Meter:
    """Runs commands on the given number of cores, and keeps the peaks of memory and of the folders' size."""

    def __init__(self, cores: int | None, *folders: Path) -> None:
        # A daemon then becomes our child when its parent exits, and its CPU time comes back to us.
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        self.cores = sorted(os.sched_getaffinity(0))[:cores]
        self.peak_rss = self.peak_disk = 0
        self.peak_memory = 0
        """Of all the processes together, without mapped files. `peak_rss` is of the largest alone."""
        self._folders = folders

    def run(self, *command: object) -> Cost:
        """Run a command. Its output goes to standard error, so that it does not mix with the results."""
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
        """The CPU time of our living descendants, and of those that have ended and been waited for."""
        ours = os.times()
        total = ours.children_user + ours.children_system
        for process in psutil.Process().children(recursive=True):
            with suppress(psutil.Error):
                total += sum(process.cpu_times()[:4])
        return total

    def _sample(self, spare: int) -> None:
        private = shared = 0
        for process in psutil.Process().children(recursive=True):
            with suppress(OSError):
                status = Path(f"/proc/{process.pid}/status").read_text()
                sizes = {name: int(size) * 1024 for name, size in re.findall(r"(\w+):\s*(\d+) kB", status)}
                if sizes:
                    self.peak_rss = max(self.peak_rss, sizes["VmHWM"])
                    private += sizes["RssAnon"]
                    shared = max(shared, sizes["RssShmem"])
                elif process.pid != spare:
                    os.waitpid(process.pid, os.WNOHANG)  # An adopted daemon has ended.
        self.peak_memory = max(self.peak_memory, private + shared)
        self.peak_disk = max(self.peak_disk, sum(map(_disk_bytes, self._folders)))


def _disk_bytes(folder: Path) -> int:
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(OSError):
                total += os.lstat(f"{parent}/{name}").st_blocks * 512
    return total
