"""The nodes of a component that is cut off from the rest of the graph end up close to each other."""

from unittest import mock

import numpy as np
import pytest

from graphquilt.method import partitioning
from support.inprocess import prepare, run
from support.shapes import communities, edge_table, write_graph
from tests.pipeline.embedding import by_id, cosines

NODES, COPIES = 10_000, 50
SETTINGS = {"partitions": 8, "nodes_per_landmark": 16}
COMPONENTS = {
    "pair": [(0, 1)],
    "pair with a repeated edge": [(0, 1)] * 20,
    "path": [(0, 1), (1, 2)],
    "star": [(0, leaf) for leaf in range(1, 12)],
}


def copies_of_each(first: int, copies: int) -> dict[str, np.ndarray]:
    """The edges of so many copies of each component, whose nodes are numbered from `first` with no gaps."""
    edges = {}
    for name, component in COMPONENTS.items():
        one = np.array(component).T
        size = one.max() + 1
        edges[name] = np.hstack([first + copy * size + one for copy in range(copies)])
        first += copies * size
    return edges


OLD = copies_of_each(NODES, COPIES)
NEW = copies_of_each(OLD["star"].max() + 1, 5)


def night(folder, name, *components, **settings):
    edges = np.hstack([communities(NODES), *(each for some in components for each in some.values())])
    graph = write_graph(folder / name, edge_table(*edges))
    return run(*prepare(graph, folder / "blobs", **SETTINGS | settings))


def assert_close(done, components):
    vectors, _ = by_id(done)
    for name, edges in components.items():
        assert np.quantile(cosines(vectors, *edges), 0.1) > 0.9, name


@pytest.fixture(scope="module")
def first_night(tmp_path_factory):
    folder = tmp_path_factory.mktemp("components")
    return folder, night(folder, "first", OLD)


def test_on_a_fresh_night(first_night):
    assert_close(first_night[1], OLD)


def test_even_if_the_cut_parts_them(tmp_path):
    def scatter(bids, _prices):
        return np.random.default_rng(0).integers(SETTINGS["partitions"], size=len(bids), dtype=np.int32)

    with mock.patch.object(partitioning, "choose", scatter):
        assert_close(night(tmp_path, "scattered", OLD, max_alignment_error=100), OLD)


@pytest.mark.parametrize("partitions", [8, 7])
def test_on_a_continued_night_whether_they_are_old_or_new(first_night, partitions):
    folder, first = first_night
    done = night(folder, f"in-{partitions}", OLD, NEW, previous=first.manifest, partitions=partitions)
    assert done.spec.continues
    assert_close(done, OLD)
    assert_close(done, NEW)
