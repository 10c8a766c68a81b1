"""Group commit: those that arrive while a transaction is under way share the next one."""

import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from typing import Final

from graphquilt.errors import UnavailableError
from graphquilt.storage.catalog.etcd_members import Json

_PATIENCE_SECONDS: Final = 2.0
"""No transaction is begun later than this, so that the client hears that none was before it gives up."""
_MOST_CLAUSES: Final = 1000
_MOST_BYTES: Final = 1 << 20
"""A group stays within these two, which are below etcd's limits."""


class Commit:
    """One client's transaction, until it has its `reply`."""

    def __init__(self, request: Json) -> None:
        self.compare: list[Json] = request["compare"]
        self.operations: list[Json] = request["success"]
        self.deadline = time.monotonic() + _PATIENCE_SECONDS
        self.reply: Future[Json] = Future()
        changes = [change for operation in self.operations for change in operation.values()]
        self.writes = {change["key"] for change in changes}
        self.keys = self.writes | {each["key"] for each in self.compare}
        self.share = max(
            (len(self.compare) + len(changes)) / _MOST_CLAUSES,
            sum(len(change.get("value", "")) for change in changes) / _MOST_BYTES,
            any("range_end" in change for change in changes) * 2,
        )
        """How much of a group it takes up. One that deletes a range of keys goes alone."""


class CommitGroups:
    """One caller at a time has `settle` give a reply to each commit of a group. The others wait."""

    def __init__(self, settle: Callable[[list[Commit]], None]) -> None:
        self._settle = settle
        self._queue: list[Commit] = []
        self._is_busy = False
        self._changed = threading.Condition()

    def commit(self, request: Json) -> Json:
        commit = Commit(request)
        with self._changed:
            self._queue.append(commit)
        while group := self._await_turn(commit):
            try:
                self._settle(group)
            except Exception as error:
                for each in group:
                    if not each.reply.done():
                        each.reply.set_exception(error)
            with self._changed:
                self._is_busy = False
                self._changed.notify_all()
        return commit.reply.result()

    def _await_turn(self, commit: Commit) -> list[Commit]:
        """The next group, or none once another caller has taken this commit."""
        with self._changed:
            seconds = commit.deadline - time.monotonic()
            if not self._changed.wait_for(lambda: not self._is_busy or commit not in self._queue, seconds):
                self._queue.remove(commit)
                raise UnavailableError("waiting for earlier commits")
            if commit not in self._queue:
                return []
            group = list(_independent(self._queue))
            self._queue = [each for each in self._queue if each not in group]
            self._is_busy = True
            return group


def _independent(queue: list[Commit]) -> Iterator[Commit]:
    """The first, and others of which none writes a key of another. Any order of those has one outcome."""
    keys: set[str] = set()
    writes: set[str] = set()
    share = 0.0
    for commit in queue:
        fits = commit is queue[0] or share + commit.share <= 1
        if fits and writes.isdisjoint(commit.keys) and keys.isdisjoint(commit.writes):
            keys |= commit.keys
            writes |= commit.writes
            share += commit.share
            yield commit
