"""A SIMD vector of sixteen floats, as a Numba type, and the operations that kernels can apply to it.

This module fixes the width and the order of every sum, which a compiler would choose to suit the processor,
and a fused multiply-add is rounded alike everywhere. So AVX-512 runs these operations at full speed, and
AVX2, NEON and SSE2 give the very same bits. No bounds are checked, and the rows of a matrix must be
contiguous.

An `@_operation` runs when a kernel is compiled, and emits LLVM instructions with the `builder`. A kernel
calls it without that first parameter. Nothing here is annotated, since llvmlite's values have no types.
"""

import operator
from functools import partial, reduce, wraps
from itertools import product

import graphquilt.kernels.unconfigured  # noqa: F401

# isort: split
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.registry import cpu_target
from numba.extending import intrinsic, lower_builtin, models, register_model, type_callable

WIDTH = 16
TILE = (8, 2 * WIDTH)
"""The rows and columns of a matrix product that are computed at once."""
_ROWS_AHEAD = 96


def _integers(bits, count=WIDTH):
    return ir.VectorType(ir.IntType(bits), count)


_INT = ir.IntType(32)
_INTS = _integers(32)
_FLOATS = ir.VectorType(ir.FloatType(), WIDTH)
_ZEROS = _FLOATS(0.0)


class _Vector(types.Type):
    pass


_vector = _Vector("simd_vector")
register_model(_Vector)(partial(models.PrimitiveModel, be_type=_FLOATS))


def _define(operation, instruction):
    """Let kernels use a Python operator on SIMD vectors."""
    type_callable(operation)(lambda _: lambda a, b: _vector if a == b == _vector else None)
    lower_builtin(operation, _vector, _vector)(lambda _, builder, __, values: instruction(builder, *values))


_define(operator.add, ir.IRBuilder.fadd)
_define(operator.sub, ir.IRBuilder.fsub)
_define(operator.mul, ir.IRBuilder.fmul)


def _operation(result, scalars=types.intp):
    """Make a function callable from kernels, where it has this type of result.

    Its numbers are converted to `scalars`. Each of its arrays arrives as a function from an index to an
    address: see `_address`.
    """

    def declare(emit):
        def generate(context, builder, signature, values):
            operands = [
                partial(_address, context, builder, kind, value) if isinstance(kind, types.Array) else value
                for kind, value in zip(signature.args, values, strict=True)
            ]
            return emit(builder, *operands)

        @intrinsic
        @wraps(emit)
        def typed(_, *given):
            return result(*(scalars if isinstance(kind, types.Number) else kind for kind in given)), generate

        return typed

    return declare


def _address(context, builder, kind, array, *index, offset=(0, 0)):
    """The address of array[index + offset], where the offset is a constant."""
    shifted = [builder.add(at, at.type(by)) for at, by in zip(index, offset, strict=False)]
    fields = context.make_array(kind)(context, builder, array)
    return cgutils.get_item_pointer(context, builder, kind, fields, shifted)


def _has(feature):
    _, _, features = cpu_target.target_context.codegen().magic_tuple()
    return f"+{feature}" in features.split(",")


def _call(builder, name, result, *operands):
    """Call one of LLVM's own functions."""
    kind = ir.FunctionType(result, [operand.type for operand in operands])
    return builder.call(cgutils.get_or_insert_function(builder.module, kind, f"llvm.{name}"), operands)


def _load(builder, address):
    vector = ir.VectorType(address.type.pointee, WIDTH)
    return builder.load(builder.bitcast(address, vector.as_pointer()), align=1)


def _store(builder, address, value):
    builder.store(value, builder.bitcast(address, value.type.as_pointer()), align=1)


def _shuffle(builder, a, b, order):
    return builder.shuffle_vector(a, b, _integers(32, len(order))(list(order)))


def _splat(builder, value):
    """A vector of sixteen copies of the value."""
    first = builder.insert_element(_ZEROS, value, _INT(0))
    return _shuffle(builder, first, first, [0] * WIDTH)


def _fma(builder, a, b, c):
    """The fused multiply-add a * b + c, which rounds only once."""
    return _call(builder, "fma.v16f32", _FLOATS, a, b, c)


