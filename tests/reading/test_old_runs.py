"""A run that version 0.2 published must stay readable, and the next run must continue it.

The fixture is a home in which commit 2985486 ran on its `orders.csv`, with `--run-id old --partitions 1`, and
wrote `export`. Shoppers with even numbers bought products 0 to 4, and the others 10 to 14.
"""

import numpy as np
import pyarrow.parquet as pq
import pytest

import graphquilt
from graphquilt.published.scan import vectors_of
from tests.earlier_homes import extract_upgraded

SHOPPERS = [f"s{number}" for number in range(12)]


@pytest.fixture
def home(tmp_path):
    return extract_upgraded("home-0.2", tmp_path / "home")


@pytest.fixture
def run(home):
    with graphquilt.open(home) as run:
        yield run


def test_it_can_be_searched_though_it_has_no_index(run):
    assert {int(other.id) for other in run.similar("shopper", "s0", among="product", k=3)} <= {0, 1, 2, 3, 4}
    assert "s0" not in {other.id for other in run.similar("shopper", "s0", k=20)}


def test_its_export_is_what_that_version_wrote(run, home, tmp_path):
    run.export(tmp_path / "out")
    [then], [now] = (
        pq.read_table(place).combine_chunks().to_batches() for place in (home / "export", tmp_path / "out")
    )
    assert now["id"] == then["id"]
    assert np.array_equal(vectors_of(now), vectors_of(then))
    np.testing.assert_allclose(now["bias"], then["bias"], atol=1e-6)


@pytest.mark.parametrize("incremental", [False, True])
def test_the_next_run_continues_it(run, home, incremental):
    with graphquilt.embed(
        home / "orders.csv", home, partitions=1, incremental=incremental, progress=False
    ) as new:
        assert new.id != "old"
        # Vectors in two unrelated spaces would have cosines near zero.
        assert (new.vectors("shopper", SHOPPERS) * run.vectors("shopper", SHOPPERS)).sum(1).mean() > 0.5


def test_the_next_run_keeps_its_space_though_its_record_of_unseen_pairs_is_lost(run, home):
    lost = run.manifest.unseen
    before = run.vectors("shopper", SHOPPERS)
    [file] = home.rglob(f"{lost.space}/{lost.digest}")
    file.unlink()
    orders = graphquilt.Table(home / "orders.csv", csv_ids="string")
    graphquilt.embed(orders, home, partitions=1, seed=5, progress=False).close()
    with graphquilt.open(home) as new:
        assert new.id != "old"
        assert new.manifest.unseen_below > 0
        assert (new.vectors("shopper", SHOPPERS) * before).sum(1).mean() > 0.5


def test_a_run_of_0_4_is_searched_in_its_own_cells_and_finishes_its_own_export(tmp_path):
    extract_upgraded("homes-0.4", tmp_path, "folder")
    [then] = pq.read_table(tmp_path / "export-folder").combine_chunks().to_batches()
    (tmp_path / "export-folder/_SUCCESS").unlink()
    with graphquilt.open(tmp_path / "folder") as run:
        assert run.manifest.cells and not run.manifest.parts
        for row, vector in zip(then.to_pylist(), vectors_of(then), strict=True):
            [found] = run.nearest(vector, row["type"], k=len(then))
            [itself] = (each for each in found if each.id == row["id"])
            assert (itself.cosine, itself.bias) == pytest.approx((1, row["bias"]), abs=1e-5)
        assert run.export(tmp_path / "export-folder") == len(then)
