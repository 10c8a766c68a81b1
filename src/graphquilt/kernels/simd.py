"""A SIMD vector of sixteen floats, as a Numba type, and the operations that kernels can apply to it.

This module fixes the width and the order of every sum, which a compiler would choose to suit the processor,
and a fused multiply-add is rounded alike everywhere. So AVX-512 runs these operations at full speed, and
AVX2, NEON and SSE2 give the very same bits. No bounds are checked, and the rows of a matrix must be
contiguous.

A function marked `@intrinsic` runs when a kernel is compiled. It returns its signature, and a function that
emits its LLVM instructions. A kernel calls it without the first parameter.
"""

import operator
from functools import partial
from itertools import product
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, lower_builtin, models, register_model, type_callable

WIDTH = 16
TILE = (8, 2 * WIDTH)
"""The rows and columns of a matrix product that are computed at once."""

_FLOATS = ir.VectorType(ir.FloatType(), WIDTH)
_INT = ir.IntType(32)
_INTS = ir.VectorType(_INT, WIDTH)


class _Vector(types.Type):
    def __init__(self) -> None:
        super().__init__(name="simd_vector")


_vector = _Vector()


@register_model(_Vector)
class _VectorModel(models.PrimitiveModel):
    def __init__(self, manager: Any, kind: Any) -> None:
        super().__init__(manager, kind, _FLOATS)


def _define(operation: Any, instruction: str) -> None:
    """Let kernels use a Python operator on SIMD vectors."""

    def emit(_: Any, builder: Any, __: Any, args: Any) -> Any:
        return getattr(builder, instruction)(*args)

    type_callable(operation)(lambda _: lambda a, b: _vector if a == b == _vector else None)
    lower_builtin(operation, _vector, _vector)(emit)


_define(operator.add, "fadd")
_define(operator.sub, "fsub")
_define(operator.mul, "fmul")


def _address(context: Any, builder: Any, signature: Any, args: Any) -> Any:
    """The address of matrix[row, column], or of values[index], where those are the first arguments."""
    matrix = context.make_array(signature.args[0])(context, builder, args[0])
    places = range(1, 1 + signature.args[0].ndim)
    index = [context.cast(builder, args[i], signature.args[i], types.intp) for i in places]
    return cgutils.get_item_pointer(context, builder, signature.args[0], matrix, index)


def _beside(context: Any, builder: Any, kind: Any, matrix: Any, *at: tuple[Any, int]) -> Any:
    """The address of matrix[row, column], where each index is given as a value and a constant offset."""
    index = [builder.add(value, value.type(step)) for value, step in at]
    return _address(context, builder, types.void(kind, types.intp, types.intp), [matrix, *index])


def _load(builder: Any, address: Any, kind: Any = _FLOATS) -> Any:
    return builder.load(builder.bitcast(address, kind.as_pointer()), align=1)


def _store(builder: Any, address: Any, value: Any) -> None:
    builder.store(value, builder.bitcast(address, value.type.as_pointer()), align=1)


def _integers(bits: int, count: int) -> Any:
    return ir.VectorType(ir.IntType(bits), count)


def _shuffle(builder: Any, a: Any, b: Any, order: list[int]) -> Any:
    return builder.shuffle_vector(a, b, ir.Constant(_INTS, order))


def _constant(value: float) -> Any:
    return ir.Constant(_FLOATS, [value] * WIDTH)


def _call(builder: Any, name: str, result: Any, args: Any) -> Any:
    """Call one of LLVM's own functions."""
    kind = ir.FunctionType(result, [arg.type for arg in args])
    return builder.call(cgutils.get_or_insert_function(builder.module, kind, f"llvm.{name}"), args)


def _fma(builder: Any, *args: Any) -> Any:
    return _call(builder, "fma.v16f32", _FLOATS, args)


def _larger(builder: Any, a: Any, b: Any) -> Any:
    return builder.select(builder.fcmp_ordered(">", a, b), a, b)


def _reduce(builder: Any, value: Any, combine: Any) -> Any:
    """Combine the sixteen floats into one, by halves, so that the order is always the same."""
    for half in (8, 4, 2, 1):
        value = combine(value, _shuffle(builder, value, value, [i ^ half for i in range(WIDTH)]))
    return builder.extract_element(value, _INT(0))


