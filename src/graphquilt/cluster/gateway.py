"""The gateway through which the catalog is used. It allows readers only the few calls that reading needs.

Readers never reach etcd itself, because etcd's permissions do not look inside a nested transaction. Each of
their requests is parsed strictly and then written out again, so etcd sees nothing that we did not understand.
What readers can add to etcd is limited in size, number and rate, to far below its quota.

Any reader can see the IDs of all leases. So only whoever was granted one is told the *proof* that each
use of it needs.
"""

import hmac
import json
import math
import re
import secrets
import threading
import time
from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from http import HTTPStatus
from typing import Annotated, Final, Literal, Self

from pydantic import AfterValidator, Base64Bytes, Field, ValidationError, ValidationInfo, model_validator

from graphquilt.errors import AccessDeniedError, OutcomeUnknownError, UnavailableError, UsageError
from graphquilt.home import Home
from graphquilt.settings import Frozen
from graphquilt.storage.catalog.etcd import key_span
from graphquilt.storage.catalog.etcd_members import UNKNOWN, Json, LeaseEndedError, Members
from graphquilt.storage.catalog.holds import LASTING, LASTING_SECONDS, LIVE
from graphquilt.upgrade.older_readers import OlderReaders
from graphquilt.upgrade.own_etcd import MOVED

LAST_READER_LEASE: Final = 2**46
"""The IDs that etcd picks for nodes' leases are larger. Nobody can gather so many proofs beforehand."""
_PATIENCE_SECONDS: Final = 3
_LONGEST_LEASE_SECONDS: Final = 600
_LARGEST_PAGE: Final = 5000
_WRITES_PER_SECOND: Final = 500
"""The limit on leases granted or renewed and holds taken. Requests beyond it wait their turn."""
MAX_HOLDS: Final = 50_000
_COUNT_SECONDS: Final = 1.0
MAX_BARE_LEASES: Final = 10_000
"""For each gateway, those without a hold. So a reader has 20 s to put its hold, however many others ask."""

_SPACE: Final = "[A-Za-z0-9][A-Za-z0-9._-]{0,127}"
_HOLD_KEY: Final = re.compile(f"(?:{LIVE}{_SPACE}|{LASTING}{_SPACE}/[0-9]{{1,19}})/([0-9]+)".encode())
HINT_SECONDS: Final = 0.2
"""How old the answer to a `serializable` read may be."""


def is_hint(path: str, body: bytes) -> bool:
    """Whether it is a `serializable` read of one key. A fleet's polls for the leader are."""
    with suppress(ValueError):
        return (
            path == "/v3/kv/range"
            and isinstance(request := json.loads(body), dict)
            and set(request) == {"key", "serializable"}
        )
    return False


class _TooManyHoldsError(Exception):
    pass


def _require_prefix(key: bytes, info: ValidationInfo) -> bytes:
    """The context is the cluster's prefix. Whatever else is in a shared etcd is not for our readers."""
    if not key.startswith(info.context or b""):
        raise ValueError("not one of our keys")
    return key


_Key = Annotated[Base64Bytes, AfterValidator(_require_prefix)]
_Lease = Annotated[int, Field(ge=1, le=LAST_READER_LEASE)]


class _Range(Frozen):
    key: _Key
    range_end: _Key = b""
    limit: int = Field(default=_LARGEST_PAGE, ge=1, le=_LARGEST_PAGE)
    revision: int = 0


def _allowed_seconds(asked: int) -> int:
    return asked if asked == LASTING_SECONDS else min(asked, _LONGEST_LEASE_SECONDS)


class _Grant(Frozen):
    TTL: Annotated[int, Field(ge=1), AfterValidator(_allowed_seconds)]


class _Renewal(Frozen):
    ID: _Lease


class _Revocation(Frozen):
    ID: _Lease
    proof: str = Field(default="", exclude=True)


class _Comparison(Frozen):
    """One that etcd could not judge would fail the other readers' holds in its group."""

    key: _Key = Field(min_length=1)
    target: Literal["MOD"]
    result: Literal["EQUAL"]
    mod_revision: int = Field(ge=0, lt=2**63)


class _Hold(Frozen):
    key: _Key
    value: Base64Bytes
    lease: _Lease

    @model_validator(mode="after")
    def _is_the_leases_own(self, info: ValidationInfo) -> Self:
        match = _HOLD_KEY.fullmatch(self.key.removeprefix(info.context or b"").removeprefix(MOVED.encode()))
        if not match or match[1] != b"%d" % self.lease or self.value not in (b"", b"1"):
            raise ValueError("not a hold")
        return self


class _Operation(Frozen):
    request_put: _Hold


class _Transaction(Frozen):
    compare: list[_Comparison] = Field(max_length=8)
    success: list[_Operation] = Field(min_length=1, max_length=1)


_ALLOWED: Final[dict[str, type[Frozen]]] = {
    "/v3/kv/range": _Range,
    "/v3/kv/txn": _Transaction,
    "/v3/lease/grant": _Grant,
    "/v3/lease/keepalive": _Renewal,
    "/v3/lease/revoke": _Revocation,
}


