"""A catalog's folder runs only on its own host. So a member that moves is replaced, and no copy harms."""

from pathlib import Path

import psutil
import pytest

from graphquilt.cluster.restore import restore
from graphquilt.errors import UnavailableError
from tests.cluster.epochs import (
    answers_nothing,
    assert_whole,
    await_reason,
    catalog,
    commit,
    commits,
    copy_of,
    describe,
    go_on,
    kept_by,
    move,
    start,
)
from tests.local_cluster import LocalCluster, eventually

__all__ = ["catalog"]


def etcds(cluster: LocalCluster, *names: str) -> list[psutil.Process]:
    children = (child for name in names for child in psutil.Process(cluster.pgid(name)).children())
    return [child for child in children if child.name() == "etcd"]


def has_followed_the_copy(cluster: LocalCluster) -> bool:
    return any(b"the copy's own" in log.read_bytes() for log in cluster.home.path.rglob("*.wal"))


def test_one_member_moves_without_an_operator_and_keeps_its_former_folder(catalog: LocalCluster) -> None:
    first = catalog.names("catalog")[0]
    epoch = catalog.home.catalog_identity()
    catalog.kill(first)
    move(catalog, first)
    catalog.start(first)
    assert_whole(catalog, {"early"})
    assert (catalog.home.catalog_identity(), kept_by(catalog, first)) == (epoch, {"early"})


def test_members_that_all_move_wait_for_a_restore_which_keeps_a_commit_that_one_lacks(
    catalog: LocalCluster,
) -> None:
    first, *others = members = catalog.names("catalog")
    catalog.kill(first)
    commit(catalog, "late")
    catalog.kill(*others)
    move(catalog, *members)
    start(catalog, *members)
    for name in members:
        await_reason(catalog, name, "is from another host; `graphquilt cluster restore`")
    assert not etcds(catalog, *members)
    restore(catalog.home)
    assert_whole(catalog, {"early", "late"})


def test_members_may_take_each_others_addresses(catalog: LocalCluster) -> None:
    members = catalog.names("catalog")
    catalog.kill(*members)
    places = [(node.host, node.port) for node in map(catalog.description.node, members)]
    describe(catalog, dict(zip([*members[1:], members[0]], places, strict=True)))
    start(catalog, *members)
    restore(catalog.home)
    assert_whole(catalog, {"early"})


def test_a_member_is_taken_out_and_added_again_by_a_restore(catalog: LocalCluster) -> None:
    file, last = catalog.home.description_file, catalog.names("catalog")[-1]
    whole = file.read_text()
    fewer = "[[nodes]]".join(entry for entry in whole.split("[[nodes]]") if f'"{last}"' not in entry)
    written = {"early"}
    for label, text in {"fewer": fewer, "whole": whole}.items():
        catalog.down()
        file.write_text(text)
        describe(catalog, {})
        start(catalog, *catalog.names("catalog"), *catalog.names("store"))
        restore(catalog.home)
        commit(catalog, label)
        written.add(label)
        assert_whole(catalog, written)


def test_a_member_that_is_yet_to_move_joins_those_that_have(catalog: LocalCluster) -> None:
    *others, last = members = catalog.names("catalog")
    group = catalog.pgid(last)
    catalog.kill(*others)
    move(catalog, *members)
    start(catalog, *others)
    go_on(catalog)
    commit(catalog, "late")
    assert catalog.pgid(last) == group
    catalog.restart(last)
    assert_whole(catalog, {"early", "late"})


def test_a_copy_of_the_catalogs_disks_at_other_addresses_leaves_the_live_one_alone(
    catalog: LocalCluster, tmp_path: Path
) -> None:
    first, *others = members = catalog.names("catalog")
    for name in members:
        catalog.pause(name)
    with copy_of(catalog, members, tmp_path / "copy") as copy:
        for name in members:
            catalog.resume(name)
        catalog.kill(first)
        commit(catalog, "late")
        running = etcds(catalog, *others)
        start(copy, *members)
        for name in members:
            await_reason(copy, name, "is from another host")
        assert not etcds(copy, *members)
        restore(copy.home)
        commit(copy, "the copy's own")
        assert etcds(catalog, *others) == running
        catalog.start(first)
        assert_whole(catalog, {"early", "late"})
        assert_whole(copy, {"early", "the copy's own"})
    assert not has_followed_the_copy(catalog)


@pytest.mark.parametrize("original", ["down", "suspended"])
def test_a_copy_that_went_on_while_the_original_was_away_leaves_it_alone(
    catalog: LocalCluster, tmp_path: Path, original: str
) -> None:
    *copied, _ = members = catalog.names("catalog")
    for name in members:
        catalog.kill(name) if original == "down" else catalog.pause(name)
    with copy_of(catalog, copied, tmp_path / "copy") as copy:
        start(copy, *copied)
        go_on(copy)
        for name in members:
            catalog.start(name) if original == "down" else catalog.resume(name)
        commit(copy, "the copy's own")
        commit(catalog, "late")
        assert_whole(catalog, {"early", "late"})
        assert commits(copy) == {"early", "the copy's own"}
    assert not has_followed_the_copy(catalog)


def test_a_copy_of_two_disks_that_names_the_originals_third_member_leaves_it_alone(
    catalog: LocalCluster, tmp_path: Path
) -> None:
    """Two of three, or all but one of more. That one is up for the second restore, and must not take part."""
    *copied, shared = members = catalog.names("catalog")
    node = catalog.description.node(shared)
    catalog.kill(*members)
    with copy_of(catalog, copied, tmp_path / "copy") as copy:
        describe(copy, {shared: (node.host, node.port)})
        start(copy, *copied)
        go_on(copy)
        commit(copy, "the copy's own")
        start(catalog, shared)
        go_on(copy)
        catalog.start(*copied[1:])
        commit(catalog, "late")
        assert commits(catalog) == {"early", "late"}
        assert commits(copy) == {"early", "the copy's own"}
        catalog.start(copied[0])
        assert_whole(catalog, {"early", "late"})
    assert not has_followed_the_copy(catalog)


def test_a_copy_does_not_take_the_place_of_a_member_of_a_running_original_that_it_names(
    catalog: LocalCluster, tmp_path: Path
) -> None:
    first, *others = catalog.names("catalog")
    catalog.kill(first)
    with copy_of(catalog, [first], tmp_path / "copy") as copy:
        describe(copy, {node.name: (node.host, node.port) for node in map(catalog.description.node, others)})
        start(copy, first)
        await_reason(copy, first, "to name it at")
        with pytest.raises(UnavailableError, match="has other members in its cluster"):
            go_on(copy)
        assert not etcds(copy, first)
        catalog.start(first)
        assert_whole(catalog, {"early"})


def test_a_copy_is_not_ready_while_it_lists_the_original_for_a_member_that_cannot_start(
    catalog: LocalCluster, tmp_path: Path
) -> None:
    """No etcd runs on a copy. That of a new epoch has never listed the original."""
    *others, last = members = catalog.names("catalog")
    for name in members:
        catalog.pause(name)
    with copy_of(catalog, members, tmp_path / "copy") as copy:
        start(copy, *others)
        for name in others:
            await_reason(copy, name, f"goes on without {last}")
        assert answers_nothing(copy)
        go_on(copy)
        eventually(lambda: copy.report(others[0]).catalog_voters == others)
        for name in members:
            catalog.resume(name)
        commit(copy, "the copy's own")
        commit(catalog, "late")
        assert_whole(catalog, {"early", "late"})
    assert not has_followed_the_copy(catalog)
