import json
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from typer.testing import CliRunner

import graphquilt
from graphquilt.cli import app
from graphquilt.errors import BadInputError
from graphquilt.tools.evaluation import MEANINGS, evaluate
from graphquilt.tools.synth import Recipe, write_graph
from tests.published_runs import degree_of, publish, random_nodes, unit

REFEREE = Path(__file__).parents[2] / "benchmarks/referee/score.py"


@pytest.fixture(scope="module")
def graph(tmp_path_factory):
    graph = tmp_path_factory.mktemp("graph") / "market"
    write_graph(graph, Recipe(edges=400_000, communities=60, rings=8), threads=2)
    return graph


def rows(graph, name):
    return pq.read_table(graph / name).to_pylist()


def planted(graph, *, signal, rings=0.0):
    """Noise, plus a direction for each community, department and ring."""
    rng = np.random.default_rng(0)
    directions = rng.standard_normal((3, 100, 128))
    ring_of = {(row["type"], row["id"]): row["ring"] for row in rows(graph, "truth/rings.parquet")}
    by_type = {}
    for row in rows(graph, "truth/labels.parquet"):
        vector = rng.standard_normal(128)
        vector += signal * (directions[0, row["community"]] + directions[1, row["department"]])
        if (ring := ring_of.get((row["type"], row["id"]))) is not None:
            vector += rings * directions[2, ring]
        by_type.setdefault(row["type"], {})[row["id"]] = vector
    return {name: ([*nodes], unit(np.array([*nodes.values()]))) for name, nodes in by_type.items()}


def scored(home, graph, nodes):
    publish(home, nodes)
    with graphquilt.open(home) as run:
        return evaluate(run, graph)


def test_the_scores_agree_with_the_referee(tmp_path, graph):
    ours = scored(tmp_path, graph, planted(graph, signal=0.3)).scores
    with graphquilt.open(tmp_path) as run:
        run.export(tmp_path / "vectors")
    printed = subprocess.check_output([sys.executable, REFEREE, graph, tmp_path / "vectors"])
    assert set(ours) == set(MEANINGS)
    assert 0.2 < ours["community"] < 0.95
    assert ours == pytest.approx(json.loads(printed)["scores"], abs=0.03)


def test_noise_scores_chance_and_finds_no_rings(tmp_path, graph):
    found = scored(tmp_path, graph, planted(graph, signal=0))
    chance = {"community": 1 / 60, "link": 0.05, "fine_link": 0.5, "seam_label": 0.5}
    assert {name: found.scores[name] for name in chance} == pytest.approx(chance, abs=0.04)
    assert all(ring.recall < 0.05 for ring in found.rings)


def test_vectors_that_are_all_alike_earn_nothing(tmp_path, graph):
    alike = {name: (ids, unit(np.ones_like(v))) for name, (ids, v) in planted(graph, signal=0).items()}
    scores = scored(tmp_path, graph, alike).scores
    assert scores["link"] < 0.02
    assert scores["fine_link"] == scores["seam_label"] == 0


def test_tight_rings_are_recovered_whole(tmp_path, graph, monkeypatch):
    # Every member has edges, or no search would offer it.
    monkeypatch.setattr("tests.published_runs.degree_of", lambda *arguments: degree_of(*arguments) + 1)
    rings = scored(tmp_path, graph, planted(graph, signal=0, rings=3)).rings
    assert [(ring.type, ring.members, ring.recall) for ring in rings] == [
        ("product", 48, 1),
        ("shopper", 96, 1),
    ]


def test_quality_by_degree_shows_which_nodes_are_badly_placed(tmp_path, graph):
    good, bad = planted(graph, signal=1), planted(graph, signal=0)
    first = 0
    for name, (ids, vectors) in good.items():
        few = degree_of(first + np.arange(len(ids))) <= 5
        vectors[few] = bad[name][1][few]
        first += len(ids)
    bands = {band.degree: band for band in scored(tmp_path, graph, good).by_degree}
    assert sum(band.share for band in bands.values()) == pytest.approx(1, abs=1e-3)
    assert bands["3-5"].community < 0.1
    assert bands["6-10"].community > 0.95


def test_truth_alone_with_string_ids_is_enough(tmp_path):
    ids = [f"n{n}" for n in range(40)]
    (tmp_path / "truth").mkdir()
    labels = {"type": ["node"] * 40, "id": ids, "community": [0, 1] * 20}
    held = {"src_type": ["node"], "src": ["n0"], "relation": ["knows"], "dst_type": ["node"], "dst": ["n4"]}
    pq.write_table(pa.table(labels), tmp_path / "truth/labels.parquet")
    pq.write_table(pa.table(held), tmp_path / "truth/heldout.parquet")
    publish(tmp_path, {"node": (ids, np.eye(128, dtype=np.float32)[labels["community"]])})
    printed = CliRunner().invoke(app, ["evaluate", str(tmp_path), f"--home={tmp_path}", "--json"]).stdout
    scores = {"community": 1, "link": 1, "seam_label": 1}
    found = json.loads(printed)
    assert {band["community"] for band in found.pop("by_degree")} <= {1, None}
    assert found == {"run_id": "night-1", "scores": scores, "rings": []}


def test_the_truth_of_another_graph_is_refused(tmp_path, graph):
    with pytest.raises(BadInputError, match="is it of this graph"):
        scored(tmp_path, graph, random_nodes(shopper=[1], product=[1], term=[1], seller=[1]))


@pytest.mark.parametrize("damage", [Path.unlink, lambda file: file.write_text("garbage")])
def test_unusable_truth_is_named(tmp_path, graph, damage):
    shutil.copytree(graph / "truth", tmp_path / "truth")
    damage(tmp_path / "truth/heldout.parquet")
    with pytest.raises(BadInputError, match=r"heldout\.parquet"):
        scored(tmp_path, tmp_path, random_nodes(shopper=[1]))
