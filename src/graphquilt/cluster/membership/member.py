"""Runs a node's etcd member once: decides how it may start, starts it, and watches it until it ends."""

import logging
import math
import threading
import time
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from prometheus_client import Metric
from prometheus_client.parser import text_string_to_metric_families

from graphquilt.cluster import reports
from graphquilt.cluster.backup import Backup, Founding
from graphquilt.cluster.marks import Mark
from graphquilt.cluster.membership.answers import Answers
from graphquilt.cluster.membership.checkup import QUORUM, REPORT_SECONDS, RESTORE, Checkup
from graphquilt.cluster.membership.etcd import Admin, Process, find_etcd, running_etcd, while_running
from graphquilt.cluster.membership.joining import CATCHING_UP, Joining, find_leader
from graphquilt.cluster.membership.member_disk import KeptDatabase, MemberDisk
from graphquilt.cluster.membership.starting import OTHERS, Evidence
from graphquilt.cluster.membership.witnesses import WITNESSES, Marker
from graphquilt.cluster.reports import RoleState
from graphquilt.crashpoints import crash_point
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Node
from graphquilt.storage.catalog import disk_list
from graphquilt.storage.catalog.etcd_members import Json
from graphquilt.storage.catalog.ownership import Epoch
from graphquilt.storage.durable import sync_folder
from graphquilt.storage.volume import Volume

log = logging.getLogger(__name__)

_TIMEOUT_SECONDS = 2.0
_POLL_SECONDS = 0.1
_CHECKUP_SECONDS = 5
_RESTING_SECONDS = 60
_SECOND_CRASH_SECONDS = 600
"""Damage ends etcd again, and a disk that was full for a moment does not."""

_RESTORING = f"{RESTORE} to finish"
_ROOM = "room: its data fills the quota, so raise catalog_quota_mib"


