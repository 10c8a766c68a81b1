"""How long do a lake's nights take when each machine's link is slow?

    python -m benchmarks links --edges 20e6 --machines 8
    python -m benchmarks links --python OLD/bin/python
    python -m benchmarks links --machines 16 --partitions 64 --slow 2.3 3.8

Each machine is a network namespace with a store and a worker, as in the runbook. `tc` holds its link to
`--mbit` for each slot, in both directions. The catalog and the client are not held. All of it lies inside one
more namespace, which no packet leaves. `sent` and `peak disk` are the machines' bytes for each edge.
`--slow` divides the links of the last machines, and the time for which their processes may run.

It runs a fresh night of `synth --lake`, and two more nights.
"""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path

import psutil

from benchmarks import trace
from benchmarks.common import make_parser, print_table
from benchmarks.meter import Meter
from benchmarks.traffic import enter_namespace
from graphquilt.storage.grouping import grouped

CATALOG = ["c0", "c1", "c2", "c3"]
RUNS = ("fresh", "first", "second")
PERIOD_SECONDS = 0.02


def call(*command: object) -> None:
    subprocess.run(list(map(str, command)), check=True, stdout=sys.stderr)


def start(stack: ExitStack, *command: object) -> subprocess.Popen[bytes]:
    words = list(map(str, command))
    process = stack.enter_context(subprocess.Popen(words, stderr=subprocess.DEVNULL, process_group=0))
    stack.callback(process.terminate)
    return process


def slow_down(stack: ExitStack, group: int, slowness: float) -> None:
    def stutter() -> None:
        while not over.wait(PERIOD_SECONDS / slowness):
            os.killpg(group, signal.SIGSTOP)
            time.sleep(PERIOD_SECONDS * (1 - 1 / slowness))
            os.killpg(group, signal.SIGCONT)

    over = threading.Event()
    (thread := threading.Thread(target=stutter)).start()
    stack.callback(thread.join)
    stack.callback(over.set)


def plug_in(stack: ExitStack, name: str, address: str) -> list[str]:
    """Make a machine, and return the prefix that runs a command on it."""
    namespace = Path(f"/proc/{start(stack, 'unshare', '--net', 'sleep', 'infinity').pid}/ns/net")
    while namespace.readlink() == Path("/proc/self/ns/net").readlink():
        time.sleep(0.01)
    on_it = ["nsenter", f"--net={namespace}"]
    call("ip", "link", "add", name, "type", "veth", "peer", "name", "eth0", "netns", namespace)
    call("ip", "link", "set", name, "master", "switch", "up")
    call(*on_it, "ip", "address", "add", f"{address}/24", "dev", "eth0")
    for device in ("lo", "eth0"):
        call(*on_it, "ip", "link", "set", device, "up")
    return on_it


def hold(name: str, on_it: list[str], mbit: int) -> None:
    if mbit:
        bucket = ["root", "tbf", "rate", f"{mbit}mbit", "burst", "256kb", "latency", "100ms"]
        call("tc", "qdisc", "add", "dev", name, *bucket)
        call(*on_it, "tc", "qdisc", "add", "dev", "eth0", *bucket)


def add_addresses(description: Path, addresses: dict[str, str]) -> None:
    def with_hosts(line: re.Match[str]) -> str:
        hosts = ",".join(addresses[name] for name in line[1].split(","))
        return f'{line[0]}\nhost = "{hosts}"'

    description.write_text(re.sub('name = "(.*)"', with_hosts, description.read_text()))


def sent_by(machines: list[str]) -> int:
    counters = psutil.net_io_counters(pernic=True)
    return sum(counters[name].bytes_recv for name in machines)


