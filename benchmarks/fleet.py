"""How long do the nights of a lake take on a fleet, beside its hardware's limit, and where does the time go?

Make a home with `graphquilt cluster init`, copy it to every machine, and on each of them run:

    python -m benchmarks fleet run HOME NAME DATA --edges-each 6.7e6

Each starts its node and samples itself, and the workers store a lake. The first coordinator then slides a
window of 30 days over it, with a reader beside it, and ends with `verify`. After each night it fetches the
machines' traces into DATA/logs, from the port that follows each node's own, and prints the table. That port
has no guard, so use a private network. The nodes run until they are stopped, and DATA/done marks the end.
After a crash, give that machine the same command.

    python -m benchmarks fleet night HOME LOGS 2 --label again    another run of a night, on those nodes
    python -m benchmarks fleet report LOGS --steps                the tables again, and those of `trace`
    python -m benchmarks fleet rehearse FOLDER --edges-each 1e6   all of it here, with nodes as processes

In a rehearsal every sampler sees the whole machine, so the shares of the cores' time mean nothing.
"""

import argparse
import json
import lzma
import os
import random
import subprocess
import sys
import threading
import time
import traceback
import urllib.request
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from datetime import date, timedelta
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import chain
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import psutil

from benchmarks import fleet_reader, phases, sampling, trace
from benchmarks.common import GRAPHQUILT, make_parser, print_table
from graphquilt.cluster import local, reports
from graphquilt.errors import GraphquiltError
from graphquilt.home import Home, Port
from graphquilt.home.description import Node
from graphquilt.home.setup import create_cluster
from graphquilt.inputs.files import SourceFile
from graphquilt.inputs.stored import Copy, Part, StoredFile, StoredGraphs
from graphquilt.runs.ledger import Ledger
from graphquilt.tools.synth import Recipe, lake, writing
from graphquilt.tools.synth.events import WINDOW_DAYS

LAKE = "store://lake"
SEED = 23
HUB_SHARE = 30e6 / 40e9
FIRST_NIGHT = date(2025, 12, 31)
TRACES = ("samples", "task-costs")
LEAST_MICROSECONDS = 1.25
"""Of a core, for an edge, if nothing but arithmetic and memory took time. See journal/the-fleets-table.md."""
LEAST_BYTES = 64
"""That must cross the network, for an edge."""


def graphquilt(*arguments: object) -> bytes:
    return subprocess.check_output([*GRAPHQUILT, *map(str, arguments)])


def run(options: argparse.Namespace) -> None:
    """Play this machine's part."""
    home, data = Home(options.home), options.data
    cluster = home.require_cluster()
    me, workers = cluster.node(options.name), cluster.having("worker")
    data.mkdir(parents=True, exist_ok=True)
    node = subprocess.Popen([*GRAPHQUILT, "node", "--home", home.path, "--name", me.name, "--data-dir", data])
    await_ready(home, me)
    if me in workers and not (data / "lake-stored").exists():
        # This process would keep the generator's memory.
        with ProcessPoolExecutor(1, get_context("spawn")) as apart:
            apart.submit(store_part, workers.index(me), options).result()
        (data / "lake-stored").touch()
    threading.Thread(target=sampling.sample_forever, args=[data / "samples.jsonl"], daemon=True).start()
    server = ThreadingHTTPServer((me.listen, me.port + len(Port)), partial(_Traces, data))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    if me == cluster.having("coordinator")[0]:
        try:
            run_nights(home, data / "logs", options)
        except Exception:
            traceback.print_exc()  # This machine goes on, so that a night can be repeated.
        (data / "done").touch()
    node.wait()


def run_nights(home: Home, logs: Path, options: argparse.Namespace) -> None:
    """A large night's table takes minutes, for which the fleet does not wait."""
    began = time.time()
    await_lake(home.require_cluster().nodes)
    print(f"The lake took {time.time() - began:.0f} s.\n", flush=True)
    spawn = get_context("spawn")
    with ProcessPoolExecutor(1, spawn) as apart, ProcessPoolExecutor(1, spawn, os.nice, (19,)) as printer:
        reader = apart.submit(read_lake, logs / "verified", options)
        try:
            folders = (trace_night(home, logs, number, options) for number in range(options.nights))
            printed = printer.map(partial(print_night, options=options), folders)
            began = time.time()
            said = graphquilt("verify", "--home", home.path).decode()
            seconds = time.time() - began
        finally:
            logs.mkdir(exist_ok=True)
            (logs / "verified").touch()
        list(printed)
        print(f"{said}That took {seconds:.0f} s.\n")
        print_table(reader.result())
        sys.stdout.flush()


