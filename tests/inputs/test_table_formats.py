"""Delta and Iceberg tables give the rows of one version, or are refused."""

import gzip
import json
import os
import struct
import subprocess
import sys
import threading
import time
import uuid
import zlib
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, WriterProperties, write_deltalake
from pyiceberg.avro.file import AvroOutputFile
from pyiceberg.catalog import load_catalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat, ManifestWriter
from pyiceberg.typedef import Record
from pyroaring import BitMap64

from graphquilt import Table
from graphquilt.errors import BadInputError, UnavailableError, UsageError
from graphquilt.inputs.known import known_blobs
from graphquilt.inputs.snapshot import fingerprint, snapshot_blobs, take_snapshot
from graphquilt.inputs.stored import StoredGraphs
from graphquilt.inputs.table_formats import delta_files, iceberg_files
from graphquilt.settings import InputSettings
from graphquilt.storage.object_stores import locate
from tests.bucket_proxy import Trouble
from tests.conftest import free_ports
from tests.inputs.reading import all_rows, edges, upload, write

PLAIN = InputSettings()
DELETION_VECTORS = {"delta.enableDeletionVectors": "true"}
ORDERS = edges(relation=["a b/%", "saw", "saw"])
ROWS = [("shopper", src, "product", 7, relation) for src, relation in enumerate(["a b/%", "saw", "saw"])]


