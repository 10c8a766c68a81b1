"""Dividing the rows of a graph's files into splits, each of which one task reads.

The outcome depends only on the files' row counts, so it is the same wherever the files are kept.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from graphquilt.inputs.files import Block

FILES_PER_SPLIT = 1000
"""Each file costs a request or two however few rows it has, so a split may hold only so many."""


class RowRange(NamedTuple):
    """`rows` consecutive rows of one file, which begin `skip` rows into its blocks `first:last`."""

    file: int
    first: int
    last: int
    skip: int
    rows: int


def split_rows(total_rows: int) -> int:
    """How many rows a split should have.

    A small graph gets small splits, so that it still keeps many cores busy. A huge graph gets large ones,
    because every shard reads a part of every split, and so pays for their number.
    """
    return 500_000 if total_rows < 50_000_000 else min(max(total_rows // 2048, 1_000_000), 4_000_000)


def divide(files: Sequence[Sequence[Block]], target: int) -> list[list[RowRange]]:
    """Make splits of about `target` rows. None has more than one and a half times as many."""
    splits: list[list[RowRange]] = []
    rows = 0
    for added in _smallest_ranges(files, target):
        overfull = rows + added.rows / 2 > target or rows + added.rows > 1.5 * target
        if not splits or overfull or len(splits[-1]) == FILES_PER_SPLIT:
            splits.append([])
            rows = 0
        split = splits[-1]
        if split and split[-1].file == added.file:
            split[-1] = split[-1]._replace(last=added.last, rows=split[-1].rows + added.rows)
        else:
            split.append(added)
        rows += added.rows
    return splits


def _smallest_ranges(files: Sequence[Sequence[Block]], target: int) -> Iterator[RowRange]:
    """Yield each block whole, or in equal slices if it is too large for one split."""
    for file, blocks in enumerate(files):
        for index, block in enumerate(blocks):
            slices = max((block.rows + target // 2) // target, 1) if block.rows else 0
            for at in range(slices):
                start = block.rows * at // slices
                stop = block.rows * (at + 1) // slices
                yield RowRange(file=file, first=index, last=index + 1, skip=start, rows=stop - start)
