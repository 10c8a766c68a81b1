"""Reading the rows of one split, counting those that are bad, and refusing a table that has too many."""

import operator
from collections import Counter
from collections.abc import Iterable, Sequence
from functools import cache
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pydantic
from numpy.typing import NDArray

from graphquilt.errors import BadInputError
from graphquilt.inputs import conditions, declared_types, parquet, text, values
from graphquilt.inputs.erased import Erased
from graphquilt.inputs.files import ReadRange
from graphquilt.inputs.schema import ENDS, Field, as_bad_input, how_to_name, partition_keys
from graphquilt.inputs.spans import Span, Window
from graphquilt.inputs.splits import Declared, Excerpt, Snapshot, listed_split
from graphquilt.settings import IGNORED, Frozen, InputColumn
from graphquilt.storage.blobs import Blobs


class Tally(Frozen):
    """The rows of a table, or of part of one, that neither its window nor its condition leaves out."""

    table: str
    rows: int
    skipped: int
    """How many of those rows were bad."""
    edges: int
    """How many of the others were edges, and not listed nodes."""
    limit: float
    """The table's `max_bad_rows`."""
    example: str | None
    """What was wrong with one of the skipped rows."""
    had_edges: bool = False
    """Whether any rows were edges, be they bad or left out."""
    declared: Declared = Declared()
    erased: dict[str, int] = pydantic.Field(default_factory=dict, exclude_if=operator.not_)
    """By relation, the rows that were left out for nodes erased since the last run. Listed nodes have ""."""

    def describe(self) -> str:
        return f"{self.skipped:,} of the {self.rows:,} rows of {self.table}, such as {self.example}"


class CheckedRows(NamedTuple):
    """Checked rows of one file, in which nothing is null. If all were left out, there are none."""

    excerpt: Excerpt
    columns: dict[InputColumn, pa.Array]
    """Those of the excerpt's binding.

    Ids are int64 or large_string. Labels have int32 indices into a dictionary of only the names that occur.
    Weights are finite and not negative, and times are whole seconds since the epoch. Both are float64.
    """
    tally: Tally
    times: Span | None
    """Of the excerpt's rows, within the window or not."""
    malformed: Sequence[text.Malformed]
    """The lines that were skipped for their number of fields."""
    erased: dict[InputColumn, pa.Array]
    """Like `columns`, the rows that were left out only for nodes erased since the last run."""


def read_split(
    blobs: Blobs, snapshot: Snapshot, index: int, *, keeps_undated: bool = False
) -> list[CheckedRows]:
    """Read one split. Unusable or changed input raises a `BadInputError` that names its file and column."""
    excerpts = listed_split(blobs, snapshot, index).excerpts
    return [read_excerpt(blobs, each, keeps_undated=keeps_undated) for each in excerpts]


def read_excerpt(blobs: Blobs, excerpt: Excerpt, *, keeps_undated: bool = False) -> CheckedRows:
    erased = earlier = None
    if pinned := excerpt.erased:
        erased, new = pinned.read(blobs)
        earlier = erased.until(pinned.before) if new else None
    return checked_rows(
        excerpt.file.reader(blobs), excerpt, keeps_undated=keeps_undated, erased=erased, earlier=earlier
    )


