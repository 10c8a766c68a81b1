"""Open bugs in who may vouch for the disk from which a catalog member starts."""

from unittest.mock import Mock

import pytest

from graphquilt.cluster import reports
from graphquilt.cluster.marks import Mark
from graphquilt.cluster.membership.member_disk import OwnMark
from graphquilt.cluster.membership.starting import Evidence
from graphquilt.home import ClusterDescription
from graphquilt.storage.catalog.head import Head
from tests.cluster.test_warnings import report
from tests.known_bugs.expected import open_bug, where_it_shows

EPOCH = "0123456789abcdef"
THREE_MACHINES = dict.fromkeys("abc", ("catalog", "store"))
STORES_APART = dict.fromkeys("abc", ("catalog",)) | dict.fromkeys("st", ("store",))


def sound(name, commit=1, **fields):
    """It last heard from a at the first commit."""
    marks = [Mark(member, EPOCH, Head(1 if member == "a" else commit)) for member in "abc"]
    return report(name, marks=marks, catalog_epoch=EPOCH, **fields).model_copy(
        update={"catalog_disk": "sound"}
    )


def empty(name):
    return report(name).model_copy(update={"catalog_disk": "empty"})


@pytest.fixture
def may_start(monkeypatch):
    """Whether member a does, from a disk that has only the first commit."""

    def may_start(layout, *answers):
        roles = layout | {"w": ("coordinator", "worker")}
        cluster = ClusterDescription(nodes=[{"name": name, "roles": each} for name, each in roles.items()])
        own = OwnMark(Mark("a", EPOCH, Head(1)), frozenset("bc" if layout is THREE_MACHINES else ""))
        disk = Mock(own_mark=lambda: own, state=lambda: "sound", epoch=lambda: EPOCH, is_as_we_left_it=bool)
        monkeypatch.setattr(reports, "ask", lambda *_: {each.name: each for each in (sound("a"), *answers)})
        evidence = Evidence(Mock(require_cluster=lambda: cluster), cluster.node("a"), disk)
        return evidence.objection_to_resuming() is None

    return may_start


@open_bug("ud1")
def test_a_member_returns_to_one_that_never_stopped_and_one_that_was_replaced(may_start):
    running = sound("c", commit=2, catalog_has_run=True)
    assert may_start(THREE_MACHINES, sound("b", commit=2), running)
    with where_it_shows():
        assert may_start(THREE_MACHINES, empty("b"), running)


@open_bug("ud2")
def test_an_empty_member_and_one_that_was_paused_do_not_vouch_for_a_snapshot(may_start):
    assert not may_start(STORES_APART, empty("b"), sound("c"))
    with where_it_shows():
        assert not may_start(STORES_APART, empty("b"), sound("c", catalog_has_run=True))
