"""Lets members that resume at new addresses find each other, and corrects etcd's list of them.

etcd calls a member only at the address in its list, and it takes a quorum to change that. So until the list
is right, each member fetches its Raft messages from those that have moved, as its etcd would have. To Raft
that is just another network: no disk is edited and no vote is overruled, so no commit can be lost.
"""

import logging
import math
import re
import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from ipaddress import IPv6Address
from typing import Final

import httpx

from graphquilt.cluster import reports
from graphquilt.cluster.membership.etcd import Admin, Identity, Peer
from graphquilt.cluster.membership.member_disk import SLOTS, MemberDisk
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Node

log = logging.getLogger(__name__)

_LOOK_SECONDS: Final = 1.0
_SILENCE_SECONDS: Final = 5.0
"""etcd sends something on a stream three times as often, if only to show that the link is alive."""
_CALL_SECONDS: Final = 12.0
"""A call that etcd has begun may still be answered for this long, though the list has changed."""
_LENGTH_BYTES: Final = 8
_ADDRESSED: Final = re.compile(rb"\x08.\x10[^\x00]", re.DOTALL)
"""A message begins with its type and its addressee. One that only shows the link to be alive has none."""


class Moves:
    def __init__(self, home: Home, node: Node, disk: MemberDisk, slot: str, http: httpx.Client) -> None:
        self._home = home
        self._node = node
        self._http = http
        self._url = node.url(SLOTS[slot])
        self._id = disk.identity(slot)
        self._catalog = disk.catalog(slot)
        self._stop = threading.Event()
        self._are_over = False
        self._calls_end_at = 0.0

    @contextmanager
    def followed(self) -> Iterator[None]:
        """No message is passed on after this, when another identity may have our port."""
        others = [member for member in self._home.require_cluster().having("catalog") if member != self._node]
        with ThreadPoolExecutor(1 + len(others)) as pool:
            jobs = [pool.submit(self._keep_fetching, member) for member in others]
            jobs.append(pool.submit(self._keep_listed, others))
            try:
                yield
            finally:
                self._stop.set()
                for job in jobs:
                    job.result()

    def are_over(self) -> bool:
        """Whether, with a quorum, the list has been found right. Until then a copy calls its original."""
        if not self._are_over:
            with suppress(UnavailableError):
                self._are_over = not self._is_list_wrong() and time.monotonic() > self._calls_end_at
        return self._are_over

    def _is_list_wrong(self) -> bool:
        """An address that appears after the moves are over may be from a later cluster.toml than ours."""
        identities = Peer(self._http, self._url).identities()
        if self._misplaced(identities) or (not self._are_over and any(map(self._is_left_behind, identities))):
            self._calls_end_at = math.inf
            return True
        self._calls_end_at = min(self._calls_end_at, time.monotonic() + _CALL_SECONDS)
        return False

    def _keep_listed(self, others: list[Node]) -> None:
        """Each member gives only its own new address, since the others may have another cluster.toml."""
        while not self._stop.wait(_LOOK_SECONDS):
            with suppress(UnavailableError):
                if self._is_list_wrong():
                    self._correct(self._up_to_date([self._node, *others]))

    def _up_to_date(self, members: Iterable[Node]) -> Admin:
        """Ours may need a whole copy to catch up, and etcd sends that only to the address in its list."""
        for admin in (Admin(self._http, member) for member in members):
            with suppress(UnavailableError):
                admin.confirm()
                return admin
        raise UnavailableError("no member has a quorum")

    def _misplaced(self, identities: Iterable[Identity]) -> Identity | None:
        """Our own voter, if the list has it elsewhere. etcd would list a learner that is moved as a voter."""
        mine = (each for each in identities if int(each.id) == self._id and not each.is_learner)
        return next((each for each in mine if each.peer_url != self._url), None)

    def _correct(self, admin: Admin) -> None:
        identities = admin.identities()
        mine = self._misplaced(identities)
        for former in (each for each in identities if int(each.id) != self._id):
            # etcd lists an address only once, and two members may have exchanged theirs.
            if (mine and former.peer_url == self._url) or self._is_left_behind(former):
                if former.is_learner:
                    admin.remove(former)
                else:
                    admin.move(former, _nowhere(former))
        if mine:
            admin.move(mine, self._url)
            log.info("the catalog member has moved from %s to %s", mine.peer_url, self._url)

    def _is_left_behind(self, identity: Identity) -> bool:
        """Whether it is to move too, and is at neither address. If we are a copy, its original may return.

        So we stop calling it. It can still call us, and then corrects its own address.
        """
        members = self._home.require_cluster().having("catalog")
        member = next((each for each in members if each.name == identity.node), None)
        if not member or identity.peer_url in (_nowhere(identity), *map(member.url, SLOTS.values())):
            return False
        with suppress(UnavailableError):
            Peer(self._http, identity.peer_url).version()
            return False
        return all(each.catalog_disk == "empty" for each in reports.ask(self._home, [member]).values())

    def _keep_fetching(self, member: Node) -> None:
        described = {member.url(port) for port in SLOTS.values()}
        while not self._stop.wait(_LOOK_SECONDS):
            with suppress(UnavailableError, httpx.HTTPError, OSError):
                for identity in Peer(self._http, self._url).identities():
                    if identity.node == member.name and identity.peer_url not in described:
                        self._fetch(member, identity)

    def _fetch(self, member: Node, identity: Identity) -> None:
        """This ends when etcd calls the member itself, since a member has one stream for each other."""
        report = reports.ask(self._home, [member]).get(member.name)
        url = report.catalog_peer_url if report else None
        if url in (None, identity.peer_url) or self._id is None or self._catalog is None:
            return
        headers = {
            "X-Etcd-Cluster-ID": f"{self._catalog:x}",
            "X-Server-Version": Peer(self._http, self._url).version(),
        }
        # The member refuses unless it has this very identity, in this very catalog.
        asking = {**headers, "X-Raft-To": f"{int(identity.id):x}"}
        source = f"{url}/raft/stream/message/{self._id:x}"
        with self._http.stream("GET", source, headers=asking, timeout=_SILENCE_SECONDS) as stream:
            if not stream.is_success:
                return
            for message in _messages(stream.iter_bytes()):
                if self._stop.is_set():
                    return
                if _ADDRESSED.match(message):
                    self._http.post(f"{self._url}/raft", content=message, headers=headers)


def _nowhere(identity: Identity) -> str:
    """An address whose packets are discarded (RFC 6666). A joining etcd would wait for a name to resolve."""
    return f"https://[{IPv6Address('100::') + int(identity.id)}]:1"


def _messages(chunks: Iterable[bytes]) -> Iterator[bytes]:
    """Each comes after its length."""
    unread = bytearray()
    for chunk in chunks:
        unread += chunk
        while len(unread) >= (end := _LENGTH_BYTES + int.from_bytes(unread[:_LENGTH_BYTES])):
            yield bytes(unread[_LENGTH_BYTES:end])
            del unread[:end]
