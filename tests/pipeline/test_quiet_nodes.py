"""A continued night trains most nodes little, and yet follows whatever happens to them."""

import numpy as np
import pytest

from support.shapes import communities, edge_table
from tests.pipeline.embedding import cosines
from tests.pipeline.from_outside import cosine_of_stayers

NODES = 4000
EDGES = communities(NODES)
TWO_FACED = NODES + np.arange(80)


def ties(shift, each=10):
    """Of each two-faced node, in the community that lies so far from its first."""
    members = np.random.default_rng(shift).permutation(100)[:each]
    return np.stack(
        [
            TWO_FACED.repeat(each),
            ((TWO_FACED + shift) % 40 * 100)[:, None].repeat(each) + np.tile(members, 80),
        ]
    )


def weighed(share):
    """With this share of the two-faced nodes' weight in their second communities."""
    weights = np.repeat([1, 1 - share, share], [EDGES.shape[1], 800, 800])
    return edge_table(*np.hstack([EDGES, ties(0), ties(7)]), weight=weights)


def leaning(done):
    return cosines(done.vectors, *ties(7)).mean() - cosines(done.vectors, *ties(0)).mean()


@pytest.mark.parametrize("nights", [1, 10])
def test_weights_that_shift_are_followed_whether_at_once_or_little_by_little(night, tmp_path, nights):
    first = last = night(tmp_path, weighed(0.3), partitions=4)
    for share in np.linspace(0.3, 0.7, nights + 1)[1:]:
        last = night(tmp_path, weighed(share), after=last, partitions=4)
    assert last.manifest.night == nights
    whole_way = leaning(night(tmp_path, weighed(0.7), partitions=4)) - leaning(first)
    assert leaning(last) - leaning(first) > 0.8 * whole_way > 0.2


def test_the_temperature_follows_a_graph_whose_communities_slowly_blur(night, tmp_path):
    sharp = communities(NODES, size=50, mixing=0)
    noise = np.random.default_rng(1).integers(NODES, size=(2, 12_000))
    first = last = night(tmp_path, edge_table(*sharp), partitions=4)
    for count in range(1000, 12_001, 1000):
        edges = edge_table(*np.hstack([sharp, noise[:, :count]]))
        last = night(tmp_path, edges, after=last, partitions=4)
    wanted = night(tmp_path, edges, partitions=4).manifest.training_temperature
    assert wanted > 1.3 * first.manifest.training_temperature
    assert last.manifest.training_temperature == pytest.approx(wanted, rel=0.15)


def test_rows_that_expire_move_the_vectors_less_than_the_same_rows_erased(night, tmp_path):
    """Only an erasure makes a node start anew, and the nodes around it."""
    days = np.random.default_rng(0).integers(40, size=EDGES.shape[1])

    def moved(lost_day, **options):
        times = (20_000 + (days - 1 + lost_day) % 40).astype("datetime64[D]").astype("datetime64[s]")
        first = night(tmp_path, edge_table(*EDGES, time=times), partitions=4)
        kept = edge_table(*EDGES[:, days != 1], time=times[days != 1])
        return 1 - cosine_of_stayers(first, night(tmp_path, kept, after=first, partitions=4, **options))

    assert moved(lost_day=0, window="39d") < 0.85 * moved(lost_day=20)
