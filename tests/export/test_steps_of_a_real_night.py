"""A step publishes only what has changed, and every way of reading it gives the same whole run."""

import numpy as np
import pyarrow as pa
import pytest

import graphquilt
from graphquilt.driver.dealing import Dealer
from graphquilt.published import index, search
from graphquilt.published.format import published_vectors
from graphquilt.published.scan import vectors_of
from tests.export.test_changed_since import check_changes
from tests.pipeline.test_holdout import table
from tests.pipeline.test_time import SHOPPERS, log

HOUR = 3600
NIGHT = log(days=30, size=20_000) * np.array([[1], [1], [24 * HOUR]])
ERASED = 5


def embed(home, run_id, events, **options):
    """Each hour after the night is a table of its own."""
    hours = (events[2] - NIGHT[2].max()).clip(min=0)
    parts = (events[:, hours == hour] for hour in np.unique(hours))
    edges = [table(part[:2]).append_column("time", [part[2].astype("datetime64[s]")]) for part in parts]
    return graphquilt.embed(edges, home, run_id=run_id, partitions=4, workers=2, progress=False, **options)


def until(*hours):
    """Each of these hours brings thirty orders and a new shopper."""
    events = [NIGHT]
    for hour in hours:
        orders = log(days=1, size=30, seed=hour)
        orders[0, 0] = SHOPPERS + hour
        orders[2] = NIGHT[2].max() + hour * HOUR
        events.append(orders)
    return np.hstack(events)


@pytest.fixture(scope="module")
def home(tmp_path_factory):
    home = tmp_path_factory.mktemp("home")
    embed(home, "night", NIGHT).close()
    embed(home, "one", until(1), incremental=True).close()
    embed(home, "two", until(1, 2), incremental=True).close()
    return home


def test_each_step_changes_few_rows(home, tmp_path):
    changed, removed = check_changes(home, tmp_path / "first", "night", "one")
    assert ("shopper", SHOPPERS + 1) in changed
    assert not removed
    again, removed = check_changes(home, tmp_path / "second", "one", "two")
    assert len(changed) < 100 > len(again)
    assert not removed
    with graphquilt.open(home) as two:
        assert (two.id, two.night) == ("two", "night")


@pytest.mark.parametrize(("kind", "end"), [("shopper", 0), ("product", 1)])
def test_scans_lookups_and_searches_give_each_node_once_and_alike(home, kind, end):
    with graphquilt.open(home, "two") as run:
        [scanned] = pa.Table.from_batches(run.scan(kind)).sort_by("id").combine_chunks().to_batches()
        found = run.find(kind, scanned["id"])
        assert np.array_equal(run.queries(kind, scanned["id"]), vectors_of(scanned, "query"))
        [ranked] = run.nearest(found.vectors[0], kind, k=10_000)
    ids, degrees = np.unique(until(1, 2)[end], return_counts=True)
    ranked.sort(key=lambda each: each.id)
    assert scanned["id"].to_pylist() == [each.id for each in ranked] == ids.tolist()
    assert scanned["degree"].to_pylist() == found.degrees.tolist() == degrees.tolist()
    assert scanned["bias"].to_pylist() == found.biases.tolist() == [each.bias for each in ranked]
    assert np.array_equal(found.vectors, vectors_of(scanned))
    assert [each.cosine for each in ranked] == pytest.approx(found.vectors @ found.vectors[0], abs=1e-5)


@pytest.mark.parametrize("step", [None, 2, 100], ids=["all", "a filter", "a short stock"])
def test_the_index_offers_a_changed_node_only_as_it_is_now(home, monkeypatch, step):
    monkeypatch.setattr(index, "SMALL_TYPE", 100)
    monkeypatch.setattr(search, "FIRST_CELLS", 4)
    changed = np.unique(until(1, 2)[0, NIGHT.shape[1] :])
    only = step and [*changed, *range(0, SHOPPERS, step)]
    with graphquilt.open(home, "two") as run:
        now = run.find("shopper", changed)
        rankings = run.nearest(now.vectors, "shopper", only=only, approximate=True)
    for id, degree, ranking in zip(changed, now.degrees, rankings, strict=True):
        assert [(one.degree, round(one.cosine, 4)) for one in ranking if one.id == id] == [(degree, 1)]


def test_superseded_rows_do_not_make_the_search_of_a_small_type_inexact(home, monkeypatch):
    monkeypatch.setattr(search, "FIRST_CELLS", 2)
    monkeypatch.setattr(search, "_LATE_SHARE", float("inf"))
    monkeypatch.setattr(search, "_FEWEST_WATCHED", 1)
    queries = np.random.default_rng(0).normal(size=(20, 128))
    with graphquilt.open(home, "two") as run:
        monkeypatch.setattr(index, "SMALL_TYPE", run.types["shopper"].nodes)
        assert run.nearest(queries, "shopper", approximate=True) == run.nearest(queries, "shopper")


def test_an_incremental_run_names_no_blob_with_the_vector_of_an_erased_node(tmp_path):
    def has_it(run):
        tables = (
            run.blobs.gather_rows([(ref, np.arange(ref.count, dtype="u4"))])
            for ref in run.manifest.vector_tables
        )
        return any((published_vectors(codes) == vector).all(axis=1).any() for codes in tables)

    with embed(tmp_path, "night", NIGHT) as night:
        vector = night.vectors("shopper", [ERASED])
        assert has_it(night)
    with embed(tmp_path, "one", NIGHT[:, NIGHT[0] != ERASED], incremental=True) as run:
        assert not has_it(run)


def test_no_partition_is_saved_before_all_of_last_night_is_read(tmp_path, monkeypatch):
    def deal(dealer, held_back, deal=Dealer.deal):
        steps = dealer._backlog.steps
        reading, is_late = steps["read_last_night"], len(looks) < 20
        withheld = reading.candidates & {1} if is_late else set()
        reading.candidates -= withheld
        deal(dealer, held_back)
        reading.candidates |= withheld
        if is_late and reading.due == {1} and steps["train"].has_shared_inputs:
            looks.append(any(task.step == "train" for task in dealer._dispatcher.assignments))

    looks = []
    embed(tmp_path, "night", NIGHT).close()
    monkeypatch.setattr(Dealer, "deal", deal)
    embed(tmp_path, "one", until(1)).close()
    assert looks == [False] * 20