@intrinsic
def load(_: Any, matrix: Any, row: Any, column: Any) -> Any:
    """The sixteen floats that begin at matrix[row, column]."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        return _load(builder, _address(context, builder, signature, args))

    return _vector(matrix, row, column), emit


@intrinsic
def store(_: Any, matrix: Any, row: Any, column: Any, value: Any) -> Any:
    """Write sixteen floats, beginning at matrix[row, column]."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        _store(builder, _address(context, builder, signature, args), args[3])

    return types.void(matrix, row, column, value), emit


@intrinsic
def load_integers(_: Any, matrix: Any, row: Any, column: Any) -> Any:
    """The sixteen signed integers that begin at matrix[row, column], converted to floats."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        integers = _integers(bits=matrix.dtype.bitwidth, count=WIDTH)
        return builder.sitofp(_load(builder, _address(context, builder, signature, args), integers), _FLOATS)

    return _vector(matrix, row, column), emit


@intrinsic
def prefetch(_: Any, matrix: Any, row: Any, column: Any) -> Any:
    """Ask the processor to bring matrix[row, column] into its cache."""
    return types.void(matrix, row, column), _emit_prefetch


@intrinsic
def prefetch_item(_: Any, values: Any, index: Any) -> Any:
    """The same for values[index] of a one-dimensional array."""
    return types.void(values, index), _emit_prefetch


def _emit_prefetch(context: Any, builder: Any, signature: Any, args: Any) -> None:
    address = builder.bitcast(_address(context, builder, signature, args), cgutils.voidptr_t)
    _call(builder, "prefetch.p0", ir.VoidType(), [address, _INT(0), _INT(2), _INT(1)])


@intrinsic
def count_ones(_: Any, word: Any) -> Any:
    """How many bits are set in a 64-bit word."""
    return types.int64(types.int64), lambda _, builder, __, args: builder.ctpop(args[0])


def _spread(builder: Any, scalar: Any) -> Any:
    first = builder.insert_element(_constant(0), scalar, _INT(0))
    return _shuffle(builder, first, first, [0] * WIDTH)


@intrinsic
def splat(_: Any, value: Any) -> Any:
    """A vector with the same value in all sixteen places."""
    return _vector(types.float32), lambda _, builder, __, args: _spread(builder, args[0])


@intrinsic
def fma(_: Any, a: Any, b: Any, c: Any) -> Any:
    """The fused multiply-add a * b + c, which rounds only once."""
    return _vector(a, b, c), lambda _, builder, __, args: _fma(builder, *args)


@intrinsic
def larger(_: Any, a: Any, b: Any) -> Any:
    """The elementwise maximum of two vectors."""
    return _vector(a, b), lambda _, builder, __, args: _larger(builder, *args)


@intrinsic
def smaller(_: Any, a: Any, b: Any) -> Any:
    """The elementwise minimum of two vectors."""
    return _vector(a, b), lambda _, builder, __, args: builder.select(builder.fcmp_ordered("<", *args), *args)


@intrinsic
def floor(_: Any, value: Any) -> Any:
    """Each float rounded down to a whole number."""
    return _vector(value), lambda _, builder, __, args: _call(builder, "floor.v16f32", _FLOATS, args)


@intrinsic
def total(_: Any, value: Any) -> Any:
    """The sum of a vector's floats."""
    return types.float32(value), lambda _, builder, __, args: _reduce(builder, args[0], builder.fadd)


@intrinsic
def largest(_: Any, value: Any) -> Any:
    """The maximum of a vector's floats."""
    return types.float32(value), lambda _, builder, __, args: _reduce(
        builder, args[0], partial(_larger, builder)
    )


@intrinsic
def from_bits(_: Any, value: Any) -> Any:
    """The floats whose bit patterns are these values, cut down to integers."""
    return _vector(value), lambda _, builder, __, args: builder.bitcast(
        builder.fptosi(args[0], _INTS), _FLOATS
    )


