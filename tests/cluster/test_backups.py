"""Catalog folders that were copied at different moments. A member has a new identity after each restart."""

from unittest.mock import MagicMock

import pytest

from graphquilt.cluster.health import cluster_status
from graphquilt.cluster.membership import starting
from graphquilt.cluster.membership.member_disk import Count
from graphquilt.cluster.reports import Entry, Log, Position
from graphquilt.errors import UsageError
from tests.cluster.test_membership import (
    MEMBERS,
    A,
    B,
    C,
    KnownIssueError,
    assert_whole,
    await_reason,
    disk_of,
    keys,
    members,
    write,
)
from tests.cluster.test_passed_over import known_issue, report
from tests.local_cluster import LocalCluster, eventually

__all__ = ["members"]


def back_up_and_restart(cluster: LocalCluster, name: str) -> None:
    cluster.back_up(name)
    cluster.restart(name)
    for member in MEMBERS:  # A log says that an entry was committed only with the next one.
        write(cluster, f"after {name}", through=member)


def restore(cluster: LocalCluster, *names: str) -> None:
    cluster.kill(*MEMBERS)
    for name in names:
        cluster.restore(name)


def await_warning(cluster: LocalCluster, name: str) -> None:
    words = f"{name}'s catalog disk is from before its last restart"
    eventually(lambda: any(words in warning for warning in cluster_status(cluster.home).warnings))


def test_folders_that_were_copied_in_turn_go_on_from_the_last(members: LocalCluster) -> None:
    for name in MEMBERS:
        back_up_and_restart(members, name)
    restore(members, *MEMBERS)
    members.start(*MEMBERS)
    for name in (A, B):
        await_warning(members, name)
    starting.resume(members.home)
    assert_whole(members, {f"after {A}", f"after {B}"})


@pytest.mark.parametrize("runs_alone", [False, True])
def test_the_two_folders_that_know_each_other_are_chosen(members: LocalCluster, runs_alone: bool) -> None:
    """The earliest may be resumed before the others decide. Then they wait, and nothing stops its etcd."""
    back_up_and_restart(members, A)
    for name in (B, C):
        members.back_up(name)
    restore(members, *MEMBERS)
    for name in MEMBERS:  # As their witnesses would, if the copies were more than a second old.
        disk_of(members, name).condemn()
    if runs_alone:
        first = disk_of(members, A)
        first.record(first.slot(), Count(10**6))
        first.seal(first.slot())
    members.start(*MEMBERS)
    await_warning(members, A)
    if runs_alone:
        await_reason(members, A, "a quorum")
    starting.resume(members.home)
    assert_whole(members, {f"after {A}"})


def test_a_folder_from_before_two_restarts_makes_a_quorum_with_a_sound_disk(members: LocalCluster) -> None:
    """Its identity now has the very slot that the folder has. The third is silent, and may have more."""
    back_up_and_restart(members, A)
    members.restart(A)
    write(members, "late", through=B)
    members.pause(C)
    members.kill(A, B)
    members.restore(A)
    members.start(A, B)
    await_warning(members, A)
    starting.resume(members.home)
    assert keys(members, A) == {f"after {A}", "late"}
    assert disk_of(members, A).folders_set_aside()
    write(members, "since", through=A)
    eventually(lambda: disk_of(members, A).doubt() is None)
    members.restart(C)
    assert_whole(members, {f"after {A}", "late", "since"})
    eventually(disk_of(members, C).folders_set_aside)


@known_issue
def test_a_catalog_can_be_restored_from_one_folder(members: LocalCluster) -> None:
    members.back_up(C)
    restore(members, C)
    for name in (A, B):
        members.wipe(name)
    members.start(*MEMBERS)
    eventually(lambda: all(map(members.report, MEMBERS)))
    try:
        starting.resume(members.home)
    except UsageError as error:
        raise KnownIssueError from error


def chosen(*logs: Log) -> list[str]:
    """The disks from which an operator's `cluster resume` goes on, if any is superseded."""
    home, disk = MagicMock(), MagicMock()
    nodes = [MagicMock() for _ in logs]
    for place, node in enumerate(nodes):
        node.name = str(place)
    home.require_cluster().having.return_value = nodes
    disk.catalog.return_value = 1
    disk.position.return_value = Position()
    starter = starting.Starter(home, nodes[0], disk)
    starter.log = logs[0]
    answers = {str(place): report(str(place), Position(), log) for place, log in enumerate(logs) if place}
    superseded, later = starter._superseded_and_later(answers)
    return later if superseded else []


def in_turn(count: int) -> list[Log]:
    return [Log((Entry(1, 1, 0),), 9 + n, 9 + n, frozenset(range(n)), n) for n in range(count)]


def test_a_disk_is_not_superseded_by_one_that_lacks_its_commits() -> None:
    first, second, third = in_turn(3)
    assert chosen(first, second, third) == ["2"]
    assert chosen(first._replace(committed=20, last=20), second, third) == ["0", "2"]


@known_issue
def test_five_folders_that_were_copied_in_turn_go_on_from_the_last() -> None:
    if chosen(*in_turn(5)) != ["4"]:
        raise KnownIssueError
