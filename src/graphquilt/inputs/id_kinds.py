"""Deciding whether the ids in text, and in the names of folders, are integers or strings.

A type's ids are integers if nearly all the distinct ones are. The rest are then bad rows. Were they strings
instead, one `NULL` would become a hub and rename every node of its type, and `12.0` would not be `12`.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import chain
from typing import Final, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.errors import BadInputError, brief
from graphquilt.inputs import values
from graphquilt.settings import InputSettings

_RESIDUES: Final = 1021
_INTEGERS_FOR_EACH_WORD: Final = 10
_MOST_WORDS: Final = _RESIDUES // _INTEGERS_FOR_EACH_WORD
_MOST_REMARKS: Final = 5
_NULL: Final = r"\\+N|[<(\[#]?(null|nil|none|nan|nat|n[/.]?a\.?|undefined|unknown|missing)[>)\]!]?|[-?.]*"
_ROUNDED: Final = r"-?\d(\.\d+e\+?|e\+)\d+|-?[1-9]\d*[.,]0*"
_GROUPED: Final = r"-?[1-9]\d{0,2}(([,.' ]|\xc2\xa0|\xe2\x80\xaf)\d{3})+"
_MANGLED: Final = rf"(?i)^\s*({_ROUNDED}|{_GROUPED})\s*$"
"""What a spreadsheet or a float makes of an integer. It may have lost digits, or be no integer after all."""
_NO_WORD: Final = rf"(?i)^\s*({_NULL}|-?inf(inity)?|\d+e\d+|\+\d+(\.0*)?)\s*$|{_MANGLED}"
"""These are no sign that the ids are strings."""
_RESPELLED: Final = r"^\s*-?(\d+(\.0*)?|\d\.\d+[eE]\+?\d+)\s*$"


class Forms(NamedTuple):
    """A rough count of rows by the form of their ids. It is cheap enough to keep for strings too."""

    digits: int = 0
    floats: int = 0
    others: int = 0
    a_float: bytes | None = None
    """An example, such as `12.0`. An integer with spaces around it counts as one too."""

    @classmethod
    def of(cls, ids: pa.ChunkedArray) -> "Forms":
        text = pc.cast(ids, options=pc.CastOptions(pa.large_string(), allow_invalid_utf8=True))
        is_plain = pc.ascii_is_decimal(pc.ascii_trim(text, "-"))
        digits = pc.sum(is_plain, min_count=0).as_py()
        is_numeral = pc.equal(pc.binary_length(pc.ascii_ltrim(text, "0123456789+-.eE \t")), 0)
        floats = ids.filter(pc.and_not(is_numeral, is_plain))  # The pattern is too slow for every row.
        floats = floats.filter(pc.match_substring_regex(floats, _RESPELLED))
        return cls(
            digits, len(floats), len(ids) - digits - len(floats), floats[0].as_py() if floats else None
        )

    def joined(self, other: "Forms") -> "Forms":
        counts = (self.digits + other.digits, self.floats + other.floats, self.others + other.others)
        return Forms(*counts, self.a_float or other.a_float)


class Spellings(NamedTuple):
    """How some ids are written. Those of the parts of a table add up to the same, however it is cut."""

    forms: Forms = Forms()
    residues: int = 0
    """Bit r is set if an integer leaves the remainder r, so this counts the first few hundred distinct ones.

    A mangled one counts as 0.
    """
    words: frozenset[bytes] | None = frozenset()
    """The ids that are no integers, such as `guest` and `007`. It is None if there are too many to matter."""
    a_word: bytes | None = None
    odd: bytes | None = None
    """An example of a null, or of a number that is not written in the ordinary way."""

    @classmethod
    def of(cls, ids: pa.ChunkedArray) -> "Spellings":
        """`ids` are bytes."""
        ids = ids.drop_null()
        if (integers := ordinary_integers(ids)) is not None:
            return cls(Forms(digits=len(ids)), _residues(integers))
        forms = Forms.of(ids)
        ids = pa.chunked_array([ids.unique()])
        integers = values.integers_in(values.utf8_or_null(ids), padded=False)
        others = ids.filter(integers.is_null())
        words = others.filter(pc.invert(pc.match_substring_regex(others, _NO_WORD)))
        a_word = words[0].as_py() if words else None
        if len(words) > _MOST_WORDS:
            return cls(forms, words=None, a_word=a_word)
        is_ordinary = pc.equal(integers.cast(pa.large_string()).cast(ids.type), ids).fill_null(False)
        odd = pc.min(ids.filter(pc.invert(pc.or_(is_ordinary, pc.is_in(ids, words))))).as_py()
        has_mangled = bool(pc.any(pc.match_substring_regex(others, _MANGLED)).as_py())
        return cls(
            forms, _residues(integers.drop_null()) | has_mangled, frozenset(words.to_pylist()), a_word, odd
        )

    def joined(self, other: "Spellings") -> "Spellings":
        forms = self.forms.joined(other.forms)
        a_word = self.a_word or other.a_word
        if self.words is None or other.words is None or len(self.words | other.words) > _MOST_WORDS:
            return Spellings(forms, words=None, a_word=a_word)
        odd = other.odd if self.odd is None else self.odd
        return Spellings(forms, self.residues | other.residues, self.words | other.words, a_word, odd)

    @property
    def are_integers(self) -> bool:
        if self.words is None or not self.residues:
            return self == Spellings()
        return len(self.words) * _INTEGERS_FOR_EACH_WORD <= self.residues.bit_count()

    @property
    def are_mostly_integers(self) -> bool:
        """By the distinct ids or by the rows."""
        if self.words is not None and len(self.words) < self.residues.bit_count():
            return True
        return self.forms.digits + self.forms.floats >= max(self.forms.others, 1)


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
        earlier = found.get(name, Spellings())
        is_settled = earlier.words is None
        found[name] = earlier.joined(
            Spellings(Forms.of(some.drop_null())) if is_settled else Spellings.of(some)
        )


class TextIds(NamedTuple):
    """One column of ids in one file, whose kind is left to us."""

    file: str
    column: str
    settings: InputSettings
    by_type: Mapping[str, Spellings]


class Kinds(NamedTuple):
    are_integers: list[bool]
    """For each column."""
    remarks: list[str]
    """Why a type has strings, for each that has mostly integers."""


def decide(columns: Sequence[TextIds], string_types: Iterable[str] = ()) -> Kinds:
    """`string_types` are known to have strings, from other columns.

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
    surprising = {name for name, each in by_type.items() if name in strings and each.are_mostly_integers}
    for column in columns:
        for name in filter(surprising.__contains__, column.by_type):
            whole, part = by_type[name], column.by_type[name]
            odd = part.odd if whole.are_integers else part.forms.a_float if whole.forms.digits else None
            if odd is not None:
                raise _odd_among_strings(column, name, odd)
    remarks = [_why_strings(name, columns) for name in sorted(surprising)[:_MOST_REMARKS]]
    return Kinds([strings.isdisjoint(column.by_type) for column in columns], remarks)