def _larger(builder, a, b):
    """The elementwise maximum of two vectors."""
    return builder.select(builder.fcmp_ordered(">", a, b), a, b)


splat = _operation(_vector, scalars=types.float32)(_splat)
fma = _operation(_vector)(_fma)
larger = _operation(_vector)(_larger)


@_operation(_vector)
def smaller(builder, a, b):
    """The elementwise minimum of two vectors."""
    return builder.select(builder.fcmp_ordered("<", a, b), a, b)


@_operation(_vector)
def floor(builder, value):
    return _call(builder, "floor.v16f32", _FLOATS, value)


@_operation(_vector)
def from_bits(builder, value):
    """The floats whose bit patterns are these values, cut down to integers."""
    return builder.bitcast(builder.fptosi(value, _INTS), _FLOATS)


def _reduce(builder, value, combine):
    """Combine the sixteen floats into one, by halves, so that the order is always the same."""
    for half in (8, 4, 2, 1):
        value = combine(builder, value, _shuffle(builder, value, value, [i ^ half for i in range(WIDTH)]))
    return builder.extract_element(value, _INT(0))


@_operation(types.float32)
def total(builder, value):
    return _reduce(builder, value, ir.IRBuilder.fadd)


@_operation(types.float32)
def largest(builder, value):
    return _reduce(builder, value, _larger)


@_operation(types.int64)
def reaching(builder, values, bars):
    """A word whose bit i says whether values[i] >= bars[i]."""
    bits = builder.bitcast(builder.fcmp_ordered(">=", values, bars), ir.IntType(WIDTH))
    return builder.zext(bits, ir.IntType(64))


@_operation(types.int64)
def count_ones(builder, word):
    """How many bits are set in a 64-bit word."""
    return builder.ctpop(word)


@_operation(_vector)
def load(builder, matrix, row, column):
    """The sixteen numbers that begin at matrix[row, column]. Signed integers are converted to floats."""
    numbers = _load(builder, matrix(row, column))
    return numbers if numbers.type == _FLOATS else builder.sitofp(numbers, _FLOATS)


@_operation(types.void)
def store(builder, matrix, row, column, value):
    """Write sixteen floats, beginning at matrix[row, column]."""
    _store(builder, matrix(row, column), value)


@_operation(types.void)
def store_bytes(builder, matrix, row, column, value):
    """Write values that fit in a byte, signed or not, as sixteen bytes. They are rounded towards zero."""
    _store(builder, matrix(row, column), builder.trunc(builder.fptosi(value, _INTS), _integers(8)))


@_operation(types.void)
def store_halved(builder, matrix, row, column, source, source_row):
    """Copy 64 signed bytes, halved and raised by 64 so that they lie from 0 to 127."""
    kind = _integers(8, 4 * WIDTH)
    numbers = builder.load(builder.bitcast(source(source_row, column), kind.as_pointer()), align=1)
    _store(builder, matrix(row, column), builder.add(builder.ashr(numbers, kind(1)), kind(64)))


def _eight_at(builder, matrix, row):
    address = matrix(row, row.type(0))
    return builder.bitcast(address, ir.VectorType(address.type.pointee, 8).as_pointer())


def _eight_times(builder, value):
    first = builder.insert_element(ir.VectorType(value.type, 8)(0), value, _INT(0))
    return _shuffle(builder, first, first, [0] * 8)


@_operation(types.void)
def add_multiple(builder, matrix, row, source, source_row, factor):
    """matrix[row] += factor * source[source_row], for rows of eight int64."""
    target = _eight_at(builder, matrix, row)
    added = builder.load(_eight_at(builder, source, source_row), align=1)
    added = builder.mul(added, _eight_times(builder, factor))
    builder.store(builder.add(builder.load(target, align=1), added), target, align=1)


