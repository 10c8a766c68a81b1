"""The record of a snapshot, which divides the input's rows into *splits*. One task reads each split.

The division depends only on the files' names and row counts, so it is the same wherever the files are kept.
A file that comes or goes changes only the splits beside it, so most of tonight's splits are last night's.
"""

import operator
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise, takewhile
from typing import Any, NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray
from pydantic import Field, TypeAdapter

from graphquilt.inputs import schema
from graphquilt.inputs.deletions import Deleted
from graphquilt.inputs.erased import Pinned
from graphquilt.inputs.files import Block, InputFile, Page
from graphquilt.inputs.spans import Window
from graphquilt.settings import Frozen, InputSettings
from graphquilt.storage.blobs import BlobRef, Blobs

FILES_PER_SPLIT = 1000
"""Each file costs a request or two however few rows it has, so a split may hold only so many."""
ID_BYTES_PER_SPLIT = 192 << 20
"""With long ids a split has fewer rows, so that it fits in a task's memory."""


class Origin(NamedTuple):
    """Where one table came from."""

    location: str
    """As the user spelled it."""
    place: str
    """In its one spelling."""
    versions: list[int]


class Snapshot(Frozen):
    """A pinned input graph. The record stays small, because the list of files and splits is in a blob."""

    source: str
    fingerprint: str
    """A hash of the files' names, sizes and checksums, and of the settings for reading them."""
    fingerprint_in_0_2: str = ""
    """By this, a home of that version knows the input. It is empty if that could not have read it so."""
    content: str = ""
    """A hash of the files' bytes and of which are read as what, whatever the files are called."""
    place: str = ""
    """The `source` in its one spelling. This and `content` are empty in the records of version 0.3."""
    asked: str = ""
    """The `place`, without the version of any table whose latest was wanted."""
    edge_rows: int
    """This counts bad rows too. If rows are left out, that of a large graph is estimated from a sample."""
    node_rows: int
    splits: int
    listing: BlobRef
    """This blob has a section for each split, one that lists the files' blobs, and one of `Identity`s."""
    known_files: BlobRef | None = None
    """For the next snapshot: see `known`."""
    written: int = 0
    """When its newest file was last modified, in seconds since the epoch, or 0 if that is not known."""
    remarks: tuple[str, ...] = ()
    """What its user is told of how the ids were read."""
    origins: tuple[Origin, ...] = ()
    """By these a retry names its tables alike. There are none if they would make the record too large."""
    kept_strings: tuple[str, ...] | None = None
    """The types whose ids are strings because the current run had them so. Before version 0.5, None."""
    has_times: bool = False
    """Whether any edges have a time. Those of some files may still have none."""
    since: int | None = None
    until: int | None = None
    """No table keeps an edge with a time before the first, or from the second on. Both count from 1970."""
    where: str = ""
    """The tables' conditions."""
    reading: str = Field(default="", exclude_if=operator.not_)
    """A hash of how the tables were to be read, by which other flags are told from other files."""
    erased: str = ""
    """The digest of the list of erased nodes whose rows it leaves out."""
    erased_before: str = ""
    erased_list: BlobRef | None = None
    """These three are its excerpts' `Pinned`."""
    folders_erased: str = Field(default="", exclude_if=operator.not_)
    """The digest by which it left out folders. Unlike `erased_before`, it stays if the run has to queue."""
    unnamed_until: str | None = Field(default=None, exclude_if=lambda digest: digest is None)
    """If a file's name may have an erased node, the last digest under which none has."""

    @property
    def has_new_erasures(self) -> bool:
        return self.erased != self.erased_before

    @property
    def is_counted(self) -> bool:
        """Whether its splits' rows are counted and sampled. Without times, only erasures need that."""
        return self.has_times or bool(self.erased) or self.has_new_erasures


class Declared(Frozen):
    """What a table's description tells the checks, and the tasks that read it."""

    name: str = ""
    is_state: bool = False
    is_attribute: bool = False
    feed: str = ""
    keep: int = 0
    """In seconds, if it is declared."""
    is_closed: bool = False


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
    pages: dict[str, Page] = Field(default_factory=dict)
    """By column, one that starts shortly before the first row."""
    tested: tuple[schema.Field, ...] = Field((), exclude_if=operator.not_)
    """The columns of the settings' `where`, if that applies to this file."""
    types: str = Field("", exclude_if=operator.not_)
    """Those that a table's log declares for these and for an attribute, as `declared_types.packed`."""
    erased: Pinned | None = None

    def present_rows(self) -> NDArray[np.bool_]:
        """Which of the rows have not been deleted."""
        if not self.deleted:
            return np.ones(self.rows, bool)
        masks = [
            self.deleted[index].mask(block.rows) if index in self.deleted else np.zeros(block.rows, bool)
            for index, block in self.blocks.items()
        ]
        return ~np.concatenate(masks)[self.skip : self.skip + self.rows]


class Identity(NamedTuple):
    """Two splits with the same identity have the same rows, before any are erased."""

    digest: str
    """It is empty if a file has no checksum."""
    window: Window
    excerpts: tuple[int, ...] = ()
    """Only the snapshots of version 0.5 have any."""


