"""Makes and confirms a commit. This runs in a gateway, where a distant client loses no race for the head.

What one member says of a commit counts for nothing. Whether its expectations hold, which head it builds on,
and whether it was applied, are each read from a quorum. A group of commits is one link of the chain.
"""

import time
from base64 import b64decode
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Final, NamedTuple

from graphquilt.cluster.commit_groups import Commit, CommitGroups
from graphquilt.cluster.gateway import LAST_READER_LEASE
from graphquilt.errors import OutcomeUnknownError, UnavailableError
from graphquilt.storage.catalog import ABSENT
from graphquilt.storage.catalog.etcd import as_text
from graphquilt.storage.catalog.etcd_members import Json, LeaseEndedError
from graphquilt.storage.catalog.head import HEAD_KEY, Head, new_nonce

HEAD: Final = {"key": as_text(HEAD_KEY.encode())}
"""The request that reads the head."""
NO_KEY: Final = {"key": as_text(b"\0")}
"""Deleting it adds an entry to etcd's log, which says that one was committed only with the next."""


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
                for half in _halves(group):
                    self._settle(attempt, half)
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
            for half in _halves(group):
                self._judge(half)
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


def _halves(group: list[Commit]) -> tuple[list[Commit], list[Commit]]:
    return group[: len(group) // 2], group[len(group) // 2 :]
