"""Makes and confirms a commit. This runs in a gateway, where a distant client loses no race for the head.

What one member says of a commit counts for nothing. Whether its expectations hold, which head it builds on,
and whether it was applied, are each read from a quorum. A group of commits is one link of the chain.
"""

import threading
import time
from base64 import b64decode
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from typing import Final, NamedTuple

from graphquilt.cluster.gateway import LAST_READER_LEASE
from graphquilt.cluster.marks import HEAD_KEY, Head, new_nonce
from graphquilt.errors import OutcomeUnknownError, UnavailableError
from graphquilt.storage.catalog import ABSENT
from graphquilt.storage.catalog.etcd import as_text
from graphquilt.storage.catalog.etcd_members import Json, LeaseEndedError

HEAD: Final = {"key": as_text(HEAD_KEY.encode())}
"""The request that reads the head."""
NO_KEY: Final = {"key": as_text(b"\0")}
"""Deleting it adds an entry to etcd's log, which says that one was committed only with the next."""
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
    """Group commit: those that arrive while a transaction is under way share the next one.

    One caller at a time has `settle` give a reply to each commit of a group. The others wait.
    """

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
            _or_fail(self._settle, group)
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


class Link(NamedTuple):
    """A head, and the revision of the commit that wrote it."""

    head: Head
    revision: int
    value: str
    """As etcd gave it. It is empty before the first commit."""

    @classmethod
    def of(cls, reply: Json) -> "Link":
        (pair,) = reply.get("kvs", [{}])
        value = pair.get("value", "")
        return cls(Head.parse(b64decode(value)), int(pair.get("mod_revision", ABSENT)), value)


class Chain:
    """`read` asks a quorum for a range of keys, and `transact` gives a transaction to our own etcd."""

    def __init__(self, read: Callable[[Json], Json], transact: Callable[[Json], Json]) -> None:
        self._read = read
        self._transact = transact
        self._linked = CommitGroups(partial(self._settle, self._try_link))
        self._aside = CommitGroups(partial(self._settle, self._try_aside))
        self._of_readers = CommitGroups(partial(self._settle, self._try_aside))

    def commit(self, request: Json) -> Json:
        """Takes and returns what etcd's transaction does."""
        leases = [int(each.get("request_put", {}).get("lease", 0)) for each in request["success"]]
        if not (leases and all(leases)):
            return self._linked.commit(request)
        # What is put under a lease does not last. Readers must hold up neither the chain nor an election.
        return (self._of_readers if leases[0] <= LAST_READER_LEASE else self._aside).commit(request)

    def _settle(self, attempt: Callable[[Json, Link], int | None], group: list[Commit]) -> None:
        while verdict := self._judge(group):
            group = [commit for commit in group if not commit.reply.done()]
            request = {
                "compare": [each for commit in group for each in commit.compare],
                "success": [each for commit in group for each in commit.operations],
            }
            try:
                revision = attempt(request, Link.of(verdict))
            except LeaseEndedError as error:  # etcd does not say whose, and has applied nothing.
                if len(group) == 1:
                    group[0].reply.set_exception(error)
                _in_halves(partial(self._settle, attempt), group)
                return
            for commit in group:
                if revision:
                    commit.reply.set_result({"header": {"revision": revision}, "succeeded": True})
                elif time.monotonic() > commit.deadline:
                    commit.reply.set_exception(UnavailableError("waiting for other commits"))

    def _judge(self, group: list[Commit]) -> Json | None:
        """Refuse the commits whose expectations fail. Returns a head at which all the others hold."""
        while group := [commit for commit in group if not commit.reply.done()]:
            verdict = self._read(HEAD | {"compare": [each for commit in group for each in commit.compare]})
            if verdict["succeeded"]:
                return verdict
            if len(group) == 1:
                group[0].reply.set_result({"header": verdict["header"]})
            _in_halves(self._judge, group)
        return None

    def _try_link(self, request: Json, base: Link) -> int | None:
        """The commit's revision, or None if it was certainly not applied."""
        head = Head(base.head.number + 1, new_nonce())
        is_next = HEAD | {"target": "MOD", "result": "EQUAL", "mod_revision": base.revision}
        # A member on a rival chain may have another head at that very revision.
        is_same = HEAD | {"target": "VALUE", "result": "EQUAL", "value": base.value}
        compare = [*request["compare"], is_next, *([is_same] if base.value else [])]
        advance = {"request_put": HEAD | {"value": as_text(head.encode())}}
        linked = {"compare": compare, "success": [*request["success"], advance]}
        try:
            doubt = "the other members lack it" if self._transact(linked).get("succeeded") else None
        except OutcomeUnknownError as error:
            doubt = str(error)
        found = Link.of(self._confirm(HEAD))
        while found.head.number > head.number:
            found = Link.of(self._confirm(HEAD | {"revision": found.revision - 1}))
        if found.head == head:
            return found.revision
        if doubt and found.head.number < head.number:
            raise OutcomeUnknownError(doubt)
        return None

    def _try_aside(self, request: Json, _: Link) -> int | None:
        reply = self._transact(request)
        if not reply.get("succeeded"):
            return None
        revision = int(reply["header"]["revision"])
        with suppress(UnavailableError):  # The hold would otherwise be in no log that a restore reads.
            self._transact({"success": [{"request_delete_range": NO_KEY}]})
        written = self._confirm({"key": request["success"][0]["request_put"]["key"], "revision": revision})
        if [int(pair["mod_revision"]) for pair in written.get("kvs", ())] != [revision]:
            raise OutcomeUnknownError("the other members lack it")
        return revision

    def _confirm(self, request: Json) -> Json:
        try:
            return self._read(request)
        except UnavailableError as error:
            raise OutcomeUnknownError(str(error)) from error


def _or_fail(work: Callable[[list[Commit]], object], group: list[Commit]) -> None:
    try:
        work(group)
    except Exception as error:
        for each in group:
            if not each.reply.done():
                each.reply.set_exception(error)


def _in_halves(work: Callable[[list[Commit]], object], group: list[Commit]) -> None:
    """Both at once, since their commits are independent. In turn, a few failures would outlast any client."""
    if middle := len(group) // 2:
        other = threading.Thread(target=_or_fail, args=[work, group[:middle]], daemon=True)
        with suppress(RuntimeError):  # Without a thread they take turns.
            other.start()
        _or_fail(work, group[middle:])
        if other.ident:
            other.join()
        else:
            _or_fail(work, group[:middle])
