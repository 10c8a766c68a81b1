"""Commits that wait together share a link of the chain, and each still has its own outcome."""

import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from graphquilt.storage.catalog import ABSENT, value_of
from graphquilt.storage.catalog.head import HEAD_KEY, Head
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


def test_hundreds_of_uploads_at_once_are_all_stored(cluster: LocalCluster) -> None:
    assert upload_at_once(cluster.home.path, 240)["failed uploads"] == 0
    with closing(cluster.home.catalog()) as catalog:
        assert len(catalog.scan("graphs/crowd/")) == 240
