"""A run that version 0.1 published has no bias. It must stay readable, and the next run must continue it.

The fixture holds the catalog and the blobs of a home in which commit 5e38b48 ran on ORDERS, with
`--run-id old --partitions 1`.
"""

import subprocess
import sys
import tarfile
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
from typer.testing import CliRunner

import graphquilt
from graphquilt import UsageError
from graphquilt.cli import app
from graphquilt.reading import search

ORDERS = [(f"s{s}", s % 2 * 10 + (s // 2 + k) % 5) for s in range(12) for k in range(3)]


@pytest.fixture
def home(tmp_path):
    with tarfile.open(Path(__file__).parents[1] / "fixtures/home-0.1.tar.xz") as archive:
        archive.extractall(tmp_path / "home", filter="data")
    return tmp_path / "home"


@pytest.fixture
def run(home):
    with graphquilt.open(home) as run:
        yield run


@pytest.mark.parametrize("small_type", [0, 100])
def test_its_vectors_can_be_looked_up_and_searched(run, monkeypatch, small_type):
    monkeypatch.setattr(search, "SMALL_TYPE", small_type)
    found = run.find("product", ["0", "99"])
    assert (found.known.tolist(), found.biases, found.degrees) == ([True, False], None, None)
    assert np.array_equal(found.vectors, run.vectors("product", ["0"]))
    neighbours = run.similar("shopper", "s0", among="product", k=3)
    assert all(int(other.id) < 10 and other.bias is None and other.degree is None for other in neighbours)


@pytest.mark.parametrize("format", ["parquet", "npy", "word2vec"])
def test_its_vectors_can_be_exported(home, tmp_path, format):
    result = CliRunner().invoke(app, ["export", f"{tmp_path}/out", f"--home={home}", f"--format={format}"])
    assert "exported 22 vectors" in result.stdout
    assert "no biases or degrees" in result.stderr
    if format == "parquet":
        assert pq.read_table(tmp_path / "out").column_names == ["type", "id", "vector", "partition"]


@pytest.mark.parametrize(
    "ask",
    [
        lambda run, _: run.biases("product", ["0"]),
        lambda run, _: run.degrees("product", ["0"]),
        lambda run, _: run.find("product", ["0"], "bought"),
        lambda run, _: run.similar("product", "0", with_bias=True),
        lambda run, out: run.export(out, relation="bought"),
    ],
)
def test_asking_for_its_bias_says_why_there_is_none(run, tmp_path, ask):
    with pytest.raises(UsageError, match="no biases or degrees, because an older version"):
        ask(run, tmp_path / "out")


def test_the_next_run_continues_it_and_has_a_bias(run, home, tmp_path):
    rows = [f"shopper,{shopper},bought,product,{product}" for shopper, product in ORDERS]
    (tmp_path / "orders.csv").write_text("\n".join(["src_type,src,relation,dst_type,dst", *rows]))
    command = ["run", tmp_path / "orders.csv", "--home", home, "--run-id", "new", "--partitions", "1"]
    subprocess.run([sys.executable, "-m", "graphquilt", *command], check=True)
    shoppers = [f"s{s}" for s in range(12)]
    with graphquilt.open(home) as new:
        assert new.id == "new"
        assert new.degrees("shopper", shoppers, "bought").tolist() == [3] * 12
        # Vectors in two unrelated spaces would have cosines near zero.
        assert (new.vectors("shopper", shoppers) * run.vectors("shopper", shoppers)).sum(1).mean() > 0.5
