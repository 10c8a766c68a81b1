"""The rules for how a member starts when the others have no quorum. If they have one, it joins as a new
member.

Raft is safe only if every voter remembers what it has acknowledged, so a member whose disk may be old must
not vote. journal/etcd-membership.md and journal/identity.md describe the options that we considered.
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
    """The count of heartbeats that is recorded on a member's disk."""

    heartbeats: int = 0
    witnessed: bool = False
    """Whether a majority of its witnesses were listening."""


class Age(Enum):
    """Whether a disk is the latest that its member had, or an older copy."""

    CURRENT = auto()
    OLD = auto()
    UNKNOWN = auto()


def majority_of(voters: int) -> int:
    return voters // 2 + 1


def age_of_disk(own: Count, remembered: Collection[int], witnesses: int) -> Age:
    """Compare the disk's count with those `remembered` by the witnesses that answered and know this
    member.
    """
    if any(count > own.heartbeats for count in remembered):
        return Age.OLD
    # With so many answers, one of them comes from the majority that would have heard a later heartbeat.
    enough = len(remembered) + majority_of(witnesses) > witnesses
    return Age.CURRENT if own.witnessed and enough else Age.UNKNOWN


def start_without_quorum(me: str, disks: Mapping[str, DiskState | None], age: Age = Age.CURRENT) -> Start:
    """`disks` has every member's disk, in the order of cluster.toml, with None for a member that is
    silent.
    """
    majority = majority_of(len(disks))
    sound = [name for name, state in disks.items() if state == "sound"]
    suspect = [name for name, state in disks.items() if state == "suspect"]
    silent = [name for name, state in disks.items() if state is None]

    if me in sound:
        if silent and age is not Age.CURRENT:
            return Start.WAIT  # The silent member may be the only one that knows that this disk is old.
        # If it cannot reach a majority it cannot help, and the others may have a quorum without it.
        return Start.RESUME if len(disks) - len(silent) >= majority else Start.WAIT
    if silent:
        return Start.WAIT  # The silent member may hold what this one has lost.
    if not sound and not suspect:
        return Start.FOUND if me == next(iter(disks)) else Start.WAIT
    # Most disks are restored copies, so waiting will not help. Only just enough copies take part to make a
    # quorum. A leader then needs the votes of the sound disks, which refuse a candidate with a shorter log.
    missing = max(0, majority - len(sound))
    return Start.RESUME if me in suspect[:missing] else Start.WAIT
