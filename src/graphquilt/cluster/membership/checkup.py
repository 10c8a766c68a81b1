"""What a member that votes keeps checking: that commits pass, and that its copy is like the others'."""

import logging
import math
import random
import socket
import time
from contextlib import suppress
from typing import Final

import httpx

from graphquilt.cluster.membership import etcd, proxy
from graphquilt.cluster.membership.answers import Answers
from graphquilt.cluster.membership.etcd import Admin
from graphquilt.cluster.membership.member_disk import SLOTS, MemberDisk
from graphquilt.cluster.membership.witnesses import UnheardError
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Node
from graphquilt.storage.catalog.etcd import FORMING, bolt_for
from graphquilt.storage.catalog.versions import FORMAT_KEY

log = logging.getLogger(__name__)

QUORUM: Final = "a quorum"
RESTORE: Final = "`graphquilt cluster restore`"
AGREEMENT: Final = f"a quorum of the members to answer alike; if all are up and this lasts, give {RESTORE}"
COMMITS: Final = "its commits to pass: check its disk and the MTU of its links"
REPORT_SECONDS: Final = 10.0
"""A member says that it is not ready once it has failed for this long. An election takes less."""
STAND_DOWN_SECONDS: Final = 20.0
COMPARE_SECONDS: Final = 30.0
FAR_SECONDS: Final = 0.2
"""A commit takes about ten round trips to etcd's leader, so with longer ones than this it barely passes."""
NEAR_SECONDS: Final = 0.02
MOVED_SECONDS: Final = 3600.0
"""Between those two it is only slow, and all members may be as far apart. So each hands over this rarely."""


