"""What a member reads from etcd's files, which also hold whatever clients have sent."""

from base64 import b64encode
from contextlib import suppress

import httpx
import pytest

from graphquilt.cluster import reports
from graphquilt.home import Port
from tests.cluster.test_membership import MEMBERS, A, B, assert_whole, connect, disk_of, members, write
from tests.local_cluster import LocalCluster, eventually

__all__ = ["members"]


def compare(cluster: LocalCluster, key: bytes) -> None:
    """A gateway lets a reader compare any key. Nothing is written, but the request is in the log."""
    hold = {"key": b64encode(b"holds/r/1").decode(), "value": "", "lease": 1}
    request = {
        "compare": [{"key": b64encode(key).decode(), "target": "MOD", "result": "EQUAL", "mod_revision": 1}],
        "success": [{"request_put": hold}],
    }

    def is_taken() -> bool:
        with reports.client(cluster.home, 60) as http, suppress(httpx.HTTPError):
            url = f"{cluster.description.node(A).url(Port.SUPERVISOR)}/v3/kv/txn"
            return http.post(url, json=request).is_success
        return False

    eventually(is_taken)


def test_a_reader_cannot_put_an_address_on_a_members_disk(members: LocalCluster) -> None:
    write(members, "early", through=A)
    disk, nodes = disk_of(members, A), members.description.having("catalog")
    (path,) = (disk.folder / disk.slot()).glob("member/wal/*.wal")
    with path.open("rb") as file:
        log = file.read(4096)
    forged = log.replace(f"//{nodes[0].host}:".encode(), f"//9{nodes[0].host[1:]}:".encode())
    assert forged != log
    compare(members, forged)  # Whole records, just as etcd writes them.
    eventually(lambda: forged in path.read_bytes())
    members.kill(*MEMBERS)
    assert disk.addresses(disk.slot()) == {(node.host, node.port_of(Port.CATALOG)) for node in nodes}
    members.start(*MEMBERS)
    assert_whole(members, {"early"})


@pytest.mark.parametrize("host", ["999.0.0.1", "a..b"])
def test_nobody_answers_at_a_host_that_cannot_exist(idle_cluster: LocalCluster, host: str) -> None:
    node = idle_cluster.description.node(A).model_copy(update={"host": host})
    assert not reports.ask(idle_cluster.home, [node])


def test_a_reader_cannot_make_a_disk_seem_to_have_followed_an_era(members: LocalCluster) -> None:
    """It may have read the era from a restored catalog that runs beside this one."""
    disk, era = disk_of(members, A), "0123456789abcdef"
    with connect(members, A) as catalog:
        catalog.commit(expect={}, put={f"holds/{era}/1": b""})
    eventually(lambda: era.encode() in (disk.folder / disk.slot() / "member/snap/db").read_bytes())
    assert not disk.has_followed(disk.slot(), era)


def test_a_member_that_has_rejoined_is_ready_only_once_its_witnesses_could_vouch_for_it(
    members: LocalCluster,
) -> None:
    disk = disk_of(members, A)
    members.kill(A)
    members.start(A)
    eventually(lambda: (report := members.report(A)) and not report.waiting)
    members.kill(*MEMBERS)
    assert disk.listeners(disk.slot())
    members.start(A, B)
    members.wait_until_ready(A, B)
