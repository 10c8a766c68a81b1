"""A run publishes every node's exact degree in each relation."""

from collections import Counter

import numpy as np
import pytest

from graphquilt.method.arcs import MOST_ARCS
from graphquilt.method.bias import TEMPERATURE, Ranking
from graphquilt.method.recency import POPULARITY_SCALE
from graphquilt.published.directory import read_degrees
from support.shapes import communities, edge_table, node_table
from tests.pipeline.embedding import embed, keys_of


def published_degrees(done):
    """A count for each node and relation, and one for each node."""
    published = done.published()
    manifest, ids = published.manifest, [id for _, id in keys_of(published)]
    buckets = [(shard.degrees, bucket) for shard in manifest.shards for bucket in range(shard.degrees.count)]
    _, degrees = read_degrees(done.blobs, buckets)
    nodes = np.repeat(ids, degrees.relation_counts).tolist()
    relations = [manifest.relations[code] for code in degrees.relations]
    by_relation = zip(zip(nodes, relations, strict=True), degrees.edge_counts.tolist(), strict=True)
    return dict(by_relation), dict(zip(ids, degrees.of().tolist(), strict=True))


@pytest.mark.parametrize("relation_count", [1, 3000])
def test_degrees_are_exact_even_for_a_hub_whose_arcs_are_sampled(tmp_path, relation_count):
    rng, size = np.random.default_rng(0), 8 * MOST_ARCS
    tables, expected, totals = [node_table([-1])], Counter(), Counter({-1: 0})
    for _ in range(3):  # Each file has relations of its own, and so numbers them in its own way.
        sources, targets = rng.integers(600, size=(2, size))
        targets[::2] = 0
        relations, weights = rng.integers(relation_count, size=size).astype(str), rng.integers(4, size=size)
        tables.append(edge_table(sources, targets, relation=relations, weight=weights.astype(float)))
        for source, target, relation, weight in zip(sources, targets, relations, weights, strict=True):
            if source != target and weight:
                expected.update([(source, relation), (target, relation)])
                totals.update([source, target])
    assert published_degrees(embed(tmp_path, *tables, shards=4)) == (expected, totals)


def test_the_digest_covers_the_degrees(tmp_path):
    edges = communities(400)
    one, other = (embed(tmp_path / name, edge_table(*edges, relation=name)) for name in ("bought", "viewed"))
    assert np.array_equal(one.published().vectors, other.published().vectors)
    assert one.summary["digest"] != other.summary["digest"]


def test_the_bias_follows_its_formula():
    degrees, base_bias = np.array([0, 1, 30_000_000, 2**40]), np.array([0, -0.5, 0.25, 0], np.float32)
    biases = Ranking(temperature=TEMPERATURE).biases(
        None, popularity=POPULARITY_SCALE * degrees, degrees=degrees, base_bias=base_bias
    )
    assert biases == pytest.approx(TEMPERATURE * np.log1p(degrees) + base_bias, abs=1e-6)
