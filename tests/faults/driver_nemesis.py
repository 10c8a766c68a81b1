"""Faults for the ways to run in which the client is the driver. Its role is called "leader" here too."""

import random
import signal
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psutil

from tests.bucket_proxy import BAD_WEATHER, Trouble
from tests.faults import mishaps, readers, spot
from tests.faults.commands import Commands
from tests.faults.history import TASK_STARTS, Json, Recording, task_starts
from tests.faults.modes import UNNEEDED, JobSystem, Mode
from tests.faults.nemesis import LEADER_ABSENCE, Fault, Nemesis, steps_started
from tests.faults.signals import kill, paused, processes, wait

DRIVER = {"leader": ("kill", "pause", "doze", "slow")}
"""A driver that is paused wakes once a second one has finished its run. One that dozes wakes before that."""
POOL = {"leader": (*DRIVER["leader"], "oversleep", "kill-tasks", "wipe", "rot")}
BUCKET = {"bucket": ("storm", "down")}
ENGINE = {
    "worker": ("kill", "replace", "pause", "slow", "empty", "wipe", "rot", "sick", "hang", "oversleep"),
    "all workers": ("replace",),
    "scheduler": ("kill", "pause"),
    "everything": ("kill",),
}
KINDS: dict[Mode, dict[str, tuple[str, ...]]] = {
    "folder": {**POOL},
    "bucket": {**POOL, **BUCKET},
    "dask": {**DRIVER, **BUCKET, **ENGINE},
    "ray": {**DRIVER, **BUCKET, **ENGINE},
}
WEATHER = {
    "storm": Trouble(delay=0.2, throttled=0.15, dropped=0.1, hung=0.01, late=0.01),
    "down": Trouble(throttled=1),
}


def draw(seed: int, mode: Mode, stages: Sequence[str | None]) -> Iterator[Fault]:
    """Runs are slow in bad weather, so most faults do not wait for a particular stage."""
    chance = random.Random(f"{mode} {seed}")
    stages = [*stages, *["any"] * 2 * len(stages)]
    deck = [(role, kind) for role, kinds in KINDS[mode].items() for kind in kinds]
    while True:
        for role, kind in chance.sample(deck, len(deck)):
            stage = None if kind == "oversleep" else chance.choice(stages)
            yield Fault(role, kind, stage, chance.choice([0.2, 1, 3, 8, 15]))


