"""Keeping a node from learning its lost edges back from its private neighbours.

A person's address, cards and sessions reach the graph only through that person, and are *echoes*: their
vectors are copies of the person's. They have not changed when the purchases are erased, and would hand the
old vector back. So would all of a component that those purchases had tied to the graph.
"""

import numpy as np

from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import I32, I64, Mask
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.randomness import random_vectors
from graphquilt.kernels.top_k import Targets, TopK
from graphquilt.method import handles, tuning
from graphquilt.method.arcs import MOST_ARCS, Arcs, count_arcs_in
from graphquilt.method.model import Model

_ARCS_OF_A_HOUSEHOLD = 64
_ARCS_PER_TIE = 8
"""A larger group with more arcs for each of a node's ties to it has a place of its own, as a ring does."""
_PEOPLE_OF_A_HOUSEHOLD = 8
_SAMPLE_OF_THE_GRAPH = 4096


def silence(model: Model, nodes: I64, arcs: Arcs, lengths: I64, forgetting: Mask) -> None:
    """Put the `forgetting` nodes among their neighbours that are no echoes, and bring the echoes along.

    `lengths` says how many arcs each row has on a full night, or is zero where that is not known.
    """
    is_forgetting = np.pad(forgetting, (0, len(nodes) - arcs.nodes))
    groups = _components(arcs.bounds, arcs.heads, is_forgetting)
    rows = np.flatnonzero(forgetting).astype(np.int32)
    theirs = arcs.of_nodes(rows)
    people, reached = rows[theirs.tails()], groups[theirs.heads]
    owners = np.full(len(nodes), -1, np.int32)
    np.maximum.at(owners, reached, people)
    is_private = _are_dependent(groups, nodes, arcs, lengths, np.bincount(reached, minlength=len(nodes)))
    is_private[reached[owners[reached] != people]] = False
    is_echo = is_private[groups] & ~is_forgetting

    others = theirs.where(~is_echo[theirs.heads]).normalised(handles.damping(nodes))
    has_both = (others.counts() > 0) & (others.counts() < theirs.counts())
    model.set(rows[has_both], others.sums(model.table)[has_both])
    brought = np.flatnonzero(is_echo & np.isin(owners[groups], rows[has_both]))
    model.table[brought] = model.table[owners[groups[brought]]]


def scatter_stranded(
    model: Model, nodes: I64, arcs: Arcs, lengths: I64, forgetting: Mask, uprooted: Mask, seed: int
) -> None:
    """Put each component that has been cut off in a random direction, as a fresh run would.

    One that was apart before must stay where it is. So one of its nodes must be `forgetting` and still lie
    near the rest of the graph, or be `uprooted`. Many of those are a market that has lost a hub of its own.
    """
    groups = _components(arcs.bounds, arcs.heads, np.zeros(len(nodes), np.bool_))
    own = groups[: arcs.nodes]
    ties = np.bincount(own, arcs.counts() * forgetting, len(nodes)).astype(np.int64)
    is_apart = _are_dependent(groups, nodes, arcs, lengths, ties)
    is_cut_off = uprooted & (np.bincount(own, uprooted)[own] <= _PEOPLE_OF_A_HOUSEHOLD)
    if len(doubtful := np.flatnonzero(is_apart[own] & forgetting & ~is_cut_off).astype(np.int32)):
        is_tied = count_arcs_in(arcs.heads, len(nodes)) > 0
        rest = np.flatnonzero(~is_apart[groups] & is_tied & fixed_point.has_vector(model.table))
        codes = fixed_point.as_codes(model.table[rest[:: len(rest) // _SAMPLE_OF_THE_GRAPH + 1]])
        nearest = TopK(model.vectors(doubtful), 1)
        nearest.scan(Targets(codes, np.zeros(len(codes), np.float32), np.arange(len(codes))))
        is_cut_off[doubtful] = nearest.ranked()[1][:, 0] > tuning.NEAR_ENOUGH
    ties = np.bincount(own, arcs.counts() * is_cut_off, len(nodes)).astype(np.int64)
    rows = np.flatnonzero(_are_dependent(groups, nodes, arcs, lengths, ties)[groups]).astype(np.int32)
    model.set(rows, random_vectors(seed, nodes[groups[rows]]))


def _are_dependent(groups: I32, nodes: I64, arcs: Arcs, lengths: I64, ties: I64) -> Mask:
    """Whether each group is known to have no other neighbours, and is placed by its `ties`."""
    # A node whose length is not known has fewer arcs than the next grade begins with.
    by_grade = np.ceil(handles.degrees(nodes + 1)) - 1
    is_seen = np.pad(arcs.counts() > 0, (0, len(nodes) - arcs.nodes))
    leads_on = ~is_seen & (count_arcs_in(arcs.heads, len(nodes)) < np.where(lengths, lengths, by_grade))

    def sums(values: I64 | Mask | None) -> I64:
        return np.bincount(groups, values, len(nodes)).astype(np.int64)

    # A leaf gives its neighbour no place. But a hub's sample of arcs may miss those that do.
    counted = np.append(arcs.counts(), lengths[arcs.nodes :])
    of_leaves = sums((lengths == 1) * (1 + counted)) * (sums(handles.degrees(nodes) >= MOST_ARCS) == 0)
    is_slight = sums(counted) - of_leaves <= np.maximum(_ARCS_OF_A_HOUSEHOLD, _ARCS_PER_TIE * ties)
    is_the_graph = sums(None) > len(nodes) // 4
    return np.asarray((ties > 0) & (sums(leads_on) == 0) & is_slight & ~is_the_graph)


@inline
def _root(parents: I32, row: int) -> int:
    while parents[row] != row:
        parents[row] = parents[parents[row]]
        row = parents[row]
    return row


@kernel("i4[::1](i8[::1], i4[::1], b1[::1])")
def _components(bounds: I64, heads: I32, left_out: Mask) -> I32:
    """For each row, the first row of its component. One that is `left_out` is alone in its own."""
    parents = np.arange(len(left_out)).astype(np.int32)
    for tail in range(len(bounds) - 1):
        for head in heads[bounds[tail] : bounds[tail + 1]]:
            if not (left_out[tail] or left_out[head]):
                one, other = _root(parents, tail), _root(parents, head)
                parents[max(one, other)] = min(one, other)
    for row in range(len(parents)):
        parents[row] = parents[parents[row]]
    return parents