class Checkup:
    def __init__(
        self, home: Home, node: Node, disk: MemberDisk, http: httpx.Client, answers: Answers
    ) -> None:
        members = home.require_cluster().having("catalog")
        self._node = node
        self._names = [member.name for member in members]
        self._disk = disk
        self._http = http
        self._answers = answers
        self._answered_at: float | None = None
        self._me = Admin(http, node)
        self._others = [Admin(http, member) for member in members if member != node]
        self._is_formed = False
        self._awaited: list[str] = []
        """The members that must vote before a new epoch takes commits."""
        self._passed_at = self._compared_at = time.monotonic()
        self._stuck_since: float | None = None
        """Since when it has led, and no commit has passed."""
        self._far_since: float | None = None
        self._handed_over_at = -math.inf
        self.voters: list[str] = []

    def look(self) -> str | None:
        """What the member waits for. Raises `UnavailableError` if its etcd must be stopped."""
        began = time.monotonic()
        is_stuck = self._is_formed and self._leads_in_vain()
        now = time.monotonic()
        since = self._stuck_since
        self._stuck_since = (since or began) if is_stuck else None
        if is_stuck and since and now - since > STAND_DOWN_SECONDS:
            # etcd hands over only to a member that has its whole log, so we make the others elect one.
            raise UnavailableError("it leads, but no commit passes through it")
        with suppress(UnavailableError):
            self._hand_over_if_far()
        with suppress(UnavailableError):
            self._count_voters()
            if not is_stuck:
                self._passed_at = now
        if now - self._passed_at > REPORT_SECONDS:
            return COMMITS if is_stuck else QUORUM
        if not self._is_formed:
            absent = ", ".join(name for name in self._awaited if name not in self.voters)
            return f"{absent} to join the new catalog" if absent and self.voters else QUORUM
        if now - self._compared_at > COMPARE_SECONDS:
            self._compared_at = now
            if self._is_the_odd_one() and self._is_the_odd_one():
                self._condemn()
        return self._obstacle_to_answers()

    def _obstacle_to_answers(self) -> str | None:
        """etcd's own quorum is not enough. Our data must also be on the chain that our quorum confirms."""
        try:
            before = self._answers.own_head()
            confirmed = self._answers.confirmed_head()
            after = self._answers.own_head()
        except UnavailableError as error:
            if self._answered_at and time.monotonic() - self._answered_at < REPORT_SECONDS:
                return None
            return str(error) if isinstance(error, UnheardError) else AGREEMENT
        if not (confirmed.includes(before) and after.includes(confirmed)):
            self._condemn(is_off_the_chain=True)
        self._answered_at = time.monotonic()
        return None

    def _condemn(self, *, is_off_the_chain: bool = False) -> None:
        log.error("this member's copy of the catalog is damaged, and will be replaced")
        self._disk.condemn(is_off_the_chain=is_off_the_chain)
        raise UnavailableError("its copy differs from most others")

    def _count_voters(self) -> None:
        """With fewer voters than members, the loss of one machine could be the end of a new catalog."""
        awaited = self._awaited = self._me.awaited()  # This read takes a quorum.
        voters = {each.node for each in self._me.identities() if not each.is_learner}
        self.voters = [name for name in self._names if name in voters]
        stated = self._me.get(FORMAT_KEY)
        self._tell_the_proxy(is_bolted=bool(stated))
        if awaited and voters.issuperset(awaited):
            if stated:
                self._me.put(FORMING, bolt_for(int(stated)).decode())
            else:
                self._me.delete_if(FORMING, " ".join(awaited))  # The leader may have put the bolt there.
        self._is_formed = voters.issuperset(awaited)

    def _tell_the_proxy(self, *, is_bolted: bool) -> None:
        """An older backup takes the bolt away again."""
        file = self._disk.folder / proxy.BOLTED
        with suppress(OSError):
            if not is_bolted:
                file.unlink(missing_ok=True)
            elif not file.exists():
                file.touch(mode=0o600)

    def _leads_in_vain(self) -> bool:
        """Small packets keep it the leader. A probe that is sent to another member takes large ones too."""
        try:
            if len(self.voters) < 2 or not self._me.status().is_leader:
                return False
        except UnavailableError:
            return False
        was_any_sent = False
        for other in self._others:
            try:
                other.probe()
            except UnavailableError as error:
                was_any_sent |= not _is_from_dns(error)
            else:
                return False
            self._others = [*self._others[1:], other]
        return was_any_sent

    def _hand_over_if_far(self) -> None:
        """Slow links carry Raft's heartbeats, so etcd would keep this leader."""
        since, self._far_since = self._far_since, None
        if not (self._is_formed and self._me.status().is_leader):
            return
        far = []
        limit = NEAR_SECONDS if time.monotonic() > self._handed_over_at + MOVED_SECONDS else FAR_SECONDS
        for other in self._others:
            with suppress(UnavailableError):
                if _is_near(other, limit):
                    return
                far.append(other.node.name)
        heirs = [each for each in self._me.identities() if each.node in far and not each.is_learner]
        # With one other, either may be the distant one. If our own etcd is as slow, we are only busy.
        if len(heirs) > 1 and _is_near(self._me, limit):
            self._far_since = since or time.monotonic()
            if since and time.monotonic() - since > STAND_DOWN_SECONDS:
                log.warning("this member's links to all the others are slow, so it lets another lead etcd")
                self._me.hand_over(random.choice(heirs))
                self._handed_over_at = time.monotonic()

    def _is_the_odd_one(self) -> bool:
        with suppress(UnavailableError):
            if slot := self._disk.slot():
                found = etcd.compare_copies(
                    self._http, self._node.url(SLOTS[slot]), self._me.identities(), self._node
                )
                return found.has_a_majority(len(self._names))
        return False


def _is_near(member: Admin, seconds: float) -> bool:
    for _ in range(2):  # The first call may have to connect.
        began = time.monotonic()
        member.status()
        if time.monotonic() - began < seconds:
            return True
    return False


def _is_from_dns(error: BaseException) -> bool:
    cause = error.__cause__ or error.__context__
    return isinstance(error, socket.gaierror) or (cause is not None and _is_from_dns(cause))
