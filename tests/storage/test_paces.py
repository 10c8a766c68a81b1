"""A reader of many stores does not wait for the slowest, and does not make it slower."""

from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import psutil
import pytest

from graphquilt.storage.transport import paces
from graphquilt.storage.transport.connections import Timing
from support.services import Authority, Store, Stores, eventually
from tests.storage.test_replicated_faults import FOREVER, put_some, read_back


@pytest.fixture
def fleet(tmp_path: Path, authority: Authority) -> Iterator[Stores]:
    with closing(Stores(tmp_path, authority, 10, cores=1)) as fleet:
        yield fleet


def ports_connected_to(store: Store) -> set[int]:
    found = psutil.Process().net_connections()
    return {one.laddr.port for one in found if one.raddr and one.raddr.port == store.port}


def test_a_store_that_lags_is_read_around_and_then_spared_but_keeps_its_connection(fleet, monkeypatch):
    monkeypatch.setattr(paces, "_HALF_LIFE_SECONDS", FOREVER)
    monkeypatch.setattr("graphquilt.storage.transport.fetch._UNFINISHED", 1e6)
    monkeypatch.setattr("graphquilt.storage.transport.links._IGNORED_SECONDS", FOREVER)
    refs = put_some(fleet.client(), count=200)
    blobs = fleet.client(timing=Timing(FOREVER, FOREVER, FOREVER))
    assert not blobs.unreachable(60)
    slow = fleet.nodes[0]
    before, requests = ports_connected_to(slow), slow.requests()
    slow.pause()
    for _ in range(3):
        assert read_back(blobs, refs)
    slow.resume()
    eventually(lambda: slow.requests() > requests)
    assert ports_connected_to(slow) == before


def test_a_slow_store_is_forgiven(monkeypatch):
    known = paces.Paces()
    known.note({"slow": 100} | dict.fromkeys("abcdefgh", 1))
    assert known.draw("slow") > 3 * known.draw("a")
    monkeypatch.setattr(paces, "_HALF_LIFE_SECONDS", 1e-9)
    assert {known.draw("slow") > known.draw("a") for _ in range(100)} == {False, True}
