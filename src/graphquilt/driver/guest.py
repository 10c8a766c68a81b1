"""What a driver does on someone else's Dask or Ray cluster, besides driving."""

import logging
import math
import time
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import ExitStack, closing, suppress
from functools import partial
from typing import TYPE_CHECKING, Final, TypeAlias

from graphquilt.driver.chores import REPAIR_SECONDS, Repairer
from graphquilt.driver.drains import Drains
from graphquilt.driver.election import Term
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.health import Health
from graphquilt.driver.loop import Jobs
from graphquilt.driver.parking import Parking
from graphquilt.driver.permits import Permits
from graphquilt.driver.requests import TaskFailure, read_outcome
from graphquilt.engines import LEAVING, STARTING, Call, Engine, Machine, Report
from graphquilt.engines.task_processes import TaskProcesses
from graphquilt.errors import GraphquiltError, UsageError
from graphquilt.home import Home
from graphquilt.home.guest import Invitation, guest_blobs, invite
from graphquilt.runs import keepers, retention
from graphquilt.runs.ledger import LEADER, Ledger, keepers_key
from graphquilt.runs.patience import patiently
from graphquilt.storage.blobs import Blobs

if TYPE_CHECKING:
    from distributed import Client


Scheduler: TypeAlias = "str | Client"

POLL_SECONDS: Final = 0.25
GATHER_SECONDS: Final = 10.0
"""Once one worker is ready, the others get this long. Latecomers keep no scratch of the early steps."""
PING_SECONDS: Final = 5.0
CONNECT_SECONDS: Final = 30.0
log = logging.getLogger(__name__)

LEFT_OUT_SECONDS: Final = 600.0
"""Then the link is tried again."""


class WithoutDeadLink:
    """Leaves one of a guest's only two workers out while they cannot reach each other's scratch.

    A third would be their relay. Without one, a task whose inputs lie on both can run on neither.

    An engine that passes everything on to another, but lists the worker that is left out as unfit.
    """

    def __init__(self, engine: Engine, clock: Callable[[], float] = time.monotonic) -> None:
        self._engine = engine
        self._clock = clock
        self._left_out = ("", Machine(), -math.inf)
        """The worker's name, how it was listed, and until when."""

    def machines(self) -> Mapping[str, Machine]:
        """The worker is back at once if it has restarted, the other has gone, or a third has come."""
        machines = self._engine.machines()
        name, listed, until = self._left_out
        if self._clock() >= until or machines.get(name) != listed or name not in _only_two(machines):
            return machines
        return {**machines, name: Machine(problem="the only other worker cannot reach its scratch")}

    def submit(self, calls: Sequence[Call], listener: Callable[[Report], None]) -> None:
        def listen(report: Report) -> None:
            if report.kind == "answered":
                self._note(report)
            listener(report)

        self._engine.submit(calls, listen)

    def cancel(self, call: int) -> None:
        self._engine.cancel(call)

    def close(self) -> None:
        self._engine.close()

    def _note(self, report: Report) -> None:
        """Each of two keeps all the scratch. So one that needs the other's has also missed its write."""
        machines = self.machines()
        pair = _only_two(machines)
        if report.machine not in pair:
            return
        [other] = pair - {report.machine}
        outcome = read_outcome(report)
        if isinstance(outcome, TaskFailure) and other in outcome.unreached:
            log.warning("%s cannot reach the scratch of %s, which is left out", report.machine, other)
            self._left_out = (other, machines[other], self._clock() + LEFT_OUT_SECONDS)


def _only_two(machines: Mapping[str, Machine]) -> set[str]:
    """The workers that keep scratch, or none unless there are just two."""
    keepers = {name for name, machine in machines.items() if machine.store_url}
    return keepers if len(keepers) == 2 else set()


