"""A table is exact. An approximate one looks further until its sample has nearly all of the exact lists."""

from functools import partial

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import graphquilt
from graphquilt.settings import DIMENSION
from support.shapes import write_graph
from tests.published_runs import publish, unit
from tests.table.market import check
from tests.table.test_table import QUIETLY

SHOPPERS, PRODUCTS = list(range(300)), list(range(120_000))


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    """The vectors fill 14 dimensions evenly. So the cells tell something, but the first few are too few."""
    rng = np.random.default_rng(0)
    axes = np.linalg.qr(rng.standard_normal((DIMENSION, 14)))[0].T
    nodes = {
        name: (ids, unit(rng.standard_normal((len(ids), len(axes))) @ axes))
        for name, ids in {"shopper": SHOPPERS, "product": PRODUCTS}.items()
    }
    publish(home := tmp_path_factory.mktemp("home"), nodes)
    with graphquilt.open(home) as run:
        yield run


def test_a_table_looks_as_far_as_its_sample_needs_and_no_further(run, tmp_path):
    report = run.similar_all("shopper", tmp_path, 20, among="product", approximate=True, **QUIETLY)
    overlaps = check(run, tmp_path, "shopper", "product", 20, with_bias=False)
    overlaps = overlaps[run.degrees("shopper", overlaps.index) > 0]
    assert 0.98 <= overlaps.mean() < 1
    assert report.overlap == pytest.approx(overlaps.mean(), abs=0.001)
    assert report.approximate


def test_a_table_is_exact_unless_it_is_told_otherwise(run, tmp_path):
    report = run.similar_all("shopper", tmp_path, 20, among="product", **QUIETLY)
    assert (check(run, tmp_path, "shopper", "product", 20, with_bias=False) == 1).all()
    assert (report.approximate, report.overlap) == (False, 1)


def test_a_table_that_would_cost_too_much_is_refused_until_the_caller_chooses(run, tmp_path, monkeypatch):
    monkeypatch.setattr("graphquilt.tabulating.MOST_PAIRS", 300 * 100)
    write = partial(run.recommend_all, "shopper", "product", **QUIETLY)
    for refused in write, partial(write, only=PRODUCTS[:101]), lambda out: run.groups("shopper", out=out):
        with pytest.raises(graphquilt.UsageError, match=r"limit is 30,000 pairs.*--approximate"):
            refused(tmp_path / "refused")
    assert not list(tmp_path.rglob("*.parquet"))
    assert not write(tmp_path / "few", only=PRODUCTS[:100]).approximate
    assert not write(tmp_path / "paid", exact=True).approximate
    assert run.groups("shopper", approximate=True, **QUIETLY).approximate


def test_a_wide_search_obeys_the_filters_and_fills_the_lists(run, tmp_path):
    stock = [product for product in PRODUCTS if product % 10]
    few = run.recommend("shopper", SHOPPERS[2:], "product", 2000, exact=True).to_pandas()
    most = run.recommend("shopper", SHOPPERS[:2], "product", 90_000, exact=True).to_pandas()
    edges = pd.concat([few, most])[["source", "id"]].set_axis(["src", "dst"], axis=1)
    run.recommend_all(
        "shopper", "product", tmp_path, 20, exclude_edges=edges, only=stock, approximate=True, **QUIETLY
    )
    assert check(run, tmp_path, "shopper", "product", 20, excluded=edges, only=stock).mean() >= 0.98


def test_sources_that_all_lack_edges_get_their_lists_without_a_sample(tmp_path):
    edges = pd.DataFrame({"src": range(50), "dst": np.arange(50) % 7})
    edges = edges.assign(src_type="shopper", relation="bought", dst_type="product")
    guests = pa.table({"type": ["guest"] * 5, "id": range(5)})
    graph = write_graph(tmp_path / "graph", pa.table(edges), guests)
    with graphquilt.embed(graph, tmp_path / "home", **QUIETLY) as run:
        report = run.recommend_all("guest", "product", tmp_path / "out", 3, approximate=True, **QUIETLY)
        assert (check(run, tmp_path / "out", "guest", "product", 3) == 1).all()
    assert (report.rows, report.sample) == (15, 0)