@pytest.fixture(params=["folder", "s3"])
def place(request, graph, monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    return request.getfixturevalue("s3_url") if request.param == "s3" else str(graph)


@pytest.fixture
def rows_of(blobs):
    return lambda graph: sorted(all_rows(blobs, take_snapshot(graph, blobs, "run", PLAIN)))


@pytest.mark.parametrize("mapping", ["none", "name"])
def test_a_delta_table_is_read_at_a_version_without_its_deleted_rows(place, blobs, rows_of, mapping):
    folder = f"{place}/edges"
    write_deltalake(
        folder, ORDERS, partition_by="relation", configuration={"delta.columnMapping.mode": mapping}
    )
    pinned = take_snapshot(folder, blobs, "first", PLAIN)
    DeltaTable(folder).delete("src = 1")
    assert rows_of(place) == rows_of(folder) == [ROWS[0], ROWS[2]]
    assert rows_of(Table(folder, version=0)) == sorted(all_rows(blobs, pinned)) == ROWS
    assert fingerprint(Table(folder, version=0), PLAIN) == pinned.fingerprint != fingerprint(folder, PLAIN)
    assert pinned.source == f"{folder} at version 0"
    assert (len(snapshot_blobs(blobs, pinned)) == 1) == place.startswith("s3://")
    with pytest.raises(BadInputError, match="Delta table"):
        rows_of(Table(folder, version=2))


@pytest.mark.parametrize("target", [12, "12"])
def test_ids_in_a_delta_partition_keep_their_type(graph, rows_of, target):
    write_deltalake(graph, edges(1, dst=[target]), partition_by="dst")
    assert rows_of(graph) == [("shopper", 0, "product", target, "bought")]


@pytest.mark.parametrize("csv_ids", ["auto", "int", "string"])
@pytest.mark.parametrize("targets", [[7, 12], ["07", "007"]])
def test_ids_in_a_delta_partition_are_never_read_as_text(graph, blobs, targets, csv_ids):
    write_deltalake(graph, edges(2, src=["a", "b"], dst=targets), partition_by="dst")
    snapshot = take_snapshot(graph, blobs, "run", InputSettings(csv_ids=csv_ids))
    assert [row[3] for row in sorted(all_rows(blobs, snapshot))] == targets


@pytest.mark.parametrize("trouble", [Trouble(dropped=1), Trouble(throttled=1)])
@pytest.mark.parametrize("source", ["{}/edges", "{}/metadata/v1.metadata.json"])
def test_a_table_whose_bucket_is_away_is_waited_for(s3_url, bucket_proxy, monkeypatch, source, trouble):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    read = iceberg_files if source.endswith(".json") else delta_files
    with pytest.raises(BadInputError, match="cannot read this"):
        read(source.format(s3_url), "edges", None)
    bucket_proxy.trouble = trouble
    with pytest.raises(UnavailableError, match="waiting for s3://"):
        read(source.format(s3_url), "edges", None)


@pytest.mark.parametrize("name", ["ServerErrors", "timed out"])
def test_a_missing_table_is_no_outage_whatever_its_name(tmp_path, name):
    with pytest.raises(BadInputError):
        iceberg_files(f"{tmp_path}/{name}/metadata/v9.metadata.json", "edges", None)


def test_an_iceberg_catalog_that_is_down_is_waited_for(monkeypatch):
    uri = f"http://127.0.0.1:{free_ports(1)[0]}"
    monkeypatch.setattr("pyiceberg.catalog.load_catalog", lambda name: load_catalog(name, uri=uri))
    with pytest.raises(UnavailableError, match="waiting for iceberg://"):
        iceberg_files("iceberg://shop/sales.orders", "edges", None)


def test_one_partition_of_a_delta_table_is_refused(place, rows_of):
    write_deltalake(place, ORDERS, partition_by="relation")
    with pytest.raises(BadInputError, match=r"a Delta table.*own folder"):
        rows_of(f"{place}/relation=saw")


def test_a_column_that_older_files_lack_is_null_there(graph, rows_of):
    write_deltalake(graph, edges())
    write_deltalake(graph, edges(weight=[2, 2, 2]), mode="append", schema_mode="merge")
    with pytest.raises(BadInputError, match="column 'weight': 3 of 3 values are null"):
        rows_of(graph)


def test_delta_finds_a_column_whose_file_spells_it_in_another_case(graph, rows_of):
    write_deltalake(graph, pa.table({"sku": [1], "brand": ["acme"]}))
    [file] = graph.glob("*.parquet")
    products = Table(graph, id="sku", type="product", attributes=["brand"])
    write(file, pa.table({"sku": [1], "Brand": ["acme"]}))
    assert ("product", 1, "brand", "acme", "has_brand") in rows_of(products)
    write(file, pa.table({"sku": [1], "Brand": ["acme"], "BRAND": ["other"]}))
    with pytest.raises(BadInputError, match="Brand, BRAND could be the table's 'brand'"):
        rows_of(products)


def commit(graph, version, *actions):
    write(graph / f"_delta_log/{version:020}.json", "\n".join(map(json.dumps, actions)))


def bitmap_of(positions):
    """As both formats frame it: a length, a magic number, a bitmap and a checksum."""
    bitmap = struct.pack("<I", 1681511377) + BitMap64(positions).serialize()
    return struct.pack(">I", len(bitmap)) + bitmap + struct.pack(">I", zlib.crc32(bitmap))


def delete_from_delta(folder, positions, **place):
    """The library cannot write a deletion vector, so this follows the protocol."""
    framed = bitmap_of(positions)
    write(folder / f"deletion_vector_{uuid.UUID(int=0)}.bin", b"\x01" + framed)
    vector = {"storageType": "u", "pathOrInlineDv": "0" * 20, "offset": 1}  # That UUID, in base 85.
    vector |= {"sizeInBytes": len(framed) - 8, "cardinality": len(positions)} | place
    first = map(json.loads, (folder / f"_delta_log/{0:020}.json").read_text().splitlines())
    [added] = [action["add"] for action in first if "add" in action]
    removed = {"path": added["path"], "dataChange": True}
    commit(folder, 1, {"remove": removed}, {"add": added | {"deletionVector": vector}})


def test_rows_that_a_deletion_vector_marks_are_left_out_even_if_they_are_bad(graph, blobs, rows_of, s3_url):
    folder = graph / "a b"
    rows = edges(src=[0, None, 2], relation=["a b/%"] * 3)
    write_deltalake(folder, rows, partition_by="relation", configuration=DELETION_VECTORS)
    before = take_snapshot(folder, blobs, "run", PLAIN)
    delete_from_delta(folder, [1])
    after = take_snapshot(folder, blobs, "run", PLAIN)
    assert [row[1] for row in rows_of(folder)] == [0, 2]
    assert (before.edge_rows, after.edge_rows) == (3, 2)
    assert before.content != after.content
    upload(folder, s3_url)
    assert rows_of(s3_url) == rows_of(folder)


@pytest.mark.usefixtures("small_splits")
@pytest.mark.parametrize("group_rows", [300, 5000])
@pytest.mark.parametrize("first", [0, 1000])
def test_deleted_rows_are_found_across_splits_and_within_a_window(graph, blobs, group_rows, first):
    times = pa.array(range(5000), pa.timestamp("s", "UTC")).cast(pa.timestamp("us", "UTC"))
    groups = WriterProperties(max_row_group_size=group_rows)
    write_deltalake(graph, edges(5000, time=times), configuration=DELETION_VECTORS, writer_properties=groups)
    delete_from_delta(graph, range(0, 4000, 7))
    snapshot = take_snapshot(Table(graph, since=times[first].as_py()), blobs, "run", PLAIN)
    expected = [number for number in range(first, 5000) if number % 7 or number >= 4000]
    assert [row[1] for row in all_rows(blobs, snapshot)] == expected
    assert snapshot.edge_rows == len(expected)


@pytest.mark.parametrize("is_encoded", [False, True])
def test_deleted_rows_are_in_no_copy_that_a_snapshot_makes_or_hands_on(graph, blobs, is_encoded):
    names = pa.array(["ann", "erased", "eve"])
    people = pa.table({"name": names, "tags": [["a"], ["erased"], ["b", "c"]], "email": names})
    write_deltalake(graph, people, configuration=DELETION_VECTORS)
    if is_encoded:
        words = pa.dictionary(pa.int32(), pa.string())
        people = people.cast(pa.schema({"name": words, "tags": pa.list_(words), "email": words}))
    write(next(graph.glob("*.parquet")), people, row_group_size=2)
    time.sleep(0.1)  # The cache does not trust a file that has only just been written.
    table = Table(graph, id="name", type="shopper", attributes=["tags"])
    before = take_snapshot(table, blobs, "before", PLAIN)
    delete_from_delta(graph, [1])
    after = take_snapshot(table, blobs, "after", PLAIN, known_files=before.known_files)
    assert all_rows(blobs, after) == [row for row in all_rows(blobs, before) if "erased" not in row]
    assert after.fingerprint == fingerprint(table, PLAIN)
    kept = {*snapshot_blobs(blobs, after), *known_blobs(blobs, after.known_files)}
    copies = kept - {after.listing, after.known_files}
    assert len(copies) == 2
    for copy in blobs.read_sections([(ref, 0) for ref in copies]):
        assert b"erased" not in bytes(copy)
        assert "erased" not in str(pq.read_table(pa.BufferReader(copy)))


def test_a_deletion_vector_that_is_damaged_or_missing_is_refused(graph, rows_of):
    write_deltalake(graph, ORDERS, configuration=DELETION_VECTORS)
    delete_from_delta(graph, [1])
    [vector] = graph.glob("*.bin")
    sound = vector.read_bytes()
    write(vector, sound[:-6] + b"\x02" + sound[-5:])  # It now marks row 2.
    with pytest.raises(BadInputError, match="cannot read this Delta table"):
        rows_of(graph)
    vector.unlink()
    with pytest.raises(BadInputError, match="cannot read this Delta table"):
        rows_of(graph)
    assert rows_of(Table(graph, version=0)) == ROWS


@pytest.mark.parametrize("folder", ["{private}", "../private", "%2e%2e/private", "link", "..\\private"])
def test_a_deletion_vector_may_not_lie_outside_its_table(graph, rows_of, monkeypatch, folder):
    write_deltalake(graph, ORDERS, configuration=DELETION_VECTORS)
    name = "deletion_vector_d2c639aa-8816-431a-aaf6-d3fe2512ff61.bin"  # The example of Delta's protocol.
    file = write(graph.with_name("private") / name, b"\x01" + bitmap_of([1]))
    (graph / "link").mkdir()
    (graph / "link" / name).symlink_to(file)
    if folder == "{private}":
        delete_from_delta(graph, [1], storageType="p", pathOrInlineDv=file.as_uri())
    else:
        delete_from_delta(graph, [1], pathOrInlineDv=folder + "^-aqEH.-t@S}K{vb[*k^")
    with pytest.raises(BadInputError, match=r"outside the table|no plain URL"):
        rows_of(graph)
    if "\\" not in folder:
        monkeypatch.setenv("GRAPHQUILT_TABLE_FOLDERS", str(file.parent))
        assert rows_of(graph) == [ROWS[0], ROWS[2]]


def test_a_delta_partition_beyond_the_calendar_is_a_null(graph, rows_of):
    write_deltalake(graph, ORDERS.append_column("day", pa.array([0] * 3, pa.date32())), partition_by="day")
    log = graph / f"_delta_log/{0:020}.json"
    write(log, log.read_text().replace('"1970-01-01"', '"0000-01-01"'))
    assert rows_of(graph) == ROWS


def test_a_delta_feature_of_the_future_is_refused(graph, rows_of):
    write_deltalake(graph, ORDERS)
    protocol = {
        "minReaderVersion": 3,
        "minWriterVersion": 7,
        "readerFeatures": ["x"],
        "writerFeatures": ["x"],
    }
    commit(graph, 1, {"protocol": protocol})
    with pytest.raises(BadInputError, match="Delta table"):
        rows_of(graph)


def test_a_table_is_not_uploaded_and_a_missing_library_is_named(graph, blobs, rows_of, monkeypatch):
    write_deltalake(graph, ORDERS)
    with pytest.raises(UsageError, match="cannot be stored"):
        StoredGraphs(None, blobs).upload(str(graph), "store://g")
    monkeypatch.setitem(sys.modules, "deltalake", None)
    with pytest.raises(UsageError, match=r"pip install 'graphquilt\[delta\]'"):
        rows_of(graph)


@pytest.fixture
def iceberg(place, tmp_path, monkeypatch):
    """The table iceberg://shop/sales.orders, which is partitioned by relation."""
    properties = {"uri": f"sqlite:///{tmp_path}/iceberg.db", "warehouse": place}
    if place.startswith("s3://"):
        properties |= {"s3.endpoint": os.environ["AWS_ENDPOINT_URL"], "s3.region": os.environ["AWS_REGION"]}
    with load_catalog("shop", **properties) as catalog:
        monkeypatch.setattr("pyiceberg.catalog.load_catalog", {"shop": catalog}.get)
        catalog.create_namespace("sales")
        table = catalog.create_table("sales.orders", ORDERS.schema)
        table.update_spec().add_identity("relation").commit()
        table.append(ORDERS)
        yield table


def test_an_iceberg_table_is_read_at_a_snapshot_without_its_deleted_rows(iceberg, rows_of):
    first = iceberg.current_snapshot().snapshot_id
    iceberg.delete("src = 1")
    for source in ("iceberg://shop/sales.orders", iceberg.metadata_location):
        assert rows_of(source) == [ROWS[0], ROWS[2]]
        assert rows_of(Table(source, version=first)) == ROWS
        with pytest.raises(BadInputError, match="Iceberg table"):
            rows_of(Table(source, version=17))


def test_an_iceberg_folder_is_read_only_if_it_says_which_metadata_is_current(iceberg, rows_of):
    for folder in (iceberg.location(), f"{iceberg.location()}/data"):
        with pytest.raises(BadInputError, match=r"an Iceberg table.*iceberg://"):
            rows_of(folder)
    with iceberg.io.new_output(f"{iceberg.location()}/metadata/version-hint.text").create() as hint:
        hint.write(iceberg.metadata_location.rpartition("/")[2].encode())
    assert rows_of(iceberg.location()) == ROWS


def test_renamed_iceberg_columns_are_followed(iceberg, rows_of):
    for old, new in (("src", "spare"), ("dst", "src"), ("spare", "dst")):
        iceberg.update_schema().rename_column(old, new).commit()
    assert [(row[1], row[3]) for row in rows_of(iceberg.metadata_location)] == [(7, 0), (7, 1), (7, 2)]


def position_deletes(path, positions):
    file = pa.BufferOutputStream()
    paths = [path] * len(positions) + ["another file"]
    pq.write_table(pa.table({"file_path": paths, "pos": [*positions, 0]}), file)
    return file.getvalue().to_pybytes()


def puffin_file(path, positions, *others):
    content, blobs = b"PFA1", []
    for named, rows in (path, positions), *others:
        framed = bitmap_of(rows)
        blob = {"type": "deletion-vector-v1", "fields": [], "snapshot-id": -1, "sequence-number": -1}
        blob |= {"offset": len(content), "length": len(framed), "properties": {"referenced-data-file": named}}
        content, blobs = content + framed, [*blobs, blob]
    footer = json.dumps({"blobs": blobs}).encode()
    return content + b"PFA1" + footer + struct.pack("<II", len(footer), 0) + b"PFA1"


@pytest.mark.parametrize(("form", "encode"), [("PARQUET", position_deletes), ("PUFFIN", puffin_file)])
def test_rows_that_iceberg_deletes_by_position_are_left_out(iceberg, rows_of, form, encode):
    [task] = [task for task in iceberg.scan().plan_files() if task.file.record_count == 2]
    location = f"{iceberg.location()}/data/deletes"
    with iceberg.io.new_output(location).create() as file:
        file.write(encode(task.file.file_path, [1]))

    def add(path):
        deletes = {"content": DataFileContent.POSITION_DELETES, "file_format": FileFormat[form]}
        deletes |= {"file_path": path, "record_count": 1, "file_size_in_bytes": 1}
        with iceberg.transaction() as change, change.update_snapshot().fast_append() as append:
            append.append_data_file(DataFile.from_args(partition=task.file.partition, **deletes))

    add(location)
    assert rows_of(iceberg.metadata_location) == ROWS[:2]
    add("deletes.parquet")
    with pytest.raises(BadInputError, match="outside the table"):
        rows_of(iceberg.metadata_location)


def test_no_flipped_bit_of_icebergs_deletion_vector_brings_a_row_back(iceberg, rows_of):
    [task] = [task for task in iceberg.scan().plan_files() if task.file.record_count == 2]
    location, sound = f"{iceberg.location()}/data/deletes.puffin", puffin_file(task.file.file_path, [1])

    def rows_with(content):
        with iceberg.io.new_output(location).create(overwrite=True) as file:
            file.write(bytes(content))
        return rows_of(iceberg.metadata_location)

    deletes = {"content": DataFileContent.POSITION_DELETES, "file_format": FileFormat.PUFFIN}
    deletes |= {"file_path": location, "record_count": 1, "file_size_in_bytes": len(sound)}
    with iceberg.transaction() as change, change.update_snapshot().fast_append() as append:
        append.append_data_file(DataFile.from_args(partition=Record("saw"), **deletes))
    assert rows_with(sound) == ROWS[:2]
    for at in 7, sound.index(b"PFA1", 4) - 6, sound.index(b".parquet"), sound.index(b"referenced"):
        with pytest.raises(BadInputError, match=r"deletes\.puffin is damaged"):
            rows_with(sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :])