def checked_rows(
    read: ReadRange,
    excerpt: Excerpt,
    *,
    keeps_undated: bool = False,
    erased: Erased | None = None,
    earlier: Erased | None = None,
) -> CheckedRows:
    """With `keeps_undated`, a row that has no usable time is within the window, and is not bad.

    If the `earlier` erasures are given, the rows that only the others leave out are counted.
    """
    name = excerpt.file.name
    if excerpt.delimiter:
        table, malformed = text.read_lines(read, excerpt)
    else:
        read_column, malformed = parquet.column_reader(read, excerpt), []
    count, declared = excerpt.rows - len(malformed), declared_types.unpacked(excerpt.types)

    @cache
    def values_of(field: Field) -> pa.ChunkedArray:
        with as_bad_input(name, field.name):
            if field.stored_as is None:
                return pa.chunked_array([values.repeated(field.constant, count)])
            return table.column(field.stored_as) if excerpt.delimiter else read_column(field)

    def typed(field: Field) -> pa.ChunkedArray:
        if field.name not in declared:
            return values_of(field)
        with as_bad_input(name, field.name):
            if field.stored_as is None:
                return pa.chunked_array(
                    [declared_types.constant(field.constant, declared[field.name].type, count)]
                )
            return declared_types.conformed(values_of(field), declared[field.name].type)

    given = {column: values_of(field) for column, field in excerpt.binding.items()}
    usable = {}
    for column, field in excerpt.binding.items():
        with as_bad_input(name, field.name):
            if not (column == "dst" and excerpt.declared.is_attribute):
                usable[column] = values.usable(
                    column, given[column], integer_ids=field.kind == "integer", settings=excerpt.settings
                )
    has_bad_text = excerpt.delimiter and any(given[column].null_count for column in usable)
    written = given | _as_written(read, excerpt) if has_bad_text else given
    if keeps_undated and "time" in usable:
        since, until = Window.of(excerpt.settings).bounds
        usable["time"] = usable["time"].fill_null(max(since, min(0, until - 1)))
    tested = {field.name: typed(field) for field in excerpt.tested}
    tested |= _with_null_words(read, excerpt, count, is_filter=keeps_undated)
    verdicts = _verdicts(excerpt, excerpt.present_rows()[len(malformed) :], tested)
    kept, tally = _choose_rows(excerpt, verdicts, written, usable, malformed)
    if excerpt.declared.is_attribute:
        with as_bad_input(name, excerpt.binding["dst"].name):
            rows, texts = values.of_attribute(typed(excerpt.binding["dst"]), excerpt.settings)
        usable = {column: each.take(rows) for column, each in usable.items()} | {"dst": texts}
        kept = kept[rows.to_numpy()]
        tally = tally.model_copy(update={"edges": int(kept.sum()), "had_edges": False})
    times = Span.of(usable["time"]) if "time" in usable else None
    if "time" in usable:
        usable["time"] = pc.floor(usable["time"])
    columns = {}
    for column, field in excerpt.binding.items():
        with as_bad_input(name, field.name):
            columns[column] = values.finished(usable[column] if kept.all() else usable[column].filter(kept))
    gone = {}
    if erased and tally.example:  # It is recorded, and a bad row may be an erased node's.
        tally = tally.model_copy(update={"example": f"one in {name}, unquoted since nodes have been erased"})
    if erased and (are_erased := _touching(erased, columns, excerpt)).any():
        if earlier is not None:
            gone = _where(columns, are_erased)
            gone = _where(gone, ~_touching(earlier, gone, excerpt))
            relations = gone.get("relation", pa.repeat("", len(next(iter(gone.values())))))
            counts = relations.value_counts().to_pylist()
            tally = tally.model_copy(update={"erased": {each["values"]: each["counts"] for each in counts}})
        columns = _where(columns, ~are_erased)
    return CheckedRows(excerpt, columns, tally, times, malformed, gone)


def _where(columns: dict[InputColumn, pa.Array], chosen: NDArray[np.bool_]) -> dict[InputColumn, pa.Array]:
    return {name: values.finished(pa.chunked_array([each.filter(chosen)])) for name, each in columns.items()}


def _touching(erased: Erased, columns: dict[InputColumn, pa.Array], excerpt: Excerpt) -> NDArray[np.bool_]:
    """Which rows have an erased node."""
    ends = ENDS[excerpt.file.holds]
    found = np.zeros(len(columns[next(iter(ends))]), np.bool_)
    for ids, label in ends.items():
        for code, name in enumerate(columns[label].dictionary.to_pylist()):
            if name in erased.types:
                are_of_it = columns[label].indices.to_numpy() == code
                some = columns[ids] if are_of_it.all() else columns[ids].filter(are_of_it)
                found[are_of_it] |= erased.among(name, some)
    return found


def _with_null_words(
    read: ReadRange, excerpt: Excerpt, rows: int, *, is_filter: bool
) -> dict[str, pa.ChunkedArray]:
    """The tested columns in which `csv_ids` would wrongly keep a word such as NULL.

    A filter's ids are all read as strings, which is not its user's choice.
    """
    settings = values.as_tested(excerpt.settings)
    own = () if is_filter else {field.name for field in excerpt.binding.values()}
    fields = [field for field in excerpt.tested if field.is_text and field.name not in own]
    if not fields or excerpt.types or settings is excerpt.settings:
        return {}
    if excerpt.delimiter:
        table, _ = text.read_lines(read, excerpt.model_copy(update={"settings": settings}))
    keys = partition_keys(excerpt.file.name, settings)
    return {
        name: table[stored_as] if stored_as else pa.chunked_array([values.repeated(keys[name], rows)])
        for name, _, _, stored_as, _ in fields
    }


def _verdicts(
    excerpt: Excerpt, present: NDArray[np.bool_], tested: dict[str, pa.ChunkedArray]
) -> conditions.Verdicts:
    """A deleted row is not tested, since its copy is blank."""
    meets, is_bad, settings = present.copy(), np.zeros_like(present), excerpt.settings
    if not (tested and settings.where):
        return conditions.Verdicts(meets, is_bad, "")
    columns = tested if present.all() else {name: each.filter(present) for name, each in tested.items()}
    with as_bad_input(excerpt.file.name):
        meets[present], is_bad[present], complaint = conditions.judged(
            settings.where,
            columns,
            is_text=bool(excerpt.delimiter),
            skips_bad_rows=bool(settings.max_bad_rows),
        )
    return conditions.Verdicts(meets, is_bad, complaint)


