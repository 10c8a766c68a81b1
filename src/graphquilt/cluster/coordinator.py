"""The coordinator role: stand for election and, once elected, lead for as long as that goes well."""

import gc
import logging
import os
import random
import socket
import threading
import time
from contextlib import closing, suppress
from functools import partial
from typing import TYPE_CHECKING, Final, NoReturn

from prometheus_client import Gauge

from graphquilt.cluster import dask_setup, processes, reports
from graphquilt.cluster.failover import HEARTBEAT_SECONDS, Announcer, Failovers, Sentry, Standby
from graphquilt.cluster.handicaps import (
    LOSS_METRIC,
    METER_SECONDS,
    Handicaps,
    LossMeter,
    lossy_machines,
)
from graphquilt.cluster.leader import Leader
from graphquilt.cluster.reports import RoleState
from graphquilt.cluster.timekeeper import LOOK_SECONDS, Timekeeper
from graphquilt.driver import election
from graphquilt.driver.election import DeposedError, Term
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.health import Health
from graphquilt.driver.loop import Jobs
from graphquilt.driver.permits import Permits
from graphquilt.engines import count_reached
from graphquilt.engines.task_processes import TaskProcesses
from graphquilt.errors import UnavailableError
from graphquilt.hangs import IDLE_SECONDS, HangDetector, HungError
from graphquilt.home import Home, Node, Port
from graphquilt.home.credentials import Rank
from graphquilt.paths import PYTHON
from graphquilt.runs.ledger import LEADER, Ledger
from graphquilt.runs.pipeline_loader import load_pipeline
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.formats import fewest_copies
from graphquilt.upgrade import COMMAND, UpgradeNeededError, clusters

if TYPE_CHECKING:
    from graphquilt.engines.dask import DaskEngine


log = logging.getLogger(__name__)

LEASE_SECONDS: Final = 5
POLL_SECONDS: Final = 0.2
PING_SECONDS: Final = 5.0
COUNT_WORKERS_SECONDS: Final = 10.0
STORES_ASKED: Final = 8
WORKERS_ASKED: Final = 64
STAND_ASIDE_SECONDS: Final = 15.0
"""A leader that has stepped down for a standby stays out of elections for this long."""
GIVE_WAY_SECONDS: Final = 1.0
BLOCKED_SECONDS: Final = 600.0

LEADING = Gauge("graphquilt_leading", "1 while this coordinator is the leader.")
UNREACHABLE = Gauge("graphquilt_store_unreachable_seconds", "How long it has been out of reach.", ["store"])
_SCHEDULER_POLL_SECONDS: Final = 0.1
PROBE_SECONDS: Final = 2.0
LATELY_SECONDS: Final = 10.0
SILENT_SECONDS: Final = 60.0
"""A scheduler that greets no caller for this long is replaced. No worker would wait longer to join it."""


class Scheduler:
    """Keeps a coordinator's Dask scheduler running, and knows whether it answers.

    A standby's scheduler is running too, so that the workers can join it as soon as it is elected.
    """

    def __init__(self, home: Home, node: Node) -> None:
        self._home = home
        self._node = node
        self._answered_at: float | None = None
        self._has_started = threading.Event()
        self._workers = 0

    @property
    def answers(self) -> bool:
        return self._answered_at is not None and time.monotonic() - self._answered_at < LATELY_SECONDS

    def start(self) -> None:
        for job in (self._keep_running, self._keep_probing):
            threading.Thread(target=job, daemon=True).start()

    def note_workers(self, count: int) -> None:
        """While a fleet joins, our own call waits behind theirs. One that gains workers answers."""
        if count > self._workers:
            self._answered_at = time.monotonic()
        self._workers = count

    def await_start(self) -> None:
        """One that takes longer must not keep the cluster without a leader."""
        self._has_started.wait(LATELY_SECONDS)

    def _keep_running(self) -> None:
        node = self._node
        for _ in processes.attempts():
            if processes.is_taken(node.listen, node.port_of(Port.SCHEDULER)):
                os._exit(1)  # We must not lead without a scheduler. The supervisor will say what is wrong.
            self._answered_at = None
            started = time.monotonic()
            with processes.child(
                [*PYTHON, "-m", dask_setup.__name__, self._home.location, node.name]
            ) as child:
                hangs = HangDetector(child.pid)
                try:
                    while child.poll() is None:
                        hangs.look()
                        self._check_silence(started)
                        time.sleep(_SCHEDULER_POLL_SECONDS)
                except HungError as error:
                    child.kill()  # The log may be what blocks it, and would then block us.
                    log.warning("killing the scheduler", extra={"reason": str(error)})
            log.warning("the scheduler has stopped", extra={"exit_code": child.returncode})

    def _check_silence(self, started: float) -> None:
        """One that loops, or has no descriptors left, uses the processor as a sound one does."""
        answered_at = self._answered_at
        limit = SILENT_SECONDS if answered_at else IDLE_SECONDS  # A busy machine may be slow to load it.
        if time.monotonic() - (answered_at or started) > limit:
            raise HungError(f"answered nobody for {limit:g} s")

    def _keep_probing(self) -> None:
        tls = self._home.credentials.client_context()
        address = (self._node.host, self._node.port_of(Port.SCHEDULER))
        while True:
            with (
                suppress(OSError),
                socket.create_connection(address, timeout=SILENT_SECONDS) as plain,
                tls.wrap_socket(plain) as line,
            ):
                if line.recv(1):  # Dask speaks first.
                    self._answered_at = time.monotonic()
                    self._has_started.set()
            time.sleep(PROBE_SECONDS if self._has_started.is_set() else _SCHEDULER_POLL_SECONDS)


