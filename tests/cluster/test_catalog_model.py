"""The catalog's protocol is safe in every state of its model, and is not without any one of its rules."""

from itertools import combinations, product
from typing import get_args

import pytest

from graphquilt.cluster.membership.panel import Panel
from graphquilt.home.description import quorum_of
from tests.cluster.catalog_model import DROPPED, LOST, OLD_VOTER, STALE, Model, Rule, Scene

NEEDED = [
    (Scene(4, goes_back="memory", without="quorum"), STALE),
    (Scene(5, goes_back="memory", commits=1, without="quorum"), STALE),
    (Scene(4, goes_back="memory", commits=3, without="chain"), DROPPED),
    (Scene(4, goes_back="memory", without="own mark"), STALE),
    (Scene(3, stores=1, goes_back="memory", without="kept database"), LOST),
    (Scene(4, goes_back="memory", replaces=True, without="kept database"), LOST),
    (Scene(4, without="witnesses hear"), OLD_VOTER),
    (Scene(4, without="witnesses vouch"), OLD_VOTER),
    (Scene(3, without="witnesses vouch"), STALE),
    (Scene(3, without="listeners"), STALE),
    (Scene(3, without="former listeners"), STALE),
    (Scene(3, stores=1, spot=1, is_upgraded=True, without="former listeners"), STALE),
    (Scene(3, stores=1, goes_back="memory", without="ask afresh"), STALE),
    (Scene(4, goes_back="memory", replaces=True, is_prompt=True, without="replace from a quorum"), STALE),
    (Scene(4, replaces=True, without="commit before replacing"), OLD_VOTER),
    (Scene(4, without="restore covers the marks"), DROPPED),
    (Scene(4, goes_back="memory", without="restore counts members"), DROPPED),
]


@pytest.mark.parametrize(
    "scene",
    [
        Scene(4),
        Scene(4, goes_back="memory"),
        Scene(4, replaces=True),
        Scene(4, goes_back="memory", replaces=True),
        Scene(5, goes_back="memory", commits=1),
        Scene(3),
        Scene(3, stores=1),
        Scene(3, stores=2),
        Scene(3, stores=3),
        Scene(3, stores=1, goes_back="memory"),
        Scene(3, stores=3, goes_back="memory"),
    ],
    ids=str,
)
def test_nothing_confirmed_is_lost_or_answered_stale(scene: Scene) -> None:
    wrong, states = Model(scene).search()
    assert not wrong
    assert states > 10_000


@pytest.mark.parametrize(
    ("workers", "emptied", "goes_back"), [(1, 1, "disk"), (2, 2, "disk"), (2, 1, "memory")]
)
def test_workers_may_lose_their_marks(workers, emptied, goes_back) -> None:
    wrong, states = Model(Scene(3, workers, goes_back, commits=1, spot=emptied, is_upgraded=True)).search()
    assert not wrong
    assert states > 1_000


@pytest.mark.parametrize(("scene", "fault"), NEEDED, ids=[scene.without for scene, _ in NEEDED])
def test_each_rule_is_needed(scene: Scene, fault: str) -> None:
    assert fault in Model(scene).search(until=fault)[0]


def test_no_rule_is_left_out() -> None:
    assert {scene.without for scene, _ in NEEDED} == set(get_args(Rule))


def test_three_machines_cannot_outlast_one_that_is_resumed_with_its_memory() -> None:
    assert STALE in Model(Scene(3, goes_back="memory")).search(until=STALE)[0]


@pytest.mark.parametrize(("members", "stores"), list(product(range(3, 7), range(4))))
def test_witnesses_that_vouch_for_a_disk_include_one_of_any_that_hear_a_mark(members, stores) -> None:
    panel = Panel(frozenset("bcdef"[: members - 1]), frozenset("xyz"[:stores]), quorum_of(members))
    groups = [set(group) for size in range(9) for group in combinations(panel.names, size)]
    hearing = [group for group in groups if panel.are_enough(group, panel.members)]
    vouching = [group for group in groups if panel.can_vouch(group, panel.members)]
    assert all(heard & answered for heard, answered in product(hearing, vouching))
    for lost in panel.names:
        assert panel.names - {lost} in hearing
        assert (panel.names - {lost} in vouching) == (members + stores > 3)
