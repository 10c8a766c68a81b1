"""An object store for a process that was forked after its parent had used one.

The library does its requests in threads that it starts only once, so in such a child they would never end.
The child therefore starts a fresh process, its *relay*, and has that make each call. What is pickled here
passes only between those two, on sockets that have no names.
"""

import builtins
import functools
import itertools
import os
import signal
import socket
import subprocess
import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection, Pipe
from typing import Any, NamedTuple

from obstore import exceptions

from graphquilt import children
from graphquilt.hangs import HangDetector, HungError
from graphquilt.storage import object_stores


class _Call(NamedTuple):
    url: str
    timeout: int
    environment: Mapping[str, str]
    method: str
    arguments: list[Any]
    options: dict[str, Any]


class _Fetched:
    def __init__(self, content: bytes, attributes: dict[str, str]) -> None:
        self.attributes = attributes
        self._content = content

    def bytes(self) -> bytes:
        return self._content


class _Listing(list[Any]):
    def collect(self) -> list[Any]:
        return self


class RelayedStore:
    """Has those methods of the library's stores that we use."""

    def __init__(self, url: str, timeout: int, environment: Mapping[str, str]) -> None:
        self._call = functools.partial(_Call, url, timeout, environment)

    def get(self, *arguments: object, **options: object) -> _Fetched:
        return _Fetched(*self._relay("get", *arguments, **options))

    def list(self, *arguments: object, **options: object) -> _Listing:
        return _Listing(self._relay("list", *arguments, **options))

    def __getattr__(self, method: str) -> Callable[..., Any]:
        return functools.partial(self._relay, method)

    def _relay(self, method: str, *arguments: object, **options: object) -> Any:
        plain = [bytes(each) if isinstance(each, memoryview) else each for each in arguments]
        try:
            with _relay_of(os.getpid()).connect() as line:
                line.send(tuple(self._call(method, plain, options)))
                error, answer = line.recv()
        except (EOFError, OSError, HungError) as failure:
            raise exceptions.GenericError(
                f"the process that makes our requests failed: {failure!r}"
            ) from None
        if error:
            kind = getattr(exceptions, error, None) or getattr(builtins, error, exceptions.GenericError)
            raise kind(answer)
        return answer


class _Relay:
    """It is started again if it dies or hangs, and ends once our socket to it is closed."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._running: tuple[subprocess.Popen[bytes], socket.socket] | None = None

    @contextmanager
    def connect(self) -> Iterator[Connection]:
        with self._lock:
            if self._running is None or self._running[0].poll() is not None:
                if self._running:
                    self._running[1].close()
                self._running = children.start(__name__)
            relay, entrance = self._running
            ours, theirs = Pipe()
            with theirs:
                socket.send_fds(entrance, [b"."], [theirs.fileno()])
        try:
            with ours, HangDetector(relay.pid).guarding(ours):
                yield ours
        except HungError:
            relay.kill()
            relay.wait()
            raise


_relays: dict[int, _Relay] = {}


def _relay_of(pid: int) -> _Relay:
    return _relays.setdefault(pid, _Relay())


def _serve() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Our parent decides what Ctrl-C means.
    parent = children.parent()
    opening = threading.Lock()
    while descriptors := socket.recv_fds(parent, 1, 1)[1]:
        threading.Thread(target=_answer, args=[Connection(descriptors[0]), opening], daemon=True).start()
    os._exit(0)


def _answer(line: Connection, opening: "threading.Lock") -> None:
    with line, suppress(EOFError, ConnectionError):
        call = _Call(*line.recv())
        try:
            with opening:
                for name in object_stores.environment().keys() - call.environment.keys():
                    del os.environ[name]
                os.environ.update(call.environment)
                store, _ = object_stores.locate(call.url, timeout=call.timeout)
            answer: Any = getattr(store, call.method)(*call.arguments, **call.options)
            if call.method == "get":
                attributes = answer.attributes  # Reading uses the answer up.
                answer = bytes(answer.bytes()), attributes
            elif call.method == "list" and "chunk_size" in call.options:  # Such a caller wants the first.
                answer = list(itertools.islice(answer, 1))
            elif call.method == "list":
                answer = answer.collect()
        except Exception as error:
            line.send((type(error).__name__, str(error)))
        else:
            line.send((None, answer))


if __name__ == "__main__":
    _serve()
