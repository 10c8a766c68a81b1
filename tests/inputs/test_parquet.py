import math
import random

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from graphquilt.errors import BadInputError, BlobLostError
from graphquilt.inputs import files as input_files
from graphquilt.inputs import parquet, sources, values
from graphquilt.inputs.files import SECTION_BYTES
from graphquilt.inputs.rows import read_split
from graphquilt.inputs.snapshot import fingerprint, snapshot_blobs, take_snapshot
from graphquilt.settings import InputSettings
from tests.inputs.reading import all_rows, edges, rows_by_split, write

NOT_UTF8 = pa.array([b"a", b"\xff\xfe", b"c"]).view(pa.string())
WORDS = ["007", "7", "", " 7", "é", "e\u0301", "🧵", "a\0b"]


@pytest.mark.parametrize(
    "ids",
    [
        *(pa.array([0, 1, 127], f"{sign}int{bits}") for sign in ("", "u") for bits in (8, 16, 32, 64)),
        pa.array([-(2**63), -1, 2**63 - 1]),
        pa.array([5, 6, 5]).dictionary_encode(),
        *(pa.array(WORDS, kind) for kind in (pa.string(), pa.large_string(), pa.string_view())),
        pa.array(WORDS).dictionary_encode(),
    ],
    ids=lambda ids: str(ids.type),
)
def test_ids_come_back_exactly(graph, blobs, ids):
    write(graph / "edges/a.parquet", edges(len(ids), src=ids))
    [rows] = read_split(blobs, take_snapshot(str(graph), blobs, "run", InputSettings()), 0)
    found = rows.columns["src"]
    assert found.to_pylist() == ids.to_pylist()
    assert found.type in (pa.int64(), pa.large_string())


@pytest.mark.parametrize("kind", [pa.string(), pa.large_string(), pa.string_view()], ids=str)
def test_labels_may_be_any_kind_of_string(graph, read, kind):
    write(graph / "edges/a.parquet", edges(relation=pa.array(["a", "b", "a"], kind)), row_group_size=1)
    assert [row[4] for row in read(graph)] == ["a", "b", "a"]


def test_a_category_that_no_row_uses_is_not_a_type(graph, blobs):
    types = pa.DictionaryArray.from_arrays(pa.array([2, 0, 2], pa.int8()), ["a", "unused", "b"])
    write(graph / "edges/a.parquet", edges(src_type=types))
    [rows] = read_split(blobs, take_snapshot(str(graph), blobs, "run", InputSettings()), 0)
    assert rows.columns["src_type"].to_pylist() == ["b", "a", "b"]
    assert sorted(rows.columns["src_type"].dictionary.to_pylist()) == ["a", "b"]


@pytest.mark.parametrize(
    ("column", "given"),
    [
        *((column, None) for column in ("src_type", "src", "relation", "dst_type", "dst")),
        ("src", [1, None, 3]),
        ("dst", ["a", None, "c"]),
        ("dst", pa.array(["a", None, "c"]).dictionary_encode()),
        ("dst_type", ["a", None, "c"]),
        ("relation", [None, None, None]),
        ("relation", [1, 2, 3]),
        ("src", [1.0, 2.0, 3.0]),
        ("src", [True, False, True]),
        ("src", [b"a", b"b", b"c"]),
        ("src", [[1], [2], [3]]),
        ("dst", pa.array([1, 2**63, 3], pa.uint64())),
        ("dst", NOT_UTF8),
        ("src_type", NOT_UTF8),
        ("weight", ["1", "2", "3"]),
        *(("weight", [1.0, bad, 2.0]) for bad in (None, math.nan, math.inf, -1e-300, 1e39)),
    ],
)
def test_a_bad_column_is_named_with_its_file(graph, read, column, given):
    write(graph / "edges/a.parquet", edges())
    write(graph / "edges/b.parquet", edges(**{column: given}))
    with pytest.raises(BadInputError, match=f"^edges/b.parquet: column '{column}'"):
        read(graph)


def test_listed_nodes_are_checked_too(graph, read):
    write(graph / "edges/a.parquet", edges())
    write(graph / "nodes/a.parquet", pa.table({"type": ["a", "a"], "id": [1, None]}))
    with pytest.raises(BadInputError, match=r"^nodes/a\.parquet: column 'id'"):
        read(graph)


@pytest.mark.parametrize("damage", [lambda _: b"", lambda _: b"PAR1", lambda d: d[:-20], lambda d: d[200:]])
def test_a_damaged_file_is_named(graph, read, damage):
    path = write(graph / "edges/a.parquet", edges(100))
    write(path, damage(path.read_bytes()))
    with pytest.raises(BadInputError, match=r"^edges/a\.parquet"):
        read(graph)


def test_a_damaged_page_is_blamed_on_its_column(graph, read):
    path = write(graph / "edges/a.parquet", edges(1000), write_page_checksum=True, compression="none")
    data = bytearray(path.read_bytes())
    data[pq.read_metadata(path).row_group(0).column(1).dictionary_page_offset + 500] ^= 1
    write(path, bytes(data))
    with pytest.raises(BadInputError, match=r"^edges/a\.parquet: column 'src'"):
        read(graph)


