"""The gateway through which readers use the catalog. It allows only the few etcd calls that reading needs.

Readers never reach etcd itself, because etcd's permissions do not look inside a nested transaction. Each
request is parsed strictly here and then written out again, so etcd sees nothing that we did not understand.
What readers can add to etcd is limited in size, number and rate, to far below its quota.
"""

import re
import secrets
import threading
import time
from base64 import b64encode
from http import HTTPStatus
from typing import Annotated, Final, Literal, Self

import httpx
from pydantic import AfterValidator, Base64Bytes, Field, ValidationError, model_validator

from graphquilt.cluster import reports
from graphquilt.home import Home, Node, Port
from graphquilt.settings import Frozen
from graphquilt.storage.etcd import NEEDS_LEADER

_LAST_READER_LEASE: Final = 2**32
"""The IDs that etcd picks for nodes' leases are far larger, so a reader cannot name one of those."""
_TIMEOUT_SECONDS: Final = 10
_LONGEST_LEASE_SECONDS: Final = 600
_LARGEST_PAGE: Final = 5000
_WRITES_PER_SECOND: Final = 500
"""The limit on leases granted or renewed and holds taken. Requests beyond it wait their turn."""
MAX_HOLDS: Final = 50_000

_HOLD_KEY: Final = re.compile(rb"holds/[A-Za-z0-9][A-Za-z0-9._-]{0,127}/([0-9]+)")
_COUNT_HOLDS: Final = {
    "key": b64encode(b"holds/").decode(),
    "range_end": b64encode(b"holds0").decode(),
    "count_only": True,
}

_Lease = Annotated[int, Field(ge=1, le=_LAST_READER_LEASE)]


class _Range(Frozen):
    key: Base64Bytes
    range_end: Base64Bytes = b""
    limit: int = Field(default=_LARGEST_PAGE, ge=1, le=_LARGEST_PAGE)
    revision: int = 0


class _Grant(Frozen):
    TTL: Annotated[int, Field(ge=1), AfterValidator(lambda asked: min(asked, _LONGEST_LEASE_SECONDS))]
    ID: _Lease = Field(default_factory=lambda: 1 + secrets.randbelow(_LAST_READER_LEASE))


class _OwnLease(Frozen):
    ID: _Lease


class _Comparison(Frozen):
    key: Base64Bytes
    target: Literal["MOD"]
    result: Literal["EQUAL"]
    mod_revision: int


class _Hold(Frozen):
    key: Base64Bytes
    value: Base64Bytes
    lease: _Lease

    @model_validator(mode="after")
    def _is_the_leases_own(self) -> Self:
        match = _HOLD_KEY.fullmatch(self.key)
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
    """Forwards to this node's etcd member. Its errors use etcd's phrases, which the client recognises."""

    def __init__(self, home: Home, node: Node) -> None:
        self._http = reports.client(home, _TIMEOUT_SECONDS)
        self._http.base_url = node.url(Port.CATALOG)
        self._http.headers.update(NEEDS_LEADER)
        self._turn = threading.Lock()

    def forward(self, path: str, body: bytes) -> tuple[int, bytes]:
        try:
            request = _ALLOWED[path].model_validate_json(body, extra="forbid")
        except (KeyError, ValidationError):
            return HTTPStatus.FORBIDDEN, b"permission denied: a reader may only read, and hold a run"
        if not isinstance(request, _Range):
            with self._turn:
                time.sleep(1 / _WRITES_PER_SECOND)
        try:
            if isinstance(request, _Transaction) and self._count_holds() >= MAX_HOLDS:
                return HTTPStatus.TOO_MANY_REQUESTS, b"too many requests: readers have too many runs open"
            response = self._http.post(path, content=request.model_dump_json())
        except httpx.ConnectError:
            return HTTPStatus.SERVICE_UNAVAILABLE, b"no leader: this member is down"
        except httpx.HTTPStatusError as error:
            return HTTPStatus.SERVICE_UNAVAILABLE, b"no leader: " + error.response.content
        except httpx.HTTPError as error:
            return HTTPStatus.GATEWAY_TIMEOUT, repr(error).encode()
        return response.status_code, response.content

    def _count_holds(self) -> int:
        reply = self._http.post("/v3/kv/range", json=_COUNT_HOLDS).raise_for_status()
        return int(reply.json().get("count", 0))
