"""No port admits a stranger, and a reader cannot write."""

import json
import socket
import ssl
import time
from base64 import b64encode
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path
from unittest import mock

import httpx
import psutil
import pytest

from graphquilt.cluster import gateway
from graphquilt.errors import AccessDeniedError, GraphquiltError
from graphquilt.home import Credentials, Home, Port
from graphquilt.home.authority import create_credentials
from graphquilt.home.setup import create_reader
from graphquilt.storage.catalog.etcd_members import Members
from graphquilt.storage.catalog.holds import LASTING_SECONDS
from graphquilt.storage.transport import handshakes, wire
from graphquilt.storage.transport.handshakes import HANDSHAKE_SECONDS
from support.services import eventually
from tests.local_cluster import LocalCluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    cluster = LocalCluster(tmp_path_factory.mktemp("cluster"), workers=1, stores=2)
    try:
        cluster.up()
        yield cluster
    finally:
        cluster.down()


@pytest.fixture(scope="module")
def reader(cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory) -> Home:
    home = Home(tmp_path_factory.mktemp("reader"))
    create_reader(cluster.home, home)
    return home


def listeners(cluster: LocalCluster) -> set[tuple[str, int]]:
    """What the processes really listen on, not what we believe that they do."""
    supervisors = [psutil.Process(cluster.pgid(node.name)) for node in cluster.description.nodes]
    return {
        tuple(connection.laddr)
        for supervisor in supervisors
        for process in (supervisor, *supervisor.children(recursive=True))
        for connection in process.net_connections()
        if connection.status == psutil.CONN_LISTEN
    }


def ports(cluster: LocalCluster, *services: Port) -> set[int]:
    return {node.port_of(service) for node in cluster.description.nodes for service in services}


def is_admitted(address: tuple[str, int], tls: ssl.SSLContext) -> bool:
    # Under TLS 1.2 the handshake itself fails if the server dislikes the client's certificate.
    tls.maximum_version = ssl.TLSVersion.TLSv1_2
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    with socket.create_connection(address, timeout=60) as connection:
        try:
            tls.wrap_socket(connection).close()
        except (ssl.SSLError, ConnectionError):
            return False
    return True


def test_every_port_is_on_loopback_and_admits_only_those_it_should(
    cluster: LocalCluster, reader: Home, tmp_path
) -> None:
    stranger = Credentials(tmp_path / "another cluster's")
    create_credentials(stranger)
    addresses = listeners(cluster)
    for_readers = ports(cluster, Port.SUPERVISOR, Port.STORE)

    assert {port for _, port in addresses} & ports(cluster, Port.SCHEDULER)
    for address in addresses:
        assert address[0] == "127.0.0.1"
        assert is_admitted(address, cluster.home.credentials.client_context()), address
        assert is_admitted(address, reader.credentials.client_context()) == (address[1] in for_readers), (
            address
        )
        assert not is_admitted(address, stranger.client_context()), address
        assert not is_admitted(address, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)), address


