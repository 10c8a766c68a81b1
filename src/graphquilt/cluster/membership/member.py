"""Runs a node's etcd member once: decides how it may start, starts it, and watches it until it ends."""

import logging
import secrets
import subprocess
import time
from collections.abc import Iterator, Mapping
from contextlib import AbstractContextManager, suppress
from pathlib import Path

from prometheus_client import Metric
from prometheus_client.parser import text_string_to_metric_families

from graphquilt.cluster import reports
from graphquilt.cluster.membership import copies, doubles, lost_voters, restarts
from graphquilt.cluster.membership.checkup import QUORUM, REPORT_SECONDS, Checkup
from graphquilt.cluster.membership.etcd import Admin, Identity, find_etcd, running_etcd
from graphquilt.cluster.membership.member_disk import SLOTS, Count, MemberDisk
from graphquilt.cluster.membership.moves import Moves
from graphquilt.cluster.membership.starting import ITS_OWN_CATALOG, OTHERS, Start, Starter
from graphquilt.cluster.membership.witnesses import Heartbeats
from graphquilt.cluster.reports import Log, RoleState
from graphquilt.crashpoints import crash_point
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Node
from graphquilt.storage.durable import sync_folder
from graphquilt.storage.etcd import FORMING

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
_ERA_KEY = "era"
"""It changes whenever the catalog goes on in doubt. A disk of another era may have what was lost then."""
_BY_A_COPY = "restored"
"""Every member keeps out one that was passed over in this way. After a mere doubt, its vote is worth more."""

_CATCHING_UP = "its copy to catch up"
_WITNESSES = "its witnesses to hear of its new copy"
_ADDRESSES = "the catalog to stop calling its members' former addresses"
_AGREEMENT = (
    "the other members to agree, since one of their copies is damaged; "
    "`graphquilt cluster resume` takes the leader's"
)
_ROOM = "room: its data fills the quota, so raise catalog_quota_mib"

Process = subprocess.Popen[bytes]


