"""Witnesses are the machines that remember how far each catalog member's disk had got.

A disk that is restored from a volume snapshot looks sound in every way, so the evidence that it is old must
be kept elsewhere. A running member therefore counts heartbeats on its disk, and tells each count to its
witnesses. A disk whose count is lower than a witness remembers is an old copy. The witnesses are the other
members and the first few stores.
"""

import logging
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Final

import httpx

from graphquilt.cluster.membership.member_disk import Count, MemberDisk
from graphquilt.home import ClusterDescription, Node, Port
from graphquilt.settings import Frozen
from graphquilt.storage.durable import make_folder, overwrite_checked, read_checked

log = logging.getLogger(__name__)

HEARTBEAT_PATH: Final = "/heartbeat"
_HEARTBEAT_SECONDS: Final = 1.0
_SLACK: Final = 3
"""A witness that is at most this many heartbeats behind still counts as listening."""


class Heartbeat(Frozen):
    member: str
    count: int


def majority_of(voters: int) -> int:
    return voters // 2 + 1


class Witness:
    """One machine's memory of the highest count that it has heard from each member."""

    def __init__(self, cluster: ClusterDescription, data_dir: Path) -> None:
        self._folder = data_dir / "heartbeats"
        self._members = [node.name for node in cluster.having("catalog")]
        self._writing = threading.Lock()

    def counts(self) -> dict[str, int]:
        found = {member: read_checked(self._folder / member) for member in self._members}
        return {member: int(text) for member, text in found.items() if text}

    def hear(self, heartbeat: Heartbeat) -> Heartbeat:
        """Record a heartbeat durably, and return the highest count that this member has ever sent."""
        if heartbeat.member not in self._members:
            raise ValueError(f"{heartbeat.member!r} is no catalog member")
        with self._writing:
            count = max(heartbeat.count, self.counts().get(heartbeat.member, 0))
            make_folder(self._folder)
            overwrite_checked(self._folder / heartbeat.member, str(count))
        return Heartbeat(member=heartbeat.member, count=count)


class HeartbeatSender:
    """Writes each count to the member's own disk before it tells the witnesses."""

    def __init__(self, name: str, disk: MemberDisk, witnesses: Sequence[Node], http: httpx.Client) -> None:
        self._name = name
        self._disk = disk
        self._witnesses = witnesses
        self._http = http
        self._heard: dict[str, int] = {}
        """The highest count that each witness has confirmed."""

    @contextmanager
    def sending(self, slot: str) -> Iterator[None]:
        stop = threading.Event()
        thread = threading.Thread(target=self._send_until, args=(slot, stop), name="heartbeat", daemon=True)
        thread.start()
        try:
            yield
        finally:
            stop.set()
            thread.join()

    def _send_until(self, slot: str, stop: threading.Event) -> None:
        count = self._disk.count(slot).heartbeats
        calls: dict[Node, Future[None]] = {}
        self._heard = {}
        with ThreadPoolExecutor(len(self._witnesses)) as pool:
            while not stop.is_set():
                heard = list(self._heard.copy().values())
                listening = sum(last >= count - _SLACK for last in heard)
                # A witness may remember a higher count, from a disk that this member had before.
                count = max([count, *heard]) + 1
                try:
                    self._disk.record(slot, Count(count, listening >= majority_of(len(self._witnesses))))
                except OSError as error:
                    log.warning("cannot record a heartbeat: %s", error)
                else:
                    for node in self._witnesses:
                        if node not in calls or calls[node].done():
                            calls[node] = pool.submit(self._tell, node, count)
                stop.wait(_HEARTBEAT_SECONDS)

    def _tell(self, node: Node, count: int) -> None:
        with suppress(httpx.HTTPError):
            reply = self._http.post(
                f"{node.url(Port.SUPERVISOR)}{HEARTBEAT_PATH}/{node.name}",
                content=Heartbeat(member=self._name, count=count).model_dump_json(),
            )
            self._heard[node.name] = Heartbeat.model_validate_json(reply.raise_for_status().content).count
