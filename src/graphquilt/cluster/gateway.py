"""The gateway through which readers use the catalog. It allows only the few etcd calls that reading needs.

Readers never reach etcd itself, because etcd's permissions do not look inside a nested transaction. Each
request is parsed strictly here and then written out again, so etcd sees nothing that we did not understand.
What readers can add to etcd is limited in size, number and rate, to far below its quota.
"""

import json
import re
import secrets
import threading
import time
from http import HTTPStatus
from typing import Annotated, Final, Literal, Self

import httpx
from pydantic import AfterValidator, Base64Bytes, Field, ValidationError, ValidationInfo, model_validator

from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Node
from graphquilt.settings import Frozen
from graphquilt.storage.etcd import key_span
from graphquilt.storage.etcd_members import NEEDS_LEADER, Json, Members

_LAST_READER_LEASE: Final = 2**32
"""The IDs that etcd picks for nodes' leases are far larger, so a reader cannot name one of those."""
_TIMEOUT_SECONDS: Final = 10
_PATIENCE_SECONDS: Final = 3
_LONGEST_LEASE_SECONDS: Final = 600
_LARGEST_PAGE: Final = 5000
_WRITES_PER_SECOND: Final = 500
"""The limit on leases granted or renewed and holds taken. Requests beyond it wait their turn."""
MAX_HOLDS: Final = 50_000

_HOLD_KEY: Final = re.compile(rb"holds/[A-Za-z0-9][A-Za-z0-9._-]{0,127}/([0-9]+)")


def _require_prefix(key: bytes, info: ValidationInfo) -> bytes:
    """The context is the cluster's prefix. Whatever else is in a shared etcd is not for our readers."""
    if not key.startswith(info.context or b""):
        raise ValueError("not one of our keys")
    return key


_Key = Annotated[Base64Bytes, AfterValidator(_require_prefix)]
_Lease = Annotated[int, Field(ge=1, le=_LAST_READER_LEASE)]


class _Range(Frozen):
    key: _Key
    range_end: _Key = b""
    limit: int = Field(default=_LARGEST_PAGE, ge=1, le=_LARGEST_PAGE)
    revision: int = 0


class _Grant(Frozen):
    TTL: Annotated[int, Field(ge=1), AfterValidator(lambda asked: min(asked, _LONGEST_LEASE_SECONDS))]
    ID: _Lease = Field(default_factory=lambda: 1 + secrets.randbelow(_LAST_READER_LEASE))


class _OwnLease(Frozen):
    ID: _Lease


class _Comparison(Frozen):
    key: _Key
    target: Literal["MOD"]
    result: Literal["EQUAL"]
    mod_revision: int


class _Hold(Frozen):
    key: _Key
    value: Base64Bytes
    lease: _Lease

    @model_validator(mode="after")
    def _is_the_leases_own(self, info: ValidationInfo) -> Self:
        match = _HOLD_KEY.fullmatch(self.key.removeprefix(info.context or b""))
        if not match or match[1] != b"%d" % self.lease or self.value not in (b"", b"1"):
            raise ValueError("not a hold")
        return self


class _Operation(Frozen):
    request_put: _Hold


class _Transaction(Frozen):
    compare: list[_Comparison] = Field(max_length=8)
    success: list[_Operation] = Field(max_length=1)


_ALLOWED: Final[dict[str, type[Frozen]]] = {
    "/v3/kv/range": _Range,
    "/v3/kv/txn": _Transaction,
    "/v3/lease/grant": _Grant,
    "/v3/lease/keepalive": _OwnLease,
    "/v3/lease/revoke": _OwnLease,
}


class Gateway:
    """Forwards to this node's etcd member, or to any of an external etcd's.

    Its errors use etcd's phrases, which the client recognises.
    """

    def __init__(self, home: Home, node: Node) -> None:
        self._prefix = home.require_cluster().key_prefix
        self._members, tls = home.etcd_behind([node])
        self._member = 0
        self._http = httpx.Client(verify=tls, timeout=_TIMEOUT_SECONDS, trust_env=False, headers=NEEDS_LEADER)
        self._turn = threading.Lock()
        # A reader compares our own members itself, but cannot choose among those of an external etcd.
        self._external = (
            Members(self._members, tls, patience=_PATIENCE_SECONDS) if home.require_cluster().etcd else None
        )

    def forward(self, path: str, body: bytes) -> tuple[int, bytes]:
        try:
            request = _ALLOWED[path].model_validate_json(body, extra="forbid", context=self._prefix.encode())
        except (KeyError, ValidationError):
            return HTTPStatus.FORBIDDEN, b"permission denied: a reader may only read, and hold a run"
        if not isinstance(request, _Range):
            with self._turn:
                time.sleep(1 / _WRITES_PER_SECOND)
        try:
            if answer := self._compared(path, request):
                return HTTPStatus.OK, json.dumps(answer).encode()
        except UnavailableError as error:
            return HTTPStatus.SERVICE_UNAVAILABLE, f"no leader: {error}".encode()
        # Until this member has answered, requests go to the next. So a reader's retry avoids a paused one.
        member = self._member
        self._member = (member + 1) % len(self._members)
        url = self._members[member]
        try:
            if isinstance(request, _Transaction) and self._count_holds(url) >= MAX_HOLDS:
                return HTTPStatus.TOO_MANY_REQUESTS, b"too many requests: readers have too many runs open"
            response = self._http.post(url + path, content=request.model_dump_json())
        except httpx.ConnectError:
            return HTTPStatus.SERVICE_UNAVAILABLE, b"no leader: this member is down"
        except httpx.HTTPStatusError as error:
            return HTTPStatus.SERVICE_UNAVAILABLE, b"no leader: " + error.response.content
        except httpx.HTTPError as error:
            return HTTPStatus.GATEWAY_TIMEOUT, repr(error).encode()
        if response.is_success:
            self._member = member
        return response.status_code, response.content

    def _compared(self, path: str, request: Frozen) -> Json | None:
        """What two members of an external etcd say, if this is a read or a renewal."""
        if self._external and isinstance(request, _Range):
            return self._external.read(request.model_dump(mode="json"))
        if self._external and isinstance(request, _OwnLease) and path.endswith("keepalive"):
            is_alive = self._external.renew(request.ID, key=key_span(self._prefix)["key"])
            return {"result": {"TTL": int(is_alive)}}
        return None

    def _count_holds(self, url: str) -> int:
        request = {**key_span(f"{self._prefix}holds/"), "count_only": True}
        reply = self._http.post(f"{url}/v3/kv/range", json=request).raise_for_status()
        return int(reply.json().get("count", 0))
