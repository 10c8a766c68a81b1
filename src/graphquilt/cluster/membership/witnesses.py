"""Witnesses are the machines that remember how far each catalog member's disk had got.

A disk that is restored from a volume snapshot looks sound in every way, so the evidence that it is old must
be kept elsewhere. A running member therefore counts heartbeats on its disk, and tells each count to its
witnesses. A disk whose count is lower than a witness remembers is an old copy. The witnesses are the other
members and the first few stores.

That would miss a snapshot from the last second. So a client that commits something lasting has most members
count once more, before and after, and waits until their witnesses have heard it.

A snapshot with the machine's memory goes on running. It learns what it is when a witness answers with a count
that it has never sent.
"""

import logging
import threading
from collections.abc import Callable, Iterator, Set
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Final, NamedTuple, Self

import httpx
from pydantic import Field

from graphquilt.cluster.membership.etcd import Admin
from graphquilt.cluster.membership.member_disk import Count, MemberDisk
from graphquilt.errors import UnavailableError
from graphquilt.home import ClusterDescription, Node, Port
from graphquilt.settings import Frozen
from graphquilt.storage.durable import make_folder, overwrite_checked, read_checked
from graphquilt.storage.etcd import ASKING, WITNESSED
from graphquilt.storage.ownership import IDENTITY_PATTERN

log = logging.getLogger(__name__)

HEARTBEAT_PATH: Final = "/heartbeat"
_HEARTBEAT_SECONDS: Final = 1.0
_SLACK: Final = 3
"""A witness that is at most this many heartbeats behind still counts as listening."""
_CONFIRM_SECONDS: Final = 5.0
_ASKED_SECONDS: Final = 0.5
_STORE_WITNESSES: Final = 3


class Heartbeat(Frozen):
    member: str
    count: int
    epoch: str = Field(pattern=IDENTITY_PATTERN)
    """Another cluster may have this witness too, and the same names."""


def majority_of(voters: int) -> int:
    return voters // 2 + 1


class Panel(NamedTuple):
    """The witnesses of one member, by name, and how many of them it takes.

    Any witnesses that `can_vouch` for a disk include one of any that `are_enough` to have heard a later
    count. journal/bug-x7-snapshot-of-a-stopped-machine.md has the argument.
    """

    members: tuple[str, ...]
    stores: tuple[str, ...]

    @classmethod
    def of(cls, cluster: ClusterDescription, member: Node) -> Self:
        others = [node.name for node in cluster.having("catalog") if node != member]
        stores = [node.name for node in cluster.having("store") if "catalog" not in node.roles]
        return cls(tuple(others), tuple(stores[:_STORE_WITNESSES]))

    @property
    def names(self) -> tuple[str, ...]:
        return self.members + self.stores

    def can_vouch(self, answered: Set[str], listeners: Set[str]) -> bool:
        """Whether these would know if the member had gone on from a disk that names those `listeners`."""
        if self.stores:
            return len(answered) >= majority_of(len(self.names)) and bool(answered & listeners)
        return len(answered & listeners) >= majority_of(len(listeners))

    def are_enough(self, heard: Set[str]) -> bool:
        quorum = majority_of(len(self.members) + 1)
        if not self.stores:
            return len(heard) >= quorum - 1
        is_in_every_quorum = len(heard & set(self.members)) >= quorum
        return is_in_every_quorum or len(heard) + majority_of(len(self.names)) > len(self.names)

    def would_expose(self, heard: Set[str], listeners: Set[str]) -> bool:
        """Whether a disk that names those `listeners` cannot be vouched for without one of these.

        With stores among the witnesses, that follows whenever they `are_enough`.
        """
        return bool(self.stores) or not self.can_vouch(set(self.names) - heard, listeners)


class Witness:
    """One machine's memory of the highest count that it has heard from each member."""

    def __init__(self, cluster: ClusterDescription, data_dir: Path) -> None:
        self._folder = data_dir / "heartbeats" / "epochs"
        self._members = [node.name for node in cluster.having("catalog")]
        self._writing = threading.Lock()

    def counts(self) -> dict[str, dict[str, int]]:
        """For each epoch."""
        return {folder.name: self._read(folder) for folder in self._folder.glob("*")}

    def hear(self, heartbeat: Heartbeat) -> Heartbeat:
        """Record a heartbeat durably, and return the highest count that this member has sent in its epoch."""
        if heartbeat.member not in self._members:
            raise ValueError(f"{heartbeat.member!r} is no catalog member")
        folder = self._folder / heartbeat.epoch
        with self._writing:
            count = max(heartbeat.count, self._read(folder).get(heartbeat.member, 0))
            make_folder(folder)
            overwrite_checked(folder / heartbeat.member, str(count))
        return heartbeat.model_copy(update={"count": count})

    def _read(self, folder: Path) -> dict[str, int]:
        found = {member: read_checked(folder / member) for member in self._members}
        return {member: int(text) for member, text in found.items() if text}