def timeline(attempts: list[trace.Line]) -> list[dict[str, object]]:
    """When each step ran, and for how many seconds its tasks computed, read and put, all told."""
    began = min(attempt["time"] for attempt in attempts)
    by_step = grouped((each["step"], each) for each in sorted(attempts, key=lambda each: each["time"]))
    return [
        {
            "step": step,
            "attempts": len(some),
            "from": round(some[0]["time"] - began, 1),
            "to": round(max(map(trace.end, some)) - began, 1),
            "CPU": round(sum(each["user"] + each["system"] for each in some), 1),
            **{use: round(sum(each[use][0] for each in some), 1) for use in ("reading", "putting")},
        }
        for step, some in by_step.items()
    ]


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--edges", default="20e6")
    parser.add_argument("--machines", type=int, default=8)
    parser.add_argument("--slots", type=int, default=1)
    parser.add_argument("--mbit", type=int, default=125, help="0 leaves the links as fast as they are")
    parser.add_argument("--slow", type=float, nargs="+", default=[], help="how many times as slow each is")
    parser.add_argument("--partitions", type=int, help="a power of two; there are as many shards")
    parser.add_argument("--runs", type=int, default=len(RUNS), help="stop after so many")
    parser.add_argument("--held-from", type=int, default=0, help="the links are fast for so many nights")
    parser.add_argument("--python", default=sys.executable, help="has the version to measure")
    parser.add_argument("--steps", action="store_true", help="say when each step of the last night ran")
    options = parser.parse_args()
    enter_namespace()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The machines must be ended too.
    call("ip", "link", "add", "switch", "up", "type", "bridge")
    call("ip", "address", "add", "10.88.0.1/24", "dev", "switch")

    graphquilt = [options.python, "-m", "graphquilt"]
    machines = [f"m{number}" for number in range(options.machines)]
    addresses = {name: f"10.88.0.{number}" for number, name in enumerate(CATALOG + machines, start=2)}
    rows = []
    with ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        home = f"--home={scratch / 'home'}"
        roles = {"catalog": CATALOG, "stores": machines, "workers": machines}
        hosts = (f"--{role}={','.join(names)}" for role, names in roles.items())
        call(*graphquilt, "cluster", "init", home, f"--slots={options.slots}", *hosts)
        add_addresses(scratch / "home/cluster.toml", addresses)
        if options.partitions:
            memory = 1.5 * 200 * float(options.edges) / options.partitions / 2**30
            settings = f"[run]\npartitions = {options.partitions}\ntask_memory_gib = {memory}\n"
            (scratch / "home/graphquilt.toml").write_text(settings)
        slow, groups, on = dict(zip(reversed(machines), options.slow, strict=False)), {}, {}
        for name, address in addresses.items():
            on[name] = plug_in(stack, name, address)
            node = "node", home, "--name", name, "--data-dir", scratch / name
            groups[name] = start(stack, *on[name], *graphquilt, *node).pid
        while subprocess.run(
            [*graphquilt, "cluster", "status", home], capture_output=True, check=False
        ).returncode:
            time.sleep(1)
        for name, slowness in slow.items():
            slow_down(stack, groups[name], slowness)

        for night, name in enumerate(RUNS[: options.runs]):
            moment = f"--edges={options.edges}", f"--night={night}"
            call(sys.executable, "-m", "graphquilt", "synth", scratch / "lake", "--lake", *moment)
            for machine in machines * (night == options.held_from):
                hold(machine, on[machine], round(options.mbit * options.slots / slow.get(machine, 1)))
            sent, began = sent_by(machines), time.perf_counter()
            meter = Meter(None, *(scratch / machine for machine in machines))
            meter.run(*graphquilt, "run", scratch / "lake", home, f"--run-id={name}")
            sent, seconds = sent_by(machines) - sent, time.perf_counter() - began
            status = json.loads(subprocess.check_output([*graphquilt, "status", home, "--json"]))
            cpu = sum(stage["cpu_seconds"] for stage in status["stages"])
            rows.append(
                {
                    "run": name,
                    "seconds": round(seconds, 1),
                    "CPU s": round(cpu),
                    "sent": round(sent / status["edges"]),
                    "peak disk": round(meter.peak_disk / status["edges"]),
                }
            )
            print(rows[-1], file=sys.stderr)
        if options.steps:
            logs = (trace.read_lines(scratch / machine, "task-costs") for machine in machines)
            print_table(timeline([line for log in logs for line in log if line["run"] == name]))
    print_table(rows)
