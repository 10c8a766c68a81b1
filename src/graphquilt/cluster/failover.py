"""A leader leads only while it makes progress. Otherwise a standby *relieves* it.

A lease shows only that one thread can reach the catalog. So the leader also writes the key `pulse`, but only
while its driver's `Heartbeat` beats and its scheduler answers. The standbys judge, because a leader that is
blocked, cut off or short of memory may be unable to judge itself. Fencing makes a wrong verdict safe.

A standby cannot tell a sick leader from an outage that would hold up any leader. So the key `failovers` lists
those that were relieved since the run last advanced, and they wait far longer before they try again. It also
adds up the time that was lost, so that the run still gives up after its hour.

`handicaps` judges the leaders that make progress, but too little.
"""

import logging
import math
import random
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import Final

import httpx

from graphquilt.cluster import reports
from graphquilt.cluster.handicaps import Handicaps
from graphquilt.driver.election import DeposedError, Leader, OrderedKey, Term
from graphquilt.driver.heartbeat import Heartbeat
from graphquilt.errors import UnavailableError, brief
from graphquilt.home import Home, Port
from graphquilt.runs.ledger import FAILOVERS, HEARTBEAT, LEADER, RELIEVED, Ledger
from graphquilt.settings import Frozen
from graphquilt.storage.catalog import ABSENT, Catalog, polling, value_of

log = logging.getLogger(__name__)

HEARTBEAT_SECONDS: Final = 3.0
RELIEVE_SECONDS: Final = 27.0
"""How long a standby waits for a heartbeat. A new leader needs only to reach one worker in that time."""
STUCK_SECONDS: Final = 20.0
"""A leader that knows what it lacks asks for failover sooner. No task is running, so none is lost."""
CUT_OFF_SECONDS: Final = 10.0
"""How long a standby that reaches the stores bears with a leader that says that it cannot."""
LOOK_AT_STORES_SECONDS: Final = 20.0
"""How old a leader's word on the stores may be. Those that start meanwhile are seen first by a standby."""
RELIEVE_AGAIN_SECONDS: Final = 300.0
"""How long it waits if it has itself been relieved since the last advance. Each second try doubles this."""
LONGEST_LOOK_SECONDS: Final = 2.0
"""Of a longer gap between a standby's looks, no more counts. The fault may be its own, or the catalog's."""
RECOVER_SECONDS: Final = 15.0
"""A standby's own commits must have passed for this long, in which a sound leader's recover too."""
SENTRY_SECONDS: Final = 1.2
_WITNESSES: Final = 16
_LARGE_KEY: Final = "-" * 2000
"""Deleting this stores nothing, and takes a full-sized packet."""
NAMED_SECONDS: Final = 3600
"""How long `cluster status` names a coordinator that was relieved."""
_ERROR_CHARACTERS: Final = 300


class _Beat(Frozen):
    fence: int = ABSENT
    age: float = 0
    """How old the beat was when it was written. The catalog may have taken no commits for a while."""
    error: str = ""
    """The leader's driver has stopped for this, and a standby need not wait."""
    is_stuck: bool = False
    """A standby that has not yet tried need not wait either."""
    unreachable: int = 0
    """How many stores an idle leader cannot reach. Under a run, that shows as a lack of progress."""
    is_cut_off: bool = False
    workers: int | None = None
    """How many workers it has reached."""
    loss: float | None = None
    """The share of its machine's segments that are sent again, unless a long task is running."""


class Failovers(Frozen):
    """All the failovers since a run last advanced."""

    names: tuple[str, ...] = ()
    erred: tuple[str, ...] = ()
    """Those of them whose drivers met an unexpected error."""
    seconds: float = 0
    fence: int = ABSENT
    """The term of the latest, so that none is counted twice."""

    @classmethod
    def read(cls, catalog: Catalog) -> "Failovers":
        return cls.model_validate_json(value_of(catalog, FAILOVERS, b"{}"))

    def heartbeat_for(self, name: str, *, has_standby: bool) -> Heartbeat:
        return Heartbeat(
            lost_seconds=self.seconds,
            failover_seconds=2 * RELIEVE_SECONDS if has_standby else 0,
            has_second_opinion=any(other != name for other in self.erred),
        )


