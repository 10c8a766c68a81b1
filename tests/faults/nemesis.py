"""Faults for a local cluster: one machine at a time, or all at once. A seed fixes their order and kind."""

import random
import re
import shutil
import time
from collections.abc import Iterable, Iterator
from contextlib import closing, suppress
from dataclasses import dataclass, replace
from pathlib import Path

import graphquilt
from graphquilt.home import Home
from graphquilt.runs.ledger import Ledger
from tests.faults import mishaps, readers, spot
from tests.faults.commands import Commands
from tests.faults.deliveries import PLACE
from tests.faults.history import TASK_COSTS, TASK_STARTS, Json, Recording, local_attempts, local_task_starts
from tests.faults.repair import await_repair
from tests.faults.signals import kill, paused, wait

PROCESS_FAULTS = ("kill", "pause", "slow")
DISK_FAULTS = ("empty", "old", "corrupt")
KINDS = {
    "worker": (*PROCESS_FAULTS, "empty"),
    "store": PROCESS_FAULTS + DISK_FAULTS,
    "catalog": PROCESS_FAULTS + DISK_FAULTS,
    "leader": PROCESS_FAULTS,
    "everything": ("kill",),
}
ZONES = ("zone", "leader's zone")
"""To `lose` one is to empty its disks, and to keep it away until a whole run has got through."""
STAGES = (None, None, "index", "frame", "train", "train", "stitch", "stitch", "publish")
SPOT_STAGES = ("index", "cut", "pack", "train", "stitch", "publish")
NIGHTLY_KINDS = {
    "worker": ("kill", "pause", "empty", "old", "corrupt", "wipe", "rot"),
    "store": ("kill", "empty"),
    "catalog": ("kill",),
    "leader": ("kill", "pause", "kill-mid-task"),
    "all workers": ("dead-links",),
    "everything": ("kill", "power-cut"),
}
"""`wipe` and `rot` empty and corrupt the scratch of a worker that goes on running. Scratch is not synced, so
a `power-cut` may tear both of its copies."""
NIGHTLY_STAGES = ("index", "frame", "train", "stitch", "publish", "export", "export", "mark", "mark")
"""`export` is once an export has claimed its place, and `mark` is between its first file and `_SUCCESS`."""
# Past the 30 seconds that a standby has, so that the old leader's return cannot hide a late one.
LEADER_ABSENCE = 40
MOST_TRIES = 10


@dataclass(frozen=True)
class Fault:
    role: str
    kind: str
    stage: str | None = None
    """Strike when a task of this stage starts, or of "any"."""
    seconds: float = 3


def draw(seed: int) -> Iterator[Fault]:
    """Every kind of fault, shuffled, again and again."""
    chance = random.Random(f"faults {seed}")
    deck = [(role, kind) for role, kinds in KINDS.items() for kind in kinds]
    deck += [("leader", "pause"), ("everything", "kill")]
    while True:
        for role, kind in chance.sample(deck, len(deck)):
            yield Fault(role, kind, chance.choice(STAGES), chance.choice([0.2, 1, 3, 8, 15]))


def draw_nightly(seed: int) -> Iterator[Fault]:
    """Faults that aim at local scratch, at a change of leader, at relays and at a run's export."""
    chance = random.Random(f"nightly {seed}")
    deck = [(role, kind) for role, kinds in NIGHTLY_KINDS.items() for kind in kinds]
    while True:
        for role, kind in chance.sample(deck, len(deck)):
            yield Fault(role, kind, chance.choice(NIGHTLY_STAGES), chance.choice([0.2, 1, 3, 8]))


def draw_zones(seed: int) -> Iterator[Fault]:
    """Faults of every machine in one zone."""
    chance = random.Random(f"zones {seed}")
    deck = [(role, kind) for role in ZONES for kind in ("kill", "pause", "empty", "lose")]
    while True:
        for role, kind in chance.sample(deck, len(deck)):
            yield Fault(role, kind, chance.choice(STAGES), chance.choice([0.2, 1, 3, 8, 15]))


def draw_spot(seed: int) -> Iterator[Fault]:
    """Workers that are taken back, with notice or without."""
    chance = random.Random(f"spot {seed}")
    deck = [(role, kind) for role in ("worker", "two workers") for kind in spot.KINDS]
    deck.append(("all workers", "reclaim"))
    while True:
        for role, kind in chance.sample(deck, len(deck)):
            yield Fault(role, kind, chance.choice(SPOT_STAGES), chance.choice([0.2, 1, 3]))


def draw_mishaps(seed: int) -> Iterator[Fault]:
    """A deck of its own, so that a seed still gives the crashes that it always gave."""
    chance = random.Random(f"mishaps {seed}")
    deck = [(role, kind) for role, kinds in mishaps.KINDS.items() for kind in kinds]
    while True:
        for role, kind in chance.sample(deck, len(deck)):
            yield Fault(role, kind, chance.choice(STAGES))


