"""The queue in which the writers of a log stand when they get in each other's way.

A commit needs two round trips in which nobody else commits, so a distant writer would lose every race. A
writer that is held up therefore takes a *ticket*: an empty object that every listing of the log shows. Others
stand back until it is gone. Tickets are only manners, and no commit's safety depends on them. One whose
holder has been paused, or has died, is removed by whoever has waited for the seconds that it asks for.
"""

import math
import re
import secrets
import time
from collections.abc import Iterable
from contextlib import suppress
from typing import Final, NamedTuple

from graphquilt.errors import AccessDeniedError, UnavailableError
from graphquilt.storage.catalog.commit_log import FOLDER, Files

_NAME: Final = re.compile(r"999999999999_(\d{9})_(\d{12})_(\d{2})")
"""It sorts after every commit."""
_ROUNDS_PER_TICKET: Final = 4
_LONGEST_TICKET_SECONDS: Final = 30
_GRACE_SECONDS: Final = 1.0
"""A writer stands back for this long before it joins the queue, so that a queue is usually short."""
_POLL_SECONDS: Final = 0.02


class Ticket(NamedTuple):
    number: int
    token: int
    seconds: int

    @property
    def path(self) -> str:
        return f"{FOLDER}/999999999999_{self.number:09}_{self.token:012}_{self.seconds:02}"


class Queue:
    """The tickets, as of one client's last listing."""

    def __init__(self) -> None:
        self.tickets: list[Ticket] = []
        self._first_since = 0.0
        self._listed_at = 0.0
        self._gone: set[Ticket] = set()

    def note(self, names: Iterable[str], listed_at: float) -> None:
        found = {Ticket(*map(int, match.groups())) for name in names if (match := _NAME.fullmatch(name))}
        self._gone &= found
        self._listed_at = listed_at
        self._set(sorted(found - self._gone))

    def forget(self, ticket: Ticket) -> None:
        self._gone.add(ticket)
        self._set([other for other in self.tickets if other != ticket])

    def overdue(self) -> Ticket | None:
        first = next(iter(self.tickets), None)
        return first if first and self._listed_at - self._first_since > first.seconds else None

    def _set(self, tickets: list[Ticket]) -> None:
        if tickets[:1] != self.tickets[:1]:
            self._first_since = time.monotonic()
        self.tickets = tickets


class Place:
    """One commit's place in the queue. After `patience` seconds it no longer stands back for anyone."""

    def __init__(self, files: Files, queue: Queue, patience: float) -> None:
        self._files = files
        self._queue = queue
        self._patience = patience
        self._began = time.monotonic()
        self._ticket: Ticket | None = None
        self._seconds = 0

    def is_next(self) -> bool:
        if time.monotonic() - self._began > self._patience:
            return True
        return all(self._ticket and ticket >= self._ticket for ticket in self._queue.tickets)

    def stand_back(self, round_seconds: float) -> None:
        if overdue := self._queue.overdue():
            self._remove(overdue)
        elif time.monotonic() - self._began < _GRACE_SECONDS or not self.join(round_seconds):
            time.sleep(_POLL_SECONDS)

    def join(self, round_seconds: float) -> bool:
        """Take a ticket, unless we have one. If ours ran out, the next one asks for twice as long."""
        if self._ticket in self._queue.tickets:
            return False
        self.close()
        wanted = max(1, 2 * self._seconds, math.ceil(_ROUNDS_PER_TICKET * round_seconds))
        self._seconds = min(wanted, _LONGEST_TICKET_SECONDS)
        last = max((ticket.number for ticket in self._queue.tickets), default=0)
        self._ticket = Ticket(last + 1, secrets.randbelow(10**12), self._seconds)
        self._files.create(self._ticket.path, b"")
        return True

    def close(self) -> None:
        if self._ticket:
            self._remove(self._ticket)
            self._ticket = None

    def _remove(self, ticket: Ticket) -> None:
        with suppress(UnavailableError, AccessDeniedError):
            self._files.delete([ticket.path])
        self._queue.forget(ticket)