class Sentry:
    """Sees that the leader's machine has died, sooner than its lease does, which etcd's own election renews.

    It must have answered earlier in this term, and others must answer now. So two coordinators that cannot
    reach each other do not take turns, and one that is cut off takes none.
    """

    def __init__(self, home: Home) -> None:
        self._home = home
        self._http = reports.client(home, SENTRY_SECONDS)
        self._watched: Leader | None = None
        self._answered: Leader | None = None
        self._dead: Leader | None = None

    def has_seen_die(self, leader: Leader) -> bool:
        self._watched = leader
        return leader == self._dead

    def look(self) -> None:
        """This may wait for the network, so it needs a thread of its own."""
        leader, nodes = self._watched, self._home.require_cluster().nodes
        for node in (node for node in nodes if leader and node.name == leader.name):
            with suppress(httpx.HTTPError, httpx.InvalidURL, UnicodeError):
                self._http.get(node.url(Port.SUPERVISOR) + reports.REPORT_PATH)
                self._answered, self._dead = leader, None
                return
            if leader == self._answered:
                asked = {node, *random.sample(nodes, min(len(nodes), _WITNESSES))}
                answers = reports.ask(self._home, list(asked))
                is_dead = node.name not in answers and 2 * len(answers) > len(asked)
                self._dead = leader if is_dead else None


class Standby:
    """Watches the leader's heartbeat."""

    def __init__(
        self,
        catalog: Catalog,
        name: str,
        clock: Callable[[], float] = time.monotonic,
        *,
        handicaps: Handicaps | None = None,
    ) -> None:
        self._handicaps = handicaps or Handicaps()
        self._catalog = catalog
        self._name = name
        self._clock = clock
        self._looked = clock()
        self._seen = (ABSENT, ABSENT)
        """The leader's fence and the revision of its heartbeat."""
        self._seconds = 0.0
        self._own_looks = deque[tuple[float, int, bool]]()
        """What we have lately found of the stores. The leader is compared with the worst of that."""
        self._tried_at = -math.inf
        self._failed_at = -math.inf
        """When we last tried a commit, and when one last failed."""

    def relieves(self, leader: Leader, *, unreachable: int, is_cut_off: bool = False) -> bool:
        """Look once more. If this leader should go, record that. We cannot reach so many stores ourselves."""
        with polling():  # A verdict is a commit, which expects what was seen.
            entry = self._catalog.get(HEARTBEAT)
        beat = _Beat.model_validate_json(entry.value) if entry else _Beat()
        if beat.fence != leader.fence:
            beat = _Beat()
        now = self._clock()
        passed = min(now - self._looked, LONGEST_LOOK_SECONDS)
        self._seconds += passed
        self._looked = now
        seen = (leader.fence, entry.revision if entry else ABSENT)
        self._own_looks.append((now, unreachable, is_cut_off))
        while self._own_looks[0][0] < now - LOOK_AT_STORES_SECONDS:
            self._own_looks.popleft()
        _, unreachable, is_cut_off = map(max, zip(*self._own_looks, strict=True))
        # An idle leader that reaches fewer stores than we do would leave their blobs unrepaired.
        # One that is cut off from them can finish no run, though its tasks may go on for a while.
        is_alone_cut_off = beat.is_cut_off and not is_cut_off
        is_well = not (beat.is_stuck or is_alone_cut_off) and beat.unreachable <= unreachable
        if seen[0] != self._seen[0]:
            self._seconds = 0
            self._handicaps.note_new_leader()
        elif seen != self._seen and is_well:
            self._seconds = min(self._seconds, beat.age)
        self._seen = seen
        if beat.workers is not None:
            self._handicaps.note_workers(beat.workers, passed)
        self._handicaps.note_loss(beat.loss, passed)
        if (handicap := self._handicaps.overdue()) and self._can_commit():
            if not self._record(leader, Failovers.read(self._catalog), handicap, has_erred=False):
                return False
            self._handicaps.note_failover()
            return True
        is_overdue = self._seconds > 2 * HEARTBEAT_SECONDS or beat.error or beat.is_stuck
        if not (is_overdue and self._can_commit()):
            return False
        first_patience = CUT_OFF_SECONDS if is_alone_cut_off else RELIEVE_SECONDS
        if self._seconds < first_patience and not (beat.error or beat.is_stuck):
            return False
        failovers = Failovers.read(self._catalog)
        has_tried = self._name in failovers.names
        repeats = len(failovers.names) + 1 - len({*failovers.names, leader.name})
        if failovers.names and not is_alone_cut_off:  # A second sick leader is less likely than an outage.
            first_patience *= 1.5
        patience = RELIEVE_AGAIN_SECONDS * 2**repeats if has_tried else first_patience
        is_asked = (beat.error and self._name not in failovers.erred) or (beat.is_stuck and not has_tried)
        if self._seconds < patience and not is_asked:
            return False
        reason = beat.error or ("cut off from the stores" if is_alone_cut_off else "no heartbeat")
        return self._record(leader, failovers, reason, has_erred=bool(beat.error))

    def _record(self, leader: Leader, failovers: Failovers, reason: str, *, has_erred: bool) -> bool:
        if failovers.fence == leader.fence:
            return True
        failovers = Failovers(
            names=(*failovers.names, leader.name),
            erred=(*failovers.erred, leader.name) if has_erred else failovers.erred,
            seconds=failovers.seconds + self._seconds,
            fence=leader.fence,
        )
        expect = {LEADER: leader.fence, HEARTBEAT: self._seen[1]}
        log.warning("relieving the leader", extra={"leader": leader.name, "reason": reason})
        return bool(
            self._catalog.commit(expect=expect, put={FAILOVERS: failovers.model_dump_json().encode()})
        )

    def _can_commit(self) -> bool:
        """If we cannot, the fault is the catalog's or our own, and we would do no better than the leader."""
        if (began := self._clock()) - self._tried_at >= HEARTBEAT_SECONDS:
            self._tried_at = began
            try:
                self._catalog.commit(expect={}, delete=[_LARGE_KEY])
            except UnavailableError:
                self._failed_at = self._looked = self._clock()
                self._seconds += min(self._failed_at - began, RECOVER_SECONDS)
        return self._clock() - self._failed_at >= RECOVER_SECONDS


