"""Faults that leave a machine running: it is sick, upgraded, set to the wrong time, or has a strange catalog.

A cluster that merely waited for such a fault to end would pass any test that ends it after a few seconds.
So most of them last until a whole run has got through.
"""

import json
import os
import random
import resource
import shutil
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from pathlib import Path

import psutil

import graphquilt
from tests.faults import signals
from tests.faults.commands import CommandError, Commands
from tests.faults.history import CLOCK_STEP, TASK_COSTS, TASK_STARTS, Json, local_elections

KINDS = {
    "worker": ("sick", "hang", "upgrade", "clock-ahead", "clock-behind"),
    "two workers": ("hang",),
    "leader": ("upgrade", "clock-ahead", "clock-behind"),
    "store": ("clock-ahead",),
    "client": ("clock-ahead", "clock-behind"),
    "neighbour": ("foreign",),
    "everything": ("blank",),
}
LONGEST_SECONDS = 240
"""If no run gets through a fault in this time, the cluster has not coped."""
CATALOG_SECONDS = 15
"""Time enough for a strange catalog to elect a leader, and for that leader to sweep the stores."""
NAMING_SECONDS = 60
"""After a run has got through, for `cluster status` to name the worker that failed in it."""
NEIGHBOUR = "127.0.0.3"


def environment(folder: Path) -> dict[str, str]:
    """What the cluster and its clients need, so that `planted/` can reach into their processes."""
    path = [str(Path(__file__).with_name("planted")), *filter(None, [os.environ.get("PYTHONPATH")])]
    folders = {"STEPPED_CLOCKS": folder / "clocks", "DEAD_LINKS": folder / "dead-links"}
    return {"PYTHONPATH": os.pathsep.join(path)} | {name: str(path) for name, path in folders.items()}


