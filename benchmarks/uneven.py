"""What does one slow worker cost a night, and does a large worker get its share of the tasks?

    python -m benchmarks uneven --edges 5e6
    python -m benchmarks uneven --edges 5e6 --slots 8 1 1 1 --slowness 1

Each worker is a store too. The last one is slowed by pausing all of its processes for most of each period.
"""

import json
import os
import signal
import subprocess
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


def night(home: Home, graph: Path, run_id: str, slowness: float) -> dict[str, object]:
    slow = processes.supervisor_pid(home, home.require_cluster().nodes[-1].name)
    where = ["--home", home.path]
    with subprocess.Popen([*GRAPHQUILT, "run", graph, *where, "--run-id", run_id, "--fresh"]) as run:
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
    options = parser.parse_args()
    graph = chosen_graph(options)
    with ExitStack() as stack:
        home = Home(stack.enter_context(tempfile.TemporaryDirectory(dir=options.work.resolve())))
        create_cluster(home, describe(options.slots))
        (home.path / "graphquilt.toml").write_text(SETTINGS)
        stack.callback(local.down, home)
        local.up(home)
        plan = {"warm-up": 1, "calm": 1} | ({"slowed": options.slowness} if options.slowness > 1 else {})
        print_table([night(home, graph, run_id, slowness) for run_id, slowness in plan.items()])
