"""The one rule by which a filter is obeyed or refused, whoever reads it: a client, the fleet or the server.

An id that the run lacks is ignored. A row that cannot be read is bad, and is refused as in a run's input.
So is whatever has two readings.
"""

import re
import unicodedata
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence, Set
from decimal import Decimal
from functools import partial
from numbers import Real
from typing import Any, Final, NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.errors import BadInputError, UsageError
from graphquilt.inputs import values
from graphquilt.inputs.rows import CheckedRows, Tally, by_table, check_tallies
from graphquilt.inputs.schema import ENDS
from graphquilt.kernels.columns import Mask
from graphquilt.kernels.keys import Keys
from graphquilt.published import lookup
from graphquilt.published.format import NodeType
from graphquilt.published.ids import Id, Ids, id_array, id_column, id_from_text, is_single
from graphquilt.published.lookup import Published

Knows: TypeAlias = Callable[[NodeType, pa.Array], Mask]
"""Whether the run has each of these ids, among which an integer may be text."""

ANY: Final = "any"
"""The relation of a table that names none. To choose it is to choose them all."""
SPACES: Final = " \t\r\n\N{NO-BREAK SPACE}\N{BYTE ORDER MARK}"
_PADDING: Final = SPACES + '"'
_FEWEST_CELLS: Final = 16
_ALARM: Final = r"(Error|Exception|(?i:\b(error|exception|fatal|failed|timed? ?out|denied|refused|killed)))\b"
MESSAGE: Final = (
    rf"{_ALARM}.*: |: .*{_ALARM}|^ORA-\d+: |^(Killed|Terminated|Aborted|Segmentation fault)( \(.*)?$"
    r"|^Traceback \(|(?i:^<(html|!doctype|\?xml))"
)
_LAST_WORDS: Final = rf"{_ALARM}|__exception__|^KeyboardInterrupt|^Broken pipe|\^C$"
_SENTENCE: Final = r"\S+( +\S+){2}"


class Relations(NamedTuple):
    """Which of the given edges are excluded."""

    predicted: str | None = None
    chosen: tuple[str, ...] = ()

    @classmethod
    def of(cls, predicted: str | None, chosen: str | Sequence[str]) -> "Relations":
        return cls(predicted, (chosen,) if isinstance(chosen, str) else tuple(sorted(set(chosen))))

    @property
    def matter(self) -> bool:
        return bool(self.predicted or self.chosen) and ANY not in self.chosen

    def refuse_mixed(self, found: Set[str]) -> None:
        if not self.chosen and len(found) > 1:
            raise BadInputError(
                f"the excluded edges have the relations {', '.join(sorted(found))}, and {self.predicted} is "
                f"predicted. To leave out only what a source has in one, say --exclude-relation NAME; to "
                f"leave out all, --exclude-relation {ANY}. In Python, that is exclude_relation"
            )

    def check(self, found: Set[str], of_the_run: Sequence[str]) -> None:
        """Once all the rows are read. A mistyped name would exclude nothing."""
        self.refuse_mixed(found)
        _refuse_misspelled(found, self.chosen, of_the_run)
        lacking = [name for name in self.chosen if self.matter and name not in found]
        if lacking and (len(lacking) == len(self.chosen) or set(lacking) - set(of_the_run)):
            raise BadInputError(
                f"no excluded edge between these types has the relation {' or '.join(lacking)}; they have "
                f"{', '.join(sorted(found)) or 'none'}. To name their column, say --column relation=NAME"
            )


class UsableIds(NamedTuple):
    columns: list[pa.Array]
    """One for each kind."""
    written: pa.Array
    """The last of those, as the file has it."""
    tally: Tally
    """A row is also bad if no node of the type could have its id, as when a spreadsheet has rounded that."""
    relations: frozenset[str] = frozenset()
    """Those that the rows of these types name, be they chosen or not."""