class DriverNemesis(Nemesis):
    def __init__(
        self, commands: Commands, recording: Recording, scratch: Path, seed: int, repair_seconds: float
    ) -> None:
        super().__init__(commands, recording, scratch, seed, repair_seconds)
        assert isinstance(commands, JobSystem)
        self._jobs = commands
        self._workers = self._workers or [{"data_dir": commands.home / "nodes" / "local"}]

    def inflict(self, faults: Iterable[Fault]) -> None:
        with ThreadPoolExecutor() as self._second_drivers:
            self._inflict(faults)

    def _inflict(self, faults: Iterable[Fault]) -> None:
        """Drivers come and go, so the victim is chosen only when the moment has come."""
        for fault in faults:
            if fault.kind == "oversleep":
                victims = self._await_training(fault.role)
            else:
                self._await_stage(fault.stage, seconds=mishaps.LONGEST_SECONDS)
                victims = self._choose(fault.role)
            op = "outage" if self._is_outage(fault) else "fault"
            names = [node["name"] for node in victims]
            with self._recording.call(op, role=fault.role, kind=fault.kind, nodes=names) as got:
                if fault.kind in ("sick", "hang"):
                    got.update(self._mishaps.strike(fault.kind, victims))
                elif fault.kind in spot.KINDS and self._jobs.machines:
                    self._jobs.machines.replaced.update(names)
                    got.update(self._take_back(fault, victims))
                else:
                    self._strike(fault, victims)
                self._jobs.up()
            if "error" in got:
                return

    def _is_outage(self, fault: Fault) -> bool:
        """When Ray's head dies, Ray ends every driver."""
        is_ray = self._jobs.machines is not None and self._jobs.machines.address.startswith("ray")
        loses_head = is_ray and (fault.role, fault.kind) == ("scheduler", "kill")
        return loses_head or fault.role == "everything" or fault.kind == "down"

    def _choose(self, role: str) -> list[Json]:
        if role == "bucket":
            return []
        if role != "leader":
            return super()._choose(role)
        found: list[Json] = []

        def find() -> list[Json]:
            leader = self._jobs.leader()
            found.extend(node for node in self._jobs.nodes() if node["name"] == leader)
            return found

        wait(find, mishaps.LONGEST_SECONDS)
        return found

    def _strike(self, fault: Fault, victims: list[Json]) -> None:
        if fault.role == "bucket":
            self._jobs.proxy.set_weather(WEATHER[fault.kind])
            time.sleep(fault.seconds)
            self._jobs.proxy.set_weather(BAD_WEATHER)
        elif fault.kind == "oversleep":
            self._oversleep(victims[0])
        elif fault.kind == "kill-tasks":
            _send(mishaps.task_processes(victims), signal.SIGKILL)
        elif fault.role == "leader" and fault.kind in ("pause", "doze"):
            self._pause_driver(fault, victims[0])
        elif fault.role == "leader" and fault.kind == "kill":
            kill(victims)
        else:
            if fault.kind == "replace" and self._jobs.machines:
                self._jobs.machines.replaced.update(node["name"] for node in victims)
            super()._strike(fault, victims)

    def _pause_driver(self, fault: Fault, driver: Json) -> None:
        with paused([driver]):
            second = self._second_drivers.submit(self._drive_again, driver)
            if fault.kind == "pause":
                second.result()
            else:
                wait(lambda: second.done() or self._has_leader(), LEADER_ABSENCE, pause=0.2)
                time.sleep(fault.seconds / 2)

    def _has_leader(self) -> bool:
        return self._jobs.leaders() not in ([], [UNNEEDED])

    def _drive_again(self, driver: Json) -> None:
        """The job system has given the driver up, and starts another, which is judged like any client."""
        sent = self._recording.clients[driver["arguments"][3]]
        with self._recording.call("run", **sent | {"doomed": False}) as got:
            code, _, errors = self._jobs.attempt(*driver["arguments"])
            got.update(exit=code, said=errors.rpartition("\n")[2])

    def _await_training(self, role: str) -> list[Json]:
        """The first machine to begin a partition. It is likely to have another in its queue."""
        logs = [Path(worker["data_dir"], TASK_STARTS) for worker in self._workers]
        seen = [log.stat().st_size if log.exists() else 0 for log in logs]
        trainers: list[Path] = []

        def find() -> list[Path]:
            for log, offset in zip(logs, seen, strict=True):
                if log.exists() and "train" in steps_started(log, offset):
                    trainers.append(log.parent)
            return trainers

        wait(find, mishaps.LONGEST_SECONDS, pause=0.005)
        if role == "leader":
            return self._choose(role)
        return [node for node in self._jobs.nodes() if node["data_dir"] == trainers[0]]

    def _oversleep(self, victim: Json) -> None:
        """A task process is sent a partition, and reads that request only when another has saved it.

        Any pause of a machine can do this, but chance would seldom find the moment.
        """
        sleepers = mishaps.task_processes([victim])
        others = [process for process in processes([victim]) if process not in sleepers]
        run = task_starts(victim["data_dir"])[-1].sent["run"]

        def is_trained() -> bool:
            status = readers.status(self._jobs, self._recording, run)
            if status.get("state") == "running":
                return all(partition["saved"] for partition in status["partitions"])
            return "state" in status

        try:
            _send(others, signal.SIGSTOP)
            wait(lambda: not mishaps.is_mid_task(victim, since=0), 10, pause=0.01)
            time.sleep(0.1)
            _send(sleepers, signal.SIGSTOP)
            _send(others, signal.SIGCONT)
            time.sleep(0.3)  # The engine hands the next call to a process that is asleep.
            _send(others, signal.SIGSTOP)
            if "leader" in victim["roles"]:
                self._second_drivers.submit(self._drive_again, victim)
            wait(is_trained, mishaps.LONGEST_SECONDS)
            _send(sleepers, signal.SIGCONT)
            time.sleep(2)  # Once awake, the engine would kill it.
        finally:
            _send(sleepers + others, signal.SIGCONT)


def _send(targets: list[psutil.Process], number: signal.Signals) -> None:
    for process in targets:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)
