"""The landmarks' graph, and the frame that is diffused over it."""

import numpy as np

from graphquilt.kernels import fixed_point
from graphquilt.method import diffusion, handles, landmarks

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
    return landmarks.link_graph(links, known, np.arange(SHARDS + 1) * (COUNT // SHARDS))


def test_the_link_graph_has_the_arcs_that_a_search_by_handle_finds():
    known, links = cliques()
    plain = landmarks.linked(links, np.arange(COUNT, dtype=np.int32), known).scaled(handles.damping(known))
    fast = link_graph(known, links)
    assert sorted(zip(fast.tails(), *fast[1:], strict=True)) == sorted(
        zip(plain.tails(), *plain[1:], strict=True)
    )


def test_the_frame_follows_the_links_and_is_the_same_on_any_number_of_threads():
    known, links = cliques()
    arcs = link_graph(known, links)
    alone, shared = (diffusion.fresh_frame(arcs, known, 0, threads) for threads in (1, 3))
    assert np.array_equal(alone, shared)
    vectors, clique = fixed_point.as_floats(alone), handles.numbers(known) // CLIQUE
    cosines, together = vectors @ vectors.T, clique[:, None] == clique
    assert cosines[together].mean() > 0.5 > 0.1 > cosines[~together].mean()
