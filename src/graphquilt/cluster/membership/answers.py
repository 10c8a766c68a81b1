"""What a member's gateway answers. Each read first has the member's mark cover whatever it shows."""

from base64 import b64decode
from contextlib import closing
from typing import Final

from graphquilt.cluster.chain import HEAD, NO_KEY, Chain, Link
from graphquilt.cluster.marks import Head
from graphquilt.cluster.membership.member_disk import KeptDatabase
from graphquilt.cluster.membership.witnesses import Marker
from graphquilt.home import Home, Node, Port
from graphquilt.storage.catalog.etcd import FORMING, as_text, is_forming
from graphquilt.storage.catalog.etcd_members import Json, Members
from graphquilt.storage.catalog.ownership import Epoch

_ETCD_SECONDS: Final = 10
_QUORUM_SECONDS: Final = 1.5
_EPOCH_SHIFT: Final = 40
"""etcd's revisions start again in each epoch. Ours have the epoch's number above them, and so only grow."""


class Answers:
    """Safe to share between threads. Calls raise as `Members` does."""

    def __init__(self, home: Home, node: Node, etcd_url: str, marker: Marker, kept: KeptDatabase) -> None:
        cluster = home.require_cluster()
        tls = home.credentials.client_context()
        gateways = [each.url(Port.SUPERVISOR) for each in sorted(cluster.gateways, key=node.__ne__)]
        self._etcd = Members([etcd_url], tls, patience=0, timeout=_ETCD_SECONDS)
        self._quorum = Members(gateways, tls, patience=_QUORUM_SECONDS, alike=cluster.quorum)
        self._chain = Chain(self._quorum.read, self._transact)
        self._marker = marker
        self._kept = kept
        self._offset = Epoch.parse(marker.mark.epoch).number << _EPOCH_SHIFT
        self._is_formed = False

    def answer(self, route: str, request: Json) -> Json:
        if route == "kv/range" and request.get("serializable"):  # A poll believes only what it already knew.
            return self._shifted(self._etcd.call(route, self._shifted(request, -self._offset)), self._offset)
        if route == "kv/range":
            return self._read(request)
        if route != "kv/txn":
            return self._etcd.call(route, request)
        if not self._is_formed:
            forming = self._read({"key": as_text(FORMING.encode())})
            if any(is_forming(b64decode(pair.get("value", ""))) for pair in forming.get("kvs", ())):
                return {"header": forming["header"]}
            self._is_formed = True
        return self._chain.commit(request)

    def own_head(self) -> Head:
        return Link.of(self._read(HEAD)).head

    def confirmed_head(self) -> Head:
        return Link.of(self._quorum.read(HEAD)).head

    def is_confirmed(self, head: Head) -> bool:
        """Whether the quorum's chain has this very head. It raises if that stretch has been compacted."""
        found = Link.of(self._quorum.read(HEAD))
        while (links := found.head.number - head.number) > 0:  # Each link took a revision of its own.
            found = Link.of(self._quorum.read(HEAD | {"revision": found.revision - links}))
        return found.head == head

    def close(self) -> None:
        with closing(self._quorum):
            self._etcd.close()

    def _read(self, request: Json) -> Json:
        """A range of keys. If the request has a `compare` too, the reply says whether that `succeeded`."""
        while True:
            database = self._kept.follow_etcd(self._require_sound_database)
            reply = self._read_and_mark(request)
            if self._kept.has_stayed(database):
                return reply

    def _require_sound_database(self) -> None:
        self._require_no_loss()  # This takes no quorum.
        # Just after etcd has replaced its database it still reads the old one, but applies no entry.
        self._etcd.call("kv/deleterange", NO_KEY)
        self._require_no_loss()

    def _require_no_loss(self) -> None:
        floor = self._marker.mark.head
        latest = self._etcd.call("kv/range", HEAD | {"serializable": True})
        self._marker.require_no_loss(Link.of(latest).head, floor=floor)

    def _read_and_mark(self, request: Json) -> Json:
        wanted = self._shifted(request, -self._offset)
        floor = self._marker.mark.head
        if (compare := wanted.pop("compare", None)) is None:
            found = self._etcd.call("kv/range", wanted)  # A full etcd refuses any transaction.
        else:
            read = [{"request_range": wanted}]
            reply = self._etcd.call("kv/txn", {"compare": compare, "success": read, "failure": read})
            found = reply["responses"][0]["response_range"]
            found |= {"header": reply["header"], "succeeded": reply.get("succeeded", False)}
        latest = found if wanted == HEAD else self._etcd.call("kv/range", HEAD | {"serializable": True})
        head = Link.of(latest).head
        if head.number > self._marker.mark.head.number:
            self._etcd.call("kv/deleterange", NO_KEY)  # A restore reads logs alone.
        revision = int(latest["header"]["revision"])
        self._marker.cover(head, revision, floor=floor)
        return self._shifted(found, self._offset)

    def _transact(self, request: Json) -> Json:
        reply = self._etcd.call("kv/txn", self._shifted(request, -self._offset), repeatable=False)
        return self._shifted(reply, self._offset)

    def _shifted(self, message: Json, by: int) -> Json:
        """With its revisions moved, unless they are 0. One of another epoch then matches nothing."""
        moved = dict(message)
        for field in ("revision", "mod_revision"):
            if revision := int(message.get(field, 0)):
                moved[field] = revision + by if revision + by > 0 else 1 << _EPOCH_SHIFT
        for field in ("compare", "kvs"):
            if field in message:
                moved[field] = [self._shifted(each, by) for each in message[field]]
        if "header" in message:
            moved["header"] = self._shifted(message["header"], by)
        return moved