@_operation(types.void)
def keep_if_low(builder, matrix, row, value):
    """A row of eight int32 holds the lowest distinct values that it is given, in order. None is negative."""
    target = _eight_at(builder, matrix, row)
    old = builder.load(target, align=1)
    values = _eight_times(builder, builder.trunc(value, _INT))
    is_there = _call(builder, "vector.reduce.or.v8i1", ir.IntType(1), builder.icmp_signed("==", old, values))
    # Choosing between the rows would give a masked store, for which the next load must wait.
    values = builder.or_(values, _eight_times(builder, builder.select(is_there, _INT(2**31 - 1), _INT(0))))
    moved = _call(builder, "smax.v8i32", old.type, _shuffle(builder, old, values, [8, *range(7)]), values)
    builder.store(_call(builder, "smin.v8i32", old.type, old, moved), target, align=1)


@_operation(types.int64)
def least_bytes(builder, one, other):
    """Each of its eight bytes is the lower of the two words' there."""
    kind = _integers(8, 8)
    least = _call(builder, "umin.v8i8", kind, builder.bitcast(one, kind), builder.bitcast(other, kind))
    return builder.bitcast(least, one.type)


@_operation(types.uint64)
def load_word(builder, values, byte):
    """The eight bytes that begin so many bytes into a one-dimensional array."""
    return builder.load(_word_at(builder, values, byte), align=1)


@_operation(types.void)
def store_word(builder, values, byte, word):
    builder.store(word, _word_at(builder, values, byte), align=1)


@_operation(types.int64)
def in_eights(builder, count):
    """How many of so many values to `unpack_eight`. Without AVX-512 it is none, since a loop is faster."""
    return builder.and_(count, count.type(-8 * _has("avx512f")))


@_operation(types.void)
def unpack_eight(builder, column, at, words, bit, width, least, steps):
    """Set column[at : at + 8] to `least` plus fields of so many bits, of which the first is at this `bit`.

    Each of the others is the next field if its bit of `steps` is set, and else the same. It reads 64 bytes.
    """
    if not _has("avx512f"):
        return
    kind, word = _integers(64, 8), bit.type
    loaded = builder.bitcast(_word_at(builder, words, builder.lshr(bit, word(3))), kind.as_pointer())
    loaded = builder.load(loaded, align=1)
    passed = builder.and_(_eight_times(builder, steps), kind([(2 << lane) - 2 for lane in range(8)]))
    starts = builder.mul(_call(builder, "ctpop.v8i64", kind, passed), _eight_times(builder, width))
    starts = builder.add(starts, _eight_times(builder, builder.and_(bit, word(7))))
    firsts = builder.lshr(starts, kind([6] * 8))
    lows, highs = (
        _call(builder, "x86.avx512.permvar.di.512", kind, loaded, builder.add(firsts, kind([later] * 8)))
        for later in (0, 1)
    )
    mask = builder.lshr(word(-1), builder.sub(word(64), width))
    fields = builder.and_(
        _call(builder, "fshr.v8i64", kind, highs, lows, starts), _eight_times(builder, mask)
    )
    values, target = builder.add(fields, _eight_times(builder, least)), column(at)
    narrow = ir.VectorType(target.type.pointee, 8)
    values = values if narrow == kind else builder.trunc(values, narrow)
    builder.store(values, builder.bitcast(target, narrow.as_pointer()), align=1)


def _word_at(builder, values, byte):
    start = builder.bitcast(values(byte.type(0)), cgutils.voidptr_t)
    return builder.bitcast(builder.gep(start, [byte]), ir.IntType(64).as_pointer())


def _prefetch(builder, address):
    pointer = builder.bitcast(address, cgutils.voidptr_t)
    _call(builder, "prefetch.p0", ir.VoidType(), pointer, _INT(0), _INT(2), _INT(1))


@_operation(types.void)
def prefetch(builder, matrix, row, column):
    """Ask the processor to bring matrix[row, column] into its cache."""
    _prefetch(builder, matrix(row, column))


@_operation(types.void)
def prefetch_item(builder, values, index):
    """The same for values[index] of a one-dimensional array."""
    _prefetch(builder, values(index))


@_operation(types.void)
def multiply_tile(builder, out, a, b, row, column, inner):
    """The 8 x 32 tile at [row, column] of out = a[:, :inner] @ b[:inner]. `a` may have any strides."""
    for offset, sums in _sums_of_products(builder, a, b, row, column, inner, _fma):
        _store(builder, out(row, column, offset=offset), sums)


