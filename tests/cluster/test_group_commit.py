"""Commits that wait together share a link of the chain, and each still has its own outcome."""

import json
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from graphquilt.cluster.chain import Chain
from graphquilt.cluster.gateway import Gateway
from graphquilt.cluster.marks import HEAD_KEY, Head
from graphquilt.storage.catalog import ABSENT, value_of
from graphquilt.storage.catalog.etcd import as_text
from support.crowds import upload_at_once
from tests.local_cluster import LocalCluster

WRITERS = 48


def at_once(job: Callable[[int], object]) -> list[object]:
    ready = threading.Barrier(WRITERS)
    with ThreadPoolExecutor(WRITERS) as pool:
        return list(pool.map(lambda number: (ready.wait(), job(number))[1], range(WRITERS)))


def test_commits_that_share_a_link_keep_their_own_outcomes(cluster: LocalCluster) -> None:
    with closing(cluster.home.catalog()) as catalog:
        before = Head.parse(value_of(catalog, HEAD_KEY)).number
        revisions = at_once(lambda n: catalog.commit(expect={f"a/{n}": ABSENT}, put={f"a/{n}": b"%d" % n}))
        assert Head.parse(value_of(catalog, HEAD_KEY)).number - before < WRITERS / 2
        assert catalog.scan("a/") == {f"a/{n}": (b"%d" % n, revisions[n]) for n in range(WRITERS)}

        def some_expect_wrongly(n: int) -> object:
            return catalog.commit(expect={f"a/{n}": revisions[n] if n % 7 else ABSENT}, put={f"b/{n}": b""})

        live, ended = catalog.grant(600), catalog.grant(600)
        catalog.revoke(ended)

        def some_leases_have_ended(n: int) -> object:
            return catalog.commit(expect={}, put={f"c/{n}": b""}, lease=live if n % 7 else ended)

        for prefix, job in {"b/": some_expect_wrongly, "c/": some_leases_have_ended}.items():
            assert list(map(bool, at_once(job))) == [bool(n % 7) for n in range(WRITERS)]
            assert catalog.scan(prefix).keys() == {f"{prefix}{n}" for n in range(WRITERS) if n % 7}

        def each_pair_excludes_one(n: int) -> object:
            return catalog.commit(expect={f"d/{n ^ 1}": ABSENT}, put={f"d/{n}": b""})

        won = list(map(bool, at_once(each_pair_excludes_one)))
        assert all(won[n] != won[n ^ 1] for n in range(WRITERS))
        assert len(catalog.scan("d/")) == WRITERS / 2


def test_a_readers_hold_that_hangs_keeps_no_election_waiting() -> None:
    def leased(key: str, lease: int) -> dict:
        return {"compare": [{"key": key}], "success": [{"request_put": {"key": key, "lease": lease}}]}

    def read(request: dict) -> dict:
        if {"key": "hold"} in request["compare"]:
            hangs.set()
            ends.wait()
        return {"succeeded": False, "header": {}}

    hangs, ends = threading.Event(), threading.Event()
    chain = Chain(read, transact=dict)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(chain.commit, leased("hold", 7))
        hangs.wait()
        try:
            assert chain.commit(leased("leader", 2**60)) == {"header": {}}
        finally:
            ends.set()


@pytest.mark.parametrize(("key", "revision"), [("", 1), ("YQ==", 2**70), ("YQ==", 1)])
def test_a_readers_comparison_is_refused_if_etcd_could_not_judge_it(key: str, revision: int) -> None:
    hold = {"request_put": {"key": as_text(b"holds/run/7"), "value": "", "lease": 7}}
    compare = {"key": key, "target": "MOD", "result": "EQUAL", "mod_revision": revision}
    body = json.dumps({"compare": [compare], "success": [hold]}).encode()
    status, _ = Gateway(lambda *_: {}, has_older_readers=lambda: True).forward("/v3/kv/txn", body)
    assert status == (200 if key and revision == 1 else 403)


def test_hundreds_of_uploads_at_once_are_all_stored(cluster: LocalCluster) -> None:
    assert upload_at_once(cluster.home.path, 240)["failed uploads"] == 0
    with closing(cluster.home.catalog()) as catalog:
        assert len(catalog.scan("graphs/crowd/")) == 240
