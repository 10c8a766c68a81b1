"""Runs a node's etcd member once: decides how it may start, starts it, and watches it until it ends."""

import logging
import subprocess
import threading
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

from prometheus_client import Metric
from prometheus_client.parser import text_string_to_metric_families

from graphquilt.cluster import reports
from graphquilt.cluster.backup import Backup, Founding
from graphquilt.cluster.membership import copies, lost_voters
from graphquilt.cluster.membership.checkup import QUORUM, REPORT_SECONDS, Checkup
from graphquilt.cluster.membership.etcd import Admin, Identity, find_etcd, running_etcd
from graphquilt.cluster.membership.member_disk import SLOTS, Count, MemberDisk
from graphquilt.cluster.membership.starting import OTHERS, RESTORE, Age, Start, Starter
from graphquilt.cluster.membership.witnesses import Heartbeats
from graphquilt.cluster.reports import RoleState
from graphquilt.crashpoints import crash_point
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Node
from graphquilt.storage.durable import sync_folder
from graphquilt.storage.ownership import Epoch

log = logging.getLogger(__name__)

_ELECTION_SECONDS = 3.0
"""Two healthy members elect a leader within this time, so we wait this long before assuming they cannot."""
_TIMEOUT_SECONDS = 2.0
_POLL_SECONDS = 0.05
_ALARM_SECONDS = 5
_LISTENING_SECONDS = 5
"""Nobody can vouch for a new copy until it names its listeners. It serves though none can be reached."""
_COMPARISONS = 3
"""How often a new copy must differ from the others before we believe it. They may be compacting."""
_TAKE_BACK_SECONDS = 60

_CATCHING_UP = "its copy to catch up"
_WITNESSES = "its witnesses to hear of its new copy"
_AGREEMENT = f"the other members to agree, since one of their copies is damaged; see {RESTORE}"
_RESTORING = f"{RESTORE} to finish"
_ROOM = "room: its data fills the quota, so raise catalog_quota_mib"

Process = subprocess.Popen[bytes]


