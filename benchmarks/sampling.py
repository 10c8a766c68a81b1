"""Samples where a Linux machine's CPU time goes, and how full it is. It needs only the standard library."""

import json
import os
import shutil
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from pathlib import Path

PERIOD_SECONDS = 0.5
TICKS = os.sysconf("SC_CLK_TCK")
_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
_ROLES = {
    b"cluster.fork_server": "tasks",
    b"role_process\0store": "store",
    b"role_process\0worker": "worker",
    b"role_process\0coordinator": "coordinator",
    b"graphquilt\0node": "supervisor",
    b"membership/proxy.py": "etcd",
    b"-m\0benchmarks": "sampler",
}


def sample_forever(path: Path) -> None:
    """Append a line for each period, with the seconds spent in each state and by each kind of process."""
    cores, then, states, processes = os.cpu_count(), time.time(), _states(), dict(_processes())
    sent = _bytes_sent()
    with path.open("a", buffering=1) as file:
        while True:
            time.sleep(PERIOD_SECONDS)
            now, new_states, new_processes = time.time(), _states(), dict(_processes())
            used: Counter[str] = Counter()
            for (pid, name), ticks in new_processes.items():
                used[name] += ticks - processes.get((pid, name), 0)
            line = {"time": round(then, 3), "seconds": round(now - then, 3), "cores": cores}
            spent = {"states": _seconds(new_states - states), "processes": _seconds(+used)}
            new_sent = _bytes_sent()
            print(json.dumps(line | spent | {"sent": new_sent - sent} | _megabytes(path)), file=file)
            then, states, processes, sent = now, new_states, new_processes, new_sent


def _seconds(ticks: Counter[str]) -> dict[str, float]:
    return {name: count / TICKS for name, count in ticks.items()}


def _states() -> Counter[str]:
    counts = Path("/proc/stat").read_text().partition("\n")[0].split()[1:]
    return Counter(dict(zip(_STATES, map(int, counts), strict=False)))


def _megabytes(path: Path) -> dict[str, int]:
    """What is used of the memory, without the page cache, and of the file's disk."""
    lines = Path("/proc/meminfo").read_text().splitlines()
    kibibytes = {name: int(count) for name, count, *_ in map(str.split, lines)}
    _, used, free = shutil.disk_usage(path)
    memory = 1024 * (kibibytes["MemTotal:"] - kibibytes["MemAvailable:"])
    return {"memory": memory // 10**6, "disk": used // 10**6, "free disk": free // 10**6}


def _bytes_sent() -> Counter[str]:
    """By network device, other than the loopback one."""
    devices = (path for path in Path("/sys/class/net").iterdir() if path.is_dir() and path.name != "lo")
    return Counter({path.name: int((path / "statistics/tx_bytes").read_text()) for path in devices})


def _processes() -> Iterator[tuple[tuple[int, str], int]]:
    """The ID and the kind of each process, with the clock ticks that it has used."""
    for pid in filter(str.isdigit, os.listdir("/proc")):  # noqa: PTH208
        with suppress(OSError), open(f"/proc/{pid}/stat", "rb", buffering=0) as file:  # noqa: PTH123
            head, _, tail = file.read(1024).rpartition(b")")
            fields = tail.split()
            if ticks := int(fields[11]) + int(fields[12]):
                yield (int(pid), _kind(pid, head.partition(b"(")[2])), ticks


@cache
def _kind(pid: str, program: bytes) -> str:
    """One of our roles, or the kernel, or else the name of the program."""
    command = Path(f"/proc/{pid}/cmdline").read_bytes()
    other = program.decode(errors="replace") if command else "kernel threads"
    return next((role for mark, role in _ROLES.items() if mark in command), other)