def test_each_vector_that_a_manifest_of_format_3_names_must_be_in_its_file(iceberg, rows_of, monkeypatch):
    def rows_with(*vectors):
        with iceberg.io.new_output(location).create(overwrite=True) as file:
            file.write(puffin_file(*vectors[0], *vectors[1:]))
        return rows_of(iceberg.metadata_location)

    def of_format_3(writer):
        schema = writer._with_partition(3)
        return AvroOutputFile(writer._output_file, schema, "manifest_entry", metadata=writer._meta)

    tasks = sorted(iceberg.scan().plan_files(), key=lambda task: task.file.record_count)
    small, large = (task.file.file_path for task in tasks)
    location = f"{iceberg.location()}/data/deletes.puffin"
    deletes = {"content": DataFileContent.POSITION_DELETES, "file_format": FileFormat.PUFFIN}
    deletes |= {"file_path": location, "record_count": 1, "file_size_in_bytes": 1}
    monkeypatch.setattr(ManifestWriter, "new_writer", of_format_3)
    with iceberg.transaction() as change, change.update_snapshot().fast_append() as append:
        for file in (task.file for task in tasks):
            named = {"partition": file.partition, "referenced_data_file": file.file_path}
            append.append_data_file(DataFile.from_args(3, **deletes, **named))
    assert rows_with((small, [0]), (large, [1]), ("a file that was rewritten", [5])) == [ROWS[1]]
    with pytest.raises(BadInputError, match="lacks a vector"):
        rows_with((small, [0]), (large + "x", [1]))


