"""Catalog folders that were copied at different moments. A member has a new identity after each restart."""

from unittest.mock import MagicMock

import pytest

from graphquilt.cluster.health import cluster_status
from graphquilt.cluster.membership import starting
from graphquilt.cluster.membership.member_disk import Count
from graphquilt.cluster.reports import Entry, Log, Position
from graphquilt.errors import UnavailableError, UsageError
from tests.cluster.test_membership import (
    MEMBERS,
    A,
    B,
    C,
    KnownIssueError,
    assert_whole,
    await_reason,
    disk_of,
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


@known_issue
def test_folders_that_were_copied_in_turn_go_on_from_the_last(
    members: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    for name in MEMBERS:
        back_up_and_restart(members, name)
    restore(members, *MEMBERS)
    members.start(*MEMBERS)
    for name in (A, B):
        await_warning(members, name)
    monkeypatch.setattr(starting, "_PATIENCE_SECONDS", 30)
    try:
        starting.resume(members.home)
    except UnavailableError as error:
        raise KnownIssueError from error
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
    eventually(lambda: all(map(members.report, MEMBERS)))  # `resume` gives up on one that has yet to start.
    await_warning(members, A)
    if runs_alone:
        await_reason(members, A, "a quorum")
    starting.resume(members.home)
    assert_whole(members, {f"after {A}"})


def test_a_restored_member_never_votes_empty_while_a_silent_one_may_return(
    members: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It could elect the silent one, which lacks the last commit. So the catalog waits, and loses nothing."""
    back_up_and_restart(members, A)
    members.restart(A)
    members.kill(C)
    write(members, "late", through=B)
    members.kill(A, B)
    members.restore(A)
    members.start(A, B)
    await_warning(members, A)
    monkeypatch.setattr(starting, "_PATIENCE_SECONDS", 30)
    with pytest.raises(UnavailableError, match="still has no quorum"):
        starting.resume(members.home)
    assert not disk_of(members, A).folders_set_aside()
    members.start(C)
    assert_whole(members, {f"after {A}", "late"})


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


def superseded(*logs: Log) -> list[str]:
    """The disks that an operator's `cluster resume` leaves out."""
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
    return starter._superseded(answers)


def test_a_disk_is_not_superseded_by_one_that_lacks_its_commits() -> None:
    first = Log((Entry(1, 1, 0),), committed=9, last=9, identity=0)
    later = [Log(first.entries, 10, 10, frozenset({0}), identity) for identity in (1, 2)]
    assert superseded(first, *later) == ["0"]
    assert superseded(first._replace(committed=20, last=20), *later) == []


def test_no_disk_is_left_out_unless_the_rest_are_a_quorum() -> None:
    in_turn = (Log((Entry(1, 1, 0),), 9 + n, 9 + n, frozenset(range(n)), n) for n in range(3))
    assert superseded(*in_turn) == []
