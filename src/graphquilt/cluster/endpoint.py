"""A supervisor's HTTPS server, which no crowd can keep from the callers that matter.

One thread reads and writes all connections, and the ranks of callers take turns at it. Only so many of a rank
are greeted at once, or have the same kind of request worked on. Whoever has waited a second for that is told
to come back later, which costs next to nothing. So no queue outlasts a caller's patience, and nobody is
served who has gone. docs/catalog.md has the reasons.
"""

import _thread
import asyncio
import logging
import math
import socket
import ssl
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from http import HTTPStatus
from typing import Final, NamedTuple, NoReturn

import uvloop

from graphquilt.cluster import processes
from graphquilt.cluster.reports import REPORT_PATH
from graphquilt.home.credentials import Credentials, Rank
from graphquilt.storage.catalog.etcd_members import ALIKE_HEADER, MEMBERS_HEADER, PROOF_HEADER
from graphquilt.storage.catalog.poster import IDLE_SECONDS, LATER, LATER_ALERT
from graphquilt.storage.transport import handshakes, wire

log = logging.getLogger(__name__)

WAIT_SECONDS: Final = 1.0
"""Callers wait twice as long for an answer."""
_WIDTH: Final = 8
_COMMITS_AT_ONCE: Final = 64
"""They mostly wait, to be made as a group."""
_ACCEPTS_AT_ONCE: Final = 64
_WORK_SECONDS: Final = 30
_MOVING_SECONDS: Final = 3.0
_MAX_READER_BYTES: Final = 1 << 14
_CHUNK_BYTES: Final = 1 << 16
_READ: Final = "/v3/kv/range"
_COMMIT: Final = "/v3/kv/txn"


class Request(NamedTuple):
    method: str
    path: str
    body: bytes
    is_from_node: bool
    members: str
    alike: str
    proof: str
    """These three are the headers of a client of the catalog."""


class Reply(NamedTuple):
    status: int
    body: bytes
    content_type: str = "application/json"
    lasts: float = 0
    """For so many seconds after it was asked for, it also answers the same request of others."""


class _Lane:
    """Lets so many callers in at once, in the order in which they came."""

    def __init__(self, width: int) -> None:
        self._places = asyncio.Semaphore(width)
        self._answered_at = -math.inf

    async def enter(self) -> bool:
        with suppress(TimeoutError):
            async with asyncio.timeout(WAIT_SECONDS):
                return await self._places.acquire()
        return False

    def leave(self) -> None:
        self._places.release()

    async def work(self, begin: Callable[[], Awaitable[Reply]]) -> Reply:
        """Clients bear with a crowd for far longer than with an outage, so a refusal says which it is."""
        if not await self.enter():
            if time.monotonic() - self._answered_at < _MOVING_SECONDS:
                return Reply(HTTPStatus.TOO_MANY_REQUESTS, LATER)
            return Reply(HTTPStatus.SERVICE_UNAVAILABLE, b"no leader: earlier requests get no answer")
        try:
            async with asyncio.timeout(_WORK_SECONDS):
                reply = await begin()
        finally:
            self.leave()
        if reply.status < HTTPStatus.INTERNAL_SERVER_ERROR:
            self._answered_at = time.monotonic()
        return reply


class _Crowd:
    """The callers of one rank."""

    def __init__(self) -> None:
        self._turns = asyncio.Semaphore(_WIDTH)
        self.greetings = _Lane(_WIDTH)
        self._lanes = defaultdict[str, _Lane](lambda: _Lane(_WIDTH), {_COMMIT: _Lane(_COMMITS_AT_ONCE)})
        self._unbegun: dict[Request, asyncio.Task[Reply]] = {}
        """The reads that others may still join."""
        self._lasting: dict[Request, tuple[float, Reply]] = {}

    async def turn(self) -> None:
        """Each round of the event loop serves only a few, and is thus short for the other ranks."""
        await self._turns.acquire()
        asyncio.get_running_loop().call_soon(self._turns.release)

    def lane(self, request: Request) -> _Lane:
        """So an etcd that hangs holds up no report, and commits hold up no read."""
        return self._lanes[request.path if request.path in (_READ, _COMMIT, REPORT_PATH) else request.method]

    async def read(self, request: Request, work: Callable[[Request], Awaitable[Reply]]) -> Reply:
        """One read answers all who came before it began, so sharing makes nothing stale."""
        if (lasting := self._lasting.get(request)) and time.monotonic() < lasting[0]:
            return lasting[1]
        if request not in self._unbegun:
            self._unbegun[request] = asyncio.create_task(self._share(request, work))
        return await self._unbegun[request]

    async def _share(self, request: Request, work: Callable[[Request], Awaitable[Reply]]) -> Reply:
        async def begin() -> Reply:
            del self._unbegun[request]
            began = time.monotonic()
            if (reply := await work(request)).lasts:
                self._lasting = {key: each for key, each in self._lasting.items() if began < each[0]}
                self._lasting[request] = began + reply.lasts, reply
            return reply

        await self.turn()  # Those who are in line now can join.
        try:
            return await self.lane(request).work(begin)
        finally:
            if self._unbegun.get(request) is asyncio.current_task():
                del self._unbegun[request]


