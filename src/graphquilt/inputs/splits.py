"""The record of a snapshot, which divides the input's rows into *splits*. One task reads each split.

The division depends only on the files' row counts, so it is the same wherever the files are kept.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray
from pydantic import Field

from graphquilt.inputs import schema
from graphquilt.inputs.deletions import Deleted
from graphquilt.inputs.files import Block, InputFile
from graphquilt.settings import Frozen, InputSettings
from graphquilt.storage.blobs import BlobRef

FILES_PER_SPLIT = 1000
"""Each file costs a request or two however few rows it has, so a split may hold only so many."""


class Snapshot(Frozen):
    """A pinned input graph. The record stays small, because the list of files and splits is in a blob."""

    source: str
    fingerprint: str
    """A hash of the files' names, sizes and checksums, and of the settings for reading them."""
    content: str = ""
    """A hash of the files' bytes and of which are read as what, whatever the files are called."""
    place: str = ""
    """The `source` in its one spelling. This and `content` are empty in the records of version 0.3."""
    asked: str = ""
    """The `place`, without the version of any table whose latest was wanted."""
    edge_rows: int
    """This counts bad rows too. With a window on time, that of a large graph is estimated from a sample."""
    node_rows: int
    splits: int
    listing: BlobRef
    """This blob has a section for each split, and a last one that lists the blobs which hold the files."""
    written: int = 0
    """When its newest file was last modified, in seconds since the epoch, or 0 if that is not known."""
    remarks: tuple[str, ...] = ()
    """What its user is told of how the ids were read."""
    has_times: bool = False
    """Whether any edges have a time. Those of some files may still have none."""
    since: int | None = None
    until: int | None = None
    """No table keeps an edge with a time before the first, or from the second on. Both count from 1970."""


class Declared(Frozen):
    """What a table's description tells the checks."""

    name: str = ""
    is_state: bool = False


class Excerpt(Frozen):
    """Consecutive rows of one file, with all that is needed to read them."""

    table: str
    settings: InputSettings
    file: InputFile
    binding: schema.Binding
    blocks: dict[int, Block]
    """By their positions in the file."""
    skip: int
    """How many rows at the start of the first block belong to an earlier split."""
    rows: int
    tail_bytes: int
    delimiter: str = ""
    header: tuple[str, ...] = ()
    """Only text has these two."""
    declared: Declared = Declared()
    deleted: dict[int, Deleted] = Field(default_factory=dict)
    """For those of the blocks that have such rows."""

    def present_rows(self) -> NDArray[np.bool_]:
        """Which of the rows have not been deleted."""
        if not self.deleted:
            return np.ones(self.rows, bool)
        masks = [
            self.deleted[index].mask(block.rows) if index in self.deleted else np.zeros(block.rows, bool)
            for index, block in self.blocks.items()
        ]
        return ~np.concatenate(masks)[self.skip : self.skip + self.rows]


class Split(Frozen):
    excerpts: tuple[Excerpt, ...]


@dataclass
class RowRange:
    """What `divide` decides about an `Excerpt`."""

    file: int
    blocks: dict[int, Block]
    skip: int
    rows: int


def split_rows(total_rows: int) -> int:
    """How many rows a split should have.

    A small graph gets small splits, so that it still keeps many cores busy. A huge graph gets large ones,
    because every shard reads a part of every split, and so pays for their number.
    """
    return 500_000 if total_rows < 50_000_000 else min(max(total_rows // 2048, 1_000_000), 4_000_000)


def divide(files: Sequence[Sequence[Block]]) -> list[list[RowRange]]:
    """Make splits of about `split_rows`. None has more than one and a half times as many."""
    target = split_rows(sum(block.rows for blocks in files for block in blocks))
    splits: list[list[RowRange]] = []
    rows = 0
    for added in _smallest_ranges(files, target):
        overfull = rows + added.rows / 2 > target or rows + added.rows > 1.5 * target
        if not splits or overfull or len(splits[-1]) == FILES_PER_SPLIT:
            splits.append([])
            rows = 0
        split = splits[-1]
        if split and split[-1].file == added.file:
            split[-1].blocks |= added.blocks
            split[-1].rows += added.rows
        else:
            split.append(added)
        rows += added.rows
    return splits


def _smallest_ranges(files: Sequence[Sequence[Block]], target: int) -> Iterator[RowRange]:
    """Yield each block that has rows, whole, or in equal slices if it is too large for one split."""
    for file, blocks in enumerate(files):
        for index, block in enumerate(blocks):
            slices = max((block.rows + target // 2) // target, 1)
            for start, stop in pairwise(block.rows * at // slices for at in range(slices + 1)):
                if start < stop:
                    yield RowRange(file, {index: block}, skip=start, rows=stop - start)
