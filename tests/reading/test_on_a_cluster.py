"""A reader with credentials that cannot write, while machines fail."""

from contextlib import closing

import numpy as np
import pyarrow.parquet as pq

import graphquilt
from graphquilt.home import Home
from graphquilt.home.setup import create_reader
from graphquilt.runs.ledger import Ledger
from tests.published_runs import publish, random_nodes


def test_a_reader_carries_on_without_a_storage_node_or_the_catalog(cluster, tmp_path):
    nodes = random_nodes(product=[*range(3000)])
    ids, vectors = nodes["product"]
    publish(cluster.home.path, nodes, shards=24)
    create_reader(cluster.home, Home(tmp_path / "reader"))

    with graphquilt.open(tmp_path / "reader") as run:
        with closing(cluster.home.catalog()) as catalog:
            assert Ledger(catalog).holds.spaces() == {"run-night-1"}
        np.testing.assert_allclose(run.vectors("product", ids), vectors, atol=1e-4)

        cluster.pause("store-0")
        np.testing.assert_allclose(run.vectors("product", ids), vectors, atol=1e-4)
        cluster.resume("store-0")

        cluster.kill("store-1", *cluster.names("catalog"))
        np.testing.assert_allclose(run.vectors("product", ids), vectors, atol=1e-4)
        run.export(tmp_path / "vectors")
    assert sorted(pq.read_table(tmp_path / "vectors")["id"].to_pylist()) == ids
