"""The pairs of nodes that are never trained on, so that any night can be scored on them.

Each pair has a *ticket*: a hash of its two keys, which is the same on every night and with every seed. Pairs
with a low ticket are *reserved*. So repeated edges, the reverse edge and other relations between the same two
nodes are reserved together, whenever they come, and a run hands on no record of pairs: only one threshold.

A node whose every edge is reserved is *loose*. It is left out of training, and `folding` places it.
"""

from typing import Self

import numpy as np

from graphquilt.dataflow import Task
from graphquilt.dataflow.tasks import RunSpec
from graphquilt.kernels.columns import I64
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.randomness import mix
from graphquilt.method.recency import UNDATED
from graphquilt.pipeline.held import NO_TICKET
from graphquilt.pipeline.history import last_run
from graphquilt.settings import Frozen

TICKETS = 1 << 63
HELD_OUT_FOR_EACH_SCORED = 1.5
"""A third of the held-out edges fit the bias. The others give the score, so the fit cannot flatter it."""
NEWEST_SHARE = 0.02
"""The share of a graph's edges that one night is taken to bring."""
_MORE_WITH_TIMES = 5
_MOST_WITH_TIMES = 0.05
"""Only a night's own edges give the second score, so a graph with times reserves more, up to this share."""


class Reserve(Frozen):
    sampled: int
    """Pairs with a lower ticket are tonight's random sample. A growing graph's is a part of the last one."""
    unseen: int
    """No night since the last fresh run has trained on a pair with a lower ticket, so only those are scored.

    A continued run starts from vectors that remember every other pair, and would score too well on them.
    """
    last_time: int = UNDATED
    """Where the log ended in the run that tonight continues."""

    @classmethod
    def of(cls, task: Task) -> Self:
        sampled, unseen = _thresholds(task.spec)
        if not task.spec.continues:
            return cls(sampled=sampled, unseen=unseen)
        unseen = min(unseen, unseen_last_night(task) or 0)
        return cls(sampled=sampled, unseen=unseen, last_time=last_run(task).latest)


def _thresholds(spec: RunSpec) -> tuple[int, int]:
    """Those that tonight wants for its random sample, and for all that it reserves."""
    wanted = spec.settings.holdout_share
    enough = spec.settings.holdout_edges / max(spec.snapshot.edge_rows, 1)
    sampled = reserved = min(wanted, enough)
    if spec.snapshot.has_times:
        reserved = max(sampled, min(_MORE_WITH_TIMES * wanted, _MOST_WITH_TIMES, enough / NEWEST_SHARE))
    return _threshold(sampled), _threshold(reserved)


def _threshold(scored_share: float) -> int:
    return int(HELD_OUT_FOR_EACH_SCORED * scored_share * TICKETS)


def lasting(tickets: I64, spec: RunSpec, reserve: Reserve) -> I64:
    """The tickets that tonight, or any night that continues it, may reserve. The rest need not be stored."""
    return np.where(
        tickets < max(_threshold(spec.settings.holdout_share), reserve.unseen), tickets, NO_TICKET
    )


def unseen_last_night(task: Task) -> int | None:
    """The previous run's `Reserve.unseen`. It is None if only a blob that is lost had it, as up to 0.3."""
    last = last_run(task)
    if last.unseen_below is not None:
        return last.unseen_below
    if last.unseen and task.spec.can_use(last.unseen):
        [words] = task.blobs.read_sections([(last.unseen, 0)])
        return int(np.frombuffer(words, np.int64)[-1])
    if last.spare_unseen:
        # This bound may be some pair's ticket, of which a power of two keeps no trace.
        return 1 << last.spare_unseen[-1].bit_length() >> 1
    return None


@inline
def ticket(one: int, other: int) -> int:
    """Of the pair whose keys have these hashes."""
    return mix(min(one, other), max(one, other))


@kernel("i8[::1](i8[::1], i8[::1])")
def tickets_of(ones: I64, others: I64) -> I64:
    tickets = np.empty(len(ones), np.int64)
    for edge in range(len(ones)):
        tickets[edge] = ticket(ones[edge], others[edge])
    return tickets
