"""A mark says how far a catalog member has answered. Its own disk has it, and so have its witnesses'."""

import secrets
import zlib
from collections import Counter
from collections.abc import Iterable
from typing import Final, NamedTuple, Self

HEAD_KEY: Final = "head"


class Head(NamedTuple):
    """The head of a cluster's catalog. Each lasting commit replaces it, so the commits form a chain.

    A commit builds only on a confirmed head. So a head includes each confirmed one of a lower number.
    """

    number: int = 0
    nonce: str = ""

    @classmethod
    def parse(cls, value: bytes) -> Self:
        """Without the key, or with a damaged one, a copy of the catalog is at the start of its chain."""
        text, _, checksum = value.rpartition(b" ")
        if checksum != _checksum(text):
            return cls()
        number, _, nonce = text.decode().partition(" ")
        return cls(int(number), nonce)

    def encode(self) -> bytes:
        text = f"{self.number} {self.nonce}".encode()
        return b"%s %s" % (text, _checksum(text))

    def includes(self, other: "Head") -> bool:
        return self.number > other.number or self == other


def _checksum(text: bytes) -> bytes:
    return b"%08x" % zlib.crc32(text)


def new_nonce() -> str:
    return secrets.token_hex(8)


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
