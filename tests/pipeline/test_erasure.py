"""After the next run, a person's vector says nothing of their erased edges, and no hash of those is kept."""

from functools import partial

import numpy as np
import pytest

from support.inprocess import prepare, run
from support.shapes import communities, edge_table, node_table, write_graph
from tests.pipeline.embedding import by_id

NODES, COMMUNITIES, COUNT = 4000, 40, 80
PEOPLE = NODES + np.arange(COUNT)
SECRETS = np.arange(COUNT) % COMMUNITIES
ADDRESSES = np.stack([PEOPLE, PEOPLE + COUNT])
SESSIONS = np.stack([PEOPLE.repeat(40), NODES + COUNT + np.arange(40 * COUNT)])
CARDS = np.stack([PEOPLE.repeat(3), NODES + 2 * COUNT + np.arange(3 * COUNT)])
BILLS = np.stack([CARDS[0] + COUNT, CARDS[1]])
SESSIONS_OF_A_DEVICE = SESSIONS + COUNT
DEVICES_OF_SESSIONS = np.stack([SESSIONS[1], NODES + 41 * COUNT + np.arange(40 * COUNT) // 10])


def purchases(each, shift):
    """Of each person, in the community that lies so far from that of their secret."""
    items = np.random.default_rng([each, shift]).integers(100, size=COUNT * each)
    return np.stack([PEOPLE.repeat(each), (SECRETS.repeat(each) + shift) % COMMUNITIES * 100 + items])


def embed(folder, name, edges, *previous, secret=0, partitions=4, **settings):
    tables = [edge_table(*np.hstack([communities(NODES), *edges])), node_table(PEOPLE)]
    if secret:
        tables.append(edge_table(*purchases(secret, 0), relation="bought"))
    graph = write_graph(folder / name, *tables, edge_table([0], [1], relation="bought"))
    return run(*prepare(graph, folder / "blobs", *previous, partitions=partitions, **settings))


@pytest.fixture
def night(nodes_per_landmark):
    return partial(embed, nodes_per_landmark=nodes_per_landmark)


def leaning(done, kept):
    return leaning_of(by_id(done)[0], kept)


def leaning_of(vectors, kept):
    """How much nearer the people are to their secret communities than what they have kept explains."""
    means = vectors[:NODES].reshape(COMMUNITIES, 100, -1).mean(axis=1)
    people, items = np.hstack(kept)
    explained = np.zeros((COUNT, vectors.shape[1]))
    np.add.at(explained, people[items < NODES] - NODES, vectors[items[items < NODES]])
    explained /= np.linalg.norm(explained, axis=1, keepdims=True).clip(min=1e-9)
    return ((vectors[PEOPLE] - explained) * (means - means.mean(axis=0))[SECRETS]).sum() / COUNT


KEPT = {
    "an address": [ADDRESSES],
    "an address, many times": [ADDRESSES] * 5,
    "an address and one purchase": [ADDRESSES, purchases(1, 1)],
    "a household": [ADDRESSES, ADDRESSES + COUNT],
    "many sessions": [SESSIONS],
    "cards that are billed to an address": [ADDRESSES, CARDS, BILLS],
}


@pytest.mark.parametrize("kept", KEPT)
def test_private_neighbours_do_not_hand_the_old_vector_back(night, tmp_path, kept):
    before = night(tmp_path, "before", KEPT[kept], secret=2)
    after = night(tmp_path, "after", KEPT[kept], before.manifest)
    later = night(tmp_path, "later", KEPT[kept], after.manifest)
    first, *others = (leaning(done, KEPT[kept]) for done in (before, after, later))
    assert max(others) < 0.1 * first


@pytest.mark.parametrize("gained", [0, 3])
def test_a_night_forgets_a_few_erased_purchases(night, tmp_path, gained):
    """Nor does a later one learn them back from the products."""
    kept = [purchases(30, 1), purchases(gained, 1)]
    before = night(tmp_path, "before", kept[:1], secret=2)
    last = before
    for name in "first", "second":
        last = night(tmp_path, name, kept, last.manifest)
        assert leaning(last, kept) < leaning(before, kept[:1]) / 6
        kept.append(purchases(1, 1))


def test_one_who_is_cut_off_forgets_though_most_of_their_edges_and_every_relation_are_left(night, tmp_path):
    before = night(tmp_path, "before", [SESSIONS, purchases(12, 0)])
    after = night(tmp_path, "after", [SESSIONS], before.manifest)
    assert leaning(after, [SESSIONS]) < 0.1 * leaning(before, [SESSIONS])


@pytest.mark.parametrize("private", [[SESSIONS], [ADDRESSES, CARDS, BILLS]], ids=["sessions", "cards"])
def test_private_neighbours_do_not_outweigh_the_one_purchase_that_is_left(night, tmp_path, private):
    kept = [*private, purchases(1, 1)]
    before = night(tmp_path, "before", kept, secret=12)
    by_chance = leaning(night(tmp_path, "fresh", kept), kept)
    after = night(tmp_path, "after", kept, before.manifest)
    assert leaning(after, kept) - by_chance < 0.1 * (leaning(before, kept) - by_chance)


def test_private_nodes_two_hops_away_do_not_hand_the_old_vector_back(night, tmp_path):
    kept = [SESSIONS, DEVICES_OF_SESSIONS]
    before = night(tmp_path, "before", kept, secret=12, partitions=1)
    after = night(tmp_path, "after", kept, before.manifest, partitions=1)
    assert leaning(after, kept) < 0.1 * leaning(before, kept)


def test_a_small_component_that_has_lost_only_a_few_of_its_edges_stays_where_it_was(night, tmp_path):
    leaves = np.stack([PEOPLE.repeat(6), NODES + COUNT + np.arange(6 * COUNT)])
    before = night(tmp_path, "before", [leaves])
    after = night(tmp_path, "after", [leaves[:, leaves[1] % 6 > 0]], before.manifest)
    assert np.median((by_id(before)[0][PEOPLE] * by_id(after)[0][PEOPLE]).sum(axis=1)) > 0.7


def test_a_night_that_only_gains_edges_does_not_draw_the_communities_together(night, tmp_path):
    """The figure is .007, and would be .021 if the nodes that have gained started their last round anew."""

    def tightness(done):
        vectors, _ = by_id(done)
        return np.linalg.norm(vectors[:NODES].reshape(COMMUNITIES, 100, -1).mean(axis=1), axis=1).mean()

    random, nodes = np.random.default_rng(0), np.arange(NODES)
    noise = np.stack([nodes.repeat(10), random.integers(NODES, size=10 * NODES)])
    some = nodes[::2]
    new = np.stack([some, some // 100 * 100 + (some + 1 + random.integers(99, size=len(some))) % 100])
    before = night(tmp_path, "before", [noise])
    after = night(tmp_path, "after", [noise, new], before.manifest)
    assert tightness(after) - tightness(before) < 0.014


def test_a_night_forgets_erased_purchases_that_new_ones_hide(night, tmp_path):
    kept = [purchases(30, 1), purchases(3, 1)]
    before = night(tmp_path, "before", kept[:1], secret=2)
    after = night(tmp_path, "after", kept, before.manifest)
    assert leaning(after, kept) < leaning(before, kept[:1]) / 10
