"""What members decide about a disk that was passed over, or an address that was left, with no process."""

from unittest.mock import MagicMock

import pytest

from graphquilt.cluster.membership import moves
from graphquilt.cluster.membership.member import Member
from graphquilt.cluster.membership.member_disk import MemberDisk
from graphquilt.cluster.membership.starting import _ITS_OWN_HISTORY, Starter
from graphquilt.cluster.reports import NodeReport, Position
from tests.cluster.test_membership import MEMBERS, A, B, C, KnownIssueError

BEFORE = Position(10, 0, "")
LATER = Position(15, 0, "")
AFTER = Position(20, 11, "the restore", ((0, ""),))
known_issue = pytest.mark.xfail(raises=KnownIssueError, strict=True, reason="a known issue in README.md")


def report(name: str, position: Position) -> NodeReport:
    return NodeReport(
        name=name, pgid=1, data_dir="", catalog_disk="sound", catalog_id=1, catalog_position=position
    )


def objects(passed_over: list[str], *others: NodeReport, is_permitted: bool, own: Position = AFTER) -> bool:
    """Whether B, which by default has followed a restore, refuses to start beside the others."""
    home, node, disk = MagicMock(), MagicMock(), MagicMock(spec=MemberDisk)
    home.require_cluster().having.side_effect = lambda role: [MagicMock() for _ in MEMBERS]
    node.name = B
    disk.catalog.return_value = 1
    disk.position.return_value = own
    disk.passed_over.return_value = passed_over
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("graphquilt.cluster.membership.starting.Panel", MagicMock())
        starter = Starter(home, node, disk)
    if is_permitted:
        starter.permit("resume")
    return starter._objection_to_rivals({each.name: each for each in others}) is not None


def test_an_operator_overrules_only_a_suspicion_and_only_for_want_of_a_quorum() -> None:
    assert objects([C], report(C, BEFORE), is_permitted=False)
    assert not objects([C], report(C, BEFORE), is_permitted=True)
    assert objects([C], report(C, BEFORE), report(A, AFTER), is_permitted=True)
    assert objects([C], report(C, Position(15, 0, "")), is_permitted=True)


@pytest.mark.parametrize(("third", "gives_way"), [(BEFORE, True), (LATER, False)])
def test_a_disk_that_fits_both_histories_counts_for_the_restored_one(
    third: Position, gives_way: bool
) -> None:
    """B was passed over. A has given way already, so B would start if it took C for its ally."""
    update = {"catalog_passed_over": [B], "waiting": {"catalog": _ITS_OWN_HISTORY}}
    restored = report(A, AFTER).model_copy(update=update)
    assert objects([], restored, report(C, third), is_permitted=False, own=LATER) == gives_way


@known_issue
@pytest.mark.parametrize("is_noted", [False, True], ids=["before it is noted", "with an operator"])
def test_a_disk_that_was_passed_over_never_votes_unless_its_log_is_known_to_fit(is_noted: bool) -> None:
    """C's report says nothing of its log, which may have gone on."""
    if not objects([C] if is_noted else [], report(C, BEFORE), is_permitted=is_noted):
        raise KnownIssueError


@known_issue
def test_a_copy_that_has_its_own_address_listed_still_drops_that_of_an_original() -> None:
    node, disk, admin = MagicMock(), MagicMock(), MagicMock()
    disk.identity.return_value = 1
    mine = MagicMock(id="1", is_learner=False, peer_url=node.url())
    admin.identities.return_value = [mine, MagicMock(id="2", is_learner=False)]
    mover = moves.Moves(MagicMock(), node, disk, "a", MagicMock())
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(mover, "_is_left_behind", lambda identity: True)
        mover._correct(admin)
    if not admin.move.called:
        raise KnownIssueError


def test_a_member_that_was_left_behind_is_listed_at_no_name_to_resolve() -> None:
    assert moves._nowhere(MagicMock(id=str(2**64 - 1))) == "https://[100::ffff:ffff:ffff:ffff]:1"


def test_a_member_that_begins_to_join_leaves_the_reason_why_it_was_passed_over() -> None:
    keys = {f"passed-over/{C}": "restored"}
    leader = MagicMock(get=lambda key: keys.get(key, ""), has=keys.__contains__)
    leader.put = lambda key, value="": keys.update({key: value})
    leader.add_learner.side_effect = InterruptedError
    member = MagicMock()
    member._node.name = C
    member.disk.has_followed.return_value = False
    with pytest.raises(InterruptedError):
        Member._rejoin(member, leader)
    assert keys == {f"passed-over/{C}": "restored"}