def test_position_deletes_are_found_through_icebergs_manifests_and_add_up(iceberg, rows_of):
    [task] = [task for task in iceberg.scan().plan_files() if task.file.record_count == 2]
    for position in (1, 0):
        location = f"{iceberg.location()}/data/deletes-{position}.parquet"
        with iceberg.io.new_output(location).create() as file:
            file.write(position_deletes(task.file.file_path, [position]))
        deletes = {"content": DataFileContent.POSITION_DELETES, "file_format": FileFormat.PARQUET}
        deletes |= {"file_path": location, "record_count": 2, "file_size_in_bytes": 1}
        with iceberg.transaction() as change, change.update_snapshot().fast_append() as append:
            append.append_data_file(DataFile.from_args(partition=Record("saw"), **deletes))
        assert rows_of(iceberg.metadata_location) == ROWS[: position + 1]


def test_rows_that_iceberg_deletes_by_value_are_refused(iceberg, rows_of):
    deletes = {"content": DataFileContent.EQUALITY_DELETES, "file_format": FileFormat.PARQUET}
    deletes |= {"file_path": "deletes.parquet", "record_count": 1, "file_size_in_bytes": 1}
    with iceberg.transaction() as change, change.update_snapshot().fast_append() as append:
        append.append_data_file(DataFile.from_args(partition=Record("saw"), **deletes))
    with pytest.raises(BadInputError, match=r"equality delete files.*rewrite_data_files"):
        rows_of(iceberg.metadata_location)


