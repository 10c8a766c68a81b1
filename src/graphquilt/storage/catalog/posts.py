"""Small HTTPS requests on kept connections. A commit makes forty, for which httpx is too slow."""

import http.client
import select
import ssl
import time
from base64 import b64encode
from collections import defaultdict, deque
from collections.abc import Mapping
from contextlib import suppress
from typing import Final
from urllib.parse import SplitResult, unquote_to_bytes, urlsplit

_IDLE_SECONDS: Final = 5.0
_CONNECT_SECONDS: Final = 4.0


class NotSentError(OSError):
    """There was no connection, so the server has done nothing."""


class Poster:
    """Safe to share between threads."""

    def __init__(self, tls: ssl.SSLContext, headers: Mapping[str, str] | None = None) -> None:
        self._tls = tls
        self._headers = {name: value.encode() for name, value in (headers or {}).items()}
        self._idle: defaultdict[str, deque[tuple[http.client.HTTPSConnection, float]]] = defaultdict(deque)
        self._is_closed = False

    def post(self, url: str, body: bytes, timeout: float) -> tuple[int, bytes]:
        """The reply's status and content. Every failure is an `OSError`."""
        target = urlsplit(url)
        headers = self._headers
        if login := target.netloc.rpartition("@")[0]:
            headers = headers | {"Authorization": b"Basic " + b64encode(unquote_to_bytes(login))}
        connection = self._take_idle(target.netloc) or self._connect(target, min(timeout, _CONNECT_SECONDS))
        try:
            connection.sock.settimeout(timeout)
            connection.request("POST", target.path, body, headers)
            with connection.getresponse() as response:
                content = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            raise OSError(repr(error)) from error
        self._idle[target.netloc].append((connection, time.monotonic()))
        if self._is_closed:
            self.close()
        return response.status, content

    def close(self) -> None:
        """A connection that is in use is closed when its request ends."""
        self._is_closed = True
        for idle in list(self._idle.values()):
            with suppress(IndexError):
                while True:
                    idle.pop()[0].close()

    def _take_idle(self, address: str) -> http.client.HTTPSConnection | None:
        with suppress(IndexError):
            while True:
                connection, since = self._idle[address].pop()
                if connection.sock and time.monotonic() - since < _IDLE_SECONDS:
                    hang_up = select.poll()
                    hang_up.register(connection.sock, select.POLLIN)
                    if not hang_up.poll(0):
                        return connection
                connection.close()
        return None

    def _connect(self, target: SplitResult, seconds: float) -> http.client.HTTPSConnection:
        connection = None
        try:
            address = target.netloc.rpartition("@")[2]
            connection = http.client.HTTPSConnection(address, timeout=seconds, context=self._tls)
            connection.connect()
        except (OSError, ValueError, http.client.InvalidURL) as error:
            if connection:
                connection.close()
            raise NotSentError(repr(error)) from error
        return connection
