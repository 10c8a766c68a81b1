"""The readers' way into the catalog: the few calls of etcd's JSON protocol that reading needs.

Readers never reach etcd itself, whose permissions do not look inside a nested transaction. Each request is
parsed strictly here and written out again, so etcd sees nothing that was not understood.
"""

import secrets
from http import HTTPStatus
from typing import Annotated, Final, Literal, Self

import httpx
from pydantic import Base64Bytes, Field, ValidationError, model_validator

from graphquilt.home import Credentials, Node, Port
from graphquilt.settings import Frozen
from graphquilt.storage.etcd import NEEDS_LEADER

_LAST_READER_LEASE: Final = 2**32
"""The numbers that etcd picks itself are far larger, so a reader cannot name a node's lease."""
_TIMEOUT_SECONDS: Final = 10

_Lease = Annotated[int, Field(ge=1, le=_LAST_READER_LEASE)]


class _Range(Frozen):
    key: Base64Bytes
    range_end: Base64Bytes = b""
    limit: int = 0
    revision: int = 0


class _Grant(Frozen):
    TTL: int = Field(ge=1, le=3600)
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
        if not (self.key.startswith(b"holds/") and self.key.endswith(b"/%d" % self.lease)):
            raise ValueError("not a hold")
        return self


class _Operation(Frozen):
    request_put: _Hold


class _Transaction(Frozen):
    compare: list[_Comparison]
    success: list[_Operation]


_ALLOWED: Final[dict[str, type[Frozen]]] = {
    "/v3/kv/range": _Range,
    "/v3/kv/txn": _Transaction,
    "/v3/lease/grant": _Grant,
    "/v3/lease/keepalive": _OwnLease,
    "/v3/lease/revoke": _OwnLease,
}


class Gateway:
    """In front of this node's own member. Its errors use etcd's words, which the client goes by."""

    def __init__(self, node: Node, credentials: Credentials) -> None:
        self._http = httpx.Client(
            base_url=node.url(Port.CATALOG),
            headers=NEEDS_LEADER,
            verify=credentials.client_context(),
            timeout=_TIMEOUT_SECONDS,
            trust_env=False,
        )

    def forward(self, path: str, body: bytes) -> tuple[int, bytes]:
        try:
            request = _ALLOWED[path].model_validate_json(body)
        except (KeyError, ValidationError):
            return HTTPStatus.FORBIDDEN, b"permission denied: a reader may only read, and hold a run"
        try:
            response = self._http.post(path, content=request.model_dump_json())
        except httpx.ConnectError:
            return HTTPStatus.SERVICE_UNAVAILABLE, b"no leader: this member is down"
        except httpx.HTTPError as error:
            return HTTPStatus.GATEWAY_TIMEOUT, repr(error).encode()
        return response.status_code, response.content
