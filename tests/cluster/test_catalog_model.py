"""The catalog's protocol is safe in every state of its model, and is not without any one of its rules."""

from itertools import combinations, product
from typing import get_args

import pytest

from graphquilt.cluster.membership.witnesses import Panel
from graphquilt.home.description import quorum_of
from tests.cluster.catalog_model import DROPPED, LOST, OLD_VOTER, STALE, Model, Rule, Scene

NEEDED = [
    (Scene(4, goes_back="memory", without="quorum"), STALE),
    (Scene(5, goes_back="memory", commits=1, without="quorum"), STALE),
    (Scene(4, goes_back="memory", commits=3, without="chain"), DROPPED),
    (Scene(4, goes_back="memory", without="own mark"), STALE),
    (Scene(3, stores=3, goes_back="memory", without="quorum"), STALE),
    (Scene(3, stores=3, replaces=True, without="quorum"), LOST),
    (Scene(4, goes_back="memory", replaces=True, without="kept database"), LOST),
    (Scene(4, without="witnesses hear"), OLD_VOTER),
    (Scene(4, without="witnesses vouch"), OLD_VOTER),
    (Scene(3, without="witnesses vouch"), OLD_VOTER),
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
    ],
    ids=str,
)
def test_nothing_confirmed_is_lost_or_answered_stale(scene: Scene) -> None:
    wrong, states = Model(scene).search()
    assert not wrong
    assert states > 10_000


@pytest.mark.parametrize("goes_back", ["disk", "memory"])
@pytest.mark.parametrize("stores", [0, 3])
def test_three_members_lose_nothing_whichever_witness_is_emptied(stores, goes_back) -> None:
    wrong, states = Model(Scene(3, stores, goes_back, replaces=True, emptied=stores)).search()
    assert not wrong
    assert states > 1_000


@pytest.mark.parametrize(("scene", "fault"), NEEDED, ids=[scene.without for scene, _ in NEEDED])
def test_each_rule_is_needed(scene: Scene, fault: str) -> None:
    assert fault in Model(scene).search(until=fault)[0]


def test_no_rule_is_left_out() -> None:
    assert {scene.without for scene, _ in NEEDED} == set(get_args(Rule))


@pytest.mark.parametrize(("members", "stores"), list(product(range(3, 7), range(4))))
def test_witnesses_that_vouch_for_a_disk_include_one_of_any_that_hear_a_mark(members, stores) -> None:
    panel = Panel(frozenset("bcdef"[: members - 1]), frozenset("xyz"[:stores]), quorum_of(members))
    groups = [set(group) for size in range(9) for group in combinations(panel.names, size)]
    hearing = [group for group in groups if panel.complete_a_quorum(group)]
    vouching = [group for group in groups if panel.can_vouch(group)]
    assert all(heard & answered for heard, answered in product(hearing, vouching))
    for lost in panel.names:
        assert (panel.names - {lost} in hearing) == (members > 3 or lost in panel.stores)
        assert panel.names - {lost} in vouching
