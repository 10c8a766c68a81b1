"""A mark says how far a catalog member has answered. Its own disk has it, and so have its witnesses'."""

from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from graphquilt.storage.catalog.head import Head


class Mark(NamedTuple):
    member: str
    epoch: str
    head: Head = Head()
    serial: int = 0
    """It grows with each mark of one disk, also if the head stays."""
    address: str = ""
    """Where the member runs. A copy of the cluster may have the same witnesses, but runs elsewhere."""

    def follows(self, earlier: "Mark") -> bool:
        """Whether a member that has not gone back in time could have left this mark after that one."""
        if self.head == earlier.head:
            return self.serial >= earlier.serial
        return self.head.includes(earlier.head)


def highest_head(marks: Iterable[Mark]) -> Head:
    """The head that includes whatever these marks of one epoch may have confirmed.

    Of two heads with one number, only that which more members have marked can be confirmed. If as many have
    marked each, this gives a head that no copy has, since either may be.
    """
    members = Counter(head for _, head in {(mark.member, mark.head) for mark in marks})
    number, most = max(((head.number, count) for head, count in members.items()), default=(0, 0))
    best = [head for head, count in members.items() if (head.number, count) == (number, most)]
    return best[0] if len(best) == 1 else Head(number)
