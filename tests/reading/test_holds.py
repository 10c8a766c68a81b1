"""On a cluster, a reader's run outlasts whatever happens to its short lease, and to the catalog."""

from contextlib import closing

import numpy as np
import pytest

import graphquilt
from graphquilt.cluster.backup import back_up
from graphquilt.cluster.restore import restore
from graphquilt.errors import AccessDeniedError, UnavailableError, UnknownRunError
from graphquilt.home import Home
from graphquilt.home.setup import create_reader
from graphquilt.pin import Pin, connected
from graphquilt.runs.ledger import LEADER, Ledger
from graphquilt.runs.retention import clean_up
from graphquilt.storage.catalog.holds import Holds
from tests.local_cluster import eventually
from tests.published_runs import publish, random_nodes
from tests.runs.test_lapsed_holds import lapse


@pytest.fixture
def reader(cluster, tmp_path):
    create_reader(cluster.home, home := Home(tmp_path / "reader"))
    return home


def test_a_run_stays_when_etcd_ends_the_lease_of_its_reader(cluster, reader, monkeypatch):
    monkeypatch.setattr(Pin, "_keep_holding", lambda _: None)
    publish(cluster.home.path, random_nodes(product=[1, 2, 3]), run_id="old")
    with graphquilt.open(reader.path) as run, connected(cluster.home) as (ledger, blobs):
        publish(cluster.home.path, random_nodes(product=[1, 2]), run_id="new")
        lapse(ledger.catalog)
        eventually(lambda: ledger.catalog.get(LEADER))
        clean_up(ledger, blobs, ledger.catalog.get(LEADER).revision, keep_runs=1)
        assert run.vectors("product", [3]).shape == (1, 128)


def test_a_reader_ends_its_own_hold_at_any_gateway_and_no_other_readers(cluster, reader):
    publish(cluster.home.path, random_nodes(product=[1, 2, 3]))
    with closing(reader.catalog()) as other:
        with graphquilt.open(reader.path) as run:
            keys = [*other.scan("holds/"), *other.scan("lasting/")]
            for key in keys:
                lease = int(key.rpartition("/")[2])
                with pytest.raises(AccessDeniedError, match="only its own"):
                    other.revoke(lease)
                with pytest.raises(AccessDeniedError, match="only its own"):
                    other.renew(lease)
                with pytest.raises(AccessDeniedError, match="only its own"):
                    other.commit(expect={}, put={f"lasting/another/1/{lease}": b"1"}, lease=lease)
                assert other.get(key)
                other._proofs[lease] = other._proofs[other.grant(60)]
                with pytest.raises(AccessDeniedError, match="only its own"):
                    other.revoke(lease)
            assert [*other.scan("holds/"), *other.scan("lasting/")] == keys
            run._pin.ledger.catalog._members._order.reverse()
        assert not other.scan("holds/") | other.scan("lasting/")


def test_a_restore_keeps_a_later_hold_and_its_reader_exports_no_other_run(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(Pin, "_keep_holding", lambda _: None)
    back_up(cluster.home, tmp_path / "backup")
    own = publish(cluster.home.path, random_nodes(product=[1, 2, 3]), run_id="tuesday")
    with graphquilt.open(cluster.home.path) as run:
        vectors = run.vectors("product", [3])
        restore(cluster.home, tmp_path / "backup", accept_loss=True)
        other = publish(cluster.home.path, random_nodes(product=[1, 2]), run_id="again")
        with connected(cluster.home) as (ledger, _):
            assert own.space in ledger.holds.kept()
            renamed = other.model_copy(update={"id": own.id}).model_dump_json().encode()
            ledger.catalog.commit(expect={}, put={f"runs/{own.id}": renamed})
        with pytest.raises(UnknownRunError, match="restored"):
            run.export(tmp_path / "by the fleet")
        assert run.export(tmp_path / "here", here=True) == 3
        np.testing.assert_array_equal(run.vectors("product", [3]), vectors)


def test_a_reader_that_is_cut_off_as_it_opens_gets_no_unheld_run(tmp_path, monkeypatch):
    def cut_off(ledger, *_):
        monkeypatch.setattr(type(ledger), "stored", cut_off)
        raise UnavailableError("no member answers")

    publish(tmp_path, random_nodes(product=[1, 2, 3]))
    monkeypatch.setattr(Ledger, "hold", cut_off)
    monkeypatch.setattr(Holds, "lock", lambda *_: None)  # Only a folder has locks.
    with pytest.raises(UnavailableError, match="no member answers"):
        graphquilt.open(tmp_path).close()


def test_a_reader_whose_link_returns_as_it_opens_takes_its_hold(tmp_path, monkeypatch):
    def cut_off_once(*_):
        monkeypatch.undo()
        raise UnavailableError("no member answers")

    publish(tmp_path, random_nodes(product=[1, 2, 3]))
    monkeypatch.setattr(Ledger, "hold", cut_off_once)
    with graphquilt.open(tmp_path), connected(Home(tmp_path)) as (ledger, _):
        assert ledger.holds.spaces()
