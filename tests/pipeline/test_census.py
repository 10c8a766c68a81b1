"""Types and relations are told apart by their whole names, and counted."""

import zlib

import numpy as np
import pytest

from graphquilt.driver.executor import LONGEST_OUTCOME_BYTES
from graphquilt.errors import BadInputError
from graphquilt.inputs.rows import Tally
from graphquilt.pipeline.facts import Census
from graphquilt.runs.checks import Figures, concerns
from graphquilt.settings import CheckSettings
from support.shapes import communities, edge_table, node_table
from tests.pipeline.embedding import embed
from tests.pipeline.from_outside import night

EDGES = communities(400)


def test_the_census_counts_nodes_by_type_and_edges_by_relation(tmp_path):
    done = night(
        tmp_path,
        edge_table([1, 2, 3], [7, 7, 8], src_type="shopper", relation="bought", dst_type="product"),
        edge_table([7, 8], [8, 8], src_type="product", relation="like", dst_type="product"),
        node_table([9], "product"),
        partitions=4,
        task_memory_gib=1e-7,
    )
    assert len(done.manifest.shards) >= 4
    census = done.status["census"]
    assert census["nodes"] == {"product": 3, "shopper": 3}
    assert census["edges"] == census["distinct"]["by_relation"] == {"bought": 3, "like": 1}
    assert census["connected"] == {"bought": {"product": 2, "shopper": 3}, "like": {"product": 2}}


def test_relations_whose_names_have_one_checksum_stay_apart(tmp_path):
    twin = next(f"r{n}" for n in range(10**6) if zlib.crc32(b"r%d" % n) % 512 == zlib.crc32(b"common") % 512)

    def vectors(rare):
        relations = np.where(np.arange(EDGES.shape[1]) % 10, "common", rare)
        return night(tmp_path, edge_table(*EDGES, relation=relations)).vectors.tobytes()

    assert vectors(twin) == vectors("rare") != vectors("common")


@pytest.mark.parametrize(("column", "what"), [("relation", "relations"), ("src_type", "types")])
def test_a_column_of_ids_given_as_labels_is_refused(tmp_path, column, what):
    labels = {column: [f"label{number}" for number in range(5000)]}
    with pytest.raises(BadInputError, match=f"at most .* {what}"):
        embed(tmp_path, edge_table(np.arange(5000), np.arange(5000) + 1, **labels))


def long_names(count):
    return np.array([f"https://example.org/{number}".rjust(256, '"') for number in range(count)])


def test_every_result_fits_in_the_catalog_with_the_most_and_the_longest_names(tmp_path):
    """The 32 largest relations each meet most of the types."""
    sources, targets = communities(12_000, degree=12)
    rows, types = np.arange(len(sources)), long_names(1024)
    edges = edge_table(
        sources,
        targets,
        src_type=types[sources % 1024],
        dst_type=types[targets % 1024],
        relation=long_names(4096)[np.where(rows % 2, rows // 2 % 4096, rows // 2 % 32)],
    )
    done = embed(tmp_path, edges, holdout_share=0.1)
    sizes = [len(result.model_dump_json().encode()) for step in done.results.values() for result in step]
    assert max(sizes) < 0.9 * LONGEST_OUTCOME_BYTES
    census = done.summary["census"]
    assert (len(census["nodes"]), len(census["edges"])) == (1024, 4096)
    published = done.published()
    assert published.manifest.relations == tuple(sorted(long_names(4096)))
    assert [kind.nodes for kind in published.manifest.types] == np.bincount(published.keys.types).tolist()


def test_a_night_whose_names_were_shortened_is_compared_with_one_whose_names_were_not():
    whole = Census(nodes={"node": 9}, edges=dict.fromkeys(long_names(2000).tolist(), 100_000))
    fewer = whole.model_copy(update={"edges": whole.edges | {long_names(1).item(): 5}})
    assert whole.fitting() != whole
    assert not concerns(Figures(1, whole.fitting()), Figures(1, whole), CheckSettings())
    assert not concerns(Figures(1, whole), Figures(1, whole.fitting()), CheckSettings())
    assert len(concerns(Figures(1, fewer.fitting()), Figures(1, whole), CheckSettings())) == 1


def test_an_erasure_in_every_relation_of_several_tables_fits_and_still_excuses():
    before = Census(nodes={"node": 9}, edges=dict.fromkeys(long_names(4096).tolist(), 100))
    erased = dict.fromkeys(before.edges, 10)
    table = Tally(table="t", rows=1, skipped=0, edges=1, limit=0, example=None, erased=erased)
    tonight = Census(nodes={"node": 9}, edges=dict.fromkeys(before.edges, 50), tables=[table] * 5).fitting()
    assert len(tonight.model_dump_json()) < LONGEST_OUTCOME_BYTES / 2
    assert not concerns(Figures(1, tonight), Figures(1, before.fitting()), CheckSettings())
