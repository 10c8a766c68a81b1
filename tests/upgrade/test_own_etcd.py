"""A catalog in an etcd of the user's own moves out of the reach of earlier releases."""

# ruff: noqa: F811

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import count

import numpy as np
import pytest

import graphquilt
from graphquilt.errors import UsageError
from graphquilt.storage.catalog import Lease, value_of
from graphquilt.storage.catalog.etcd import EtcdCatalog
from graphquilt.storage.catalog.holds import Holds
from graphquilt.upgrade import own_etcd
from tests.cluster.test_external_etcd import (  # noqa: F401
    NEIGHBOURS,
    PREFIX,
    authority,
    etcd,
    idle_cluster,
    outside_the_prefix,
    reader,
    whole_etcd,
)
from tests.earlier_homes import command
from tests.earlier_releases import Release
from tests.home.test_older_releases import OPEN_CLIENT
from tests.upgrade.test_old_records import given, write_edges


@pytest.mark.parametrize("version", ["0.3", "0.5"])
def test_an_older_release_reaches_nothing_of_the_upgraded_catalog(
    idle_cluster, reader, whole_etcd, tmp_path, version
):
    old, home, edges = Release(version, tmp_path), idle_cluster.home.path, write_edges(tmp_path / "edges.csv")
    given(old, home, "cluster", "up")
    for run_id in ("first", "second"):
        given(old, home, "run", edges, "--run-id", run_id)
    if version == "0.3":
        with pytest.raises(UsageError, match="stop every node"):
            command(home, "upgrade")
    idle_cluster.down()
    if version == "0.3":
        with pytest.raises(UsageError, match="graphquilt upgrade"):
            graphquilt.open(home)
        command(home, "upgrade")
    idle_cluster.up()
    with graphquilt.open(reader.path) as run, closing(idle_cluster.home.catalog()) as catalog:
        vectors = run.vectors(kind := next(iter(run.types)), ["s1", "p1"])
        command(home, "run", edges, "--run-id", "third")
        assert run.chosen.record.space in Holds(catalog).spaces()
        Release("0.3", tmp_path / "cluster").start("-c", OPEN_CLIENT, home).communicate("\n" * 3)
        assert catalog.get("old") is None
    for words in (["rollback", "first"], ["run", edges], ["export", tmp_path / "out"]):
        code, said = old.command(home, *words)
        assert code and "Usage:" not in said, said
    command(home, "rollback")
    with graphquilt.open(home) as run:
        assert run.id == "second" and np.array_equal(run.vectors(kind, ["s1", "p1"]), vectors)
    assert outside_the_prefix(whole_etcd) == NEIGHBOURS


@pytest.fixture
def old_place(idle_cluster):
    with closing(EtcdCatalog(*idle_cluster.home.clients.external_etcd(), prefix=PREFIX)) as catalog:
        catalog.commit(expect={}, put={"format": b"5", "forming": b"format=5", "identity": b"ours"})
        for key in ("spaces/b", "spaces/a", "current"):
            catalog.commit(expect={}, put={key: key.encode()})
        yield catalog


def test_a_move_keeps_order_and_leases_though_it_is_interrupted_at_each_commit(
    idle_cluster, old_place, monkeypatch
):
    def transact(catalog, *request, transact=EtcdCatalog._transact):
        if next(commits) == limit:
            raise KeyboardInterrupt
        return transact(catalog, *request)

    home, lease = idle_cluster.home, Lease(old_place, 600)
    old_place.commit(expect={}, put={"holds/run/1": b"1"}, lease=lease.id)
    monkeypatch.setattr(EtcdCatalog, "_transact", transact)
    with closing(home.clients.catalog()) as watcher:
        for limit in count():  # noqa: B007
            commits = count()
            try:
                command(home.path, "upgrade")
                break
            except AssertionError:
                assert value_of(watcher, "current") == b"current"
        notes = watcher.scan("spaces/")
        assert limit > 5 and notes["spaces/b"].revision < notes["spaces/a"].revision
        assert watcher.get("holds/run/1") and not old_place.get("current")
        lease.release()
        assert not watcher.get("holds/run/1")


def test_no_commit_is_lost_to_a_move_nor_waits_for_a_dead_mover(idle_cluster, old_place):
    def add_up(number):
        with closing(idle_cluster.home.clients.catalog()) as catalog:
            for turn in range(10):
                if (number, turn) == (0, 3):
                    command(idle_cluster.home.path, "upgrade")
                while not catalog.commit(
                    expect={"sum": (entry := catalog.get("sum")).revision}, put={"sum": entry.value + b"."}
                ):
                    pass

    old_place.commit(expect={}, put={"sum": b""})
    old_place.commit(expect={}, put={own_etcd._MOVER: b"1"}, lease=old_place.grant(3))
    old_place.commit(expect={}, put={"catalog/half": b"1"})
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(add_up, range(4)))
    with closing(idle_cluster.home.catalog()) as catalog:
        assert value_of(catalog, "sum") == b"." * 40 and not catalog.get("half")
    assert not old_place.get("sum")
