"""Who may ask, and how much. Every request is also counted here."""

import asyncio
import hmac
import re
import time
from functools import cache, lru_cache
from typing import Final

from prometheus_client import Histogram
from pydantic_core import to_json
from starlette.applications import Starlette
from starlette.exceptions import HTTPException
from starlette.responses import Response
from starlette.routing import Route
from starlette.types import Message, Receive, Scope, Send
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

from graphquilt.errors import brief
from graphquilt.serving import api
from graphquilt.serving.editions import Editions
from graphquilt.serving.options import ServerOptions, is_loopback

KEEP_ALIVE_SECONDS: Final = 75
"""Longer than load balancers wait by default, or they would send requests into connections that we close."""
_SENDING_SECONDS: Final = KEEP_ALIVE_SECONDS + 30
_MOST_HEADER_BYTES: Final = 1 << 16
_MOST_REQUESTS: Final = 1000
"""That one worker has under way."""
_WITHOUT_DATA: Final = {"/", "/docs", "/openapi.json", "/healthz", "/readyz"}
_TOO_LARGE: Final = f"a request's body may have {api.MOST_BODY_BYTES:,} bytes"

_SECONDS = Histogram(
    "graphquilt_serve_request_seconds",
    "How long requests took.",
    ["path", "status"],
    buckets=(0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 5),
    registry=None,
)
_seconds_of = cache(_SECONDS.labels)


def as_json(answer: object, status: int = 200) -> Response:
    return Response(to_json(answer), status, media_type="application/json")


def failure(status: int, message: str, *, run_id: str | None) -> Response:
    response = as_json(api.Failure(run=run_id, error=brief(message)), status)
    if status == 401:
        response.headers["WWW-Authenticate"] = "Bearer"
    if status == 503:
        response.headers["Retry-After"] = "1"
    return response


class Guard:
    """An ASGI application around ours. It refuses a stranger before any of the body is read."""

    def __init__(self, app: Starlette, editions: Editions, options: ServerOptions) -> None:
        self._app = app
        self._editions = editions
        self._token = options.token.get_secret_value().encode() if options.token else None
        self._paths = {route.path for route in app.routes if isinstance(route, Route)}
        self._under_way = 0

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        began, status, received = time.perf_counter(), 500, 0

        async def receive_within_limit() -> Message:
            nonlocal received
            message = await receive()
            received += len(message.get("body", b""))
            if received > api.MOST_BODY_BYTES:
                raise HTTPException(413, _TOO_LARGE)
            return message

        async def send_and_note(message: Message) -> None:
            nonlocal status
            status = message.get("status", status)
            await send(message)

        self._under_way += 1
        try:
            await (self._refusal(scope) or self._app)(scope, receive_within_limit, send_and_note)
        finally:
            self._under_way -= 1
            path = scope["path"] if scope["path"] in self._paths else "other"
            _seconds_of(path, status).observe(time.perf_counter() - began)

    def _refusal(self, scope: Scope) -> Response | None:
        headers = dict(scope["headers"])
        # A web page can point its own name at loopback, but its requests still carry that name.
        if self._token is None and not _names_loopback(headers.get(b"host", b"localhost")):
            return failure(403, "without a token, the server answers only as localhost", run_id=None)
        if scope["path"] in _WITHOUT_DATA:
            return None
        if self._token:
            scheme, _, token = headers.get(b"authorization", b"").partition(b" ")
            if not (hmac.compare_digest(token, self._token) and scheme.lower() == b"bearer"):
                return failure(401, "expected the header `Authorization: Bearer TOKEN`", run_id=None)
        run_id = self._editions.run_id
        if int(headers.get(b"content-length", 0)) > api.MOST_BODY_BYTES:
            return failure(413, _TOO_LARGE, run_id=run_id)
        is_json = headers.get(b"content-type", b"").lower().startswith(b"application/json")
        if scope["method"] == "POST" and not is_json:
            return failure(415, "expected the header `Content-Type: application/json`", run_id=run_id)
        if scope["method"] == "POST" and self._under_way > _MOST_REQUESTS:
            return failure(503, "too many requests are under way", run_id=run_id)
        return None


@lru_cache(16)
def _names_loopback(header: bytes) -> bool:
    return is_loopback(re.sub(r":\d+$", "", header.decode("latin-1")).strip("[]"))


class BoundedProtocol(HttpToolsProtocol):
    """Uvicorn's would collect headers without end, and wait for ever for the rest of a request."""

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        self._expect_request()

    def _expect_request(self) -> None:
        self._allowance = _MOST_HEADER_BYTES
        self._hanging_up = self.loop.call_later(_SENDING_SECONDS, self.transport.abort)

    def data_received(self, data: bytes | memoryview) -> None:
        self._allowance -= len(data)
        super().data_received(data)
        if self._allowance < 0:
            self.transport.close()

    def on_headers_complete(self) -> None:
        # Many clients read our refusal of a large body only once they have sent it.
        self._allowance = 8 * api.MOST_BODY_BYTES
        super().on_headers_complete()

    def on_message_complete(self) -> None:
        self._hanging_up.cancel()
        self._expect_request()
        super().on_message_complete()

    def connection_lost(self, exc: Exception | None) -> None:
        self._hanging_up.cancel()
        super().connection_lost(exc)
