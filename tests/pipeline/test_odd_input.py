"""Promise 2 on odd but valid input: one finite unit vector for each node, under the id that it was given."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from graphquilt.dataflow.tasks import RunSpec
from graphquilt.errors import BadInputError
from graphquilt.pipeline.layout import layout
from graphquilt.settings import RunSettings
from support.shapes import SHAPES, chain, communities, edge_table, node_table
from tests.pipeline.embedding import embed, keys_of, nodes_of

SOME = communities(400)
EXTREMES = [-(2**63), 2**63 - 1, 0, -1, 2**53, 2**53 + 1, 2**32]
TEXTS = ["", " ", "\0", "a", "a\0", "A", "é", "e\u0301", "商品", "🧵", "17", "017", "a\nb", "x" * 100_000]


def weighted(*weights):
    return edge_table(*SOME, weight=np.resize(np.float32(weights), SOME.shape[1]))


def named(prefix, numbers):
    return [f"{prefix}{number}" for number in numbers]


INPUTS = {
    "one edge": [edge_table([1], [2])],
    "one node": [edge_table([1], [1])],
    "only listed nodes": [edge_table([1], [2])[:0], node_table(np.arange(500))],
    "no file of edges": [node_table(np.arange(500)), node_table(TEXTS, "term")],
    "isolated nodes": [edge_table(*SOME), node_table(np.arange(300, 3000)), node_table([5, 5], "other")],
    "duplicates": [edge_table(*SOME), edge_table(*SOME[::-1]), edge_table([1] * 5000, [2] * 5000)],
    "self-loops": [edge_table(*SOME), edge_table(np.arange(800), np.arange(800))],
    "no weight at all": [weighted(0)],
    "some zero weights": [weighted(0, 1, 0)],
    "huge weights": [weighted(np.finfo(np.float32).max), edge_table([1] * 5000, np.arange(5000))],
    "tiny weights": [weighted(1e-45)],
    "weights far apart": [weighted(1e-45, 3e38, 1, 1e-20, 1e20)],
    "extreme ids": [edge_table(EXTREMES, EXTREMES[1:] + EXTREMES[:1])],
    "odd strings": [edge_table(TEXTS, TEXTS[1:] + TEXTS[:1])],
    "only the empty string": [edge_table([""], [""], dst_type="other")],
    "one id under two types": [edge_table(np.arange(300), np.arange(300), src_type="a", dst_type="b")],
    "many types and relations": [
        edge_table(*SOME, src_type=named("é", SOME[0] % 70), relation=named("r", range(SOME.shape[1])))
    ],
    "integer and string types": [
        edge_table(SOME[0], named("", SOME[1]), dst_type="term"),
        edge_table(named("", SOME[0]), SOME[1], src_type="term"),
        node_table(TEXTS, "term"),
    ],
    "files with no rows": [edge_table(*SOME)[:0], edge_table(*chain(9)), node_table([1], "ghost")[:0]],
    "many small files": [edge_table(*part) for part in np.array_split(SOME, 100, axis=1)],
}


def assert_one_vector_each(done, tables):
    published = done.published()
    assert sorted(keys_of(published)) == sorted(nodes_of(tables))
    assert np.allclose(np.linalg.norm(published.vectors, axis=1), 1, atol=1e-5)


@pytest.mark.parametrize(("shards", "partitions"), [(1, 1), (8, 5)])
@pytest.mark.parametrize("name", INPUTS)
def test_odd_input(tmp_path, name, shards, partitions):
    done = embed(tmp_path, *INPUTS[name], shards=shards, partitions=partitions)
    assert_one_vector_each(done, INPUTS[name])


@pytest.mark.parametrize(
    ("nodes", "shards", "partitions"),
    [(12, 16, 20), (100, 1, 2), (3000, 4, 3)],
)
@pytest.mark.parametrize("shape", SHAPES)
def test_odd_shapes(tmp_path, shape, nodes, shards, partitions):
    table = edge_table(*SHAPES[shape](nodes))
    assert_one_vector_each(embed(tmp_path, table, shards=shards, partitions=partitions), [table])


@settings(deadline=None, derandomize=True, database=None, max_examples=20)
@given(
    edges=st.lists(st.tuples(st.integers(0, 9), st.text("ab", max_size=2), st.floats(0, 9)), min_size=1),
    shards=st.sampled_from([1, 4]),
    partitions=st.integers(1, 4),
)
def test_any_tiny_graph(tmp_path_factory, edges, **options):
    sources, targets, weights = map(list, zip(*edges, strict=True))
    table = edge_table(sources, targets, dst_type="term", weight=weights)
    assert_one_vector_each(embed(tmp_path_factory.mktemp("tiny"), table, **options), [table])


def test_these_runs_have_no_more_shards_than_they_ask_for(tmp_path):
    assert layout(embed(tmp_path, edge_table(*chain(4)), shards=8, until="census").spec).shards == 8


def test_a_type_with_both_kinds_of_id_is_bad_input(tmp_path):
    with pytest.raises(BadInputError, match=r"00001\.parquet: column 'id'.*'node'.*00000\.parquet"):
        embed(tmp_path, edge_table([17], [18]), node_table(["17"]))


@pytest.mark.parametrize("memory", [0.01, 2, 32])
def test_the_layout_of_forty_billion_edges_fits_the_formats(tmp_path, memory):
    small = embed(tmp_path, edge_table([1], [2]), until="parse").spec.snapshot
    snapshot = small.model_copy(update={"edge_rows": 40 * 10**9, "node_rows": 21 * 10**8})
    shards, partitions, _ = layout(RunSpec(snapshot=snapshot, settings=RunSettings(task_memory_gib=memory)))
    assert partitions <= 2**16
    assert 2 * snapshot.edge_rows / min(shards, partitions) < 2**30, "a task's arcs are counted in 32 bits"