def test_a_reader_writes_nothing_to_the_catalog_but_its_holds(cluster: LocalCluster, reader: Home) -> None:
    with closing(cluster.home.catalog()) as ours, closing(reader.catalog()) as theirs:
        lease, held = ours.grant(600), theirs.grant(600)
        kept = {"test/key": b"ours", f"holds/test/{lease}": b"ours"}
        revision = ours.commit(expect={}, put=kept, lease=lease)
        assert theirs.get("test/key") == (b"ours", revision)
        assert theirs.scan("test/") == ours.scan("test/")
        assert theirs.commit(expect={"test/key": revision}, put={f"holds/test/{held}": b""}, lease=held)
        assert theirs.commit(expect={"test/key": 0}, put={f"holds/test/{held}": b""}, lease=held) is None
        assert theirs.renew(held)

        # Over 128 operations travel as nested transactions, which etcd's own permissions let through.
        many = {"put": {f"test/{n}": b"" for n in range(65)}, "delete": [f"test/-{n}" for n in range(65)]}
        for attack in (
            lambda: theirs.commit(expect={}, put={"test/key": b"theirs"}),
            lambda: theirs.commit(expect={}, put={f"test/{held}": b"theirs"}, lease=held),
            lambda: theirs.commit(expect={}, put={f"holds/test/{lease}": b"theirs"}, lease=held),
            lambda: theirs.commit(expect={}, put={"holds/for-ever/0": b""}),
            lambda: theirs.commit(expect={}, delete=["test/key"]),
            lambda: theirs.commit(expect={}, **many),
            lambda: theirs.delete_prefix("test/"),
            lambda: theirs.renew(lease),
            lambda: theirs.revoke(lease),
        ):
            with pytest.raises(AccessDeniedError, match="permission denied"):
                attack()
        theirs.revoke(held)
        assert not theirs.renew(held)
        found = ours.scan("test/") | ours.scan("holds/")
        assert {key: entry.value for key, entry in found.items()} == kept


def test_a_reader_reads_blobs_and_neither_writes_nor_deletes_them(
    cluster: LocalCluster, reader: Home
) -> None:
    with closing(cluster.home.blobs()) as ours, closing(reader.blobs()) as theirs:
        ref = ours.put_sections("test", [b"ours"])
        assert theirs.read_sections([(ref, 0)]) == [b"ours"]
        with pytest.raises(GraphquiltError):
            theirs.put_sections("theirs", [b"theirs"])
        for attack in (lambda: theirs.delete([ref]), lambda: theirs.sweep("test")):
            with suppress(GraphquiltError):  # Deleting is best effort, so a refusal may pass in silence.
                attack()
        assert ours.spaces() == {"test"}
        assert ours.audit([ref], deep=True) == [2]


def holds(*keys: bytes, value: bytes = b"1", lease: int = 7) -> dict:
    puts = [
        {"key": b64encode(key).decode(), "value": b64encode(value).decode(), "lease": lease} for key in keys
    ]
    return {"compare": [], "success": [{"request_put": put} for put in puts]}


