"""What do a commit and a read of a cluster's catalog cost, and does that grow with the number of stores?

    python -m benchmarks catalog --stores 3 24

It starts a local cluster, and calls its catalog from one thread, and then from many uploads at once. Last it
shows how much of a core each kind of process uses: while nothing happens, and while threads poll for the
leader as a fleet's workers do.
"""

import statistics
import subprocess
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import psutil

from benchmarks.common import GRAPHQUILT, make_parser, print_table
from graphquilt.cluster import processes, worker
from graphquilt.home import Home
from support.crowds import upload_at_once


def milliseconds(call: Callable[[], object], repeats: int) -> float:
    times = []
    for _ in range(repeats):
        began = time.perf_counter()
        if not call():
            raise RuntimeError("the catalog declined")
        times.append(time.perf_counter() - began)
    return round(1000 * statistics.median(times), 1)


def measure(home: Path, repeats: int) -> dict[str, object]:
    with closing(Home(home).catalog()) as catalog:
        lease = catalog.grant(600)
        calls: dict[str, Callable[[], object]] = {
            "lasting commit": lambda: catalog.commit(expect={}, put={"receipts/benchmark": b"1"}),
            "other commit": lambda: catalog.commit(expect={}, put={"benchmark": b"1"}),
            "leased commit": lambda: catalog.commit(expect={}, put={"leased": b"1"}, lease=lease),
            "read": lambda: catalog.get("benchmark"),
            "renewal": lambda: catalog.renew(lease),
        }
        return {name: milliseconds(call, repeats) for name, call in calls.items()}


def seconds_by_kind(home: Home) -> Counter[str]:
    seconds: Counter[str] = Counter()
    for node in home.require_cluster().nodes:
        supervisor = psutil.Process(processes.supervisor_pid(home, node.name))
        for process in (supervisor, *supervisor.children(recursive=True)):
            kind = node.name.rpartition("-")[0]
            if kind == "catalog":
                kind = "gateway" if process is supervisor else "etcd" if process.name() == "etcd" else "proxy"
            seconds[kind] += time.clock_gettime(~process.pid << 3 | 2)
    return seconds


def load(home: Home, seconds: float) -> dict[str, object]:
    before = seconds_by_kind(home)
    time.sleep(seconds)
    return {
        f"{kind}, %": round(100 * (used - before[kind]) / seconds, 1)
        for kind, used in seconds_by_kind(home).items()
    }


def loads(home: Home, seconds: float) -> list[dict[str, object]]:
    def poll() -> None:
        for _ in worker._leaders(home):
            if is_over.is_set():
                return

    idle = load(home, seconds)
    is_over = threading.Event()
    for _ in range(round(worker.FLEET_POLLS_PER_SECOND * worker.POLL_SECONDS)):
        threading.Thread(target=poll, daemon=True).start()
    time.sleep(3)
    polled = load(home, seconds)
    is_over.set()
    return [{"fleet": "one worker", **idle}, {"fleet": "40 workers or more", **polled}]


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--stores", type=int, nargs="+", default=[3], help="a cluster for each number")
    parser.add_argument("--repeats", type=int, default=200, help="the median of so many, in milliseconds")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--uploads", type=int, default=240, help="parts of a graph that are stored at once")
    options = parser.parse_args()
    rows, used = [], []
    for stores in options.stores:
        with tempfile.TemporaryDirectory() as home:
            up = [*GRAPHQUILT, "cluster", "up", "--home", home, "--workers", "1", "--stores", str(stores)]
            try:
                subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
                rows.append({"stores": stores, **measure(Path(home), options.repeats)})
                rows[-1] |= upload_at_once(Path(home), options.uploads)
                used += loads(Home(home), options.seconds)
            finally:
                subprocess.run([*GRAPHQUILT, "cluster", "down", "--home", home], check=True)
    print_table(rows)
    print_table(used)
