import gc
import threading
from contextlib import closing
from unittest.mock import Mock

import numpy as np
import pyarrow as pa
import pytest

import graphquilt
from graphquilt import UnknownNodeError, UsageError, pin
from graphquilt.home import Home
from graphquilt.published import lookup
from graphquilt.published.scan import vectors_of
from graphquilt.runs.ledger import Ledger
from graphquilt.storage.blobs.folder import FolderBlobs
from graphquilt.storage.catalog.holds import Holds
from tests.published_runs import bias_of, degree_of, publish, random_nodes

NODES = random_nodes(
    product=[*range(5000), -(2**63), 2**63 - 1],
    seller=[17, 9000],
    term=["17", "", "né\0", "🛒" * 300, *(f"term {n}" for n in range(900))],
)


@pytest.fixture
def run(tmp_path):
    publish(tmp_path, NODES)
    with graphquilt.open(tmp_path) as run:
        yield run


@pytest.fixture
def ledger(tmp_path):
    with closing(Home(tmp_path).catalog()) as catalog:
        yield Ledger(catalog)


@pytest.mark.parametrize("buckets_at_once", [3, 4096])
def test_every_node_has_its_own_vector(run, monkeypatch, buckets_at_once):
    monkeypatch.setattr(lookup, "_BUCKETS_AT_ONCE", buckets_at_once)
    for name, (ids, vectors) in NODES.items():
        found = run.vectors(name, ids)
        assert found.dtype == np.float32
        np.testing.assert_allclose(found, vectors, atol=1e-4)


@pytest.mark.parametrize(
    "shape",
    [
        tuple,
        iter,
        np.array,
        lambda ids: np.array(ids, np.uint64),
        lambda ids: np.array(ids, np.int8),
        lambda ids: pa.array([0, *ids])[1:],
        lambda ids: pa.array(ids).dictionary_encode(),
        lambda ids: pa.chunked_array([ids[:1], ids[1:]]),
    ],
)
def test_ids_may_repeat_and_come_in_any_container(run, shape):
    ids = [42, 17, 42, 0]
    np.testing.assert_allclose(run.vectors("product", shape(ids)), NODES["product"][1][ids], atol=1e-4)


@pytest.mark.parametrize("ids", [np.array(["term 0", "17"]), pa.array(["", "term 0", "17"])[1:]])
def test_string_ids_come_in_arrays_too(run, ids):
    np.testing.assert_allclose(run.vectors("term", ids), NODES["term"][1][[4, 0]], atol=1e-4)


@pytest.mark.parametrize("name", ["product", "term"])
@pytest.mark.parametrize("ids", [[], np.array([]), pa.array([])])
def test_no_ids_give_no_vectors(run, name, ids):
    assert run.vectors(name, ids).shape == (0, 128)


@pytest.mark.parametrize(
    ("name", "one", "message"),
    [
        ("product", 9000, "has no product with id 9000$"),
        ("product", "17", "id '17'; its ids are int64"),
        ("product", 17.5, "id 17.5"),
        ("product", True, "id True"),
        ("product", 2**64 + 17, "its ids are int64"),
        ("product", None, "id None"),
        ("term", 17, "id 17; its ids are strings"),
        ("term", "\ud800", "has no term"),
        ("shopper", 17, "no node type 'shopper'; it has 'product', 'seller', 'term'"),
    ],
)
def test_an_unknown_node_is_named_and_never_coerced(run, name, one, message):
    with pytest.raises(UnknownNodeError, match=message):
        run.vectors(name, [one])


def test_a_bare_string_is_not_taken_for_its_letters(run):
    with pytest.raises(UsageError, match=r"pass \['17'\]"):
        run.vectors("term", "17")


def test_find_tells_known_ids_from_unknown(run):
    found = run.find("product", [5, "x", 9000, 2])
    assert found.known.tolist() == [True, False, False, True]
    assert found.partitions.tolist() == [1, 2]
    np.testing.assert_allclose(found.vectors, NODES["product"][1][[5, 2]], atol=1e-4)


@pytest.mark.parametrize("relation", [None, "bought", "viewed"])
def test_lookups_and_scans_carry_the_bias_and_the_degree(run, monkeypatch, relation):
    monkeypatch.setattr(lookup, "_BUCKETS_AT_ONCE", 3)
    ids = np.arange(4999, -1, -7)
    found = run.find("product", [9000, *ids], relation)
    assert np.array_equal(found.degrees, degree_of(ids, relation))
    np.testing.assert_allclose(found.biases, bias_of(ids, relation), atol=1e-6)
    assert np.array_equal(run.biases("product", ids, relation), found.biases)
    assert np.array_equal(run.degrees("product", ids, relation), found.degrees)
    terms = pa.Table.from_batches(run.scan("term", relation))
    assert np.array_equal(terms["bias"], run.biases("term", terms["id"], relation))
    assert np.array_equal(terms["degree"], run.degrees("term", terms["id"], relation))


