"""Where each dated relation begins and ends. One table may be old while another is new."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

import numpy as np

from graphquilt.dataflow.tasks import RunSpec
from graphquilt.kernels.columns import I32, I64
from graphquilt.kernels.grouping import bounds_of
from graphquilt.method.recency import UNDATED
from graphquilt.pipeline.facts import Log, short_name
from graphquilt.pipeline.index.distinct import long_sketch, sample_dated, times_of_bins
from graphquilt.settings import Frozen

_NEWEST_KEPT = 10
_NEWEST_BINS = 5
_MOST_LOGS = 8
"""Each takes 4 kB of the census."""


class SplitLog(Frozen):
    """The edges of one split and one relation that have times."""

    rows: int
    start: int
    newest: list[int]
    """The latest few times."""
    sample: list[tuple[int, int]]
    """Fingerprints and their times."""


def split_logs(spec: RunSpec, ends: I64, relations: I32, names: list[str], times: I64) -> dict[str, SplitLog]:
    """ends[:, i] are the hashes of the keys of edge i. `times` is empty if the graph has none."""
    dated = np.flatnonzero(times != UNDATED)
    codes = relations[dated].astype(np.uint16)  # NumPy sorts these in linear time.
    bounds = bounds_of(np.bincount(codes, minlength=len(names)))
    dated = dated[np.argsort(codes, kind="stable")]
    logs = {}
    for name, rows in zip(names, np.split(dated, bounds[1:])[:-1], strict=True):
        if len(rows):
            ordered = np.sort(times[rows])
            logs[name] = SplitLog(
                rows=len(rows),
                start=int(ordered[0]),
                newest=ordered[-_NEWEST_KEPT:].tolist(),
                sample=sample_dated(spec, ends[:, rows], times[rows]),
            )
    return logs


def merge_logs(splits: Iterable[Mapping[str, SplitLog]], believed_until: int) -> dict[str, Log]:
    """The largest of them, by the short name of their relation."""
    parts = defaultdict[str, list[SplitLog]](list)
    for split in splits:
        for name, log in split.items():
            parts[name].append(log)
    largest = sorted(parts, key=lambda name: (-sum(part.rows for part in parts[name]), name))[:_MOST_LOGS]
    return {short_name(name): _merged(parts[name], believed_until) for name in largest}


def _merged(parts: Sequence[SplitLog], believed_until: int) -> Log:
    # Where strays have crowded out all of a split's newest times, it may end as late as any.
    believed = [[time for time in part.newest if time <= believed_until] for part in parts]
    newest = sorted(time for times in believed for time in times or [believed_until])[-_NEWEST_KEPT:]
    sample = [each for part in parts for each in part.sample]
    bins = sorted((time, place) for place, time in times_of_bins(sample).items() if time <= believed_until)
    return Log(
        rows=sum(part.rows for part in parts),
        start=min(part.start for part in parts),
        end=newest[0],
        lenient_end=newest[-1],
        sketch=long_sketch(fingerprint for fingerprint, _ in sample),
        newest_bins=[place for _, place in bins[-_NEWEST_BINS:]],
    )
