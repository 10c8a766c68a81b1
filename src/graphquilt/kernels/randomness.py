"""Counter-based random numbers: each is a hash of a seed and a counter.

No generator has state, so the numbers do not depend on the thread that draws them or on their order.
"""

import hashlib

import numpy as np

from graphquilt.kernels.columns import F32, I64
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.settings import DIMENSION


def derive(*parts: object) -> int:
    """A seed for one purpose, such as derive(seed, "train", partition)."""
    return int.from_bytes(hashlib.sha256(ascii(parts).encode()).digest()[:8]) >> 1


@inline
def mix(seed: int, counter: int) -> int:
    """Hash the seed and the counter to 63 random bits, with SplitMix64."""
    z = np.uint64(seed) + np.uint64(counter) * np.uint64(0x9E3779B97F4A7C15)
    z = (z ^ (z >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    z = (z ^ (z >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return np.int64((z ^ (z >> np.uint64(31))) >> np.uint64(1))  # type: ignore[return-value]


@inline
def below(bits: int, bound: int) -> int:
    """Turn the upper 31 of 63 random bits into an integer under `bound`. It never falls as `bits` grows."""
    return (bits >> 32) * bound >> 31


@inline
def fraction(bits: int) -> float:
    """Turn the lower 24 random bits into a number in [0, 1)."""
    return (bits & 0xFFFFFF) / 0x1000000


@kernel("i8[::1](i8, i8[::1])")
def hashes(seed: int, counters: I64) -> I64:
    result = np.empty(len(counters), np.int64)
    for i in range(len(counters)):
        result[i] = mix(seed, counters[i])
    return result


def reseeded(mixed: I64, seed: int, other: int) -> I64:
    """For each result of `mix` with one seed, the two that its counter may give with another."""
    z = mixed.astype(np.uint64)[:, None] << np.uint64(1) | np.arange(2, dtype=np.uint64)
    for shift, factor in ((31, 0x94D049BB133111EB), (27, 0xBF58476D1CE4E5B9), (30, 0x9E3779B97F4A7C15)):
        z ^= z >> np.uint64(shift) ^ z >> np.uint64(2 * shift)
        z -= np.uint64(seed % 2**64 if shift == 30 else 0)
        z *= np.uint64(pow(factor, -1, 2**64))
    return hashes(other, z.view(np.int64).ravel()).reshape(-1, 2)


@kernel("f4[:, ::1](i8, i8[::1])")
def random_vectors(seed: int, counters: I64) -> F32:
    """A random vector of about unit length for each counter."""
    vectors = np.empty((len(counters), DIMENSION), np.float32)
    spread = np.sqrt(12 / DIMENSION)
    for i in range(len(counters)):
        row_seed = mix(seed, counters[i])
        for j in range(DIMENSION):
            vectors[i, j] = (fraction(mix(row_seed, j)) - 0.5) * spread
    return vectors
