"""A gateway asks etcd once for many callers, and never gives a stale answer for that."""

import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

from graphquilt.cluster import gateway
from graphquilt.cluster.gateway import SharedReads

READ = {"key": "bGVhZGVy"}


def test_a_fleets_hints_cost_one_read_and_no_other_read_gets_their_answer(monkeypatch) -> None:
    monkeypatch.setattr(gateway, "HINT_SECONDS", 600)
    shared = SharedReads(etcd := Mock(side_effect=[{"value": 1}, {"value": 2}]))
    assert all(shared.answer("kv/range", READ | {"serializable": True}) == {"value": 1} for _ in range(600))
    etcd.assert_called_once_with("kv/range", READ)
    assert shared.answer("kv/range", READ) == {"value": 2}


def test_those_who_come_during_a_read_share_the_next_and_not_that_one(monkeypatch) -> None:
    def etcd(*_: object) -> dict[str, int]:
        reads.append(reply := {"value": len(reads)})
        has_begun.set()
        if len(reads) == 1:
            have_come.wait(60)
        return reply

    def come(key: str) -> object:
        have_come.wait(60)
        return latest(key)

    monkeypatch.setattr(gateway, "_TURN_SECONDS", 60)
    reads, has_begun, have_come = [], threading.Event(), threading.Barrier(21)
    shared = SharedReads(etcd)
    with ThreadPoolExecutor(21) as pool:
        first = pool.submit(shared.answer, "kv/range", READ)
        has_begun.wait(60)
        latest, shared._latest = shared._latest, come
        later = list(pool.map(shared.answer, ["kv/range"] * 20, [READ] * 20))
    assert (first.result(), later) == ({"value": 0}, [{"value": 1}] * 20)