class Heartbeats:
    """Writes each count to the member's own disk, and then tells it to the witnesses.

    When the listeners change, a snapshot may still name the *former* ones. So nothing is confirmed until
    those have heard a later count. `went_back` is called if this very process turns out to be an old copy.
    """

    def __init__(
        self,
        cluster: ClusterDescription,
        member: Node,
        disk: MemberDisk,
        slot: str,
        http: httpx.Client,
        *,
        went_back: Callable[[], None],
    ) -> None:
        self._went_back = went_back
        self._name = member.name
        self._panel = Panel.of(cluster, member)
        self._witnesses = [cluster.node(name) for name in self._panel.names]
        self._disk = disk
        self._slot = slot
        self._epoch = disk.epoch()
        self._http = http
        self._changed = threading.Condition()
        self._stop = threading.Event()
        self._count = disk.count(slot).heartbeats
        self._heard: dict[str, int] = {}
        self._listeners = disk.listeners(slot)
        self._former = disk.former_listeners(slot)
        self._former_until = self._count
        """No disk with a later count than this names the former listeners."""
        self._missed = dict.fromkeys(self._listeners, 0)
        """How many heartbeats have passed since each witness last answered."""

    @property
    def has_listeners(self) -> bool:
        return bool(self._listeners)

    @property
    def awaited(self) -> list[str]:
        """The former listeners that have gone, if nothing can be confirmed without them."""
        former, listening = self._former, self._listening()
        return [] if self._panel.would_expose(listening, former) else sorted(former - listening)

    @contextmanager
    def beating(self, etcd: Admin) -> Iterator[None]:
        with ThreadPoolExecutor(2 + len(self._witnesses)) as pool:
            jobs = [pool.submit(self._keep_telling, node, self._count) for node in self._witnesses]
            jobs += [pool.submit(self._keep_beating), pool.submit(self._keep_answering, etcd)]
            try:
                yield
            finally:
                self._end()
                for job in jobs:
                    job.result()

    def confirm(self) -> None:
        """Return once every earlier copy of this disk would be found to be old."""
        with self._changed:
            if self._stop.is_set():
                raise UnavailableError(f"{self._name} has stopped")
            count = self._next_count()
            self._disk.record_confirmation(self._slot, count)
            self._announce(count)

            def is_confirmed() -> bool:
                reached = self._reached(count)
                exposes = all(self._panel.would_expose(reached, each) for each in named)
                return exposes and self._panel.are_enough(reached) and not self._stop.is_set()

            named = (self._listeners, self._former)
            if not self._changed.wait_for(is_confirmed, _CONFIRM_SECONDS):
                silent = ", ".join(name for name in self._panel.names if name not in self._reached(count))
                raise UnavailableError(f"{self._name} has no answer from its witnesses {silent}")

    def _end(self) -> None:
        with self._changed:
            self._stop.set()
            self._changed.notify_all()

    def _keep_answering(self, etcd: Admin) -> None:
        """A client that cannot reach the supervisors asks by writing a key. Reading that takes a quorum."""
        asked_at = 0
        while not self._stop.wait(_ASKED_SECONDS):
            with suppress(UnavailableError, OSError):
                if (revision := etcd.revision_of(ASKING)) > asked_at:
                    asked_at = revision
                    self.confirm()
                    etcd.put(WITNESSED + self._name, str(revision))

    def _reached(self, count: int) -> set[str]:
        return {name for name, heard in self._heard.items() if heard >= count}

    def _listening(self) -> set[str]:
        return {name for name, missed in self._missed.copy().items() if missed <= _SLACK}

    def _keep_beating(self) -> None:
        while not self._stop.is_set():
            try:
                with self._changed:
                    self._beat()
            except OSError as error:
                log.warning("cannot record a heartbeat: %s", error)
            self._stop.wait(_HEARTBEAT_SECONDS)

    def _beat(self) -> None:
        listening = self._listening()
        self._missed = {name: missed + 1 for name, missed in self._missed.items()}
        know_better = self._reached(self._former_until + 1)
        if self._former and self._panel.would_expose(know_better, self._former):
            self._set_former(set())
        # If nobody listens, nothing is confirmed, and those that listened last still know the most.
        if listening and listening != self._disk.listeners(self._slot) and not self._former:
            self._set_former(self._listeners)
            self._disk.record_listeners(self._slot, listening)
            self._listeners = listening
        count = self._next_count()
        witnessed = len(listening) >= majority_of(len(self._witnesses))
        self._disk.record(self._slot, Count(count, witnessed))
        self._announce(count)

    def _set_former(self, names: set[str]) -> None:
        self._disk.record_former_listeners(self._slot, names)
        self._former = names
        self._former_until = self._count

    def _next_count(self) -> int:
        """A witness may remember a higher count, from a disk that this member had before."""
        return max([self._count, *self._heard.values()]) + 1

    def _announce(self, count: int) -> None:
        self._count = count
        self._changed.notify_all()

    def _keep_telling(self, node: Node, told: int) -> None:
        """A count is repeated until it is answered, or an old copy could count past what a witness knows."""
        tried_at = told
        is_answered = True
        while True:
            with self._changed:
                while self._count == tried_at and not self._stop.is_set():
                    self._changed.wait()
                tried_at = self._count
            if is_answered:
                told = tried_at
            if self._stop.is_set():
                return
            answer = self._tell(node, told)
            is_answered = answer is not None
            if answer is None:
                continue
            tried_at = told
            heard = answer.count
            # Only a witness's first answer may be about a disk that this member had before.
            if heard > max(told, self._heard.get(node.name, heard)):
                self._end()
                self._went_back()
                return
            with self._changed:
                self._heard[node.name] = heard
                self._missed[node.name] = 0
                self._changed.notify_all()

    def _tell(self, node: Node, count: int) -> Heartbeat | None:
        """The highest count that this witness has heard, if it answers."""
        url = f"{node.url(Port.SUPERVISOR)}{HEARTBEAT_PATH}/{node.name}"
        heartbeat = Heartbeat(member=self._name, count=count, epoch=self._epoch)
        try:
            reply = self._http.post(url, content=heartbeat.model_dump_json())
            return Heartbeat.model_validate_json(reply.raise_for_status().content)
        except (httpx.HTTPError, OSError, ValueError):
            return None
