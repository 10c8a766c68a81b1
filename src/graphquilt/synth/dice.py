"""Counter-based randomness: a number depends on what it is for, never on what was drawn before it."""

from dataclasses import dataclass
from typing import TypeAlias

import numpy as np
import xxhash
from numpy.typing import NDArray

Ints: TypeAlias = NDArray[np.int64]
Floats: TypeAlias = NDArray[np.float64]


def _scramble(bits: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """SplitMix64's finaliser, in place."""
    bits ^= bits >> 30
    bits *= 0xBF58476D1CE4E5B9
    bits ^= bits >> 27
    bits *= 0x94D049BB133111EB
    bits ^= bits >> 31
    return bits


def _word(purpose: str) -> np.uint64:
    return np.uint64(xxhash.xxh3_64_intdigest(purpose.encode()))


@dataclass(frozen=True)
class Dice:
    """One die for each of many things. A die shows the same face whenever it is asked the same question."""

    keys: NDArray[np.uint64]

    @classmethod
    def of(cls, seed: int, kind: str, numbers: Ints) -> "Dice":
        return cls(_scramble(numbers.astype(np.uint64) + _word(f"{seed} {kind}")))

    def __getitem__(self, which: Ints | NDArray[np.bool_]) -> "Dice":
        return Dice(self.keys[which])

    def fork(self, kind: str, numbers: Ints) -> "Dice":
        return Dice(_scramble((self.keys ^ _word(kind)) + numbers.astype(np.uint64)))

    def uniform(self, question: str) -> Floats:
        """From 0 up to, but never, 1."""
        return np.asarray((_scramble(self.keys ^ _word(question)) >> 11).view(np.int64) * 2.0**-53)

    def below(self, question: str, limit: int | Ints) -> Ints:
        return (self.uniform(question) * limit).astype(np.int64)

    def zipf(self, question: str, limit: int | Ints) -> Ints:
        """Below the limit, with a chance that falls as one over the number."""
        return ((limit + 1.0) ** self.uniform(question)).astype(np.int64) - 1

    def lognormal(self, question: str, sigma: float) -> Floats:
        """With a mean of 1."""
        radius = np.sqrt(-2 * np.log1p(-self.uniform(question)))
        normal = radius * np.cos(2 * np.pi * self.uniform(f"{question}, angle"))
        return np.asarray(np.exp(sigma * normal - sigma**2 / 2))

    def last_night(self, event: str, chance: float, tonight: int) -> Ints:
        """When something with this chance each night last happened, or 0 if it never has."""
        last = np.zeros(len(self.keys), np.int64)
        for night in range(1, tonight + 1):
            last[self.uniform(f"{event} on night {night}") < chance] = night
        return last