IDENTITIES = TypeAdapter(list[Identity])


class Split(Frozen):
    excerpts: tuple[Excerpt, ...]
    """All are of one table."""
    of_its_table: int = 1
    """How many splits that has."""

    @property
    def identity(self) -> Identity:
        apart: dict[str, Any] = {"settings": {"since", "until"}, "file": {"extents"}, "erased": True}
        text = self.model_dump_json(exclude={"excerpts": {"__all__": apart}, "of_its_table": True})
        is_pinned = all(excerpt.file.checksum for excerpt in self.excerpts)
        digest = xxhash.xxh3_128_hexdigest(text.encode()) * is_pinned
        return Identity(digest, Window.of(self.excerpts[0].settings))


def listed_split(blobs: Blobs, snapshot: Snapshot, index: int) -> Split:
    [section] = blobs.read_sections([(snapshot.listing, index)])
    return Split.model_validate_json(bytes(section))


def read_identities(blobs: Blobs, snapshot: Snapshot) -> list[Identity]:
    """A snapshot that version 0.4 took has none."""
    listing = snapshot.listing
    sections = blobs.read_sections([(listing, at) for at in range(snapshot.splits + 1, listing.count)])
    return [identity for section in sections for identity in IDENTITIES.validate_json(bytes(section))]


class FileOutline(NamedTuple):
    """What `divide` needs to know of a file."""

    table: str
    name: str
    rows: Sequence[int]
    """Of each block."""
    id_bytes: float = 0
    """In each row."""


@dataclass(slots=True)
class RowRange:
    """What `divide` decides about an `Excerpt`."""

    file: int
    first_block: int
    last_block: int
    skip: int
    rows: int

    def among(self, blocks: Sequence[Block]) -> dict[int, Block]:
        """Those of its file's blocks that have its rows."""
        return {at: blocks[at] for at in range(self.first_block, self.last_block + 1) if blocks[at].rows}


def split_rows(total_rows: int) -> int:
    """How many rows a split should have.

    A small graph gets small splits, so that it still keeps many cores busy. A huge graph gets large ones,
    because every shard reads a part of every split, and so pays for their number. There are few sizes,
    since a graph that passes from one to the next is read again.
    """
    return 500_000 << sum(total_rows >= least for least in (50e6, 3e9, 6e9))


def divide(files: Sequence[FileOutline]) -> list[list[RowRange]]:
    """Make splits of about `split_rows`. None has more than one and a half times as many.

    The list of files is cut between two tables, or else where two neighbours share the fewest folders, with
    ties broken by a hash of their names. Each part is cut likewise, until it is small or is one file.
    """
    rows = [sum(file.rows) for file in files]
    usual = split_rows(sum(rows))
    targets = [max(min(usual, int(ID_BYTES_PER_SPLIT / max(file.id_bytes, 1))), 1) for file in files]
    loads = [0, *accumulate(count * usual // target for count, target in zip(rows, targets, strict=True))]
    bonds = [(0, 0), *(_bond(before, after) for before, after in pairwise(files))]

    def cut(first: int, stop: int) -> Iterator[list[RowRange]]:
        is_small = loads[stop] - loads[first] <= 1.5 * usual and stop - first <= FILES_PER_SPLIT
        if is_small:
            yield [
                RowRange(at, 0, len(files[at].rows) - 1, 0, rows[at]) for at in range(first, stop) if rows[at]
            ]
        elif stop - first == 1:
            yield from ([each] for each in _divide_file(first, files[first].rows, targets[first]))
        else:
            places = range(first + 1, stop)
            lopsided = [min(loads[at] - loads[first], loads[stop] - loads[at]) < usual / 2 for at in places]
            middle = min(places, key=lambda at: (lopsided[at - places.start], bonds[at]))
            yield from cut(first, middle)
            yield from cut(middle, stop)

    tables = [at for at in range(len(files)) if not bonds[at][0]]
    return [split for first, stop in pairwise([*tables, len(files)]) for split in cut(first, stop) if split]


def _bond(before: FileOutline, after: FileOutline) -> tuple[int, int]:
    """The name of the table's own folder has no part in this."""
    paths = ([file.table, *file.name.split("/")] for file in (before, after))
    shared = sum(takewhile(bool, map(operator.eq, *paths)))
    return shared, xxhash.xxh3_64_intdigest(after.name.partition("/")[2].encode())


def _divide_file(file: int, blocks: Iterable[int], target: int) -> list[RowRange]:
    """A block stays whole, or is cut into equal slices if it is too large for one split."""
    ranges: list[RowRange] = []
    for index, size in enumerate(blocks):
        slices = max((size + target // 2) // target, 1 if size else 0)
        for start, stop in pairwise(size * at // slices for at in range(slices + 1) if slices):
            rows = stop - start
            if ranges and ranges[-1].rows <= min(target - rows / 2, 1.5 * target - rows):
                ranges[-1].last_block = index
                ranges[-1].rows += rows
            else:
                ranges.append(RowRange(file, index, index, skip=start, rows=rows))
    return ranges