def _multiply_bytes_tile(builder, out, a, b, row, column, inner):
    """The same, where each element of `a` and `b` is really four bytes, and their product is a dot product.

    The bytes of `a` must be from 0 to 127, and those of `b` are signed. The sums are exact integers.
    """

    def accumulate(builder, *operands):
        integers = (builder.bitcast(operand, _INTS) for operand in operands)
        return builder.bitcast(_add_byte_products(builder, *integers), _FLOATS)

    for offset, sums in _sums_of_products(builder, a, b, row, column, inner, accumulate):
        floats = builder.sitofp(builder.bitcast(sums, _INTS), _FLOATS)
        _store(builder, out(row, column, offset=offset), floats)


multiply_bytes_tile = _operation(types.void)(_multiply_bytes_tile)


@_operation(types.void)
def multiply_six_bits_tile(builder, out, a, b, row, column, inner):
    """The same, if the bytes of `b` are from -32 to 32, and `inner` is a multiple of four.

    Widening a sum costs AVX2 as much as multiplying. Here four fit in 16 bits, and are widened once.
    """
    if _has("avx512vnni") or not _has("avx2"):
        _multiply_bytes_tile(builder, out, a, b, row, column, inner)
        return
    for i in range(TILE[0]):
        sums = {j: cgutils.alloca_once_value(builder, _INTS(0)) for j in range(0, TILE[1], WIDTH)}
        with cgutils.for_range_slice(builder, inner.type(0), inner, inner.type(4)) as (at, _):
            factors = [_splat(builder, builder.load(a(row, at, offset=(i, k)))) for k in range(4)]
            for j, register in sums.items():
                lines = [_load(builder, b(at, column, offset=(k, j))) for k in range(4)]
                pairs = reduce(builder.add, map(partial(_pairs_of_products, builder), factors, lines))
                builder.store(builder.add(builder.load(register), _widened(builder, pairs)), register)
        for j, register in sums.items():
            _store(builder, out(row, column, offset=(i, j)), builder.sitofp(builder.load(register), _FLOATS))


def _sums_of_products(builder, a, b, row, column, inner, accumulate):
    """Yield each vector of a tile, after its offset. As many run at once as there are registers for."""
    rows, columns = TILE if _has("avx512f") else (4, WIDTH)
    for top, left in product(range(0, TILE[0], rows), range(0, TILE[1], columns)):
        downs = range(top, top + rows)
        acrosses = range(left, left + columns, WIDTH)
        sums = {offset: cgutils.alloca_once_value(builder, _ZEROS) for offset in product(downs, acrosses)}
        with cgutils.for_range(builder, inner) as loop:
            lines = {j: _load(builder, b(loop.index, column, offset=(0, j))) for j in acrosses}
            for (i, j), register in sums.items():
                factor = _splat(builder, builder.load(a(row, loop.index, offset=(i, 0))))
                builder.store(accumulate(builder, factor, lines[j], builder.load(register)), register)
        for offset, register in sums.items():
            yield offset, builder.load(register)