class _Line:
    """One connection, in as much of HTTP/1.1 as clients need. A library's parser doubles a read's cost."""

    def __init__(self, plain: socket.socket, crowd: _Crowd) -> None:
        self.plain = plain
        self.crowd = crowd
        self.is_from_node = False
        self.heard_at = time.monotonic()
        self._loop = asyncio.get_running_loop()
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._text = bytearray()
        self._is_last = False

    async def hear_hello(self) -> bytes:
        hello = b""
        while not hello or (hello.startswith(b"\x16") and len(hello) < 5 + int.from_bytes(hello[3:5])):
            hello += await self._receive()
        return hello

    async def shake_hands(self, context: ssl.SSLContext) -> str | None:
        """Returns the name in the caller's certificate."""
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        while True:
            try:
                with suppress(ssl.SSLWantReadError):
                    self._tls.do_handshake()
                    return wire.common_name(self._tls)
            finally:
                await self._flush()  # A stranger is told why it is refused.
            await self._receive()
            await self.crowd.turn()

    async def next_request(self) -> Request:
        """Raises `ValueError` for what is no request of ours."""
        while (end := self._text.find(b"\r\n\r\n")) < 0:
            if len(self._text) > _MAX_READER_BYTES:
                raise ValueError
            await self._decrypt()
        first, *rows = self._text[:end].decode("latin-1").split("\r\n")
        method, path, version = first.split(" ")
        headers = {name.lower(): value.strip() for name, _, value in (row.partition(":") for row in rows)}
        length = headers.get("content-length", "" if method == "POST" else "0")
        if (
            not length.isdecimal()
            or len(length) > 12
            or (int(length) > _MAX_READER_BYTES and not self.is_from_node)
        ):
            self._is_last = True
            await self.send(Reply(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, b"request is too large"))
        self._is_last = version != "HTTP/1.1" or headers.get("connection", "").lower() == "close"
        del self._text[: end + 4]
        while len(self._text) < int(length):
            await self._decrypt()
        body = bytes(self._text[: int(length)])
        del self._text[: int(length)]
        ours = (headers.get(name.lower(), "") for name in (MEMBERS_HEADER, ALIKE_HEADER, PROOF_HEADER))
        return Request(method, path, body, self.is_from_node, *ours)

    async def send(self, reply: Reply) -> None:
        head = (
            f"HTTP/1.1 {reply.status} {HTTPStatus(reply.status).phrase}\r\n"
            f"Content-Type: {reply.content_type}\r\nContent-Length: {len(reply.body)}\r\n\r\n"
        ).encode()
        for start in range(0, len(reply.body) or 1, _CHUNK_BYTES):
            if start:
                await self.crowd.turn()
            self._tls.write((b"" if start else head) + reply.body[start : start + _CHUNK_BYTES])
            await self._flush()
        if self._is_last:
            raise ConnectionAbortedError
        if self._text:  # The caller has not waited for our reply, and must wait for its turn all the same.
            await self.crowd.turn()

    def require_waiting(self) -> None:
        if handshakes.has_hung_up(self.plain):
            raise ConnectionResetError

    async def _decrypt(self) -> None:
        if not self._incoming.pending:
            await self._receive()
        await self.crowd.turn()
        with suppress(ssl.SSLWantReadError):
            if not (text := self._tls.read(_CHUNK_BYTES)):
                raise ConnectionResetError
            self._text += text

    async def _receive(self) -> bytes:
        if not (data := await self._loop.sock_recv(self.plain, _CHUNK_BYTES)):
            raise ConnectionResetError
        self._incoming.write(data)
        self.heard_at = time.monotonic()
        return data

    async def _flush(self) -> None:
        if data := self._outgoing.read():
            await self._loop.sock_sendall(self.plain, data)


