"""Can one driver keep production's fleet busy, and how soon does the next leader resume?

    python -m benchmarks dry_run
    python -m benchmarks dry_run --kill-leader-in pack

The catalog, the coordinators, their schedulers and the Dask workers are real, with TLS, receipts, freeing and
repair. The tasks of `dry_plan` only sleep, and the stores are stand-ins. The workers share a few processes,
which adds some delay that a real fleet would not have.
"""

import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import TypeVar

import psutil

from benchmarks import dry_plan
from benchmarks.common import GRAPHQUILT, make_parser, print_table
from graphquilt.cluster import local
from graphquilt.driver import election
from graphquilt.errors import GraphquiltError
from graphquilt.home import Home
from graphquilt.home.setup import create_cluster
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.pipeline_loader import PIPELINE_VARIABLE

T = TypeVar("T")

RUN = "dry"
PATIENCE_SECONDS = 900
ROLES = {"dask_setup": "scheduler", " coordinator ": "driver", "dry_machines": "machines", "etcd": "etcd"}


def wait_for(look: Callable[[], T | None], pause: float = 0.2) -> T:
    give_up = time.monotonic() + PATIENCE_SECONDS
    while time.monotonic() < give_up:
        with suppress(GraphquiltError):
            if found := look():
                return found
        time.sleep(pause)
    raise TimeoutError("see the logs in the home")


def describe(machines: int) -> list[dict[str, object]]:
    """The machines share a port, and each has an address on the loopback."""
    heads = {
        f"{role}-{n}": role for role, count in (("catalog", 4), ("coordinator", 2)) for n in range(count)
    }
    shared, *ports = local.take_base_ports(1 + len(heads))
    nodes = [
        {"name": name, "roles": [role], "host": local.LOOPBACK, "port": port}
        for (name, role), port in zip(heads.items(), ports, strict=True)
    ]
    for first in range(0, machines, 250):
        last = min(first + 250, machines) - 1
        place = {"host": f"127.0.{1 + first // 250}.[1-{1 + last - first}]", "port": shared}
        name = f"m[{first:03}-{last:03}]"
        nodes.append({"name": name, "roles": ["store", "worker"], "slots": dry_plan.SLOTS, **place})
    return [node | {"listen": local.LOOPBACK} for node in nodes]


def spawn(stack: ExitStack, home: Home, name: str, *command: object) -> None:
    with local.log_file(home, name).open("w") as log:
        process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, start_new_session=True)
    stack.enter_context(process)
    stack.callback(local.kill_groups, {process.pid})


def start(stack: ExitStack, home: Home, ledger: Ledger, processes: int) -> None:
    from distributed import Client

    from graphquilt.cluster.dask_setup import mutual_tls

    cluster = home.require_cluster()
    names = [node.name for node in cluster.having("worker")]
    for node in cluster.nodes[: -len(names)]:
        stack.callback(local.kill_groups, {local.start(home, node.name)})
    for number in range(processes):
        host = [sys.executable, "-m", "benchmarks.dry_machines", home.path, *names[number::processes]]
        spawn(stack, home, f"machines-{number}", *host)
    address = wait_for(lambda: election.leader(ledger.catalog)).address
    with Client(address, security=mutual_tls(home.credentials)) as client:
        wait_for(lambda: len(client.nthreads()) == len(names))
    time.sleep(10)  # The leader looks at a large fleet only every few seconds.


def cpu_seconds() -> Counter[tuple[str, int]]:
    spent: Counter[tuple[str, int]] = Counter()
    for process in psutil.Process().children(recursive=True):
        with suppress(psutil.Error):
            command = " ".join(process.cmdline())
            role = next((role for word, role in ROLES.items() if word in command), "others")
            spent[role, process.pid] = sum(process.cpu_times()[:2])
    return spent


def done(ledger: Ledger, step: str) -> int:
    return sum(each.done for each in ledger.progress(ledger.run(RUN)).steps if each.name == step)


def fail_over(home: Home, ledger: Ledger, step: str) -> dict[str, object]:
    """Kill the leader. The next has resumed once the catalog shows that one of its tasks has started."""
    wait_for(lambda: done(ledger, step))
    run, old = ledger.run(RUN), wait_for(lambda: election.leader(ledger.catalog))
    local.kill_groups({local.processes.supervisor_pid(home, old.name)})
    killed = time.monotonic()
    receipts = sum(each.done for each in ledger.progress(run).steps)
    wait_for(lambda: election.leader(ledger.catalog) not in (None, old))
    elected = time.monotonic()
    for _ in ("the takeover", "a start"):
        latest = ledger.latest_in_history(run)
        wait_for(lambda latest=latest: ledger.latest_in_history(run) > latest)
    resumed = time.monotonic()
    return {
        "receipts": receipts,
        "election, s": round(elected - killed, 1),
        "resuming, s": round(resumed - elected, 1),
    }


def night(stack: ExitStack, home: Home, ledger: Ledger, kill_leader_in: str | None) -> None:
    (graph := home.path / "graph.csv").write_text("src_type,src,relation,dst_type,dst\nnode,1,edge,node,2\n")
    spawn(stack, home, "client", *GRAPHQUILT, "run", graph, "--home", home.path, "--run-id", RUN)
    wait_for(lambda: ledger.progress(ledger.run(RUN)).steps)
    before, began = cpu_seconds(), time.monotonic()
    if kill_leader_in:
        print_table([fail_over(home, ledger, kill_leader_in)])
        return
    wait_for(lambda: ledger.run(RUN).state != "running", pause=1)
    seconds, run = time.monotonic() - began, ledger.run(RUN)
    spent: Counter[str] = Counter()
    for (role, _), used in (cpu_seconds() - before).items():
        spent[f"{role}, CPU s"] += round(used)

    steps = ledger.progress(run).steps
    origin = steps[0].started
    print_table(
        [
            {
                "step": s.name,
                "tasks": s.done,
                "from": round(s.started - origin, 2),
                "to": round(s.ended - origin, 2),
                "longest task": round(s.max_task_seconds, 2),
            }
            for s in steps
            if s.done
        ]
    )
    free = dry_plan.seconds_with_free_dispatch(len(home.require_cluster().having("worker")))
    times = {
        "seconds": round(seconds, 1),
        "with free dispatch": round(free, 1),
        "ratio": round(seconds / free, 2),
    }
    events = Counter(entry.kind for entry in ledger.history(run))
    print_table([{"tasks": sum(step.tasks for step in steps), **events, **spent}])
    print_table([{"state": run.reason or run.state, **times}])


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--machines", type=int, default=dry_plan.PRODUCTION_MACHINES)
    parser.add_argument("--processes", type=int, default=20, help="how many the machines share")
    parser.add_argument("--kill-leader-in", metavar="STEP", choices=dry_plan.ROWS)
    parser.add_argument("--home", type=Path, help="a new folder, in which the logs are then kept")
    options = parser.parse_args()
    os.environ[PIPELINE_VARIABLE] = dry_plan.__name__
    os.environ[dry_plan.MACHINES_VARIABLE] = str(options.machines)
    paths = [os.environ.get("PYTHONPATH"), str(Path(__file__).parents[1])]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
    with ExitStack() as stack:
        home = Home(options.home or stack.enter_context(tempfile.TemporaryDirectory()))
        create_cluster(home, describe(options.machines))
        ledger = Ledger(stack.enter_context(closing(home.catalog())))
        start(stack, home, ledger, min(options.processes, options.machines))
        night(stack, home, ledger, options.kill_leader_in)
