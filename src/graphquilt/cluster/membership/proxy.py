"""The program that listens on etcd's ports, and keeps strangers from using up etcd's descriptors.

etcd lets any number of callers sit in an unfinished handshake, and has no flag against that. So it listens
on loopback alone, and this passes the bytes on, still encrypted. It is a process of its own, so that a busy
supervisor delays no vote, and imports nothing of ours, so that it starts as quickly as etcd.

Versions 0.2 and 0.3 commit to etcd without heeding the bolt. So while the member's file `BOLTED` exists,
the clients' port passes nothing on for a caller whose handshake did not say that it does.
"""

import asyncio
import math
import os
import resource
import socket
import sys
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import Final

LOOPBACK: Final = "127.0.0.1"
HANDSHAKE_SECONDS: Final = 30
BOLTED: Final = "bolted"
_HEEDS_THE_BOLT: Final = b"graphquilt-heeds-the-bolt"
"""As `credentials` has it."""
_SHORTEST_STAY_SECONDS: Final = 0.1
"""Nobody makes room sooner than this, or a quick crowd would push out those who are no strangers too."""
_MOST_STRANGERS: Final = 2048
_GREETING_BYTES: Final = 500
"""etcd's half of a handshake has its certificate, and is longer. Whatever may come before that is shorter."""
_CHUNK_BYTES: Final = 1 << 16
_KEEPALIVE_SECONDS: Final = 30


def command(host: str, ports: Mapping[int, int], folder: str) -> list[str]:
    """`ports` has, for each port that is listened on, etcd's own. The clients' comes first."""
    isolated = (sys.executable, "-I", "-S")  # Stricter than `paths.PYTHON`, which cannot be imported here.
    return [*isolated, __file__, host, folder, *(f"{port}:{own}" for port, own in ports.items())]


class Proxy:
    def __init__(self, etcds_port: int, bolted: str | None = None) -> None:
        self._bolted = bolted
        self._etcds_port = etcds_port
        self._calls: set[asyncio.Task[None]] = set()
        self._strangers: dict[socket.socket, float] = {}
        """From when each caller may be dropped whom etcd has not admitted, the oldest first."""

    async def serve(self, listener: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        listener.setblocking(False)
        while True:
            try:
                caller, _ = await loop.sock_accept(listener)
            except OSError:
                await asyncio.sleep(0.01)
                continue
            await self._make_room()
            self._strangers[caller] = time.monotonic() + _SHORTEST_STAY_SECONDS
            call = loop.create_task(self._put_through(caller))
            self._calls.add(call)
            call.add_done_callback(self._calls.discard)
            await asyncio.sleep(0)  # Accepting does not yield while there is a queue.

    async def _make_room(self) -> None:
        """A caller takes two descriptors, and there are two proxies. A third is left for the others."""
        descriptors, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        while len(self._strangers) >= min(descriptors // 6, _MOST_STRANGERS):
            now = time.monotonic()
            if oldest := next((caller for caller, until in self._strangers.items() if until < now), None):
                self._drop_if_stranger(oldest)
            else:
                await asyncio.sleep(0.005)

    def _let_stay(self, caller: socket.socket, seconds: float) -> None:
        if caller in self._strangers:
            self._strangers[caller] = time.monotonic() + seconds

    def _drop_if_stranger(self, caller: socket.socket) -> None:
        if self._strangers.pop(caller, None) is not None:
            _hang_up(caller)

    async def _put_through(self, caller: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        deadline = loop.call_later(HANDSHAKE_SECONDS, self._drop_if_stranger, caller)
        said, hello, came_at = 0, b"", time.monotonic()

        def caller_says(data: bytes) -> None:
            """Its hello is in the clear, and ends before etcd answers. It may have come before the bolt.

            If those who wait for etcd were dropped, a busy one would greet only callers who have gone.
            """
            nonlocal hello
            if not said:
                hello = (hello + data)[:_CHUNK_BYTES]
                if _is_whole(hello):
                    self._let_stay(caller, math.inf)
            elif self._bolted and _HEEDS_THE_BOLT not in hello and os.access(self._bolted, os.F_OK):
                raise ConnectionRefusedError

        def etcd_says(data: bytes) -> None:
            """After its greeting, etcd sends a stranger nothing but a refusal, and then hangs up."""
            nonlocal said
            if not said:  # The caller's reply, and etcd's to that, may each take as long again.
                self._let_stay(caller, _SHORTEST_STAY_SECONDS + 2 * (time.monotonic() - came_at))
            if said > _GREETING_BYTES:
                self._strangers.pop(caller, None)
            said += len(data)

        with caller, suppress(OSError):
            if first := await loop.sock_recv(caller, _CHUNK_BYTES):
                caller_says(first)
                with socket.socket() as etcd:
                    _tune(caller)
                    _tune(etcd)
                    await asyncio.wait_for(loop.sock_connect(etcd, (LOOPBACK, self._etcds_port)), 5)
                    await loop.sock_sendall(etcd, first)
                    await asyncio.gather(
                        _pass_on(caller, etcd, caller_says), _pass_on(etcd, caller, etcd_says)
                    )
        self._strangers.pop(caller, None)
        deadline.cancel()


def _is_whole(hello: bytes) -> bool:
    """Whether it is one record of TLS with one message of a handshake, which etcd must answer."""
    record, message = int.from_bytes(hello[3:5]), int.from_bytes(hello[6:9])
    return hello.startswith(b"\x16") and len(hello) == 5 + record == 9 + message


async def _pass_on(source: socket.socket, target: socket.socket, note: Callable[[bytes], None]) -> None:
    loop = asyncio.get_running_loop()
    with suppress(OSError):
        while data := await loop.sock_recv(source, _CHUNK_BYTES):
            note(data)
            await loop.sock_sendall(target, data)
            await asyncio.sleep(0)  # Nor does a transfer that never has to wait.
    _hang_up(source)
    _hang_up(target)


def _hang_up(connection: socket.socket) -> None:
    """Whoever waits on the connection then sees its end."""
    with suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)


def _tune(connection: socket.socket) -> None:
    """As etcd does for its own."""
    connection.setblocking(False)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_SECONDS)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, _KEEPALIVE_SECONDS)


async def _main(host: str, folder: str, *pairs: str) -> None:
    proxies = []
    for pair in pairs:
        port, own = map(int, pair.split(":"))
        proxy = Proxy(own, f"{folder}/{BOLTED}" if pair == pairs[0] else None)
        proxies.append(proxy.serve(socket.create_server((host, port), backlog=1 << 16)))
    await asyncio.gather(*proxies)


if __name__ == "__main__":
    asyncio.run(_main(*sys.argv[1:]))
