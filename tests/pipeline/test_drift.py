"""In a market that drifts, continued runs recommend as well as fresh ones, and fraud rings stay together."""

import json
import subprocess
import sys
from itertools import pairwise
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from graphquilt.kernels.keys import Keys
from graphquilt.tools.synth.recipe import Recipe
from graphquilt.tools.synth.writing import write_graph
from support.inprocess import prepare, run
from support.nights import health, recalls
from support.recommending import biases, questions, ring_recall

REFEREE = Path(__file__).parents[2] / "benchmarks/referee/recall.py"
NIGHTS_A_RUN = 5
"""A month takes only six runs if each meets five nights' changes, which is also harder for them."""


def embed(folder, night, last=None, partitions=4, seed=0):
    graph = folder / f"graph-{night}"
    if not graph.exists():
        write_graph(graph, Recipe(edges=400_000, night=night, rings=20), threads=1)
    return run(*prepare(graph, folder / "blobs", last and last.manifest, partitions=partitions, seed=seed))


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("drift")


@pytest.fixture(scope="module")
def month(folder):
    runs = [embed(folder, 0)]
    for night in range(NIGHTS_A_RUN, 31, NIGHTS_A_RUN):
        runs.append(embed(folder, night, runs[-1]))
    return runs


def test_no_sound_night_is_held_replanned_or_retrained_and_the_space_stays_put(month):
    for last, tonight in pairwise(month):
        night = health(last, tonight)
        assert night["trouble"] == ""
        assert night["cosine"] >= 0.9


def test_after_a_month_a_continued_run_recommends_as_well_as_a_fresh_one(folder, month):
    found = recalls(folder / "graph-30", month[-2], [month[-1], embed(folder, 30)], 20_000)
    continued, fresh = found["recall"].mean(axis=1)
    assert continued >= 0.98 * fresh
    # There are only a few hundred such edges, so the standard error is about 3%.
    continued, fresh = np.hstack([found["new_source"], found["new_target"]]).mean(axis=1)
    assert continued >= 0.92 * fresh


@pytest.mark.parametrize(("node_type", "least"), [("shopper", 0.75), ("product", 0.9)])
def test_a_ring_member_is_nearest_to_its_fellows_fresh_and_after_a_month(folder, month, node_type, least):
    for done in (month[0], month[-1]):
        assert ring_recall(folder / "graph-0", done.published(), node_type) >= least


def test_a_ring_that_arrives_whole_is_found_on_its_first_night(tmp_path):
    """Its nodes have no vectors yet, so they can pull each other only if they share a partition."""
    write_graph(tmp_path / "graph-0", Recipe(edges=400_000, rings=20), threads=1)
    members = pq.read_table(tmp_path / "graph-0/truth/rings.parquet")["id"].combine_chunks()
    for file in list((tmp_path / "graph-0").rglob("*.parquet")):
        table, copy = pq.read_table(file), tmp_path / "graph-1" / file.relative_to(tmp_path / "graph-0")
        for name in {"id", "src", "dst"} & set(table.column_names):
            renamed = pc.if_else(pc.is_in(table[name], members), pc.negate(table[name]), table[name])
            table = table.set_column(table.column_names.index(name), name, renamed)
        copy.parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(table, copy)
    for seed in range(4):
        last = embed(tmp_path, 0, partitions=12, seed=seed)
        tonight = embed(tmp_path, 1, last, partitions=12, seed=seed)
        assert tonight.spec.continues
        assert ring_recall(tmp_path / "graph-1", tonight.published(), "shopper") >= 0.9


def test_the_benchmarks_recall_is_the_referees(folder, month):
    graph, published = folder / "graph-0", month[0].published()
    keys, added = published.keys, biases(month[0].blobs, published)
    vectors = pa.FixedSizeListArray.from_arrays(published.vectors.ravel(), published.vectors.shape[1])
    types = np.array(published.manifest.type_names)[keys.types]
    export = pa.table({"type": types, "id": keys.words, "vector": vectors, "bias": added})
    pq.write_table(export, folder / "export.parquet")
    command = [sys.executable, REFEREE, graph, folder / "export.parquet", "--sources=0"]
    expected = json.loads(subprocess.check_output(command))

    asked = questions(graph, published, 1_000_000, np.zeros(len(keys), np.bool_))
    ours = np.hstack([kind.recalls(kind.found(published.vectors, added, 1), kind.sampled) for kind in asked])
    assert (len(ours), ours.mean()) == (expected["sources"], pytest.approx(expected["recall@20"], abs=5e-4))


def test_rings_stay_where_last_weeks_classifier_learnt_them(tmp_path):
    """One rotation of the whole space cannot do this, since each ring wanders in its own way."""
    first = last = embed(tmp_path, 0)
    for night in range(1, 8):
        last = embed(tmp_path, night, last)
    assert cosine_of_ring_members(tmp_path / "graph-0", first, last) > 0.97


def test_rings_do_not_wander_while_the_input_stays_the_same(tmp_path):
    write_graph(tmp_path / "graph-0", Recipe(edges=100_000, rings=20), threads=1)
    first = last = embed(tmp_path, 0)
    for _ in range(7):
        last = embed(tmp_path, 0, last)
    assert cosine_of_ring_members(tmp_path / "graph-0", first, last) > 0.999


def cosine_of_ring_members(graph, first, last):
    rings = pq.read_table(graph / "truth/rings.parquet")
    members = rings.filter(pc.equal(rings["type"], "shopper"))["id"].combine_chunks()

    def vectors_of_members(published):
        types = np.full(len(members), published.manifest.type_names.index("shopper"), np.int32)
        rows = published.keys.find(Keys.of(types, members))
        assert (rows >= 0).all()
        return published.vectors[rows]

    cosines = (vectors_of_members(first.published()) * vectors_of_members(last.published())).sum(axis=1)
    return cosines.mean()


def test_rings_stay_where_they_were_learnt_though_every_weight_changes_each_night(tmp_path):
    """As when weights fade with age."""
    write_graph(tmp_path / "graph-0", Recipe(edges=200_000, rings=20), threads=1)
    nights = []
    for _ in range(6):
        for file in tmp_path.glob("graph-0/edges/*.parquet"):
            edges = pq.read_table(file)
            edges = edges.drop_columns(list({"weight"} & set(edges.column_names)))
            weights = np.random.default_rng(len(nights)).uniform(0.99, 1.01, len(edges))
            pq.write_table(edges.append_column("weight", pa.array(weights)), file)
        nights.append(embed(tmp_path, 0, nights[-1] if nights else None))
    assert cosine_of_ring_members(tmp_path / "graph-0", nights[0], nights[-1]) > 0.998