class NotedFirst:
    """An engine that passes everything on to another, but lists a worker as starting until it is noted.

    So no scratch reaches a disk that the catalog does not know: see `keepers`.
    """

    def __init__(self, engine: Engine, ledger: Ledger, fence: int) -> None:
        self._engine = engine
        self._add = partial(keepers.add, ledger, keepers.turn_key(fence))
        self._noted: set[str] = set()
        self.submit, self.cancel, self.close = engine.submit, engine.cancel, engine.close

    def machines(self) -> Mapping[str, Machine]:
        return {
            name: Machine(slots=machine.slots, problem=STARTING, address=machine.address)
            if machine.marks and _keeper(name, machine) not in self._noted
            else machine
            for name, machine in self._engine.machines().items()
        }

    def note(self) -> None:
        if new := serving(self._engine) - self._noted:
            self._add(new)
            self._noted |= new


def join(
    scheduler: "Scheduler | None",
    home: Home,
    ledger: Ledger,
    own_blobs: Blobs,
    term: Term,
    turn: ExitStack,
    *,
    is_rejoining: bool = False,
) -> Fleet:
    """Invite the workers. All that is ours leaves them when the `turn` is closed.

    Dask's scheduler is waited for as workers are. Ray's head must answer, unless it has done so before.
    """
    patiently(partial(retention.free_old_directions, ledger, own_blobs, term.fence))
    spared = [run.space for run in patiently(ledger.queue)] if home.storage.is_reader else []
    invitation = patiently(partial(invite, home, spared))
    fence = {LEADER: term.fence}
    blobs = guest_blobs(invitation, here=None, catalog_identity=home.catalog_identity, fence=fence)
    turn.callback(blobs.close)
    noted = NotedFirst(_connect(scheduler, invitation, term, is_rejoining=is_rejoining), ledger, term.fence)
    engine = WithoutDeadLink(noted)
    fleet = Fleet(engine, ledger, blobs, Permits(home), term, Health(), parking=Parking(blobs))
    turn.callback(_leave, fleet, spared)
    turn.enter_context(closing(Jobs())).repeat(noted.note, POLL_SECONDS / 5)
    return fleet


def _keeper(name: str, machine: Machine) -> str:
    return keepers.keeper(name, machine.marks.partition(" ")[0])


def serving(engine: Engine) -> set[str]:
    """The workers that keep scratch now, as `keepers` knows them."""
    return {_keeper(name, machine) for name, machine in engine.machines().items() if machine.marks}


def _leave(fleet: Fleet, spared: Collection[str]) -> None:
    """While our term lasts, closing the engine removes all other scratch from the workers that hear of it."""
    machines = {name: machine for name, machine in fleet.engine.machines().items() if machine.marks}
    hearing: set[str] = set()
    try:
        with suppress(GraphquiltError):
            if fleet.term.alive and machines:
                fleet.note_stores()
                hearing = machines.keys() - fleet.blobs.unreachable(PING_SECONDS)
    finally:
        fleet.engine.close()
    with suppress(GraphquiltError):
        if hearing and fleet.term.alive:
            # A store ends as its worker is cleared.
            cleared = hearing.intersection(fleet.blobs.unreachable(PING_SECONDS))
            in_use = {machines[name].marks.split()[0] for name in machines.keys() - cleared}
            names = [
                keepers.keeper(name, mark)
                for name in cleared
                for mark in set(machines[name].marks.split()) - in_use
            ]
            keys = [keepers_key(run) for run in keepers.unfinished(fleet.ledger) if run.space not in spared]
            keys += [] if spared else keepers.turns_that_are_over(fleet.ledger, fleet.term.fence)
            keepers.strike_off(fleet.ledger, keys, names)


