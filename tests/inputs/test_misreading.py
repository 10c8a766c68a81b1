"""Input that could be read with a wrong result is refused, and the message says what was recognised."""

import errno
import gzip
import os
import shlex
from unittest import mock

import pyarrow as pa
import pytest
from deltalake import write_deltalake

from graphquilt.errors import BadInputError, GraphquiltError, UnavailableError, UsageError
from graphquilt.home import Home
from graphquilt.inputs.snapshot import take_snapshot
from graphquilt.settings import InputSettings
from tests.inputs.reading import edges, write

UNTYPED = edges().select(["src", "dst"])


@pytest.mark.parametrize(
    ("extra", "complaint"),
    [
        ("edges/_delta_log/00000000000000000000.json", "this Delta table"),
        ("edges/views/_delta_log/00000000000000000000.json", "a Delta table"),
        ("nodes/_delta_log/00000000000000000000.json", "this Delta table"),
        ("edges/metadata/00001-9c12.metadata.json", "an Iceberg table"),
        ("edges/.hoodie/hoodie.properties", "a Hudi table"),
        ("edges/snapshot/snapshot-1", "a Paimon table"),
        ("edges/_versions/1.manifest", "a Lance table"),
        ("edges/delta_0000002_0000002_0000/000000_0", "a transactional Hive table"),
        ("edges/_spark_metadata/0", "a Spark streaming table"),
        ("edges/_temporary/0/task_1/part-1", "has not finished"),
        ("edges/b.parquet._COPYING_", "has not finished"),
        ("edges/_day=2/b.parquet", "looks like data"),
        ("edges/a.parquet.bak", "backup"),
        ("edges/day=2.tmp/b.parquet", "has not finished"),
        ("edges/day=2.bak/b.parquet", "backup"),
        ("edges/a.csv", "two formats"),
        ("nodes.parquet", "nodes.parquet would not be read"),
        ("Nodes/a.parquet", "Nodes/ would not be read"),
    ],
)
def test_a_folder_that_is_not_the_sum_of_its_files_is_refused(graph, read_graph, extra, complaint):
    write(graph / "edges/a.parquet", edges())
    write(graph / extra, edges())
    with pytest.raises(BadInputError, match=complaint):
        read_graph()


def test_a_table_with_a_damaged_log_is_never_read_as_plain_files(graph, read_graph):
    write(graph / "part-0.parquet", edges())
    write(graph / "_delta_log/00000000000000000000.json", "{}")
    with pytest.raises(BadInputError, match="cannot read this Delta table"):
        read_graph()


def test_nodes_are_not_read_alone_while_the_edges_are_being_written(graph, read_graph):
    write(graph / "edges.partial/a.parquet", edges())
    write(graph / "nodes/a.parquet", pa.table({"type": ["seller"], "id": [1]}))
    with pytest.raises(BadInputError, match=r"edges\.partial/ would not be read"):
        read_graph()


@pytest.mark.parametrize(
    ("folder", "table", "settings", "first_row"),
    [
        ("src_type=a/relation=b%2Fc/dst_type=1", UNTYPED, {}, ("a", 0, "1", 7, "b/c")),
        ("event=viewed", UNTYPED, {"columns": {"relation": "event"}}, ("node", 0, "node", 7, "viewed")),
        ("weight=3/time=1970-01-02", UNTYPED, {}, ("node", 0, "node", 7, "edge", 3, 86_400)),
        ("dst=12", edges(dst=None), {}, ("shopper", 0, "product", 12, "bought")),
        ("dst=012", edges(dst=None), {}, ("shopper", 0, "product", "012", "bought")),
    ],
)
def test_a_partition_key_is_a_column(graph, read_graph, folder, table, settings, first_row):
    write(graph / f"edges/{folder}/a.parquet", table)
    defaults = {"src_type": "node", "dst_type": "node"} if settings else {}
    assert read_graph(**settings, defaults=defaults)[0] == first_row


@pytest.mark.parametrize(
    ("folder", "complaint"),
    [("Relation=viewed", "there is 'Relation'"), ("relation=__HIVE_DEFAULT_PARTITION__", "are null")],
)
def test_a_doubtful_partition_key_does_not_get_a_default(graph, read_graph, folder, complaint):
    write(graph / f"edges/{folder}/a.parquet", edges(relation=None))
    with pytest.raises(BadInputError, match=complaint):
        read_graph(defaults={"relation": "bought"})


def test_the_folder_that_spark_wrote_is_a_graph(graph, read_graph):
    write(graph / "relation=viewed/part-0.snappy.parquet", edges(1, relation=None))
    write(graph / "_SUCCESS", b"")
    assert read_graph() == [("shopper", 0, "product", 7, "viewed")]


def test_partition_keys_that_change_nothing_and_markers_are_fine(graph, read_graph):
    write(graph / "edges/day=1/relation=bought/a.parquet", edges(1))
    for marker in ("_SUCCESS", "_common_metadata", "._a.parquet", ".ipynb_checkpoints/a.csv"):
        write(graph / "edges" / marker, "x")
    assert read_graph() == [("shopper", 0, "product", 7, "bought")]


@pytest.mark.parametrize(("link", "target"), [("latest", "day"), ("day/up", "."), ("b", "day/a.parquet")])
def test_a_link_never_has_a_file_read_twice(graph, read, link, target):
    write(graph / "edges/day/a.parquet", edges())
    (graph / "edges" / link).symlink_to(graph / "edges" / target)
    with pytest.raises(BadInputError, match="read twice"):
        read(graph)


