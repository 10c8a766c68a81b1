"""Packing, grouping and keys, against plain Python."""

import re

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from graphquilt.kernels.bitpack import Unpacker, pack
from graphquilt.kernels.grouping import (
    bounds_of,
    distinct,
    find,
    group,
    inverse,
    renumber,
    scatter,
    spread,
    take,
)
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.randomness import derive, hashes
from graphquilt.method import handles

thorough = settings(deadline=None, derandomize=True, database=None, max_examples=200)


@st.composite
def columns(draw, pieces):
    dtype = draw(st.sampled_from([np.int64, np.int32, np.uint8]))
    limits, values = np.iinfo(dtype), []
    for _ in range(pieces):
        least = draw(st.integers(limits.min, limits.max) | st.sampled_from([limits.min, 0, 5]))
        most = min(least + 2 ** draw(st.integers(0, limits.bits)) - 1, limits.max)
        some = draw(st.lists(st.integers(least, most) | st.sampled_from([least, most]), max_size=70))
        values.append([value for value in some for _ in range(draw(st.sampled_from([1, 1, 9])))])
    return dtype, values


@thorough
@given(st.data(), st.integers(1, 4))
def test_any_choice_of_pieces_unpacks_to_what_was_packed(data, pieces):
    table = data.draw(st.lists(columns(pieces), min_size=1, max_size=3))
    wanted = data.draw(st.lists(st.integers(0, pieces - 1), min_size=1, max_size=4))
    packed = pack([
        (np.array([value for piece in values for value in piece], dtype), bounds_of(list(map(len, values))))
        for dtype, values in table
    ])  # fmt: skip
    stored = Unpacker([memoryview(packed[piece]) for piece in wanted])
    for dtype, values in table:
        assert stored.counts().tolist() == [len(values[piece]) for piece in wanted]
        assert stored.next(dtype).tolist() == [value for piece in wanted for value in values[piece]]


@thorough
@given(st.data(), st.lists(columns(1), min_size=1, max_size=3))
def test_any_runs_of_a_column_unpack_alone(data, table):
    arrays = [
        np.array(values, dtype).repeat(data.draw(st.sampled_from([1, 40]))) for dtype, [values] in table
    ]
    [words] = pack([(array, np.array([0, len(array)])) for array in arrays])
    stored = Unpacker([memoryview(words)])
    for array in arrays:
        places = st.integers(0, len(array))
        edges = np.sort(np.array(data.draw(st.lists(st.tuples(places, places))), np.int64).ravel())
        expected = [value for first, stop in edges.reshape(-1, 2) for value in array[first:stop]]
        assert next(stored.runs([array.dtype.type], edges)).tolist() == expected
        stored.next(array.dtype.type)


def test_repeats_take_a_bit_each_and_a_small_least_value_takes_no_word():
    [words] = pack([(np.repeat(np.array([3, 2**40, 3]), 640), np.array([0, 1920]))])
    assert len(words) == 1 + 1920 // 64 + 2


def test_a_piece_of_an_older_run_is_read():
    words = np.array([3 << 8 | 4, 100, 0x2F0])
    assert Unpacker([memoryview(words)]).next(np.int32).tolist() == [100, 115, 102]


