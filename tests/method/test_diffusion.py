"""The landmarks' graph, and the frame that is diffused over it."""

import numpy as np

from graphquilt.kernels import fixed_point
from graphquilt.kernels.grouping import inverse
from graphquilt.method import diffusion, handles, landmarks, tuning
from graphquilt.method.landmarks import LinkList

SHARDS, COUNT, CLIQUE = 4, 3000, 100


def cliques():
    """Handles in the order of the shards, and links that stay among a hundred neighbouring numbers."""
    random = np.random.default_rng(0)
    numbers = np.arange(COUNT).reshape(-1, SHARDS).T.ravel()
    by_number = handles.make(np.arange(COUNT), np.zeros(COUNT, np.int32), random.integers(1, 1000, COUNT))
    others = numbers[:, None] // CLIQUE * CLIQUE + random.integers(CLIQUE, size=(COUNT, landmarks.LINKS))
    links = by_number[others] << 8 | random.integers(1, 256, others.shape)
    return by_number[numbers], links * (random.random(links.shape) < 0.7)


def link_graph(known, links):
    listed, row_of_number = LinkList.of(known, links), inverse(handles.numbers(known))
    tails, heads = (row_of_number[handles.numbers(ends)] for ends in (listed.tails, listed.heads))
    return landmarks.link_graph(tails, heads, listed.counts, known, COUNT)


def frame(arcs, known, threads):
    table = diffusion.random_table(known, 0, threads)
    for turn in range(1, tuning.DIFFUSIONS + 1):
        table = diffusion.diffuse(turn, arcs, table, threads)
    return table


def test_the_link_graph_has_the_arcs_that_a_search_by_handle_finds():
    known, links = cliques()
    plain = landmarks.linked(links, np.arange(COUNT, dtype=np.int32), known)
    plain = plain._replace(weights=plain.weights * handles.damping(known)[plain.heads])
    fast = link_graph(known, links)
    assert sorted(zip(fast.tails(), *fast[1:], strict=True)) == sorted(
        zip(plain.tails(), *plain[1:], strict=True)
    )


def test_the_frame_follows_the_links_and_is_the_same_on_any_number_of_threads():
    known, links = cliques()
    arcs = link_graph(known, links)
    alone, shared = (frame(arcs, known, threads) for threads in (1, 3))
    assert np.array_equal(alone, shared)
    vectors, clique = fixed_point.as_floats(alone), handles.numbers(known) // CLIQUE
    cosines, together = vectors @ vectors.T, clique[:, None] == clique
    assert cosines[together].mean() > 0.5 > 0.1 > cosines[~together].mean()


def test_a_hub_keeps_a_sample_of_the_links_to_it_with_their_whole_weight():
    heads = np.where(np.arange(1010) % 101, 7, np.arange(1010) + 8)
    thinned = LinkList(np.arange(1010), heads, np.full(1010, 3, np.int32)).thinned(most=20)
    to_hub = thinned.heads == 7
    assert (to_hub.sum(), thinned.counts[to_hub].sum()) == (20, 3000)
    assert thinned.counts[~to_hub].tolist() == [3] * 10
