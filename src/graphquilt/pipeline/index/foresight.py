"""How well last night's vectors foresaw tonight's new rows.

Recall on the newest edges may ask only about the reserved ones, of which a small shop has ten a day, and best
sellers give much of it. Last night's vectors have seen none of the new rows, so any may be asked about here.
A source's targets are set against the day's other targets, so best sellers count for nothing.
"""

import math
from collections.abc import Iterator
from itertools import product
from typing import Annotated, Final

import numpy as np

from graphquilt.checks.counts import Counts
from graphquilt.checks.new_days import NewDays
from graphquilt.checks.overlap import Night
from graphquilt.kernels.columns import F64, I32, I64, Columns, Mask, Width
from graphquilt.kernels.keys import retyped
from graphquilt.kernels.quantization import Codes8
from graphquilt.pipeline.facts import Foreseen, Misplaced, short_name
from graphquilt.pipeline.index.labels import Labels
from graphquilt.published.format import published_vectors

_FEWEST_SOURCES: Final = 2
"""One source's rows cannot be shuffled. `runs.recall` pools the nights that have only a few."""
_ROWS_OF_A_GROUP: Final = 256, 1024
_ROWS: Final = 32_768
_WEAKEST_DAYS: Final = 2
_THE_WHOLE_NIGHT: Final = 0.9
"""A day with this share of the new rows is not asked about twice."""
_OLD_IDS: Final = 256
_ALL, _RESERVED, _OLD = -1, -2, -3
"""The groups that are no day: all the new rows, those that the continued run had reserved, and any of its."""


class NewRows(Columns):
    """Some rows that the continued run lacked, and some old ones to set them against."""

    relations: I32
    """Places in `Labels.dated_relations`."""
    groups: I32
    """A row may be here for its day, and again for the night."""
    sources: I64
    targets: I64
    """Both are hashes of keys."""
    swapped: Annotated[I64, Width(4)]
    """Two hashes that the source's id may have in the targets' type, and two for the reverse. Or else 0."""

    @property
    def hashes(self) -> I64:
        return np.concatenate([self.sources, self.targets, self.swapped.ravel()])


