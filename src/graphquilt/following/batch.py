"""Gathering the rows of one step, and the record from which that step can be taken again."""

import json
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from pydantic import ConfigDict, Field

from graphquilt.dataflow.transport import Shuffle, pack_sections, unpack_sections
from graphquilt.errors import BadInputError
from graphquilt.following.copies import span_of
from graphquilt.following.known_rows import Piece, Readable
from graphquilt.inputs.erased import Erased
from graphquilt.inputs.roster import FileKey, Seen
from graphquilt.inputs.rows import CheckedRows
from graphquilt.inputs.schema import ENDS
from graphquilt.kernels.columns import I32, I64, Mask
from graphquilt.kernels.grouping import take
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.randomness import derive, hashes
from graphquilt.method.recency import UNDATED
from graphquilt.method.spring import Rows
from graphquilt.method.weights import lifted, logarithms
from graphquilt.pipeline.index.labels import MOST_RELATIONS, MOST_TYPES, check_count
from graphquilt.pipeline.index.stray_times import Milestones
from graphquilt.published.format import NodeType
from graphquilt.published.scan import are_erased
from graphquilt.runs.records import Step
from graphquilt.runs.steps import facts_of
from graphquilt.settings import Frozen, InputColumn
from graphquilt.storage.blobs import BlobRef, Blobs

_KEYS, _ROWS, _FIRST_PIECE = range(3)


class Facts(Frozen):
    """What a step records."""

    model_config = ConfigDict(ser_json_inf_nan="constants", allow_inf_nan=True)

    files: list[Seen]
    """Those that it has finished with."""
    pieces: list[Piece]
    types: list[NodeType]
    relations: list[str]
    """The night's come first in both."""
    data: BlobRef
    """Its sections are the keys, the rows that were not set aside, each piece's hashes, and our other fields.

    It is closed to readers. A step's own blob is open, and so has only this.
    """
    skipped: list[tuple[FileKey, int]] = Field(default_factory=list)
    """How many bad rows each file had, if any."""
    shared: list[tuple[FileKey, int]] = Field(default_factory=list)
    """Of the repeats that it counted, how many each file has."""
    marks: Milestones | None = None
    """Of the night's rows, and of all the steps' up to this one."""

    @classmethod
    def of_steps(cls, blobs: Blobs, steps: Sequence[Step]) -> list["Facts"]:
        opened = list(map(json.loads, facts_of(blobs, steps)))
        refs = {at: BlobRef(*each["data"]) for at, each in enumerate(opened) if "pieces" not in each}
        for at, rest in zip(
            refs, blobs.read_sections([(ref, ref.count - 1) for ref in refs.values()]), strict=True
        ):
            opened[at] |= json.loads(bytes(rest))
        return list(map(cls.model_validate, opened))

    def for_readers(self) -> bytes:
        return self.model_dump_json(include={"data"}).encode()

    def read(self, blobs: Blobs) -> tuple[Keys, Rows]:
        keys, rows = blobs.read_sections([(self.data, _KEYS), (self.data, _ROWS)])
        return unpack_sections(Keys, [keys]).rows.with_hashes(), unpack_sections(Rows, [rows]).rows

    def readable(self, blobs: Blobs, erased: Erased) -> list[Readable]:
        """Less the rows of the nodes that have been `erased` since."""

        def read(section: int) -> I64:
            return np.frombuffer(blobs.read_sections([(self.data, section)])[0], np.int64)

        def read_staying(section: int) -> I64:
            return (found := read(section))[~np.isin(found, gone)]

        if not erased:
            return [(piece, partial(read, at)) for at, piece in enumerate(self.pieces, _FIRST_PIECE)]
        keys, rows = self.read(blobs)
        is_erased = are_erased(blobs, erased, dict(enumerate(self.types)), keys)
        rows = rows.where(is_erased[rows.sources] | is_erased[rows.targets])
        gone = _row_hashes(keys.hashes([kind.name for kind in self.types]), rows, self.relations)
        return [
            (piece._replace(rows=len(read_staying(at))), partial(read_staying, at))
            for at, piece in enumerate(self.pieces, _FIRST_PIECE)
        ]


class _Read(NamedTuple):
    file: FileKey
    keys: Keys
    """Every source, and then every target."""
    rows: Rows


