"""The landmarks' graph, and the rough frame that is diffused over it."""

import numpy as np

from graphquilt.kernels import quantization
from graphquilt.kernels.linalg import unit
from graphquilt.method import handles, landmarks, sketching

SHARDS, COUNT, CLIQUE = 4, 3000, 100


def cliques():
    """Handles in the order of the shards, and links that stay among a hundred neighbouring numbers."""
    dice = np.random.default_rng(0)
    numbers = np.arange(COUNT).reshape(-1, SHARDS).T.ravel()
    by_number = handles.make(np.arange(COUNT), np.zeros(COUNT, np.int32), dice.integers(1, 1000, COUNT))
    others = numbers[:, None] // CLIQUE * CLIQUE + dice.integers(CLIQUE, size=(COUNT, landmarks.LINKS))
    links = by_number[others] << 8 | dice.integers(1, 256, others.shape)
    return by_number[numbers], links * (dice.random(links.shape) < 0.7)


def link_graph(known, links):
    return landmarks.link_graph(links, known, np.arange(SHARDS + 1) * (COUNT // SHARDS))


def test_the_web_has_the_arcs_that_a_search_by_handle_finds():
    known, links = cliques()
    plain = landmarks.linked(links, np.arange(COUNT, dtype=np.int32), known).scaled(handles.damping(known))
    woven = link_graph(known, links)
    assert sorted(zip(woven.tails(), *woven[1:], strict=True)) == sorted(
        zip(plain.tails(), *plain[1:], strict=True)
    )


def test_the_sketch_follows_the_links_and_is_the_same_on_any_number_of_threads():
    known, links = cliques()
    arcs = link_graph(known, links)
    alone, shared = (sketching.sketch(arcs, known, 0, threads) for threads in (1, 3))
    assert np.array_equal(alone, shared)
    vectors, clique = unit(quantization.decode(alone)), handles.numbers(known) // CLIQUE
    cosines, together = vectors @ vectors.T, clique[:, None] == clique
    assert cosines[together].mean() > 0.5 > 0.1 > cosines[~together].mean()
