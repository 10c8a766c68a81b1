"""Where each dated relation begins and ends. One table may be old while another is new."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

import numpy as np

from graphquilt.dataflow.tasks import RunSpec
from graphquilt.kernels.columns import I32, I64
from graphquilt.kernels.grouping import bounds_of
from graphquilt.method.recency import DAY, UNDATED
from graphquilt.pipeline.facts import Log, short_name
from graphquilt.pipeline.index.distinct import long_sketch, sample_dated, sample_rows, times_of_bins
from graphquilt.settings import Frozen

_NEWEST_KEPT = 10
_DAYS_KEPT = 32
_NEWEST_BINS = 5
_SHORT_SILENCE = 1800
_YEAR = 365 * DAY
_MOST_LOGS = 8
_MOST_TABLES = 8
"""Each takes 4 kB of the census."""
_SAMPLED_ROWS = 1000
_ROW_HASHES = 10**7
"""So the samples of a relation's tables take 8 kB in all."""


class Ending(Frozen):
    times: list[int]
    """The last few before a silence."""
    days: list[int]
    """Likewise, the last few that have rows."""
    resumes: int | None
    """The first after it."""


class SplitLog(Frozen):
    """The edges of one split, one table and one relation that have times."""

    relation: str
    table: str
    rows: int
    start: int
    endings: list[Ending]
    """Where it may turn out to end, once the whole graph has shown which dates are strays."""
    sample: list[tuple[int, int]]
    sampled_rows: list[tuple[int, int]]
    """Both are fingerprints and their times."""


def split_logs(
    spec: RunSpec, ends: I64, relations: I32, names: list[str], times: I64, tables: Sequence[tuple[str, int]]
) -> list[SplitLog]:
    """ends[:, i] are the hashes of the keys of edge i. `times` is empty if the graph has none.

    `tables` names the table of each stretch of the edges, and says where the stretch stops.
    """
    logs = []
    first = 0
    for table, stop in tables:
        dated = first + np.flatnonzero(times[first:stop] != UNDATED)
        first = stop
        codes = relations[dated].astype(np.uint16)  # NumPy sorts these in linear time.
        bounds = bounds_of(np.bincount(codes, minlength=len(names)))
        dated = dated[np.argsort(codes, kind="stable")]
        for code in np.flatnonzero(np.diff(bounds)):
            rows = dated[bounds[code] : bounds[code + 1]]
            ordered = np.sort(times[rows])
            log = SplitLog(
                relation=names[code],
                table=table,
                rows=len(rows),
                start=int(ordered[0]),
                endings=_endings(ordered),
                sample=sample_dated(spec, ends[:, rows], times[rows]),
                sampled_rows=sample_rows(spec, ends[:, rows], times[rows]),
            )
            logs.append(log)
    return logs


def _endings(ordered: I64) -> list[Ending]:
    """One for the last row, and one for each silence that is far longer than all since the middle time.

    Each time counts once, since most of the rows may have the same placeholder.
    Scattered ones begin after a silence of years, and so may the true dates.
    """
    firsts = _firsts(ordered)
    days = ordered[firsts] // DAY
    days = days[_firsts(days)]
    silences = np.diff(ordered[firsts])
    middle = max(len(firsts) // 2 - 1, 0)
    longest_before = np.maximum.accumulate(np.append(_SHORT_SILENCE, silences[middle:]))[:-1]
    unusual = middle + np.flatnonzero(silences[middle:] > 2 * longest_before)
    stops = firsts[1 + np.union1d(unusual, np.flatnonzero(silences > _YEAR)[:2])]
    return [
        Ending(
            times=ordered[:stop][-_NEWEST_KEPT:].tolist(),
            days=days[days <= ordered[stop - 1] // DAY][-_DAYS_KEPT:].tolist(),
            resumes=int(ordered[stop]) if stop < len(ordered) else None,
        )
        for stop in [*stops, len(ordered)]
    ]


def _firsts(ordered: I64) -> I64:
    """Where each distinct value first comes."""
    return np.flatnonzero(np.append(True, ordered[1:] != ordered[:-1]))


def _ending_by(log: SplitLog, until: int) -> Ending:
    """If the strays begin at none of its endings, this one has some of them, or nothing else."""
    return next(ending for ending in log.endings if ending.resumes is None or ending.resumes > until)


def merge_logs(logs: Iterable[SplitLog], believed_until: int) -> dict[str, Log]:
    """The largest of them, by the short name of their relation."""
    parts = defaultdict[str, list[SplitLog]](list)
    for log in logs:
        parts[log.relation].append(log)
    largest = sorted(parts, key=lambda name: (-sum(part.rows for part in parts[name]), name))[:_MOST_LOGS]
    merged = {}
    room = _MOST_TABLES
    for name in largest:
        by_table = defaultdict[str, list[SplitLog]](list)
        for part in parts[name]:
            by_table[part.table].append(part)
        if len(by_table) == 1:
            [merged[short_name(name)]] = _tables([parts[name]], believed_until)
            continue
        tables = []
        if len(by_table) <= room:
            room -= len(by_table)
            tables = _tables(list(by_table.values()), believed_until)
        merged[short_name(name)] = _merged(parts[name], believed_until).model_copy(update={"tables": tables})
    return merged


def _tables(tables: Sequence[Sequence[SplitLog]], believed_until: int) -> list[Log]:
    """They have one sample among them, so a row stays in it when it moves from one to another."""
    samples = [
        {(time, row) for part in parts for row, time in part.sampled_rows if time <= believed_until}
        for parts in tables
    ]
    chosen = set(sorted({row for sample in samples for _, row in sample})[:_SAMPLED_ROWS])
    logs = []
    for parts, sample in zip(tables, samples, strict=True):
        rows = [row % _ROW_HASHES for _, row in sorted(sample) if row in chosen]
        logs.append(_merged(parts, believed_until).model_copy(update={"sample": rows}))
    return logs


def _merged(parts: Sequence[SplitLog], believed_until: int) -> Log:
    start = min(part.start for part in parts)
    endings = [_ending_by(part, believed_until) for part in parts if part.start <= believed_until]
    believed = [[time for time in ending.times if time <= believed_until] for ending in endings]
    newest = sorted(time for times in believed for time in times)[-_NEWEST_KEPT:]
    days = {day for ending in endings for day in ending.days if day * DAY <= believed_until}
    sample = [each for part in parts for each in part.sample]
    bins = sorted((time, place) for place, time in times_of_bins(sample).items() if time <= believed_until)
    return Log(
        rows=sum(part.rows for part in parts),
        start=start,
        end=newest[0] if newest else min(start, believed_until),
        # Where strays have crowded out a split's newest times, it may end as late as any.
        lenient_end=newest[-1] if newest and all(believed) else believed_until,
        sketch=long_sketch(fingerprint for fingerprint, _ in sample),
        days=sorted(days)[-_DAYS_KEPT:],
        newest_bins=[place for _, place in bins[-_NEWEST_BINS:]],
    )
