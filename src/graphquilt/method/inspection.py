"""The last part of the gate, which judges the vectors exactly as they are published.

A *probe* is an arc. Its tail should be nearer to its head than a *fellow* is, which is the tail of another
probe from the same partition. If the partition's vectors are noise, or have been shuffled, that is so only by
chance. If they have been rotated together, it is so by chance for the arcs that leave the partition, which
are therefore scored on their own too.
"""

import numpy as np

from graphquilt.kernels import quantization
from graphquilt.kernels.columns import F64, I32, I64, U8, Mask
from graphquilt.kernels.grouping import group
from graphquilt.kernels.linalg import row_dots, unit
from graphquilt.method import tuning
from graphquilt.method.gate import FEWEST_PROBES, margins


def tally(
    tails: I64, owners: I32, leaves: Mask, tail_codes: U8, head_codes: U8, partitions: int
) -> tuple[I64, I64]:
    """How many probes there were, and how many missed, for each partition's inner and then leaving arcs.

    For each probe, this takes the handle and the partition of its tail, whether its head is in another
    partition, and the codes of the tail and of the head.
    """
    groups = 2 * owners + leaves
    fellows = _fellows(groups, 2 * partitions)
    of_tails = unit(quantization.decode(tail_codes), in_place=True)
    of_heads = unit(quantization.decode(head_codes), in_place=True)
    cosines = row_dots(of_tails, of_heads)
    to_beat = row_dots(of_tails[fellows], of_heads) + margins(tails, tuning.MARGIN_WHEN_PUBLISHED)
    misses = cosines <= to_beat.clip(max=tuning.NEAR_ENOUGH)
    fair = tails != tails[fellows]
    probes = np.bincount(groups[fair], minlength=2 * partitions)
    return probes, np.bincount(groups[fair & misses], minlength=2 * partitions)


def errors(probes: I64, misses: I64) -> F64:
    """Each partition's error, from the sums of the tallies. Chance scores about 1, or more.

    There is no second attempt, so a partition gets the benefit of one standard error.
    """
    tested = probes.clip(min=1)
    by_group = (2 * misses / tested - 1 / np.sqrt(tested)) * (probes >= FEWEST_PROBES)
    return np.asarray(by_group.reshape(-1, 2).max(axis=1))


def _fellows(groups: I32, count: int) -> I32:
    """For each probe, the one that is halfway round its group."""
    order, bounds = group(groups, count)
    firsts = bounds[groups[order]]
    sizes = np.diff(bounds)[groups[order]]
    fellows = np.empty_like(order)
    fellows[order] = order[firsts + (np.arange(len(order)) - firsts + sizes // 2) % sizes]
    return fellows
