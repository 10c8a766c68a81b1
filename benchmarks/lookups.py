"""How long do lookups take on the current run of a home, also while a storage node fails?

    python -m benchmarks lookups --home DIR [--faults]

Keys follow Zipf's law over a sample of the largest type. Every answer is compared with a scan's.
With --faults, the home must be a local cluster: one storage node is paused a fifth of the way into one phase,
and killed a fifth of the way into another. It is restarted afterwards.
"""

import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext

import numpy as np

import graphquilt
from benchmarks.common import GRAPHQUILT, make_parser, print_table
from graphquilt.published.scan import vectors_of
from graphquilt.reader import Run

SAMPLE = 200_000


class Workload:
    def __init__(self, run: Run) -> None:
        kind = max(run.types.values(), key=lambda kind: kind.nodes)
        self.type, self._rng = kind.name, np.random.default_rng(0)
        step, ids, vectors = kind.nodes // SAMPLE + 1, [], []
        for batch in run.scan(self.type):
            ids.append(batch["id"].to_numpy(zero_copy_only=False)[::step].copy())
            vectors.append(vectors_of(batch)[::step].copy())
        self._ids, self._vectors = np.concatenate(ids), np.concatenate(vectors)
        self._by_popularity = self._rng.permutation(len(self._ids))

    def timed_lookup(self, run: Run, keys: int) -> float:
        ranks = (len(self._ids) ** self._rng.random(keys)).astype(int) - 1  # Rank r has a chance of 1 / r.
        rows = self._by_popularity[ranks]
        started = time.perf_counter()
        found = run.vectors(self.type, self._ids[rows])
        seconds = time.perf_counter() - started
        np.testing.assert_array_equal(found, self._vectors[rows])
        return seconds


@contextmanager
def failing_store(home: str, fault: signal.Signals, after: float) -> Iterator[None]:
    status = json.loads(subprocess.check_output([*GRAPHQUILT, "cluster", "status", "--json", "--home", home]))
    group = next(node["pgid"] for node in status["nodes"] if "store" in node["roles"] and node["up"])
    timer = threading.Timer(after, os.killpg, (group, fault))
    timer.start()
    try:
        yield
    finally:
        timer.join()
        if fault == signal.SIGSTOP:
            os.killpg(group, signal.SIGCONT)
        subprocess.run([*GRAPHQUILT, "cluster", "up", "--home", home], check=True, stdout=subprocess.DEVNULL)


def phase(run: Run, workload: Workload, keys: int, seconds: float) -> dict[str, object]:
    end, times = time.monotonic() + seconds, []
    while time.monotonic() < end:
        times.append(1000 * workload.timed_lookup(run, keys))
    median, p99, worst = np.percentile(times, [50, 99, 100]).round(2)
    return {"keys": keys, "lookups": len(times), "median ms": median, "p99 ms": p99, "worst ms": worst}


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--home", required=True)
    parser.add_argument("--faults", action="store_true")
    parser.add_argument("--seconds", type=float, default=10, help="the length of each phase")
    parser.add_argument("--keys", type=int, nargs="+", default=[1, 100], help="how many keys one lookup has")
    options = parser.parse_args()
    faults = {"one paused": signal.SIGSTOP, "one killed": signal.SIGKILL} if options.faults else {}

    with graphquilt.open(options.home) as run:
        print(run, end="\n\n")
        workload, run_id, rows = Workload(run), run.id, []
    for name, fault in {"calm": None, **faults}.items():
        for keys in options.keys:
            # Each phase has a new reader, which has not yet learned to avoid the node.
            failure = failing_store(options.home, fault, options.seconds / 5) if fault else nullcontext()
            with graphquilt.open(options.home, run_id) as run, failure:
                rows.append({"storage": name, **phase(run, workload, keys, options.seconds)})
    print_table(rows)