def ids_in(
    rows: CheckedRows, kinds: Sequence[NodeType], relations: Relations, knows: Knows, types: Collection[str]
) -> UsableIds:
    """From those of the rows that have these types, of which a list has one and edges have two.

    `types` are all those of the run.
    """
    ends = ENDS[rows.excerpt.file.holds]
    if len(ends) != len(kinds):
        return UsableIds([id_array(kind, []) for kind in kinds], id_array(kinds[-1], []), rows.tally)
    if rows.excerpt.delimiter:
        starts = [each.line.partition(rows.excerpt.delimiter)[0] for each in rows.malformed]
        for end, kind in zip(ends, kinds, strict=True):
            # Edges are too many to search them all.
            last = rows.columns[end][-1:].cast(pa.string()).to_pylist() if len(ends) > 1 else []
            refuse_messages(rows.excerpt.file.name, kind, pa.array(starts + last, pa.large_string()), knows)
    table = pa.table(rows.columns)
    for label, kind in zip(ends.values(), kinds, strict=True):
        _refuse_misspelled(rows.columns[label].dictionary.to_pylist(), [kind.name], types)
        table = _labelled(table, label, [kind.name])
    named: frozenset[str] = frozenset()
    if relations.matter:
        named = frozenset(table["relation"].unique().to_pylist()) - {ANY}
        table = _labelled(table, "relation", [ANY, *relations.chosen]) if relations.chosen else table
    usable = {ids: as_ids_of(kind, table[ids]) for ids, kind in zip(ends, kinds, strict=True)}
    example = rows.tally.example
    for ids, column in usable.items():
        if column.null_count:
            example = f"{table[ids].filter(column.is_null())[-1].as_py()[:60]!r}, which is no integer id"
    sound = pa.table(usable | {"written": table[ids]}).drop_null()
    *columns, written = (column.combine_chunks() for column in sound.columns)
    for kind, column in zip(kinds, columns, strict=True):
        _refuse_respelled(kind, column, knows)
    skipped = rows.tally.skipped + len(table) - len(sound)
    tally = rows.tally.model_copy(update={"skipped": skipped, "example": example})
    return UsableIds(columns, written, tally, named)


def _labelled(table: pa.Table, label: str, names: Sequence[str]) -> pa.Table:
    labels = table[label].combine_chunks()
    return table.filter(pc.is_in(labels.dictionary, pa.array(names)).take(labels.indices))


def _refuse_misspelled(found: Iterable[str], meant: Collection[str], of_the_run: Collection[str]) -> None:
    """The rows of such a type or relation would be left out."""
    spellings = {_letters(name): name for name in meant}
    for name in sorted(set(found) - {*meant, *of_the_run}):
        if alike := spellings.get(_letters(name)):
            raise BadInputError(f"some of a filter's rows have {name!r}, which may mean {alike}. Spell it so")


def _letters(name: str) -> str:
    return re.sub(r"\W", "", unicodedata.normalize("NFKC", name)).casefold()


def refuse_messages(name: str, kind: NodeType, ids: pa.Array, knows: Knows, *, is_list: bool = False) -> None:
    """A writer that failed may have left words of alarm, or have ended a list without spaces in sentences.

    That is never skipped as a bad row, since it stands for all the rows that did not come.
    """
    is_odd = np.array(pc.match_substring_regex(ids, MESSAGE), np.bool_)
    if is_list and len(ids) > 1:
        is_odd[-1] |= bool(re.search(_LAST_WORDS, ids[-1].as_py()))
        spaced = np.flatnonzero(pc.match_substring(ids, " "))
        end = ids[len(ids) - len(spaced) :]
        if len(end) and 0 < spaced[0] == len(ids) - len(end) and not knows(kind, end).any():
            is_odd[spaced] |= np.array(pc.match_substring_regex(end, _SENTENCE), np.bool_)
    if len(odd := ids.filter(is_odd)) and len(messages := odd.filter(~knows(kind, odd))):
        raise BadInputError(
            f"{name}: found {messages[0].as_py()[:80]!r}, as if its writer had failed. If that is an id, "
            "write Parquet, or begin a list with a count such as '# 160 rows'"
        )


def refuse_bad_rows(tallies: Iterable[Tally]) -> None:
    try:
        check_tallies(tally for tally in by_table(tallies) if tally.skipped)
    except BadInputError as error:
        raise BadInputError(f"{error}. {values.HOW_TO_SKIP}") from None


