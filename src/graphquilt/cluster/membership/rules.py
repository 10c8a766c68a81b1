"""How a member starts when the others have no quorum. When they have one, it always joins afresh.

Raft is safe only if a voter remembers what it has acknowledged. journal/etcd-membership.md has the options.
"""

from collections.abc import Mapping
from enum import Enum, auto

from graphquilt.cluster.reports import DiskState


class Start(Enum):
    FOUND = auto()
    RESUME = auto()
    WAIT = auto()


def start_without_quorum(me: str, disks: Mapping[str, DiskState | None]) -> Start:
    """`disks` has every member, in the description's order. None stands for one that does not answer."""
    majority = len(disks) // 2 + 1
    sound = [name for name, state in disks.items() if state == "sound"]
    suspect = [name for name, state in disks.items() if state == "suspect"]
    silent = [name for name, state in disks.items() if state is None]

    if me in sound:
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
