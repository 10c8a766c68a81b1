"""Drives a run from the calling process: on this machine alone, or on someone else's Dask or Ray cluster."""

import os
import socket
import time
import zlib
from collections.abc import Callable, Collection
from contextlib import ExitStack, closing, suppress
from functools import cache, partial
from pathlib import Path
from typing import TYPE_CHECKING, Final, TypeAlias

import psutil

from graphquilt.cores import usable_cores
from graphquilt.driver import chores, election
from graphquilt.driver.blame import Health
from graphquilt.driver.chores import REPAIR_SECONDS, Repairer
from graphquilt.driver.driver import Driver
from graphquilt.driver.election import DeposedError, Term
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.loop import Jobs
from graphquilt.driver.permits import Permits
from graphquilt.engines import Engine, Machine
from graphquilt.engines.local import LocalEngine
from graphquilt.engines.task_processes import TaskProcesses, Workplace
from graphquilt.errors import UnavailableError, UsageError
from graphquilt.home import Home
from graphquilt.home.guest import Invitation, guest_blobs, invite
from graphquilt.runs import retention
from graphquilt.runs.exporting.exporter import end_due, in_this_process
from graphquilt.runs.exporting.records import Exports
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.patience import patiently
from graphquilt.runs.records import RunRecord
from graphquilt.storage.blobs import BlobRef, Blobs, is_scratch

if TYPE_CHECKING:
    from distributed import Client

Scheduler: TypeAlias = "str | Client"

LEASE_SECONDS: Final = 15
POLL_SECONDS: Final = 0.25
ROWS_PER_WORKER: Final = 50_000
"""With fewer rows than this for each, starting another task process costs more time than it saves."""
GATHER_SECONDS: Final = 10.0
"""Once one worker is ready, the others get this long. Latecomers keep no scratch of the early steps."""
PING_SECONDS: Final = 5.0
CONNECT_SECONDS: Final = 30.0


