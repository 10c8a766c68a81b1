"""A reader with credentials that cannot write, while machines fail."""

import json
import tomllib
from contextlib import closing, suppress

import numpy as np
import pyarrow.parquet as pq
import pytest

import graphquilt
from graphquilt import pin
from graphquilt.cluster import reports
from graphquilt.errors import UnavailableError
from graphquilt.home import Home
from graphquilt.home.setup import create_reader
from graphquilt.runs.ledger import Ledger
from graphquilt.storage.catalog import holds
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


def test_a_reader_is_told_to_try_again_while_the_stores_that_have_its_blobs_are_away(cluster):
    nodes = random_nodes(product=[*range(3000)])
    ids, _ = nodes["product"]
    publish(cluster.home.path, nodes, shards=24)
    with graphquilt.open(cluster.home.path) as run:
        cluster.kill(*cluster.names("store")[1:])
        with pytest.raises(UnavailableError):
            run.vectors("product", ids)


def test_an_open_reader_follows_the_stores_to_their_new_machines(cluster, tmp_path, monkeypatch):
    nodes = random_nodes(product=[*range(3000)])
    ids, vectors = nodes["product"]
    publish(cluster.home.path, nodes, shards=24)
    create_reader(cluster.home, home := Home(tmp_path / "reader"))
    monkeypatch.setattr(pin, "_CHECK_SECONDS", 0.01)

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
        moved = Home(cluster.home.path).require_cluster().having("store")
        eventually(lambda: len(reports.store_starts(reports.ask(cluster.home, moved), moved)) == len(moved))

        def is_served():
            with suppress(UnavailableError):
                return np.allclose(run.vectors("product", ids), vectors, atol=1e-4)

        eventually(is_served)


def test_an_open_reader_holds_its_run_by_a_new_description_before_its_hold_has_ended(
    cluster, tmp_path, monkeypatch
):
    """The hold that it has is renewed at the old addresses, which may all be gone."""
    publish(cluster.home.path, random_nodes(product=[1, 2, 3]))
    create_reader(cluster.home, home := Home(tmp_path / "reader"))
    monkeypatch.setattr(pin, "_CHECK_SECONDS", 0.01)
    monkeypatch.setattr(holds, "HOLD_SECONDS", 3600)

    with closing(cluster.home.catalog()) as catalog, graphquilt.open(home.path):
        first = catalog.scan("holds/").keys()
        worker = f'"{cluster.names("worker")[0]}"'
        (edited := tmp_path / "edited").write_text(home.description_file.read_text().replace(worker, '"new"'))
        edited.replace(home.description_file)
        eventually(lambda: catalog.scan("holds/").keys() - first)