def read_lake(done: Path, options: argparse.Namespace) -> list[dict[str, object]]:
    """Look up the shoppers of a day that every night's window has."""
    recipe = recipe_of(options)
    files = sorted(lake._files(recipe, 0), key=lambda it: it.name)
    rows = lake._draw(recipe, [files[-len(files) // 4]])[0][0]
    return fleet_reader.read_until(
        done, options.home, rows if options.integer_ids else lake._with_uuids(recipe, rows)
    )


def recipe_of(options: argparse.Namespace) -> Recipe:
    count = len(Home(options.home).require_cluster().having("worker"))
    return Recipe(edges=round(options.edges_each * count), seed=SEED, hub_share=HUB_SHARE)


def await_ready(home: Home, me: Node) -> None:
    """A ready worker has a leader, so nobody need add to the load of the members by polling them."""
    while not (report := reports.ask(home, [me]).get(me.name)) or report.waiting:
        time.sleep(2)


def await_lake(nodes: tuple[Node, ...]) -> None:
    """A machine serves its traces once its part is stored."""
    for node in nodes:
        while fetch(node, "samples", time.time()) is None:
            time.sleep(1)


def store_part(index: int, options: argparse.Namespace) -> None:
    """The lake stands still, with every day of every night, so that any version can read the same files."""
    home = Home(options.home)
    count = len(home.require_cluster().having("worker"))
    recipe = recipe_of(options)
    moments = (recipe.model_copy(update={"night": number}) for number in range(options.nights))
    files = sorted({file for moment in moments for file in lake._files(moment, 0)}, key=lambda it: it.name)
    own = sorted(lake._batches(files), key=lambda batch: sum(len(it.events) for it in batch))[index::count]

    def generate(copy: Copy) -> list[StoredFile]:
        def store(batch: list[lake.File]) -> list[StoredFile]:
            encoded = pool.submit(_encode, recipe, batch, has_uuids=not options.integer_ids).result()
            return copy([SourceFile.of_bytes(name, "edges", memoryview(data)) for name, data in encoded])

        threads = writing.worker_count(len(own), None)
        with writing.worker_pool(threads) as pool, ThreadPoolExecutor(threads) as uploads:
            return sorted(chain(*uploads.map(store, own)), key=lambda kept: kept.file.name)

    with closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
        while True:
            try:
                part = Part(index=index, of=count, origin=recipe.model_dump_json())
                return StoredGraphs(catalog, blobs).add_part(LAKE, part, generate)
            except GraphquiltError as error:
                print(f"storing the part again, since {error}", file=sys.stderr, flush=True)
                time.sleep(random.uniform(1, 5))


def _encode(recipe: Recipe, batch: list[lake.File], *, has_uuids: bool) -> list[tuple[str, bytes]]:
    tables = [lake._with_uuids(recipe, rows) if has_uuids else rows for rows in lake._draw(recipe, batch)[0]]
    return [(f"edges/{it.name}", bytes(writing.encode(rows))) for it, rows in zip(batch, tables, strict=True)]


class _Traces(BaseHTTPRequestHandler):
    """Answers /NAME/TIME with the lines of that trace from that time on."""

    def __init__(self, data: Path, *arguments: object) -> None:
        self._data = data
        super().__init__(*arguments)

    def do_GET(self) -> None:
        _, name, since = self.path.split("/")
        lines = trace.read_lines(self._data, name) if name in TRACES else ()
        text = "".join(json.dumps(line) + "\n" for line in lines if line["time"] >= float(since))
        self.send_response(200)
        self.end_headers()
        self.wfile.write(lzma.compress(text.encode(), preset=2))

    def log_message(self, *_: object) -> None:
        pass


def fetch(node: Node, name: str, since: float) -> bytes | None:
    url = f"http://{node.host}:{node.port + len(Port)}/{name}/{since}"
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with suppress(OSError), direct.open(url, timeout=20) as answer:
        return answer.read()
    return None


def night(options: argparse.Namespace) -> None:
    """Run one night, of which the first is 0, fetch its traces, and print its table."""
    print_night(trace_night(Home(options.home), options.logs, options.number, options), options)


def trace_night(home: Home, logs: Path, number: int, options: argparse.Namespace) -> Path:
    run_id, day = f"night-{number}{options.label}", FIRST_NIGHT + timedelta(number)
    flags = ["--run-id", run_id, "--date", day, "--window", f"{WINDOW_DAYS}d", *options.flags.split()]
    began = time.time()
    graphquilt("run", LAKE, "--home", home.path, *flags, *["--fresh"] * (number == 0))
    ended = time.time()
    status = json.loads(graphquilt("status", "--home", home.path, "--run", run_id, "--json"))
    with closing(home.catalog()) as catalog:
        ledger = Ledger(catalog)
        events = Counter(entry.kind for entry in ledger.history(ledger.run(run_id)))
    folder = logs / run_id

    def keep(node: Node) -> None:
        (folder / node.name).mkdir(parents=True, exist_ok=True)
        for name in TRACES:
            if data := fetch(node, name, began - 2):
                (folder / node.name / f"{name}.jsonl.xz").write_bytes(data)

    with ThreadPoolExecutor(64) as pool:
        list(pool.map(keep, home.require_cluster().nodes))
    slots = home.require_cluster().having("worker")[0].slots
    record = {"began": began, "ended": ended, "slots": slots, "events": events, "status": status}
    (folder / "night.json").write_text(json.dumps(record))
    return folder


def report(options: argparse.Namespace) -> None:
    """Print the table of each night that has been fetched."""
    for record in sorted(options.logs.glob("*/night.json")):
        print_night(record.parent, options)


def print_night(folder: Path, options: argparse.Namespace) -> None:
    record = json.loads((folder / "night.json").read_text())
    everyone = trace.read_machines(folder, folder.name)
    workers = [machine for machine in everyone if machine.attempts]
    print(f"## {folder.name}\n")
    print_table([{"": name, "figure": value} for name, value in summary(record, workers, options).items()])
    print_table(phases.table(workers, record["slots"]))
    print_table(use_of_machines(everyone, record))
    if options.steps:
        trace.report(workers, record["slots"])
    sys.stdout.flush()


def during(machine: trace.Machine, record: dict) -> list[trace.Line]:
    return [each for each in machine.samples if record["began"] - 1 <= each["time"] <= record["ended"]]


def bytes_sent(samples: list[trace.Line]) -> int:
    """Through the busiest device, since a tunnel's bytes pass through two."""
    return max(sum((Counter(each["sent"]) for each in samples), Counter()).values(), default=0)


def summary(record: dict, workers: list[trace.Machine], options: argparse.Namespace) -> dict[str, object]:
    status, seconds = record["status"], record["ended"] - record["began"]
    edges, cores = status["edges"], sum(machine.samples[0]["cores"] for machine in workers)
    attempts = [attempt for machine in workers for attempt in machine.attempts]
    spent = Counter[str]()
    for sample in (sample for machine in workers for sample in during(machine, record)):
        spent.update(trace.core_uses(sample))
    computing = sum(trace.uses(attempt)["computing"] for attempt in attempts)
    sending = sum(spent[use] for use in ("tasks", "stores", "kernel", "other programs")) - computing
    sent = sum(bytes_sent(during(machine, record)) for machine in workers)
    of_a_byte = (spent["kernel"] + spent["other programs"]) / sent if sent else 0
    by_cores = edges * (LEAST_MICROSECONDS / 1e6 + LEAST_BYTES * of_a_byte) / cores
    by_links = edges * LEAST_BYTES * 8 / 1e9 / options.gbits / len(workers)
    slow = np.percentile(list(phases.slowness(workers).values()), [0, 10, 90, 100])
    first, last = min(each["time"] for each in attempts), max(map(trace.end, attempts))
    return {
        "Size": f"{edges:,} edges and {status['nodes']:,} nodes, on {len(workers)} workers and {cores} cores",
        "Seconds": f"{seconds:.0f}: {first - record['began']:.1f} before the first task, "
        f"and {record['ended'] - last:.1f} after the last",
        "The limit": f"{max(by_cores, by_links):.1f} s: the greater of {by_cores:.1f} for the cores "
        f"({LEAST_MICROSECONDS} us an edge, and {LEAST_BYTES} bytes at the system's "
        f"{1e9 * of_a_byte:.0f} ns) and {by_links:.1f} for links of {options.gbits} Gbit/s",
        "This plan, with no wait": f"{(computing + sending) / cores:.0f} s: an edge took "
        f"{1e6 * computing / edges:.1f} us of computing, "
        f"and {1e6 * sending / edges:.1f} for {sent / edges:.0f} bytes",
        "A machine's CPU time over the median's": "least {:.2f}, 10% {:.2f}, 90% {:.2f}, most {:.2f}".format(
            *slow
        ),
        "Splits read": f"{status['splits_read']} of {status['splits']}",
        "Events": ", ".join(f"{count} {kind}" for kind, count in record["events"].items()),
        "Recall, digest": f"{(status['holdout'] or {}).get('recall')}, {status['digest'][:16]}",
    }


def use_of(machine: trace.Machine, record: dict) -> dict[str, float]:
    samples = during(machine, record) or machine.samples
    idle = sum(each["states"].get("idle", 0) for each in samples) / sum(each["seconds"] for each in samples)
    return {
        "busy cores": round(samples[0]["cores"] - idle, 2),
        "disk, GB": round(max(each["disk"] for each in samples) / 1000, 1),
        "free disk, GB": round(min(each["free disk"] for each in samples) / 1000, 1),
        "memory, GB": round(max(each["memory"] for each in samples) / 1000, 1),
        "sent, GB": round(bytes_sent(samples) / 1e9, 1),
    }


def use_of_machines(everyone: list[trace.Machine], record: dict) -> list[dict[str, object]]:
    uses = [use_of(machine, record) for machine in everyone if machine.attempts]
    rows: list[dict[str, object]] = [
        {"machine": f"workers: {name}"}
        | {what: round(pick([use[what] for use in uses]), 2) for what in uses[0]}
        for name, pick in (("least", min), ("median", np.median), ("most", max))
    ]
    return rows + [{"machine": each.name} | use_of(each, record) for each in everyone if not each.attempts]


def rehearse(options: argparse.Namespace) -> None:
    """Do it all on this machine."""
    home = Home(options.folder / "home")
    roles = [["catalog", "coordinator"]] * 3 + [["store", "worker"]] * options.workers
    ports = local.take_base_ports(4 * len(roles))
    ports = [port for port in ports if port + len(Port) in ports][::2]
    here = {"host": local.LOOPBACK, "listen": local.LOOPBACK, "slots": 1}
    nodes = [{"name": f"m{at}", "roles": own, "port": ports[at], **here} for at, own in enumerate(roles)]
    create_cluster(home, nodes)
    given = [f"--edges-each={options.edges_each}", f"--nights={options.nights}", f"--flags={options.flags}"]
    given += ["--integer-ids"] * options.integer_ids + ["--steps"] * options.steps
    with ExitStack() as stack:
        machines = []
        for name in (str(node["name"]) for node in nodes):
            command = [
                sys.executable,
                "-m",
                "benchmarks",
                "fleet",
                "run",
                home.path,
                name,
                options.folder / name,
            ]
            machines.append(stack.enter_context(subprocess.Popen([*command, *given], start_new_session=True)))
        stack.callback(_kill_descendants)
        while not (options.folder / "m0/done").exists():
            if any(machine.poll() is not None for machine in machines):
                sys.exit("a machine has ended")
            time.sleep(1)
    if len(list(options.folder.glob("m0/logs/*/night.json"))) < options.nights:
        sys.exit("a night has failed")


def _kill_descendants() -> None:
    """Each machine has a group of processes, and its node has another."""
    groups = set()
    for process in psutil.Process().children(recursive=True):
        with suppress(ProcessLookupError):
            groups.add(os.getpgid(process.pid))
    local.kill_groups(groups)


def main() -> None:
    arguments = {
        "home": {"type": Path},
        "name": {},
        "number": {"type": int},
        "data": {"type": Path},
        "logs": {"type": Path},
        "folder": {"type": Path},
        "--edges-each": {"type": float, "default": 6.7e6, "help": "in a window, for each worker"},
        "--nights": {"type": int, "default": 3, "choices": range(1, lake.COMPACTION_NIGHT + 1)},
        "--integer-ids": {"action": "store_true", "help": "in place of UUIDs, so that the lake is smaller"},
        "--workers": {"type": int, "default": 4},
        "--label": {"default": "", "help": "added to the runs' IDs, so that they can be repeated"},
        "--flags": {"default": "", "help": "for `graphquilt run`, as in --flags='--partitions 64'"},
        "--gbits": {"type": float, "default": 1, "help": "of each link, for the limit"},
        "--steps": {"action": "store_true", "help": "also account for each step"},
    }
    parser = make_parser(__doc__)
    commands = parser.add_subparsers(required=True)
    for action, names in [
        (run, "home name data --edges-each --nights --integer-ids --label --flags --gbits --steps"),
        (night, "home logs number --label --flags --gbits --steps"),
        (report, "logs --gbits --steps"),
        (rehearse, "folder --workers --edges-each --nights --integer-ids --flags --steps"),
    ]:
        command = commands.add_parser(action.__name__, help=action.__doc__)
        command.set_defaults(action=action)
        for name in names.split():
            command.add_argument(name, **arguments[name])
    options = parser.parse_args()
    options.action(options)
