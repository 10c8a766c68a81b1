"""A member leaves a mark before it answers: on its own disk, and then with its witnesses.

The first keeps its answers from going back if etcd's data is overwritten. The second exposes its disk, or its
whole machine, if that goes back to a snapshot. docs/catalog.md has the rules.
"""

import re
import ssl
import threading
from collections.abc import Callable, Iterator, Mapping, Set
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from itertools import zip_longest
from pathlib import Path
from typing import Final, NamedTuple, Self

from pydantic import TypeAdapter

from graphquilt.cluster.marks import Head, Mark
from graphquilt.cluster.membership.member_disk import MemberDisk
from graphquilt.errors import UnavailableError
from graphquilt.home import ClusterDescription, Node, Port
from graphquilt.storage.catalog.ownership import Epoch
from graphquilt.storage.catalog.poster import Poster
from graphquilt.storage.durable import make_folder, overwrite_checked, read_checked
from graphquilt.storage.grouping import grouped

MARK_PATH: Final = "/mark"
WITNESSES: Final = "its witnesses to hear of its commits"
_MARK: Final = TypeAdapter(Mark)
_FILE_NAME: Final = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]*")
_REQUEST_SECONDS: Final = 2.0
_REPEAT_SECONDS: Final = 1.0
_HEARING_SECONDS: Final = 3.0
_STORE_SECONDS: Final = 0.5
_MOST_STORES: Final = 3
_ONLY_THREE: Final = (
    "the catalog has three members, so it waits whenever one is down. To add a fourth: stop every node, "
    "give another machine the `catalog` role in every cluster.toml, start the nodes, "
    "and give `graphquilt cluster restore`"
)


class Panel(NamedTuple):
    """Which of a member's witnesses must hear a mark, and which must answer before it starts from its disk.

    The two sets always share a witness, so a disk that lacks a head which its member has shown is found out.
    """

    members: frozenset[str]
    stores: frozenset[str]
    """The first that are no members. They can expose a disk, but nothing waits for them."""
    quorum: int

    @classmethod
    def of(cls, cluster: ClusterDescription, member: Node) -> Self:
        others = [node.name for node in cluster.having("catalog") if node.name != member.name]
        apart = [node for node in cluster.having("store") if "catalog" not in node.roles]
        by_zone = grouped((node.zone, node.name) for node in apart)
        stores = [name for turn in zip_longest(*by_zone.values()) for name in turn if name]
        return cls(frozenset(others), frozenset(stores[:_MOST_STORES]), cluster.quorum)

    @property
    def names(self) -> frozenset[str]:
        return self.members | self.stores

    @property
    def needs_all(self) -> bool:
        """Whether a quorum takes every member, as it does of three."""
        return self.quorum > len(self.members)

    def complete_a_quorum(self, names: Set[str]) -> bool:
        """So many must hear a mark before the member answers, and answer before it starts."""
        return len(self.members & names) + 1 >= self.quorum

    def can_vouch(self, sound: Set[str]) -> bool:
        """Whether one of these has heard every mark. If all must hear, one may have lost its disk since."""
        return len(self.members & sound) + 1 >= self.quorum - self.needs_all


def want_of_a_fourth(cluster: ClusterDescription) -> str | None:
    """The warning for a catalog that cannot spare a member."""
    return _ONLY_THREE if cluster.quorum == len(cluster.having("catalog")) else None


class UnheardError(UnavailableError):
    """Too few witnesses have heard a mark."""


class Witness:
    """One machine's record of the latest mark of each member, in each epoch."""

    def __init__(
        self, data_dir: Path, addresses: Mapping[str, str], own_epochs: Callable[[], list[str]]
    ) -> None:
        """`addresses` has our own cluster's members. `own_epochs` gives those of our member and our store."""
        self._addresses = addresses
        self._own_epochs = own_epochs
        self._folder = data_dir / "marks"
        self._writing = threading.Lock()

    def marks(self) -> list[Mark]:
        with self._writing:
            return [mark for path in self._folder.glob("*/*.mark") if (mark := _read(path))]

    def hear(self, body: bytes) -> bytes:
        """Record a mark durably, unless it goes back. Returns the one on record, or one of a later epoch."""
        mark = _MARK.validate_json(body)
        if not (_FILE_NAME.fullmatch(mark.epoch) and _FILE_NAME.fullmatch(mark.member)):
            raise ValueError("expected the names of an epoch and of a member")
        path = self._folder / mark.epoch / f"{mark.member}.mark"
        with self._writing:
            if later := self._later_epoch(Epoch.parse(mark.epoch)):
                return _MARK.dump_json(Mark(mark.member, later))
            recorded = _read(path)
            if recorded and (recorded == mark or not mark.follows(recorded)):
                return _MARK.dump_json(recorded)
            make_folder(path.parent)
            overwrite_checked(path, _MARK.dump_json(mark).decode())
        return body

    def _later_epoch(self, epoch: Epoch) -> str | None:
        def is_later(name: str) -> bool:
            return Epoch.parse(name).follows(epoch)

        folders = (folder for folder in self._folder.glob("*") if is_later(folder.name))
        marks = filter(None, (_read(path) for folder in folders for path in folder.glob("*.mark")))
        heard = [mark.epoch for mark in marks if mark.address == self._addresses.get(mark.member)]
        return next(filter(is_later, [*self._own_epochs(), *heard]), None)