class Member:
    def __init__(self, home: Home, node: Node, folder: Path) -> None:
        find_etcd()
        self.disk = MemberDisk(folder)
        self._home = home
        self._node = node
        self._others = [member for member in home.require_cluster().having("catalog") if member != node]
        self._http = reports.client(home, _TIMEOUT_SECONDS)
        self._me = Admin(self._http, node)
        self._heartbeats: Heartbeats | None = None
        self._breaks_a_tie = False
        self._has_restarted = False
        """Whether the catalog is yet to be told of a restart. Each member that takes part tells it."""
        self._doubles: list[str] = []
        self.starter = Starter(home, node, self.disk)
        self.state = RoleState()
        self.voters: list[str] = []

    def run(self) -> None:
        self.state.waiting_for = OTHERS
        try:
            self._start()
        except UnavailableError as error:
            log.warning("the catalog member will start again: %s", error)
        finally:
            self.state = RoleState()
            self.voters = []
            self._heartbeats = None

    def confirm(self) -> None:
        """Return once this member has every commit, and its witnesses would notice if its disk lost one."""
        if (heartbeats := self._heartbeats) is None:
            raise UnavailableError(f"{self._node.name} does not vote")
        self._me.confirm()
        heartbeats.confirm()

    def metrics(self) -> list[Metric]:
        try:
            text = self._me.metrics()
        except UnavailableError:
            return []
        return [family for family in text_string_to_metric_families(text) if "grpc" not in family.name]

    def _start(self) -> None:
        began = time.monotonic()
        if self._breaks_a_tie:
            self._breaks_a_tie = False
            if self.starter.decide()[0] is Start.RESUME:
                return self._resume()
        while True:
            if leader := self._leader():
                if (slot := self.disk.slot()) and self._is_foreign(slot, leader):
                    self.state.waiting_for = ITS_OWN_CATALOG
                elif self._is_sealed(leader.node) and self._learner_place_is_free(leader):
                    return self._rejoin(leader)
            else:
                start, reason = self.starter.decide()
                self.state.waiting_for = _for_doubles(self._doubles) or reason
                if start is Start.FOUND:
                    return self._found()
                if time.monotonic() - began > _ELECTION_SECONDS:
                    if start is Start.RESUME and not self._has_doubles():
                        return self._resume()
                    if self.disk.state() != "sound" and (identities := self._stranded_voters()):
                        return self._take_back(identities)
            time.sleep(2 * _POLL_SECONDS)

    def _found(self) -> None:
        """Start a new catalog with this member alone. The others join once its disk is sealed."""
        log.info("founding the catalog, as was requested")
        self.disk.wipe("a")
        with self._etcd("a", {}, found=True) as etcd:
            for _ in _while_running(etcd):
                with suppress(UnavailableError):
                    if self._me.status().is_leader:
                        break
            self._me.put(FORMING)
            crash_point("member-founded")
            self._seal("a", self.starter.highest_count())
            self._watch(etcd, "a")

    def _resume(self) -> None:
        """Start from our own disk, because the other members cannot form a quorum without us."""
        if (slot := self.disk.slot()) is None:
            return
        self._has_restarted = True
        if self.starter.is_in_doubt:  # Once the disk is sealed, nothing else would show that.
            self.disk.record_doubt(self.starter.passed_over)
        if self.disk.state() == "suspect":
            log.warning("most catalog disks are restored copies: whatever the voters all lack is lost")
            self.disk.mark(slot, "restored")
            self._seal(slot, self.starter.highest_count())
        crash_point("member-resuming")
        log.info("resuming the catalog member from its disk, since the others have no quorum")
        moves = Moves(self._home, self._node, self.disk, slot, self._http)
        with moves.followed(), self._etcd(slot, {}) as etcd:
            self._watch(etcd, slot, moves)

    def _has_doubles(self) -> bool:
        """Once they were seen we look again only on request, or a short outage of theirs would let us in."""
        if (slot := self.disk.slot()) and (not self._doubles or self.starter.permission == "resume"):
            self._doubles = doubles.find(self._home, self.disk, slot)
        return bool(self._doubles)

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
        heartbeats = self.starter.highest_count()
        if slot == self.disk.slot():
            self.disk.set_aside(slot)
        self.disk.wipe(slot)
        deadline = time.monotonic() + _TAKE_BACK_SECONDS
        with self._etcd(slot, {each.id: each.peer_url for each in identities if each != mine}) as etcd:
            for _ in _while_running(etcd):
                if time.monotonic() > deadline:
                    raise UnavailableError("the other voters did not take it back")
                with suppress(UnavailableError):
                    self._me.confirm()
                    break
            self._judge_former_slot(self._me)
            self._seal(slot, heartbeats)
            self._watch(etcd, slot)

    def _rejoin(self, leader: Admin) -> None:
        """Join a working catalog as a new member, and copy its data.

        The old identity is removed last, so that until then it can complete a quorum if another member fails.
        """
        log.info("joining the catalog as a new member", extra={"disk": self.disk.state()})
        self.state.waiting_for = _CATCHING_UP
        self._doubles = []
        self.starter.log = Log()
        self._forget_needless_doubt()
        heartbeats = self.starter.highest_count()
        old = [identity for identity in leader.identities() if self._is_mine(identity)]
        taken = {identity.peer_url for identity in old}
        free = [slot for slot, port in SLOTS.items() if self._node.url(port) not in taken]
        if not free:
            raise UnavailableError("its last request to join was granted late")
        slot = min(free, key=lambda slot: slot == self.disk.slot())
        era = leader.get(_ERA_KEY)
        if (sealed := self.disk.slot()) and not self.disk.has_followed(sealed, era):
            key = _passed_over_key(self._node.name)
            leader.put(key, leader.get(key))  # Its value keeps our old disk out if we stop halfway.
        if sealed == slot:
            restarts.judge(self.disk, slot, leader)
        if leader.has(_passed_over_key(self._node.name)) or self._is_foreign(slot, leader):
            self.disk.set_aside(slot)
        self.disk.wipe(slot)
        identities = leader.add_learner(self._node.url(SLOTS[slot]))
        crash_point("member-added")
        if not (new := next((each for each in identities if each.is_learner and self._is_mine(each)), None)):
            raise UnavailableError("another member has taken the learner's place")
        peers = {identity.id: identity.peer_url for identity in identities if identity != new}
        with self._etcd(slot, peers) as etcd:
            self._catch_up(etcd, leader)
            self._check_copy(etcd, leader, slot, may_fall_back=bool(old))
            self._judge_former_slot(leader)
            position = restarts.position(leader)
            crash_point("member-caught-up")
            for identity in old:
                leader.remove(identity)
            # etcd saves that an entry was committed only with the next one. `lost_voters` needs that.
            leader.probe()
            self._catch_up(etcd, leader)
            crash_point("member-removed")
            self.disk.record_era(slot, era)
            self.disk.record_position(slot, position)
            self._seal(slot, heartbeats)
            crash_point("member-sealed")
            self._promote(etcd, leader, new)
            self._watch(etcd, slot)

    def _forget_needless_doubt(self) -> None:
        """We crashed while we resumed an old copy. If all whom we passed over vote, that came to nothing."""
        if passed_over := self.disk.doubt():
            with suppress(UnavailableError):
                for node in self._others:
                    if node.name in passed_over:
                        Admin(self._http, node).confirm()
                self.disk.forget_doubt()

    def _judge_former_slot(self, catalog: Admin) -> None:
        """Only once we have caught up, since the catalog may be about to record a restart."""
        if former := self.disk.slot():
            restarts.judge(self.disk, former, catalog)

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
            if self.starter.permission == "resume":
                return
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

    def _watch(self, etcd: Process, slot: str, moves: Moves | None = None) -> None:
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
            goes_on=lambda: self.starter.permission == "resume",
            went_back=went_back,
        )
        with heartbeats.beating(self._me):
            self._await_quorum(etcd)
            self._serve(etcd, slot, heartbeats, moves)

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
        if self.starter.must_give_way():
            raise UnavailableError("the members with later disks have removed its identity")
        try:
            has_leader = self._me.status().has_leader
        except UnavailableError:
            return  # The fault may be our own, and then we would not hear the others either.
        if not has_leader and self.starter.is_alone():
            raise UnavailableError("too few members are there for a quorum")

    def _serve(self, etcd: Process, slot: str, heartbeats: Heartbeats, moves: Moves | None) -> None:
        log.info("the catalog member has a quorum")
        quota = self._home.config.catalog_quota_mib << 20
        checkup = Checkup(self._home, self._node, self.disk, self._http)
        has_room = True
        for second, _ in enumerate(self._while_sound(etcd, pause=1)):
            if second % _ALARM_SECONDS == 0 or self.state.waiting_for:
                if self._has_restarted:
                    with suppress(UnavailableError):
                        restarts.record(self._me)
                        self._has_restarted = False
                trouble = checkup.look() or _for_listeners(heartbeats.awaited)
                if second < _LISTENING_SECONDS and not heartbeats.has_listeners:
                    trouble = trouble or _WITNESSES
                if moves and not trouble and not moves.are_over():
                    trouble = _ADDRESSES
                if trouble == QUORUM:
                    self._stop_if_alone()
                else:
                    self.starter.log = Log()
                self.voters = checkup.voters
                with suppress(UnavailableError):
                    has_room = self._me.make_room(quota)
                self.state.waiting_for = trouble or (None if has_room else _ROOM)
                with suppress(UnavailableError):
                    self.state.note_unreachable(self._me.unreachable_peers())
                with suppress(UnavailableError):
                    self._keep_last_copies(slot)
                    self._note_position(slot)

    def _note_position(self, slot: str) -> None:
        position = restarts.position(self._me)
        away = self._me.unreachable_peers()
        self.disk.record_passed_over(
            slot, [name for name in away if self._me.get(_passed_over_key(name)) == _BY_A_COPY]
        )
        self.disk.record_position(slot, position)
        for other in SLOTS.keys() - {slot}:
            if self.disk.has_mark(other, "later"):
                self.disk.set_aside(other)

    def _keep_last_copies(self, slot: str) -> None:
        """A member that the catalog went on without, though in doubt, never deletes the disk that it had."""
        if (passed_over := self.disk.doubt()) is not None:
            self._me.put(_ERA_KEY, secrets.token_hex(8))
            how = _BY_A_COPY if self.disk.has_mark(slot, "restored") else ""
            for name in passed_over:
                self._me.put(_passed_over_key(name), how or self._me.get(_passed_over_key(name)))
            self.disk.forget_doubt()
        self.disk.record_era(slot, self._me.get(_ERA_KEY))
        if self._me.has(key := _passed_over_key(self._node.name)):
            era = self._me.get(_ERA_KEY)  # A new one is begun before the key is put.
            for other in SLOTS.keys() - {slot}:
                if not (era and self.disk.has_followed(other, era)):  # 0.3 rejoins and leaves the key.
                    self.disk.set_aside(other)
            self._me.delete(key)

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

    def _is_sealed(self, node: Node) -> bool:
        """Only such a leader is joined. Any other would return empty after a crash, costing the quorum."""
        return any(report.catalog_disk == "sound" for report in reports.ask(self._home, [node]).values())

    def _is_foreign(self, slot: str, leader: Admin) -> bool:
        """Such a slot may be the last copy of the right catalog, and the leader's a blank one."""
        return self.disk.catalog(slot) not in (None, leader.status().catalog)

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

    def _etcd(
        self, slot: str, peers: Mapping[str, str], *, found: bool = False
    ) -> AbstractContextManager[Process]:
        return running_etcd(self._home, self._node, self.disk.folder, slot=slot, peers=peers, found=found)


def _for_listeners(awaited: list[str]) -> str | None:
    if not (names := ", ".join(awaited)):
        return None
    return f"{names}, since no other was listening; `graphquilt cluster resume` goes on without {names}"


def _for_doubles(found: list[str]) -> str | None:
    if not (names := ", ".join(found)):
        return None
    return (
        f"an operator, since its catalog also runs elsewhere ({names}), and it would join that: "
        "stop those machines or cut off the route to them, and give `graphquilt cluster resume`"
    )


def _passed_over_key(name: str) -> str:
    return f"passed-over/{name}"


def _peer_urls(node: Node) -> set[str]:
    return {node.url(port) for port in SLOTS.values()}


def _while_running(etcd: Process, pause: float = _POLL_SECONDS) -> Iterator[None]:
    while etcd.poll() is None:
        yield
        time.sleep(pause)
    raise UnavailableError(f"etcd ended with exit code {etcd.returncode}")