class Questions:
    """Gathers the `NewRows` of a night, for as long as there is room."""

    def __init__(self, relations: int) -> None:
        self._relations = max(relations, 1)
        self._found = [NewRows.empty()]
        self._of_nights = self._of_days = 0

    @property
    def has_room(self) -> bool:
        return self._of_nights < 2 * _ROWS

    def add(self, relation: int, new: NewDays, reserved: Counts, before: Night) -> None:
        types = before.types_at_the_ends()
        most = np.clip(_ROWS // self._relations, *_ROWS_OF_A_GROUP)
        old = new.before.sampled.take(np.argsort(new.before.sampled.keys)[:_OLD_IDS])
        groups = {_ALL: (new.rows, most), _RESERVED: (reserved, most), _OLD: (old, most)}
        self._of_nights += min(len(new.rows.keys), most) + min(len(reserved.keys), most)
        days = [(day, is_its) for day, is_its in new.each() if is_its.mean() < _THE_WHOLE_NIGHT]
        most = np.clip(_ROWS // (self._relations * max(len(days), 1)), *_ROWS_OF_A_GROUP)
        for day, is_its in days:
            if self._of_days < 2 * _ROWS:
                groups[day] = new.rows.where(is_its), most
                self._of_days += min(int(is_its.sum()), most)
        for group, (rows, count) in groups.items():
            sources, targets = rows.sources[:count], rows.targets[:count]
            swapped = np.zeros((len(sources), 4), np.int64)
            if len(set(types)) == 2 and group != _RESERVED:
                swapped = np.hstack([retyped(sources, *types), retyped(targets, *types[::-1])])
            labels = (np.full(len(sources), each, np.int32) for each in (relation, group))
            self._found.append(NewRows(next(labels), next(labels), sources, targets, swapped))

    def rows(self) -> NewRows:
        return NewRows.concatenated(self._found)


class KnownEnds(Columns):
    hashes: I64
    codes: Codes8
    """Last night's."""


def foreseen(rows: NewRows, ends: KnownEnds, labels: Labels) -> dict[str, Foreseen]:
    ends = ends.take(np.argsort(ends.hashes))
    rows = rows.where(np.isin(rows.sources, ends.hashes) & np.isin(rows.targets, ends.hashes))
    found = {}
    for name, groups in _grouped(rows.where(rows.groups != _OLD), labels):
        leads = {group: lead for group, its in groups.items() if (lead := _lead(its, ends))}
        if new := leads.pop(_ALL, None):
            reserved = leads.pop(_RESERVED, None)
            days = sorted(leads.items(), key=lambda each: each[1].lead + each[1].standard_error)
            found[name] = new.model_copy(update={"reserved": reserved, "days": dict(days[:_WEAKEST_DAYS])})
    return found


def misplaced(rows: NewRows, ends: KnownEnds, labels: Labels) -> dict[str, Misplaced]:
    """The worst end and day of each relation, if most of its new ids are old ids of the other end's type."""
    found: dict[str, Misplaced] = {}
    for name, groups in _grouped(rows.where(rows.groups != _RESERVED), labels):
        old = groups.pop(_OLD, NewRows.empty())
        for its, end in product(groups.values(), range(2)):
            is_known, is_others = _kinds_of_ids(its, end, ends.hashes)
            new, count = int((~is_known).sum()), int((is_others & ~is_known).sum())
            if 2 * count > new:
                was_others = _kinds_of_ids(old, end, ends.hashes)[1]
                usual = round(float(was_others.mean()), 4) if len(was_others) else 1
                if name not in found or (usual, -count) < (found[name].usual, -found[name].misplaced):
                    found[name] = Misplaced(new=new, misplaced=count, usual=usual)
    return found


def _kinds_of_ids(rows: NewRows, end: int, known: I64) -> tuple[Mask, Mask]:
    """For each distinct id at one end, whether its own type had it, and whether the other end's had."""
    ids, firsts = np.unique((rows.sources, rows.targets)[end], return_index=True)
    found = np.isin(rows.swapped[firsts], known)
    return np.isin(ids, known), found[:, 2 * end] | found[:, 2 * end + 1]


def _grouped(rows: NewRows, labels: Labels) -> Iterator[tuple[str, dict[int, NewRows]]]:
    for code in np.unique(rows.relations).tolist():
        its = rows.where(rows.relations == code)
        groups = {group: its.where(its.groups == group) for group in np.unique(its.groups).tolist()}
        yield short_name(labels.dated_relations[code]), groups


def _lead(rows: NewRows, ends: KnownEnds) -> Foreseen | None:
    """Each target has one row and each source one vote, so that neither a sale nor a robot decides."""

    def vectors(hashes: I64) -> F64:
        return published_vectors(ends.codes[ends.hashes.searchsorted(hashes)]).astype(np.float64)

    targets, firsts = np.unique(rows.targets, return_index=True)
    sources, voters, counts = np.unique(rows.sources[firsts], return_inverse=True, return_counts=True)
    if len(sources) < _FEWEST_SOURCES:
        return None
    asking = vectors(sources)
    chosen = np.zeros_like(asking)
    np.add.at(chosen, voters, vectors(targets) / counts[voters, None])
    leads = (_centred(asking) * _centred(chosen)).sum(axis=1)
    lead = float(leads.sum()) / (len(leads) - 1)
    # Two sources have equal leads, so theirs may be all error.
    error = float(leads.std(ddof=1)) / math.sqrt(len(leads)) if len(leads) > 2 else abs(lead)
    return Foreseen(
        edges=len(targets),
        sources=len(sources),
        lead=round(lead, 4),
        standard_error=round(error, 4),
        cosine=round(float((asking * chosen).sum()) / len(leads), 4),
    )


def _centred(vectors: F64) -> F64:
    return np.asarray(vectors - vectors.mean(axis=0))
