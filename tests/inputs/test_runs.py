"""Whole runs on tables as they are."""

import gzip
import shutil
import subprocess
import sys
from datetime import date

import numpy as np
import pandas as pd
import pytest
from deltalake import write_deltalake

import graphquilt
from graphquilt import Table
from graphquilt.inputs.snapshot import take_snapshot
from tests.inputs.reading import write

BOUGHT = {
    "src": "household",
    "dst": "sku",
    "src_type": "shopper",
    "relation": "bought",
    "dst_type": "product",
}
SOLD_IN = {"src": "sku", "dst": "aisle", "src_type": "product", "relation": "in", "dst_type": "aisle"}


@pytest.fixture
def orders():
    """Of 2,000 orders, the first 500 are old and the last 10 were made by guests."""
    chance = np.random.default_rng(0)
    return pd.DataFrame(
        {
            "household": pd.array([*chance.integers(100, size=1990), *[None] * 10], "Int64"),
            "sku": [f"A{number}" for number in chance.integers(50, size=2000)],
            "time": [date(2026, 1, 1)] * 500 + [date(2027, 1, 1)] * 1500,
        }
    )


@pytest.fixture
def products():
    return pd.DataFrame({"sku": [f"A{number}" for number in range(50)], "aisle": np.arange(50) % 5})


def command(*words, home):
    arguments = [sys.executable, "-m", "graphquilt", *map(str, words), "--home", str(home)]
    done = subprocess.run(arguments, capture_output=True, text=True)
    return done.returncode, done.stdout + done.stderr


def test_skipped_rows_are_reported_by_run_and_status_and_end_the_run_past_the_limit(graph, orders, tmp_path):
    write(graph / "orders.csv.gz", gzip.compress(orders.to_csv(index=False).encode()))
    keys = "".join(f'{key} = "{value}"\n' for key, value in BOUGHT.items())
    described = write(graph / "graph.toml", f'[[table]]\nsource = "orders.csv.gz"\n{keys}')
    run = ("run", described, "--since", "2027-01-01", "--workers", 2, "--max-bad-rows")

    code, said = command(*run, 9, home=tmp_path / "home")
    assert code == 2
    assert "too many bad rows: 10 of the 1,500 rows" in said
    code, said = command(*run, 0.01, home=tmp_path / "home")
    assert code == 0
    assert "skipped 10 of the 1,500 rows" in said
    _, said = command("status", home=tmp_path / "home")
    assert "1,490 edges" in said
    assert "skipped 10 of the 1,500 rows" in said


def test_a_fleet_needs_none_of_the_clients_tables(cluster, graph, orders, products, tmp_path, monkeypatch):
    write_deltalake(graph, products, partition_by="aisle")
    tables = [Table(orders, **BOUGHT, since="2027-01-01", max_bad_rows=10), Table(graph, **SOLD_IN)]
    with graphquilt.embed(tables, tmp_path / "embedded", workers=2, progress=False) as run:
        expected = run.vectors("aisle", range(5))

    def snapshot_and_delete(*arguments):
        snapshot = take_snapshot(*arguments)
        shutil.rmtree(graph)
        return snapshot

    monkeypatch.setattr("graphquilt.runs.submission.take_snapshot", snapshot_and_delete)
    with graphquilt.embed(tables, cluster.home.path, progress=False) as run:
        assert np.array_equal(run.vectors("aisle", range(5)), expected)


def test_a_run_names_the_value_that_made_its_ids_strings(graph, tmp_path):
    rows = "".join(f"{n},{(n + 1) % 500}\n{n},guest{n % 200}\n" for n in range(500))
    code, said = command(
        "run", write(graph / "a.csv", "src,dst\n" + rows), "--workers", 2, home=tmp_path / "home"
    )
    assert code == 0
    assert "read as strings, though most are integers: a.csv: column 'dst': 'guest0'" in said