class _Candidacy:
    """A standby's engine is connected too. Once it is elected, it would wait behind all the workers.

    It reaches only those at its own scheduler, so it can disturb no other leader.
    """

    term: Term | None = None

    @property
    def alive(self) -> bool:
        return self.term is None or self.term.alive


def serve(home: Home, node: Node, state: RoleState) -> NoReturn:
    home.credentials.rank = Rank.INNER
    scheduler = Scheduler(home, node)
    scheduler.start()
    dask_setup.configure()
    from graphquilt.engines.dask import DaskEngine

    state.code_version = str(load_pipeline().CODE_VERSION)
    # Each object is searched for cycles once. A pass over all those of a run would take seconds.
    gc.freeze()
    gc.set_threshold(5_000, 2**30, 2**30)
    catalog = clusters.opened(home.clients.catalog(), home.location, is_coordinator=True)
    ledger = Ledger(catalog)
    blobs = home.blobs()
    Jobs().repeat(blobs.refresh, PING_SECONDS)
    Jobs().repeat(partial(_ping_stores, blobs, state), PING_SECONDS)
    address = node.url(Port.SCHEDULER, "tls")
    tls = dask_setup.mutual_tls(home.credentials)
    has_standby = len(home.require_cluster().having("coordinator")) > 1
    handicaps = Handicaps(len(home.require_cluster().having("worker")), partial(_count_workers_up, home))
    Jobs().repeat(handicaps.count_workers, COUNT_WORKERS_SECONDS)
    handicaps.own_loss.start()
    timekeeper = Timekeeper(ledger, home.data_dir(node.name) / "deadlines.json")
    Jobs().repeat(timekeeper.take_note, LOOK_SECONDS)
    sentry = Sentry(home)
    while True:
        candidacy = _Candidacy()
        scheduler.await_start()
        engine = DaskEngine(
            address,
            TaskProcesses.on_node,
            name=dask_setup.ENGINE_NAME,
            term=candidacy,
            security=tls,
            may_adapt=False,
        )
        while candidacy.term is None:
            with closing(Jobs()) as jobs:
                jobs.repeat(sentry.look, POLL_SECONDS)
                term, failovers = _win_election(
                    ledger, node.name, address, scheduler, state, handicaps, sentry
                )
            clusters.look_again(catalog)
            try:
                timekeeper.catch_up(term.fence)
                candidacy.term = term
            except UnavailableError:
                term.lease.release()
        blobs.refresh()  # The last leader may have used new stores a moment ago.
        health = Health(machines=len(home.require_cluster().having("worker")))
        for name in failovers.names[-1:]:  # If that machine is a worker too, its tasks will probably stall.
            health.strike(name, None, "it was relieved as the leader", time.monotonic())
        heartbeat = failovers.heartbeat_for(node.name, has_standby=has_standby)
        fleet = Fleet(engine, ledger, blobs, Permits(home), term, health, heartbeat)
        leader = Leader(home, fleet)
        with closing(Jobs()) as jobs:
            jobs.repeat(partial(_rest_lossy_machines, home, engine, health), METER_SECONDS)
            jobs.repeat(partial(_shun_silent_stores, state, health), POLL_SECONDS)
            _take_term(leader, fleet, failovers, scheduler, state, handicaps.own_loss)
        gc.collect()
        time.sleep(STAND_ASIDE_SECONDS if leader.stood_aside else 0)


