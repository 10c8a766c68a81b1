"""Grouping the rows of files into splits. Only the files' row counts and sizes decide the outcome."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from graphquilt.inputs.files import Block

FILES_PER_SPLIT = 1000
"""A file costs a request or two, however few rows it has."""


class Run(NamedTuple):
    """`rows` rows of one file, after the first `skip` of its blocks `first:last`."""

    file: int
    first: int
    last: int
    skip: int
    rows: int


def split_rows(total_rows: int) -> int:
    """Smaller graphs get smaller splits, so that they too keep many cores busy.

    Huge ones get larger splits: every shard reads a part from each, and every worker a list of them all.
    """
    return 500_000 if total_rows < 50_000_000 else min(max(total_rows // 4096, 1_000_000), 4_000_000)


def group(files: Sequence[Sequence[Block]], target: int) -> list[list[Run]]:
    """Splits of about `target` rows, and never over one and a half times that."""
    splits: list[list[Run]] = []
    rows = 0
    for run in _indivisible_runs(files, target):
        overfull = rows + run.rows / 2 > target or rows + run.rows > 1.5 * target
        if not splits or overfull or len(splits[-1]) == FILES_PER_SPLIT:
            splits.append([])
            rows = 0
        split = splits[-1]
        if split and split[-1].file == run.file:
            split[-1] = split[-1]._replace(last=run.last, rows=split[-1].rows + run.rows)
        else:
            split.append(run)
        rows += run.rows
    return splits


def _indivisible_runs(files: Sequence[Sequence[Block]], target: int) -> Iterator[Run]:
    """Whole blocks, except those that are too large for a split."""
    for file, blocks in enumerate(files):
        for index, block in enumerate(blocks):
            slices = max((block.rows + target // 2) // target, 1) if block.rows else 0
            for at in range(slices):
                start, stop = block.rows * at // slices, block.rows * (at + 1) // slices
                yield Run(file, index, index + 1, start, stop - start)
