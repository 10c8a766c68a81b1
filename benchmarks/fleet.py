"""With the same load on each machine, how long does a night take on a fleet, and where does the time go?

Make a home with `graphquilt cluster init`, and copy it to every machine. Then:

    python -m benchmarks fleet node HOME NAME DATA &      on every machine
    python -m benchmarks fleet synth HOME NUMBER          on each worker, numbered from 0
    python -m benchmarks fleet nights HOME                on one machine: a fresh night, and the next
    python -m benchmarks fleet pack DATA LOGS/NAME        on each worker; then bring all of LOGS together
    python -m benchmarks fleet report LOGS

The report accounts for every second of every worker's slots and cores, step by step, as `trace` does.
Production's size is 250 workers with `synth --edges-each 160e6 --hub-share 0.00075 --new-share 0.03`.
The cache serves only a graph of the same name. So make and run `--only fresh --graph G`, remove store://G,
and go on with `--only next --graph G`. The `third` night is the first whose cache lies where it is needed.
"""

import json
import lzma
import subprocess
import time
from collections import Counter
from contextlib import closing
from operator import itemgetter
from pathlib import Path

from benchmarks import sampling, trace
from benchmarks.common import GRAPHQUILT, make_parser, print_table
from graphquilt.home import Home
from graphquilt.inputs.stored import StoredGraphs
from graphquilt.runs.ledger import Ledger
from graphquilt.tools.synth import Recipe, store_part

NIGHTS = ("fresh", "next", "third")
SEED = 23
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


def synth(
    home: Path,
    number: int,
    edges_each: float,
    hub_share: float,
    new_share: float,
    only: list[str],
    graph: str,
) -> None:
    """Generate this worker's part of the nights' graphs into the cluster's storage."""
    workers = len(Home(home).require_cluster().having("worker"))
    with closing(Home(home).catalog()) as catalog, closing(Home(home).blobs()) as blobs:
        for name in only:
            recipe = Recipe(
                edges=round(edges_each * workers), seed=SEED, hub_share=hub_share, night=NIGHTS.index(name)
            )
            graphs = StoredGraphs(catalog, blobs)
            print(
                store_part(graphs, f"store://{graph or name}", recipe, number, workers, new_share=new_share)
            )


def nights(home: Path, label: str, only: list[str], graph: str, partitions: int | None) -> None:
    """Time the nights, and list their steps."""
    rows = []
    for name in only:
        began = time.monotonic()
        flags = ["--fresh"] * (name == "fresh") + [f"--partitions={partitions}"] * bool(partitions)
        graphquilt("run", f"store://{graph or name}", "--home", home, "--run-id", name + label, *flags)
        seconds = round(time.monotonic() - began, 1)
        status = json.loads(graphquilt("status", "--home", home, "--run", name + label, "--json"))
        with closing(Home(home).catalog()) as catalog:
            ledger = Ledger(catalog)
            events = Counter(entry.kind for entry in ledger.history(ledger.run(name + label)))
        print_table([describe(step, status["started"]) for step in status["steps"] if step["done"]])
        rows.append({"night": name, "seconds": seconds, **outcome(status), **events})
    print_table(rows)


def outcome(status: dict) -> dict[str, object]:
    return {
        "edges": status["edges"],
        "vectors": status["nodes"],
        "splits read": f"{status['splits_read']} of {status['splits']}",
        "worst alignment": round(max(each["alignment_error"] or 0 for each in status["partitions"]), 3),
        "recall": status["holdout"]["recall"],
        "digest": status["digest"][:16],
    }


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
    """Compress what the report needs of this machine, and say how full it has been."""
    logs.mkdir(parents=True, exist_ok=True)
    for name in ("samples.jsonl", "task-costs.jsonl"):
        if (data / name).exists():
            (logs / f"{name}.xz").write_bytes(lzma.compress((data / name).read_bytes()))
    print(
        *(f"{name} {value}" for name, value in peaks(list(trace.read_lines(logs, "samples"))).items()),
        sep=", ",
    )


def peaks(samples: list[trace.Line]) -> dict[str, float]:
    """In GB. A machine's first samples show what its system takes."""
    extremes = {"disk": max, "free disk": min, "memory": max}
    return {name: round(pick(each[name] for each in samples) / 1000, 1) for name, pick in extremes.items()}


def report(logs: Path, label: str, slots: int | None, only: list[str]) -> None:
    """Print the nights' traces, how full the machines were, and last the seconds of an average slot."""
    rows, room = [], []
    for name in only:
        machines = [machine for machine in trace.read_machines(logs, name + label) if machine.attempts]
        spent = sum(trace.report(machines, slots).values(), Counter())
        count = sum(slots or machine.samples[0]["cores"] for machine in machines)
        seconds = {group: sum(spent[use] for use in uses) / count for group, uses in GROUPS.items()}
        seconds["first task to last"] = spent.total() / count
        seconds["computing, %"] = 100 * spent["computing"] / spent.total()
        rows.append({"night": name} | {group: round(value, 1) for group, value in seconds.items()})
        used = sorted(map(use_of_room, machines), key=itemgetter("disk"))
        for which, at in (("emptiest", 0), ("median", len(used) // 2), ("fullest", -1)):
            room.append({"GB": f"{name}: the {which} machine"} | used[at])
    print_table(room)
    print_table(rows)


def use_of_room(machine: trace.Machine) -> dict[str, float]:
    began, ended = machine.attempts[0]["time"], trace.end(machine.attempts[-1])
    samples = [each for each in machine.samples if began - 1 <= each["time"] <= ended + 1]
    sent = sum((Counter(each["sent"]) for each in samples), Counter())
    at_first = {"disk at first": round(samples[0]["disk"] / 1000, 1)}
    return at_first | peaks(samples) | {"sent": round(max(sent.values(), default=0) / 1e9, 1)}


def main() -> None:
    arguments = {
        "home": {"type": Path},
        "name": {},
        "number": {"type": int},
        "data": {"type": Path},
        "logs": {"type": Path},
        "--edges-each": {"type": float, "default": 200e6 / 30},
        "--hub-share": {"type": float, "default": 0.03},
        "--new-share": {"type": float, "default": 1, "help": "of the next night's files"},
        "--only": {"nargs": 1, "choices": NIGHTS, "default": NIGHTS[:2]},
        "--graph": {"default": "", "help": "the name under which it is stored; by default the night's"},
        "--partitions": {"type": int},
        "--label": {"default": "", "help": "added to the runs' IDs, so that they can be repeated"},
        "--slots": {"type": int, "help": "of each worker, if that is not its number of cores"},
    }
    parser = make_parser(__doc__)
    commands = parser.add_subparsers(required=True)
    for action, names in [
        (node, "home name data"),
        (synth, "home number --edges-each --hub-share --new-share --only --graph"),
        (nights, "home --label --only --graph --partitions"),
        (pack, "data logs"),
        (report, "logs --label --slots --only"),
    ]:
        command = commands.add_parser(action.__name__, help=action.__doc__)
        command.set_defaults(action=action)
        for name in names.split():
            command.add_argument(name, **arguments[name])
    options = vars(parser.parse_args())
    options.pop("action")(**options)
