"""A cluster whose catalog is in an etcd that someone else runs, with a CA of their own and other tenants."""

import shutil
from base64 import b64encode
from contextlib import closing

import httpx
import numpy as np
import pytest
from typer.testing import CliRunner

import graphquilt
from graphquilt.cli import app
from graphquilt.cluster import local
from graphquilt.errors import AccessDeniedError, GraphquiltError, UnavailableError
from graphquilt.home import Home, Port
from graphquilt.home.setup import create_cluster, create_reader
from graphquilt.runs.ledger import Ledger
from graphquilt.storage.catalog.etcd import EtcdCatalog
from support.services import Authority, Etcd, flip_in_place
from tests.local_cluster import LocalCluster, eventually
from tests.published_runs import publish, random_nodes
from tests.runs.calm_run import DIGEST, run_until_saved, train_starts

PREFIX = "teams/vectors/"
KEYS = PREFIX + "catalog/"
NEIGHBOURS = {"leader": b"theirs", "teams/vectors": b"theirs", "teams/vectors0": b"theirs"}


@pytest.fixture
def authority(tmp_path_factory):
    return Authority(tmp_path_factory.mktemp("company"))


@pytest.fixture
def etcd(tmp_path, authority):
    with closing(Etcd(tmp_path, authority, 3)) as etcd:
        yield etcd
    for member in etcd.members:
        shutil.rmtree(member.folder)


@pytest.fixture
def whole_etcd(etcd, authority):
    with closing(EtcdCatalog(etcd.urls, authority.client(), patience=60)) as catalog:
        catalog.get("ready")
        catalog.commit(expect={}, put=NEIGHBOURS)
        yield catalog


@pytest.fixture
def idle_cluster(tmp_path, etcd, whole_etcd, authority):
    home = Home(tmp_path / "cluster")
    nodes = [node for node in local._describe(workers=1, stores=2) if node["roles"] != ["catalog"]]
    create_cluster(home, nodes, etcd={"endpoints": etcd.urls, "prefix": PREFIX})
    credentials = home.credentials.etcd
    credentials.folder.mkdir()
    shutil.copy(authority.ca, credentials.ca)
    shutil.copy(authority.identity("guest"), credentials.cert)
    shutil.copy(authority.identity("guest"), credentials.key)
    cluster = LocalCluster(home.path, workers=1, stores=2)
    yield cluster
    cluster.down()


@pytest.fixture
def reader(idle_cluster, tmp_path):
    create_reader(idle_cluster.home, Home(tmp_path / "reader"))
    return Home(tmp_path / "reader")


def outside_the_prefix(whole_etcd):
    return {key: entry.value for key, entry in whole_etcd.scan("").items() if not key.startswith(PREFIX)}


def test_a_run_outlives_its_leader_and_a_member_of_etcd(cli, cluster, gate, etcd, whole_etcd):
    client, starts = run_until_saved(cli), train_starts(cli)
    cluster.kill(cluster.leader())
    etcd.members[0].kill()
    gate.touch()
    cli.finish(client)
    assert cli.status("a")["digest"] == DIGEST
    assert train_starts(cli) == starts
    assert outside_the_prefix(whole_etcd) == NEIGHBOURS
    assert not any(cluster.home.path.glob("nodes/*/catalog"))
    assert "does not run" in cli.call("cluster", "found", expect=2)


def test_a_reader_holds_a_run_without_a_gateway_and_a_member_of_etcd(cluster, reader, etcd):
    nodes = random_nodes(product=[*range(100)])
    ids, vectors = nodes["product"]
    publish(cluster.home.path, nodes, shards=2)
    assert not reader.credentials.etcd.folder.exists()
    cluster.kill("coordinator-0")
    etcd.members[0].pause()
    with graphquilt.open(reader.path) as run, closing(cluster.home.catalog()) as catalog:
        assert Ledger(catalog).holds.spaces() == {"run-night-1"}
        np.testing.assert_allclose(run.vectors("product", ids), vectors, atol=1e-4)