def listed_ids(run: Published, kind: NodeType, given: Ids) -> pa.Array:
    """Those that a program passes one by one. A missing value, such as None, names no node."""
    _refuse_amounts(kind, given)
    ids = id_column(kind, given)
    is_long = not kind.textual and len(ids) >= max(_FEWEST_CELLS, kind.nodes // 2)
    if is_long and 2 * pc.is_in(ids, pa.array([0, 1])).true_count > len(ids):
        raise UsageError(
            f"expected ids of {kind.name}, found mostly zeros and ones, as in a mask or a row of a matrix. "
            "Pass the ids that it stands for, such as its numpy.flatnonzero()"
        )
    _refuse_respelled(kind, ids, partial(are_known, run))
    return ids


def _refuse_amounts(kind: NodeType, given: Any) -> None:
    """A dict would give its keys, though some are sold out. A Series would give its values."""
    if isinstance(given, Mapping) and not hasattr(given, "nnz"):
        for id, amount in given.items():
            if not is_single(amount) or (
                isinstance(amount, Real | Decimal | np.bool_) and not float(amount) > 0
            ):
                raise UsageError(
                    f"expected ids of {kind.name}, found a dict that has {amount!r:.40} for {id!r}. "
                    "Pass a list of the ids that are meant"
                )
    elif hasattr(given, "iloc") and given.ndim == 1 and not kind.textual:
        is_by_id = given.index.name == kind.name and len(given) > 1 and given.index.is_unique
        if (is_by_id or given.name in ("count", "proportion")) and given.tolist() != given.index.tolist():
            raise UsageError(
                f"the ids of {kind.name} may be this Series' index or its values. Pass .index or .values"
            )


def ids_from_text(kind: NodeType, texts: Iterable[str]) -> list[Id]:
    """Those of a command or a request, read as in a file. Among integers, an empty text names no node."""
    ids = [id_from_text(kind, text) for text in texts if text or kind.textual]
    if kind.textual or not (odd := [id for id in ids if isinstance(id, str)]):
        return ids
    read = as_ids_of(kind, pa.chunked_array([id_array(kind.model_copy(update={"textual": True}), odd)]))
    if read.null_count:
        raise UsageError(
            f"the ids of {kind.name} are int64, found {odd[read.to_pylist().index(None)][:60]!r}"
        )
    return [*(id for id in ids if isinstance(id, int)), *read.to_pylist()]


def _refuse_respelled(kind: NodeType, ids: pa.Array, knows: Knows) -> None:
    """Among strings, as in a run's input, padding and a float's point are part of an id."""
    if not kind.textual:
        return
    odd = ids.filter(pc.or_(pc.not_equal(ids, pc.utf8_trim(ids, _PADDING)), pc.ends_with(ids, ".0")))
    if len(odd):
        plain = pc.replace_substring_regex(pc.utf8_trim(odd, _PADDING), r"^(-?\d+)\.0$", r"\1")
        if len(lost := odd.filter(knows(kind, plain) & ~knows(kind, odd))):
            raise BadInputError(
                f"the run has the {kind.name} {lost[0].as_py()!r} only without the spaces, line breaks or "
                "quotes around it, or the '.0' after it. Remove those"
            )


def are_known(run: Published, kind: NodeType, ids: pa.Array | pa.ChunkedArray) -> Mask:
    usable = as_ids_of(kind, pa.chunked_array(ids)).combine_chunks()
    distinct = usable.drop_null().unique()
    keys = Keys.of(np.full(len(distinct), run.manifest.type_names.index(kind.name), np.int32), distinct)
    known = distinct.filter(lookup.find(run.blobs, run.manifest, keys).rows >= 0)
    return np.array(pc.is_in(usable, known), np.bool_)


def as_ids_of(kind: NodeType, ids: pa.ChunkedArray) -> pa.ChunkedArray:
    """An integer may have been written 007, or 7.0 as pandas does beside a gap. Other text becomes null."""
    if kind.textual:
        return ids.cast(pa.large_string())
    return ids if pa.types.is_integer(ids.type) else values.integers_in(ids, padded=True)
