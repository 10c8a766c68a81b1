"""The head of a cluster's catalog. Each lasting commit replaces it, so the commits form a chain."""

import secrets
import zlib
from typing import Final, NamedTuple, Self

HEAD_KEY: Final = "head"


class Head(NamedTuple):
    """A commit builds only on a confirmed head. So a head includes each confirmed one of a lower number."""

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