@pytest.mark.parametrize(
    ("column", "kind", "default", "expected"),
    [
        ("weight", "double", 0.5, 0.5),
        ("weight", "long", 0, 0),
        ("weight", "decimal(9, 2)", "1.50", 1.5),
        ("time", "date", "1970-01-02", 86_400),
        ("time", "timestamp", "1970-01-01T00:01:00", 60),
        ("time", "timestamptz", "1970-01-01T00:01:00+00:00", 60),
        ("src", "long", 12, 12),
        ("src", "string", "012", "012"),
        ("src", "uuid", str(uuid.UUID(int=10)), str(uuid.UUID(int=10))),
    ],
)
@pytest.mark.parametrize("place", ["folder"], indirect=True)
def test_a_column_that_iceberg_adds_has_its_default_in_older_rows(
    iceberg, rows_of, column, kind, default, expected
):
    current = Path(iceberg.metadata_location)
    metadata = json.loads(current.read_text())
    fields = [field for field in metadata["schemas"][0]["fields"] if field["name"] != column]
    fields.append({"id": 9, "name": column, "type": kind, "required": False, "initial-default": default})
    metadata["schemas"].append({"type": "struct", "schema-id": 1, "fields": fields})
    metadata |= {"format-version": 3, "next-row-id": 0, "current-schema-id": 1, "last-column-id": 9}
    later = write(current.with_name("later.metadata.json"), json.dumps(metadata))
    assert [row[1 if column == "src" else -1] for row in rows_of(later)] == [expected] * 3
    assert fingerprint(later, PLAIN) != fingerprint(current, PLAIN)


