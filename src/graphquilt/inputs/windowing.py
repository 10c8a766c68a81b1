"""Leaving out the files and blocks that lie outside a window on time.

A file outside it is no part of the snapshot, so it may come, change or go during a run or before its retry.
Its folder's name may tell, or else its blocks' spans, or else a `Survey` of its times.
"""

import math
from collections.abc import Sequence
from functools import partial

import pyarrow as pa

from graphquilt.errors import BadInputError
from graphquilt.inputs import parquet, schema, values
from graphquilt.inputs.files import NO_ROWS
from graphquilt.inputs.found import BoundFile
from graphquilt.inputs.naming import period_in
from graphquilt.inputs.spans import Span, Survey, Window
from graphquilt.settings import IGNORED, InputSettings

_ZONES = [*range(-12, 15), -9.5, -3.5, -2.5, 3.5, 4.5, 5.5, 5.75, 6.5, 8.75, 9.5, 10.5, 12.75, 13.75]
"""In hours east of UTC."""
_NEAR_SECONDS = 2 * 86_400
"""Files that are further apart may lie on two sides of a change of the clocks."""


class FolderTimes:
    """The times that a table has in its folders' names, as in date=2027-01-05/.

    A file's own `column` overrules them.
    """

    def __init__(self, settings: InputSettings) -> None:
        self._settings = settings
        self.column = settings.columns.get("time", "time") if settings.has_window else IGNORED
        self._spans: dict[str | None, Span | None] = {None: None}

    def may_be_inside(self, name: str) -> bool:
        return not ((span := self._span(name)) and span.is_outside(Window.of(self._settings)))

    def hold_for(self, file: BoundFile) -> bool:
        """Polars repeats the folder's value in the file. Others have finer times there, or late rows."""
        if (named := self._span(file.source.name)) is None or file.binding["time"].stored_as is None:
            return True
        return Span.around([*spans_of(file), file.metadata.survey.span]) == named

    def _span(self, name: str) -> Span | None:
        text = schema.partition_keys(name, self._settings).get(self.column) if self.column else None
        if text not in self._spans:
            self._spans[text] = _span_of_constant(text, self._settings)
        return self._spans[text]


def _span_of_constant(text: str | None, settings: InputSettings) -> Span | None:
    return Span.of(_seconds(values.repeated(text, rows=1), settings))


def _seconds(times: pa.Array, settings: InputSettings) -> pa.ChunkedArray:
    return values.usable("time", pa.chunked_array([times]), integer_ids=False, settings=settings)


def spans_of(file: BoundFile) -> Sequence[Span | None]:
    """Those of the blocks' times, if a window applies to the file."""
    settings = file.table.settings
    field = file.binding.get("time")
    if field is None or not settings.has_window:
        return ()
    if field.stored_as is not None:
        return file.metadata.times.get(field.stored_as) or [None] * len(file.metadata.blocks)
    with schema.as_bad_input(file.source.name, field.name):
        return [_span_of_constant(field.constant, settings)] * len(file.metadata.blocks)


def surveyed(file: BoundFile) -> BoundFile:
    """Read Parquet's times where its footer gives no span, but only until the file is sure to be needed.

    It gives none for Spark's INT96, for numbers, for text, or beside a null.
    """
    metadata, settings = file.metadata, file.table.settings
    blocks = _deciding_blocks(file)
    if not blocks or metadata.delimiter or (column := file.binding["time"].stored_as) is None:
        return file
    if _is_needed(file, metadata.survey) or metadata.survey.is_complete:
        return file
    survey = Survey()
    with schema.as_bad_input(file.source.name, file.binding["time"].name):
        for seconds in parquet.times_in(file.source, column, blocks, partial(_seconds, settings=settings)):
            if _is_needed(file, survey := survey.including(seconds)):
                break
        else:
            survey = survey._replace(is_complete=True)
    return file.with_metadata(survey=survey)


def unsurveyed(file: BoundFile) -> BoundFile:
    return file.with_metadata(survey=Survey())


def _deciding_blocks(file: BoundFile) -> list[int]:
    """The blocks that have no span, if all the others are outside the window."""
    spans, window = spans_of(file), Window.of(file.table.settings)
    if any(span and not span.is_outside(window) for span in spans):
        return []
    return [at for at, span in enumerate(spans) if span is None and file.metadata.blocks[at].rows]


