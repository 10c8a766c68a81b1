"""A fork waits for the threads that are within OpenSSL, whose locks a child would inherit as held."""

import os
import ssl
import threading
import time
from collections.abc import Callable

import pycurl
import pytest

import graphquilt
from graphquilt.runs.patience import patiently
from tests.local_cluster import LocalCluster
from tests.published_runs import publish, random_nodes

WAYS_IN = {
    "credentials": (ssl.SSLContext, "load_cert_chain"),
    "handshake": (ssl.SSLObject, "do_handshake"),
    "read": (ssl.SSLObject, "read"),
    "write": (ssl.SSLObject, "write"),
    "curl": (type("Multi", (pycurl.CurlMulti,), {}), "socket_action"),
}


def test_no_child_is_forked_while_a_reader_is_within_openssl(cluster: LocalCluster, monkeypatch) -> None:
    def read() -> None:
        with graphquilt.open(cluster.home.path) as run:
            run.vectors("product", [1])

    publish(cluster.home.path, random_nodes(product=[1, 2, 3]))
    monkeypatch.setattr(pycurl, "CurlMulti", WAYS_IN["curl"][0])
    assert {way: forks_within(*WAYS_IN[way], read) for way in WAYS_IN} == dict.fromkeys(WAYS_IN, False)


def forks_within(owner: type, name: str, read: Callable[[], None]) -> bool:
    """The first such call lingers, and we fork meanwhile."""
    original, has_entered, has_left = getattr(owner, name), threading.Event(), []

    def lingering(*arguments: object) -> object:
        if not has_entered.is_set():
            has_entered.set()
            time.sleep(0.3)
            has_left.append(True)
        return original(*arguments)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(owner, name, lingering)
        (reader := threading.Thread(target=patiently, args=[read, 120])).start()
        assert has_entered.wait(120), name
        if (child := os.fork()) == 0:
            os._exit(not has_left)
        reader.join()
    return os.waitpid(child, 0)[1] != 0
