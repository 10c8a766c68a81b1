"""Put a cluster under load, with or without faults of our own, and write down what everyone saw."""

import shutil
import time
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from tests.faults import deliveries, readers, references
from tests.faults.clients import EPISODES, Clients
from tests.faults.commands import Commands
from tests.faults.driver_nemesis import DriverNemesis
from tests.faults.history import Recording, local_attempts, local_elections, local_task_starts
from tests.faults.modes import Mode, installed
from tests.faults.nemesis import Fault, Nemesis
from tests.faults.repair import await_repair

HISTORY = "history.jsonl"
IN_PIECES = "[run]\nnodes_per_landmark = 1\ntask_memory_gib = 0.02\n"
"""Settings that give even a small graph several shards, and a frame that is made in pieces."""


@dataclass(frozen=True)
class Load:
    seed: int
    edges: float = 1.5e6
    partitions: int = 12
    episodes: tuple[str, ...] = EPISODES
    patience: float = 300
    """A run that takes more seconds than this has hung."""
    repair_seconds: float = 180
    settings: str = ""
    """The `graphquilt.toml` of a local cluster, and of its calm runs."""
    zones: int = 0
    """Those of a local cluster. Each has two stores."""
    counts_copies: bool = False
    """Whether a local cluster's disks are looked at all the while."""


@dataclass(frozen=True)
class Havoc:
    under_load: Iterable[Fault]
    when_idle: Iterable[Fault] = ()
    """Under load a damaged run is soon retired, which would hide a repair that never comes."""


def record_local(
    folder: Path, load: Load, havoc: Havoc, environment: Mapping[str, str], mode: Mode = "cluster"
) -> Path:
    """Only the cluster and its clients get `environment`. The calm runs that they must match do not."""
    with (
        _session(folder) as (recording, scratch),
        installed(mode, folder / "home", environment, load.seed, load.settings, load.zones) as commands,
        ThreadPoolExecutor(1) as pool,
    ):
        try:
            _configure(commands.home, load)
            started = pool.submit(commands.up)
            try:
                menu = _prepare(scratch, load, recording)
            finally:
                started.result()
            with _loaded(commands, recording, menu, scratch, load) as clients:
                kind = Nemesis if mode == "cluster" else DriverNemesis
                nemesis = kind(commands, recording, scratch, load.seed, load.repair_seconds)
                faults = pool.submit(nemesis.inflict, _while_runs_end(havoc.under_load, clients))
                clients.work_until(faults.done, load.episodes)
                faults.result()
                nemesis.inflict(havoc.when_idle)
        finally:
            commands.down()
            nodes, logs = commands.home / "nodes", commands.home / "logs"
            recording.add([*local_task_starts(nodes), *local_attempts(nodes), *local_elections(logs)])
            shutil.rmtree(nodes, ignore_errors=True)
    return recording.path


def record_remote(folder: Path, load: Load, home: Path, seconds: float) -> Path:
    """Any faults are somebody else's. The workers' records of task starts stay on their machines."""
    commands = Commands(home)
    with _session(folder) as (recording, scratch):
        menu = _prepare(scratch, load, recording)
        with _loaded(commands, recording, menu, scratch, load) as clients:
            print(f"reading and running from {time.time():.0f} for {seconds:.0f} s", flush=True)
            deadline = time.time() + seconds
            clients.work_until(lambda: time.time() > deadline, load.episodes)
    return recording.path


def _prepare(scratch: Path, load: Load, recording: Recording) -> references.Menu:
    calm = Commands(scratch / "calm")
    _configure(calm.home, load)
    return references.prepare(calm, load.seed, load.edges, load.partitions, recording, load.episodes)


def _configure(home: Path, load: Load) -> None:
    if load.settings:
        home.mkdir(exist_ok=True)
        (home / "graphquilt.toml").write_text(load.settings)


def _while_runs_end(faults: Iterable[Fault], clients: Clients) -> Iterator[Fault]:
    for fault in faults:
        if clients.stuck:
            return
        yield fault


@contextmanager
def _session(folder: Path) -> Iterator[tuple[Recording, Path]]:
    scratch = folder / "scratch"
    scratch.mkdir(parents=True)
    try:
        yield Recording(folder / HISTORY), scratch
    finally:
        shutil.rmtree(scratch)


@contextmanager
def _loaded(
    commands: Commands, recording: Recording, menu: references.Menu, scratch: Path, load: Load
) -> Iterator[Clients]:
    clients = deliveries.Deliveries(commands, recording, menu, scratch, load.seed, load.patience)
    clients.publish_once()
    with ExitStack() as stack:
        stack.enter_context(
            readers.Readers(commands, recording, menu.probes, scratch, clients.runs).reading(
                counts_copies=load.counts_copies
            )
        )
        if set(load.episodes) & set(deliveries.EPISODES):
            stack.enter_context(deliveries.watching(commands, recording, scratch / deliveries.PLACE))
        yield clients
    await_repair(commands, recording, load.repair_seconds)
    for run in [None, *clients.runs]:
        readers.status(commands, recording, run)
