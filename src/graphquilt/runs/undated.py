"""The test of order for two runs that neither a date nor their newest edges put in order.

Nothing can show which of those is later, so a new night passes unless there is a sign that it is old. This is
a best effort, and is not to be extended: a date is the remedy for whatever it misses.
"""

import operator
import os
from collections.abc import Iterable, Mapping, Sequence
from itertools import pairwise
from pathlib import Path
from statistics import median_low
from typing import Final

from graphquilt.pipeline.facts import SAME_END, RunFacts
from graphquilt.runs.dates import HOUR
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import RecordChanges, RunRecord, normalised

_SAME_DELIVERY_SECONDS: Final = HOUR
"""Several nights that are copied at once may arrive in any order."""
_UNLIKE_FOR_EACH_CHANCE: Final = 16
"""The bytes of unrelated sketches agree once in 256 times. This leaves room for bad luck."""
_ODD_FOR_EACH_STRAY: Final = 4
"""A night that lies between two others may still differ from both here and there, since edges recur."""


def why_earlier(ledger: Ledger, run: RunRecord, current: RunRecord) -> str | None:
    if run.facts is None or current.facts is None:
        return None
    nights = ledger.nights()
    earlier = [facts for run_id, facts in nights.items() if run_id != current.id]
    moves_on = bool(earlier) and _moves_on(run.facts, current.facts, earlier[-1])
    if run.input_order < current.data_order and not moves_on:
        return f"its ID or its path was first submitted before the input of run {current.id}"
    asked = run.spec.snapshot.asked
    is_in_place = run.place == current.place or bool(asked and asked == current.spec.snapshot.asked)
    line = _line(nights)
    if _is_among(run.facts, line, may_correct=is_in_place or _end_in_turn(line)):
        return f"its edges are those of a night before run {current.id}, unless it corrects that run"
    if _has_older_files(run, current) and not (moves_on or is_in_place):
        return f"its files are older than those of run {current.id}"
    return None


def first_submitted(ledger: Ledger, new: RunRecord) -> RecordChanges:
    """The orders of the earliest submissions that had this input, this ID or this source."""
    earlier = ledger.submitted()
    hashes = new.input_hashes()
    same_data = [past for _, past in earlier if hashes & past.input_hashes()]
    same = same_data + [past for past_id, past in earlier if past_id == new.id]
    spellings = _spellings(new)
    same_source = [past for _, past in earlier if past.source in spellings]
    current = ledger.current()
    # A path such as /data/latest gets new data every night, so it says nothing about the data's age.
    is_reused = len({past.content or past.fingerprint for past in same_source if past.published}) > 1
    if not is_reused and not (current and _has_same_path(new, current)):
        same += same_source

    def earliest(orders: Iterable[int]) -> int | None:
        return min((order for order in orders if order < new.order), default=None)

    return {
        "first_submitted": earliest(past.input_order for past in same),
        "data_first_submitted": earliest(past.data_order or past.input_order for past in same_data),
    }


def _has_same_path(new: RunRecord, current: RunRecord) -> bool:
    """A relative path that is typed alike may be another, unless it is a link that has been moved."""
    typed = os.path.normpath(Path(new.spec.snapshot.source).absolute())
    if current.spec.snapshot.place and normalised(typed) == new.place:
        return new.place == current.place
    return bool(_spellings(new) & _spellings(current))


def _spellings(run: RunRecord) -> set[str]:
    """Its source as it was typed counts too, since that may be a link that is moved every night."""
    return {run.place, normalised(run.spec.snapshot.source)}


def _has_older_files(run: RunRecord, current: RunRecord) -> bool:
    """Files that were dated after their own snapshot had a wrong clock."""
    theirs = current.spec.snapshot.written
    is_believed = theirs <= current.snapshot_cost.ended + _SAME_DELIVERY_SECONDS
    return is_believed and 0 < run.spec.snapshot.written < theirs - _SAME_DELIVERY_SECONDS


def _line(nights: Mapping[str, RunFacts]) -> list[RunFacts]:
    """The nights that are known to have led to the current one, oldest first.

    A fresh or promoted night may have gone back in time. So those before it count only if its edges move on.
    """
    line: list[RunFacts] = []
    seen: list[RunFacts] = []
    last_id = None
    for run_id, night in nights.items():
        if night.follows != last_id and not (len(seen) > 1 and _moves_on(night, seen[-1], seen[-2])):
            line = []
        line.append(night)
        seen.append(night)
        last_id = run_id
    return line


def _end_in_turn(line: Sequence[RunFacts]) -> bool:
    """Whether each night ends clearly after the last, so that one which ends with the last is that night."""
    ends = [night.census.end if night.census else None for night in line]
    steps = [0 if earlier is None or later is None else later - earlier for earlier, later in pairwise(ends)]
    return min(steps, default=0) > SAME_END


def _is_among(tonight: RunFacts, line: Sequence[RunFacts], *, may_correct: bool) -> bool:
    """Whether its edges place it among these nights, or before them all.

    If it `may_correct` the last night, then to undo some of that night's changes is no sign of age.
    """
    line = [night for at, night in enumerate(line) if not (at and _has_same_edges(line[at - 1], night))]
    steps = list(pairwise(map(_long_sketch, line)))
    usual = median_low([sum(map(operator.ne, *step)) for step in steps if all(step)] or [0])
    ours = _long_sketch(tonight)
    if any(_lies_between(ours, *step, usual) for step in (steps[:-1] if may_correct else steps)):
        return True
    # To undo one night's changes is also what a sound night does after a bad one.
    return len(steps) > 1 and all(_lies_between(earlier, ours, later, usual) for earlier, later in steps[:2])


def _lies_between(night: bytes, one: bytes, other: bytes, usual: int) -> bool:
    """Whether a sketch has some of the changes from one to the other, lacks some, and has hardly any others.

    While a burst of edges fades, the others are few beside those, but as many as is `usual` for a night.
    """
    if not (night and one and other):
        return False
    fewer, strays, by_chance = _odd_bytes([one, night, other])
    return fewer > _ODD_FOR_EACH_STRAY * (strays + 1) + by_chance and strays <= usual / 2 + by_chance


def _moves_on(tonight: RunFacts, last_night: RunFacts, night_before: RunFacts) -> bool:
    """A later night keeps what last night changed, and changes what both had. An earlier one undoes that."""
    sketches = [_sketch(night) for night in (tonight, last_night, night_before)]
    if not all(sketches):
        return False
    fewer, undone, by_chance = _odd_bytes(sketches)
    return fewer > 2 * undone + by_chance


def _odd_bytes(sketches: Sequence[bytes]) -> tuple[int, int, int]:
    """In how many bytes one of three sketches differs from the other two.

    That is given for the end that has fewer, and for the middle. Then comes how many may be due to chance.
    """
    first = middle = last = unlike = 0
    for a, b, c in zip(*sketches, strict=True):
        first += a != b == c
        middle += b != a == c
        last += c != a == b
        unlike += len({a, b, c}) == 3
    return min(first, last), middle, unlike // _UNLIKE_FOR_EACH_CHANCE


def _has_same_edges(one: RunFacts, other: RunFacts) -> bool:
    if not (one.census and other.census and _sketch(one)):
        return False
    return _sketch(one) == _sketch(other) and one.census.edges == other.census.edges


def _sketch(night: RunFacts) -> bytes:
    return bytes.fromhex(night.census.distinct.sketch) if night.census and night.census.distinct else b""


def _long_sketch(night: RunFacts) -> bytes:
    return bytes.fromhex(night.census.distinct.long_sketch) if night.census and night.census.distinct else b""