class Endpoint:
    """Each call of `answer` has a thread of its own."""

    def __init__(self, listener: socket.socket, credentials: Credentials, answer: Callable[[Request], Reply]):
        self._listener = listener
        self._answer = answer
        self._tls = credentials.server_context()
        self._tls.num_tickets = 0  # Clients keep their connections and never resume a session.
        self._inner, self._nodes, self._readers = _Crowd(), _Crowd(), _Crowd()
        self._by_badge = {
            credentials.badge(Rank.INNER).encode(): self._inner,
            credentials.badge(Rank.NODE).encode(): self._nodes,
        }
        self._guard = handshakes.Guard()
        self._loop = uvloop.new_event_loop()
        self._lines: dict[asyncio.Task[None], _Line] = {}

    def serve(self) -> NoReturn:
        """A server that had lost track of a turn or of a caller would be deaf, and look healthy."""
        self._loop.set_exception_handler(
            lambda _, context: processes.end("its server has failed", context.get("exception"))
        )
        self._listener.setblocking(False)
        self._listen()
        self._drop_the_idle()
        self._loop.run_forever()
        processes.end("its server has stopped")

    def _listen(self) -> None:
        self._loop.add_reader(self._listener, self._accept)

    def _drop_the_idle(self) -> None:
        """A client is the first to give a connection up."""
        since = time.monotonic() - IDLE_SECONDS - _WORK_SECONDS
        for line in self._lines.values():
            if line.heard_at < since:
                with suppress(OSError):
                    line.plain.shutdown(socket.SHUT_RDWR)
        self._loop.call_later(_WORK_SECONDS, self._drop_the_idle)

    def _accept(self) -> None:
        for _ in range(_ACCEPTS_AT_ONCE):
            try:
                plain, _ = self._listener.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError:  # Out of descriptors, until some connection ends.
                self._loop.remove_reader(self._listener)
                self._loop.call_later(0.01, self._listen)
                return
            self._guard.admit(plain)
            line = _Line(plain, self._readers)
            self._lines[call := self._loop.create_task(self._attend(line))] = line
            call.add_done_callback(self._forget)

    def _forget(self, call: asyncio.Task[None]) -> None:
        plain = self._lines.pop(call).plain
        self._guard.forget(plain)
        plain.close()
        call.result()

    async def _attend(self, line: _Line) -> None:
        with suppress(OSError, ValueError):  # The caller is a stranger, or has gone.
            line.plain.setblocking(False)
            line.plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await self._greet(line)
            while True:
                await line.send(await self._reply(line, await line.next_request()))

    async def _greet(self, line: _Line) -> None:
        """A hello is in the clear. Its badge says whom to greet first, and the certificate then proves it."""
        hello = await line.hear_hello()
        line.crowd = next((crowd for badge, crowd in self._by_badge.items() if badge in hello), self._readers)
        if not await line.crowd.greetings.enter():
            line.plain.send(LATER_ALERT)
            raise ConnectionRefusedError
        await line.crowd.turn()  # The longer those inside wait for a turn, the fewer are let in.
        line.crowd.greetings.leave()
        line.require_waiting()
        name = await line.shake_hands(self._tls)
        self._guard.note_greeted(line.plain, name, is_spare=line.crowd is not self._inner)
        line.is_from_node = name == wire.WRITER
        if not (line.is_from_node and line.crowd is self._inner):
            line.crowd = self._nodes if line.is_from_node else self._readers

    async def _reply(self, line: _Line, request: Request) -> Reply:
        def begin() -> Awaitable[Reply]:
            line.require_waiting()
            return self._work(request)

        is_read = request.method == "GET" or request.path == _READ
        # Marks and the steps of a restore are few, and members of the last release show no badge.
        if line.crowd is self._inner or (
            line.is_from_node and not (is_read or request.path.startswith("/v3/"))
        ):
            return await begin()
        if is_read:
            return await line.crowd.read(request, self._work)
        return await line.crowd.lane(request).work(begin)

    def _work(self, request: Request) -> Awaitable[Reply]:
        """`Thread.start` would wait for ever for a thread that finds no memory."""
        done: asyncio.Future[Reply] = self._loop.create_future()

        def settle(reply: Reply) -> None:
            if not done.done():
                done.set_result(reply)

        def work() -> None:
            try:
                reply = self._answer(request)
            except Exception:
                log.exception("could not answer a request")
                reply = Reply(HTTPStatus.INTERNAL_SERVER_ERROR, b"the node has failed: see its log")
            self._loop.call_soon_threadsafe(settle, reply)

        try:
            _thread.start_new_thread(work, ())
        except RuntimeError:
            settle(Reply(HTTPStatus.SERVICE_UNAVAILABLE, b"no leader: the node can start no thread"))
        return done
