"""A reader with credentials that cannot write, while machines fail."""

import json
import tomllib
from contextlib import closing, suppress

import numpy as np
import pyarrow.parquet as pq

import graphquilt
from graphquilt import reader
from graphquilt.errors import UnavailableError
from graphquilt.home import Home
from graphquilt.home.setup import create_reader
from graphquilt.runs.ledger import Ledger
from tests.local_cluster import eventually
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


def test_an_open_reader_follows_the_stores_to_their_new_machines(cluster, tmp_path, monkeypatch):
    nodes = random_nodes(product=[*range(3000)])
    ids, vectors = nodes["product"]
    publish(cluster.home.path, nodes, shards=24)
    create_reader(cluster.home, home := Home(tmp_path / "reader"))
    monkeypatch.setattr(reader, "_CHECK_SECONDS", 0.01)

    with graphquilt.open(home.path) as run:
        np.testing.assert_allclose(run.vectors("product", ids), vectors, atol=1e-4)
        stores = cluster.names("store")
        cluster.kill(*stores)
        for file in (cluster.home.description_file, home.description_file):
            with (edited := tmp_path / "edited").open("w") as out:
                for node in tomllib.loads(file.read_text())["nodes"]:
                    node |= {"host": "127.0.0.4", "listen": "127.0.0.4"} if node["name"] in stores else {}
                    out.writelines(
                        ["[[nodes]]\n", *(f"{key} = {json.dumps(v)}\n" for key, v in node.items())]
                    )
            edited.replace(file)
        cluster.start(*stores)

        def is_served():
            with suppress(UnavailableError):
                return np.allclose(run.vectors("product", ids), vectors, atol=1e-4)

        eventually(is_served)