@pytest.mark.parametrize("width", [0, *range(4, 65)])
def test_a_piece_takes_just_its_width_and_leaves_no_stray_bit(width):
    values = [0, 2**width - 1, *(value % 2**width for value in hashes(width, np.arange(65)).tolist())]
    [words] = pack([(np.array([value - 2**63 for value in values]), np.array([0, len(values)]))])
    bits = sum(value << place * width for place, value in enumerate(values))
    assert words[2:].tobytes() == bits.to_bytes(-(-len(values) * width // 64) * 8, "little")


@thorough
@given(st.lists(st.integers(0, 6)))
def test_grouping_is_a_stable_sort(labels):
    order, bounds = group(np.array(labels, np.int32), 7)
    assert order.tolist() == sorted(range(len(labels)), key=labels.__getitem__)
    assert np.diff(bounds).tolist() == [labels.count(label) for label in range(7)]
    assert order[inverse(order)].tolist() == list(range(len(labels)))
    places, same_bounds = spread(np.array(labels, np.int32), 7)
    assert same_bounds.tolist() == bounds.tolist()
    assert scatter(np.arange(len(labels)), places).tolist() == take(np.arange(len(labels)), order).tolist()


@pytest.mark.parametrize("row", [-1, 3])
def test_a_row_that_does_not_exist_cannot_be_taken(row):
    with pytest.raises(IndexError):
        take(np.zeros(3), np.array([row], np.int32))


@thorough
@given(st.lists(st.integers(-3, 3) | st.integers(-(2**63), 2**63 - 1)))
def test_distinct_words_are_numbered_in_the_order_met(words):
    firsts, places = distinct(np.array(words, np.int64))
    met = list(dict.fromkeys(words))
    assert firsts.tolist() == [words.index(word) for word in met]
    assert places.tolist() == [met.index(word) for word in words]


some_words = st.integers(-40, 40) | st.integers(-(2**63), 2**63 - 1)


@thorough
@given(st.lists(some_words, unique=True), st.lists(some_words))
def test_words_are_found_among_the_known_and_the_others_are_listed_after_those(known, wanted):
    arrays = np.array(known, np.int64), np.array(wanted + known, np.int64)
    assert find(*arrays).tolist() == [known.index(word) if word in known else -1 for word in wanted + known]
    everyone, rows = renumber(*arrays)
    assert everyone.tolist() == list(dict.fromkeys(known + wanted))
    assert everyone[rows].tolist() == wanted + known


def colliding(pairs):
    """As if every string had the same hash."""
    ids = pa.array([text for _, text in pairs], pa.large_string())
    keys = Keys.of(np.array([kind for kind, _ in pairs], np.int32), ids)
    keys.words[:] = 17
    return keys


texts = st.builds(
    str.__add__, st.sampled_from(["", "1234567", "0123456789abcdef"]), st.text("aé\0", max_size=3)
)
typed_texts = st.lists(st.tuples(st.integers(0, 2), texts))


@thorough
@given(typed_texts, typed_texts)
def test_keys_whose_hashes_collide_stay_apart(pairs, wanted):
    keys, met = colliding(pairs), list(dict.fromkeys(pairs))
    unique = keys.take(keys.distinct()[0])
    assert list(zip(unique.types.tolist(), unique.ids(textual=True).to_pylist(), strict=True)) == met
    assert unique.find(colliding(wanted)).tolist() == [met.index(k) if k in met else -1 for k in wanted]


@thorough
@given(typed_texts)
def test_distinct_keys_are_listed_by_shard_and_then_in_the_order_met(pairs):
    keys = colliding(pairs).without_hashes()
    shard_of = dict(zip(pairs, keys.with_hashes().hash_ranges("abc", 5).tolist(), strict=True))
    unique, bounds, codes = keys.by_shard("abc", 5)
    listed = list(zip(unique.types.tolist(), unique.ids(textual=True).to_pylist(), strict=True))
    assert listed == sorted(shard_of, key=shard_of.get)
    assert np.diff(bounds).tolist() == [list(shard_of.values()).count(shard) for shard in range(5)]
    assert [listed[code] for code in codes] == pairs
    assert unique.words.tolist() == unique.without_hashes().with_hashes().words.tolist()


@thorough
@given(st.lists(st.text("ab", max_size=6), min_size=1))
def test_a_string_is_hashed_byte_by_byte_whatever_its_neighbours(texts):
    def plainly(text):
        word = len(text)
        for byte in text.encode():
            [word] = hashes(word, np.array([byte + 1]))
        return word

    keys = Keys.of(np.zeros(len(texts), np.int32), pa.array(texts, pa.large_string()))
    assert keys.words.tolist() == list(map(plainly, texts))


def test_keys_of_both_kinds_get_their_words_back_after_travelling_without_hashes():
    types = np.zeros(3, np.int32)
    keys = Keys.joined(
        [Keys.of(types, pa.array([-5, 0, 7])), Keys.of(types, pa.array(["", "a", "bc"], "large_string"))]
    )
    assert keys.without_hashes().words.tolist() == [-5, 0, 7, 0, 0, 0]
    assert keys.without_hashes().with_hashes().words.tolist() == keys.words.tolist()


@thorough
@given(st.lists(st.tuples(st.uuids(), st.integers(0, 72), st.sampled_from("09afAF-/:`gpé\0"))))
def test_uuids_are_shortened_and_every_id_comes_back_in_full(changes):
    spoiled = [f"{id}"[:at] + letter * (at < 36) + f"{id}"[at + 1 :] for id, at, letter in changes]
    texts = ["", "seventeen letters", *spoiled]
    keys = Keys.of(np.zeros(len(texts), np.int32), pa.array(texts, pa.large_string()))
    is_uuid = re.compile("[0-9a-f]{8}(-[0-9a-f]{4}){4}[0-9a-f]{8}").fullmatch
    assert keys.shortened().lengths.tolist() == [17 if is_uuid(id) else len(id.encode()) for id in texts]
    assert keys.shortened().in_full().ids(textual=True).to_pylist() == texts


def test_a_slice_of_strings_has_the_keys_of_those_strings():
    ids, types = pa.array(["skipped", "", "b", "ça"], pa.large_string()), np.zeros(4, np.int32)
    assert Keys.of(types, ids).find(Keys.of(types[1:], ids[1:])).tolist() == [1, 2, 3]


def test_ids_beyond_two_gibibytes_of_text_are_taken_from_the_right_place():
    text = np.zeros(2**31 + 3, np.uint8)  # never touched, so it takes no memory
    text[-3:] = list(b"end")
    keys = Keys(np.zeros(3, np.int32), np.arange(3), np.array([2**30, 2**30, 3], np.int32), text)
    assert keys.take(np.array([2])).ids(textual=True).to_pylist() == ["end"]


def test_places_are_even_and_nested_and_owe_nothing_to_the_order_of_types():
    keys = Keys.of(np.zeros(64_000, np.int32), pa.array(np.arange(64_000) << 20))
    places = keys.hash_ranges(["a"], 64)
    assert np.bincount(places).max() < 1150
    assert (keys.hash_ranges(["a"], 64 * 12_345) // 12_345 == places).all()
    assert (
        Keys(keys.types + 1, keys.words, keys.lengths, keys.text).hash_ranges(["0", "a"], 64) == places
    ).all()


def test_a_seed_does_not_depend_on_which_characters_this_python_can_print():
    class Escaped:
        def __repr__(self):
            return r"'\xe9'"

    assert derive("é") == derive(Escaped())


def test_handles_and_links_have_room_for_far_more_than_two_billion_nodes():
    numbers, degrees = np.array([0, 2**31, 2**44]), np.array([0, 1000, 2**31])
    made = handles.make(numbers, np.array([0, 15, 17], np.int32), degrees) << 8 >> 8
    assert handles.numbers(made).tolist() == numbers.tolist()
    assert handles.types(made).tolist() == [0, 15, 1]
    assert np.allclose(handles.degrees(made), [1, 2**9.5, 2**31])


@pytest.mark.parametrize(("before", "after"), [(0, 0), (0, 8), (0, 67), (8, 64)])
def test_a_section_unpacks_alike_wherever_it_lies_in_an_array(before, after):
    values = np.arange(1000, dtype=np.int32) ** 2
    [packed] = pack([(values, np.array([0, len(values)]))])
    room = np.full(before + packed.nbytes + after, 255, np.uint8)
    room[before:][: packed.nbytes] = packed.view(np.uint8)
    assert np.array_equal(Unpacker([room.data[before:][: packed.nbytes]]).next(), values)
