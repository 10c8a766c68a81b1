"""Helpers for a node's processes: children that die with their supervisor, its lock, and their ports."""

import errno
import fcntl
import logging
import os
import signal
import socket
import struct
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import NoReturn
from urllib.parse import urlsplit

import psutil

from graphquilt import children
from graphquilt.errors import UsageError
from graphquilt.home import Home
from graphquilt.paths import with_our_imports

log = logging.getLogger(__name__)

_CONNECT_SECONDS = 5.0
_LAST_WORDS_SECONDS = 5
_SHORTEST_PAUSE = 0.1
_LONGEST_PAUSE = 2.0
_STEADY_SECONDS = 5.0
_UNBORN_LOOKS = 10
_UNBORN_LOOK_SECONDS = 2.0
_children: set[int] = set()
_FLOCK = struct.Struct("hhqqi4x")  # Linux's struct flock: type, whence, start, length, pid.


@contextmanager
def child(
    command: Sequence[str], *, env: Mapping[str, str] | None = None, stdin: int = subprocess.DEVNULL
) -> Iterator[subprocess.Popen[bytes]]:
    """Start a process in our own group. It is killed when the block ends, or when we die."""
    die_with_parent = partial(children.die_with, os.getpid())
    with subprocess.Popen(
        command, stdin=stdin, env=with_our_imports(env), preexec_fn=die_with_parent
    ) as process:
        _children.add(process.pid)
        try:
            yield process
        finally:
            process.kill()
            _children.discard(process.pid)


def end(reason: str, error: BaseException | None = None) -> NoReturn:
    """End this process, so that another is started. Neither its threads nor its log can prevent that."""
    try:
        signal.alarm(_LAST_WORDS_SECONDS)
        log.error("ending, because %s", reason, exc_info=error)
    finally:
        os._exit(1)


def end_with_any_thread() -> None:
    """A process that went on without one of its threads would look healthy, and be of no use."""
    threading.excepthook = lambda failure: end("one of its threads has died", failure.exc_value)
    threading.Thread(target=_end_if_one_never_begins, name="threads", daemon=True).start()


def _end_if_one_never_begins() -> NoReturn:
    """A new thread that finds no memory ends in silence, and `Thread.start` then waits for it for ever."""
    looks = Counter[threading.Thread]()
    while max(looks.values(), default=0) < _UNBORN_LOOKS:
        time.sleep(_UNBORN_LOOK_SECONDS)
        looks = Counter({each: looks[each] + 1 for each in threading.enumerate() if not each.is_alive()})
    end("one of its threads has never begun")


def reap_orphans() -> NoReturn:
    """A container's first process inherits every orphan, and each stays a zombie until it is waited for."""
    while True:
        with suppress(ChildProcessError):
            ended = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)
            time.sleep(_SHORTEST_PAUSE)  # One of our own may have ended before it was listed.
            if ended and ended.si_pid not in _children:
                os.waitpid(ended.si_pid, os.WNOHANG)
            continue
        time.sleep(_LONGEST_PAUSE)


def attempts() -> Iterator[None]:
    """Yield for ever, with a pause between attempts that grows while they keep ending quickly."""
    pause = _SHORTEST_PAUSE
    while True:
        began = time.monotonic()
        yield
        was_steady = time.monotonic() - began > _STEADY_SECONDS
        pause = _SHORTEST_PAUSE if was_steady else min(2 * pause, _LONGEST_PAUSE)
        time.sleep(pause)


def is_taken(host: str, port: int) -> bool:
    """Whether some program has this port. Asking never keeps a server from taking it."""
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind((host, port))
        except OSError as error:
            return error.errno == errno.EADDRINUSE
    return False


def listens(url: str) -> bool:
    address = urlsplit(url)
    try:
        with socket.create_connection((address.hostname, address.port or 0), timeout=_CONNECT_SECONDS):
            return True
    except OSError:
        return False


def claim(home: Home, name: str) -> None:
    """Take the lock that makes this process the node's only supervisor. It lasts until the process ends."""
    path = _lock_file(home, name)
    path.parent.mkdir(exist_ok=True)
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except (BlockingIOError, PermissionError) as error:
        os.close(descriptor)
        raise UsageError(f"{name} is already running, as process {supervisor_pid(home, name)}") from error


def supervisor_pid(home: Home, name: str) -> int | None:
    """The process that holds the node's lock. We ask the kernel, so a stale file cannot mislead us."""
    try:
        with _lock_file(home, name).open("rb") as file:
            answer = fcntl.fcntl(file, fcntl.F_GETLK, _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0))
    except (FileNotFoundError, PermissionError):
        return None
    kind, *_, pid = _FLOCK.unpack(answer)
    # The pid is 0 if the holder is in another namespace, and signalling 0 would hit our own group.
    return int(pid) if kind != fcntl.F_UNLCK and pid > 0 else None


def is_paused(home: Home, name: str) -> bool:
    """Whether a signal has stopped the node's supervisor. This is known only for nodes on this machine."""
    pid = supervisor_pid(home, name)
    with suppress(psutil.NoSuchProcess):
        return pid is not None and psutil.Process(pid).status() == psutil.STATUS_STOPPED
    return False


def _lock_file(home: Home, name: str) -> Path:
    return home.path / "locks" / name
