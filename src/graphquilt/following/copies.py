"""Telling the rows that a compaction or a rewrite brings again, from edges that have really been repeated.

A file is judged whole, against the rows that the night and its steps have dealt with. Of its rows, in turn:

1. those that steps have had from it before are done with;
2. a known file that it repeats wholly excuses each of its rows once, and so does one that has gone;
3. those that repeat a file which is still there *wait*, since that may be about to go;
4. the others are new.

Times only say which earlier files are worth reading. See journal/a-file-excuses-its-rows-once.md.
"""

from collections import Counter
from collections.abc import Iterable
from functools import cache, partial
from typing import NamedTuple

import numpy as np

from graphquilt.following.known_rows import KnownRows, Piece
from graphquilt.inputs.arrivals import Found
from graphquilt.inputs.roster import FileKey
from graphquilt.inputs.spans import Span
from graphquilt.kernels.columns import F64, I64, Mask
from graphquilt.method.recency import UNDATED
from graphquilt.storage.grouping import grouped

_NEARLY_ALL = 0.9
ALWAYS_COMPARED = 2_000_000
"""Among more of the night's rows of the same times, a file is read only if it may have been copied."""
MOST_COMPARED = 30_000_000
"""So many of the night's rows take about half a minute to read."""


class Verdict(NamedTuple):
    is_new: Mask
    is_repeat: Mask
    """These wait."""
    has_little_else: bool
    """If so, they do for as long as their `originals` stay."""
    has_little_new: bool
    """Then a file that had little else still has, though some of those have gone."""
    originals: set[FileKey]
    shared: Counter[FileKey]
    """How many of the repeats each file has, this one included."""
    copies: Piece
    """What the step must record of the rows that are excused, with these hashes."""
    hashes: I64
    in_doubt: int
    """So many rows are left out, though they may be new."""

    @property
    def has_copies(self) -> bool:
        return bool(self.copies.rows or self.copies.inherits)


def judge(file: FileKey, hashes: I64, times: I64, known: KnownRows, found: Found, end: float) -> Verdict:
    """`end` is the night's."""
    order = np.argsort(hashes)
    ascending = hashes[order]
    starts = np.flatnonzero(np.diff(ascending, prepend=~ascending[:1]))
    distinct, wanted = ascending[starts], np.diff(starts, append=len(hashes))
    unread = _read_what_it_may_copy(file, np.sort(times), known, found, end)
    matches = _matches(file, distinct, span_of(times), known, found)

    def places(pieces: Iterable[int]) -> I64:
        return np.concatenate([starts[:0], *(matches[at] for at in pieces)])

    def count(pieces: Iterable[int]) -> I64:
        return np.bincount(places(pieces), minlength=len(distinct))

    by_owner = grouped((known.owners[at], at) for at in matches)
    own = by_owner.pop(file, [])
    left, inherits = (wanted - count(own)).clip(min=0), []
    spent = count(at for at in matches if known.pieces[at].are_copies and known.owners[at] not in found.gone)
    for owner in sorted(by_owner, key=lambda each: (each not in found.gone, each)):
        if sum(len(matches[at]) for at in by_owner[owner]) < sum(
            known.pieces[at].rows for at in known.owned[owner]
        ):
            continue
        rows, counts = np.unique(places(by_owner[owner]), return_counts=True)
        if (counts <= left[rows]).all() and not (owner in found.gone and spent[rows].any()):
            left[rows] -= counts
            inherits.append(owner)
            own += by_owner.pop(owner)

    others = [at for pieces in by_owner.values() for at in pieces]
    gone = [at for at in others if known.owners[at] in found.gone]
    staying = sorted(set(others).difference(gone))
    credit = count(at for at in gone if not known.pieces[at].are_copies)
    credit -= count(at for at in own + staying if known.pieces[at].are_copies)
    copies = credit.clip(0, left)
    left -= copies
    doubtful = left * _in_doubt(times, known.spans(unread), end)[order[starts]] if unread else left * 0
    left -= doubtful
    repeats = np.minimum(left, count(staying))

    beside = [at for at in own if known.pieces[at].file != file and known.pieces[at].file not in found.gone]
    elsewhere = np.minimum(wanted, count(staying + beside) + doubtful).sum()
    # An original that went while its own repeats waited has brought those here, and they are no copies.
    sources = {known.pieces[at].file for at in own + gone}
    is_clear = all(each in found.finished for each in sources & found.gone)
    fresh = (left - repeats).sum() + len(
        places(at for at in own if _is_first_read_in(file, known.pieces[at]))
    )
    # A row that a file which has gone had too is a real repeat, if another file has used up that excuse.
    unexcused = repeats[count(gone) == 0].sum()
    is_the_rest = unexcused >= max(_NEARLY_ALL * (repeats.sum() + fresh), (1 - _NEARLY_ALL) * len(hashes))
    ranks = np.arange(len(hashes)) - starts.repeat(wanted)
    is_new, is_left = np.empty((2, len(hashes)), np.bool_)
    is_new[order], is_left[order] = ranks < (left - repeats).repeat(wanted), ranks < left.repeat(wanted)
    excused = distinct.repeat(copies)
    their_times = times[order[starts[copies > 0]]] if len(excused) else times
    shared = Counter({file: int(repeats.sum())})
    for at in staying:
        shared[known.owners[at]] += int(np.count_nonzero(repeats[matches[at]]))
    return Verdict(
        is_new=is_new,
        is_repeat=is_left & ~is_new,
        has_little_else=bool(elsewhere >= _NEARLY_ALL * len(hashes) or (is_clear and is_the_rest)),
        has_little_new=bool(is_clear and len(hashes) - fresh >= _NEARLY_ALL * len(hashes)),
        originals={known.owners[at] for at in staying} | {known.pieces[at].file for at in beside},
        shared=+shared,
        copies=Piece(file, span_of(their_times), len(excused), are_copies=True, inherits=tuple(inherits)),
        hashes=excused,
        in_doubt=int(doubtful.sum()),
    )