class Caller:
    """The process that submitted a run, and that drives it unless the home is a cluster of our own."""

    def __init__(
        self,
        home: Home,
        ledger: Ledger,
        blobs: Blobs,
        say: Callable[[str], None],
        *,
        scheduler: "Scheduler | None" = None,
        workers: int | None = None,
    ) -> None:
        """With no `scheduler`, the task processes start loading at once, while a snapshot is taken."""
        self._home = home
        self._ledger = ledger
        self._blobs = blobs
        self._say = say
        self._say_once = cache(say)
        self._scheduler = scheduler
        self._workers = workers or 0
        self._processes = None if scheduler else TaskProcesses(Workplace(name="local", home=home.location))
        self._turn = ExitStack()
        """Undoes all that belongs to this process's term."""
        self._fleet: Fleet | None = None
        self._rested: set[str] = set()

    def start_workers(self, run_id: str) -> None:
        """Have a scheduler's workers load graphquilt while we do, unless another process is using them."""
        term = None
        with suppress(UnavailableError):
            if self._scheduler and not self._ledger.stored(run_id):
                term = self._campaign()
        if term:
            self._fleet = self._begin_turn(term)

    def carry_out(self, run: RunRecord) -> None:
        """Return once the run and its export have ended, whether this process drove it or another did.

        Processes that share a home take turns, by the same election that a cluster uses.
        """
        rows = run.spec.snapshot.edge_rows + run.spec.snapshot.node_rows
        self._workers = self._workers or min(usable_cores(), max(2, rows // ROWS_PER_WORKER))
        while patiently(partial(self._has_work, run)):
            if not self._fleet and (term := patiently(self._campaign)):
                self._fleet = self._begin_turn(term)
            if not self._fleet:
                self._say_once("waiting for another `graphquilt run` on this home")
                time.sleep(POLL_SECONDS)
                continue
            try:
                with self._turn:
                    self._lead(run, self._fleet)
            except DeposedError:
                self._say("this process was paused or cut off, and lost its turn; it will wait for another")
            self._fleet = None

    def close(self) -> None:
        self._turn.close()
        if self._processes:
            self._processes.close()

    def _has_work(self, run: RunRecord) -> bool:
        return self._ledger.run(run.id).state == "running" or bool(Exports(self._ledger).due())

    def _campaign(self) -> Term | None:
        catalog = self._ledger.catalog
        name = f"{os.getpid()}@{_pid_namespace()}"
        return election.campaign(catalog, name, "", seconds=LEASE_SECONDS, is_dead=_has_exited)

    def _begin_turn(self, term: Term) -> Fleet:
        self._turn.callback(term.lease.release)
        blobs = self._blobs
        engine: Engine
        if self._processes:
            engine = LocalEngine(self._processes, self._workers)
        else:
            patiently(partial(retention.free_old_directions, self._ledger, self._blobs, term.fence))
            invitation = patiently(partial(invite, self._home))
            blobs = guest_blobs(invitation, here=None, catalog_identity=self._home.catalog_identity)
            self._turn.callback(blobs.close)
            engine = _connect(self._scheduler, invitation, term)
        self._turn.callback(engine.close)
        return Fleet(engine, self._ledger, blobs, Permits(self._home), term, Health())

    def _lead(self, run: RunRecord, fleet: Fleet) -> None:
        ledger = self._ledger
        fence = fleet.term.fence
        if self._scheduler:
            jobs = self._turn.enter_context(closing(Jobs()))
            jobs.repeat(lambda: self._name_unfit_workers(fleet), PING_SECONDS / 5)
            jobs.repeat(fleet.note_stores, PING_SECONDS / 2)
            _wait_for_workers(fleet)
        if (run := patiently(partial(ledger.run, run.id))).state == "running":
            patiently(partial(retention.make_room, ledger, fleet.blobs))
            self._drive(run, fleet)
        patiently(partial(retention.fail_abandoned, ledger, own_id=run.id))
        if patiently(Exports(ledger).due):
            perform_all = partial(chores.export, fleet) if self._scheduler else in_this_process(fleet.blobs)
            patiently(partial(end_due, ledger, fleet.blobs, perform_all, fence))
        try:
            retention.clean_up(
                ledger, fleet.blobs, fence, keep_runs=self._home.config.keep_runs, thorough=False
            )
        except UnavailableError as error:
            self._say(f"the next run will finish the cleaning up: {error}")

    def _drive(self, run: RunRecord, fleet: Fleet) -> None:
        driver = Driver(run, fleet)

        def scratch() -> list[BlobRef]:
            return [ref for ref in driver.stored() if is_scratch(ref.space)]

        with closing(Jobs()) as jobs:
            if self._scheduler:
                repairer = Repairer(fleet, lasting=lambda: [], passing=scratch)
                jobs.repeat(repairer.repair, REPAIR_SECONDS, share=0.5)
            driver.drive()

    def _name_unfit_workers(self, fleet: Fleet) -> None:
        """On someone else's cluster, the user has no `cluster status` to ask."""
        machines = fleet.engine.machines()
        for name, machine in machines.items():
            problem = machine.problem
            if not problem and machine.code_version != fleet.code_version:
                problem = f"its code version is {machine.code_version}, and ours is {fleet.code_version}"
            if problem and not machine.is_starting:
                self._say_once(f"warning: {name} cannot take part: {problem}")
        for name in fleet.blobs.unreachable(PING_SECONDS):
            there = fleet.engine.machines().get(name)
            if there and there.store_url and there == machines.get(name):
                self._say_once(
                    f"warning: {name} serves scratch at {there.store_url}, which cannot be reached. "
                    "Open that port to the other workers and the driver, or see `ports` under [scratch]"
                )
        for name, reason in fleet.health.failing().items():
            if name not in self._rested:
                self._rested.add(name)
                self._say(f"warning: {name} keeps failing, and is rested: {reason}")


def _wait_for_workers(fleet: Fleet) -> None:
    """Give those that are loading a little time. If there are none, the driver waits, and says so."""

    def wait_until(condition: Callable[[Collection[Machine]], bool]) -> None:
        give_up = time.monotonic() + GATHER_SECONDS
        while time.monotonic() < give_up and not condition(fleet.engine.machines().values()):
            fleet.check_term()
            time.sleep(POLL_SECONDS / 5)

    wait_until(lambda machines: any(machine.code_version for machine in machines))
    wait_until(lambda machines: not any(machine.is_starting for machine in machines))


def _connect(scheduler: "Scheduler | None", invitation: Invitation, term: Term) -> Engine:
    assert scheduler
    setup = partial(TaskProcesses.as_guest, invitation.model_dump_json())
    if isinstance(scheduler, str) and scheduler.startswith("ray://"):
        try:
            from graphquilt.engines.ray import RayEngine
        except ModuleNotFoundError as error:
            raise UsageError(f"{scheduler} needs Ray: pip install 'graphquilt[ray]'") from error
        # A copy of a home has the same catalog, and a leader of its own.
        name = f"graphquilt-{invitation.catalog}-{zlib.crc32(invitation.home.encode()):08x}"
        return RayEngine(scheduler, setup, name=name, term=term)
    from graphquilt.engines.dask import DaskEngine

    engine = DaskEngine(scheduler, setup, name=f"graphquilt-{invitation.catalog}", term=term)
    if not engine.has_connected.wait(CONNECT_SECONDS):
        problems = "".join(f": {machine.problem}" for machine in engine.machines().values())
        engine.close()
        raise UnavailableError(f"no Dask scheduler answers at {scheduler}{problems}")
    return engine


def _pid_namespace() -> str:
    """A name for the machine or the container in which our process ID means something.

    Two machines may have one host name, and the root namespace has the same number on all of them.
    """
    boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    namespace = Path("/proc/self/ns/pid").stat().st_ino
    return f"{socket.gethostname()}:{boot}:{namespace}"


def _has_exited(leader: election.Leader) -> bool:
    pid, _, namespace = leader.name.partition("@")
    try:
        return namespace == _pid_namespace() and psutil.Process(int(pid)).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True
