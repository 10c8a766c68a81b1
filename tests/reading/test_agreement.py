"""On random graphs, the command, Python, a table and the server all rank as NumPy does on the export."""

import json

import numpy as np
import pandas as pd
import pytest

import graphquilt
from tests.local_cluster import eventually
from tests.serving.scenes import serving
from tests.table.test_table import command

QUIETLY = {"workers": 1, "progress": False}
SHOPPERS, PRODUCTS, EDGES, K = 200, 80, 3000, 7
SPELLINGS = [int, lambda number: f"größe {number:03}", lambda number: -(2**62) - int(number)]


def scores_by_numpy(folder, sources, allowed, had):
    """For each source, the score of every target that it may get."""
    parts = [pd.read_parquet(file).astype({"id": object}) for file in folder.rglob("*.parquet")]
    nodes = pd.concat(parts).set_index("id")
    targets = nodes[(nodes.type == "product") & nodes.index.isin(allowed)]
    queries = nodes[nodes.type == "shopper"]["query" if "query" in nodes else "vector"]
    scores = np.stack(queries.loc[sources]) @ np.stack(targets.vector).T + targets.bias.to_numpy()
    return {
        source: {
            str(id): score for id, score in zip(targets.index, row, strict=True) if id not in had[source]
        }
        for source, row in zip(sources, scores, strict=True)
    }


@pytest.mark.parametrize("seed", range(3))
def test_every_way_of_asking_agrees_with_numpy_on_a_night_and_its_step(tmp_path, seed):
    rng, home = np.random.default_rng(seed), tmp_path / "home"
    orders = pd.DataFrame(
        {
            "src": map(SPELLINGS[seed], rng.integers(SHOPPERS, size=EDGES)),
            "dst": map(SPELLINGS[seed - 1], rng.zipf(1.2, size=EDGES) % PRODUCTS),
            "relation": rng.choice(["bought", "viewed"], EDGES),
            "weight": rng.integers(1, 4, size=EDGES),
        }
    ).assign(src_type="shopper", dst_type="product")
    if seed % 2:
        orders["time"] = pd.date_range("2026-01-01", periods=EDGES, freq="10min")
    relation = [None, "bought", "viewed"][seed]
    sources = orders.src.drop_duplicates()[:20].tolist()
    allowed = orders.dst.drop_duplicates().sample(frac=0.6, random_state=rng).tolist()
    had = orders.groupby("src").dst.agg(list).to_dict()
    orders.to_csv(edges := tmp_path / "orders.csv", index=False)
    pd.DataFrame({"id": allowed, "count": 1}).to_csv(stock := tmp_path / "stock.csv", index=False)
    (ids := tmp_path / "ids.txt").write_text("\n".join(map(str, sources)))

    with serving(home, only={"product": stock}) as client:
        for rows in EDGES - 30, EDGES:
            tables = [part for part in (orders[: EDGES - 30], orders[EDGES - 30 : rows]) if len(part)]
            with graphquilt.embed(tables, home, incremental=rows == EDGES, **QUIETLY) as run:
                assert (run.id != run.night) == (rows == EDGES)
                run.export(export := tmp_path / f"export-{rows}", relation=relation)
                filters = {"exclude_edges": edges, "only": stock, "relation": relation}
                filters["exclude_relation"] = "any"
                run.recommend_all(
                    "shopper", "product", table := tmp_path / str(rows), K, **filters, **QUIETLY
                )
                called = run.recommend(
                    "shopper", sources, "product", K, exclude=had, only=allowed, relation=relation
                )
            flags = [f"--{name.replace('_', '-')}={value}" for name, value in filters.items() if value]
            printed = command(
                home, "recommend", "shopper", "--among=product", "--json", f"-k{K}", f"--ids={ids}", *flags
            )
            eventually(lambda id=run.id: client.get("/v1/run").json()["run"] == id)
            asked = {"type": "shopper", "ids": [*map(str, sources)], "among": "product", "k": K}
            asked |= {"relation": relation, "exclude": [[*map(str, had[source])] for source in sources]}
            results = client.post("/v1/recommend", json=asked).json()["results"]
            answers = {
                "Python": called.to_arrow().to_pylist(),
                "the command": json.loads(printed.stdout),
                "a table": pd.read_parquet(table).to_dict("records"),
                "the server": [item | {"source": each["id"]} for each in results for item in each["items"]],
            }
            for source, scores in scores_by_numpy(export, sources, allowed, had).items():
                best = pytest.approx(sorted(scores.values(), reverse=True)[:K], abs=1e-4)
                for way, answer in answers.items():
                    own = [row for row in answer if str(row["source"]) == str(source)]
                    assert [row["score"] for row in own] == best, way
                    assert [scores[str(row["id"])] for row in own] == best, way
