"""A proxy that makes an S3 server slow, throttles it, loses its answers, and counts its requests."""

import http.client
import random
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import closing, suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple
from urllib.parse import unquote, urlsplit

SLOW_DOWN = b"<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>"
CONFLICT = b"<Error><Code>ConditionalRequestConflict</Code></Error>"


class Trouble(NamedTuple):
    delay: float = 0
    """Each request is held for up to this many seconds."""
    throttled: float = 0
    """The share of requests that are refused with 503."""
    dropped: float = 0
    """The share that are carried out, and whose connection is then closed without an answer."""
    hung: float = 0
    """The share that are carried out, and whose connection then stays silent."""
    late: float = 0
    """The share that are carried out only after their client has given up."""
    ignores_conditions: bool = False


BAD_WEATHER = Trouble(delay=0.03, throttled=0.03, dropped=0.02, hung=0.002, late=0.002)


class BucketProxy:
    """Point AWS_ENDPOINT_URL at `endpoint`. `trouble` and `before` may be changed at any time."""

    def __init__(self, upstream: str, seed: int = 0) -> None:
        self.trouble = Trouble()
        self.before: Callable[[str, str], None] = lambda method, path: None
        """Called before a request is passed on. It may block, as if the client were paused."""
        self.requests: list[tuple[str, str]] = []
        """The method and path of every request so far. A listing has the method LIST, and its prefix."""
        self.conflicts: Callable[[str], bool] = lambda path: False
        """Whether a conditional write is answered with 409, and not carried out."""
        self.is_too_often: Callable[[str, str], bool] = lambda method, path: False
        """Whether a request is answered with 429, and not carried out."""
        self.upstream = urlsplit(upstream).netloc
        self.chance = random.Random(seed)
        self._server = _Server(("127.0.0.1", 0), _Handler)
        self._server.proxy = self
        self.endpoint = f"http://127.0.0.1:{self._server.server_port}"
        threading.Thread(target=self._server.serve_forever, args=[0.05], daemon=True).start()

    def count(self, within: str = "") -> Counter[str]:
        """How many requests of each method had this text in their path."""
        return Counter(method for method, path in self.requests if within in path)

    def close(self) -> None:
        self._server.shutdown()
        self._server.server_close()


class _Server(ThreadingHTTPServer):
    request_queue_size = 1024
    proxy: BucketProxy


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: _Server

    def handle(self) -> None:
        with (
            closing(http.client.HTTPConnection(self.server.proxy.upstream)) as self.upstream,
            suppress(OSError),
        ):
            super().handle()

    def log_message(self, *_: object) -> None:
        pass

    def do_GET(self) -> None:
        proxy = self.server.proxy
        trouble = proxy.trouble
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        request = ("LIST" if "list-type=" in self.path else self.command, unquote(self.path))
        proxy.requests.append(request)
        proxy.before(*request)
        time.sleep(proxy.chance.uniform(0, trouble.delay))
        shares = {fate: getattr(trouble, fate) for fate in ("throttled", "dropped", "hung", "late")}
        [fate] = proxy.chance.choices([*shares, "answered"], [*shares.values(), 1 - sum(shares.values())])
        if fate == "throttled":
            self._answer(HTTPStatus.SERVICE_UNAVAILABLE, {"Content-Length": str(len(SLOW_DOWN))}, SLOW_DOWN)
            return
        if proxy.is_too_often(*request):
            self._answer(HTTPStatus.TOO_MANY_REQUESTS, {"Content-Length": str(len(SLOW_DOWN))}, SLOW_DOWN)
            return
        if self.headers.get("If-None-Match") == "*" and proxy.conflicts(request[1]):
            self._answer(HTTPStatus.CONFLICT, {"Content-Length": str(len(CONFLICT))}, CONFLICT)
            return
        if fate == "late":
            self._wait_for_client_to_leave()
            time.sleep(proxy.chance.random())
        # The headers go on unchanged, since they are signed.
        self.upstream.request(self.command, self.path, body, dict(self.headers))
        response = self.upstream.getresponse()
        content = response.read()
        if fate == "hung":
            self._wait_for_client_to_leave()
        if fate != "answered":
            self.close_connection = True
        elif trouble.ignores_conditions and response.status == HTTPStatus.PRECONDITION_FAILED:
            self._answer(HTTPStatus.OK, {"ETag": '"overwritten"', "Content-Length": "0"}, b"")
        else:
            headers = {name: value for name, value in response.getheaders() if name != "Transfer-Encoding"}
            self._answer(response.status, {"Content-Length": str(len(content))} | headers, content)

    do_HEAD = do_PUT = do_POST = do_DELETE = do_GET

    def _wait_for_client_to_leave(self) -> None:
        with suppress(OSError):
            self.connection.recv(1)

    def _answer(self, status: int, headers: dict[str, str], content: bytes) -> None:
        self.send_response_only(status)
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)