class Batch:
    """The new rows of some files. It adds to the `types` and the `relations`."""

    def __init__(self, types: dict[str, bool], relations: list[str], factors: Mapping[str, float]) -> None:
        self.types, self.relations, self._factors = dict(types), list(relations), factors
        self.files: list[Seen] = []
        self.skipped: dict[FileKey, int] = {}
        self.shared = Counter[FileKey]()
        self.read: list[_Read] = []
        self._pieces: list[tuple[Piece, I64]] = []
        self.rows = self.copies = 0

    @property
    def strings(self) -> set[str]:
        return {name for name, is_text in self.types.items() if is_text}

    @property
    def pieces(self) -> list[Piece]:
        return [piece for piece, _ in self._pieces]

    def hashes_and_times(self, checked: CheckedRows) -> I64:
        """Of the useful ones among these rows."""
        _, rows, whole, kept = self._parsed(checked, dict(self.types), list(self.relations))
        return np.stack([whole[kept], rows.times[kept]])

    def add(self, file: FileKey, checked: CheckedRows, chosen: Mask) -> Readable:
        """Some of the useful rows, of which at least one is chosen."""
        types, relations = dict(self.types), list(self.relations)
        keys, rows, whole, kept = self._parsed(checked, types, relations)
        self.types, self.relations = types, relations
        rows, hashes = rows.take(kept[chosen]), np.sort(whole[kept[chosen]])
        self.read.append(_Read(file, keys, rows))
        self.rows += len(hashes)
        return self.note(Piece(file, span_of(rows.times), len(hashes)), hashes)

    def note(self, piece: Piece, hashes: I64) -> Readable:
        self._pieces.append((piece, hashes))
        self.copies += len(hashes) * piece.are_copies
        return piece, hashes.view

    def _parsed(
        self, checked: CheckedRows, types: dict[str, bool], relations: list[str]
    ) -> tuple[Keys, Rows, I64, I64]:
        """The last two are each row's hash, and which rows are useful."""
        columns, count = checked.columns, len(checked.columns["src"])
        keys = Keys.joined([_keys(checked, ids, label, types) for ids, label in ENDS["edges"].items()])
        names = columns["relation"].dictionary.to_pylist()
        relations += [name for name in sorted(names) if name not in relations and self._factors.get(name, 1)]
        check_count("types", len(types), MOST_TYPES)
        check_count("relations", len(relations), MOST_RELATIONS)
        codes = _codes(relations, columns["relation"])
        weights = np.asarray(columns["weight"]) if "weight" in columns else np.ones(count)
        times = np.asarray(columns["time"]).astype(np.int64) if "time" in columns else np.full(count, UNDATED)
        key_hashes, places = keys.hashes(list(types)), np.arange(2 * count, dtype=np.int32).reshape(2, -1)
        is_useful = (key_hashes[:count] != key_hashes[count:]) & (weights > 0) & (codes >= 0)
        logs = logarithms(*lifted(np.where(is_useful, weights, 1)))
        rows, kept = Rows(places[0], places[1], codes, logs, times), np.flatnonzero(is_useful)
        whole = _row_hashes(key_hashes, rows, relations)
        return keys, rows, whole, kept

    def joined(self) -> tuple[Keys, Rows, I32]:
        """The distinct keys, the rows in order of time, and the place in `read` of each."""
        keys = Keys.joined([each.keys for each in self.read])
        firsts, places = keys.distinct()
        starts = np.cumsum([0, *(len(each.keys) for each in self.read)])
        pieces = np.arange(len(self.read), dtype=np.int32).repeat(
            [len(each.rows.times) for each in self.read]
        )
        rows = Rows.concatenated([Rows.empty(), *(each.rows for each in self.read)])
        rows = replace(
            rows, sources=places[rows.sources + starts[pieces]], targets=places[rows.targets + starts[pieces]]
        )
        order = np.argsort(rows.times, kind="stable")
        return keys.take(firsts), rows.take(order), pieces[order]

    def recorded(
        self, blobs: Blobs, space: str, keys: Keys, rows: Rows, types: list[NodeType], marks: Milestones
    ) -> Facts:
        sections = [
            *pack_sections(Shuffle(keys.without_hashes(), np.array([0, len(keys)]))),
            *pack_sections(Shuffle(rows, np.array([0, len(rows.times)]))),
            *(hashes for _, hashes in self._pieces),
        ]
        facts = Facts.model_construct(
            files=self.files,
            pieces=self.pieces,
            types=types,
            relations=self.relations,
            marks=marks,
            skipped=list(self.skipped.items()),
            shared=list(self.shared.items()),
        )
        data = blobs.put_sections(space, [*sections, facts.model_dump_json(exclude={"data"}).encode()])
        return facts.model_copy(update={"data": data})


def _row_hashes(key_hashes: I64, rows: Rows, relations: Sequence[str]) -> I64:
    whole = np.array([derive(name) for name in relations] + [0], np.int64)[rows.relations]
    ends = take(key_hashes, rows.sources), take(key_hashes, rows.targets)
    for column in (*ends, rows.logarithms, rows.times):
        whole = hashes(0, whole ^ column)
    return np.asarray(whole)


def _keys(checked: CheckedRows, ids: InputColumn, label: InputColumn, types: dict[str, bool]) -> Keys:
    """Text whose ids all look like integers may be of a type whose ids are strings."""
    column, field = checked.columns[ids], checked.excerpt.binding[ids]
    names = sorted(checked.columns[label].dictionary.to_pylist())
    if field.is_text and any(types.get(name) for name in names):
        column = column.cast(pa.large_string())
    is_textual = not pa.types.is_integer(column.type)
    for name in names:
        if types.setdefault(name, is_textual) != is_textual:
            expected = "strings" if types[name] else "integers"
            raise BadInputError(
                f"{checked.excerpt.file.name}: column '{field.name}': the night's ids of the type {name!r} "
                f"are {expected}, and these are not"
            )
    return Keys.of(_codes(list(types), checked.columns[label]), column)


def _codes(names: Sequence[str], column: pa.DictionaryArray) -> I32:
    """-1 for a name that is not among them."""
    codes = {name: code for code, name in enumerate(names)}
    by_entry = np.array([codes.get(name, -1) for name in column.dictionary.to_pylist()], np.int32)
    return take(by_entry, np.asarray(column.indices))