def _take_term(
    leader: Leader,
    fleet: Fleet,
    failovers: Failovers,
    scheduler: Scheduler,
    state: RoleState,
    own_loss: LossMeter,
) -> None:
    """Lead until the term ends."""
    announcer = Announcer(fleet.ledger, fleet.term, fleet.heartbeat, failovers)

    def announce() -> None:
        unreachable = len(state.seconds_unreachable()) if leader.is_idle else 0
        fleet.heartbeat.is_cut_off = state.is_cut_off
        workers = count_reached(fleet.engine.machines())
        scheduler.note_workers(workers)
        loss = None if fleet.heartbeat.has_long_task and not leader.is_idle else own_loss.share
        announcer.announce(
            has_scheduler=scheduler.answers, unreachable=unreachable, workers=workers, loss=loss
        )

    def end_if_blocked() -> None:
        """A standby has long since taken over, if there is one. A new process can at least stand by."""
        if time.monotonic() - fleet.heartbeat.turned_at > BLOCKED_SECONDS:
            processes.end("the driver's thread is blocked")

    with closing(Jobs()) as jobs:
        jobs.repeat(announce, HEARTBEAT_SECONDS)
        jobs.repeat(end_if_blocked, HEARTBEAT_SECONDS)
        log.info("elected", extra={"fence": fleet.term.fence})
        with LEADING.track_inprogress(), suppress(DeposedError):
            leader.lead()
        fleet.term.lease.release()
        log.warning("stepping down")
        fleet.engine.close()


def _ping_stores(blobs: Blobs, state: RoleState) -> None:
    """`cluster status` warns of a coordinator that cannot reach stores which are up."""
    unreachable = blobs.unreachable(PING_SECONDS)
    state.note_unreachable(unreachable)
    reached = len(blobs.nodes) - len(unreachable)
    state.is_cut_off = bool(unreachable) and reached < max(fewest_copies(blobs.copies), len(unreachable))
    UNREACHABLE.clear()
    for store, seconds in state.seconds_unreachable().items():
        UNREACHABLE.labels(store).set(seconds)


def _shun_silent_stores(state: RoleState, health: Health) -> None:
    health.silent_stores = [] if state.is_cut_off else list(state.seconds_unreachable())


def _rest_lossy_machines(home: Home, engine: "DaskEngine", health: Health) -> None:
    """A store that is no worker has no heartbeats, so a few of those are asked each time."""
    stores = [node for node in home.require_cluster().having("store") if "worker" not in node.roles]
    answers = reports.ask(home, random.sample(stores, min(len(stores), STORES_ASKED)))
    shares = {name: report.loss for name, report in answers.items()} | engine.metric(LOSS_METRIC)
    health.note_lossy(lossy_machines(shares), time.monotonic())


def _count_workers_up(home: Home) -> int:
    """The workers that answer us, and that need nothing but a leader. In a large fleet it is an estimate."""
    workers = home.require_cluster().having("worker")
    asked = random.sample(workers, min(len(workers), WORKERS_ASKED))
    answers = reports.ask(home, asked).values()
    up = sum(report.waiting.get("worker") in (None, reports.NO_LEADER) for report in answers)
    return up * len(workers) // len(asked)


def _win_election(
    ledger: Ledger,
    name: str,
    address: str,
    scheduler: Scheduler,
    state: RoleState,
    handicaps: Handicaps | None = None,
    sentry: Sentry | None = None,
) -> tuple[Term, Failovers]:
    catalog = ledger.catalog
    standby = Standby(catalog, name, handicaps=handicaps)

    def must_go(leader: election.Leader) -> bool:
        # The supervisor runs one coordinator, so a leader with our name is an earlier process, now dead.
        # The standbys go first, or one that dies again and again would keep the lead.
        if leader.name == name:
            catalog.commit(expect={LEADER: leader.fence}, delete=[LEADER])
            time.sleep(GIVE_WAY_SECONDS)
            return False
        unreachable = len(state.seconds_unreachable())
        return scheduler.answers and (
            bool(sentry and sentry.has_seen_die(leader))
            or standby.relieves(leader, unreachable=unreachable, is_cut_off=state.is_cut_off)
        )

    while True:
        term = None
        try:
            term = election.campaign(catalog, name, address, seconds=LEASE_SECONDS, is_dead=must_go)
            state.waiting_for = None
            if term:
                return term, Failovers.read(catalog)
        except UpgradeNeededError:
            state.waiting_for = COMMAND
        except UnavailableError:
            state.waiting_for = "the election"
            if term:
                term.lease.release()
        time.sleep(POLL_SECONDS)