def _is_needed(file: BoundFile, survey: Survey) -> bool:
    """Rows with no time go with their file, if they are so few that they could be skipped in any case."""
    limit, rows = file.table.settings.max_bad_rows, file.metadata.rows
    if survey.untimed > (limit * rows if limit < 1 else limit) or 2 * survey.untimed >= rows:
        return True
    return survey.span is not None and not survey.span.is_outside(Window.of(file.table.settings))


def apply_windows(files: list[BoundFile], *, keeps_undated: bool) -> list[BoundFile]:
    """A table with no times, such as a catalogue, is kept whole. But a window must apply to something."""
    windowed = [file for file in files if file.table.settings.has_window]
    if not windowed:
        return files
    if not any("time" in file.binding for file in windowed):
        table = windowed[0].table
        advice = schema.how_to_name(table.settings, "time")
        raise BadInputError(f"{table.name}: a window needs a column of times; say {advice}")
    timed = {file.table for file in windowed if "time" in file.binding}
    for file in windowed:
        if file.table in timed and file.source.holds == "edges" and "time" not in file.binding:
            raise BadInputError(
                f"{file.source.name}: it has no times, unlike the table's other files, so the window cannot "
                "apply to it. To keep it whole, give it as a table of its own"
            )
    cut = (within_window(file, keeps_undated=keeps_undated) for file in files)
    kept = [file for file in cut if file.metadata.rows]
    left = {(file.table, file.source.holds) for file in kept}
    for file in windowed:
        if (file.table, file.source.holds) not in left:
            raise BadInputError(
                f"{file.table.name}: no row is left, since all are outside the window on time"
            )
    return kept


def is_outside(file: BoundFile) -> bool:
    return not within_window(file, keeps_undated=True).metadata.rows


def is_named_long_before(name: str, settings: InputSettings) -> bool:
    """Whether the date in a path is so far before the window that no zone or slow clock brings it in."""
    period = period_in(name) if settings.has_window else None
    return period is not None and Span(-math.inf, period.latest + _NEAR_SECONDS).is_outside(
        Window.of(settings)
    )


def is_write_outside(parts: Sequence[BoundFile], whole: Sequence[BoundFile]) -> bool:
    """Whether these parts of one day's or hour's write show that its missing ones are outside the window too.

    Those may have any time of that period, in any zone that the rows of the nearest `whole` files leave open.
    """
    period = period_in(parts[0].source.name)
    span = Span.around(map(_span_of, parts))
    if not (period and span and all(map(is_outside, parts))):
        return False
    named = [
        (own, times) for file in whole if (own := period_in(file.source.name)) and (times := _span_of(file))
    ]
    least = min([_NEAR_SECONDS, *(abs(own.earliest - period.earliest) for own, _ in named if own != period)])
    nearest = [(own, times) for own, times in named if abs(own.earliest - period.earliest) <= least]
    zones = [zone for zone in _ZONES if _is_within(span, _in_zone(period, zone))]
    shown = [zone for zone in zones if all(_is_within(times, _in_zone(own, zone)) for own, times in nearest)]
    possible = Span.around(_in_zone(period, zone) for zone in (shown if nearest and shown else _ZONES))
    assert possible
    return _is_within(span, possible) and possible.is_outside(Window.of(parts[0].table.settings))


def _span_of(file: BoundFile) -> Span | None:
    return Span.around([*spans_of(file), file.metadata.survey.span])


def _in_zone(period: Span, hours: float) -> Span:
    return Span(period.earliest - 3600 * hours, period.latest - 3600 * hours)


def _is_within(span: Span, period: Span) -> bool:
    return Span.around([period, span]) == period


def within_window(file: BoundFile, *, keeps_undated: bool) -> BoundFile:
    """Drop the blocks that are known to be outside the window."""
    if not (spans := spans_of(file)):
        return file
    window = Window.of(file.table.settings)
    wanted = {at for at, span in enumerate(spans) if not (span and span.is_outside(window))}
    survey = file.metadata.survey
    may_go = survey.is_complete and not (keeps_undated and survey.untimed)
    if may_go and _deciding_blocks(file) and not _is_needed(file, survey):
        wanted = set()
    if len(wanted) == len(spans):
        return file
    blocks = tuple(block if at in wanted else NO_ROWS for at, block in enumerate(file.metadata.blocks))
    deleted = {at: rows for at, rows in file.deleted.items() if at in wanted}
    return file.with_metadata(blocks=blocks)._replace(deleted=deleted)
