"""Three members that hold all the stores take any other machine as a witness."""

from pathlib import Path

import pytest

from graphquilt.cluster.membership.panel import Panel
from graphquilt.home import ClusterDescription
from tests.cluster.members import (
    FOURTH,
    MEMBERS,
    A,
    B,
    C,
    await_listeners,
    await_reason,
    disk_of,
    etcd_of,
    keys,
    running,
    start_all,
    write,
)
from tests.cluster.resuming import resumable
from tests.cluster.test_memory_snapshots import KEY, wake_together_without_b
from tests.local_cluster import LocalCluster, eventually


@pytest.mark.parametrize(
    ("members", "others", "witnesses"),
    [
        ("m[0-2]", {}, ""),
        ("m[0-2]", {"w[0-4]": "worker"}, "w0 w1 w2"),
        ("m[0-2]", {"w[0-4]": "worker", "k": "coordinator"}, "k"),
        ("m[0-2]", {"w[0-4]": "worker", "k": "coordinator", "s": "store"}, "s"),
        ("m[0-3]", {"w[0-4]": "worker", "k": "coordinator"}, ""),
    ],
)
def test_the_steadiest_machines_are_the_witnesses(members: str, others: dict, witnesses: str) -> None:
    roles = {members: "catalog coordinator store worker"} | others
    cluster = ClusterDescription(nodes=[{"name": name, "roles": its.split()} for name, its in roles.items()])
    assert Panel.of(cluster, cluster.node("m0")).apart == set(witnesses.split())


def start_the_fourth(cluster: LocalCluster) -> None:
    epoch = disk_of(cluster, A).epoch()
    cluster.start(FOURTH)
    eventually(
        lambda: (its := cluster.report(FOURTH)) and all(its.has_heard(name, epoch) for name in MEMBERS)
    )


def test_a_worker_exposes_a_member_that_wakes_together_with_one_that_lags(tmp_path: Path) -> None:
    with resumable(tmp_path, 3, has_stores=False, fourth="worker") as relay:
        start_the_fourth(relay.cluster)
        wake_together_without_b(relay, lagging=C)
        await_reason(relay.cluster, A, "its own disk is an old copy")


def test_with_a_worker_two_members_go_on_after_a_power_cut(tmp_path: Path) -> None:
    with running(tmp_path / "cluster", 3, has_stores=False, fourth="worker") as cluster:
        write(start_all(cluster), "before any worker", through=A)
        start_the_fourth(cluster)
        cluster.kill(*MEMBERS, FOURTH)
        cluster.start(A, B, FOURTH)
        write(cluster, "afterwards", through=A)
        assert keys(cluster, B) == {"before any worker", "afterwards"}


def test_two_members_take_a_new_witness_while_the_third_is_down(tmp_path: Path) -> None:
    """Their disks are left as by a version that took no worker as a witness."""
    with running(tmp_path / "cluster", 3, has_stores=False, fourth="worker") as cluster:
        write(start_all(cluster), "before", through=A)
        assert keys(cluster, B) == {"before"}
        cluster.kill(*MEMBERS)
        for name, listener in (A, B), (B, A):
            disk = disk_of(cluster, name)
            disk.record(disk.own_mark()._replace(listeners=frozenset([listener])))
        cluster.start(A, B, FOURTH)
        write(cluster, "afterwards", through=A)
        assert keys(cluster, B) == {"before", "afterwards"}
        eventually(lambda: (own := disk_of(cluster, A).own_mark()) and own[1:] == ({B, C}, set()))


def test_on_three_machines_a_member_does_not_answer_for_one_that_is_only_silent(tmp_path: Path) -> None:
    """A remembers being B's only listener, and has gone back with that memory."""
    with resumable(tmp_path, 3, has_stores=False) as relay:
        cluster = relay.cluster
        await_listeners(cluster, *MEMBERS)
        cluster.kill(C)
        write(cluster, "before", through=A)
        await_listeners(cluster, A, B)
        epoch = disk_of(cluster, A).epoch()
        eventually(lambda: (report := cluster.report(A)) and report.answers_for(B, epoch))
        with relay.later_life():
            write(cluster, KEY, through=B)
            cluster.kill(B)
        cluster.resume(A)
        cluster.start(C)
        await_reason(cluster, C, f"{B}, since its own disk may be an old copy")
        assert not etcd_of(cluster, C)
