"""Sends a running member's heartbeats. Each count is written to its own disk before its witnesses are
told.
"""

import logging
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import Final

import httpx

from graphquilt.cluster.membership.member_disk import MemberDisk
from graphquilt.cluster.membership.rules import Count, majority_of
from graphquilt.cluster.membership.witnesses import HEARTBEAT_PATH, Heartbeat
from graphquilt.home import Node, Port

log = logging.getLogger(__name__)

_SECONDS: Final = 1.0
_SLACK: Final = 3
"""A witness that is at most this many heartbeats behind still counts as listening."""


class HeartbeatSender:
    def __init__(self, name: str, disk: MemberDisk, witnesses: Sequence[Node], http: httpx.Client) -> None:
        self._name, self._disk, self._witnesses, self._http = name, disk, witnesses, http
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
                stop.wait(_SECONDS)

    def _tell(self, node: Node, count: int) -> None:
        with suppress(httpx.HTTPError):
            reply = self._http.post(
                f"{node.url(Port.SUPERVISOR)}{HEARTBEAT_PATH}/{node.name}",
                content=Heartbeat(member=self._name, count=count).model_dump_json(),
            )
            self._heard[node.name] = Heartbeat.model_validate_json(reply.raise_for_status().content).count
