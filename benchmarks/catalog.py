"""What do a commit and a read of a cluster's catalog cost, and does that grow with the number of stores?

    python -m benchmarks catalog --stores 3 24

It starts a local cluster, and calls its catalog from one thread. It can measure any version: put that
version's src/ on PYTHONPATH.
"""

import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

from benchmarks.common import GRAPHQUILT, make_parser, print_table
from graphquilt.home import Home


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


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--stores", type=int, nargs="+", default=[3], help="a cluster for each number")
    parser.add_argument("--repeats", type=int, default=200, help="the median of so many, in milliseconds")
    options = parser.parse_args()
    rows = []
    for stores in options.stores:
        with tempfile.TemporaryDirectory() as home:
            up = [*GRAPHQUILT, "cluster", "up", "--home", home, "--workers", "1", "--stores", str(stores)]
            try:
                subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
                rows.append({"stores": stores, **measure(Path(home), options.repeats)})
            finally:
                subprocess.run([*GRAPHQUILT, "cluster", "down", "--home", home], check=True)
    print_table(rows)
