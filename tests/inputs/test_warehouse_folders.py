"""A warehouse's folder is read as its writer meant. Each part has one row, whose source is its number."""

import gzip
import json
import os

import pyarrow.parquet as pq
import pytest

from graphquilt.errors import BadInputError
from graphquilt.storage.object_stores import locate
from tests.inputs.reading import edges, upload, write


def sources(rows):
    return sorted(row[1] for row in rows)


def databricks_write(folder, transaction, *, is_committed=True, replaces=()):
    name = f"part-00000-tid-{transaction}-0a1b2c3d-1-1.c000.snappy.parquet"
    write(folder / f"_started_{transaction}", b"")
    write(folder / name, edges(1, first=transaction))
    if is_committed:
        write(folder / f"_committed_{transaction}", json.dumps({"added": [name], "removed": list(replaces)}))
    return name


def test_only_what_databricks_has_committed_and_not_replaced_is_read(graph, read_graph):
    first = databricks_write(graph / "day=1", 1)
    databricks_write(graph / "day=1", 2, is_committed=False)
    databricks_write(graph / "day=1", 3, replaces=[first])
    write(graph / "day=1/part-00000-tid-3-0a1b2c3d-1-0.c000.snappy.parquet", edges(1, first=30))
    databricks_write(graph / "day=1", 4)
    write(graph / "day=2" / databricks_write(graph / "day=2", 5, is_committed=False), b"")
    write(graph / "_started_7", b"")
    write(graph / "day=3/part-00000-tid-7-0a1b2c3d-1-1.c000.snappy.parquet", edges(1, first=7))
    write(graph / "day=3/by-hand.parquet", edges(1, first=6))
    assert sources(read_graph()) == [3, 4, 6]


def test_a_databricks_folder_is_read_at_each_stage_of_its_vacuum(graph, read):
    first = databricks_write(graph, 1)
    databricks_write(graph, 2, replaces=[first])
    write(graph / "_committed_vacuum77", json.dumps({"added": [], "removed": ["_started_1"]}))
    for name in ("_started_1", "_started_2", first, "_committed_1", "_committed_2"):
        (graph / name).unlink()
        assert sources(read(graph)) == [2]


@pytest.mark.parametrize(
    ("gone", "written", "complaint"),
    [
        ("day=2/_committed_1", None, "committed only its other partitions"),
        ("day=2/part-*", None, "which is not there"),
        ("day=2/_committed_1", '{"added": ["part', "is damaged"),
        ("day=2/_committed_1", "", "is damaged"),
    ],
)
def test_half_a_commit_is_refused(graph, read, gone, written, complaint):
    for day in (1, 2):
        databricks_write(graph / f"day={day}", 1)
    [path] = graph.glob(gone)
    path.unlink()
    if written is not None:
        write(path, written)
    with pytest.raises(BadInputError, match=complaint):
        read(graph)


def redshift_unload(folder, names, prefix=""):
    entries = []
    for name, number in names.items():
        size = write(folder / name, b"" if number is None else edges(1, first=number)).stat().st_size
        entries.append({"url": f"s3://elsewhere/unload/{name}", "meta": {"content_length": size}})
    write(folder / f"{prefix}manifest", json.dumps({"entries": entries}, indent=1))


@pytest.mark.parametrize(("folder", "prefix"), [("", ""), ("", "orders_"), ("day=1/", "")])
def test_parts_that_a_longer_unload_of_redshift_has_left_are_refused(graph, read_graph, folder, prefix):
    redshift_unload(graph, {f"{folder}{prefix}000{n}_part_00.parquet": n for n in range(3)}, prefix)
    redshift_unload(graph, {f"{folder}{prefix}000{n}_part_00.parquet": 10 + n for n in range(2)}, prefix)
    os.utime(graph / f"{folder}{prefix}0002_part_00.parquet", (0, 0))
    with pytest.raises(BadInputError, match=r"0002_part_00\.parquet is not among them.*move them away"):
        read_graph()


@pytest.mark.parametrize("suffix", ["parquet", "csv.gz"])
def test_a_manifest_vouches_for_a_part_of_no_bytes(graph, read, suffix):
    redshift_unload(graph, {"0000_part_00.parquet": 1, f"0001_part_00.{suffix}": None})
    assert sources(read(graph)) == [1]