class Announcer:
    """Shows a leader's heartbeat to the standbys, and ends its term once one of them has relieved it."""

    def __init__(self, ledger: Ledger, term: Term, heartbeat: Heartbeat, failovers: Failovers) -> None:
        self._ledger = ledger
        self._term = term
        self._heartbeat = heartbeat
        self._failovers = failovers
        self._key = OrderedKey(HEARTBEAT)
        self._began = time.monotonic()
        self._moved_at = self._began
        self._announced: tuple[float | None, str, bool, bool] = (None, "", False, False)

    def announce(
        self, *, has_scheduler: bool, unreachable: int, workers: int | None = None, loss: float | None = None
    ) -> None:
        heartbeat = self._heartbeat
        fence = self._term.fence
        now = time.monotonic()
        beat_at = heartbeat.beat_at if has_scheduler else self._announced[0]
        has_moved = beat_at != self._announced[0]
        has_waited = now - self._moved_at >= STUCK_SECONDS and now - self._began >= RELIEVE_SECONDS
        was_stuck = self._announced[2]
        knows_why = heartbeat.is_stuck or not has_scheduler
        is_stuck = not has_moved and (was_stuck or (knows_why and has_waited))
        news = (beat_at, heartbeat.error, is_stuck, heartbeat.is_cut_off)
        if is_stuck or now - self._moved_at > RELIEVE_SECONDS:
            self._failovers = (
                Failovers()
            )  # We are held up too, so it is an outage, and nobody is to be named.
        if news == self._announced or not (has_scheduler or heartbeat.error or is_stuck):
            is_leader = self._ledger.is_leader(fence)
        else:
            error = brief(heartbeat.error)[:_ERROR_CHARACTERS]
            age = heartbeat.quiet_seconds
            beat = _Beat(
                fence=fence,
                age=age,
                error=error,
                is_stuck=is_stuck,
                unreachable=unreachable,
                is_cut_off=heartbeat.is_cut_off,
                workers=workers,
                loss=loss,
            )
            has_advanced = heartbeat.has_advanced
            put = {HEARTBEAT: beat.model_dump_json().encode()}
            is_leader = False
            with suppress(DeposedError):
                self._key.commit(self._ledger, fence, put, delete=[FAILOVERS] if has_advanced else [])
                is_leader = True
            self._announced = news
            if has_moved:
                self._moved_at = now - age
            if is_leader and has_advanced:
                self._name_the_relieved()
        if not is_leader:
            self._term.lease.release()

    def _name_the_relieved(self) -> None:
        """If we got on where the last leader could not, its machine is probably at fault."""
        names = self._failovers.names
        self._failovers = Failovers()
        if names and names[-1] != self._term.name:
            catalog = self._ledger.catalog
            with suppress(UnavailableError):
                put = {RELIEVED: names[-1].encode()}
                catalog.commit(expect={LEADER: self._term.fence}, put=put, lease=catalog.grant(NAMED_SECONDS))
