"""What do crashes, silent machines, a stuttering store and the leader's death cost a night of a lake?

    python -m benchmarks crashes FOLDER calm kill silent off stutter kill-leader silent-leader new
    python -m benchmarks crashes FOLDER --workers 32 calm kill:5 silent:5

A cluster of our own runs on this machine, and repeats one continued night under each of the named scenes.
A number says how many machines are struck, at even shares of the night's tasks. The FOLDER can be used again.

kill, kill-leader      the machine's processes are killed, and it starts again at once with its disk
silent, silent-leader  they stand still until the night is over, as after a power cut
stutter                one machine's store runs for only a tenth of each second
off                    that machine is down all night, which is what the others should be compared with
new                    every worker has just started, and has lost its cache, as it has in all later scenes
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing
from itertools import pairwise
from pathlib import Path

import psutil

from benchmarks.common import GRAPHQUILT, make_parser, print_table
from graphquilt.cluster import local, processes
from graphquilt.driver import election
from graphquilt.home import Home
from graphquilt.home.setup import create_cluster

LOOK_SECONDS = 0.05
STUTTER_SECONDS = (0.9, 0.1)
PATIENCE_SECONDS = 300


def graphquilt(*arguments: object) -> bytes:
    return subprocess.check_output([*GRAPHQUILT, *map(str, arguments)], stderr=subprocess.DEVNULL)


def describe(workers: int) -> list[dict[str, object]]:
    """The leader's machine has a member of the catalog too."""
    nodes = [{"name": f"c{n}", "roles": ["catalog", *["coordinator"] * (n < 3)]} for n in range(4)]
    nodes += [{"name": f"m{n}", "roles": ["store", "worker"], "slots": 1} for n in range(workers)]
    here = {"host": local.LOOPBACK, "listen": local.LOOPBACK}
    ports = local.take_base_ports(len(nodes))
    return [node | here | {"port": port} for node, port in zip(nodes, ports, strict=True)]


class Night:
    def __init__(self, home: Home, lake: Path, usual_tasks: int) -> None:
        self._home = home
        self._lake = lake
        self._usual_tasks = usual_tasks
        self._id = f"night-{time.time_ns()}"
        self._workers = [node.name for node in home.require_cluster().having("worker")]
        self._undo = ExitStack()
        self._struck = 0

    def measure(self, scene: str) -> dict[str, object]:
        kind, _, number = scene.partition(":")
        count = 0 if kind in ("calm", "off", "new", "stutter") else int(number or 1)
        trouble = self._stutter() if kind == "stutter" else self._strike(kind, count)
        if kind == "off":
            self._kill(self._workers[-1])
        if kind == "new":
            self._renew_workers()
        command = [*GRAPHQUILT, "run", self._lake, "--home", self._home.path, "--run-id", self._id]
        with self._undo, subprocess.Popen([*command, "--no-promote"], stdout=sys.stderr) as run:
            give_up = time.time() + PATIENCE_SECONDS
            try:
                while run.poll() is None and time.time() < give_up:
                    next(trouble, None)
                    time.sleep(LOOK_SECONDS)
            finally:
                run.kill()
            ended = time.time()
        if run.returncode or self._struck < count:
            sys.exit(f"{scene}: the night exited {run.returncode}, after {self._struck} of {count} faults")
        local.up(self._home)
        status = json.loads(graphquilt("status", "--home", self._home.path, "--run", self._id, "--json"))
        starts = sorted((each["time"], each["step"]) for each in map(json.loads, self._starts()))
        gaps = sorted(((then - at, step) for (at, _), (then, step) in pairwise(starts)), reverse=True)
        said = (line for log in self._home.path.glob("logs/c*.log") for line in log.read_text().splitlines())
        return {
            "scene": scene,
            "seconds": round(ended - starts[0][0], 1),
            "no task began for": ", ".join(f"{gap:.1f} s before {step}" for gap, step in gaps[:3]),
            "attempts": len(starts),
            "CPU s": round(sum(step["cpu_seconds"] for step in status["steps"])),
            "alarms": sum(self._id in line and "machines are quiet" in line for line in said),
            "digest": status["digest"][:8],
        }

    def _starts(self) -> list[str]:
        logs = (self._home.data_dir(name) / "task-starts.jsonl" for name in self._workers)
        lines = (line for log in logs if log.exists() for line in log.read_text().splitlines())
        return [line for line in lines if self._id in line]

    def _group(self, name: str) -> int:
        group = processes.supervisor_pid(self._home, name)
        assert group
        return group

    def _kill(self, name: str) -> None:
        local.kill_groups({self._group(name)})

    def _strike(self, kind: str, count: int) -> Iterator[None]:
        for number in range(count):
            while len(self._starts()) < self._usual_tasks * (number + 0.5) / count:
                yield
            name = self._workers[-1 - 3 * number % len(self._workers)]
            if kind.endswith("-leader"):
                with closing(self._home.catalog()) as catalog:
                    name = election.leader(catalog).name
            if kind.startswith("kill"):
                self._kill(name)
                local.start(self._home, name)
            else:
                os.killpg(self._group(name), signal.SIGSTOP)
                self._undo.callback(self._kill, name)
            self._struck += 1

    def _stutter(self) -> Iterator[None]:
        family = psutil.Process(self._group(self._workers[-1])).children(recursive=True)
        store = [each for each in family if "store" in each.cmdline()]
        for each in store:
            self._undo.callback(each.resume)
        while True:
            for act, seconds in zip(("suspend", "resume"), STUTTER_SECONDS, strict=True):
                for each in store:
                    getattr(each, act)()
                until = time.time() + seconds
                while time.time() < until:
                    yield

    def _renew_workers(self) -> None:
        local.kill_groups(set(map(self._group, self._workers)))
        for name in self._workers:
            for space in (self._home.data_dir(name) / "store").glob("run-*.*"):
                shutil.rmtree(space)
        local.up(self._home)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("scenes", nargs="*")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--edges-each", type=float, default=1e6, help="for each worker")
    parser.add_argument("--seed", type=int, default=0, help="seeds the lake")
    options = parser.parse_intermixed_args()

    home, lake, usual = Home(options.folder / "home"), options.folder / "lake", options.folder / "tasks"
    if not usual.exists():
        home.path.mkdir(parents=True)
        partitions = 1 << (4 * options.workers).bit_length() - 1
        memory = 1.5 * 200 * options.edges_each * options.workers / partitions / 2**30
        settings = f"keep_runs = 1\n[run]\npartitions = {partitions}\ntask_memory_gib = {memory}\n"
        (home.path / "graphquilt.toml").write_text(settings)
        create_cluster(home, describe(options.workers))
    rows = []
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The nodes would outlive us.
    try:
        local.up(home)
        if not usual.exists():
            edges = options.edges_each * options.workers
            synth = ["synth", lake, "--lake", "--edges", edges, "--seed", options.seed, "--hub-share", 0.001]
            graphquilt(*synth)
            graphquilt("run", lake, "--home", home.path)
            graphquilt(*synth, "--night", 1)
            usual.write_text(str(Night(home, lake, 0).measure("calm")["attempts"]))
        for scene in options.scenes:
            rows.append(Night(home, lake, int(usual.read_text())).measure(scene))
    finally:
        if rows:
            print_table(rows)
        local.down(home)
    if len({row["digest"] for row in rows}) > 1:
        sys.exit("the nights gave different vectors")
