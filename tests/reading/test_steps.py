"""A night with steps is one whole run, whichever way it is read, and at whichever step."""

import threading
from contextlib import closing

import numpy as np
import pyarrow.parquet as pq
import pytest

import graphquilt
from graphquilt.errors import UnknownRunError
from graphquilt.home import Home
from graphquilt.pin import connected
from graphquilt.published import index, overlay, search
from graphquilt.published.stepped_index import SteppedIndex
from graphquilt.runs.stepping import StepWriter
from graphquilt.runs.steps import Steps, facts_of, up_to
from tests.export.test_changed_since import check_changes
from tests.published_runs import publish, random_nodes
from tests.published_steps import add_step, current_rows, rows_of, step

STEPS = 80
CHECKED = [1, 8, 9, 64, 65, 79, STEPS]


def term(number):
    return f"term {number}"


def touched_by(number):
    """Some nodes again and again, and ever more that are new. Stores come with the ninth step."""
    rng = np.random.default_rng(number)
    products, terms = (np.unique(rng.integers(size + 3 * number, size=25)).tolist() for size in (2000, 300))
    stores = {"store": [number % 5]} if number >= 9 else {}
    return {"product": products, "term": list(map(term, terms)), **stores} if number != 5 else {}


def follow(home, steps, *, followed=True):
    """The ID and the rows of the night, and of each step."""
    publish(home, random_nodes(product=range(2000), term=list(map(term, range(300)))))
    views = [("night-1", current_rows(home))]
    with (
        connected(Home(home)) as (ledger, blobs),
        closing(StepWriter(ledger, blobs, followed=followed)) as writer,
    ):
        tip = Steps(ledger).tip()
        for number in range(1, steps + 1):
            options = {"relation": "liked" if number == 7 else "viewed", "facts": b"%d" % number}
            tip, rows = add_step(writer, blobs, tip, touched_by(number), seed=number, **options)
            views.append((tip.step.id, views[-1][1] | rows))
    return views