def look_after(fleet: Fleet, jobs: Jobs, say_once: Callable[[str], None]) -> None:
    """Follow the workers as they come and go, until the jobs are closed. Returns once they have gathered."""
    repairer = Repairer(fleet, lasting=list, passing=fleet.at_risk)
    seen: dict[str, str] = {}

    def note_stores() -> None:
        """The next worker may go within seconds, so the repair does not wait for its turn."""
        nonlocal seen
        starts = {name: machine.address for name, machine in fleet.stores.copy().items()}
        fleet.note_stores()
        if seen.items() - starts.items():
            repairer.store_starts = seen
            jobs.hasten(repairer.repair)
        seen = starts

    jobs.repeat(repairer.repair, REPAIR_SECONDS, share=0.5)
    jobs.repeat(note_stores, POLL_SECONDS)
    jobs.repeat(partial(_name_unfit_workers, fleet, say_once, set()), PING_SECONDS / 5)
    Drains(fleet).start(jobs)
    _wait_for_workers(fleet)
    _name_crowded_zone(fleet.engine.machines().values(), say_once)


def _name_crowded_zone(machines: Collection[Machine], say_once: Callable[[str], None]) -> None:
    zones = Counter(machine.zone for machine in machines if machine.store_url)
    for zone, size in zones.items():
        if zone and 0 < 2 * (others := zones.total() - size) < size:
            say_once(
                f"warning: {size} workers are in the zone {zone}, so the {others} other(s) must hold "
                "one copy of all scratch. Spread the workers evenly, or unset GRAPHQUILT_ZONE"
            )


def _name_unfit_workers(fleet: Fleet, say_once: Callable[[str], None], rested: set[str]) -> None:
    """On someone else's cluster, the user has no `cluster status` to ask."""
    machines = fleet.engine.machines()
    for name, machine in machines.items():
        problem = machine.problem
        if not problem and machine.code_version != fleet.code_version:
            problem = f"its code version is {machine.code_version}, and ours is {fleet.code_version}"
        if problem not in ("", LEAVING) and not machine.is_starting:
            say_once(f"warning: {name} cannot take part: {problem}")
    for name in fleet.blobs.unreachable(PING_SECONDS):
        there = fleet.engine.machines().get(name)
        if there and there.store_url and there == machines.get(name):
            say_once(
                f"warning: {name} serves scratch at {there.store_url}, which cannot be reached. "
                "Open that port to the other workers and the driver, or see `ports` under [scratch]"
            )
    for name, reason in fleet.health.failing().items():
        if name not in rested:
            rested.add(name)
            say_once(f"warning: {name} keeps failing, and is rested: {reason}")


def _wait_for_workers(fleet: Fleet) -> None:
    """Give those that are loading a little time. If there are none, the driver waits, and says so."""

    def wait_until(condition: Callable[[Collection[Machine]], bool]) -> None:
        give_up = time.monotonic() + GATHER_SECONDS
        while time.monotonic() < give_up and not condition(fleet.engine.machines().values()):
            fleet.check_term()
            time.sleep(POLL_SECONDS / 5)

    wait_until(lambda machines: any(machine.code_version for machine in machines))
    wait_until(lambda machines: not any(machine.is_starting for machine in machines))


def _connect(
    scheduler: "Scheduler | None", invitation: Invitation, term: Term, *, is_rejoining: bool
) -> Engine:
    assert scheduler
    setup = partial(TaskProcesses.as_guest, invitation.model_dump_json())
    if isinstance(scheduler, str) and scheduler.startswith("ray://"):
        try:
            import ray

            from graphquilt.engines.ray import RayEngine
            from graphquilt.engines.ray_process import RayProcess
        except ModuleNotFoundError as error:
            raise UsageError(f"{scheduler} needs Ray: pip install 'graphquilt[ray]'") from error
        # A connection that the calling program has made is its own to keep up.
        kind = RayEngine if ray.is_initialized() else partial(RayProcess, is_rejoining=is_rejoining)
        return kind(scheduler, setup, name=invitation.name, term=term)
    from graphquilt.engines.dask import DaskEngine

    engine = DaskEngine(scheduler, setup, name=invitation.name, term=term)
    engine.has_connected.wait(0 if is_rejoining else CONNECT_SECONDS)
    return engine
