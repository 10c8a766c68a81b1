"""Types and relations are told apart by their whole names, and counted."""

import zlib

import numpy as np
import pytest

from graphquilt.errors import BadInputError
from support.shapes import communities, edge_table, node_table
from tests.pipeline.embedding import embed

EDGES = communities(400)


def test_the_census_counts_nodes_by_type_and_edges_by_relation(tmp_path):
    done = embed(
        tmp_path,
        edge_table([1, 2, 3], [7, 7, 8], src_type="shopper", relation="bought", dst_type="product"),
        edge_table([7, 8], [8, 8], src_type="product", relation="like", dst_type="product"),
        node_table([9], "product"),
        shards=4,
    )
    [census] = done.facts("write_manifest", "census")
    assert census["nodes"] == {"product": 3, "shopper": 3}
    assert census["edges"] == census["distinct"]["by_relation"] == {"bought": 3, "like": 1}
    assert census["connected"] == {"bought": {"product": 2, "shopper": 3}, "like": {"product": 2}}


def test_relations_whose_names_have_one_checksum_stay_apart(tmp_path):
    twin = next(f"r{n}" for n in range(10**6) if zlib.crc32(b"r%d" % n) % 512 == zlib.crc32(b"common") % 512)

    def vectors(rare):
        relations = np.where(np.arange(EDGES.shape[1]) % 10, "common", rare)
        return embed(tmp_path / rare, edge_table(*EDGES, relation=relations)).published().vectors.tobytes()

    assert vectors(twin) == vectors("rare") != vectors("common")


@pytest.mark.parametrize(("column", "what"), [("relation", "relations"), ("src_type", "types")])
def test_a_column_of_ids_given_as_labels_is_refused(tmp_path, column, what):
    labels = {column: [f"label{number}" for number in range(5000)]}
    with pytest.raises(BadInputError, match=f"at most .* {what}"):
        embed(tmp_path, edge_table(np.arange(5000), np.arange(5000) + 1, **labels))
