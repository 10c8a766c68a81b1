"""The real pipeline, but for a last round of the stitch that always ends in noise."""

from graphquilt.kernels import quantization
from graphquilt.method import stitching
from graphquilt.pipeline.plan import CODE_VERSION, layout, plan
from support.damages import SPOILS

__all__ = ["CODE_VERSION", "layout", "plan"]

smoothed = stitching.smoothed
stitching.smoothed = lambda *given: quantization.encode(
    SPOILS["noise"](quantization.decode(smoothed(*given)))
)
