"""Strangers crowd the ports of a real etcd member, whose processes have few descriptors."""

import selectors
import socket
import ssl
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

import httpx
import psutil
import pytest

from graphquilt.cluster import reports
from graphquilt.cluster.membership.member_disk import SLOTS
from graphquilt.home import Port
from graphquilt.storage.transport import wire
from tests.cluster.members import A, assert_whole, disk_of, etcd_of, members, write
from tests.local_cluster import LocalCluster, eventually

__all__ = ["members"]
DESCRIPTORS = 256
CROWD = 400


def client_hello() -> bytes:
    sent = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), sent, server_hostname="etcd").do_handshake()
    return sent.read()


@contextmanager
def crowding(port: int, words: bytes) -> Iterator[list[int]]:
    """Each stranger says `words`, and calls again as soon as it is dropped. Yields a list of those calls."""
    calls: list[int] = []
    ended = threading.Event()

    def call() -> None:
        with suppress(OSError):
            stranger = socket.create_connection(("127.0.0.1", port), 60)
            waiting.register(stranger, selectors.EVENT_READ)
            stranger.sendall(words)

    def keep_calling() -> None:
        while not ended.is_set():
            for key, _ in waiting.select(0.1):
                with suppress(OSError):
                    if key.fileobj.recv(1 << 16):
                        continue
                waiting.unregister(key.fileobj).fileobj.close()
                calls.append(port)
                call()

    wire.allow_many_sockets()
    with selectors.DefaultSelector() as waiting:
        for _ in range(CROWD):
            call()
        (thread := threading.Thread(target=keep_calling)).start()
        try:
            yield calls
        finally:
            ended.set()
            thread.join()
            for key in waiting.get_map().values():
                key.fileobj.close()


@pytest.mark.parametrize(
    ("whose", "words"),
    [("clients", b""), ("clients", client_hello()), ("peers", b"\x16")],
    ids=["silent", "greeting", "at the peers"],
)
def test_a_crowd_that_keeps_reconnecting_keeps_nobody_out(
    members: LocalCluster, whose: str, words: bytes
) -> None:
    node = members.description.node(A)
    service = Port.CATALOG if whose == "clients" else SLOTS[disk_of(members, A).slot()]
    children = psutil.Process(members.pgid(A)).children()
    for child in children:
        child.rlimit(psutil.RLIMIT_NOFILE, (DESCRIPTORS, DESCRIPTORS))
    with ExitStack() as stack:
        tls = members.home.credentials.client_context()
        known = stack.enter_context(
            tls.wrap_socket(socket.create_connection((node.host, node.port_of(service))))
        )
        known.sendall(b"GET /version HTTP/1.1\r\nHost: etcd\r\n\r\n")
        assert b"200 OK" in known.recv(1 << 16)

        calls = stack.enter_context(crowding(node.port_of(service), words))
        eventually(lambda: len(calls) > CROWD, 60)
        with reports.client(members.home, 60) as http:
            eventually(lambda: answers(http, node.url(service)), 60)
        write(members, "meanwhile", through=A)
        if whose == "clients":  # etcd itself drops a peer that is idle.
            known.sendall(b"GET /version HTTP/1.1\r\nHost: etcd\r\n\r\n")
            assert b"200 OK" in known.recv(1 << 16)
    assert all(child.is_running() for child in children)


def test_a_crowd_does_not_push_out_a_caller_whom_a_busy_etcd_keeps_waiting(members: LocalCluster) -> None:
    node = members.description.node(A)
    port, (etcd,) = node.port_of(Port.CATALOG), etcd_of(members, A)
    for child in psutil.Process(members.pgid(A)).children():
        child.rlimit(psutil.RLIMIT_NOFILE, (DESCRIPTORS, DESCRIPTORS))
    tls = members.home.credentials.client_context()
    etcd.suspend()
    with tls.wrap_socket(socket.create_connection((node.host, port)), do_handshake_on_connect=False) as ours:
        ours.setblocking(False)
        with pytest.raises(ssl.SSLWantReadError):
            ours.do_handshake()
        with crowding(port, client_hello()):
            time.sleep(3)
            etcd.resume()
            ours.settimeout(60)
            ours.sendall(b"GET /version HTTP/1.1\r\nHost: etcd\r\n\r\n")
            assert b"200 OK" in ours.recv(1 << 16)


def answers(http: httpx.Client, url: str) -> bool:
    with suppress(httpx.HTTPError):
        return http.get(f"{url}/version").is_success
    return False


def test_a_member_whose_proxy_dies_starts_again(members: LocalCluster) -> None:
    children = {child.name(): child for child in psutil.Process(members.pgid(A)).children()}
    etcd = children.pop("etcd")
    (proxy,) = children.values()
    proxy.kill()
    eventually(lambda: not etcd.is_running())
    write(members, "afterwards", through=A)
    assert_whole(members, {"afterwards"})