def test_a_copy_makes_an_appended_part_the_same_as_one_that_was_left_so_both_are_refused(graph, read):
    first, second = "0000_part_00.parquet", "0001_part_00.parquet"
    left, appended = graph / "left", graph / "appended"
    redshift_unload(left, {first: 0, second: 1})
    redshift_unload(left, {first: 2})
    redshift_unload(appended, {first: 2})
    write(appended / second, edges(1, first=1))
    for folder in (left, appended):
        for time, path in enumerate(sorted(folder.iterdir())):
            os.utime(path, (time, time))
    one, other = (
        {path.name: (path.stat().st_mtime, path.read_bytes()) for path in folder.iterdir()}
        for folder in (left, appended)
    )
    assert one == other
    for folder in (left, appended):
        with pytest.raises(BadInputError, match=f"{second} is not among them"):
            read(folder)
    (left / second).unlink()
    assert sources(read(left)) == [2]
    (appended / "manifest").unlink()
    assert sources(read(appended)) == [1, 2]


def test_several_unloads_may_share_a_folder(graph, read):
    redshift_unload(graph, {"a_0000_part_00.parquet": 1}, "a_")
    redshift_unload(graph, {"b_0000_part_00.parquet": 2}, "b_")
    redshift_unload(graph / "day=2", {"0000_part_00.parquet": 3})
    assert sources(read(graph)) == [1, 2, 3]


@pytest.mark.parametrize(
    ("name", "content", "complaint"),
    [
        ("day=1/0001_part_00.parquet", None, "which is not there"),
        ("day=1/0001_part_00.parquet", edges(50), "bytes, but it has"),
        ("day=1/0002_part_00.parquet", edges(), "is not among them"),
        ("day=1/more.parquet", edges(), "is not among them"),
        ("day=0/0000_part_00.parquet", edges(), "is not among them"),
        ("manifest", '{"entries": [{"url', "is damaged"),
    ],
)
def test_a_folder_that_disagrees_with_its_manifest_is_refused(graph, read, name, content, complaint):
    redshift_unload(graph, {f"day=1/000{n}_part_00.parquet": n for n in range(2)})
    os.utime(graph / "manifest", (0, 0))
    if content is None:
        (graph / name).unlink()
    else:
        write(graph / name, content)
    with pytest.raises(BadInputError, match=complaint):
        read(graph)


def test_parts_that_a_longer_write_of_dask_has_left_are_refused(graph, read, read_graph):
    footers = []
    for number in range(3):
        write(graph / f"part.{number}.parquet", edges(1, first=number), metadata_collector=footers)
        footers[-1].set_file_path(f"part.{number}.parquet")
    pq.write_metadata(edges().schema, graph / "_common_metadata")
    pq.write_metadata(edges().schema, graph / "_metadata", metadata_collector=footers[:2])
    os.utime(graph / "part.2.parquet", (0, 0))
    with pytest.raises(BadInputError, match=r"part\.2\.parquet is not among them"):
        read(graph)
    (graph / "part.2.parquet").unlink()
    assert sources(read_graph()) == [0, 1]


def test_markers_staged_rows_and_empty_parts_are_no_data(graph, read_graph):
    write(graph / "day=2/20270105_000000_00001_abcde_0a1b", edges(1))
    for name, content in {
        "day=2_$folder$": b"",
        "day=1_$folder$": b"",
        "day=2/_SUCCESS": b"",
        "day=2/000001_0": b"",
        "day=2/export-000000000001.csv": b"",
        "day=2/export-000000000002.csv": "src,dst\n",
        "day=2/data_0_0_0.csv.gz": gzip.compress(b""),
        "0a1b-manifest.csv": "s3://lake/t/day=2/one\ns3://lake/t/day=2/other\n",
        "0a1b.metadata": b"\x0a\x1b",
        "0a1b.csv.metadata": b"\x0a\x1b",
        "_metadata": b"not Parquet",
        "_symlink_format_manifest/manifest": "s3://lake/t/day=2/one\n",
        "day=2/part-0.parquet.crc": b"crc",
        "day=2/part-4005-0.inprogress.bd053eb0-5ecf": edges(),
        "day=2/.part-4005-1.parquet.inprogress.bd053eb0-5ecf": edges(),
        "day=2/_part-0-0.parquet.pending": edges(),
        "_impala_insert_staging/0a1b/data.0.parq": edges(),
        "_tmp.-ext-10000/000000_0.parquet": edges(),
        ".hive-staging_hive_2027/-ext-10000/000000_0": edges(),
        ".spark-staging-0a1b/day=3/part-0.parquet": edges(),
    }.items():
        write(graph / name, content)
    assert sources(read_graph()) == [0]


