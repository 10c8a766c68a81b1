"""The landmarks' graph, and the frame that is diffused over it."""

import numpy as np

from graphquilt.kernels import fixed_point
from graphquilt.kernels.linalg import unit
from graphquilt.kernels.randomness import random_vectors
from graphquilt.method import diffusion, handles, landmarks, tuning

SHARDS, COUNT, CLIQUE = 4, 3000, 100


def cliques():
    """Handles in the order of the shards, and links that stay among a hundred neighbouring numbers."""
    random = np.random.default_rng(0)
    numbers = np.arange(COUNT).reshape(-1, SHARDS).T.ravel()
    by_number = handles.make(np.arange(COUNT), np.zeros(COUNT, np.int32), random.integers(1, 1000, COUNT))
    others = numbers[:, None] // CLIQUE * CLIQUE + random.integers(CLIQUE, size=(COUNT, landmarks.LINKS))
    links = by_number[others] << 8 | random.integers(1, 256, others.shape)
    return by_number[numbers], links * (random.random(links.shape) < 0.7)


def test_the_frame_follows_the_links():
    known, links = cliques()
    _, arcs = landmarks.link_graph(known, links)
    vectors = unit(random_vectors(0, known))
    for turn in range(1, tuning.DIFFUSIONS + 1):
        vectors = diffusion.diffuse(turn, arcs, fixed_point.table_of(vectors))
    clique = handles.numbers(known) // CLIQUE
    cosines, together = vectors @ vectors.T, clique[:, None] == clique
    assert cosines[together].mean() > 0.5 > 0.1 > cosines[~together].mean()
