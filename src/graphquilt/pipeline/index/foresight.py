"""How well last night's vectors foresaw tonight's new rows.

Recall on the newest edges may ask only about the reserved ones, of which a small shop has ten a day, and best
sellers give much of it. Last night's vectors have seen none of the new rows, so any may be asked about here.
A source's targets are set against the day's other targets, so best sellers count for nothing.
"""

import math
from typing import Final, Self

import numpy as np

from graphquilt.checks.counts import Counts
from graphquilt.kernels.columns import F64, I32, I64, Columns, Mask
from graphquilt.kernels.quantization import Codes8
from graphquilt.pipeline.facts import Foreseen, short_name
from graphquilt.pipeline.index.labels import Labels
from graphquilt.published.format import published_vectors

_FEWEST_SOURCES: Final = 2
"""One source's rows cannot be shuffled. `runs.recall` pools the nights that have only a few."""


class NewRows(Columns):
    """Some rows that are later than all that their relation had in the continued run, and some old ones."""

    relations: I32
    """Places in `Labels.dated_relations`."""
    sources: I64
    targets: I64
    """Both are hashes of keys."""
    are_old: Mask
    """If so, the continued run had reserved the row."""

    @classmethod
    def of(cls, relation: int, rows: Counts, most: int, *, are_old: bool) -> Self:
        sources, targets = rows.sources[:most], rows.targets[:most]
        return cls(
            np.full(len(sources), relation, np.int32), sources, targets, np.full(len(sources), are_old)
        )


class KnownEnds(Columns):
    hashes: I64
    codes: Codes8
    """Last night's."""


def foreseen(rows: NewRows, ends: KnownEnds, labels: Labels) -> dict[str, Foreseen]:
    ends = ends.take(np.argsort(ends.hashes))
    rows = rows.where(np.isin(rows.sources, ends.hashes) & np.isin(rows.targets, ends.hashes))
    found = {}
    for code in np.unique(rows.relations).tolist():
        its = rows.where(rows.relations == code)
        if new := _lead(its.where(~its.are_old), ends):
            reserved = _lead(its.where(its.are_old), ends)
            found[short_name(labels.dated_relations[code])] = new.model_copy(update={"reserved": reserved})
    return found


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