def _halves(builder, value):
    count = value.type.count
    return [_shuffle(builder, value, value, half) for half in (range(count // 2), range(count // 2, count))]


def _pairs_of_products(builder, a, b):
    """With AVX2, the sums of each two products of bytes. Seven-bit factors cannot overflow their 16 bits."""
    a, b = (_halves(builder, builder.bitcast(each, _integers(8, 4 * WIDTH))) for each in (a, b))
    low, high = (
        _call(builder, "x86.avx2.pmadd.ub.sw", _integers(16), *half) for half in zip(a, b, strict=True)
    )
    return _shuffle(builder, low, high, range(2 * WIDTH))


def _widened(builder, pairs):
    """With AVX2, the sums of each two of these, in 32 bits."""
    ones = _integers(16)(1)
    low, high = (
        _call(builder, "x86.avx2.pmadd.wd", _integers(32, 8), half, ones) for half in _halves(builder, pairs)
    )
    return _shuffle(builder, low, high, range(WIDTH))


def _add_byte_products(builder, a, b, sums):
    """To each of the sums, add the dot product of the four bytes in the same position of `a` and of `b`."""
    if _has("avx512vnni"):
        return _call(builder, "x86.avx512.vpdpbusd.512", _INTS, sums, a, b)
    if _has("avx2"):
        return builder.add(sums, _widened(builder, _pairs_of_products(builder, a, b)))
    for shift in (24, 16, 8, 0):
        # Each byte goes to the top and back down, which extends its sign.
        factors = (builder.ashr(builder.shl(x, _INTS(shift)), _INTS(24)) for x in (a, b))
        sums = builder.add(sums, builder.mul(*factors))
    return sums


def _interleave(builder, a, b, bits):
    """Alternate the elements of two vectors within each 16 bytes, which is one instruction everywhere."""
    count, lane = 32 * WIDTH // bits, 128 // bits
    a, b = (builder.bitcast(each, _integers(bits, count)) for each in (a, b))
    low = [i // lane * lane + i % lane // 2 + count * (i % 2) for i in range(count)]
    return _shuffle(builder, a, b, low), _shuffle(builder, a, b, [i + lane // 2 for i in low])


@_operation(types.void)
def sum_byte_rows(builder, out, row, table, heads, weights, first, last, count):
    """out[row] = the sum of weights[i] * table[heads[i]] for i in first:last, exactly.

    The table has 128 signed bytes in a row. The weights are bytes from 0 to 127, and come in whole fours.
    There are `count` heads in all, and the rows of later ones are prefetched.
    """

    def words(address, kind=_INTS):
        return builder.load(builder.bitcast(address, kind.as_pointer()), align=1)

    halves = {left: [cgutils.alloca_once_value(builder, _INTS(0)) for _ in range(4)] for left in (0, 64)}
    with cgutils.for_range_slice(builder, first, last, first.type(4)) as (at, _):
        factors = builder.bitcast(_splat(builder, words(weights(at), ir.FloatType())), _INTS)
        four = [builder.zext(builder.load(heads(at, offset=(i,))), at.type) for i in range(4)]
        ahead = builder.add(at, at.type(_ROWS_AHEAD)), builder.sub(count, at.type(4))
        later = _call(builder, "smin.i64", at.type, *ahead)
        for i, left in product(range(4), halves):
            head = builder.zext(builder.load(heads(later, offset=(i,))), at.type)
            _prefetch(builder, table(head, at.type(left)))
        for left, sums in halves.items():
            a, b, c, d = (words(table(head, at.type(left))) for head in four)
            pairs = zip(_interleave(builder, a, b, 8), _interleave(builder, c, d, 8), strict=True)
            fours = [each for pair in pairs for each in _interleave(builder, *pair, 16)]
            for register, each in zip(sums, fours, strict=True):
                numbers = builder.bitcast(each, _INTS)
                builder.store(_add_byte_products(builder, factors, numbers, builder.load(register)), register)
    for left, sums in halves.items():
        # The interleaving has left the columns in blocks of four, which are transposed.
        a, b, c, d = map(builder.load, sums)
        joined = _shuffle(builder, a, b, range(2 * WIDTH)), _shuffle(builder, c, d, range(2 * WIDTH))
        for lane in range(4):
            part = _shuffle(builder, *joined, [i // 4 * WIDTH + 4 * lane + i % 4 for i in range(WIDTH)])
            _store(builder, out(row, row.type(left + lane * WIDTH)), builder.sitofp(part, _FLOATS))


@_operation(types.void)
def transpose_tile(builder, source, row, column, target):
    """Copy the 16 x 16 tile at source[row, column], transposed, to target[column, row]."""
    lines = [_load(builder, source(row, column, offset=(i, 0))) for i in range(WIDTH)]
    low = [i // 2 + WIDTH * (i % 2) for i in range(WIDTH)]
    high = [i + WIDTH // 2 for i in low]
    for _ in range(4):  # Four perfect shuffles of sixteen lines transpose them.
        lines = [_shuffle(builder, lines[i], lines[i + 8], half) for i in range(8) for half in (low, high)]
    for i, line in enumerate(lines):
        _store(builder, target(column, row, offset=(i, 0)), line)
