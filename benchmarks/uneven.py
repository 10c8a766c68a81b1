"""What does one slow worker cost a night, and does a large worker get its share of the tasks?

    python -m benchmarks uneven --edges 5e6
    python -m benchmarks uneven --edges 5e6 --slots 8 1 1 1 --slowness 1
    python -m benchmarks uneven --edges 5e6 --stock-dask

Each worker is a store too. The last one is slowed by pausing all of its processes for most of each period.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, closing
from pathlib import Path

from benchmarks.common import GRAPHQUILT, add_graph_options, chosen_graph, make_parser, print_table
from graphquilt.cluster import local, processes
from graphquilt.home import Home
from graphquilt.home.setup import create_cluster
from graphquilt.runs.ledger import Ledger

PERIOD_SECONDS = 0.6
SETTINGS = "[run]\npartitions = 32\ntask_memory_gib = 0.04\n"


def describe(slots: list[int]) -> list[dict[str, object]]:
    nodes = [{"name": f"c{n}", "roles": ["catalog", *["coordinator"] * (n == 0)]} for n in range(4)]
    nodes += [{"name": f"m{n}", "roles": ["store", "worker"], "slots": some} for n, some in enumerate(slots)]
    here = {"host": local.LOOPBACK, "listen": local.LOOPBACK}
    ports = local.take_base_ports(len(nodes))
    return [node | here | {"port": port} for node, port in zip(nodes, ports, strict=True)]


def start_own(stack: ExitStack, home: Home, slots: list[int]) -> tuple[int, list[str]]:
    """Returns the last worker's group of processes, and the flags that a run needs."""
    create_cluster(home, describe(slots))
    stack.callback(local.down, home)
    local.up(home)
    return processes.supervisor_pid(home, home.require_cluster().nodes[-1].name), []


def start_stock_dask(stack: ExitStack, home: Home, slots: list[int]) -> tuple[int, list[str]]:
    [port] = local.take_base_ports(1)
    address = f"tcp://{local.LOOPBACK}:{port}"
    worker = ["worker", address, "--no-nanny", f"--local-directory={home.path.parent}"]
    workers = [[*worker, f"--name=m{n}", f"--nthreads={some}"] for n, some in enumerate(slots)]
    for words in (["scheduler", f"--port={port}", f"--dashboard-address={local.LOOPBACK}:0"], *workers):
        command = [sys.executable, "-m", "dask", *words, f"--host={local.LOOPBACK}", "--no-dashboard"]
        process = subprocess.Popen(command, stderr=subprocess.DEVNULL, start_new_session=True)
        stack.enter_context(process)
        stack.callback(local.kill_groups, {process.pid})
    return process.pid, [f"--scheduler={address}"]


def night(
    home: Home, graph: Path, run_id: str, slowness: float, slow: int, flags: list[str]
) -> dict[str, object]:
    where = ["--home", home.path]
    with subprocess.Popen([*GRAPHQUILT, "run", graph, *where, "--run-id", run_id, "--fresh", *flags]) as run:
        while run.poll() is None and slowness > 1:
            os.killpg(slow, signal.SIGSTOP)
            time.sleep(PERIOD_SECONDS * (1 - 1 / slowness))
            os.killpg(slow, signal.SIGCONT)
            time.sleep(PERIOD_SECONDS / slowness)
    status = json.loads(subprocess.check_output([*GRAPHQUILT, "status", *where, "--run", run_id, "--json"]))
    with closing(home.catalog()) as catalog:
        history = Ledger(catalog).history(Ledger(catalog).run(run_id))
    starts = Counter(entry.machine for entry in history if entry.kind == "started")
    return {
        "night": run_id,
        "seconds": round(status["seconds"], 1),
        "races": sum(entry.kind == "raced" for entry in history),
        **{f"tasks on {name}": starts[name] for name in sorted(starts)},
        "digest": status["digest"][:16],
    }


def main() -> None:
    parser = make_parser(__doc__)
    add_graph_options(parser)
    parser.add_argument("--slots", type=int, nargs="+", default=[1, 1, 1, 1], help="of each worker")
    parser.add_argument("--slowness", type=float, default=6)
    parser.add_argument("--stock-dask", action="store_true", help="in place of a cluster of our own")
    options = parser.parse_args()
    graph = chosen_graph(options)
    with ExitStack() as stack:
        home = Home(
            Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.work.resolve())), "home")
        )
        home.path.mkdir()
        (home.path / "graphquilt.toml").write_text(SETTINGS)
        fleet = (start_stock_dask if options.stock_dask else start_own)(stack, home, options.slots)
        plan = {"warm-up": 1, "calm": 1} | ({"slowed": options.slowness} if options.slowness > 1 else {})
        print_table([night(home, graph, run_id, slowness, *fleet) for run_id, slowness in plan.items()])
