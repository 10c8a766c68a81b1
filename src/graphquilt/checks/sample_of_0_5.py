"""Version 0.5 kept one sample of each relation's rows. From it we estimate the counts that it lacks."""

import json
from collections.abc import Sequence
from dataclasses import replace
from typing import Final

import numpy as np

from graphquilt.checks.counts import EVENTS, EVERY_KEY, HEAD, PAIRS, ROWS, Counts, Edges, count, hash_of
from graphquilt.checks.feeds import Scope
from graphquilt.checks.overlap import Night
from graphquilt.dataflow.transport import unpack_sections
from graphquilt.inputs.splits import Declared
from graphquilt.kernels.columns import I32, I64, Columns
from graphquilt.kernels.randomness import derive

SECTIONS_IN_0_5: Final = 5
_STANDARD_ERRORS: Final = 3


class _Rows(Columns):
    hashes: I64
    relations: I32
    tables: I32
    sources: I64
    targets: I64
    times: I64
    counts: I64


class _LastSeen(Columns):
    hashes: I64
    relations: I32
    types: I32
    times: I64


def night_of_0_5(sections: Sequence[memoryview]) -> Night:
    """They are exact for a relation of up to 16,384 rows. A larger one's days get a lower bound."""
    old = json.loads(bytes(sections[0]))
    rows, nodes = unpack_sections(_Rows, [sections[2]]).rows, unpack_sections(_LastSeen, [sections[4]]).rows
    found = [Counts.empty()]
    for code, (name, limit) in enumerate(old["relations"].items()):
        seen = nodes.where(nodes.relations == code)
        names = np.array([*map(hash_of, old["types"])], np.int64)[seen.types]
        types = dict(zip((seen.hashes ^ derive(name)).tolist(), names.tolist(), strict=True))
        for table in np.unique(rows.tables).tolist():
            its = rows.where((rows.relations == code) & (rows.tables == table))
            is_sampled = its.hashes <= limit
            found.append(_scaled(_count(its.where(is_sampled), name, types, table), limit / EVERY_KEY))
            found.append(_as_pairs(_count(its.where(~is_sampled), name, types, table)))
    scope = Scope(
        tables=[Declared(name=name, is_state=at in old["states"]) for at, name in enumerate(old["tables"])],
        starts=[None] * len(old["tables"]),
        types=old["types"],
        end=old["end"],
        now=old["end"],
        window=old["window"],
    )
    return Night(scope, Counts.concatenated(found).of_a_night())


def _count(rows: _Rows, relation: str, types: dict[int, int], table: int) -> Counts:
    """The type of a node is known only if that was sampled too."""
    source_types, target_types = (
        np.array([types.get(node, hash_of("")) for node in end.tolist()], np.int64)
        for end in (rows.sources, rows.targets)
    )
    relations = np.full_like(rows.times, hash_of(relation))
    edges = Edges(relations, rows.sources, rows.targets, source_types, target_types, rows.times, rows.counts)
    return count([edges], table)


def _scaled(found: Counts, rate: float) -> Counts:
    if rate == 1:
        return found
    found = found.where(~np.isin(found.kinds, EVENTS))  # Each may lack some of its rows.
    is_head, is_row = found.keys == HEAD, found.kinds == ROWS
    least = (np.sqrt(found.rows + _STANDARD_ERRORS**2 / 4) - _STANDARD_ERRORS / 2) ** 2 / rate
    return replace(
        found,
        rows=np.where(is_head, np.maximum(least.astype(np.int64), found.rows), found.rows),
        limits=np.where(is_row, (found.limits * rate).astype(np.int64), found.limits),
        keys=np.where(is_row & ~is_head, (found.keys * rate).astype(np.int64), found.keys),
    )


def _as_pairs(newest: Counts) -> Counts:
    """It also kept each table's newest and oldest rows, which say nothing of how many there were."""
    is_head = newest.keys == HEAD
    newest = replace(newest, rows=np.where(is_head, 0, newest.rows))
    return newest.where((newest.kinds == PAIRS) | (is_head & (newest.kinds == ROWS)))