class Nemesis:
    def __init__(
        self, commands: Commands, recording: Recording, scratch: Path, seed: int, repair_seconds: float
    ) -> None:
        self._commands, self._recording, self._scratch = commands, recording, scratch
        self._repair_seconds = repair_seconds
        self._chance = random.Random(f"nemesis {seed}")
        self._mishaps = mishaps.Mishaps(commands, scratch)
        self._stages = {step["name"]: step["stage"] for step in commands.ask("status")["steps"]}
        self._workers = [node for node in commands.nodes() if "worker" in node["roles"]]

    def inflict(self, faults: Iterable[Fault]) -> None:
        for fault in faults:
            victims = self._choose(fault.role)
            if fault.kind == "old":
                self._back_up(victims[0])
            names = [node["name"] for node in victims]
            seen = {"only_there": self._published_only_on(names)} if fault.role in ZONES else {}
            self._await_stage(fault.stage)
            op = "outage" if fault.role in ("everything", "two stores") else "fault"
            with self._recording.call(op, role=fault.role, kind=fault.kind, nodes=names) as got:
                got.update(seen)
                if fault.kind == "lose":
                    self._strike(replace(fault, kind="empty", seconds=0), victims)
                    got["outlasted"] = self._mishaps.await_a_whole_run()
                elif fault.kind in mishaps.KINDS.get(fault.role, ()):
                    got.update(self._mishaps.strike(fault.kind, victims))
                elif fault.kind in spot.KINDS:
                    got.update(self._take_back(fault, victims))
                elif fault.kind == "dead-links":
                    got.update(self._mishaps.cut_links(victims, self._chance))
                else:
                    self._strike(fault, victims)
                self._commands.do("cluster", "up")
                # Two copies outlast one loss, so the next waits for the repair.
                harmed = fault.role in ("store", *ZONES) and fault.kind in (*DISK_FAULTS, "lose")
                repaired = not harmed or await_repair(self._commands, self._recording, self._repair_seconds)
            if "error" in got or not repaired:
                return

    def _published_only_on(self, names: list[str]) -> list[str]:
        """The blobs of the current run of which no other node has a file."""
        home = Home(self._commands.home)
        with closing(home.catalog()) as catalog, graphquilt.open(home.path) as run:
            ledger = Ledger(catalog)
            files = [f"store/{ref.space}/{ref.digest}" for ref in ledger.kept(ledger.run(run.id))]
            disks = [home.data_dir(node.name) for node in home.cluster.nodes if node.name not in names]
            return [file for file in files if not any((disk / file).exists() for disk in disks)]

    def _choose(self, role: str) -> list[Json]:
        if role in ZONES:
            [one] = self._choose("store" if role == "zone" else "leader")
            return [node for node in self._commands.nodes() if node["zone"] == one["zone"]]
        if role == "leader":
            wait(self._commands.leaders, LEADER_ABSENCE)
        nodes = self._commands.nodes()
        if role == "everything":
            return nodes
        if role in ("client", "neighbour"):
            return []
        if role == "all workers":
            return [node for node in nodes if "worker" in node["roles"]]
        if wanted := {"two workers": "worker", "two stores": "store"}.get(role):
            return self._chance.sample([node for node in nodes if wanted in node["roles"]], 2)
        if role == "leader":
            return [
                max((node for node in nodes if "coordinator" in node["roles"]), key=lambda n: n["leader"])
            ]
        return [self._chance.choice([node for node in nodes if role in node["roles"]])]

    def _await_stage(self, stage: str | None, seconds: float = 30) -> None:
        """A delay of up to half a second spreads the strikes over the stage's tasks and their receipts."""
        if stage in ("export", "mark"):
            self._await_export(stage)
            return
        logs = [Path(worker["data_dir"], TASK_STARTS) for worker in self._workers]
        seen = {log: log.stat().st_size if log.exists() else 0 for log in logs}
        delay = self._chance.uniform(0, 0.5 if stage else 4)

        def begun() -> bool:
            steps = (step for log in logs if log.exists() for step in steps_started(log, seen[log]))
            return any(stage in ("any", self._stages.get(step)) for step in steps)

        if stage:
            wait(begun, seconds)
        time.sleep(delay / 10 if stage == "publish" else delay)

    def _await_export(self, moment: str) -> None:
        def has_come() -> bool:
            found = (self._scratch / PLACE).glob("*/_EXPORT" if moment == "export" else "*/*.parquet")
            return any(not path.with_name("_SUCCESS").exists() for path in found)

        wait(has_come, 30, pause=0.001)

    def _take_back(self, fault: Fault, victims: list[Json]) -> Json:
        seen = spot.give_notice(victims) if fault.kind == "drain" else {}
        with suppress(ProcessLookupError):
            kill(victims)
        for victim in victims:
            self._spoil(victim, "empty")
        for run in list(self._recording.clients)[-1:]:  # The rules need to know how far it had got.
            readers.status(self._commands, self._recording, run)
        time.sleep(fault.seconds)
        return seen

    def _strike(self, fault: Fault, victims: list[Json]) -> None:
        if fault.kind == "kill-mid-task":
            self._mishaps.kill_leader_mid_task(victims[0], self._choose("all workers"))
            self._stay_away(fault, victims)
        elif fault.kind in ("wipe", "rot"):
            _spoil_scratch(victims[0], fault)
        elif fault.kind == "slow":
            deadline = time.time() + fault.seconds
            while time.time() < deadline:
                with paused(victims):
                    time.sleep(0.45)
                time.sleep(0.05)
        elif fault.kind == "outsleep":
            self._outsleep(victims[0], fault)
        elif fault.kind == "pause":
            with paused(victims):
                self._stay_away(fault, victims)
        else:
            kill(victims)
            if fault.kind in DISK_FAULTS:
                for victim in victims:
                    self._spoil(victim, fault.kind)
            elif fault.kind == "power-cut":
                _tear_scratch(victims, self._chance)
            self._stay_away(fault, victims)

    def _outsleep(self, leader: Json, fault: Fault) -> None:
        """Pause the leader in the middle of a run, and wake it only once that run has been seen to end.

        It may have much or little left to commit, so the run is looked at until it could have done so.
        """

        def running() -> list[str]:
            return [run["run_id"] for run in self._commands.ask("runs")["runs"] if run["state"] == "running"]

        def has_ended(run: str) -> bool:
            return readers.status(self._commands, self._recording, run).get("state") not in (None, "running")

        for _ in range(MOST_TRIES):
            with paused([leader]):
                if runs := running():
                    wait(lambda runs=runs: all(map(has_ended, runs)), mishaps.LONGEST_SECONDS)
                    break
            self._await_stage(fault.stage)
            [leader] = self._choose("leader")
        else:
            raise LookupError("no run was under way, so the fault cannot be inflicted")
        deadline = time.time() + fault.seconds
        while time.time() < deadline:
            for run in runs:
                has_ended(run)

    def _stay_away(self, fault: Fault, victims: list[Json]) -> None:
        if fault.role == "leader":
            wait(lambda: set(self._commands.leaders()) - {victims[0]["name"]}, LEADER_ABSENCE)
        time.sleep(fault.seconds)

    def _back_up(self, node: Json) -> None:
        """Once for each node, so that a later rollback goes further back."""
        if not (backup := self._scratch / f"backup-of-{node['name']}").exists():
            with paused([node]):
                shutil.copytree(node["data_dir"], backup)
            time.sleep(3)

    def _spoil(self, node: Json, kind: str) -> None:
        disk = Path(node["data_dir"])
        if kind == "corrupt":
            for path in sorted(filter(Path.is_file, disk.rglob("*"))):
                if path.name not in (TASK_STARTS, TASK_COSTS):
                    _rot(path, random.Random(path.name))
            return
        self._recording.add([*local_task_starts(disk), *local_attempts(disk)])
        shutil.rmtree(disk)
        if kind == "old":
            shutil.copytree(self._scratch / f"backup-of-{node['name']}", disk)