def test_a_link_into_a_table_is_refused(graph, read, tmp_path):
    write(tmp_path / "table/data/a.parquet", edges())
    graph.mkdir()
    (graph / "edges").symlink_to(tmp_path / "table/data")
    assert len(read(graph)) == 3
    write(tmp_path / "table/metadata/v1.metadata.json", "{}")
    with pytest.raises(BadInputError, match="an Iceberg table"):
        read(graph)


def test_a_broken_link_is_not_taken_for_a_graph_without_nodes(graph, read):
    write(graph / "edges/a.parquet", edges())
    (graph / "nodes").symlink_to("unmounted")
    with pytest.raises(BadInputError, match="nodes would not be read"):
        read(graph)


@pytest.mark.parametrize(("meant", "found"), [("weight", "Weight"), ("src_type", "srcType")])
def test_a_misspelled_column_does_not_get_a_default(graph, read, meant, found):
    path = write(graph / "a.parquet", UNTYPED.append_column(found, edges(weight=[1, 2, 3])[meant]))
    with pytest.raises(BadInputError, match=f"--column {shlex.quote(f'{meant}={found}')};"):
        read(path)


def test_the_type_node_is_implied_only_if_no_other_type_is_named(graph, read):
    write(graph / "edges/a.parquet", UNTYPED)
    write(graph / "nodes/a.parquet", pa.table({"type": ["shopper"], "id": [1]}))
    with pytest.raises(BadInputError, match="--default src_type="):
        read(graph)
    write(graph / "nodes/a.parquet", pa.table({"id": [1]}))
    assert read(graph)[-1] == ("node", 1)
    with pytest.raises(BadInputError, match="--default type="):
        read(graph, defaults={"src_type": "shopper", "dst_type": "product"})


@pytest.mark.parametrize(
    ("content", "settings", "complaint"),
    [
        ("src,dst\r\n1,2\r\nsrc,dst\r\n3,4\r\n", {}, "header appears again"),
        ("#cats,ann\nbob,ann\n", {"csv_header": False}, "could be a comment"),
        ("#cats,1\n#dogs,2\n", {}, "could be a comment"),
        ("user,item\n1,2\n", {"columns": {"src": "1", "dst": "2"}}, "--no-csv-header"),
    ],
)
def test_text_never_loses_a_row_or_gains_one(graph, read, content, settings, complaint):
    with pytest.raises(BadInputError, match=complaint):
        read(write(graph / "a.csv", content), **settings)


@pytest.mark.parametrize("column", ["src_type", "relation", "dst_type"])
def test_a_name_has_at_most_256_bytes(graph, read, column):
    assert read(write(graph / "a.parquet", edges(**{column: ["a", "é" * 128, "b"]})))
    with pytest.raises(BadInputError, match=f"column '{column}'.* 257 bytes") as refusal:
        read(write(graph / "a.parquet", edges(**{column: ["a", "é" * 128 + "x", "b"]})))
    assert "é" * 50 not in str(refusal.value)
    with pytest.raises(ValueError, match="257 bytes"):
        InputSettings(defaults={column: "x" * 257})


def test_a_message_stays_short_and_keeps_its_advice(graph, read):
    path = write(graph / "a.parquet", pa.table({"x" * 100_000: [1]}))
    with pytest.raises(BadInputError, match=r"^a\.parquet: column 'src'.*--column src=NAME$") as refusal:
        read(path)
    assert len(str(refusal.value)) <= 1000


def test_a_file_name_that_is_not_text_is_refused_in_text(graph, read):
    write(graph / "edges" / os.fsdecode(b"\xff.parquet"), b"x")
    with pytest.raises(BadInputError, match="not UTF-8") as refusal:
        read(graph)
    assert str(refusal.value).isascii()


@pytest.mark.parametrize("url", ["hdfs://h/g", "https://h/g.csv", "s3:/b/g"])
def test_other_urls_are_refused_by_name(read, url):
    with pytest.raises(UsageError, match=rf"URL \({url.partition(':')[0]}://\)"):
        read(url)


def test_a_table_is_not_read_twice_under_two_spellings(graph, blobs):
    file = write(graph / "a.parquet", edges())
    with pytest.raises(UsageError, match="listed twice"):
        take_snapshot([file, f"{graph}/./a.parquet"], blobs, "run", InputSettings())


@pytest.mark.parametrize(
    ("step", "number"), [("pathlib.Path.open", errno.EIO), ("tempfile.TemporaryFile", errno.ENOSPC)]
)
def test_a_disk_that_fails_is_no_bad_input(graph, read, step, number):
    """No job system retries the exit code 2."""
    file = write(graph / "a.csv.gz", gzip.compress(b"1,2\n"))
    with (
        mock.patch(step, side_effect=OSError(number, os.strerror(number))),
        pytest.raises(GraphquiltError) as failure,
    ):
        read(file)
    assert failure.value.exit_code == 1


def test_a_disk_that_fails_under_a_log_or_a_description_is_no_bad_input(graph, blobs):
    write_deltalake(graph / "delta", edges())
    as_delta_says = OSError("Generic LocalFileSystem error: Input/output error (os error 5)")
    for source, step, error in [
        (graph / "delta", "deltalake.DeltaTable", as_delta_says),
        (graph / "graph.toml", "pathlib.Path.read_bytes", OSError(errno.EIO, os.strerror(errno.EIO))),
    ]:
        with mock.patch(step, side_effect=error), pytest.raises(GraphquiltError) as failure:
            take_snapshot(source, blobs, "run", InputSettings())
        assert type(failure.value) is GraphquiltError


def test_a_disk_that_fails_under_a_homes_settings_is_an_outage(tmp_path):
    (tmp_path / "graphquilt.toml").touch()
    error = OSError(errno.EIO, os.strerror(errno.EIO))
    with mock.patch("pathlib.Path.read_bytes", side_effect=error), pytest.raises(UnavailableError):
        _ = Home(tmp_path).config