def _is_first_read_in(file: FileKey, piece: Piece) -> bool:
    """Or in an earlier version of it."""
    return piece.file[:2] == file[:2] and not piece.are_copies


def span_of(times: I64) -> Span:
    return Span(int(times.min()), int(times.max()))


def _read_what_it_may_copy(
    file: FileKey, times: I64, known: KnownRows, found: Found, end: float
) -> list[int]:
    """Returns the pieces that are too many to be read, or are not to be had. The times are in order."""
    pieces, owners, shared = known.pieces, known.owners, known.unread_among(times)
    may_share = cache(partial(found.may_share_rows, file[0]))
    near = [at for at in shared if may_share(owners[at][0])]
    of_the_night, too_many = [at for at in near if at < known.of_the_night], []
    of_steps = near[len(of_the_night) :]
    # After an erasure, only reading a file tells how many rows it still has.
    is_dear = not known.has_erasures and sum(pieces[at].rows for at in of_the_night) > ALWAYS_COMPARED
    if is_dear and np.mean(_within(times, known.spans(of_the_night))) < _NEARLY_ALL:
        of_the_night = [
            at
            for at in of_the_night
            if owners[at] == file or owners[at] in found.gone or 2 * shared[at] > pieces[at].rows
        ]
    is_late = times[0] > UNDATED and times[-1] <= end
    if is_late and sum(pieces[at].rows for at in of_the_night) > MOST_COMPARED:
        of_the_night, too_many = [], of_the_night
    return too_many + [at for at in of_the_night + of_steps if not known.read(at)]


def _matches(file: FileKey, distinct: I64, span: Span, known: KnownRows, found: Found) -> dict[int, I64]:
    """By piece, the place among the distinct hashes of each of its rows that has one of them."""
    pieces, places = known.matches(distinct, span)
    order = np.argsort(pieces, kind="stable")
    numbers, starts = np.unique(pieces[order], return_index=True)
    may_share = cache(partial(found.may_share_rows, file[0]))
    return {
        at: own
        for at, own in zip(numbers.tolist(), np.split(places[order], starts)[1:], strict=True)
        if not known.is_void(at) and may_share(known.owners[at][0])
    }


def _in_doubt(times: I64, unread: F64, end: float) -> Mask:
    if np.median(times) > end:  # A wrong clock in a file that is lost must not hide all new rows.
        unread[(unread[:, 1] > end) & (unread[:, 1] != times.max()), 1] = end
    return _within(times, unread[unread[:, 0] <= unread[:, 1]])


def _within(times: I64, spans: F64) -> Mask:
    starts, ends = np.sort(spans.T)
    return np.asarray(starts.searchsorted(times, "right") > ends.searchsorted(times))