class Member:
    def __init__(self, home: Home, node: Node, folder: Path) -> None:
        find_etcd()
        self.disk = MemberDisk(folder, node.address)
        self._home = home
        self._node = node
        self._others = [member for member in home.require_cluster().having("catalog") if member != node]
        self._http = reports.client(home, _TIMEOUT_SECONDS)
        self._me = Admin(self._http, node)
        self._heartbeats: Heartbeats | None = None
        self._breaks_a_tie = False
        self._process: Process | None = None
        self._turn = threading.Lock()
        """It is held by whoever uses the disk."""
        self._halted_until = 0.0
        self.starts = 0
        self.founding: Founding | None = None
        """The epoch that it is to found at its next start."""
        self.starter = Starter(home, node, self.disk)
        self.state = RoleState()
        self.voters: list[str] = []

    def run(self) -> None:
        self.state.waiting_for = OTHERS
        try:
            while self._is_halted():
                self.state.waiting_for = _RESTORING
                time.sleep(_POLL_SECONDS)
            with self._turn:
                self.starts += 1
                self._start()
        except UnavailableError as error:
            log.warning("the catalog member will start again: %s", error)
        finally:
            self.state = RoleState()
            self.voters = []
            self._heartbeats = None

    def halt(self, seconds: float) -> None:
        """Stop etcd, and start none for this long."""
        self._halted_until = time.monotonic() + seconds
        if seconds and (etcd := self._process):
            etcd.kill()

    @contextmanager
    def at_rest(self) -> Iterator[None]:
        """Once it has been halted, this waits until its disk is unused, and keeps it so."""
        if not self._turn.acquire(timeout=_TAKE_BACK_SECONDS):
            raise UnavailableError(f"{self._node.name} does not stop")
        try:
            yield
        finally:
            self._turn.release()

    def confirm(self) -> None:
        """Return once this member has every commit, and its witnesses would notice if its disk lost one."""
        if (heartbeats := self._heartbeats) is None:
            raise UnavailableError(f"{self._node.name} does not vote")
        self._me.probe()  # A log says that an entry was committed only with the next one.
        heartbeats.confirm()

    def metrics(self) -> list[Metric]:
        try:
            text = self._me.metrics()
        except UnavailableError:
            return []
        return [family for family in text_string_to_metric_families(text) if "grpc" not in family.name]

    def _is_halted(self) -> bool:
        return time.monotonic() < self._halted_until

    def _start(self) -> None:
        began = time.monotonic()
        if founding := self.founding:
            self.founding = None
            return self._found(founding)
        if self._breaks_a_tie:
            self._breaks_a_tie = False
            if self.starter.decide()[0] is Start.RESUME:
                return self._resume()
        while not self._is_halted():
            if leader := self._leader():
                report = reports.ask(self._home, [leader.node]).get(leader.node.name)
                # Only a sealed leader is joined. Any other would return empty after a crash.
                if report and report.catalog_disk == "sound":
                    if objection := self.starter.objection_to_joining(report):
                        self.state.waiting_for = objection
                    elif self._learner_place_is_free(leader):
                        return self._rejoin(leader, report.catalog_epoch)
            else:
                start, self.state.waiting_for = self.starter.decide()
                if start is Start.FOUND:
                    names = [self._node.name, *(node.name for node in self._others)]
                    return self._found(Founding(epoch=Epoch.draw(1), members=names, backup=Backup()))
                if time.monotonic() - began > _ELECTION_SECONDS:
                    if start is Start.RESUME:
                        return self._resume()
                    if self.disk.state() != "sound" and (identities := self._stranded_voters()):
                        return self._take_back(identities)
            time.sleep(2 * _POLL_SECONDS)
        return None

    def _found(self, founding: Founding) -> None:
        """Start a new epoch with this member alone. The others join once its disk is sealed."""
        epoch = str(founding.epoch)
        log.info("founding an epoch of the catalog", extra={"epoch": epoch})
        self.state.waiting_for = _CATCHING_UP
        slot = min(SLOTS, key=lambda slot: slot == self.disk.slot())
        self.disk.begin(slot, epoch)
        founding.load(self._home, self._node, self.disk.folder, slot)
        crash_point("member-founded")
        self.disk.enter(epoch)
        self._seal(slot, 0)
        with self._etcd(slot, {}) as etcd:
            self._watch(etcd, slot)

    def _resume(self) -> None:
        """Start from our own disk, because the other members cannot form a quorum without us."""
        if (slot := self.disk.slot()) is None:
            return
        log.info("resuming the catalog member from its disk, since the others have no quorum")
        with self._etcd(slot, {}) as etcd:
            self._watch(etcd, slot)

    def _stranded_voters(self) -> list[Identity]:
        """A member that has just started shows an old list at first, so we look twice."""
        if identities := lost_voters.needing(self._node, self._home, self._http):
            time.sleep(_ELECTION_SECONDS)
            if identities == lost_voters.needing(self._node, self._home, self._http):
                return identities
        return []

    def _take_back(self, identities: list[Identity]) -> None:
        """Start empty under our old identity. `lost_voters` says when that is safe."""
        log.warning("half of the catalog's voters are lost, so this one takes its old place with no data")
        self.state.waiting_for = _CATCHING_UP
        (mine,) = (each for each in identities if self._is_mine(each) and not each.is_learner)
        slot = next(slot for slot, port in SLOTS.items() if self._node.url(port) == mine.peer_url)
        answers = reports.ask(self._home, self._others).values()
        if not (epoch := next((each.catalog_epoch for each in answers if each.catalog_disk == "sound"), "")):
            raise UnavailableError("the other voters have gone")
        if sealed := self.disk.slot():
            self.disk.keep(sealed)
        heartbeats = self._begin(slot, epoch)
        deadline = time.monotonic() + _TAKE_BACK_SECONDS
        with self._etcd(slot, {each.id: each.peer_url for each in identities if each != mine}) as etcd:
            for _ in _while_running(etcd):
                if time.monotonic() > deadline:
                    raise UnavailableError("the other voters did not take it back")
                with suppress(UnavailableError):
                    self._me.confirm()
                    break
            self._seal(slot, heartbeats)
            self._watch(etcd, slot)

    def _rejoin(self, leader: Admin, epoch: str) -> None:
        """Join a working catalog as a new member, and copy its data.

        The old identity is removed last, so that until then it can complete a quorum if another member fails.
        """
        log.info("joining the catalog as a new member", extra={"disk": self.disk.state()})
        self.state.waiting_for = _CATCHING_UP
        old = [identity for identity in leader.identities() if self._is_mine(identity)]
        taken = {identity.peer_url for identity in old}
        free = [slot for slot, port in SLOTS.items() if self._node.url(port) not in taken]
        if not free:
            raise UnavailableError("its last request to join was granted late")
        slot = min(free, key=lambda slot: slot == self.disk.slot())
        if self.disk.state() == "suspect" and self.starter.age() is not Age.OLD:
            self.disk.keep(self.disk.slot() or slot)  # It may be later than a catalog that went back.
        heartbeats = self._begin(slot, epoch)
        identities = leader.add_learner(self._node.url(SLOTS[slot]))
        crash_point("member-added")
        if not (new := next((each for each in identities if each.is_learner and self._is_mine(each)), None)):
            raise UnavailableError("another member has taken the learner's place")
        peers = {identity.id: identity.peer_url for identity in identities if identity != new}
        with self._etcd(slot, peers) as etcd:
            self._catch_up(etcd, leader)
            self._check_copy(etcd, leader, slot, may_fall_back=bool(old))
            crash_point("member-caught-up")
            for identity in old:
                leader.remove(identity)
            # etcd saves that an entry was committed only with the next one. `lost_voters` needs that.
            leader.probe()
            self._catch_up(etcd, leader)
            crash_point("member-removed")
            self._seal(slot, heartbeats)
            crash_point("member-sealed")
            self._promote(etcd, leader, new)
            self._watch(etcd, slot)

    def _begin(self, slot: str, epoch: str) -> int:
        """Returns the count of heartbeats that the new slot goes on from."""
        heartbeats = self.starter.highest_count(epoch)
        self.disk.enter(epoch)
        self.disk.begin(slot, epoch)
        return heartbeats

    def _catch_up(self, etcd: Process, leader: Admin) -> None:
        target = leader.status().committed
        for _ in _while_running(etcd):
            if not leader.status().is_leader:
                raise UnavailableError("the catalog's leader changed")
            with suppress(UnavailableError):
                if self._me.status().applied >= target:
                    return

    def _check_copy(self, etcd: Process, leader: Admin, slot: str, *, may_fall_back: bool) -> None:
        """A damaged copy of the leader's must not gain a second vote. Our old disk can say which is sound."""
        for comparisons, _ in enumerate(_while_running(etcd, pause=1), 1):
            found = copies.compare(self._http, self._node.url(SLOTS[slot]), leader.identities(), self._node)
            if found.bears_out(leader.node.name, is_its_copy=self.disk.came_as_a_whole(slot)):
                return
            if comparisons < _COMPARISONS:
                continue
            if found.has_a_majority(len(self._others) + 1):
                raise UnavailableError("its new copy differs from most others")
            if may_fall_back and self.disk.state() == "sound":
                self._breaks_a_tie = True
                raise UnavailableError("the other members' copies differ")
            self.state.waiting_for = _AGREEMENT

    def _promote(self, etcd: Process, leader: Admin, learner: Identity) -> None:
        for _ in _while_running(etcd):
            try:
                leader.promote(learner)
                return
            except UnavailableError as error:
                if "in sync with leader" not in str(error):
                    raise

    def _seal(self, slot: str, heartbeats: int) -> None:
        """The count goes on from the last disk's, or the witnesses would take this disk for an older one."""
        self.disk.record(slot, Count(heartbeats))
        self.disk.seal(slot)

    def _watch(self, etcd: Process, slot: str) -> None:
        with suppress(OSError):  # In a read-only home the token stays, but the witnesses stop its use.
            self._home.founding_token.unlink()
            sync_folder(self._home.path)

        def went_back() -> None:
            etcd.kill()
            log.error("this machine was resumed from a snapshot, so its catalog member must catch up")
            self.disk.condemn()

        heartbeats = self._heartbeats = Heartbeats(
            self._home.require_cluster(),
            self._node,
            self.disk,
            slot,
            self._http,
            went_back=went_back,
        )
        with heartbeats.beating(self._me):
            self._await_quorum(etcd)
            self._serve(etcd, heartbeats)

    def _await_quorum(self, etcd: Process) -> None:
        self.state.waiting_for = QUORUM
        began = time.monotonic()
        for _ in self._while_sound(etcd, _POLL_SECONDS):
            if self._is_a_learner():
                raise UnavailableError("it crashed just short of its promotion, and was resumed")
            with suppress(UnavailableError):
                self._me.confirm()
                return
            if time.monotonic() - began > REPORT_SECONDS:
                self._stop_if_alone()

    def _stop_if_alone(self) -> None:
        """An etcd that is left waiting would follow a member that is resumed from a snapshot."""
        try:
            has_leader = self._me.status().has_leader
        except UnavailableError:
            return  # The fault may be our own, and then we would not hear the others either.
        if not has_leader and self.starter.is_alone():
            raise UnavailableError("too few members are there for a quorum")

    def _serve(self, etcd: Process, heartbeats: Heartbeats) -> None:
        log.info("the catalog member has a quorum")
        quota = self._home.config.catalog_quota_mib << 20
        checkup = Checkup(self._home, self._node, self.disk, self._http)
        has_room = True
        for second, _ in enumerate(self._while_sound(etcd, pause=1)):
            if second % _ALARM_SECONDS == 0 or self.state.waiting_for:
                trouble = checkup.look() or _for_listeners(heartbeats.awaited)
                if second < _LISTENING_SECONDS and not heartbeats.has_listeners:
                    trouble = trouble or _WITNESSES
                if trouble == QUORUM:
                    self._stop_if_alone()
                self.voters = checkup.voters
                with suppress(UnavailableError):
                    has_room = self._me.make_room(quota)
                self.state.waiting_for = trouble or (None if has_room else _ROOM)
                with suppress(UnavailableError):
                    self.state.note_unreachable(self._me.unreachable_peers())

    def _while_sound(self, etcd: Process, pause: float) -> Iterator[None]:
        for _ in _while_running(etcd, pause):
            if self.disk.has_changed():
                raise UnavailableError("its disk was changed under it")
            yield

    def _is_a_learner(self) -> bool:
        """Whether both it and the leader say so. Its own disk may not yet know of its promotion."""
        with suppress(UnavailableError):
            if self._me.status().is_learner and (leader := self._leader()):
                return any(each.is_learner and self._is_mine(each) for each in leader.identities())
        return False

    def _leader(self) -> Admin | None:
        """The other member that leads a quorum, if there is one."""
        for node in self._others:
            admin = Admin(self._http, node)
            with suppress(UnavailableError):
                if admin.status().is_leader:
                    admin.confirm()
                    return admin
        return None

    def _learner_place_is_free(self, leader: Admin) -> bool:
        """etcd allows one learner at a time. This removes any learner that nobody is going to promote."""
        for learner in (identity for identity in leader.identities() if identity.is_learner):
            owners = [node for node in self._others if learner.peer_url in _peer_urls(node)]
            answers = reports.ask(self._home, owners).values()
            if any(report.waiting.get("catalog") == _CATCHING_UP for report in answers):
                return False
            # Its owner may have stopped catching up because it has just been promoted.
            if any(each.id == learner.id and each.is_learner for each in leader.identities()):
                leader.remove(learner)
        return True

    def _is_mine(self, identity: Identity) -> bool:
        return identity.node == self._node.name or identity.peer_url in _peer_urls(self._node)

    @contextmanager
    def _etcd(self, slot: str, peers: Mapping[str, str]) -> Iterator[Process]:
        with running_etcd(self._home, self._node, self.disk.folder, slot=slot, peers=peers) as etcd:
            self._process = etcd
            if self._is_halted():
                raise UnavailableError("it was halted for a restore")
            yield etcd


def _for_listeners(awaited: list[str]) -> str | None:
    if not (names := ", ".join(awaited)):
        return None
    return f"{names}, since no other was listening; {RESTORE} goes on without {names}"


def _peer_urls(node: Node) -> set[str]:
    return {node.url(port) for port in SLOTS.values()}


def _while_running(etcd: Process, pause: float = _POLL_SECONDS) -> Iterator[None]:
    while etcd.poll() is None:
        yield
        time.sleep(pause)
    raise UnavailableError(f"etcd ended with exit code {etcd.returncode}")