def test_readers_can_take_only_so_many_holds(cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    with closing(cluster.home.catalog()) as catalog:
        monkeypatch.setattr(gateway, "MAX_HOLDS", len(catalog.scan("holds/")) + 2)
    url = cluster.description.node("catalog-0").url(Port.SUPERVISOR)
    with closing(Members([url], cluster.home.credentials.client_context(), patience=60)) as member:
        entrance = gateway.Gateway(member.call)
        granted = json.loads(entrance.forward("/v3/lease/grant", b'{"TTL": 3600}')[1])
        lease, proof = int(granted["ID"]), granted["proof"]
        requests = (holds(b"holds/run-%d/%d" % (number, lease), lease=lease) for number in range(3))
        statuses = [
            entrance.forward("/v3/kv/txn", json.dumps(each).encode(), proof=proof)[0] for each in requests
        ]
        member.call("lease/revoke", {"ID": lease})
    assert (granted["TTL"], statuses) == ("600", [200, 200, 429])


def test_a_reader_can_do_nothing_with_anothers_lease(cluster: LocalCluster) -> None:
    """A key under it would look like a lapsed hold, whose lease the leader ends."""
    url = cluster.description.node("catalog-0").url(Port.SUPERVISOR)
    with closing(Members([url], cluster.home.credentials.client_context(), patience=60)) as member:
        entrance = gateway.Gateway(member.call)
        ours, theirs = (json.loads(entrance.forward("/v3/lease/grant", b'{"TTL": 60}')[1]) for _ in range(2))
        lease = int(theirs["ID"])

        def statuses(proof: str) -> list[int]:
            uses = {
                "kv/txn": holds(b"lasting/another/1/%d" % lease, lease=lease),
                "lease/keepalive": {"ID": lease},
                "lease/revoke": {"ID": lease, "proof": proof},
            }
            return [
                entrance.forward(f"/v3/{key}", json.dumps(uses[key]).encode(), proof=proof)[0] for key in uses
            ]

        assert statuses("") == statuses(ours["proof"]) == [403] * 3
        assert statuses(theirs["proof"]) == [200] * 3
        assert entrance.forward("/v3/lease/grant", b'{"TTL": 60, "ID": %d}' % lease)[0] == 403


def test_leases_without_a_hold_cannot_pile_up(cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(gateway, "MAX_BARE_LEASES", 5)
    url = cluster.description.node("catalog-0").url(Port.CATALOG)
    with closing(Members([url], cluster.home.credentials.client_context(), patience=60)) as etcd:
        entrance = gateway.Gateway(etcd.call)

        def grant() -> int:
            return int(
                json.loads(entrance.forward("/v3/lease/grant", b'{"TTL": %d}' % LASTING_SECONDS)[1])["ID"]
            )

        held = grant()
        with closing(cluster.home.catalog()) as catalog:  # As through another gateway.
            assert catalog.commit(expect={}, put={"test/held": b"1"}, lease=held)
        bare = [grant() for _ in range(20)]
        living = {int(each["ID"]) for each in etcd.call("lease/leases", {})["leases"]} & {held, *bare}
        for lease in living:
            etcd.call("lease/revoke", {"ID": lease})
    assert living == {held, *bare[-5:]}


def test_a_key_that_is_not_text_does_not_stop_a_scan(cluster: LocalCluster) -> None:
    """An earlier version let readers write such keys."""
    url = cluster.description.node("catalog-0").url(Port.CATALOG)
    with httpx.Client(verify=cluster.home.credentials.client_context(), trust_env=False, timeout=60) as http:
        http.post(f"{url}/v3/kv/put", json={"key": b64encode(b"odd/x\xff/7").decode()}).raise_for_status()
    with closing(cluster.home.catalog()) as catalog:
        assert list(catalog.scan("odd/")) == ["odd/x\\xff/7"]


def test_the_gateway_passes_on_nothing_that_it_does_not_understand(
    cluster: LocalCluster, reader: Home
) -> None:
    url = cluster.description.node("catalog-0").url(Port.SUPERVISOR)
    write = [{"request_put": {"key": "eA==", "value": "eA=="}}]
    attacks = [
        ("/v3/kv/put", write[0]["request_put"]),
        ("/v3/kv/range/../put", write[0]["request_put"]),
        ("/v3/kv/txn", {"compare": [], "success": [], "failure": write}),
        ("/v3/kv/txn", {"compare": [], "success": []}),
        ("/v3/kv/txn", {"compare": [], "success": [{"requestPut": write[0]["request_put"]}]}),
        ("/mark/catalog-0", ["catalog-1", "epoch", [10**9, ""], 0]),
        ("/restore/halt/catalog-0", {"token": "x"}),
        ("/restore/read/catalog-0", {"token": "x"}),
        ("/v3/kv/txn", holds(b"holds/x\xff/7")),
        ("/v3/kv/txn", holds(b"holds/%s/7" % (b"x" * 200))),
        ("/v3/kv/txn", holds(b"holds/x/y/7")),
        ("/v3/kv/txn", holds(b"holds/x/7", value=bytes(2))),
        ("/v3/kv/txn", holds(b"holds/x/7", b"holds/y/7")),
        ("/v3/kv/compaction", {"revision": 1}),
        ("/v3/maintenance/alarm", {"action": "ACTIVATE", "alarm": "NOSPACE"}),
        ("/v3/cluster/member/add", {"peerURLs": ["https://127.0.0.1:1"]}),
    ]
    with httpx.Client(verify=reader.credentials.client_context(), trust_env=False, timeout=60) as http:
        for route, request in attacks:
            assert http.post(url + route, json=request).status_code == 403, route


def test_a_readers_home_holds_no_secret_of_the_nodes(cluster: LocalCluster, reader: Home) -> None:
    node = cluster.home.credentials
    secrets = {path.read_bytes() for path in (node.key, node.ca_key)}
    assert not secrets & {path.read_bytes() for path in reader.path.rglob("*") if path.is_file()}
    assert not any(path.stat().st_mode & 0o077 for path in node.folder.rglob("*"))


def test_other_users_can_neither_read_a_nodes_data_nor_prepare_what_dask_imports(
    cluster: LocalCluster,
) -> None:
    for node in cluster.description.nodes:
        folder = cluster.home.data_dir(node.name)
        assert folder.stat().st_mode & 0o077 == 0
        for role, prefix in (("worker", "worker"), ("coordinator", "scheduler")):
            if role in node.roles:
                eventually(partial(any_in, folder, f"dask/*/{prefix}-*"))


def any_in(folder: Path, pattern: str) -> bool:
    return any(folder.glob(pattern))


@pytest.mark.parametrize(
    ("name", "port"),
    [
        ("catalog-0", Port.SUPERVISOR),
        ("store-0", Port.STORE),
        ("coordinator-0", Port.SCHEDULER),
        ("worker-0", Port.WORKER),
    ],
)
def test_idle_strangers_use_up_no_ports_descriptors(cluster: LocalCluster, name: str, port: Port) -> None:
    wire.allow_many_sockets()
    address = ("127.0.0.1", cluster.description.node(name).port_of(port))
    eventually(lambda: address in listeners(cluster))
    supervisor = psutil.Process(cluster.pgid(name))
    serving = [
        process
        for process in (supervisor, *supervisor.children(recursive=True))
        if any(each.laddr == address for each in process.net_connections())
    ]
    _, most = serving[0].rlimit(psutil.RLIMIT_NOFILE)
    with ExitStack() as stack:
        for process in serving:
            stack.callback(process.rlimit, psutil.RLIMIT_NOFILE, process.rlimit(psutil.RLIMIT_NOFILE))
            process.rlimit(psutil.RLIMIT_NOFILE, (256, most))
        began = time.monotonic()
        for _ in range(300 * len(serving)):
            stack.enter_context(socket.create_connection(address))
        assert is_admitted(address, cluster.home.credentials.client_context())
        assert time.monotonic() - began < HANDSHAKE_SECONDS, "it had to wait for the strangers to time out"


def test_readers_have_only_a_share_of_a_ports_descriptors(cluster: LocalCluster, reader: Home) -> None:
    server = handshakes.guarded(cluster.home.credentials.server_context())
    with ExitStack() as stack, mock.patch("resource.getrlimit", return_value=(12, 12)):
        thread = stack.enter_context(ThreadPoolExecutor(1))
        callers = []
        for home in [cluster.home, *[reader] * 5]:
            tls = home.credentials.client_context()
            tls.check_hostname = False
            near, far = socket.socketpair()
            served = thread.submit(server.wrap_socket, far, server_side=True)
            callers.append(stack.enter_context(tls.wrap_socket(near)))
            stack.enter_context(served.result())
        assert list(map(is_open, callers)) == [True, False, True, True, True, True]


def is_open(connection: ssl.SSLSocket) -> bool:
    connection.setblocking(False)
    try:
        return bool(connection.recv(1))
    except ssl.SSLWantReadError:
        return True


def test_another_catalog_cannot_take_a_replaced_store(idle_cluster: LocalCluster) -> None:
    names = [*idle_cluster.names("catalog"), *idle_cluster.names("store")]
    idle_cluster.start(*names)
    idle_cluster.wait_until_ready(*names)
    home = idle_cluster.home
    with closing(home.blobs(catalog_identity=lambda: "theirs")) as theirs, closing(home.blobs()) as ours:
        with pytest.raises(GraphquiltError):
            theirs.put_sections("test", [b"theirs"])
        ours.put_sections("test", [b"ours"])
