"""The cluster's catalog, in etcd's JSON protocol: through our gateways, or in an etcd of the user's own."""

import ssl
import time
from base64 import b64decode, b64encode
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Final

from graphquilt.errors import OutcomeUnknownError, UnavailableError
from graphquilt.storage.catalog import ABSENT, IS_POLLING, Catalog, Entry
from graphquilt.storage.catalog.etcd_members import (
    Json,
    LeaseEndedError,
    Members,
    UnconfirmedError,
    pause_after,
)
from graphquilt.storage.catalog.versions import FORMAT, FORMAT_KEY, require_format

FORMING: Final = "forming"
"""This key is there until every member of a new catalog votes. Meanwhile nothing can be committed.

Every commit since 0.4 depends on it. So it later holds the *bolt*, a format, and keeps older releases out.
"""
_BOLT: Final = b"format="
_LASTING: Final = ("runs/", "receipts/", "graphs/", "identity")
"""The keys whose loss would undo something that a user was told. Any other is made again."""
_FORMING_SECONDS: Final = 60
_READ_TRIES: Final = 4
"""If one member has answered, there is a quorum. The others follow once a sick leader has stood down."""
_PAGE: Final = 5000


class EtcdCatalog:
    """Implements `Catalog`. Every key is stored under `prefix`. See `Members` for the other options.

    A gateway `confirms` each commit itself: see `cluster.chain`.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        tls: ssl.SSLContext,
        *,
        prefix: str = "",
        patience: float = 10,
        alike: int | None = None,
        answering: list[str] | None = None,
        confirms: bool = False,
    ) -> None:
        self._members = Members(
            endpoints, tls, patience=patience, alike=alike, answering=answering, are_gateways=confirms
        )
        self._confirms = confirms
        self._prefix = prefix
        self._bolt: int | None = None if confirms else ABSENT
        """Its revision as far as we know. In a gateway, a wrong guess would hold up others' commits."""
        self._proofs: dict[int | None, str] = {}
        """What a gateway asks of a reader that would use each of its leases."""

    def get(self, key: str) -> Entry | None:
        return self._entries(self._read({"key": self._key(key)})).get(key)

    def hint(self, key: str) -> Entry | None:
        """What one member has lately had. This costs etcd next to nothing, and may be stale."""
        reply = self._members.hint({"key": self._key(key), "serializable": True})
        return self._entries(reply).get(key)

    def scan(self, prefix: str) -> dict[str, Entry]:
        return self._entries({"kvs": self._pairs(prefix)})

    def _pairs(self, prefix: str) -> list[Json]:
        request: Json = {**key_span(self._prefix + prefix), "limit": _PAGE}
        found: list[Json] = []
        while True:
            page = self._read(request)
            found += page.get("kvs", ())
            if not page.get("more"):
                return found
            after = as_text(b64decode(page["kvs"][-1]["key"]) + b"\0")
            request = request | {"key": after, "revision": page["header"]["revision"]}

    def commit(
        self,
        *,
        expect: Mapping[str, int],
        put: Mapping[str, bytes] | None = None,
        delete: Sequence[str] = (),
        lease: int | None = None,
    ) -> int | None:
        compare = self._comparisons(expect)
        put = put or {}
        # etcd refuses a transaction that touches a key twice.
        deletions = [{"request_delete_range": {"key": self._key(key)}} for key in delete if key not in put]
        puts = [
            {"request_put": {"key": self._key(key), "value": as_text(value), "lease": lease or 0}}
            for key, value in put.items()
        ]
        request = {"compare": compare, "success": [*deletions, *puts]}
        try:
            if not self._confirms and (lasting := [key for key in put if key.startswith(_LASTING)]):
                return self._transact_for_good(request, lasting[0])
            return self._transact(request, self._proofs.get(lease, ""))
        except LeaseEndedError:
            return None

    def delete_prefix(self, prefix: str, fence: Mapping[str, int] | None = None) -> None:
        deletion = {"request_delete_range": key_span(self._prefix + prefix)}
        self._members.call("kv/txn", {"compare": self._comparisons(fence or {}), "success": [deletion]})

    def _comparisons(self, expect: Mapping[str, int]) -> list[Json]:
        return [
            {"key": self._key(key), "target": "MOD", "result": "EQUAL", "mod_revision": revision}
            for key, revision in expect.items()
        ]

    def grant(self, seconds: int) -> int:
        # This is safe to repeat, because a lease that nobody heard about holds no keys and soon expires.
        reply = self._members.call("lease/grant", {"TTL": seconds})
        if "proof" in reply:
            self._proofs[int(reply["ID"])] = reply["proof"]
        return int(reply["ID"])

    def renew(self, lease: int) -> bool:
        return self._members.renew(lease, key=self._key(FORMING), proof=self._proofs.get(lease, ""))

    def revoke(self, lease: int) -> None:
        proof = {"proof": self._proofs[lease]} if lease in self._proofs else {}
        with suppress(LeaseEndedError):
            self._members.call("lease/revoke", {"ID": lease} | proof)

    def close(self) -> None:
        self._members.close()

    def _read(self, request: Json) -> Json:
        read = self._members.poll if IS_POLLING.get() else self._members.read
        for _ in range(_READ_TRIES - 1):
            try:
                return read(request)
            except UnconfirmedError:
                self._bolt_once_formed()
        return read(request)

    def _transact_for_good(self, request: Json, key: str) -> int | None:
        """Each member judges a commit by its own copy, so a second one must show that `key` was written."""
        if (revision := self._transact(request)) is None:
            return None
        try:
            written = self._read({"key": self._key(key), "revision": revision})
        except UnavailableError as error:
            raise OutcomeUnknownError(str(error)) from error
        if [entry.revision for entry in self._entries(written).values()] != [revision]:
            raise OutcomeUnknownError("one member of the catalog confirmed a commit that the others lack")
        return revision

    def _transact(self, request: Json, proof: str = "") -> int | None:
        bolt = self._bolt = self._bolt_once_formed() if self._bolt is None else self._bolt
        while True:
            compare = [*request["compare"], *self._comparisons({FORMING: bolt})]
            reply = self._members.call(
                "kv/txn", request | {"compare": compare}, repeatable=False, proof=proof
            )
            revision = int(reply["header"]["revision"])
            if reply.get("succeeded"):
                return revision
            then = self._forming(at=revision)
            if (then.revision if then else ABSENT) == bolt:
                return None
            bolt = self._bolt = self._bolt_once_formed()

    def _forming(self, at: int = 0) -> Entry | None:
        """That key at this revision, or else now, which is a read that a gateway's callers share."""
        reply = self._members.call(
            "kv/range", {"key": self._key(FORMING), **({"revision": at} if at else {})}
        )
        return self._entries(reply).get(FORMING)

    def _bolt_once_formed(self) -> int:
        """Raises `OutdatedError` if it keeps this release out."""
        began = time.monotonic()
        while (entry := self._forming()) and is_forming(entry.value):
            if time.monotonic() - began > _FORMING_SECONDS:
                raise UnavailableError(
                    "waiting for every member to join the new catalog: see `graphquilt cluster status`"
                )
            time.sleep(pause_after(time.monotonic() - began, 2))
        if entry is None:
            return ABSENT
        require_format(int(entry.value.removeprefix(_BOLT)), "the cluster")
        return entry.revision

    def _key(self, key: str) -> str:
        return as_text(self._prefix + key)

    def _name(self, pair: Json) -> str:
        """A key that is not UTF-8 is not ours, and must not stop us from reading the others."""
        return b64decode(pair["key"]).decode(errors="backslashreplace").removeprefix(self._prefix)

    def _entries(self, reply: Json) -> dict[str, Entry]:
        return {
            self._name(pair): Entry(b64decode(pair.get("value", "")), int(pair["mod_revision"]))
            for pair in reply.get("kvs", ())
        }


def is_forming(value: bytes | None) -> bool:
    """By the value of the key `FORMING`, if it has one."""
    return value is not None and not value.startswith(_BOLT)


def bolt_for(format: int) -> bytes:
    return b"%s%d" % (_BOLT, format)


def shut_out_older_releases(catalog: Catalog, expect: Mapping[str, int]) -> bool:
    put = {FORMAT_KEY: b"%d" % FORMAT, FORMING: bolt_for(FORMAT)}
    return catalog.commit(expect=expect, put=put) is not None


def key_span(prefix: str) -> Json:
    """No UTF-8 text holds the byte 0xFF, so every key with the prefix sorts before the range's end."""
    return {"key": as_text(prefix.encode() or b"\0"), "range_end": as_text(prefix.encode() + b"\xff")}


def as_text(raw: bytes | str) -> str:
    """As the protocol has each key and value."""
    return b64encode(raw.encode() if isinstance(raw, str) else raw).decode()