class Mishaps:
    def __init__(self, commands: Commands, scratch: Path) -> None:
        self._commands, self._scratch = commands, scratch

    def strike(self, kind: str, victims: list[Json]) -> Json:
        """Returns what it saw. Any node that it leaves dead is restarted, sound, by the nemesis."""
        strikes: dict[str, Callable[[], Json]] = {
            "sick": lambda: self._sicken(victims[0]),
            "hang": lambda: self._hang(victims),
            "upgrade": lambda: self._upgrade(victims[0]),
            "clock-ahead": lambda: self._step_clock(victims, CLOCK_STEP),
            "clock-behind": lambda: self._step_clock(victims, -CLOCK_STEP),
            "blank": lambda: self._boot_without_catalog_disks(victims),
            "foreign": self._run_a_second_cluster,
        }
        return strikes[kind]()

    def cut_links(self, workers: list[Json], chance: random.Random) -> Json:
        """Each worker can reach only one of the three stores, so no partition is saved without a relay."""
        stores = [node["name"] for node in self._commands.nodes() if "store" in node["roles"]]
        links = [f"{worker['name']} {store}" for worker in workers for store in chance.sample(stores, 2)]
        (folder := Path(self._commands.environment["DEAD_LINKS"])).mkdir()
        try:
            for link in links:
                (folder / link).touch()
            return {"outlasted": self.await_a_whole_run(), "links": links}
        finally:
            shutil.rmtree(folder)

    def kill_leader_mid_task(self, leader: Json, workers: list[Json]) -> None:
        """A small graph's tasks end long before a standby takes over, unless one is stopped meanwhile."""
        logs, since = self._commands.home / "logs", time.time()
        elections = len(local_elections(logs))

        def strike(worker: Json) -> bool:
            with signals.paused([worker]):
                if not is_mid_task(worker, since):
                    return False
                signals.kill([leader])
                for process in set(signals.processes([worker])) - set(task_processes([worker])):
                    process.resume()
                signals.wait(lambda: len(local_elections(logs)) > elections, LONGEST_SECONDS, pause=0.1)
                time.sleep(0.3)
                return True

        def has_struck() -> bool:
            return any(strike(worker) for worker in workers if is_mid_task(worker, since))

        if not signals.wait(has_struck, LONGEST_SECONDS, pause=0.005):
            raise LookupError("no task was seen running, so the fault cannot be inflicted")

    def _sicken(self, worker: Json) -> Json:
        """The processes that have run tasks are killed, because they could live on the memory they have."""
        starve = _spreading([worker], _starve)
        starve()
        for process in sorted(task_processes([worker]), key=psutil.Process.create_time)[1:]:
            with suppress(psutil.NoSuchProcess):
                process.kill()

        def is_named() -> bool:
            starve()
            return self._is(worker["name"], "failing")

        outlasted = self.await_a_whole_run(meanwhile=starve)
        named = signals.wait(is_named, NAMING_SECONDS, pause=0.3)
        signals.kill([worker])
        return {"outlasted": outlasted, "named": named}

    def _hang(self, workers: list[Json]) -> Json:
        outlasted = self.await_a_whole_run(meanwhile=_spreading(workers, psutil.Process.suspend))
        signals.kill(workers)
        return {"outlasted": outlasted}

    def _upgrade(self, victim: Json) -> Json:
        """An upgrade that has reached one worker; or the standby alone, and then the leader restarts."""
        upgraded = victim
        if "coordinator" in victim["roles"]:
            coordinators = (node for node in self._commands.nodes() if "coordinator" in node["roles"])
            upgraded = next(node for node in coordinators if node["name"] != victim["name"])
        signals.kill([upgraded])
        with _running(self._commands, [upgraded["name"]], {"GRAPHQUILT_PIPELINE": "newer_version"}):
            signals.wait(lambda: self._is(upgraded["name"], "ready"), 60, pause=0.2)
            if upgraded is not victim:
                signals.wait(lambda: "running" in self._runs().values(), 30, pause=0.2)
                signals.kill([victim])
                signals.wait(lambda: self._is(upgraded["name"], "leader"), 15, pause=0.2)
                self._commands.do("cluster", "up")
            return {"outlasted": self.await_a_whole_run()}

    def _step_clock(self, victims: list[Json], seconds: int) -> Json:
        clocks = Path(self._commands.environment["STEPPED_CLOCKS"])
        clocks.mkdir(exist_ok=True)
        link = clocks / (victims[0]["name"] if victims else "client")
        link.symlink_to(str(seconds))
        try:
            return {"outlasted": self.await_a_whole_run()}
        finally:
            link.unlink()

    def _boot_without_catalog_disks(self, nodes: list[Json]) -> Json:
        """After a power cut, the catalog's machines start once without their volumes."""
        disks = {Path(n["data_dir"]): self._scratch / n["name"] for n in nodes if "catalog" in n["roles"]}
        with graphquilt.open(self._commands.home) as run:
            signals.kill(nodes)
            for disk, aside in disks.items():
                disk.rename(aside)
            with _running(self._commands, [node["name"] for node in nodes if node["roles"] != ["worker"]]):
                founded = signals.wait(self._commands.leaders, CATALOG_SECONDS, pause=0.5)
                time.sleep(CATALOG_SECONDS / 3 if founded else 0)
            for disk, aside in disks.items():
                shutil.rmtree(disk, ignore_errors=True)
                aside.rename(disk)
            self._commands.do("cluster", "up")
            return {"founded_unasked": founded, "damage": self._damage(run.id)}

    def _run_a_second_cluster(self) -> Json:
        """It has a catalog and coordinators of its own, but our credentials and our stores."""
        other = replace(self._commands, home=self._scratch / "neighbour")
        names = _copy_description(self._commands.home, other.home)
        with graphquilt.open(self._commands.home) as run:
            with _running(other, names):
                signals.wait(lambda: other.attempt("cluster", "found")[0] == 0, 90, pause=0.5)
                if not signals.wait(other.leaders, 90, pause=0.5):
                    raise TimeoutError("the second cluster never had a leader, so it tested nothing")
                time.sleep(CATALOG_SECONDS / 3)
            shutil.rmtree(other.home)
            return {"damage": self._damage(run.id)}

    def _damage(self, run: str) -> str | None:
        """The run is held by a reader, so our own retention cannot have taken anything of it."""
        code, output, errors = self._commands.attempt("verify", "--run", run)
        return None if code == 0 else (output + errors)[-300:]

    def await_a_whole_run(self, meanwhile: Callable[[], None] = lambda: None) -> bool:
        meanwhile()
        earlier = self._runs().keys()

        def got_through() -> bool:
            meanwhile()
            with suppress(CommandError):
                return any(s in ("published", "held") for r, s in self._runs().items() if r not in earlier)
            return False

        return signals.wait(got_through, LONGEST_SECONDS, pause=0.3)

    def _runs(self) -> dict[str, str]:
        return {run["run_id"]: run["state"] for run in self._commands.ask("runs")["runs"]}

    def _is(self, name: str, quality: str) -> bool:
        return any(node["name"] == name and node[quality] for node in self._commands.nodes())