def _as_written(read: ReadRange, excerpt: Excerpt) -> dict[InputColumn, pa.ChunkedArray]:
    """The columns of text, with words such as NULL left in them, so that a message can quote one."""
    settings = excerpt.settings.model_copy(update={"csv_ids": "string"})
    table, _ = text.read_lines(read, excerpt.model_copy(update={"settings": settings}))
    return {column: table[field.stored_as] for column, field in excerpt.binding.items() if field.stored_as}


def _choose_rows(
    excerpt: Excerpt,
    verdicts: conditions.Verdicts,
    given: dict[InputColumn, pa.ChunkedArray],
    usable: dict[InputColumn, pa.ChunkedArray],
    malformed: Sequence[text.Malformed],
) -> tuple[NDArray[np.bool_], Tally]:
    """Leave out what the condition or the window does, and refuse or skip the other bad rows."""
    wanted = verdicts.meets | verdicts.is_bad
    if "time" in usable and excerpt.settings.has_window:
        wanted &= ~values.outside_window(usable["time"], excerpt.settings)
    rows = int(np.count_nonzero(wanted)) + len(malformed)
    kept = wanted & ~verdicts.is_bad
    example = f"{excerpt.file.name}: {malformed[0].complaint}" if malformed else None
    if not example and (wanted & verdicts.is_bad).any():
        example = f"{excerpt.file.name}: {verdicts.complaint}"
        if not excerpt.settings.max_bad_rows:
            raise BadInputError(f"{example}. {values.HOW_TO_SKIP}")
    for column, field in excerpt.binding.items():
        if column not in usable or not usable[column].null_count:
            continue
        bad_rows = np.flatnonzero(usable[column].is_null().to_numpy() & wanted)
        if len(bad_rows) and not example:
            complaint = values.complaint(column, given[column], bad_rows, rows)
            example = f"{excerpt.file.name}: column '{field.name}': {complaint}"
            if not excerpt.settings.max_bad_rows:
                is_null = not given[column][bad_rows[0]].is_valid
                advice = _advice(excerpt, column, are_all_bad=len(bad_rows) == rows, is_null=is_null)
                raise BadInputError(f"{example}. {advice}")
        kept[bad_rows] = False
    good_rows = int(np.count_nonzero(kept))
    return kept, Tally(
        table=excerpt.table,
        rows=rows,
        skipped=rows - good_rows,
        edges=good_rows if excerpt.file.holds == "edges" else 0,
        limit=excerpt.settings.max_bad_rows,
        example=example,
        had_edges=excerpt.file.holds == "edges",
        declared=excerpt.declared,
    )


def _advice(excerpt: Excerpt, column: InputColumn, *, are_all_bad: bool, is_null: bool) -> str:
    settings = excerpt.settings
    skipping = values.HOW_TO_SKIP
    if column not in ("weight", "time") and not is_null:
        if not excerpt.binding[column].is_text:
            return f"To keep such ids, write the column as strings. {skipping}"
        as_given = settings.advice(flag="--csv-ids string", key='csv_ids="string"')
        meant = "an id" if column in ENDS[excerpt.file.holds] else "a name"
        return f"If that is {meant}, say {as_given}. {skipping}"
    if not are_all_bad or column not in ("weight", "time"):
        return skipping
    ignoring = f"to ignore the column, say {how_to_name(settings, column, IGNORED)}"
    if column == "time" and not is_null:
        unit = settings.advice(flag="--time-unit s", key='time_unit="s"')
        return f"Write the times so, or if they count seconds, say {unit} (or ms, us, ns); {ignoring}"
    return f"Fill it in, or {ignoring}" + (f". {skipping}" if is_null else "")


def by_table(tallies: Iterable[Tally]) -> list[Tally]:
    sums: dict[str, Tally] = {}
    for tally in tallies:
        if earlier := sums.get(tally.table):
            counts = {
                name: getattr(earlier, name) + getattr(tally, name) for name in ("rows", "skipped", "edges")
            }
            either = {
                name: getattr(earlier, name) or getattr(tally, name) for name in ("example", "had_edges")
            }
            erased = dict(Counter(earlier.erased) + Counter(tally.erased))
            tally = tally.model_copy(update=counts | either | {"erased": erased})
        sums[tally.table] = tally
    return list(sums.values())


def check_tallies(tables: Iterable[Tally]) -> None:
    for tally in tables:
        allowed = int(tally.limit * tally.rows if tally.limit < 1 else tally.limit)
        if tally.skipped > allowed:
            raise BadInputError(f"too many bad rows: {tally.describe()}. Its max_bad_rows allows {allowed:,}")
        if tally.rows == tally.skipped or (tally.had_edges and not tally.edges):
            raise BadInputError(
                f"{tally.table}: no row is left, since all are bad or outside the window on time, "
                "or do not meet its `where`"
            )
