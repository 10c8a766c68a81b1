"""Hangs up on etcd's idle callers when there is a crowd of them.

On its clients' port etcd waits for ever for a handshake, and at its limit on descriptors it accepts nobody.
No flag changes that. But Linux lets us, as its parent, borrow its descriptors.
"""

import ctypes
import errno
import logging
import os
import resource
import socket
import struct
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Final

log = logging.getLogger(__name__)

IDLE_SECONDS: Final = 10
"""Our clients do not use a connection again after so long. Bytes from the caller do not count."""
_CROWD: Final = 10_000
_LOOK_SECONDS: Final = 1
_PIDFD_GETFD: Final = 438
_TCP_INFO: Final = struct.Struct("B43xI")  # Linux's struct tcp_info: the state, and last_data_sent in ms.
_ESTABLISHED: Final = 1
_libc = ctypes.CDLL(None, use_errno=True)


@contextmanager
def dropping_idle_callers(pid: int, port: int) -> Iterator[None]:
    ended = threading.Event()

    def keep_dropping() -> None:
        while not ended.wait(_LOOK_SECONDS):
            try:
                _drop_if_crowded(pid, port)
            except (ProcessLookupError, FileNotFoundError):
                return
            except OSError as error:
                log.warning("cannot drop etcd's idle callers; keep them out by a firewall: %s", error)
                ended.wait(60)

    threading.Thread(target=keep_dropping, name="idle-callers", daemon=True).start()
    try:
        yield
    finally:
        ended.set()


def _drop_if_crowded(pid: int, port: int) -> None:
    descriptors = os.listdir(f"/proc/{pid}/fd")  # noqa: PTH208  Only the numbers are wanted.
    limit, _ = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    if len(descriptors) <= min(limit // 2, _CROWD):
        return
    process = os.pidfd_open(pid)
    try:
        dropped = sum(_drop_if_idle(process, int(descriptor), port) for descriptor in descriptors)
    finally:
        os.close(process)
    if dropped:
        log.warning("dropped %d idle callers of etcd; only the nodes need to reach port %d", dropped, port)


def _drop_if_idle(process: int, descriptor: int, port: int) -> bool:
    borrowed = _libc.syscall(_PIDFD_GETFD, process, descriptor, 0)
    if borrowed < 0:
        if (code := ctypes.get_errno()) == errno.EBADF:  # It has just been closed.
            return False
        raise OSError(code, os.strerror(code))
    try:
        connection = socket.socket(fileno=borrowed)
    except OSError:  # It is no socket.
        os.close(borrowed)
        return False
    with connection, suppress(OSError):
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        state, idle_ms = _TCP_INFO.unpack(info)
        if state == _ESTABLISHED and connection.getsockname()[1] == port and idle_ms > 1000 * IDLE_SECONDS:
            connection.shutdown(socket.SHUT_RDWR)
            return True
    return False