class Gateway:
    """Passes a call on to `answer`, which takes its route and request, and raises as `Members` does.

    Its errors use etcd's phrases, which the client recognises. Gateways with the same `secret` accept each
    other's proofs.
    """

    def __init__(
        self,
        answer: Callable[[str, Json], Json],
        prefix: str = "",
        *,
        secret: bytes = b"",
        has_older_readers: Callable[[], bool] = bool,
    ) -> None:
        """Older readers show a proof only to end a lease."""
        self._secret = secret or secrets.token_bytes()
        self._answer = answer
        self._prefix = prefix
        self._has_older_readers = has_older_readers
        self._turn = threading.Lock()
        self._holds: dict[str, tuple[float, int]] = {}
        """By their kind, when they were counted, and their number with those that we have let in since."""
        self._bare: OrderedDict[int, None] = OrderedDict()
        """The leases that we have granted to readers and have not seen used, the oldest first."""

    def forward(
        self, path: str, body: bytes, *, is_from_node: bool = False, proof: str = ""
    ) -> tuple[int, bytes]:
        path = path.removesuffix("?bolt")  # A client of 0.5 adds this to its commits.
        if is_from_node and path not in _ALLOWED:
            return HTTPStatus.NOT_FOUND, b"no such call"
        try:
            if is_from_node:
                request = json.loads(body)
                if is_hint(path, body):
                    del request["serializable"]  # A member that is cut off would say the same for ever.
                reply = self._answer(path.removeprefix("/v3/"), request)
            else:
                reply = self._answer_reader(path, body, proof)
            return HTTPStatus.OK, json.dumps(reply).encode()
        except _TooManyHoldsError:
            return HTTPStatus.TOO_MANY_REQUESTS, b"too many requests: readers have too many runs open"
        except AccessDeniedError as error:
            return HTTPStatus.FORBIDDEN, f"permission denied: {error}".encode()
        except LeaseEndedError:
            return HTTPStatus.NOT_FOUND, b"lease not found"
        except OutcomeUnknownError as error:
            return HTTPStatus.GATEWAY_TIMEOUT, f"{UNKNOWN}: {error}".encode()
        except UnavailableError as error:
            return HTTPStatus.SERVICE_UNAVAILABLE, f"no leader: {error}".encode()
        except (UsageError, ValueError) as error:
            return HTTPStatus.BAD_REQUEST, str(error).encode()

    def _proof(self, lease: int) -> str:
        return hmac.new(self._secret, b"lease %d" % lease, "sha256").hexdigest()

    def _answer_reader(self, path: str, body: bytes, proof: str) -> Json:
        try:
            request = _ALLOWED[path].model_validate_json(body, extra="forbid", context=self._prefix.encode())
        except (KeyError, ValidationError):
            raise AccessDeniedError("a reader may only read, and hold a run") from None
        forward = partial(self._answer, path.removeprefix("/v3/"), request.model_dump(mode="json"))
        if isinstance(request, _Range):
            return forward()
        with self._turn:
            time.sleep(1 / _WRITES_PER_SECOND)
        match request:
            case _Grant(TTL=seconds):
                self._end_oldest_if_bare()
                self._bare[lease := 1 + secrets.randbelow(LAST_READER_LEASE)] = None
                return self._answer("lease/grant", {"ID": lease, "TTL": seconds}) | {
                    "proof": self._proof(lease)
                }
            case _Revocation(ID=lease):
                self._require_proof(lease, request.proof, excuse=bool)
                reply = forward()
                self._bare.pop(lease, None)
                return reply
            case _Transaction(success=[_Operation(request_put=hold)]):
                self._require_proof(hold.lease, proof, excuse=self._has_older_readers)
                self._count_in(hold.key.decode().removeprefix(self._prefix))
                if (reply := forward()).get("succeeded"):
                    self._bare.pop(hold.lease, None)
                return reply
            case _Renewal(ID=lease):
                self._require_proof(lease, proof, excuse=self._has_older_readers)
        return forward()

    def _require_proof(self, lease: int, proof: str, *, excuse: Callable[[], bool]) -> None:
        if not (hmac.compare_digest(proof.encode(), self._proof(lease).encode()) or excuse()):
            raise AccessDeniedError("a reader may use only its own lease")

    def _end_oldest_if_bare(self) -> None:
        """Its hold may have gone through another gateway."""
        if len(self._bare) >= MAX_BARE_LEASES:
            lease, _ = self._bare.popitem(last=False)
            try:
                with suppress(LeaseEndedError):
                    if not self._answer("lease/timetolive", {"ID": lease, "keys": True}).get("keys"):
                        self._answer("lease/revoke", {"ID": lease})
            except UnavailableError:
                self._bare[lease] = None
                raise

    def _count_in(self, key: str) -> None:
        """Counting takes etcd the longer the more holds there are, so it is not done for each."""
        place = MOVED if key.startswith(MOVED) else ""
        kind = place + (LIVE if key.startswith(place + LIVE) else LASTING)
        now = time.monotonic()
        counted_at, holds = self._holds.get(kind, (-math.inf, 0))
        if now - counted_at > _COUNT_SECONDS:
            self._holds[kind] = now, holds  # The other threads need not count too.
            reply = self._answer("kv/range", {**key_span(self._prefix + kind), "count_only": True})
            counted_at, holds = now, int(reply.get("count", 0))
        self._holds[kind] = counted_at, holds + 1
        if holds >= MAX_HOLDS:
            raise _TooManyHoldsError


def gateway_to(home: Home, answer: Callable[[str, Json], Json]) -> Gateway:
    return Gateway(
        answer,
        home.require_cluster().key_prefix,
        secret=home.credentials.ca_key.read_bytes(),
        has_older_readers=OlderReaders(home.clients.catalog()).are_admitted,
    )


def for_external_etcd(home: Home) -> Gateway:
    """A reader cannot choose among the members of an etcd of the user's own, so this compares them for it."""
    prefix = home.require_cluster().key_prefix
    members = Members(*home.clients.external_etcd(), patience=_PATIENCE_SECONDS)

    def answer(route: str, request: Json) -> Json:
        if route == "kv/range":
            return members.read(request)
        if route == "lease/keepalive":
            return {"result": {"TTL": int(members.renew(request["ID"], key=key_span(prefix)["key"]))}}
        return members.call(route, request, repeatable=route == "lease/timetolive")

    return gateway_to(home, answer)
