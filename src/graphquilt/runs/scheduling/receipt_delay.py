"""Holds back a partition's receipt until no request to train that partition can still be accepted.

We promise that a saved partition is never trained again. But a paused worker may have a request for it
waiting in its socket, and would start it on waking. Requests expire, so the receipt waits until they have.
The tasks that read the partition do not wait.
"""

from typing import Final

from graphquilt.runs.records import PARTITION_STEP, Receipt
from graphquilt.runs.scheduling.events import Free, Start
from graphquilt.runs.task_requests import REQUEST_EXPIRY_SECONDS

EXPIRED_SECONDS: Final = REQUEST_EXPIRY_SECONDS + 0.5


class ReceiptDelay:
    """Receipts and `Free` instructions stay in order here, so one that waits delays the rest."""

    def __init__(self, now: float) -> None:
        self._waiting: list[Receipt | Free] = []
        self._until = now
        self._began = self._inherited_requests_expire = now
        self._expiries: dict[int, dict[int, float]] = {}
        """When each unanswered request to train expires, by partition and then by attempt."""

    def __bool__(self) -> bool:
        return bool(self._waiting)

    def inherit(self) -> None:
        """Note that an earlier leader drove this run, and may have left requests that we know nothing of."""
        self._inherited_requests_expire = self._began + EXPIRED_SECONDS

    def requested(self, start: Start, now: float) -> None:
        if (task := start.request.task).step == PARTITION_STEP:
            self._expiries.setdefault(task.number, {})[start.attempt] = now + EXPIRED_SECONDS

    def answered(self, partition: int, attempt: int) -> None:
        self._expiries.get(partition, {}).pop(attempt, None)

    def add(self, item: Receipt | Free) -> None:
        if isinstance(item, Receipt) and item.task.step == PARTITION_STEP and not item.result.unfinished:
            expiries = self._expiries.pop(item.task.number, {}).values()
            self._until = max(self._until, self._inherited_requests_expire, *expiries)
        self._waiting.append(item)

    def release(self, now: float) -> list[Receipt | Free]:
        if now < self._until:
            return []
        released, self._waiting = self._waiting, []
        return released