def steps_started(log: Path, offset: int) -> list[str]:
    """Only the end of the log is read, because a stage may be over before all of it could be parsed."""
    with log.open(errors="replace") as file:
        file.seek(offset)
        return re.findall(r'"step": "([^"]+)"', file.read())


def _spoil_scratch(node: Json, fault: Fault) -> None:
    """Delete or corrupt each blob soon after it is written, under the tasks that are reading it."""
    disk = Path(node["data_dir"])
    blobs = f"{node.get('scratch', 'store')}/*.scratch/*"
    deadline, seen = time.time() + fault.seconds, set[Path]()
    while time.time() < deadline:
        with suppress(FileNotFoundError):  # The run frees its scratch as it goes.
            for path in sorted(set(disk.glob(blobs)) - seen):
                seen.add(path)
                if fault.kind == "wipe":
                    path.unlink()
                else:
                    _rot(path, random.Random(path.name))
        time.sleep(0.01)


def _tear_scratch(nodes: list[Json], chance: random.Random) -> None:
    """Leave each copy be, lose it, or leave it empty or full of zeros, as a file system may."""
    for path in sorted(path for node in nodes for path in Path(node["data_dir"]).glob("store/*.scratch/*")):
        harm = chance.choice(["none", "lost", "empty", "zeros"])
        if harm == "lost":
            path.unlink()
        elif harm != "none":
            path.write_bytes(bytes(path.stat().st_size if harm == "zeros" else 0))


def _rot(path: Path, chance: random.Random) -> None:
    """Leave a file be, cut it short, or flip a bit in every few KiB of its first MiBs."""
    size, harm = path.stat().st_size, chance.choice(["none", "cut", "flip", "flip"])
    with path.open("r+b") as file:
        if harm == "cut":
            file.truncate(chance.randrange(min(size, 1 << 20) + 1))
        elif harm == "flip" and size:
            data = bytearray(file.read(4 << 20))
            for _ in range(len(data) // 4096 + 1):
                data[chance.randrange(len(data))] ^= 1 << chance.randrange(8)
            file.seek(0)
            file.write(data)
