"""Hashing, comparing and moving many short strings. String i is text[bounds[i]:bounds[i + 1]]."""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from graphquilt.kernels.columns import I32, I64, U8
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.randomness import mix

_TOGETHER = 4
"""Each step of a hash must wait for the one before, so this many strings take their steps in turn."""


def _call_c(name: str, result: Any) -> Any:
    """Emit a call of the C function name(&one[start], &other[other_start], count)."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        arrays = (context.make_array(signature.args[at])(context, builder, args[at]) for at in (0, 2))
        pointers = [builder.gep(array.data, [at]) for array, at in zip(arrays, args[1::2], strict=True)]
        kind = ir.FunctionType(result, [*(pointer.type for pointer in pointers), args[4].type])
        return builder.call(cgutils.get_or_insert_function(builder.module, kind, name), [*pointers, args[4]])

    return emit


@intrinsic
def _copy(_: Any, target: Any, at: Any, source: Any, start: Any, count: Any) -> Any:
    signature = types.voidptr(target, types.intp, source, types.intp, types.intp)
    return signature, _call_c("memcpy", cgutils.voidptr_t)


@intrinsic
def _compare(_: Any, one: Any, start: Any, other: Any, other_start: Any, count: Any) -> Any:
    return types.int32(one, types.intp, other, types.intp, types.intp), _call_c("memcmp", ir.IntType(32))


@inline
def same_text(text: U8, bounds: I64, a: int, b: int) -> bool:
    length = bounds[a + 1] - bounds[a]
    return bool(
        length == bounds[b + 1] - bounds[b] and not _compare(text, bounds[a], text, bounds[b], length)
    )


@kernel("i8[::1](u1[::1], i8[::1])")
def hash_texts(text: U8, bounds: I64) -> I64:
    """Published runs hold these hashes, so they must never change."""
    words = bounds[1:] - bounds[:-1]
    for first in range(0, len(words), _TOGETHER):
        rows, shared = range(first, min(first + _TOGETHER, len(words))), 0
        if len(rows) == _TOGETHER:
            a, b, c, d = words[first], words[first + 1], words[first + 2], words[first + 3]
            shared = min(a, b, c, d)
            for at in range(shared):
                a, b = mix(a, text[bounds[first] + at] + 1), mix(b, text[bounds[first + 1] + at] + 1)
                c, d = mix(c, text[bounds[first + 2] + at] + 1), mix(d, text[bounds[first + 3] + at] + 1)
            words[first], words[first + 1], words[first + 2], words[first + 3] = a, b, c, d
        for row in rows:
            for at in range(bounds[row] + shared, bounds[row + 1]):
                words[row] = mix(words[row], text[at] + 1)
    return words


@kernel("u1[::1](u1[::1], i8[::1], i4[::1])")
def take_texts(text: U8, starts: I64, lengths: I32) -> U8:
    """Gather strings without building an index for each byte, since a shard's ids can exceed 2 GiB."""
    taken, done = np.empty(lengths.sum(), np.uint8), 0
    for row, length in enumerate(lengths):
        _copy(taken, done, text, starts[row], length)
        done += length
    return taken


@kernel("u1[::1](u1[::1], i8[::1], i4[::1])")
def scatter_texts(text: U8, starts: I64, lengths: I32) -> U8:
    """The reverse of `take_texts`: each of the consecutive strings goes to its start."""
    scattered, done = np.empty(len(text), np.uint8), 0
    for row, length in enumerate(lengths):
        _copy(scattered, starts[row], text, done, length)
        done += length
    return scattered
