"""The head of a cluster's catalog. Each lasting commit replaces it, so the commits form a chain."""

import secrets
from typing import Final, NamedTuple, Self

HEAD_KEY: Final = "head"


class Head(NamedTuple):
    """A commit builds only on a confirmed head. So a head includes each confirmed one of a lower number."""

    number: int = 0
    nonce: str = ""

    @classmethod
    def parse(cls, value: bytes) -> Self:
        """A catalog without the key is at the start of its chain."""
        number, _, nonce = value.decode().partition(" ")
        return cls(int(number or 0), nonce)

    def encode(self) -> bytes:
        return f"{self.number} {self.nonce}".encode()

    def includes(self, other: "Head") -> bool:
        return self.number > other.number or self == other


def new_nonce() -> str:
    return secrets.token_hex(8)
