"""Taking connections, within limits that keep any client from using up a worker's memory or descriptors."""

import asyncio
import logging
import os
import resource
import socket
import struct
from functools import cache, partial
from http import HTTPStatus
from typing import Any, Final

import h11
import uvicorn
from uvicorn.protocols.http.h11_impl import H11Protocol

from graphquilt.serving import api

log = logging.getLogger(__name__)

KEEP_ALIVE_SECONDS: Final = 620
"""Longer than load balancers keep an idle connection, or they would send requests into one that we close."""
ADMIT: Final = "admit"
"""Under this key, a request's state has what to call once its client is known to be no stranger."""
IS_OUR_USERS: Final = "is our user's"
"""And under this one, what to call to learn whether the client runs as the server's own user."""
WAITING: Final = "waiting"
"""And under this one, the set of the tasks that answer the client. They are cancelled if it hangs up."""
_SENDING_SECONDS: Final = 105
_MOST_HEADER_BYTES: Final = 1 << 16
_MOST_BODY_BYTES: Final = 8 * api.MOST_BODY_BYTES
"""Many clients read our refusal of a large body only once they have sent it."""
_MOST_STRANGERS: Final = 4096
_RETRY_SECONDS: Final = 0.1
_NETLINK_SOCK_DIAG, _BY_FAMILY, _IS_A_REQUEST, _ALL = 4, 20, 1, 0xFFFFFFFF
_REQUEST: Final = struct.Struct("=IHH8xBB2xI4s16s16s4xII")
"""A netlink header and `inet_diag_req_v2`."""
_REPLY: Final = struct.Struct("=4xH10x4x4s56xII")
"""The kind of message, and from `inet_diag_msg` the ports, the user and the inode."""


async def accept(server: uvicorn.Server, listener: socket.socket) -> None:
    """The oldest stranger makes room for a new one, even in the midst of its TLS handshake."""
    loop = asyncio.get_running_loop()
    room = min(resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2, _MOST_STRANGERS)
    closing_seconds = _SENDING_SECONDS if server.config.ssl else None  # They include sending the last answer.
    tasks: set[asyncio.Task[None]] = set()
    strangers: dict[socket.socket, asyncio.Task[None]] = {}

    async def converse(connection: socket.socket) -> None:
        forget = partial(strangers.pop, connection, None)
        state = {
            ADMIT: forget,
            IS_OUR_USERS: cache(partial(is_our_users, connection)),
            WAITING: (waiting := set[asyncio.Task[None]]()),
        }
        protocol = _Protocol(server.config, server.server_state, state)
        try:
            await loop.connect_accepted_socket(
                lambda: protocol, connection, ssl=server.config.ssl, ssl_shutdown_timeout=closing_seconds
            )
            await protocol.lost.wait()
            while waiting:
                waiting.pop().cancel()
        except OSError as error:
            log.debug("a handshake failed: %s", error)
        finally:
            forget()
            if protocol.transport:
                protocol.transport.abort()

    while True:
        try:
            connection, _ = await loop.sock_accept(listener)
        except OSError as error:
            log.warning("cannot take a connection: %s", error)
            await asyncio.sleep(_RETRY_SECONDS)
            continue
        if len(strangers) >= room:
            strangers.pop(next(iter(strangers))).cancel()
        strangers[connection] = task = asyncio.create_task(converse(connection))
        tasks.add(task)
        task.add_done_callback(tasks.discard)


class _Protocol(H11Protocol):
    """Uvicorn's faster parser drops the body of a request that offers HTTP/2, as Java's do by default."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.lost = asyncio.Event()

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        self.conn = self._parser = _BoundedParser(transport)

    def _should_upgrade(self) -> bool:
        """Uvicorn would log each offer that it declines."""
        return False

    def connection_lost(self, exc: Exception | None) -> None:
        self._parser.hanging_up.cancel()
        self.lost.set()
        super().connection_lost(exc)


class _BoundedParser(h11.Connection):
    """It hangs up on a request that is too large, or that takes too long to arrive."""

    def __init__(self, transport: asyncio.Transport) -> None:
        super().__init__(h11.SERVER, _MOST_HEADER_BYTES)
        self._transport = transport
        self._expect_request(_SENDING_SECONDS)

    def _expect_request(self, seconds: float) -> None:
        self._body_bytes = 0
        self.hanging_up = asyncio.get_running_loop().call_later(seconds, self._transport.abort)

    def next_event(self) -> Any:
        try:
            event = super().next_event()
        except h11.RemoteProtocolError as error:
            if error.error_status_hint != HTTPStatus.REQUEST_HEADER_FIELDS_TOO_LARGE:
                raise
            return self._hang_up()
        if isinstance(event, h11.Request):
            lines = (len(name) + len(value) + len(": \r\n") for name, value in event.headers)
            if len(event.target) + sum(lines) > _MOST_HEADER_BYTES:
                return self._hang_up()
        elif isinstance(event, h11.Data):
            self._body_bytes += len(event.data)
            if self._body_bytes > _MOST_BODY_BYTES:
                return self._hang_up()
        elif isinstance(event, h11.EndOfMessage):
            self.hanging_up.cancel()
            self._expect_request(KEEP_ALIVE_SECONDS + 30)
        return event

    def _hang_up(self) -> type[h11.NEED_DATA]:
        self._transport.close()
        return h11.NEED_DATA


def is_our_users(connection: socket.socket) -> bool:
    """Whether our own user is at the other end of a connection. Linux tells that through sock_diag(7).

    False if that cannot be told. A socket that has been closed has no inode, and passes for root's.
    """
    family = connection.family
    try:
        ends = connection.getpeername(), connection.getsockname()
        ports = struct.pack("!HH", *(end[1] for end in ends))
        hosts = (socket.inet_pton(family, end[0]) for end in ends)
        header = _REQUEST.size, _BY_FAMILY, _IS_A_REQUEST
        with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
            kernel.send(_REQUEST.pack(*header, family, socket.IPPROTO_TCP, _ALL, ports, *hosts, _ALL, _ALL))
            kind, found, user, inode = _REPLY.unpack_from(kernel.recv(4096, socket.MSG_DONTWAIT))
    except (OSError, struct.error):
        return False
    return bool(inode) and (kind, found, user) == (_BY_FAMILY, ports, os.geteuid())
