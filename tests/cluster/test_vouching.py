"""Who may vouch for the disk from which a catalog member starts."""

from unittest.mock import Mock

import pytest

from graphquilt.cluster import reports
from graphquilt.cluster.marks import Head, Mark
from graphquilt.cluster.membership.starting import Evidence
from graphquilt.home import ClusterDescription
from tests.cluster.test_warnings import report

EPOCH = "0123456789abcdef"


@pytest.mark.parametrize(
    ("members", "sound", "empty", "starts"),
    [
        ("abc", "bc", "", True),
        ("abc", "b", "c", True),
        ("abc", "bst", "", False),
        ("abc", "st", "bc", False),
        ("abcd", "bc", "st", True),
        ("abcd", "bst", "cd", False),
        ("abcd", "bst", "", False),
    ],
)
def test_a_quorum_must_answer_and_no_empty_member_or_store_vouches(
    monkeypatch, members, sound, empty, starts
):
    roles = dict.fromkeys(members, "catalog") | dict.fromkeys("st", "store coordinator worker")
    cluster = ClusterDescription(
        nodes=[{"name": name, "roles": each.split()} for name, each in roles.items()]
    )
    marks = [Mark(member, EPOCH, Head(1)) for member in members]
    kept = {"marks": marks, "catalog_epoch": EPOCH, "catalog_disk": "sound"}
    answers = {name: report(name).model_copy(update=kept) for name in "a" + sound}
    answers |= {name: report(name).model_copy(update={"catalog_disk": "empty"}) for name in empty}
    monkeypatch.setattr(reports, "ask", lambda *_: answers)
    disk = Mock(own_mark=lambda: marks[0], state=lambda: "sound", epoch=lambda: EPOCH, is_as_we_left_it=bool)
    evidence = Evidence(Mock(require_cluster=lambda: cluster), cluster.node("a"), disk)
    assert (evidence.objection_to_resuming() is None) == starts
