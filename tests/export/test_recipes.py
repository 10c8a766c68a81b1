"""The code in docs/using-an-export.md, run as it stands there."""

import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

import graphquilt
from tests.published_runs import publish, random_nodes

PAGE = Path(__file__).parents[2] / "docs/using-an-export.md"
ROWS = {
    "duckdb": "nodes.select('type, id, vector').fetchall()",
    "polars": "nodes.select('type', 'id', 'vector').collect().rows()",
    "pyspark": "nodes.select('type', 'id', 'vector').collect()",
}
ON_LOOPBACK = {
    "SPARK_LOCAL_IP": "127.0.0.1",
    "PYSPARK_SUBMIT_ARGS": "--master local[1] --conf spark.ui.enabled=false pyspark-shell",
}


def examples(heading: str) -> list[str]:
    section = re.search(rf"^#+ {heading}\n(.*?)(?=^##|\Z)", PAGE.read_text(), re.DOTALL | re.MULTILINE)
    return re.findall(r"^```python\n(.*?)^```$", section[1], re.DOTALL | re.MULTILINE)


def evaluate(code: str, expression: str, folder: Path):
    """Run the code in a process of its own, and return the expression's value after it."""
    script = f"{code}\nimport json\nprint(json.dumps({expression}))"
    command = [sys.executable, "-c", script]
    done = subprocess.run(command, cwd=folder, env=os.environ | ON_LOOPBACK, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout.splitlines()[-1])


@pytest.mark.parametrize("tool", ["duckdb", "polars", pytest.param("pyspark", marks=pytest.mark.integration)])
@pytest.mark.parametrize(
    ("heading", "products", "terms", "id_type"),
    [
        ("Load it", [*range(300), 2**63 - 1], [7], int),
        ("Load it", ["a", "b"], ["007"], str),
        ("If the graph has both kinds of id", [*range(300), 2**63 - 1], ["007", "7"], str),
    ],
)
def test_the_whole_folder_loads(tmp_path, tool, heading, products, terms, id_type):
    nodes = random_nodes(product=products, term=terms)
    publish(tmp_path / "home", nodes)
    with graphquilt.open(tmp_path / "home") as run:
        run.export(tmp_path / "vectors")
    [code] = (code for code in examples(heading) if tool in code)

    rows = evaluate(code, ROWS[tool], tmp_path)

    found = {(name, one): vector for name, one, vector in rows}
    assert len(rows) == len(products) + len(terms)
    for name, (ids, vectors) in nodes.items():
        np.testing.assert_allclose([found[name, id_type(one)] for one in ids], vectors, atol=1e-4)


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    """A folder with a real run's export, and the best products for shopper 17."""
    folder = tmp_path_factory.mktemp("shop")
    random = np.random.default_rng(0)
    shoppers = random.integers(2_000, size=40_000)
    # Each shopper keeps to one of 20 aisles, in which a few products sell far more than the rest.
    products = shoppers % 20 * 100 + (100 * random.random(len(shoppers)) ** 3).astype(int)
    days = np.datetime64("2026-01-01") + random.integers(300, size=len(shoppers))
    orders = pa.table({"src": shoppers, "dst": products, "time": days})
    table = graphquilt.Table(orders, src_type="shopper", dst_type="product", relation="bought")
    with graphquilt.embed(table, home=folder / "home", partitions=1) as run:
        run.export(folder / "vectors", relation="bought")
        [best] = run.recommend("shopper", [17], among="product", k=10, relation="bought")
    return folder, [item.id for item in best]


@pytest.fixture
def postgres(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_RUNTIME_DIR", str(tmp_path))  # Its import warns if there is none.
    import pgserver

    # Under root the server runs as another user, who cannot enter pytest's folders.
    with tempfile.TemporaryDirectory() as folder, pgserver.get_server(folder) as server:
        monkeypatch.setenv("DATABASE_URL", server.get_uri())
        yield


def test_the_extended_vectors_rank_as_recommend_does_and_the_bias_matters(shop):
    folder, best = shop
    [preamble] = examples("Recommend from a vector database")
    ranking = "ids[np.argsort(-targets[:, :{0}] @ query[:{0}])[:10]].tolist()"
    assert evaluate(preamble, ranking.format(129), folder) == best
    assert evaluate(preamble, ranking.format(128), folder) != best


def test_numpy_arrays_have_the_queries_too(shop, tmp_path):
    with graphquilt.open(shop[0] / "home") as run:
        run.export(tmp_path / "arrays", format="npy")
        ids = np.load(tmp_path / "arrays/shopper/ids.npy")
        queries = np.load(tmp_path / "arrays/shopper/queries.npy")
        assert np.array_equal(queries, run.queries("shopper", ids))
        assert not np.allclose(queries, run.vectors("shopper", ids), atol=0.01)


@pytest.mark.integration
@pytest.mark.parametrize("database", ["FAISS", "LanceDB", "pgvector"])
def test_a_vector_database_gives_the_answer_of_recommend(shop, database, request):
    if database == "pgvector":
        request.getfixturevalue("postgres")
    folder, best = shop
    code = "".join([*examples("Recommend from a vector database"), *examples(database)])
    assert evaluate(code, "best", folder) == best
