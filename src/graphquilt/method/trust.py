"""How far a run trusts popular neighbours, which it finds for itself.

In most graphs a best seller says little about its buyer, and so an arc to it is damped. But where every
community has best sellers of its own, they say as much as any product, and their vectors are the surer ones.

The mean cosine c across the arcs to heads of some degree tells which is so. Such a head is evidence of
strength c / (1 - c^2), as under a von Mises-Fisher distribution. If that falls clearly more slowly with the
degree than damping does, those heads get a *trust* above 1. It multiplies their weight, both as neighbours
and as negatives, so that cosines still need not encode popularity.
"""

import numpy as np

from graphquilt.kernels.columns import F32, F64, I64
from graphquilt.kernels.elementary import power
from graphquilt.method import handles, tuning

_GRADES_OF_A_BAND = 4
_FIRST_GRADE = int(np.searchsorted(handles.DEGREES, tuning.DEGREE_OF_A_FAIR_PROBE))
_MIDDLE_GRADES = np.arange(_FIRST_GRADE + 1, 48, _GRADES_OF_A_BAND)
"""Of each *band* of degrees. The first band is the yardstick for the others."""
_HIGHEST_COSINE = 0.99

USUAL: F32 = np.ones_like(handles.DEGREES)


def by_band(tails: I64, heads: I64, cosines: F32) -> tuple[I64, F64]:
    """How many of the arcs between these handles lead to each band, and the sum of their cosines."""
    grades = handles.grades(heads)
    fair = np.minimum(handles.grades(tails), grades) >= _FIRST_GRADE
    bands = np.minimum((grades[fair] - _FIRST_GRADE) // _GRADES_OF_A_BAND, len(_MIDDLE_GRADES) - 1)
    sums = np.bincount(bands, cosines[fair], len(_MIDDLE_GRADES)).astype(np.float64)
    return np.bincount(bands, minlength=len(sums)), sums


def by_grade(probes: I64, sums: F64) -> F32:
    """The trust in the nodes of each grade, from the whole graph's totals of `by_band`."""
    known = probes >= tuning.FEWEST_PROBES_OF_A_BAND
    if not known[0] or sums[0] <= 0:
        return USUAL
    cosines = (known * sums / probes.clip(min=1)).clip(0, _HIGHEST_COSINE)
    strengths = cosines / (1 - cosines * cosines)
    degrees = handles.DEGREES[_MIDDLE_GRADES] / handles.DEGREES[_MIDDLE_GRADES[0]]
    excess = strengths / strengths[0] / power(degrees, tuning.SLOWEST_USUAL_FALL_OF_EVIDENCE)
    undamped = power(degrees, -tuning.DAMPING_EXPONENT)
    trusts = np.minimum(power(excess.clip(min=1), tuning.TRUST_EXPONENT), undamped)
    # A moving average joins the bands' middles by straight lines.
    steps = np.repeat(np.append(trusts, np.ones(len(trusts))), _GRADES_OF_A_BAND)
    steps = np.append(np.ones(_MIDDLE_GRADES[0]), steps)
    lines = sum(steps[shift : shift + len(USUAL)] for shift in range(_GRADES_OF_A_BAND))
    return np.asarray(lines / _GRADES_OF_A_BAND, np.float32)
