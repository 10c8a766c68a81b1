"""Keeping a small sample of edges out of training, so that a run can score itself on them.

Each pair of nodes has a *ticket*: a hash of their two keys, which is the same on every night and with every
seed. Edges whose ticket is under a threshold are *sampled*. So repeated edges, the reverse edge and other
relations between the same two nodes are sampled together, and none can give away another.

A sampled edge is *held out* if both its ends also have an edge that was not sampled, and is trained on
otherwise. So no node loses all of its edges, and nothing depends on the order of the input.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from graphquilt.dataflow import Shuffle
from graphquilt.dataflow.tasks import RunSpec
from graphquilt.kernels.columns import I32, I64, Columns, Mask
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import take
from graphquilt.kernels.randomness import mix
from graphquilt.method import handles
from graphquilt.pipeline.common import locate

_TICKETS = 1 << 63


def threshold(spec: RunSpec) -> int:
    """Pairs with a lower ticket are sampled. As a graph grows, its sample is a part of the earlier one."""
    share = min(spec.settings.holdout_share, spec.settings.holdout_edges / max(spec.snapshot.edge_rows, 1))
    return int(share * _TICKETS)


class EdgeSample(Columns):
    """The sampled edges of one split."""

    edge_rows: I32
    tickets: I64


def sample_edges(spec: RunSpec, hashes: I64) -> EdgeSample:
    """hashes[:, i] are those of the keys at the two ends of edge i."""
    tickets = _tickets(*hashes)
    rows = np.flatnonzero(tickets < threshold(spec)).astype(np.int32)
    return EdgeSample(rows, tickets.take(rows))


@kernel("i8[::1](i8[::1], i8[::1])")
def _tickets(ones: I64, others: I64) -> I64:
    tickets = np.empty(len(ones), np.int64)
    for edge in range(len(ones)):
        tickets[edge] = mix(min(ones[edge], others[edge]), max(ones[edge], others[edge]))
    return tickets


def spared_edges(degrees: I64, sampled_degrees: I64) -> I64:
    """How many edges each node can spare: its sampled ones, unless it has no others."""
    return np.where(sampled_degrees < degrees, sampled_degrees, 0)


class SampledEdges(Columns):
    """Distinct sampled edges, in order of ticket. Their ends are node numbers."""

    tickets: I64
    sources: I64
    relations: I32
    targets: I64
    held_out: Mask
    repeats: I64
    """How many rows of the input each stands for."""

    def merged(self) -> "SampledEdges":
        """The same edges, with the rows that are equal made one."""
        identities = np.stack([self.tickets, self.sources, self.relations, self.targets], axis=1)
        _, firsts, places = np.unique(identities, axis=0, return_index=True, return_inverse=True)
        repeats = np.bincount(places, self.repeats, len(firsts)).astype(np.int64)
        return replace(self.take(firsts), repeats=repeats)


class KnownTargets(Columns):
    """Edges that training sees, of the nodes that may be asked to rank. Their ends are node numbers."""

    sources: I64
    relations: I32
    targets: I64


class SplitHoldout(NamedTuple):
    trained: Mask
    """For each of the split's edges."""
    sampled: SampledEdges
    known: Shuffle[KnownTargets]
    """Each goes to the scorer that ranks its target, so even a hub's are spread over the fleet."""


def hold_out(
    sample: EdgeSample, sources: I32, relations: I32, targets: I32, nodes: I64, can_spare: Mask, scorers: int
) -> SplitHoldout:
    """Decide on one split's sample. The edges' ends are rows of `nodes`, which are handles."""
    rows, source_spares, target_spares = sample.edge_rows, take(can_spare, sources), take(can_spare, targets)
    held_out, trained = source_spares[rows] & target_spares[rows], np.ones(len(sources), np.bool_)
    trained[rows[held_out]] = False
    ends = handles.numbers(nodes[sources[rows]]), relations[rows], handles.numbers(nodes[targets[rows]])
    sampled = SampledEdges(sample.tickets, *ends, held_out, np.ones(len(rows), np.int64)).merged()

    # Between two nodes of one type, an edge is known from either end.
    forward, backward = np.flatnonzero(source_spares & trained), np.flatnonzero(target_spares & trained)
    backward = backward[handles.types(nodes[sources[backward]]) == handles.types(nodes[targets[backward]])]
    known = KnownTargets(
        sources=handles.numbers(nodes[np.concatenate([sources[forward], targets[backward]])]),
        relations=np.concatenate([relations[forward], relations[backward]]),
        targets=handles.numbers(nodes[np.concatenate([targets[forward], sources[backward]])]),
    )
    return SplitHoldout(trained, sampled, Shuffle.by(known, locate(known.targets, scorers)[0], scorers))