def test_no_flipped_byte_gives_an_error_other_than_bad_input(graph, read):
    path = write(graph / "edges/a.parquet", edges(40, relation=["a", "b"] * 20), store_schema=False)
    sound, chance = path.read_bytes(), random.Random(0)
    for _ in range(300):
        data = bytearray(sound)
        data[chance.randrange(len(data))] ^= chance.randrange(1, 256)
        write(path, bytes(data))
        try:
            read(graph)
        except BadInputError as error:
            assert "a.parquet" in str(error)


def test_labels_that_point_outside_their_dictionary_are_refused():
    labels = pa.DictionaryArray.from_arrays(np.array([0, 9], np.int32), pa.array(["a"]), safe=False)
    with pytest.raises(ValueError, match="damaged"):
        values.finished(pa.chunked_array([labels]))


def test_a_graph_needs_files_and_rows(graph, read):
    with pytest.raises(BadInputError, match="no such file or folder"):
        read(graph)
    write(graph / "edges/_SUCCESS", b"")
    with pytest.raises(BadInputError, match="edges/"):
        read(graph)
    write(graph / "edges/a.parquet", edges(0))
    with pytest.raises(BadInputError, match="no rows"):
        read(graph)


def test_markers_and_empty_tables_are_passed_over_but_nothing_else_is(graph, read):
    write(graph / "edges/_SUCCESS", b"")
    write(graph / "edges/.a.parquet.crc", b"x")
    write(graph / "edges/empty.parquet", edges(0))
    write(graph / "edges/day=1/000000_0", edges(1, weight=[2]))
    write(graph / "nodes/a.parquet", pa.table({"type": ["seller"], "id": ["x"]}))
    write(graph / "truth/labels.parquet", b"never read")
    assert read(graph) == [("shopper", 0, "product", 7, "bought", 2.0), ("seller", "x")]
    write(graph / "edges/more.csv.gz", b"\x1f\x8b")
    with pytest.raises(BadInputError, match=r"more\.csv\.gz"):
        read(graph)


def test_other_column_names_and_default_labels(graph, read):
    path = write(graph / "buys.parquet", pa.table({"user": [1], "item": ["a"], "stars": [4]}))
    columns = {"src": "user", "dst": "item", "weight": "stars"}
    assert read(path, columns=columns) == [("node", 1, "node", "a", "edge", 4.0)]
    defaults = {"src_type": "user", "dst_type": "item"}
    assert read(path, columns=columns, defaults=defaults) == [("user", 1, "item", "a", "edge", 4.0)]
    with pytest.raises(BadInputError, match="column 'kind' is missing"):
        read(path, columns=columns | {"relation": "kind"})


def test_an_untyped_file_among_typed_ones_is_a_mistake(graph, read):
    write(graph / "edges/a.parquet", edges())
    write(graph / "edges/b.parquet", edges().select(["src", "dst"]))
    with pytest.raises(BadInputError, match=r"b\.parquet: column 'src_type'"):
        read(graph)


@pytest.mark.usefixtures("small_splits")
@pytest.mark.parametrize(("files", "group"), [(1, 10_000), (1, 1400), (1, 30), (3, 2600), (1250, 8)])
def test_splits_are_even_and_give_every_row_once(graph, blobs, files, group):
    rows = 10_000 // files
    for index in range(files):
        write(graph / f"edges/{index:04}.parquet", edges(rows, index * rows), row_group_size=group)
    splits = rows_by_split(blobs, take_snapshot(str(graph), blobs, "run", InputSettings()))
    assert [row[1] for split in splits for row in split] == list(range(rows * files))
    assert all(500 <= len(split) <= 1500 for split in splits[:-1])


@pytest.mark.parametrize("streamed", [False, True])
def test_a_file_spread_over_many_blobs_reads_back_after_it_is_gone(graph, blobs, monkeypatch, streamed):
    monkeypatch.setattr(input_files, "BLOB_BYTES", 3 * SECTION_BYTES)
    monkeypatch.setattr(parquet, "PREFETCH_BYTES", 0 if streamed else 1 << 30)
    ids = np.random.default_rng(0).integers(2**62, size=1_200_000)
    path = write(graph / "a.parquet", pa.table({"src": ids, "dst": ids % 5}), row_group_size=800_000)
    snapshot = take_snapshot(str(path), blobs, "run", InputSettings())
    path.unlink()
    found = [
        rows.columns["src"] for index in range(snapshot.splits) for rows in read_split(blobs, snapshot, index)
    ]
    assert np.array_equal(np.concatenate(found), ids)
    blobs.delete([snapshot_blobs(blobs, snapshot)[2]])
    with pytest.raises(BlobLostError):
        read_split(blobs, snapshot, 0)


