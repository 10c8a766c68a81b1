"""Finding a stretch of time in which something has befallen nearly every row, wherever that begins."""

import math
from collections.abc import Iterator
from typing import Final, NamedTuple

import numpy as np

from graphquilt.checks.counts import Counts, combined, count_distinct
from graphquilt.checks.findings import FEWEST_NODES
from graphquilt.kernels.columns import Mask

HOUR: Final = 3600
_SHORTEST: Final = HOUR // 3
"""A queue may drop or repeat a few minutes on any day."""
_HITS_FOR_EACH_MISS: Final = 9
_ODDS: Final = 10_000
"""Against finding a stretch anywhere in a sample by chance."""
_MOST_TRIED: Final = 4


class Stretch(NamedTuple):
    first: int
    last: int
    """The times of its first and last sampled rows."""
    events: int
    share: float
    """Of those rows, the hits."""


def stretches(keys: Counts, is_hit: Mask, least_chance: float) -> Iterator[Stretch]:
    """Those with several nodes, and more hits than chance gives. One source's rows at one time count once."""
    if np.count_nonzero(is_hit) < FEWEST_NODES:
        return
    times, moments = np.unique(keys.times, return_inverse=True)
    _, events, sizes = np.unique(combined(moments, keys.sources), return_inverse=True, return_counts=True)
    weights = 1 / sizes[events]
    scores = np.bincount(moments, weights * np.where(is_hit, 1, -_HITS_FOR_EACH_MISS))
    # A few stores may be all that one end has.
    ends = [end for end in (keys.sources, keys.targets) if count_distinct(end) >= FEWEST_NODES]
    for _ in range(_MOST_TRIED if ends else 0):
        running = np.append(0, scores.cumsum())
        stop = int((running - np.minimum.accumulate(running)).argmax())
        start = int(running[: stop + 1].argmin())
        if (score := running[stop] - running[start]) < FEWEST_NODES - 0.5:
            return
        scores[start:stop] = -len(moments) / (stop - start)
        is_in = (moments >= start) & (moments < stop)
        chance = max(weights[is_hit & ~is_in].sum() / max(weights[~is_in].sum(), 1), least_chance)
        is_by_the_hour = not (times % HOUR).any()
        if (
            -score * math.log(chance) > math.log(_ODDS * len(times))
            and (is_by_the_hour or times[stop - 1] - times[start] >= _SHORTEST)
            and all(count_distinct(end[is_in & is_hit]) >= FEWEST_NODES for end in ends)
        ):
            share = round(float(is_hit[is_in].mean()), 4)
            yield Stretch(int(times[start]), int(times[stop - 1]), round(weights[is_in].sum()), share)