def test_the_objects_that_stand_for_folders_are_no_data(graph, read, s3_url):
    write(graph / "day=2/a.parquet", edges(1))
    upload(graph, s3_url)
    store, prefix = locate(s3_url)
    for marker in ("day=1", "day=2", "day=2/hour=3", "time=2027-01-05 00%3A00%3A00.0", "_temporary"):
        store.put(f"{prefix}/{marker}", b"")
    assert sources(read(s3_url)) == [0]


def test_parquet_of_no_bytes_is_an_empty_part_only_once_the_write_has_ended(graph, read):
    write(graph / "day=1/part-0.parquet", edges(1))
    write(graph / "day=1/part-1.parquet", b"")
    with pytest.raises(BadInputError, match=r"part-1\.parquet: the file is empty"):
        read(graph)
    write(graph / "_SUCCESS", b"")
    assert sources(read(graph)) == [0]


@pytest.mark.parametrize("name", ["b.csv.gz", "b.tsv.zst", "0001_part_00.gz"])
def test_a_compressed_file_of_no_bytes_is_an_empty_part_only_once_the_write_has_ended(graph, read, name):
    write(graph / "a.parquet", edges(1))
    write(graph / name, b"")
    with pytest.raises(BadInputError, match=f"{name}: the file is empty.*writer had failed.*remove it"):
        read(graph)
    write(graph / "_SUCCESS", b"")
    assert sources(read(graph)) == [0]


def test_data_may_be_named_like_a_manifest(graph, pairs_of):
    write(graph / "cargo-manifest.csv", "src,dst\n1,2\n")
    write(graph / "manifest", edges(1).select(["src", "dst"]))
    assert pairs_of(graph) == [(1, 2), (0, 7)]


@pytest.mark.parametrize(
    ("name", "complaint"),
    [
        ("__magic_job-1/tasks/__base/part-1.parquet", "has not finished"),
        ("beam-temp-orders-0a1b/0a1b.parquet", "has not finished"),
        ("_part-0-0.valid-length", "has not finished"),
        ("base_0000005_v0000017/000000_0", "a transactional Hive table"),
        ("delete_delta_12345678_12345678_0000/bucket_00000", "a transactional Hive table"),
        ("ducklake-0199a1b2-0a1b-7c3d-8e4f-0a1b2c3d4e5f-delete.parquet", "a DuckLake table"),
    ],
)
def test_a_folder_whose_committed_files_cannot_be_told_is_refused(graph, read, name, complaint):
    write(graph / "a.parquet", edges())
    write(graph / name, edges())
    with pytest.raises(BadInputError, match=complaint):
        read(graph)


@pytest.mark.parametrize(
    ("content", "complaint"),
    [
        (b"ORC\x11\x00", "it is ORC"),
        (b"Obj\x01\x04", "it is Avro"),
        (b'{"src": 1, "dst": 2}\n', "it is JSON"),
        (gzip.compress(b"1|2\n", mtime=0), "compressed.*--csv-delimiter"),
        (b"1\x012\n", "it is text.*--csv-delimiter"),
    ],
)
def test_a_part_in_another_format_is_refused_as_such(graph, read, content, complaint):
    write(graph / "000000_0", content)
    with pytest.raises(BadInputError, match=complaint):
        read(graph)


@pytest.mark.parametrize("mark", ["|", "\x01"])
def test_parts_whose_names_tell_no_format_are_text_once_they_have_a_delimiter(graph, pairs_of, s3_url, mark):
    write(graph / "0000_part_00", f"1{mark}2\n")
    write(graph / "0001_part_00.gz", gzip.compress(f"3{mark}4\n".encode()))
    write(graph / "0002_part_00", edges(1).select(["src", "dst"]))
    upload(graph, s3_url)
    for source in (graph, s3_url):
        assert pairs_of(source, csv_delimiter=mark) == [(1, 2), (3, 4), (0, 7)]


@pytest.mark.parametrize("name", ["_manifest.json", "_logs/manifest", "_committed_offsets"])
def test_a_pipelines_own_marker_is_not_taken_for_a_writers_record(graph, read, name):
    write(graph / "a.parquet", edges(1))
    write(graph / name, '{"rows": 1}')
    assert sources(read(graph)) == [0]


@pytest.mark.parametrize("name", ["b.parquet.done", "b.success", "b.pending"])
def test_rows_are_not_lost_for_being_named_like_a_marker(graph, read, name):
    write(graph / "a.parquet", edges(1))
    write(graph / "a.parquet.done", b"")
    write(graph / name, edges(1, first=5))
    assert sources(read(graph)) == [0, 5]
