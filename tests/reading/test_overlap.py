"""A search is exact unless it is told otherwise, and then says what it finds of the exact lists."""

import json
import pickle
from functools import partial

import numpy as np
import pytest

import graphquilt
from graphquilt.settings import DIMENSION
from tests.published_runs import publish, unit
from tests.serving.scenes import serving
from tests.table.test_table import command

PRODUCTS, QUERIES = 300_000, 300


def evenly_spread(rng, count):
    axes = np.linalg.qr(rng.standard_normal((DIMENSION, 10), np.float32))[0].T
    return unit(rng.standard_normal((count, len(axes)), np.float32) @ axes)


def blended(rng, count):
    """Communities are as small as cells, and three nodes in ten lie between two of them."""
    centres = unit(rng.standard_normal((2000, DIMENSION), np.float32))
    weights = 2 * rng.random((count, 1), np.float32) * (rng.random((count, 1)) < 0.3)
    vectors = centres[np.arange(count) % len(centres)] + weights * rng.choice(centres, count)
    return unit(vectors + unit(rng.standard_normal((count, DIMENSION), np.float32)) / 2)


def overlaps(home, shape, *, with_bias):
    vectors, queries = np.split(shape(np.random.default_rng(0), PRODUCTS + QUERIES), [PRODUCTS])
    publish(home, {"product": (list(range(PRODUCTS)), vectors)})
    with graphquilt.open(home) as run:
        found, exact = (
            run.nearest(queries, "product", 20, with_bias=with_bias, exact=it) for it in (False, True)
        )
    return shares(found, exact)


def shares(found, exact):
    pairs = zip(found, exact, strict=True)
    return np.array([len({one.id for one in some} & {one.id for one in best}) / 20 for some, best in pairs])


@pytest.mark.parametrize("with_bias", [False, True])
@pytest.mark.parametrize("shape", [evenly_spread, blended])
def test_the_index_finds_96_in_100_of_the_exact_top_20(tmp_path, shape, with_bias):
    assert overlaps(tmp_path, shape, with_bias=with_bias).mean() >= 0.96


@pytest.fixture(scope="module")
def home(tmp_path_factory):
    vectors, queries = np.split(evenly_spread(np.random.default_rng(0), PRODUCTS + QUERIES), [PRODUCTS])
    nodes = {"product": (list(range(PRODUCTS)), vectors), "shopper": (list(range(QUERIES)), queries)}
    publish(home := tmp_path_factory.mktemp("home"), nodes)
    return home


@pytest.fixture
def run(home):
    with graphquilt.open(home) as run:
        yield run


def test_every_search_is_exact_unless_it_is_told_otherwise(home, run):
    """The source is the one that the index serves worst."""
    ask = partial(run.recommend, "shopper", among="product", k=20)
    exact = ask(range(QUERIES), exact=True)
    found = shares(ask(range(QUERIES), approximate=True), exact)
    worst = int(found.argmin())
    assert found[worst] < 0.9
    unasked = ask(range(QUERIES))
    assert (unasked, unasked.approximate, unasked.overlap) == (exact, False, 1)

    best = [one.id for one in exact[worst]]
    words = "recommend", "shopper", worst, "--among=product", "-k20", "--json"
    assert [row["id"] for row in json.loads(command(home, *words).stdout)] == best
    printed = command(home, *words, "--approximate")
    assert f"approximate: a sample of its lists has {found[worst]:.1%}" in printed.stderr
    assert [row["overlap"] for row in json.loads(printed.stdout)] == pytest.approx([found[worst]] * 20)

    asked = {"type": "shopper", "ids": [worst], "among": "product", "k": 20}
    for default, exactly, roughly in (False, {}, {"approximate": True}), (True, {"approximate": False}, {}):
        with serving(home, approximate=default) as client:
            answer = client.post("/v1/recommend", json=asked | exactly).json()
            assert [int(item["id"]) for item in answer["results"][0]["items"]] == best
            assert "approximate" not in answer
            answer = client.post("/v1/recommend", json=asked | roughly).json()
            assert [int(item["id"]) for item in answer["results"][0]["items"]] != best
            assert answer["approximate"] and answer["overlap"] == pytest.approx(found.mean(), abs=0.01)
            assert client.post("/v1/similar", json=asked | roughly).json()["approximate"]
            assert (
                "approximate" not in client.post("/v1/similar", json=asked | roughly | {"among": ""}).json()
            )


def test_an_approximate_answer_says_so_and_measures_its_overlap(run, monkeypatch):
    ask = partial(run.recommend, "shopper", range(100), "product", 20)
    found = pickle.loads(pickle.dumps(ask(approximate=True)))
    assert found.approximate and found.overlap == pytest.approx(shares(found, ask()).mean())
    assert run.similar("product", 1, approximate=True).approximate
    assert not run.similar("shopper", 1, approximate=True).approximate

    monkeypatch.setattr("graphquilt.published.search.FIRST_CELLS", 2)
    monkeypatch.setattr("graphquilt.published.search._LATE_SHARE", float("inf"))
    monkeypatch.setattr("graphquilt.published.search.MOST_TARGETS", PRODUCTS // 3)
    poor = ask(approximate=True)
    assert poor.overlap == pytest.approx(shares(poor, ask(exact=True)).mean(), abs=0.1)
    assert poor.overlap < 0.9


def test_a_search_that_would_cost_too_much_is_refused_until_the_caller_chooses(run, monkeypatch):
    expected = run.similar("product", 1)
    monkeypatch.setattr("graphquilt.published.search.MOST_TARGETS", 260_000)
    for ask in (
        partial(run.similar, "product", 1),
        partial(run.recommend, "shopper", [1], "product"),
        partial(run.nearest, np.ones(DIMENSION), "product"),
        partial(run.groups, "product", [1]),
    ):
        with pytest.raises(graphquilt.UsageError, match=r"limit is 260,000.*--approximate"):
            ask()
        assert ask(approximate=True).approximate
    assert run.similar("product", 1, exact=True) == expected
    assert run.similar("product", 1, only=[one.id for one in expected]) == expected
