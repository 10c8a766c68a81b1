"""With the same load on each machine, how long does a night take on a fleet, and where does the time go?

Make a home with `graphquilt cluster init`, and copy it to every machine. Then:

    python -m benchmarks fleet node HOME NAME DATA &      on every machine
    python -m benchmarks fleet synth HOME NUMBER          on each worker, numbered from 0
    python -m benchmarks fleet nights HOME                on one machine: a fresh night, and the next
    python -m benchmarks fleet pack DATA LOGS/NAME        on each worker; then bring all of LOGS together
    python -m benchmarks fleet report LOGS

The report accounts for every second of every worker's slots and cores, step by step, as `trace` does.
"""

import gzip
import json
import subprocess
import time
from collections import Counter
from contextlib import closing
from pathlib import Path

from benchmarks import sampling, trace
from benchmarks.common import GRAPHQUILT, make_parser, print_table
from graphquilt.home import Home
from graphquilt.runs.ledger import Ledger

NIGHTS = ("fresh", "next")
RECIPE = ("--seed=23", "--hub-share=0.03")
GROUPS = {
    "computing": ("computing",),
    "storage calls' CPU": ("storage calls' CPU",),
    "awaiting reads": ("awaiting reads",),
    "awaiting puts": ("awaiting puts",),
    "awaiting a core, or else": ("queued for a core", "other waits"),
    "repeats": ("repeats",),
    "no task": ("idle, tasks queued", "idle at barrier"),
}


def graphquilt(*arguments: object) -> bytes:
    return subprocess.check_output([*GRAPHQUILT, *map(str, arguments)])


def node(home: Path, name: str, data: Path) -> None:
    """Run a node, and sample its machine."""
    data.mkdir(parents=True, exist_ok=True)
    with subprocess.Popen([*GRAPHQUILT, "node", "--home", home, "--name", name, "--data-dir", data]):
        sampling.sample_forever(data / "samples.jsonl")


def synth(home: Path, number: int, edges_each: float) -> None:
    """Generate this worker's part of both nights' graphs into the cluster's storage."""
    workers = len(Home(home).require_cluster().having("worker"))
    for night, name in enumerate(NIGHTS):
        size = [f"--edges={edges_each * workers:.0f}", f"--part={number}/{workers}"]
        graphquilt("synth", f"store://{name}", "--home", home, f"--night={night}", *RECIPE, *size)


def nights(home: Path, label: str) -> None:
    """Time both nights, and list their steps."""
    rows = []
    for name in NIGHTS:
        began = time.monotonic()
        fresh = ["--fresh"] if name == "fresh" else []
        graphquilt("run", f"store://{name}", "--home", home, "--run-id", name + label, *fresh)
        seconds = round(time.monotonic() - began, 1)
        status = json.loads(graphquilt("status", "--home", home, "--run", name + label, "--json"))
        with closing(Home(home).catalog()) as catalog:
            ledger = Ledger(catalog)
            events = Counter(entry.kind for entry in ledger.history(ledger.run(name + label)))
        print_table([describe(step, status["started"]) for step in status["steps"] if step["done"]])
        rows.append({"night": name, "seconds": seconds, "digest": status["digest"][:16], **events})
    print_table(rows)


def describe(step: dict, origin: float) -> dict[str, object]:
    seconds = {
        "from": step["started"] - origin,
        "to": step["ended"] - origin,
        "median task": step["median_task_seconds"],
        "longest": step["max_task_seconds"],
        "CPU s": step["cpu_seconds"],
    }
    return {"step": step["name"], "tasks": step["tasks"]} | {name: round(s, 2) for name, s in seconds.items()}


def pack(data: Path, logs: Path) -> None:
    """Compress what the report needs of this machine."""
    logs.mkdir(parents=True, exist_ok=True)
    for name in ("samples.jsonl", "task-costs.jsonl"):
        (logs / f"{name}.gz").write_bytes(gzip.compress((data / name).read_bytes()))


def report(logs: Path, label: str, slots: int | None) -> None:
    """Print both nights' traces, and last the seconds of an average slot."""
    rows = []
    for name in NIGHTS:
        machines = trace.read_machines(logs, name + label)
        spent = sum(trace.report(machines, slots).values(), Counter())
        count = sum(slots or machine.samples[0]["cores"] for machine in machines)
        seconds = {group: sum(spent[use] for use in uses) / count for group, uses in GROUPS.items()}
        seconds["first task to last"] = spent.total() / count
        seconds["computing, %"] = 100 * spent["computing"] / spent.total()
        rows.append({"night": name} | {group: round(value, 1) for group, value in seconds.items()})
    print_table(rows)


def main() -> None:
    arguments = {
        "home": {"type": Path},
        "name": {},
        "number": {"type": int},
        "data": {"type": Path},
        "logs": {"type": Path},
        "--edges-each": {"type": float, "default": 200e6 / 30},
        "--label": {"default": "", "help": "added to the runs' IDs, so that they can be repeated"},
        "--slots": {"type": int, "help": "of each worker, if that is not its number of cores"},
    }
    parser = make_parser(__doc__)
    commands = parser.add_subparsers(required=True)
    for action, names in [
        (node, "home name data"),
        (synth, "home number --edges-each"),
        (nights, "home --label"),
        (pack, "data logs"),
        (report, "logs --label --slots"),
    ]:
        command = commands.add_parser(action.__name__, help=action.__doc__)
        command.set_defaults(action=action)
        for name in names.split():
            command.add_argument(name, **arguments[name])
    options = vars(parser.parse_args())
    options.pop("action")(**options)
