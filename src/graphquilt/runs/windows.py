"""Applies a run's `--window` and `--backfill` to its input, as bounds on the times of its edges."""

from datetime import datetime
from typing import NamedTuple

from graphquilt.inputs.inspection import has_times
from graphquilt.inputs.snapshot import read_rows
from graphquilt.inputs.tables import Graph, ending_by
from graphquilt.runs.dates import Date, as_datetime
from graphquilt.runs.records import RunOptions
from graphquilt.settings import InputSettings
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.catalog import Catalog


class Input(NamedTuple):
    graph: Graph
    settings: InputSettings


def find_end(
    given: Input, terms: RunOptions, date: Date | None, as_of: datetime | None, blobs: Blobs, catalog: Catalog
) -> int | None:
    """The time before which the run keeps its edges, if its terms set one.

    A window needs times, and the snapshot says so. A backfill may have none.
    """
    if not terms.window:
        if not terms.backfill:
            return None
        dated = terms.model_copy(update={"until": date.end if date else None})
        if not has_times(*bounded(given, dated), blobs, catalog):
            return None
    if date:
        return date.end
    if given.settings.until:
        return int(given.settings.until.timestamp())
    return _newest_edge(given, as_of, blobs, catalog) + 1


def _newest_edge(given: Input, as_of: datetime | None, blobs: Blobs, catalog: Catalog) -> int:
    """This reads the whole input, in this process. It is 0 if no edge has a time after 1970."""
    import numpy as np

    from graphquilt.pipeline.index.stray_times import Milestones, end_of_log  # It loads the compiler.

    columns = (rows.columns for rows in read_rows(*given, blobs, catalog))
    splits = [Milestones.of(np.asarray(each["time"]).astype(np.int64)) for each in columns if "time" in each]
    return max(end_of_log(splits, trusted_until=int(as_of.timestamp()) if as_of else 0).time, 0)


def bounded(given: Input, terms: RunOptions) -> Input:
    """No table reaches beyond the run's end. One with a `since` of its own is not cut to the window."""
    if terms.until is None:
        return given
    graph, settings = given
    until = as_datetime(terms.until)
    bounds = {"until": min(until, settings.until or until)}
    if terms.window:
        since = as_datetime(terms.until - terms.window)
        bounds["since"] = max(since, settings.since or since)
    return Input(ending_by(graph, settings, until), settings.model_copy(update=bounds))