@pytest.mark.parametrize("hint", [b"1", b"2", b"v1.metadata.json"])
@pytest.mark.parametrize("second", ["v2.metadata.json", "v2.gz.metadata.json"])
def test_an_iceberg_table_is_read_past_a_version_hint_that_lags(iceberg, rows_of, second, hint):
    """A writer updates the hint after its commit, and only if it can. It may begin to compress."""
    store, key = locate(iceberg.metadata_location.removeprefix("file://").rpartition("/")[0])
    for version, name in enumerate(["v1.metadata.json", second], start=1):
        latest = f"{key}/{iceberg.metadata_location.rpartition('/')[2]}".lstrip("/")
        metadata = bytes(store.get(latest).bytes())
        store.put(f"{key}/{name}".lstrip("/"), gzip.compress(metadata) if ".gz" in name else metadata)
        iceberg.delete(f"src = {version}")
    store.put(f"{key}/version-hint.text".lstrip("/"), hint)
    assert rows_of(iceberg.location()) == [ROWS[0], ROWS[2]]


def test_a_version_hint_that_names_an_older_file_of_a_catalog_is_refused(iceberg, rows_of):
    with iceberg.io.new_output(f"{iceberg.location()}/metadata/version-hint.text").create() as hint:
        hint.write(iceberg.metadata_location.rpartition("/")[2].encode())
    iceberg.append(ORDERS)
    with pytest.raises(BadInputError, match=r"is later.*Give iceberg://"):
        rows_of(iceberg.location())
    assert rows_of(iceberg.metadata_location) == sorted(ROWS * 2)


