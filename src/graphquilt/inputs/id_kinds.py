"""Deciding whether the ids in text, and in the names of folders, are integers or strings.

A type's ids are integers if nearly all the distinct ones are. The rest are then bad rows. Were they strings
instead, one `NULL` would become a hub and rename every node of its type, and `12.0` would not be `12`.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import Final, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.errors import BadInputError
from graphquilt.inputs import values
from graphquilt.settings import InputSettings

_RESIDUES: Final = 1021
_INTEGERS_FOR_EACH_WORD: Final = 10
_MOST_WORDS: Final = _RESIDUES // _INTEGERS_FOR_EACH_WORD
_NULL: Final = r"\\+N|[<(\[#]?(null|nil|none|nan|nat|n[/.]?a\.?|undefined|unknown|missing)[>)\]!]?|[-?.]*"
_ROUNDED: Final = r"-?\d(\.\d+e\+?|e\+)\d+|-?[1-9]\d*\.0*"
_GROUPED: Final = r"-?[1-9]\d{0,2}(([,.' ]|\xc2\xa0|\xe2\x80\xaf)\d{3})+"
_MANGLED: Final = rf"(?i)^\s*({_ROUNDED}|{_GROUPED})\s*$"
"""What a spreadsheet or a float makes of an integer. It may have lost digits, or be no integer after all."""
_NO_WORD: Final = rf"(?i)^\s*({_NULL}|-?inf(inity)?|\d+e\d+|\+\d+(\.0*)?)\s*$|{_MANGLED}"
"""These are no sign that the ids are strings."""


class Spellings(NamedTuple):
    """How some ids are written. Those of the parts of a table add up to the same, however it is cut."""

    residues: int = 0
    """Bit r is set if an integer leaves the remainder r, so this counts the first few hundred distinct ones.

    A mangled one counts as 0.
    """
    words: frozenset[bytes] | None = frozenset()
    """The ids that are no integers, such as `guest` and `007`. It is None if there are too many to matter."""
    odd: bytes | None = None
    """An example of a null, or of a number that is not written in the ordinary way."""

    @classmethod
    def of(cls, ids: pa.ChunkedArray) -> "Spellings":
        """`ids` are bytes."""
        ids = ids.drop_null()
        if (integers := ordinary_integers(ids)) is not None:
            return cls(_residues(integers))
        ids = pa.chunked_array([ids.unique()])
        integers = values.integers_in(values.utf8_or_null(ids), padded=False)
        others = ids.filter(integers.is_null())
        words = others.filter(pc.invert(pc.match_substring_regex(others, _NO_WORD)))
        if len(words) > _MOST_WORDS:
            return cls(words=None)
        is_ordinary = pc.equal(integers.cast(pa.large_string()).cast(ids.type), ids).fill_null(False)
        odd = pc.min(ids.filter(pc.invert(pc.or_(is_ordinary, pc.is_in(ids, words))))).as_py()
        has_mangled = bool(pc.any(pc.match_substring_regex(others, _MANGLED)).as_py())
        return cls(_residues(integers.drop_null()) | has_mangled, frozenset(words.to_pylist()), odd)

    def joined(self, other: "Spellings") -> "Spellings":
        if self.words is None or other.words is None or len(self.words | other.words) > _MOST_WORDS:
            return Spellings(words=None)
        odd = other.odd if self.odd is None else self.odd
        return Spellings(self.residues | other.residues, self.words | other.words, odd)

    @property
    def are_integers(self) -> bool:
        if self.words is None or not self.residues:
            return self == Spellings()
        return len(self.words) * _INTEGERS_FOR_EACH_WORD <= self.residues.bit_count()


def ordinary_integers(ids: pa.ChunkedArray) -> pa.ChunkedArray | None:
    """Their values, if all are written as a program would print them."""
    try:
        written = ids.cast(pa.large_string())
        integers = written.cast(pa.int64())
    except pa.ArrowInvalid:
        return None
    return integers if integers.cast(pa.large_string()).equals(written) else None


def _residues(integers: pa.ChunkedArray) -> int:
    is_met = np.zeros(_RESIDUES, bool)
    is_met[integers.to_numpy() % _RESIDUES] = True
    return int.from_bytes(np.packbits(is_met, bitorder="little").tobytes(), "little")


def add_block(found: dict[str, Spellings], ids: pa.ChunkedArray, types: pa.ChunkedArray | None) -> None:
    """Note how the ids of each type are written. Without a column of types, they go under ""."""
    groups = [("", ids)]
    if types is not None:
        lists = pa.table({"type": types, "id": ids}).filter(types.is_valid())
        lists = lists.group_by("type", use_threads=False).aggregate([("id", "list")])
        groups = [
            (name.decode(errors="replace"), pa.chunked_array([some.values]))
            for name, some in zip(lists["type"].to_pylist(), lists["id_list"], strict=True)
        ]
    for name, some in groups:
        if (earlier := found.get(name, Spellings())).words is not None:
            found[name] = earlier.joined(Spellings.of(some))


class TextIds(NamedTuple):
    """One column of ids in one file, whose kind is left to us."""

    file: str
    column: str
    settings: InputSettings
    by_type: Mapping[str, Spellings]


def are_integers(columns: Sequence[TextIds], string_types: Iterable[str] = ()) -> list[bool]:
    """For each column. `string_types` are known to have strings, from other columns.

    A column has one kind of id, and so has a type. So strings spread to the types that share a column.
    """
    by_type = defaultdict[str, Spellings](Spellings)
    for column in columns:
        for name, spellings in column.by_type.items():
            by_type[name] = by_type[name].joined(spellings)
    strings = {*string_types, *(name for name, spellings in by_type.items() if not spellings.are_integers)}
    sharing = {frozenset(column.by_type) for column in columns}
    while more := {name for types in sharing if types & strings for name in types} - strings:
        strings |= more
    for column in columns:
        for name, spellings in column.by_type.items():
            if name in strings and by_type[name].are_integers and spellings.odd is not None:
                raise _odd_among_strings(column, name, spellings.odd)
    return [strings.isdisjoint(column.by_type) for column in columns]


def _odd_among_strings(column: TextIds, type_name: str, odd: bytes) -> BadInputError:
    as_given = column.settings.advice(flag="--csv-ids string", key='csv_ids="string"')
    return BadInputError(
        f"{column.file}: column '{column.column}': {odd.decode(errors='replace')[:60]!r} is among integers, "
        f"but other ids make those of the type {type_name!r} strings, so it would be a node of its own. "
        f"Correct it, or if that is meant, say {as_given}"
    )
