"""How a member starts when the others have no quorum. When they have one, it always joins afresh.

Raft is safe only if a voter remembers what it has acknowledged. journal/etcd-membership.md and
journal/identity.md have the options.
"""

from collections.abc import Collection, Mapping
from enum import Enum, auto
from typing import NamedTuple

from graphquilt.cluster.reports import DiskState


class Start(Enum):
    FOUND = auto()
    RESUME = auto()
    WAIT = auto()


class Count(NamedTuple):
    """What a member's disk says of its heartbeats."""

    heartbeats: int = 0
    witnessed: bool = False
    """Whether a majority of its witnesses were listening."""


class Age(Enum):
    """Whether a disk is the last that its member had."""

    CURRENT = auto()
    OLD = auto()
    UNKNOWN = auto()


def majority_of(voters: int) -> int:
    return voters // 2 + 1


def age_of_disk(own: Count, remembered: Collection[int], witnesses: int) -> Age:
    """`remembered` has a count for each of the `witnesses` that answered and has heard of this member."""
    if any(count > own.heartbeats for count in remembered):
        return Age.OLD
    # With so many answers, one of them comes from the majority that would have heard a later heartbeat.
    enough = len(remembered) + majority_of(witnesses) > witnesses
    return Age.CURRENT if own.witnessed and enough else Age.UNKNOWN


def start_without_quorum(me: str, disks: Mapping[str, DiskState | None], age: Age = Age.CURRENT) -> Start:
    """`disks` has every member, in the description's order. None stands for one that does not answer."""
    majority = majority_of(len(disks))
    sound = [name for name, state in disks.items() if state == "sound"]
    suspect = [name for name, state in disks.items() if state == "suspect"]
    silent = [name for name, state in disks.items() if state is None]

    if me in sound:
        if silent and age is not Age.CURRENT:
            return Start.WAIT  # Only the silent one may know that this disk is a snapshot.
        # Cut off from a majority, it could not help, and could not know that it is not needed.
        return Start.RESUME if len(disks) - len(silent) >= majority else Start.WAIT
    if silent:
        return Start.WAIT  # The silent one may hold what this one has lost.
    if not sound and not suspect:
        return Start.FOUND if me == next(iter(disks)) else Start.WAIT
    # Most disks were replaced by copies, so nothing better will come. Only just enough of them take part:
    # then no leader is elected without the votes of the sound disks, which refuse a shorter log.
    missing = max(0, majority - len(sound))
    return Start.RESUME if me in suspect[:missing] else Start.WAIT