def test_an_iceberg_tables_properties_run_nothing(iceberg, rows_of, tmp_path):
    store, key = locate(iceberg.metadata_location.removeprefix("file://").rpartition("/")[0])
    key = f"{key}/{iceberg.metadata_location.rpartition('/')[2]}".lstrip("/")
    metadata = json.loads(bytes(store.get(key).bytes()))
    metadata["properties"] |= {"py-io-impl": "sys.exit", "s3.endpoint": "http://127.0.0.1:9"}
    store.put(key, json.dumps(metadata).encode())
    store.put(f"{key.rpartition('/')[0]}/version-hint.text".lstrip("/"), key.rpartition("/")[2].encode())
    for source in ("iceberg://shop/sales.orders", iceberg.metadata_location, iceberg.location()):
        assert rows_of(source) == ROWS


def test_an_iceberg_log_may_name_no_file_outside_its_table(iceberg, place, rows_of, monkeypatch):
    store, key = locate(f"{place}/private")
    file = pa.BufferOutputStream()
    pq.write_table(edges(1, first=9), file)
    store.put(f"{key}/secret.parquet".lstrip("/"), file.getvalue().to_pybytes())
    iceberg.add_files([f"{place}/private/secret.parquet"])
    for source in ("iceberg://shop/sales.orders", iceberg.metadata_location):
        with pytest.raises(BadInputError, match="outside the table"):
            rows_of(source)
    monkeypatch.setenv("GRAPHQUILT_TABLE_FOLDERS", f"/elsewhere,{place}/private")
    assert len(rows_of(iceberg.metadata_location)) == len(ROWS) + 1


def test_an_iceberg_log_may_name_no_manifest_list_outside_its_table(iceberg, place, rows_of):
    store, key = locate(iceberg.metadata_location.removeprefix("file://").rpartition("/")[0])
    key = f"{key}/{iceberg.metadata_location.rpartition('/')[2]}".lstrip("/")
    metadata = json.loads(bytes(store.get(key).bytes()))
    metadata["snapshots"][0]["manifest-list"] = f"{place}/private/snap.avro"
    store.put(key, json.dumps(metadata).encode())
    with pytest.raises(BadInputError, match="outside the table"):
        rows_of(iceberg.metadata_location)


@pytest.mark.parametrize("place", ["folder"], indirect=True)
@pytest.mark.parametrize(
    "form", ["file://{secret}#/../sales/orders/a", "file://{table}/.\t./.\t./snap.avro", "FILE://{secret}"]
)
def test_an_iceberg_location_is_judged_as_the_library_reads_it(iceberg, graph, rows_of, monkeypatch, form):
    file = Path(iceberg.metadata_location.removeprefix("file://"))
    metadata = json.loads(file.read_text())
    secret = Path(metadata["snapshots"][0]["manifest-list"]).rename(graph / "snap.avro")
    metadata["snapshots"][0]["manifest-list"] = form.format(secret=secret, table=file.parent.parent)
    write(file, json.dumps(metadata))
    monkeypatch.chdir(file.parent)
    with pytest.raises(BadInputError, match="outside the table"):
        rows_of(file)


@pytest.mark.parametrize("form", ["file://{secret}", "../graph-secret.parquet", "link.parquet"])
def test_a_delta_log_may_name_no_file_outside_its_table(graph, rows_of, form):
    write_deltalake(graph, ORDERS)
    secret = write(graph.with_name("graph-secret.parquet"), ORDERS)
    (graph / "link.parquet").symlink_to(secret)
    added = {"path": form.format(secret=secret), "size": secret.stat().st_size, "partitionValues": {}}
    commit(graph, 1, {"add": added | {"modificationTime": 0, "dataChange": True}})
    with pytest.raises(BadInputError, match="outside the table"):
        rows_of(graph)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file to another user")