@pytest.mark.parametrize("tick", [math.inf, -math.inf], ids=["just written", "older"])
def test_the_listed_blobs_are_enough_and_losing_one_is_not_bad_input(graph, blobs, monkeypatch, tick):
    write(graph / "edges/a.parquet", edges())
    monkeypatch.setattr(input_files, "_LONGEST_TICK_SECONDS", tick)
    snapshot = take_snapshot(str(graph), blobs, "run", InputSettings())
    listing, copy = snapshot_blobs(blobs, snapshot)
    blobs.sweep("run", keep=[listing, copy])
    assert len(all_rows(blobs, snapshot)) == 3
    blobs.delete([copy])
    with pytest.raises(BlobLostError):
        read_split(blobs, snapshot, 0)
    assert take_snapshot(str(graph), blobs, "run", InputSettings()) == snapshot
    assert len(all_rows(blobs, snapshot)) == 3
    monkeypatch.setattr(input_files, "_LONGEST_TICK_SECONDS", -tick)
    at_another_age = take_snapshot(str(graph), blobs, "run", InputSettings())
    assert at_another_age.model_copy(update={"known_files": snapshot.known_files}) == snapshot


def test_the_fingerprint_follows_contents_names_and_settings_but_not_the_place(graph, blobs):
    plain = InputSettings()
    write(graph / "edges/a.parquet", edges())
    first = take_snapshot(str(graph), blobs, "run", plain).fingerprint
    graph = graph.rename(graph.with_name("moved"))
    assert fingerprint(str(graph), plain) == first
    others = [fingerprint(str(graph), InputSettings(columns={"src": "dst"}))]
    path = write(graph / "edges/a.parquet", edges(dst=[8, 8, 8]))
    others.append(fingerprint(str(graph), plain))
    path.rename(path.with_name("b.parquet"))
    assert len({first, *others, fingerprint(str(graph), plain)}) == 4


def test_a_file_that_changes_while_it_is_copied_is_refused(graph):
    write(graph / "edges/a.parquet", edges())
    found = sources.find_files(str(graph))
    write(graph / "edges/a.parquet", edges(50))
    with pytest.raises(BadInputError, match=r"a\.parquet: it changed"):
        input_files.copy_files(found, put=None)


@pytest.mark.usefixtures("small_splits")
@pytest.mark.parametrize("version", ["1.0", "2.0"])
@pytest.mark.parametrize("options", [{}, {"use_dictionary": False}, {"dictionary_pagesize_limit": 9000}])
@pytest.mark.parametrize("huge", [5000, 50_000])
def test_a_slice_of_a_row_group_decodes_no_earlier_page(graph, blobs, monkeypatch, version, options, huge):
    monkeypatch.setattr(parquet, "HUGE_GROUP", huge)
    ids = pa.array([None if row % 7 == 0 else f"id-{row}" for row in range(10_300)])
    table = pa.table({"src": ids, "dst": ids[::-1].fill_null("x")})
    paging = {"data_page_size": 1, "write_batch_size": 130, "data_page_version": version, **options}
    path = graph / "edges/a.parquet"
    write(path, table, row_group_size=10_000, write_page_checksum=True, **paging)
    lenient = InputSettings(max_bad_rows=0.5)
    sound = rows_by_split(blobs, take_snapshot(str(graph), blobs, "run", lenient))
    assert [row[1] for split in sound for row in split] == ids.drop_null().to_pylist()

    chunk = pq.read_metadata(path).row_group(0).column(0)
    data = bytearray(path.read_bytes())
    data[chunk.data_page_offset + 120] ^= 1
    path.write_bytes(data)
    damaged = take_snapshot(str(graph), blobs, "run", lenient)
    with pytest.raises(BadInputError, match="CRC"):
        read_split(blobs, damaged, 0)
    [last] = read_split(blobs, damaged, damaged.splits - 1)
    assert last.columns["src"].to_pylist() == [row[1] for row in sound[-1]]


@pytest.mark.parametrize("name", ["plain.parquet", "dictionary.parquet", "text.csv"])
def test_a_split_of_long_ids_has_fewer_rows(graph, blobs, monkeypatch, name):
    monkeypatch.setattr("graphquilt.inputs.splits.ID_BYTES_PER_SPLIT", 1 << 20)
    urls = pa.array([f"https://shop.example/{row % 10}/{'a' * 1000}" for row in range(5000)])
    table = pa.table({"src": urls, "dst": urls[::-1]})
    path = graph / "edges" / name
    write(path, table, use_dictionary=name.startswith("dictionary"))
    if name.endswith("csv"):
        pyarrow.csv.write_csv(table, path)
    snapshot = take_snapshot(str(graph), blobs, "run", InputSettings())
    splits = [rows.columns for at in range(snapshot.splits) for rows in read_split(blobs, snapshot, at)]
    assert sum(len(columns["src"]) for columns in splits) == len(table)
    assert max(columns["src"].nbytes + columns["dst"].nbytes for columns in splits) < 1.5 * 2**20
