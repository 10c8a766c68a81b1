"""The span of some rows' times, from which we know what a window does to them without reading them."""

import math
from collections.abc import Iterable
from typing import NamedTuple, Self

import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.settings import InputSettings


class Window(NamedTuple):
    """In seconds since the epoch, as are spans."""

    since: float | None = None
    until: float | None = None

    @classmethod
    def of(cls, settings: InputSettings) -> Self:
        return cls(*(bound.timestamp() if bound else None for bound in (settings.since, settings.until)))

    @property
    def bounds(self) -> tuple[float, float]:
        return -math.inf if self.since is None else self.since, math.inf if self.until is None else self.until


class Span(NamedTuple):
    earliest: float
    latest: float

    @classmethod
    def of(cls, seconds: pa.ChunkedArray) -> Self | None:
        found = pc.min_max(seconds).as_py()
        return None if found["min"] is None else cls(found["min"], found["max"])

    @classmethod
    def around(cls, spans: Iterable[Self | None]) -> Self | None:
        ends = [end for span in spans if span for end in span]
        return cls(min(ends), max(ends)) if ends else None

    def is_cut_alike(self, one: Window, other: Window) -> bool:
        """Whether both windows surely keep the same rows."""
        return all(
            ours == theirs or max(ours, theirs) <= self.earliest or min(ours, theirs) > self.latest
            for ours, theirs in zip(one.bounds, other.bounds, strict=True)
        )

    def is_inside(self, window: Window) -> bool:
        return self.is_cut_alike(window, Window())

    def is_outside(self, window: Window) -> bool:
        since, until = window.bounds
        return self.latest < since or self.earliest >= until


class Survey(NamedTuple):
    """What has been seen of the times in those blocks of a file that have no span."""

    span: Span | None = None
    untimed: int = 0
    """How many rows had no time that can be read."""
    is_complete: bool = False

    def including(self, seconds: pa.ChunkedArray, malformed: int = 0) -> "Survey":
        span = Span.around([self.span, Span.of(seconds)])
        return self._replace(span=span, untimed=self.untimed + seconds.null_count + malformed)
