"""The cluster's catalog: etcd, through its JSON gateway."""

import itertools
import re
import ssl
import time
from base64 import b64decode, b64encode
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Any, TypeAlias

import httpx

from graphquilt.errors import AccessDeniedError, OutcomeUnknownError, UnavailableError, UsageError
from graphquilt.storage.catalog import Entry

Json: TypeAlias = dict[str, Any]

_PAGE = 5000
_FIRST_TIMEOUT = 2.0
_COMMIT_TIMEOUT = 5.0
# With this header, a member that has no leader refuses at once, before it has proposed anything.
NEEDS_LEADER = {"Grpc-Metadata-hasleader": "true"}

# etcd's status codes lump together errors with different meanings, so we match on the message.
_NOT_PROPOSED = "no leader|too many requests|not supported for learner"
_TOO_LARGE = "request is too large|larger than max|too many operations"


class _NotAppliedError(Exception):
    """The member certainly did nothing, so the request may go to another."""


class _NoAnswerError(Exception):
    """The member may have acted on the request."""


class _LeaseEndedError(Exception):
    pass


class EtcdCatalog:
    """Implements `Catalog`. It stays with one member until that fails, then tries the next.

    A call gives up after about `patience` seconds. Every key is stored under `prefix`.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        tls: ssl.SSLContext,
        *,
        prefix: str = "",
        patience: float = 10,
    ) -> None:
        self._endpoints = [endpoint.rstrip("/") for endpoint in endpoints]
        self._prefix = prefix
        self._patience = patience
        self._http = httpx.Client(verify=tls, trust_env=False, headers=NEEDS_LEADER)
        self._member = 0

    def get(self, key: str) -> Entry | None:
        return self._entries(self._call("kv/range", {"key": self._key(key)})).get(key)

    def scan(self, prefix: str) -> dict[str, Entry]:
        request: Json = {**key_span(self._prefix + prefix), "limit": _PAGE}
        found: dict[str, Entry] = {}
        while True:
            page = self._call("kv/range", request)
            found |= self._entries(page)
            if not page.get("more"):
                return found
            request.setdefault("revision", page["header"]["revision"])
            request["key"] = _text(b64decode(page["kvs"][-1]["key"]) + b"\0")

    def commit(
        self,
        *,
        expect: Mapping[str, int],
        put: Mapping[str, bytes] | None = None,
        delete: Sequence[str] = (),
        lease: int | None = None,
    ) -> int | None:
        compare = [
            {"key": self._key(key), "target": "MOD", "result": "EQUAL", "mod_revision": revision}
            for key, revision in expect.items()
        ]
        put = put or {}
        # etcd refuses a transaction that touches a key twice.
        deletions = [{"request_delete_range": {"key": self._key(key)}} for key in delete if key not in put]
        puts = [
            {"request_put": {"key": self._key(key), "value": _text(value), "lease": lease or 0}}
            for key, value in put.items()
        ]
        request = {"compare": compare, "success": [*deletions, *puts]}
        try:
            reply = self._call("kv/txn", request, repeatable=False)
        except _LeaseEndedError:
            return None
        return int(reply["header"]["revision"]) if reply.get("succeeded") else None

    def delete_prefix(self, prefix: str) -> None:
        self._call("kv/deleterange", key_span(self._prefix + prefix))

    def grant(self, seconds: int) -> int:
        # This is safe to repeat, because a lease that nobody heard about holds no keys and soon expires.
        return int(self._call("lease/grant", {"TTL": seconds})["ID"])

    def renew(self, lease: int) -> bool:
        try:
            return int(self._call("lease/keepalive", {"ID": lease})["result"].get("TTL", 0)) > 0
        except _LeaseEndedError:
            return False

    def revoke(self, lease: int) -> None:
        with suppress(_LeaseEndedError):
            self._call("lease/revoke", {"ID": lease})

    def close(self) -> None:
        self._http.close()

    def _key(self, key: str) -> str:
        return _text((self._prefix + key).encode())

    def _entries(self, reply: Json) -> dict[str, Entry]:
        """A key that is not UTF-8 is not ours, and must not stop us from reading the others."""
        return {
            b64decode(pair["key"]).decode(errors="backslashreplace").removeprefix(self._prefix): Entry(
                b64decode(pair.get("value", "")), int(pair["mod_revision"])
            )
            for pair in reply.get("kvs", ())
        }

    def _call(self, route: str, request: Json, *, repeatable: bool = True) -> Json:
        deadline = time.monotonic() + self._patience
        members = len(self._endpoints)
        for attempt in itertools.count(1):
            member = self._member
            # The timeout starts short, to leave a paused member quickly, and grows if all of them seem slow.
            timeout = _FIRST_TIMEOUT * (1 + (attempt - 1) // members) if repeatable else _COMMIT_TIMEOUT
            try:
                return self._post(f"{self._endpoints[member]}/v3/{route}", request, timeout)
            except (_NotAppliedError, _NoAnswerError) as error:
                failure = error
            self._member = (member + 1) % members
            if isinstance(failure, _NoAnswerError) and not repeatable:
                raise OutcomeUnknownError(f"{self._endpoints[member]} did not confirm a commit: {failure}")
            if attempt % members == 0:
                if time.monotonic() > deadline:
                    break
                time.sleep(0.2)
        raise UnavailableError(f"waiting for a majority of the catalog's {members} member(s): {failure}")

    def _post(self, url: str, request: Json, timeout: float) -> Json:
        try:
            response = self._http.post(
                url,
                json=request,
                timeout=httpx.Timeout(timeout, connect=min(timeout, _FIRST_TIMEOUT * 2)),
            )
            reply: Json = response.json() if response.is_success else {"error": response.text}
        except (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout) as error:
            raise _NotAppliedError(repr(error)) from error
        except (httpx.HTTPError, OSError, ValueError) as error:
            raise _NoAnswerError(repr(error)) from error
        if "error" in reply:
            raise _interpret(str(reply["error"]))
        return reply


def _interpret(message: str) -> Exception:
    if "lease not found" in message:
        return _LeaseEndedError()
    if "permission denied" in message:
        return AccessDeniedError(f"the catalog does not allow this with these credentials: {message}")
    if re.search(_TOO_LARGE, message):
        return UsageError(f"a commit is too large for the catalog: {message}")
    return _NotAppliedError(message) if re.search(_NOT_PROPOSED, message) else _NoAnswerError(message)


def key_span(prefix: str) -> Json:
    """No UTF-8 text holds the byte 0xFF, so every key with the prefix sorts before the range's end."""
    return {"key": _text(prefix.encode() or b"\0"), "range_end": _text(prefix.encode() + b"\xff")}


def _text(raw: bytes) -> str:
    return b64encode(raw).decode()