@pytest.fixture(scope="module")
def day(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(overlay, "PIECE_NODES", 300)
        yield (home := tmp_path_factory.mktemp("home")), follow(home, STEPS)


def of_type(rows, type):
    own = {id: row for (name, id), row in rows.items() if name == type}
    vectors = np.array([np.frombuffer(row.vector, np.float32) for row in own.values()])
    return list(own), vectors, [row.degree for row in own.values()]


@pytest.mark.parametrize("number", CHECKED)
def test_each_step_gives_each_node_its_newest_row_however_many_came_later(day, number):
    home, views = day
    run_id, rows = views[number]
    with graphquilt.open(home, run_id) as run:
        assert (run.id, run.night) == (run_id, "night-1")
        assert rows_of(run) == rows
        for type in run.types:
            ids, vectors, degrees = of_type(rows, type)
            found = run.find(type, [*ids, "none" if type == "term" else -1])
            assert found.known.tolist() == [True] * len(ids) + [False]
            assert np.array_equal(found.vectors, vectors)
            assert found.degrees.tolist() == degrees


def test_the_catalog_and_the_segments_stay_few_and_every_step_is_remembered(day):
    home, views = day
    with graphquilt.open(home) as run, connected(Home(home)) as (ledger, blobs):
        assert run.id == views[-1][0]
        assert [segment.steps for segment in run.manifest.overlay.segments] == [64, 8, *[1] * 8]
        assert (
            sum(len(entry.value) for key, entry in ledger.catalog.scan("").items() if "holds" not in key)
            < 5000
        )
        steps = up_to(blobs, Steps(ledger).tip().step)
        recorded = [(each.id, facts) for each, facts in zip(steps, facts_of(blobs, steps), strict=True)]
    assert recorded == [(run_id, b"%d" % at) for at, (run_id, _) in enumerate(views)][1:]
    with pytest.raises(UnknownRunError):
        graphquilt.open(home, views[3][0][:-1] + "x")


def test_the_same_steps_have_the_same_ids_and_blobs_with_or_without_merging_ahead(day, tmp_path):
    home, views = day
    assert [run_id for run_id, _ in follow(tmp_path, 20, followed=False)] == [each for each, _ in views[:21]]
    with graphquilt.open(tmp_path) as again, graphquilt.open(home, again.id) as first:
        assert again.manifest.overlay == first.manifest.overlay


@pytest.mark.parametrize("type", ["product", "term"])
@pytest.mark.parametrize("every", [None, 2, 40], ids=["all", "a long stock", "a short stock"])
@pytest.mark.parametrize("memory", ["cached", "preloaded", "streamed"])
def test_a_search_offers_each_node_once_as_it_is_now(day, monkeypatch, type, every, memory):
    home, views = day
    monkeypatch.setattr(index, "SMALL_TYPE", 100)
    monkeypatch.setattr(search, "FIRST_CELLS", 2)
    monkeypatch.setattr(index, "CACHED_NODES", 20 if memory == "streamed" else 10**6)
    everyone, _, _ = of_type(views[-1][1], type)
    with graphquilt.open(home, "night-1") as night:
        only = every and night.stock(type, everyone[::every])
        for run_id, rows in (views[number] for number in [*CHECKED, 2]):
            with graphquilt.open(home, run_id) as opened:
                run = night._at(opened.chosen)
            if memory == "preloaded":
                run.preload(type, only=only)
            ids, vectors, degrees = of_type(rows, type)
            allowed = set(everyone[::every])
            offered = [at for at, id in enumerate(ids) if degrees[at] and id in allowed]
            [ranked] = run.nearest(vectors[0], type, k=10_000, only=only, with_bias=True)
            ranked.sort(key=lambda each: ids.index(each.id))
            assert [(each.id, each.degree) for each in ranked] == [(ids[at], degrees[at]) for at in offered]
            assert [each.cosine for each in ranked] == pytest.approx(vectors[offered] @ vectors[0], abs=1e-5)
            assert [each.bias for each in ranked] == run.biases(type, [ids[at] for at in offered]).tolist()
            some = [at for at in offered if rows[type, ids[at]] != views[0][1].get((type, ids[at]))][-20:]
            rough = run.nearest(vectors[some], type, only=only, approximate=True)
            assert [each[0].id for each in rough] == [ids[at] for at in some]


def test_a_type_and_a_relation_that_only_steps_have_are_searched(day):
    home, views = day
    with graphquilt.open(home) as run:
        assert {each.id for each in run.recommend("term", [term(1)], "store")[0]} == set(range(5))
    with graphquilt.open(home, views[7][0]) as run:
        [liked] = run.recommend("term", [term(1)], "product", k=5000, relation="liked")
    assert sorted(each.id for each in liked if each.degree) == touched_by(7)["product"]


def test_the_next_step_is_searched_without_reading_anything_earlier(day, monkeypatch):
    home, views = day
    with graphquilt.open(home, views[78][0]) as run, graphquilt.open(home, views[79][0]) as later:
        run.preload("product")
        stepped, read, reading = run._at(later.chosen), set(), type(run.blobs).read

        def noting(blobs, wanted):
            read.update(wanted.refs)
            reading(blobs, wanted)

        monkeypatch.setattr(type(run.blobs), "read", noting)
        stepped.preload("product")
        stepped.nearest(np.ones(128), "product")
        assert read
        assert read <= {ref for piece in later.manifest.overlay.segments[-1].pieces for ref in piece.refs}


def test_no_step_waits_for_a_large_merged_segment_to_be_read(day, monkeypatch):
    home, views = day
    monkeypatch.setattr(index, "SMALL_TYPE", 500)
    may_read, reading = threading.Event(), SteppedIndex._read

    def read(own, segment):
        assert segment.steps < 64 or may_read.wait(60)
        return reading(own, segment)

    def at(number):
        with graphquilt.open(home, views[number][0]) as opened:
            stepped = run._at(opened.chosen)
            assert stepped.similar("product", 1, k=5000) == expected[number]
        return stepped

    expected = {}
    for number in 71, 72, 73:
        with graphquilt.open(home, views[number][0]) as run:
            expected[number] = run.similar("product", 1, k=5000)
    monkeypatch.setattr(SteppedIndex, "_read", read)
    with graphquilt.open(home, "night-1") as run:
        run = at(71)
        run = at(72)
        assert run.manifest.overlay.segments[0].steps == 64
        may_read.set()
        at(73)


@pytest.mark.parametrize(
    ("old", "new"), [(0, 1), (4, 5), (70, 71), (71, 72), (8, 79), (0, 80), (79, 8), (80, 0)]
)
def test_an_export_of_changes_has_just_the_nodes_that_differ(day, tmp_path, old, new):
    home, views = day
    (old_id, before), (new_id, after) = views[old], views[new]
    changed, removed = check_changes(home, tmp_path, old_id, new_id)
    assert changed == {key for key, row in after.items() if before.get(key) != row}
    assert removed == before.keys() - after.keys()


def test_changes_lead_from_one_nights_steps_to_anothers(tmp_path):
    nodes = random_nodes(product=range(100))
    publish(home := tmp_path / "home", nodes, "one")
    first, _ = step(home, 1, product=[1, 200, 201], store=[1])
    publish(home, nodes, "two", shards=3)
    second, _ = step(home, 2, product=[2, 201])
    changed, removed = check_changes(home, tmp_path, first, second)
    assert changed == {("product", id) for id in (1, 2, 201)}
    assert removed == {("product", 200), ("store", 1)}


def test_arrays_and_tables_are_of_the_step(day, tmp_path):
    home, views = day
    with graphquilt.open(home) as run:
        run.export(tmp_path / "arrays", format="npy")
        run.recommend_all("term", "product", tmp_path / "table", k=5, workers=1, progress=False)
        ids = of_type(views[-1][1], "term")[0]
        expected = run.recommend("term", ids, "product", k=5).to_arrow()
        arrays = [np.load(tmp_path / "arrays" / "product" / f"{name}.npy") for name in ("ids", "vectors")]
        assert np.array_equal(arrays[1], run.vectors("product", arrays[0]))
        assert len(arrays[0]) == run.types["product"].nodes
    found, wanted = (
        sorted(zip(*table.select(["source", "rank", "id"]).to_pydict().values(), strict=True))
        for table in (pq.read_table(tmp_path / "table"), expected)
    )
    assert found == wanted