@intrinsic
def store_bytes(_: Any, matrix: Any, row: Any, column: Any, value: Any) -> Any:
    """Store values that fit in a byte, signed or not, as sixteen bytes. They are rounded towards zero."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        as_bytes = builder.trunc(builder.fptosi(args[3], _INTS), _integers(bits=8, count=WIDTH))
        _store(builder, _address(context, builder, signature, args), as_bytes)

    return types.void(matrix, row, column, value), emit


def _features(context: Any) -> list[str]:
    return list(context.codegen().magic_tuple()[2].split(","))


def _emit_tile(context: Any, builder: Any, signature: Any, args: Any, accumulate: Any, finish: Any) -> None:
    """A tile of a matrix product. As many sums run at once as the processor has registers for."""
    out, a, b = (partial(_beside, context, builder, signature.args[i], args[i]) for i in range(3))
    row, column, inner = args[3:]
    rows, columns = TILE if "+avx512f" in _features(context) else (4, WIDTH)
    for top, left in product(range(0, TILE[0], rows), range(0, TILE[1], columns)):
        downs = range(top, top + rows)
        acrosses = range(left, left + columns, WIDTH)
        sums = {at: cgutils.alloca_once_value(builder, _constant(0)) for at in product(downs, acrosses)}
        with cgutils.for_range(builder, inner) as loop:
            k = loop.index, 0
            lines = {j: _load(builder, b(k, (column, j))) for j in acrosses}
            for (i, j), cell in sums.items():
                factor = _spread(builder, builder.load(a((row, i), k)))
                builder.store(accumulate(factor, lines[j], builder.load(cell)), cell)
        for (i, j), cell in sums.items():
            _store(builder, out((row, i), (column, j)), finish(builder.load(cell)))


@intrinsic
def multiply_tile(_: Any, out: Any, a: Any, b: Any, row: Any, column: Any, inner: Any) -> Any:
    """The 8 x 32 tile at [row, column] of out = a[:, :inner] @ b[:inner]. `a` may have any strides."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        _emit_tile(context, builder, signature, args, partial(_fma, builder), lambda sums: sums)

    return types.void(out, a, b, types.intp, types.intp, types.intp), emit


@intrinsic
def multiply_bytes_tile(_: Any, out: Any, a: Any, b: Any, row: Any, column: Any, inner: Any) -> Any:
    """The same, where each element of `a` and `b` is really four bytes, and their product is a dot product.

    The bytes of `a` must be from 0 to 127, and those of `b` are signed. The sums are exact integers.
    """

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        def accumulate(*operands: Any) -> Any:
            integers = (builder.bitcast(operand, _INTS) for operand in operands)
            return builder.bitcast(_add_byte_products(_features(context), builder, *integers), _FLOATS)

        def finish(sums: Any) -> Any:
            return builder.sitofp(builder.bitcast(sums, _INTS), _FLOATS)

        _emit_tile(context, builder, signature, args, accumulate, finish)

    return types.void(out, a, b, types.intp, types.intp, types.intp), emit


def _add_byte_products(features: list[str], builder: Any, a: Any, b: Any, sums: Any) -> Any:
    """To each of the sums, add the dot product of the four bytes in the same place of `a` and of `b`."""
    if "+avx512vnni" in features:
        return _call(builder, "x86.avx512.vpdpbusd.512", _INTS, [sums, a, b])
    if "+avx2" in features:
        halves = []
        ones = ir.Constant(_integers(16, 16), [1] * 16)
        for first in (0, WIDTH // 2):
            order = ir.Constant(_integers(32, 8), list(range(first, first + 8)))
            factors = [builder.bitcast(builder.shuffle_vector(x, x, order), _integers(8, 32)) for x in (a, b)]
            # The sums of two products have 16 bits, which seven-bit factors cannot overflow.
            pairs = _call(builder, "x86.avx2.pmadd.ub.sw", ones.type, factors)
            halves.append(_call(builder, "x86.avx2.pmadd.wd", order.type, [pairs, ones]))
        return builder.add(sums, _shuffle(builder, halves[0], halves[1], list(range(WIDTH))))
    for byte in range(4):
        up, down = (ir.Constant(_INTS, [bits] * WIDTH) for bits in (24 - 8 * byte, 24))
        sums = builder.add(sums, builder.mul(*(builder.ashr(builder.shl(x, up), down) for x in (a, b))))
    return sums


@intrinsic
def transpose_tile(_: Any, source: Any, row: Any, column: Any, target: Any) -> Any:
    """Copy the 16 x 16 tile at source[row, column], transposed, to target[column, row]."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        source, target = (partial(_beside, context, builder, signature.args[i], args[i]) for i in (0, 3))
        row, column = args[1:3]
        lines = [_load(builder, source((row, i), (column, 0))) for i in range(WIDTH)]
        low = [i // 2 + WIDTH * (i % 2) for i in range(WIDTH)]
        halves = low, [i + WIDTH // 2 for i in low]
        for _ in range(4):  # Four perfect shuffles of sixteen lines transpose them.
            lines = [_shuffle(builder, lines[i], lines[i + 8], half) for i in range(8) for half in halves]
        for i, line in enumerate(lines):
            _store(builder, target((column, i), (row, 0)), line)

    return types.void(source, types.intp, types.intp, target), emit
