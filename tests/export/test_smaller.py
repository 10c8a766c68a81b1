"""Exports in int8 and in fewer dimensions, and the projection that stays from night to night."""

import hashlib
import subprocess
import sys

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import graphquilt
from graphquilt.errors import HeldError, UnknownRunError, UsageError
from tests.earlier_homes import extract_upgraded
from tests.export.looking import contents
from tests.published_runs import publish, random_nodes, unit


def matrix(table, column="vector"):
    numbers = np.array(table[column].to_pylist(), np.float32)
    scale = f"{column}_scale"
    return numbers * table[scale].to_numpy()[:, None] if scale in table.column_names else numbers


def orders(day, first_id=0):
    """Ten groups of shoppers, each with products of its own. Each day adds a few orders."""
    draws = np.random.default_rng(0).integers(0, [400, 20], (8000 + 100 * day, 2))
    days = np.maximum(np.arange(len(draws)) // 100 - 80, -20)
    return pa.table(
        {
            "src_type": ["shopper"] * len(draws),
            "src": first_id + draws[:, 0],
            "relation": ["bought"] * len(draws),
            "dst_type": ["product"] * len(draws),
            "dst": first_id + draws[:, 0] % 10 * 20 + draws[:, 1],
            "time": np.datetime64("2026-01-01") + days,
        }
    )


def command(home, *words):
    subprocess.run([sys.executable, "-m", "graphquilt", *words, "--home", home], check=True)


def test_int8_loses_nothing_and_takes_a_byte_a_number(tmp_path):
    publish(tmp_path / "home", random_nodes(product=[*range(4000)]))
    with graphquilt.open(tmp_path / "home") as run:
        run.export(out := tmp_path / "out", precision="int8")
        run.export(tmp_path / "npy", precision="int8", format="npy")
        expected = run.vectors("product", range(4000))
    assert sum(map(len, contents(out).values())) < 4000 * 170
    assert pq.read_table(out).schema.field("vector").type == pa.list_(pa.int8(), 128)
    files = f"{out}/*.parquet"
    for table in pl.read_parquet(files), duckdb.sql(f"from '{files}'").pl():
        np.testing.assert_allclose(matrix(table.sort("id").to_arrow()), expected, atol=1e-6)
        assert set(table["run_id"]) == {"night-1"}
    arrays = {file.stem: np.load(file) for file in (tmp_path / "npy/product").iterdir()}
    assert arrays["vectors"].dtype == np.int8
    found = arrays["vectors"] * arrays["vector_scales"][:, None]
    np.testing.assert_allclose(found, expected[arrays["ids"]], atol=1e-6)


@pytest.mark.parametrize("precision", ["float32", "float16", "int8"])
def test_fewer_dimensions_are_those_in_which_the_vectors_lie(tmp_path, precision):
    rng = np.random.default_rng(0)
    vectors = unit(rng.standard_normal((500, 20)) @ rng.standard_normal((20, 128)))
    publish(tmp_path / "home", {"product": ([*range(500)], vectors)})
    with graphquilt.open(tmp_path / "home") as run:
        run.export(tmp_path / "out", precision=precision, dimensions=20)
        run.export(tmp_path / "npy", precision=precision, dimensions=20, format="npy")
        reduced = matrix(pq.read_table(tmp_path / "out").sort_by("id"))
        np.testing.assert_allclose(reduced, unit(vectors @ run.projection(20)), atol=0.01)
    np.testing.assert_allclose(reduced @ reduced.T, vectors @ vectors.T, atol=0.02)
    array = np.load(tmp_path / "npy/product/vectors.npy")
    assert (array.shape, array.dtype) == ((500, 20), precision)


def test_a_place_is_not_finished_in_other_dimensions_and_impossible_ones_are_refused(tmp_path):
    publish(tmp_path / "home", random_nodes(product=[1, 2, 3]))
    with graphquilt.open(tmp_path / "home") as run:
        np.testing.assert_allclose(run.projection(127).T @ run.projection(127), np.eye(127), atol=1e-4)
        run.export(tmp_path / "out", dimensions=8, format="word2vec")
        assert [len(line.split()) for line in contents(tmp_path / "out")["vectors.txt"].splitlines()] == [
            2,
            9,
            9,
            9,
        ]
        with pytest.raises(UsageError, match="dimensions=8"):
            run.export(tmp_path / "out", format="word2vec")
        for dimensions in 0, 129:
            with pytest.raises(UsageError, match="1 to 128"):
                run.export(tmp_path / "other", dimensions=dimensions)
    assert not (tmp_path / "other").exists()


def test_changes_are_not_exported_between_two_projections(tmp_path):
    """These runs have some vectors in common, whose reduced rows would differ all the same."""
    publish(tmp_path / "home", random_nodes(product=[*range(300)]))
    publish(tmp_path / "home", random_nodes(product=[*range(200)]), "night-2")
    with graphquilt.open(tmp_path / "home") as run:
        with pytest.raises(UsageError, match="another space"):
            run.export(tmp_path / "out", dimensions=32, changed_since="night-1")
        run.export(tmp_path / "out", precision="int8", changed_since="night-1")
    changes = pq.read_table(tmp_path / "out")
    assert changes["removed"].to_pylist() == [True] * 100
    assert not matrix(changes).any()


def test_the_projection_outlasts_nights_retention_a_rollback_a_backfill_and_a_restore(tmp_path):
    (home := tmp_path / "home").mkdir()
    (home / "graphquilt.toml").write_text("keep_runs = 2")

    def projection_of(name, day, first_id=0, **options):
        options |= {"run_id": name, "date": f"2026-01-{day:02}", "workers": 1, "progress": False}
        with graphquilt.embed(orders(day, first_id), home, partitions=1, **options) as run:
            run.export(tmp_path / name, dimensions=16)
            return run.projection(127).tobytes()

    first = projection_of("first", 1)
    assert projection_of("second", 2) == first
    assert projection_of("refresh", 3, incremental=True) == first
    assert projection_of("rejected", 4) == first
    with pytest.raises(UnknownRunError):
        graphquilt.open(home, "first")
    command(home, "rollback")
    assert projection_of("sixth", 6) == first
    assert projection_of("backfill", 5, backfill=True) == first
    command(home, "backup", tmp_path / "backup")
    command(home := tmp_path / "restored", "restore", tmp_path / "backup")

    pq.write_table(orders(7), graph := tmp_path / "orders.parquet")
    smaller = "--export", tmp_path / "last", "--dimensions=16", "--precision=int8"
    command(home, "run", graph, "--partitions=1", "--workers=1", *smaller)
    then, now = (
        pq.read_table(tmp_path / name, filters=[("type", "==", "shopper")]).sort_by("id")
        for name in ("first", "last")
    )
    assert (matrix(then) * matrix(now)).sum(axis=1).mean() > 0.9
    with graphquilt.open(home) as run:
        assert run.projection(127).tobytes() == first
        queries = unit(run.queries("shopper", now["id"]) @ run.projection(16))
    np.testing.assert_allclose(matrix(now, "query"), queries, atol=0.01)

    with pytest.raises(HeldError):
        projection_of("another-graph", 8, first_id=1000)
    with graphquilt.open(home, "another-graph") as run:
        assert run.projection(127).tobytes() != first
    assert projection_of("fresh", 8, fresh=True) != first


@pytest.mark.parametrize("incremental", [False, True])
def test_the_projection_of_an_older_versions_run_never_changes_and_is_handed_on(tmp_path, incremental):
    extract_upgraded("home-0.2", tmp_path)
    with graphquilt.open(tmp_path) as old:
        projection = old.projection(64)
    assert hashlib.sha256(projection.tobytes()).hexdigest()[:16] == "c97bd0d0bfa06b97"
    options = {"partitions": 1, "incremental": incremental, "progress": False}
    with graphquilt.embed(tmp_path / "orders.csv", tmp_path, **options) as new:
        np.testing.assert_array_equal(new.projection(64), projection)


def test_an_export_that_0_4_began_is_finished_with_its_own_columns(tmp_path):
    extract_upgraded("homes-0.4", tmp_path, "folder")
    then = pq.read_table(out := tmp_path / "export-folder")
    for file in out / "_SUCCESS", *out.glob("*.parquet"):
        file.unlink()
    with graphquilt.open(tmp_path / "folder") as run:
        run.export(out)
        run.export(tmp_path / "new")
    assert pq.read_table(out).schema == then.schema
    assert pq.read_table(tmp_path / "new").column_names == [*then.column_names, "run_id"]


def test_a_fleet_reduces_vectors_to_the_same_bytes(cluster, tmp_path):
    publish(cluster.home.path, random_nodes(product=[*range(300)]))
    with graphquilt.open(cluster.home.path) as run:
        run.export(tmp_path / "fleet", precision="int8", dimensions=32)
        run.export(tmp_path / "here", precision="int8", dimensions=32, here=True)
    assert contents(tmp_path / "fleet") == contents(tmp_path / "here")
