"""What members decide about a disk that was passed over, or an address that was left, with no process."""

from unittest.mock import MagicMock

import pytest

from graphquilt.cluster.membership import moves
from graphquilt.cluster.membership.member import Member
from graphquilt.cluster.membership.member_disk import MemberDisk
from graphquilt.cluster.membership.starting import _ITS_OWN_HISTORY, Starter
from graphquilt.cluster.reports import Entry, Log, NodeReport, Position
from graphquilt.errors import UnavailableError
from tests.cluster.test_membership import MEMBERS, A, B, C, KnownIssueError

BEFORE = Position(10, 0, "")
LATER = Position(15, 0, "")
AFTER = Position(20, 11, "the restore", ((0, ""),))
known_issue = pytest.mark.xfail(raises=KnownIssueError, strict=True, reason="a known issue in README.md")


def log(*terms: tuple[int, int, int], committed: int, last: int) -> Log:
    """Each term has the place of its first entry, its number, and the checksum of its first request."""
    pairs = ((Entry(place, term, 0), Entry(place + 1, term, request)) for place, term, request in terms)
    return Log(tuple(entry for pair in pairs for entry in pair if entry.place <= last), committed, last)


FIRST = (1, 1, 111)
RESTORED = log(FIRST, (10, 2, 222), committed=20, last=20)
LAGGING = log(FIRST, committed=7, last=8)


def report(name: str, position: Position, its_log: Log = LAGGING) -> NodeReport:
    return NodeReport(
        name=name,
        pgid=1,
        data_dir="",
        catalog_disk="sound",
        catalog_id=1,
        catalog_position=position,
        catalog_log=its_log,
    )


def objects(
    passed_over: list[str],
    *others: NodeReport,
    is_permitted: bool,
    own: Position = AFTER,
    own_log: Log = RESTORED,
) -> bool:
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
    starter.log = own_log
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


@pytest.mark.parametrize("is_noted", [False, True], ids=["before it is noted", "with an operator"])
@pytest.mark.parametrize(
    "its_log",
    [
        log(FIRST, committed=10, last=10),
        log(FIRST, (10, 2, 333), committed=11, last=11),
        log(FIRST, (9, 2, 333), committed=30, last=30),
        log(FIRST, (10, 3, 333), committed=10, last=10),
        log(FIRST, (10, 3, 333), committed=9, last=10),
    ],
    ids=[
        "in its term",
        "in the same term",
        "in the same term from earlier on",
        "in a later term",
        "just elected",
    ],
)
def test_a_disk_whose_log_went_on_never_votes(its_log: Log, is_noted: bool) -> None:
    assert objects([C] if is_noted else [], report(C, BEFORE, its_log), is_permitted=is_noted)


def test_an_operator_lets_a_disk_vote_only_once_its_log_is_known_to_fit() -> None:
    assert objects([C], report(C, BEFORE, Log()), is_permitted=True)
    assert objects([C], report(C, BEFORE), is_permitted=True, own_log=Log())


def test_a_leader_that_was_cut_off_only_lags() -> None:
    """Raft replaces the end of its log, which was never committed."""
    its_log = log(FIRST, committed=9, last=30)
    assert not objects([], report(C, BEFORE, its_log), is_permitted=False)
    assert not objects([C], report(C, BEFORE, its_log), is_permitted=True)


def test_a_log_does_not_only_lag_if_raft_would_take_its_end_for_the_others() -> None:
    other = log(FIRST, (10, 2, 222), (15, 3, 444), committed=20, last=20)
    assert not log(FIRST, (12, 2, 333), committed=9, last=12).only_lags(other)


def test_a_log_that_ends_before_another_begins_only_lags_unless_it_would_lead() -> None:
    later = log((500, 2, 222), committed=600, last=600)
    assert LAGGING.only_lags(later)
    assert not log(FIRST, (10, 3, 333), committed=20, last=20).only_lags(later)
    assert objects([C], report(C, BEFORE, later), is_permitted=True)


@known_issue
def test_a_disk_that_was_passed_over_gives_way_to_one_that_still_runs_and_has_yet_to_note_it() -> None:
    """A member does not read its log for the first seconds after it has lost its quorum."""
    its_log = log(FIRST, committed=10, last=10)
    if not objects([], report(C, BEFORE, its_log), is_permitted=False, own_log=Log()):
        raise KnownIssueError


@known_issue
def test_a_disk_is_known_to_be_later_by_a_commit_that_only_its_log_has_yet() -> None:
    if not objects([], report(C, BEFORE, log(FIRST, committed=9, last=10)), is_permitted=False):
        raise KnownIssueError


def test_a_copy_that_has_its_own_address_listed_still_drops_that_of_an_original() -> None:
    node, disk, admin = MagicMock(), MagicMock(), MagicMock()
    disk.identity.return_value = 1
    mine = MagicMock(id="1", is_learner=False, peer_url=node.url())
    admin.identities.return_value = [mine, MagicMock(id="2", is_learner=False)]
    mover = moves.Moves(MagicMock(), node, disk, "a", MagicMock())
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(mover, "_is_left_behind", lambda identity: True)
        mover._correct(admin)
    assert admin.move.called


@pytest.mark.parametrize(("its_disk", "is_dropped"), [("empty", True), ("sound", False), ("suspect", False)])
def test_a_copy_drops_the_old_address_of_a_member_whose_new_machine_is_empty(
    monkeypatch: pytest.MonkeyPatch, its_disk: str, is_dropped: bool
) -> None:
    home, member = MagicMock(), MagicMock()
    member.name = C
    home.require_cluster().having.return_value = [member]
    monkeypatch.setattr(moves, "Peer", MagicMock(side_effect=UnavailableError("it is suspended")))
    answer = report(C, BEFORE).model_copy(update={"catalog_disk": its_disk})
    monkeypatch.setattr(moves.reports, "ask", lambda *_: {C: answer})
    mover = moves.Moves(home, MagicMock(), MagicMock(), "a", MagicMock())
    assert mover._is_left_behind(MagicMock(node=C, id="3", peer_url="https://original:1")) == is_dropped


@known_issue
def test_a_copy_is_not_ready_while_it_lists_the_original_for_a_member_that_cannot_start(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    home, member, peer = MagicMock(), MagicMock(), MagicMock()
    member.name = C
    home.require_cluster().having.return_value = [member]
    peer.identities.return_value = [MagicMock(node=C, id="3", peer_url="https://original:1")]
    peer.version.side_effect = UnavailableError("it is suspended")
    monkeypatch.setattr(moves, "Peer", lambda *_: peer)
    monkeypatch.setattr(moves.reports, "ask", lambda *_: {C: report(C, BEFORE)})
    if moves.Moves(home, MagicMock(), MagicMock(), "a", MagicMock()).are_over():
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
