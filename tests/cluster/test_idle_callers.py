"""Dropping another process's idle callers. Here this process stands for etcd."""

import os
import socket

import pytest

from graphquilt.cluster.membership import idle_callers


def may_borrow_descriptors() -> bool:
    try:
        with os.fdopen(os.pidfd_open(os.getpid()), "rb", buffering=0) as process:
            idle_callers._drop_if_idle(process.fileno(), process.fileno(), port=0)
    except OSError:
        return False
    return True


pytestmark = NEEDS_PIDFD = pytest.mark.skipif(not may_borrow_descriptors(), reason="pidfd_getfd is forbidden")
FORBIDDEN = pytest.mark.xfail(
    strict=True, raises=OSError, reason="x10: without pidfd_getfd, only a firewall keeps idle callers out"
)


@pytest.mark.parametrize("system_call", [idle_callers._PIDFD_GETFD, pytest.param(-1, marks=FORBIDDEN)])
def test_only_the_callers_of_the_clients_port_are_dropped(monkeypatch, system_call):
    monkeypatch.setattr(idle_callers, "_PIDFD_GETFD", system_call)
    monkeypatch.setattr(idle_callers, "_CROWD", 0)
    monkeypatch.setattr(idle_callers, "IDLE_SECONDS", -1)
    with (
        socket.create_server(("127.0.0.1", 0)) as clients,
        socket.create_server(("127.0.0.1", 0)) as peers,
        socket.create_connection(clients.getsockname(), 60) as stranger,
        socket.create_connection(peers.getsockname(), 60) as peer,
        clients.accept()[0],
        peers.accept()[0] as from_peer,
    ):
        idle_callers._drop_if_crowded(os.getpid(), clients.getsockname()[1])
        assert stranger.recv(1) == b""
        from_peer.sendall(b"x")
        assert peer.recv(1) == b"x"
        socket.create_connection(clients.getsockname()).close()


@pytest.mark.xfail(strict=True, raises=BlockingIOError, reason="a known issue in README.md")
def test_a_crowd_that_keeps_reconnecting_is_dropped_too(monkeypatch):
    monkeypatch.setattr(idle_callers, "_CROWD", 0)
    monkeypatch.setattr(idle_callers, "IDLE_SECONDS", 3600)  # It always reconnects sooner than that.
    with (
        socket.create_server(("127.0.0.1", 0)) as clients,
        socket.create_connection(clients.getsockname(), 60) as stranger,
        clients.accept()[0],
    ):
        idle_callers._drop_if_crowded(os.getpid(), clients.getsockname()[1])
        stranger.setblocking(False)
        assert stranger.recv(1) == b""