class Member:
    def __init__(self, home: Home, node: Node, folder: Path) -> None:
        find_etcd()
        self.disk = MemberDisk(folder, node.address)
        self._volume = Volume(folder)
        self._home = home
        self._node = node
        self._others = [member for member in home.require_cluster().having("catalog") if member != node]
        self._http = reports.client(home, _TIMEOUT_SECONDS)
        self._me = Admin(self._http, node)
        self._answers: Answers | None = None
        self._process: Process | None = None
        self._crashed_at = -math.inf
        self._etcd_url = ""
        self._turn = threading.Lock()
        """It is held by whoever uses the disk."""
        self._halted_until = 0.0
        self.starts = 0
        self.founding: Founding | None = None
        """The epoch that it is to found at its next start."""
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

    def halt(self, seconds: float) -> None:
        """Stop etcd, and start none for this long."""
        self._halted_until = time.monotonic() + seconds
        if seconds and (etcd := self._process):
            etcd.kill()

    @contextmanager
    def at_rest(self) -> Iterator[None]:
        """Once it has been halted, this waits until its disk is unused, and keeps it so."""
        if not self._turn.acquire(timeout=_RESTING_SECONDS):
            raise UnavailableError(f"{self._node.name} does not stop")
        try:
            yield
        finally:
            self._turn.release()

    def answer(self, route: str, request: Json) -> Json:
        if (answers := self._answers) is None:
            raise UnavailableError(f"{self._node.name} waits for {self.state.waiting_for}")
        return answers.answer(route, request)

    def metrics(self) -> list[Metric]:
        try:
            text = self._me.metrics()
        except UnavailableError:
            return []
        return [family for family in text_string_to_metric_families(text) if "grpc" not in family.name]

    def _is_halted(self) -> bool:
        return time.monotonic() < self._halted_until

    def _start(self) -> None:
        if founding := self.founding:
            self.founding = None
            return self._found(founding)
        # etcd ends by itself if its data is damaged, or lacks what it had acknowledged, or it was removed.
        has_crashed = self._process is not None and (self._process.returncode or 0) >= 0
        self._process = None
        # It also ends if its disk is full. To give up its vote then would only leave it with no copy at all.
        if has_crashed and self.disk.slot() and not self.disk.has_room_for_a_copy():
            log.warning("this member's etcd has ended, and its disk is too full for a new copy")
            has_crashed = False
        elif has_crashed:
            earlier, self._crashed_at = self._crashed_at, time.monotonic()
            has_crashed = self._crashed_at - earlier < _SECOND_CRASH_SECONDS
        while not self._is_halted():
            evidence = Evidence(self._home, self._node, self.disk)
            if objection := evidence.objection_to_its_host() or self._awaited_volume():
                self.state.waiting_for = objection
                time.sleep(_POLL_SECONDS)
                continue
            objection = evidence.objection_to_resuming()
            if evidence.is_all_empty():
                names = list(self._home.require_cluster().member_addresses)
                if not (obstacle := evidence.objection_to_founding()) and self._node.name == names[0]:
                    return self._found(Founding(epoch=Epoch.draw(1), members=names, backup=Backup()))
                objection = obstacle or OTHERS
            needs_a_copy = has_crashed or self.disk.state() != "sound" or evidence.is_outdated()
            ours_first = sorted(self._others, key=evidence.is_named_by, reverse=True)
            leader = find_leader(self._http, ours_first) if needs_a_copy else None
            if leader and (report := evidence.sealed_report(leader.node)):
                joining = Joining(self._home, self._node, self.disk, self._http, leader)
                obstacle = evidence.objection_to_joining(report) or self._awaited_volume(leader)
                if not (obstacle := obstacle or joining.prepare(evidence.witnessed(report.catalog_epoch))):
                    return self._join(joining, report.catalog_epoch)
                objection = objection and obstacle
            if not objection:
                return self._resume()
            self.state.waiting_for = objection
            time.sleep(_POLL_SECONDS)
        return None

    def _awaited_volume(self, leader: Admin | None = None) -> str | None:
        """An empty folder may be a bare mount point. A catalog that is being formed takes no write-off."""
        if self.disk.slot():
            return None
        return self._volume.awaited(self._last_mount(leader) if leader and not leader.awaited() else "")

    def _last_mount(self, member: Admin) -> str:
        return member.get(disk_list.member_mount_key(self._node.name))

    def _note_mount(self) -> None:
        if (mount := self._volume.mount()) != self._last_mount(self._me):
            with closing(self._home.clients.catalog([self._node, *self._others])) as catalog:
                catalog.commit(expect={}, put={disk_list.member_mount_key(self._node.name): mount.encode()})

    def _found(self, founding: Founding) -> None:
        """Start a new epoch with this member alone. The others join once its disk is sealed."""
        epoch = str(founding.epoch)
        log.info("founding an epoch of the catalog", extra={"epoch": epoch})
        self.state.waiting_for = CATCHING_UP
        self.disk.begin(slot := self.disk.free_slot(), epoch)
        founding.load(self._home, self._node, self.disk.folder, slot)
        crash_point("member-founded")
        self.disk.enter(epoch)
        self.disk.seal(slot, Mark(self._node.name, epoch, founding.backup.head, address=self._node.address))
        with self._etcd(slot, {}) as etcd:
            self._watch(etcd, slot)

    def _resume(self) -> None:
        if slot := self.disk.slot():
            log.info("resuming the catalog member from its disk")
            with self._etcd(slot, {}) as etcd:
                self._watch(etcd, slot)

    def _join(self, joining: Joining, epoch: str) -> None:
        log.info("joining the catalog as a new member", extra={"disk": self.disk.state()})
        self.state.waiting_for = CATCHING_UP
        self.disk.enter(epoch)
        self.disk.begin(slot := self.disk.free_slot(), epoch)
        with self._etcd(slot, joining.take_place(slot)) as etcd:
            joining.catch_up(etcd, slot)
            crash_point("member-caught-up")
            self.disk.seal(slot, joining.first_mark(epoch))
            crash_point("member-sealed")
            self._watch(etcd, slot)

    def _watch(self, etcd: Process, slot: str) -> None:
        with suppress(OSError):  # In a read-only home the token stays, but the witnesses stop its use.
            self._home.founding_token.unlink()
            sync_folder(self._home.path)

        def condemn(reason: str) -> None:
            etcd.kill()
            log.error("this catalog member must be replaced, since %s", reason)
            self.disk.condemn(is_off_the_chain=True)

        marker = Marker(self._home.require_cluster(), self._node, self.disk, condemn)
        with (
            marker.telling(self._home.credentials.client_context()),
            closing(KeptDatabase(self.disk.place_of(slot))) as kept,
            closing(Answers(self._home, self._node, self._etcd_url, marker, kept)) as answers,
        ):
            self._answers = answers
            try:
                self._await_quorum(etcd)
                self._serve(etcd, answers)
            finally:
                self._answers = None

    def _await_quorum(self, etcd: Process) -> None:
        """A member whose copy is sealed may still be a learner, which no quorum counts."""
        began = time.monotonic()
        for _ in self._while_sound(etcd, _POLL_SECONDS):
            with suppress(UnavailableError):
                is_learner = self._me.status().is_learner
                self.state.waiting_for = CATCHING_UP if is_learner else QUORUM
                if not is_learner:
                    self._me.confirm()
                    return
                ours = filter(Evidence(self._home, self._node, self.disk).is_named_by, self._others)
                if leader := find_leader(self._http, list(ours)):
                    Joining(self._home, self._node, self.disk, self._http, leader).promote()
            if time.monotonic() - began > REPORT_SECONDS:
                self._stop_if_alone()

    def _stop_if_alone(self) -> None:
        """An etcd that is left waiting would follow a member that is resumed from a snapshot."""
        try:
            has_leader = self._me.status().has_leader
        except UnavailableError:
            has_leader = True  # The fault may be our own, and then we would not hear the others either.
        if not has_leader:
            self._stop_unless_vouched_for()
        elif self._is_off_the_chain():
            self.disk.condemn(is_off_the_chain=True)
            raise UnavailableError(
                "it has a commit that the others lack, so it can never follow their leader"
            )

    def _is_off_the_chain(self) -> bool:
        with suppress(UnavailableError, OSError):
            if self._answers and (own := self.disk.own_mark()):
                return not self._answers.is_confirmed(own.head)
        return False

    def _stop_unless_vouched_for(self) -> None:
        if why := Evidence(self._home, self._node, self.disk).objection_to_resuming():
            raise UnavailableError(f"it must wait for {why}")

    def _serve(self, etcd: Process, answers: Answers) -> None:
        log.info("the catalog member has a quorum")
        quota = self._home.config.catalog_quota_mib << 20
        checkup = Checkup(self._home, self._node, self.disk, self._http, answers)
        has_room = True
        is_mount_noted = False
        checked_at = 0.0
        for _ in self._while_sound(etcd, pause=0.5):
            with suppress(UnavailableError):
                answers.own_head()  # So the mark keeps up, though no client asks this member.
            if self.state.waiting_for or time.monotonic() - checked_at > _CHECKUP_SECONDS:
                checked_at = time.monotonic()
                if (trouble := checkup.look()) == QUORUM:
                    self._stop_if_alone()
                elif trouble and trouble.startswith(WITNESSES):
                    self._stop_unless_vouched_for()  # If it has gone back, it must not overwrite the others.
                elif not (trouble or is_mount_noted):
                    with suppress(UnavailableError):
                        self._note_mount()
                        is_mount_noted = True
                self.voters = checkup.voters
                with suppress(UnavailableError):
                    has_room = self._me.make_room(quota)
                self.state.waiting_for = trouble or (None if has_room else _ROOM)
                with suppress(UnavailableError):
                    self.state.note_unreachable(self._me.unreachable_peers())

    def _while_sound(self, etcd: Process, pause: float) -> Iterator[None]:
        for _ in while_running(etcd, pause):
            if self.disk.has_changed():
                raise UnavailableError("its disk was changed under it")
            yield

    @contextmanager
    def _etcd(self, slot: str, peers: Mapping[str, str]) -> Iterator[Process]:
        with (
            self.disk.using(slot),
            running_etcd(self._home, self._node, self.disk.folder, slot=slot, peers=peers) as (etcd, url),
        ):
            self._process, self._etcd_url = etcd, url
            if self._is_halted():
                raise UnavailableError("it was halted for a restore")
            yield etcd
