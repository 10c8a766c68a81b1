"""Who may vouch for the disk from which a catalog member starts."""

from unittest.mock import Mock

import pytest

from graphquilt.cluster import reports
from graphquilt.cluster.marks import Mark
from graphquilt.cluster.membership.member_disk import OwnMark
from graphquilt.cluster.membership.starting import Evidence
from graphquilt.home import ClusterDescription
from graphquilt.storage.catalog.head import Head
from tests.cluster.test_warnings import report

EPOCH = "0123456789abcdef"
THREE_MACHINES = dict.fromkeys("abc", ("catalog", "store", "coordinator", "worker"))
STORES_APART = dict.fromkeys("abc", ("catalog",)) | dict.fromkeys("st", ("store",))
STORES_APART |= {"w": ("coordinator", "worker")}


def with_workers(names):
    return THREE_MACHINES | dict.fromkeys(names, ("worker",))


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

    def may_start(layout, *answers, listeners="bc"):
        cluster = ClusterDescription(nodes=[{"name": name, "roles": each} for name, each in layout.items()])
        own = OwnMark(Mark("a", EPOCH, Head(1)), frozenset("" if layout is STORES_APART else listeners))
        disk = Mock(own_mark=lambda: own, state=lambda: "sound", epoch=lambda: EPOCH, is_as_we_left_it=bool)
        monkeypatch.setattr(reports, "ask", lambda *_: {each.name: each for each in (sound("a"), *answers)})
        evidence = Evidence(Mock(require_cluster=lambda: cluster), cluster.node("a"), disk)
        return evidence.objection_to_resuming() is None

    return may_start


@pytest.mark.parametrize(
    ("heard_alone", "has_run", "starts"),
    [([2], True, True), ([], True, False), ([1], True, False), ([3], True, False), ([2], False, False)],
)
def test_a_member_answers_for_a_lost_one_only_if_it_was_its_only_listener_to_the_end(
    may_start, heard_alone, has_run, starts
):
    alone = [Mark("b", EPOCH, Head(number)) for number in heard_alone]
    running = sound("c", commit=2, catalog_has_run=has_run, marks_heard_alone=alone)
    assert may_start(THREE_MACHINES, sound("b", commit=2), running)
    assert may_start(THREE_MACHINES, empty("b"), running) == starts


@pytest.mark.parametrize("has_run", [False, True])
def test_beside_an_empty_member_the_stores_must_vouch(may_start, has_run):
    others = empty("b"), sound("c", catalog_has_run=has_run)
    assert not may_start(STORES_APART, *others)
    assert may_start(STORES_APART, *others, sound("s"), sound("t"))


@pytest.mark.parametrize(
    ("kept", "emptied", "listeners", "starts"),
    [
        ("x", "y", "bc", True),
        ("x", "yz", "bc", False),
        ("", "xy", "bc", False),
        ("", "xyz", "b", True),
        ("", "xyz", "c", False),
        ("", "x", "", False),
    ],
)
def test_empty_workers_vouch_only_beside_a_witness_that_would_know(
    may_start, kept, emptied, listeners, starts
):
    answers = sound("b"), *map(sound, kept), *map(empty, emptied)
    assert may_start(with_workers(kept + emptied), *answers, listeners=listeners) == starts