def _read(path: Path) -> Mark | None:
    return _MARK.validate_json(text) if (text := read_checked(path)) else None


class Marker:
    """Leaves one member's marks while its etcd runs. `condemn` is told why, if that etcd must not go on."""

    def __init__(
        self, cluster: ClusterDescription, member: Node, disk: MemberDisk, condemn: Callable[[str], None]
    ) -> None:
        self._panel = Panel.of(cluster, member)
        self._witnesses = [cluster.node(name) for name in self._panel.names]
        self._disk = disk
        self._condemn = condemn
        if (mark := disk.own_mark()) is None:
            raise UnavailableError("its disk has lost its mark")
        self.mark = mark
        self._revision = 0
        self._changed = threading.Condition()
        self._has_stopped = False
        self._round = 0
        """It grows whenever the witnesses must be asked again. They are first told once etcd has a quorum."""
        self._heard = dict.fromkeys(self._panel.names, 0)
        """The last round in which each witness has answered."""
        self._failing: set[str] = set()

    @contextmanager
    def telling(self, tls: ssl.SSLContext) -> Iterator[None]:
        with closing(Poster(tls)) as poster, ThreadPoolExecutor(len(self._witnesses)) as pool:
            jobs = [pool.submit(self._keep_telling, node, poster) for node in self._witnesses]
            try:
                yield
            finally:
                self._stop()
        for job in jobs:
            job.result()

    def cover(self, head: Head, revision: int, *, floor: Head) -> None:
        """Return once this may be shown. `floor` is the head of our mark from before etcd was asked."""
        with self._changed:
            self.require_no_loss(head, floor=floor)
            if head.number > self.mark.head.number or revision > self._revision:
                self._leave(max(head, self.mark.head))
                self._revision = max(revision, self._revision)
            asked = self._round
            if not self._changed.wait_for(lambda: self._is_heard(asked), _HEARING_SECONDS):
                silent = ", ".join(sorted(self._panel.members - self._reached(asked)))
                raise UnheardError(f"{WITNESSES}: no answer from {silent}")
            self._changed.wait_for(lambda: self._stores_have(asked), _STORE_SECONDS)
            if self._has_stopped:  # A store may just have said that we have gone back.
                raise UnavailableError("this member has stopped")

    def require_no_loss(self, head: Head, *, floor: Head) -> None:
        """Stop for good if etcd's data contradicts our mark. The arguments are as for `cover`."""
        with self._changed:
            if not head.includes(floor) or (head.number == self.mark.head.number and head != self.mark.head):
                self._give_up("its etcd has lost a commit that it had shown")
            if self._has_stopped:
                raise UnavailableError("this member has stopped")

    def _leave(self, head: Head) -> None:
        mark = self.mark._replace(head=head, serial=self.mark.serial + 1)
        try:
            self._disk.record(mark)
        except OSError as error:
            raise UnavailableError(f"its disk to take its mark: {error}") from error
        self.mark = mark
        self._round += 1
        self._changed.notify_all()

    def _reached(self, asked: int) -> set[str]:
        return {name for name, heard in self._heard.items() if heard >= asked}

    def _is_heard(self, asked: int) -> bool:
        return not self._has_stopped and self._panel.complete_a_quorum(self._reached(asked))

    def _stores_have(self, asked: int) -> bool:
        """They tell a restore what to keep if every member's disk is lost. No commit fails for them."""
        stores = self._panel.stores
        reached = stores & self._reached(asked)
        return 2 * len(reached) >= len(stores) or stores <= reached | self._failing

    def _keep_telling(self, node: Node, poster: Poster) -> None:
        """The mark is repeated, so that a machine which is resumed from a snapshot soon learns of that."""
        url = f"{node.url(Port.SUPERVISOR)}{MARK_PATH}/{node.name}"
        told = 0
        while asked := self._await_round(after=told):
            told, mark = asked
            try:
                _, reply = poster.post(url, _MARK.dump_json(mark), _REQUEST_SECONDS)
                recorded = _MARK.validate_json(reply)
            except (OSError, ValueError):  # No refusal reads as a mark.
                recorded = None
            with self._changed, suppress(UnavailableError, OSError):
                self._changed.notify_all()
                if recorded is None:
                    self._failing.add(node.name)
                elif recorded.epoch != mark.epoch or not mark.follows(recorded):
                    self._give_up(f"it has gone back in time, as {node.name} knows")
                else:
                    self._failing.discard(node.name)
                    self._heard[node.name] = told

    def _await_round(self, *, after: int) -> tuple[int, Mark] | None:
        with self._changed:
            seconds = _REPEAT_SECONDS if after else None
            self._changed.wait_for(lambda: self._round > after or self._has_stopped, seconds)
            return None if self._has_stopped else (self._round, self.mark)

    def _give_up(self, reason: str) -> None:
        if not self._has_stopped:
            self._stop()
            self._condemn(reason)

    def _stop(self) -> None:
        with self._changed:
            self._has_stopped = True
            self._changed.notify_all()