def test_an_unknown_relation_is_named(run):
    with pytest.raises(UsageError, match="relation 'sold'; it has 'bought', 'viewed'"):
        run.biases("product", [1], "sold")


def test_a_lookup_is_two_reads_of_only_what_it_needs(run, monkeypatch):
    reads = []

    def counted(read):
        def spy(self, wanted):
            result = read(self, wanted)
            reads.append(sum(part.nbytes for part in result))
            return result

        return spy

    for name in ("read_sections", "gather_rows"):
        monkeypatch.setattr(FolderBlobs, name, counted(getattr(FolderBlobs, name)))
    run.vectors("product", [1, 2, 3] * 100)
    keys, rows = reads
    assert keys < 3 * 10_000
    assert rows == 3 * 132


def test_a_scan_gives_each_node_once_with_the_vector_of_a_lookup(run):
    assert sum(map(len, run.scan())) == sum(len(ids) for ids, _ in NODES.values())
    terms = pa.Table.from_batches(run.scan("term")).combine_chunks().to_batches()[0]
    assert sorted(terms["id"].to_pylist()) == sorted(NODES["term"][0])
    np.testing.assert_array_equal(vectors_of(terms), run.vectors("term", terms["id"]))


def test_a_reader_stays_on_its_run(run, tmp_path):
    before = run.vectors("seller", [17])
    publish(tmp_path, random_nodes(1, seller=[17]), "night-2")
    with graphquilt.open(tmp_path) as newer, graphquilt.open(tmp_path, "night-1") as older:
        assert (run.id, newer.id) == ("night-1", "night-2")
        np.testing.assert_array_equal(run.vectors("seller", [17]), before)
        np.testing.assert_array_equal(older.vectors("seller", [17]), before)
        assert not np.allclose(newer.vectors("seller", [17]), before)


def test_a_reader_holds_its_run_until_closed_or_forgotten(run, tmp_path, ledger):
    forgotten = graphquilt.open(tmp_path)
    run.close()
    assert ledger.holds.spaces() == {"run-night-1"}
    del forgotten
    gc.collect()
    assert ledger.holds.spaces() == set()
    with pytest.raises(UsageError, match="closed"):
        run.vectors("seller", [17])


def test_a_reader_may_be_collected_while_its_hold_is_being_taken_again(tmp_path, ledger, monkeypatch):
    monkeypatch.setattr(pin, "_CHECK_SECONDS", 0.01)
    publish(tmp_path, NODES)
    readers, take, has_collected = [graphquilt.open(tmp_path)], Holds.take, threading.Event()
    readers[0].cycle, pinned = readers[0], readers[0]._pin

    def collect_and_take(*arguments):
        readers.clear()
        gc.collect()
        has_collected.set()
        return take(*arguments)

    monkeypatch.setattr(Holds, "take", collect_and_take)
    pinned._hold.release()
    assert has_collected.wait(60)
    assert pinned.closed.wait(60)
    with pinned._changing:
        assert ledger.holds.spaces() == set()


def test_a_lapsed_hold_is_taken_again(tmp_path, ledger, monkeypatch):
    monkeypatch.setattr(pin, "_CHECK_SECONDS", 0.01)
    publish(tmp_path, NODES)
    with closing(pin.Pin(tmp_path, None)) as pinned:
        pinned._hold.release()
        while not ledger.holds.spaces():
            pinned.closed.wait(0.01)


def test_only_a_published_run_opens(tmp_path):
    with pytest.raises(UsageError, match="holds no run"):
        graphquilt.open(tmp_path / "mistyped")
    assert not (tmp_path / "mistyped").exists()
    publish(tmp_path, NODES, state="refused")
    with pytest.raises(UsageError, match="no run has been published"):
        graphquilt.open(tmp_path)
    with pytest.raises(UsageError, match="night-1 is refused"):
        graphquilt.open(tmp_path, "night-1")


def test_opening_looks_again_only_if_the_run_has_gone(tmp_path, monkeypatch):
    publish(tmp_path, random_nodes(shopper=range(10)))
    monkeypatch.setattr(
        Holds, "take", Mock(side_effect=[UsageError("no conditional writes"), AssertionError])
    )
    with pytest.raises(UsageError, match="no conditional writes"):
        graphquilt.open(tmp_path)
