"""Counter-based random numbers.

Each number is a hash of a key and of a string that says what it is for. It does not depend on what was drawn
before, so any part of a graph can be generated alone, in any order. Because those strings are hashed,
rewording one changes the graph.
"""

from dataclasses import dataclass
from typing import TypeAlias

import numpy as np
import xxhash
from numpy.typing import NDArray

Ints: TypeAlias = NDArray[np.int64]
Floats: TypeAlias = NDArray[np.float64]


def _mix(bits: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Apply SplitMix64's finaliser in place."""
    bits ^= bits >> 30
    bits *= 0xBF58476D1CE4E5B9
    bits ^= bits >> 27
    bits *= 0x94D049BB133111EB
    bits ^= bits >> 31
    return bits


def _hash(purpose: str) -> np.uint64:
    return np.uint64(xxhash.xxh3_64_intdigest(purpose.encode()))


@dataclass(frozen=True)
class KeyedRandom:
    """An array of random generators. Each always gives the same number for the same purpose."""

    keys: NDArray[np.uint64]

    @classmethod
    def of(cls, seed: int, kind: str, numbers: Ints) -> "KeyedRandom":
        """Make a generator for each of some numbered things of one kind, such as nodes."""
        return cls(_mix(numbers.astype(np.uint64) + _hash(f"{seed} {kind}")))

    def __getitem__(self, which: Ints | NDArray[np.bool_]) -> "KeyedRandom":
        return KeyedRandom(self.keys[which])

    def fork(self, kind: str, numbers: Ints) -> "KeyedRandom":
        """Derive an independent generator from each, such as one for a node's n-th edge."""
        return KeyedRandom(_mix((self.keys ^ _hash(kind)) + numbers.astype(np.uint64)))

    def uniform(self, purpose: str) -> Floats:
        """Draw numbers that are at least 0 and less than 1."""
        return np.asarray((_mix(self.keys ^ _hash(purpose)) >> 11).view(np.int64) * 2.0**-53)

    def below(self, purpose: str, limit: int | Ints) -> Ints:
        return (self.uniform(purpose) * limit).astype(np.int64)

    def zipf(self, purpose: str, limit: int | Ints) -> Ints:
        """Draw integers below the limit. The probability of n is roughly proportional to 1 / (n + 1)."""
        return ((limit + 1.0) ** self.uniform(purpose)).astype(np.int64) - 1

    def lognormal(self, purpose: str, sigma: float) -> Floats:
        """Draw from a log-normal distribution whose mean is 1."""
        radius = np.sqrt(-2 * np.log1p(-self.uniform(purpose)))
        normal = radius * np.cos(2 * np.pi * self.uniform(f"{purpose}, angle"))
        return np.asarray(np.exp(sigma * normal - sigma**2 / 2))

    def last_night(self, event: str, probability: float, tonight: int) -> Ints:
        """Return the last night on which an event with this nightly probability happened, or 0 if none."""
        last = np.zeros(self.keys.shape, np.int64)
        for night in range(1, tonight + 1):
            last[self.uniform(f"{event} on night {night}") < probability] = night
        return last
