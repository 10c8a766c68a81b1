"""Turning tonight's vectors back onto last night's, by one rigid rotation.

Nothing holds the space still during the stitch, and it turns by a few degrees. It turns the same way every
night, so within weeks no vector would be like its first.
"""

import numpy as np

from graphquilt.dataflow import Lookup, Task, step
from graphquilt.kernels import quantization
from graphquilt.kernels.linalg import row_dots, unit
from graphquilt.method import procrustes, tuning
from graphquilt.pipeline.common import Addresses, Embedding, Turn, by_number
from graphquilt.pipeline.returning import Returning


@step("publish", per="run")
def turn_back(
    task: Task, returning: Returning, addresses: Lookup[Addresses], finished: Lookup[Embedding]
) -> Turn:
    """Fit the rotation that brings a sample of the returning nodes nearest to where they were last night."""
    codes = by_number(finished, addresses, returning.numbers).codes
    is_sound = quantization.normalise(codes)  # Any other is for its owner to report.
    tonight = quantization.decode(codes[is_sound])
    last_night = quantization.decode(returning.codes[is_sound])
    weights = np.ones(len(tonight), np.float32)
    if task.spec.continues:  # A node that has moved says little of how the space has turned.
        weights /= np.square(
            1 - row_dots(unit(tonight), unit(last_night)) + np.float32(tuning.MOVE_OF_A_STILL_NODE)
        )
    return Turn(procrustes.fit(tonight, last_night, weights).rotation)