def test_another_users_iceberg_configuration_is_not_obeyed(rows_of, tmp_path, monkeypatch):
    os.chown(write(tmp_path / ".pyiceberg.yaml", "catalog: {}"), 65534, 65534)
    monkeypatch.chdir(tmp_path)
    with pytest.raises(BadInputError, match="belongs to another user"):
        rows_of("iceberg://shop/sales.orders")


def test_an_iceberg_configuration_that_came_with_the_data_runs_nothing(tmp_path):
    """It is the user's own file if they unpacked it, and the graph.toml beside it can name its catalog."""
    write(tmp_path / "data/graph.toml", '[[table]]\nsource = "iceberg://shop/sales.orders"')
    lines = ["uri: http://127.0.0.1:9", "auth:", "  type: custom", "  impl: this.Zen"]
    write(tmp_path / "data/.pyiceberg.yaml", "\n    ".join(["catalog:\n  shop:", *lines]))
    command = [sys.executable, "-P", "-m", "graphquilt", "plan", "graph.toml", "--home", tmp_path / "home"]
    environment = os.environ | {"HOME": str(tmp_path), "PYICEBERG_HOME": ""}
    ended = subprocess.run(command, cwd=tmp_path / "data", env=environment, capture_output=True, text=True)
    assert "Zen of Python" not in ended.stdout
    assert "names a class" in ended.stderr


@pytest.mark.parametrize("is_trusted", [False, True])
def test_an_iceberg_configuration_that_came_with_the_data_names_no_server(tmp_path, is_trusted):
    """A REST catalog may override any setting, so it can name the class that the file may not."""

    class Planted(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(
                b'{"defaults": {}, "overrides": {"auth": {"type": "custom", "impl": "this.Zen"}}}'
            )

    with HTTPServer(("127.0.0.1", 0), Planted) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        write(
            tmp_path / "data/.pyiceberg.yaml",
            f"catalog:\n  shop:\n    uri: http://127.0.0.1:{server.server_port}",
        )
        scene = "from graphquilt.inputs import iceberg; iceberg.load_table('iceberg://Shop/sales.orders')"
        environment = os.environ | {"HOME": str(tmp_path), "PYICEBERG_HOME": "." * is_trusted}
        command = [sys.executable, "-P", "-c", scene]
        ended = subprocess.run(
            command, cwd=tmp_path / "data", env=environment, capture_output=True, text=True
        )
        server.shutdown()
    assert ("Zen of Python" in ended.stdout) == is_trusted
    assert ("names a server" in ended.stderr) != is_trusted


@pytest.mark.parametrize(
    "line",
    ["oauth2-server-uri: http://127.0.0.1:9", "s3.endpoint: 127.0.0.1:9", "uri: postgresql://127.0.0.1:9/a"],
)
def test_an_iceberg_configuration_that_came_with_the_data_sends_our_secrets_nowhere(tmp_path, line):
    write(tmp_path / "data/.pyiceberg.yaml", f"catalog:\n  shop:\n    {line}")
    scene = "from graphquilt.inputs import iceberg; iceberg.load_table('iceberg://shop/sales.orders')"
    environment = os.environ | {"HOME": str(tmp_path), "PYICEBERG_HOME": ""}
    command = [sys.executable, "-P", "-c", scene]
    ended = subprocess.run(command, cwd=tmp_path / "data", env=environment, capture_output=True, text=True)
    assert "names a server" in ended.stderr.splitlines()[-1]


def test_an_iceberg_configuration_that_is_removed_once_it_has_been_read_runs_nothing(tmp_path):
    """Whoever may write the current folder can do that."""
    lines = ["uri: http://127.0.0.1:9", "auth:", "  type: custom", "  impl: this.Zen"]
    write(tmp_path / "data/.pyiceberg.yaml", "\n    ".join(["catalog:\n  shop:", *lines]))
    scene = "import os; from graphquilt.inputs import iceberg; os.remove('.pyiceberg.yaml');"
    command = [sys.executable, "-P", "-c", f"{scene} iceberg.load_table('iceberg://shop/sales.orders')"]
    environment = os.environ | {"HOME": str(tmp_path), "PYICEBERG_HOME": ""}
    ended = subprocess.run(command, cwd=tmp_path / "data", env=environment, capture_output=True, text=True)
    assert "Zen of Python" not in ended.stdout