def _why_strings(type_name: str, columns: Sequence[TextIds]) -> str:
    own = [column for column in columns if type_name in column.by_type]
    words = chain(
        ((column, column.by_type[type_name].a_word) for column in own),
        ((column, each.a_word) for column in own for each in column.by_type.values()),
    )
    causes = (f"{_where(column, word)} is among them" for column, word in words if word)
    cause = next(causes, "another column or the current run has them so")
    integers = own[0].settings.advice(flag="--csv-ids int", key='csv_ids="int"')
    return brief(
        f"the ids of the type {type_name!r} are read as strings, though most are integers: {cause}. "
        f"If that is meant, say {_as_given(own[0])}; if not, {integers}"
    )


def _odd_among_strings(column: TextIds, type_name: str, odd: bytes) -> BadInputError:
    return BadInputError(
        f"{_where(column, odd)} is among integers, but other ids make those of the type {type_name!r} "
        f"strings, so it would be a node of its own. Correct it, or if that is meant, say {_as_given(column)}"
    )


def _where(column: TextIds, value: bytes) -> str:
    return f"{column.file}: column '{column.column}': {value.decode(errors='replace')[:60]!r}"


def _as_given(column: TextIds) -> str:
    return column.settings.advice(flag="--csv-ids string", key='csv_ids="string"')
