"""Who may ask, and how much. Every request is also counted here."""

import asyncio
import hmac
import re
import time
from bisect import bisect_left
from functools import lru_cache
from typing import Final

from pydantic_core import to_json
from starlette.applications import Starlette
from starlette.exceptions import HTTPException
from starlette.responses import Response
from starlette.routing import Route
from starlette.types import Message, Receive, Scope, Send

from graphquilt.errors import brief
from graphquilt.serving import api
from graphquilt.serving.connections import ADMIT, IS_OUR_USERS, WAITING
from graphquilt.serving.editions import Editions
from graphquilt.serving.options import TOKEN_VARIABLE, ServerOptions, is_loopback
from graphquilt.serving.shared import BUCKET_SECONDS

_MOST_REQUESTS: Final = 1000
"""That one worker has under way for one path. So those that wait for a store shut out no others."""
_CLIENT_HAS_GONE: Final = 499
WITHOUT_DATA: Final = {"/", "/docs", "/openapi.json", "/healthz", "/readyz"}
_ONLY_OUR_USER: Final = f"without a token, the server answers only its own user: set {TOKEN_VARIABLE}"
_TOO_LARGE: Final = f"a request's body may have {api.MOST_BODY_BYTES:,} bytes"


def as_json(answer: object, status: int = 200) -> Response:
    return Response(to_json(answer), status, media_type="application/json")


def failure(status: int, message: str, *, run_id: str | None) -> Response:
    response = as_json(api.Failure(run=run_id, error=brief(message)), status)
    if status == 401:
        response.headers["WWW-Authenticate"] = "Bearer"
    if status == 503:
        response.headers["Retry-After"] = "1"
    return response


def counted_paths(app: Starlette) -> list[str]:
    """`Shared` knows a path by its position here."""
    return ["other", *(route.path for route in app.routes if isinstance(route, Route))]


class Guard:
    """An ASGI application around ours. It refuses a stranger before any of the body is read."""

    def __init__(self, app: Starlette, editions: Editions, options: ServerOptions, slot: int) -> None:
        self._app = app
        self._editions = editions
        self._token = options.token.get_secret_value().encode() if options.token else None
        self._slot = slot
        self._paths = counted_paths(app)
        self._under_way = [0] * len(self._paths)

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

        path = self._paths.index(scope["path"]) if scope["path"] in self._paths else 0
        self._under_way[path] += 1
        task, waiting = asyncio.current_task(), scope["state"][WAITING]
        waiting.add(task)
        try:
            await (self._refusal(scope, path) or self._app)(scope, receive_within_limit, send_and_note)
        except asyncio.CancelledError:
            if task in waiting:
                raise
            status = _CLIENT_HAS_GONE
        finally:
            waiting.discard(task)
            self._under_way[path] -= 1
            seconds, shared = time.perf_counter() - began, self._editions.shared
            shared.counts[self._slot, path, status, bisect_left(BUCKET_SECONDS, seconds)] += 1
            shared.seconds[self._slot, path, status] += seconds

    def _refusal(self, scope: Scope, path: int) -> Response | None:
        headers = dict(scope["headers"])
        # A web page can point its own name at loopback, but its requests still carry that name.
        if self._token is None and not _names_loopback(headers.get(b"host", b"localhost")):
            return failure(403, "without a token, the server answers only as localhost", run_id=None)
        if scope["path"] in WITHOUT_DATA:
            return None
        if self._token:
            scheme, _, token = headers.get(b"authorization", b"").partition(b" ")
            if not (hmac.compare_digest(token, self._token) and scheme.lower() == b"bearer"):
                return failure(401, "expected the header `Authorization: Bearer TOKEN`", run_id=None)
        elif not scope["state"][IS_OUR_USERS]():
            return failure(403, _ONLY_OUR_USER, run_id=None)
        scope["state"][ADMIT]()
        run_id = self._editions.run_id
        if int(headers.get(b"content-length", 0)) > api.MOST_BODY_BYTES:
            return failure(413, _TOO_LARGE, run_id=run_id)
        is_json = headers.get(b"content-type", b"").lower().startswith(b"application/json")
        if scope["method"] == "POST" and not is_json:
            return failure(415, "expected the header `Content-Type: application/json`", run_id=run_id)
        if scope["method"] == "POST" and self._under_way[path] > _MOST_REQUESTS:
            return failure(503, "too many requests are under way", run_id=run_id)
        return None


@lru_cache(16)
def _names_loopback(header: bytes) -> bool:
    return is_loopback(re.sub(r":\d+$", "", header.decode("latin-1")).strip("[]"))
