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


@contextmanager
def sending_heartbeats(
    name: str, disk: MemberDisk, slot: str, witnesses: Sequence[Node], http: httpx.Client
) -> Iterator[None]:
    """Inside the block, write each count to the member's own disk, and then tell it to the witnesses."""
    confirmed: dict[Node, int] = {}
    stop = threading.Event()

    def tell(node: Node, count: int) -> None:
        url = f"{node.url(Port.SUPERVISOR)}{HEARTBEAT_PATH}/{node.name}"
        with suppress(httpx.HTTPError):
            reply = http.post(url, content=Heartbeat(member=name, count=count).model_dump_json())
            confirmed[node] = Heartbeat.model_validate_json(reply.raise_for_status().content).count

    def beat(count: int) -> None:
        calls: dict[Node, Future[None]] = {}
        while not stop.is_set():
            heard = list(confirmed.values())
            listening = sum(last >= count - _SLACK for last in heard)
            # A witness may remember a higher count, from a disk that this member had before.
            count = max([count, *heard]) + 1
            try:
                disk.record(slot, Count(count, witnessed=listening >= majority_of(len(witnesses))))
            except OSError as error:
                log.warning("cannot record a heartbeat: %s", error)
            else:
                for node in witnesses:
                    if node not in calls or calls[node].done():
                        calls[node] = pool.submit(tell, node, count)
            stop.wait(_HEARTBEAT_SECONDS)

    with ThreadPoolExecutor(1 + len(witnesses)) as pool:
        beating = pool.submit(beat, disk.count(slot).heartbeats)
        try:
            yield
        finally:
            stop.set()
            beating.result()
