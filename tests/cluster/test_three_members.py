"""Three members must all answer, whatever other machines there are, and are told how to add a fourth."""

import shutil
from contextlib import closing
from pathlib import Path

import pytest

from graphquilt.cluster import local, restore
from graphquilt.errors import UnavailableError
from graphquilt.storage.durable import overwrite_checked, read_checked
from tests.cluster.members import (
    THREE,
    A,
    B,
    C,
    answer,
    assert_whole,
    await_reason,
    etcd_of,
    make_leader,
    roll_back,
    slot_of,
    take_snapshot,
    three,
    three_with_stores,
    write,
)
from tests.cluster.resuming import resumable
from tests.local_cluster import LocalCluster, eventually
from tests.runs.commands import Commands

__all__ = ["three", "three_with_stores"]
WARNING = "the catalog has three members, so it waits whenever one is down"


@pytest.mark.parametrize("has_stores", [False, True])
def test_nothing_is_confirmed_without_one_so_a_resumed_member_undoes_nothing(tmp_path: Path, has_stores):
    """Two would confirm the commit. Then one goes back, one dies, and the stores are emptied."""
    with resumable(tmp_path, 3, has_stores=has_stores) as relay:
        cluster = relay.cluster
        stores = [name for name in cluster.names("store") if name not in THREE]
        make_leader(cluster, A)
        with relay.later_life():
            write(cluster, "confirmed", through=B)
            cluster.pause(C)
            with closing(cluster.home.catalog()) as catalog, pytest.raises(UnavailableError):
                catalog.commit(expect={}, put={"test/without C": b""})
        cluster.kill(B, *stores)
        for store in stores:
            cluster.wipe(store)
        cluster.start(*stores)
        cluster.resume(A)
        cluster.resume(C)
        assert answer(cluster) is None
        cluster.start(B)
        assert_whole(cluster, {"confirmed"})


def test_two_wait_after_a_power_cut_and_go_on_by_themselves_beside_an_empty_third(three: LocalCluster):
    write(three, "kept", through=A)
    three.kill(*THREE)
    three.wipe(B)
    three.start(A, C)
    for name in (A, C):
        await_reason(three, name, f"a quorum: no answer from {B}")
    assert not etcd_of(three, A) + etcd_of(three, C)
    three.start(B)
    assert_whole(three, {"kept"})


def test_an_old_disk_and_an_empty_one_outvote_nobody(three: LocalCluster):
    three.pause(A)
    take_snapshot(three, A)
    three.resume(A)
    write(three, "kept", through=B)
    three.kill(*THREE)
    roll_back(three, A)
    three.wipe(B)
    three.start(*THREE)
    await_reason(three, A, "its own disk is an old copy")
    await_reason(three, C, "a quorum of sound disks")
    eventually(lambda: three.report(B))
    assert not etcd_of(three, A) + etcd_of(three, C)
    restore.restore(three.home)
    assert_whole(three, {"kept"})


def test_the_disks_of_0_5_open_and_a_fourth_member_is_added_as_the_warning_says(
    three_with_stores: LocalCluster, tmp_path: Path
):
    before = three_with_stores
    write(before, "kept", through=A)
    before.kill(*THREE)
    for name, listener in (A, B), (B, A):  # That version's marks named who was listening.
        file = slot_of(before, name) / "mark"
        overwrite_checked(file, read_checked(file).replace("[]]", f'["{listener}"],["{C}"]]'))
    before.start(*THREE)
    assert_whole(before, {"kept"})
    cli = Commands(tmp_path, before.home)
    assert WARNING in cli.call("cluster", "status")
    assert WARNING in local.log_file(before.home, "store-0").read_text()

    before.down()
    file = before.home.description_file
    file.write_text(file.read_text().replace('roles = ["store"]', 'roles = ["catalog", "store"]', 1))
    after = LocalCluster(before.home.path, workers=0, stores=0)
    members = after.names("catalog")
    try:
        after.start(*members)
        eventually(lambda: all(map(after.report, members)))
        cli.call("cluster", "restore")
        assert WARNING not in cli.call("cluster", "status")
        after.kill(A)
        shutil.rmtree(after.home.data_dir(A))
        write(after, "without A", through=B)
        assert answer(after) == {"kept", "without A"}
    finally:
        after.down()