def task_processes(workers: list[Json]) -> list[psutil.Process]:
    """Each worker's process that starts tasks, and those that it has forked."""
    found = []
    for process in signals.processes(workers):
        with suppress(psutil.NoSuchProcess):
            if "cluster.fork_server" in " ".join(process.cmdline()):
                found.append(process)
    return found


def is_mid_task(worker: Json, since: float) -> bool:
    """A worker of a local cluster has one slot, and notes the start of each attempt and then its cost."""
    starts, costs = (Path(worker["data_dir"], name) for name in (TASK_STARTS, TASK_COSTS))
    return costs.exists() and starts.stat().st_mtime > max(costs.stat().st_mtime, since)


def _spreading(workers: list[Json], afflict: Callable[[psutil.Process], None]) -> Callable[[], None]:
    """The workers still answer. It is the machine that is ill, so each call afflicts any new process too."""
    if not signals.wait(lambda: task_processes(workers), 30):
        raise LookupError("no task process was found, so the fault cannot be inflicted")

    def spread() -> None:
        for process in task_processes(workers):
            with suppress(psutil.NoSuchProcess):
                afflict(process)

    return spread


def _starve(process: psutil.Process) -> None:
    """It keeps the memory that it has, and gets no more."""
    process.rlimit(resource.RLIMIT_AS, (0, 0))


def _copy_description(home: Path, copy: Path) -> list[str]:
    """Moves all but the stores to another address, and returns the nodes that a leader needs."""
    shutil.copytree(home / "credentials", copy / "credentials")
    nodes = tomllib.loads((home / "cluster.toml").read_text())["nodes"]
    with (copy / "cluster.toml").open("w") as file:
        for node in nodes:
            moved = node if "store" in node["roles"] else node | {"host": NEIGHBOUR, "listen": NEIGHBOUR}
            file.writelines(["[[nodes]]\n", *(f"{key} = {json.dumps(v)}\n" for key, v in moved.items())])
    return [node["name"] for node in nodes if {"catalog", "coordinator"} & set(node["roles"])]


@contextmanager
def _running(commands: Commands, names: list[str], extra: Mapping[str, str] | None = None) -> Iterator[None]:
    """Starts the nodes as their machines would at boot, and kills them when the block ends."""
    (commands.home / "logs").mkdir(exist_ok=True)
    nodes: list[Json] = []
    with ExitStack() as stack:
        try:
            for name in names:
                process = subprocess.Popen(
                    commands.line("node", "--name", name),
                    env={**os.environ, **commands.environment, **(extra or {})},
                    stdout=stack.enter_context((commands.home / "logs" / f"{name}.log").open("a")),
                    stderr=subprocess.STDOUT,
                    start_new_session=True,
                )
                nodes.append({"pgid": stack.enter_context(process).pid})
            yield
        finally:
            signals.kill(nodes)
