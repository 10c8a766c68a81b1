"""Deriving from a holder's raw arcs what tonight trains on."""

import numpy as np

from graphquilt.dataflow import Task
from graphquilt.kernels.columns import F32, I32, I64, Mask
from graphquilt.kernels.randomness import derive
from graphquilt.method import handles
from graphquilt.method.arcs import Arcs, neighbourhoods
from graphquilt.method.recency import SECONDS, UNDATED
from graphquilt.method.weights import Tempering
from graphquilt.pipeline.held import Flag, HeldNodes, RawArcs
from graphquilt.pipeline.index.labels import Labels


def weighed(task: Task, nodes: HeldNodes, raw: RawArcs, labels: Labels) -> Arcs:
    """The raw arcs with their final weights, which are zero for those that are held out."""
    weights = final_weights(task, labels, raw.kinds, raw.logarithms)
    weights[raw.below(max(labels.reserve.sampled, labels.reserve.unseen))] = 0
    if not task.spec.continues:
        weights[hidden_newest(task, nodes, raw, labels)] = 0
    return Arcs(raw.bounds, raw.heads, weights)


def trainable_arcs(task: Task, nodes: HeldNodes, raw: RawArcs, labels: Labels, wanted: Mask) -> Arcs:
    """For the `wanted` rows, one arc for each pair that is not held out. A hub gets only a sample."""
    arcs = weighed(task, nodes, raw, labels)
    shares = wanted.astype(np.float32)
    giants = nodes.tails.has(Flag.GIANT) & wanted
    sliced, tails = raw.leaving(giants)
    counts = np.bincount(tails, raw.repeats[sliced] * (arcs.weights[sliced] > 0), len(shares))
    shares[giants] = counts[giants] / handles.degrees(nodes.own[giants])
    seed = derive(task.spec.settings.seed, "hubs")
    return neighbourhoods(arcs, raw.kinds, raw.repeats, nodes.handles, shares, seed)


def final_weights(task: Task, labels: Labels, kinds: I32, logarithms: I32) -> F32:
    """The weights tempered, unless the settings say otherwise, and then times their relations' factors."""
    settings = task.spec.settings
    names = labels.relations_with_edges
    if not names:
        return np.empty(0, np.float32)
    sums = [labels.relations[name] for name in names]
    tempering = Tempering.chosen(settings, sums)
    weights = tempering.apply(kinds >> 1, logarithms)
    if not settings.relation_weights:
        return weights
    factors = np.array([settings.relation_weights.get(name, 1.0) for name in names])
    limits = np.finfo(np.float32)
    return np.asarray((weights * factors.take(kinds >> 1)).clip(limits.tiny, limits.max), np.float32)


def hidden_newest(task: Task, nodes: HeldNodes, raw: RawArcs, labels: Labels) -> I64:
    """The positions of the drawn nodes' newest arcs that no night trains on, up to and including tonight.

    Those of a drawn target are among them, since one may be the reverse of a test edge.
    """
    period = labels.period
    if not period.cutoff:
        return np.empty(0, np.int64)
    since = period.now - SECONDS[period.cutoff]
    arcs = raw.below(labels.reserve.unseen) if task.spec.continues else np.flatnonzero(raw.times > since)
    arcs = arcs[period.believed(raw.times[arcs]) > max(since, UNDATED)]
    tails = nodes.flagged.take(raw.tails_of(arcs))
    heads = nodes.flagged.take(raw.heads[arcs])
    is_asked = tails.has(Flag.DRAWN) | heads.has(Flag.DRAWN)
    return np.asarray(arcs[is_asked & tails.has(Flag.ESTABLISHED) & heads.has(Flag.ESTABLISHED)])