def test_a_gateway_compares_the_members_for_its_readers(cluster, reader, etcd, whole_etcd, authority):
    def is_misled():
        whole_etcd.commit(expect={}, put={KEYS + "test/key": b"night-3"})
        flip_in_place(etcd.members[0].folder / "member/snap/db", b"night-3")
        whole_etcd.commit(expect={}, put={"other": b"etcd serves its latest writes from memory"})
        return any(credulous.get(KEYS + "test/key").value != b"night-3" for _ in range(100))

    with closing(EtcdCatalog(etcd.urls[:1], authority.client(), patience=60)) as credulous:
        eventually(is_misled)
    with closing(reader.catalog()) as theirs:
        assert theirs.get("test/key").value == b"night-3"
        lease = theirs.grant(600)
        assert theirs.renew(lease)
        theirs.revoke(lease)
        assert not theirs.renew(lease)


def test_a_reader_neither_writes_nor_sees_the_keys_of_others(cluster, reader, whole_etcd):
    with closing(reader.catalog()) as theirs:
        assert theirs.scan("")["leader"] == whole_etcd.get(KEYS + "leader")
        with pytest.raises(AccessDeniedError, match="permission denied"):
            theirs.commit(expect={}, put={"current": b""})

    def text(key):
        return b64encode(key.encode()).decode()

    compare = {"key": text("leader"), "target": "MOD", "result": "EQUAL", "mod_revision": 0}
    hold = {"request_put": {"key": text("holds/x/7"), "value": "", "lease": 7}}
    attacks = [
        ("range", {"key": text("leader")}),
        ("range", {"key": text("\0"), "range_end": text(PREFIX)}),
        ("range", {"key": text(PREFIX), "range_end": text("\0")}),
        ("range", {"key": text(PREFIX), "range_end": text("z")}),
        ("txn", {"compare": [compare], "success": []}),
        ("txn", {"compare": [], "success": [hold]}),
    ]
    url = cluster.description.node("coordinator-0").url(Port.SUPERVISOR)
    with httpx.Client(verify=reader.credentials.client_context(), trust_env=False, timeout=60) as http:
        for route, request in attacks:
            assert http.post(f"{url}/v3/kv/{route}", json=request).status_code == 403, request


def test_the_stores_refuse_the_catalog_under_another_prefix(cluster):
    with closing(cluster.home.blobs()) as blobs:
        blobs.put_sections("test", [b"ours"])
    file = cluster.home.description_file
    file.write_text(file.read_text().replace(PREFIX, "mistyped/"))
    with (
        closing(Home(cluster.home.path).blobs()) as blobs,
        pytest.raises(GraphquiltError, match="belongs to"),
    ):
        blobs.put_sections("test", [b"theirs"])


def test_etcd_must_have_the_name_by_which_it_is_called(idle_cluster):
    """The company's CA signs for other servers too."""
    urls, tls = idle_cluster.home.clients.external_etcd()
    misnamed = [url.replace("127.0.0.1", "localhost") for url in urls]
    catalog = EtcdCatalog(misnamed, tls, patience=0)
    with closing(catalog), pytest.raises(UnavailableError, match="Hostname mismatch"):
        catalog.get("leader")


def test_init_takes_an_etcd_in_place_of_catalog_nodes(tmp_path):
    def init(name, *flags):
        words = ["--coordinators", "c[0-1]", "--stores", "m[0-2]", "--workers", "m[0-2]", *flags]
        return CliRunner().invoke(app, ["cluster", "init", "--home", str(tmp_path / name), *words]).exit_code

    etcd = ["--etcd", "https://e[0-1]:2379", "--etcd-prefix", PREFIX]
    assert init("neither")
    assert init("both", *etcd, "--catalog", "c[0-2]")
    assert init("no prefix", "--etcd", "https://e0:2379")
    assert init("no TLS", "--etcd", "http://e0:2379", "--etcd-prefix", PREFIX)
    assert init("sound", *etcd) == 0
    cluster = Home(tmp_path / "sound").cluster
    assert cluster.etcd.endpoints == ("https://e0:2379", "https://e1:2379")
    assert cluster.etcd.prefix == PREFIX
    assert [node.name for node in cluster.gateways] == ["c0", "c1"]
