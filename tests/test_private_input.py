"""The home keeps only the columns that are read, and only for those who may write to it."""

import base64
import gzip
import json
import os
import random
import stat
import struct
import tempfile
from contextlib import closing
from pathlib import Path

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

import graphquilt
from graphquilt.errors import AccessDeniedError, BadInputError, UsageError
from graphquilt.home import Home
from graphquilt.inputs import files
from graphquilt.inputs.rows import read_split
from graphquilt.inputs.snapshot import read_rows, take_snapshot
from graphquilt.runs.backups import back_up, restore
from graphquilt.runs.records import PUBLISHING_STEPS, RunRecord
from graphquilt.settings import InputSettings
from graphquilt.storage.blobs.folder import FolderBlobs
from graphquilt.storage.formats import is_for_readers
from tests.earlier_homes import command, extract
from tests.earlier_releases import Release
from tests.inputs.reading import all_rows

SECRET = b"@example.invalid"
ORDERS = pa.table(
    {
        "id": [f"order-{row}@example.invalid" for row in range(600)],
        "src": [f"shopper {row % 60}" for row in range(600)],
        "email": [f'"{row}", person@example.invalid' for row in range(600)],
        "dst": [f"product, {row * row % 47}" for row in range(600)],
    }
)


def with_secrets(home: Path) -> list[Path]:
    return [path for path in home.rglob("*") if path.is_file() and SECRET in path.read_bytes()]


def write_orders(file: Path) -> Path:
    if file.suffix == ".parquet":
        nested = ORDERS.append_column(
            "src.of", pa.array([{"dst": [each]} for each in ORDERS["id"].to_pylist()])
        )
        pq.write_table(nested, file, compression="none", row_group_size=30, write_page_index=True)
    else:
        with gzip.open(file, "wb") if file.suffix == ".gz" else file.open("wb") as stream:
            pyarrow.csv.write_csv(ORDERS, stream)
    return file


@pytest.mark.parametrize("name", ["orders.parquet", "orders.csv", "orders.csv.gz"])
def test_a_snapshot_has_no_value_of_a_column_that_is_not_read(tmp_path, name):
    blobs = FolderBlobs(tmp_path / "blobs")
    snapshot = take_snapshot(str(write_orders(tmp_path / name)), blobs, "run", InputSettings())
    plain = take_snapshot(ORDERS.select(["src", "dst"]), blobs, "run", InputSettings())
    assert all_rows(blobs, snapshot) == all_rows(blobs, plain)
    assert not with_secrets(tmp_path / "blobs")


def test_nor_does_its_schema_list_the_values_of_such_an_enum(tmp_path):
    file, blobs = tmp_path / "visits.parquet", FolderBlobs(tmp_path / "blobs")
    illness, clinic = pl.Enum(["gout", "mumps"]), pl.Enum(["north", "south"])
    schema = {"src": pl.Int64, "dst": clinic, "illness": illness, "earlier": pl.List(pl.Enum(["scurvy"]))}
    pl.DataFrame([(1, "north", "gout", ["scurvy"])], schema, orient="row").write_parquet(file)
    snapshot = take_snapshot(str(file), blobs, "run", InputSettings())
    [rows] = read_split(blobs, snapshot, 0)
    copy = pa.py_buffer(rows.excerpt.file.reader(blobs)(0, file.stat().st_size))
    original, kept = (
        base64.b64decode(pq.read_metadata(each).metadata[b"ARROW:schema"]) for each in (file, copy)
    )
    for value in b"gout", b"mumps", b"scurvy":
        assert value in original and value not in kept
    plain = take_snapshot(pa.table({"src": [1], "dst": ["north"]}), blobs, "run", InputSettings())
    assert all_rows(blobs, snapshot) == all_rows(blobs, plain)


def test_nor_does_its_footer_tell_where_the_places_of_such_a_column_lie(tmp_path):
    """GeoParquet notes their bounds twice, as text and as floats."""
    file, blobs = tmp_path / "visits.parquet", FolderBlobs(tmp_path / "blobs")
    rows = "select 1 src, 2 dst, 'POINT(13.3777 52.5163)'::geometry address"
    duckdb.sql(f"copy ({rows}) to '{file}' (geoparquet_version 'V2')")
    snapshot = take_snapshot(str(file), blobs, "run", InputSettings())
    [rows] = read_split(blobs, snapshot, 0)
    copy = bytes(rows.excerpt.file.reader(blobs)(0, file.stat().st_size))
    for latitude in b"52.5163", struct.pack("<d", 52.5163):
        assert latitude in file.read_bytes()
        assert latitude not in copy


def test_nor_has_that_of_a_table_in_memory_whose_edges_have_a_column_of_nodes(tmp_path):
    table = ORDERS.set_column(0, "id", pa.array(["a@example.invalid"] * len(ORDERS)))
    take_snapshot(table, FolderBlobs(tmp_path), "run", InputSettings())
    assert not with_secrets(tmp_path)


@pytest.mark.parametrize("seed", range(12))
def test_odd_text_is_read_from_its_copy_as_from_itself(tmp_path, monkeypatch, seed):
    """Blobs are made so small that most of them begin within a line."""
    draw = random.Random(seed)
    mark = draw.choice(",\t|* ^")
    ids = ["a", 'b"', f'"c{mark}d"', '"e""f"', f'"{mark}"""', "é"]
    others = ["", '""', "Z", 'Z"Z', f'"Z{mark}Z"', f'"""{mark}Z"', f'"Z""{mark}""Z"']
    columns = draw.sample(["src", "dst", "one", "other"], 4)
    lines = [
        mark.join(draw.choice(ids if name in ("src", "dst") else others) for name in columns)
        for _ in range(200)
    ]
    lines[100:100] = ["", "a", mark.join("aaaaZZ")]
    (file := tmp_path / "edges.csv").write_text(
        draw.choice(["", "\ufeff"]) + draw.choice(["\n", "\r\n"]).join(lines)
    )
    places = {name: str(columns.index(name) + 1) for name in ("src", "dst")}
    settings = InputSettings(columns=places, csv_header=False, csv_delimiter=mark, max_bad_rows=5)
    monkeypatch.setattr(files, "SECTION_BYTES", 37)
    monkeypatch.setattr(files, "BLOB_BYTES", 74)
    blobs = FolderBlobs(tmp_path / "blobs")
    snapshot = take_snapshot(str(file), blobs, "run", settings)
    [direct], [copied] = read_rows(str(file), settings), read_split(blobs, snapshot, 0)
    assert (copied.columns, copied.tally.rows, copied.tally.skipped) == (direct.columns, 202, 2)
    assert b"Z" not in bytes(copied.excerpt.file.reader(blobs)(0, file.stat().st_size))


@pytest.fixture
def usual_umask():
    before = os.umask(0o022)
    yield
    os.umask(before)


def open_to(home: Path, bits: int) -> list[Path]:
    """The files that those with these bits of a mode can read."""

    def allows(path: Path, right: int) -> bool:
        return bool(path.stat().st_mode & bits & right)

    return [
        path
        for path in filter(Path.is_file, home.rglob("*"))
        if allows(path, 0o444)
        and all(allows(each, 0o111) for each in path.parents if each.is_relative_to(home))
    ]


@pytest.mark.usefixtures("usual_umask")
def test_a_new_home_is_closed_and_its_input_opens_only_to_those_who_may_write(tmp_path):
    def input_among(paths: list[Path]) -> list[Path]:
        return [
            path for path in paths if path.parent.suffix == ".cache" or b'"shopper 7",' in path.read_bytes()
        ]

    file = write_orders(tmp_path / "orders.csv")
    graphquilt.embed(file, home=(own := tmp_path / "own")).close()
    assert not open_to(own, 0o077)
    assert not with_secrets(own)
    back_up(Home(own), Home(tmp_path / "backup"))
    restore(Home(tmp_path / "backup"), Home(tmp_path / "restored"))
    assert not open_to(tmp_path / "backup", 0o077) + open_to(tmp_path / "restored", 0o077)

    (shared := tmp_path / "shared").mkdir()
    shared.chmod(0o775)
    os.umask(0o002)
    graphquilt.embed(file, home=shared).close()
    assert input_among(open_to(shared, stat.S_IRWXG))
    assert not input_among(for_all := open_to(shared, stat.S_IRWXO))
    assert set(shared.glob("blobs/*-publish/*")) < set(for_all)


def assert_only_answers_are_open(home: Path) -> None:
    needed = set()
    for listed in json.loads(command(home, "runs", "--json"))["runs"]:
        with graphquilt.open(home, listed["run_id"]) as run:
            shards, parts = run.manifest.shards, run.manifest.parts
        needed |= {ref for shard in shards for ref in (shard.keys, shard.degrees, shard.popularity)}
        needed |= {
            ref for part in parts for ref in (part.nodes, part.vectors, part.queries, part.memory_rows)
        }
    blobs = [path for path in home.glob("**/blobs/run-*/*") if not path.parent.name.endswith("-overlay")]
    for_all = {path for path in blobs if path.stat().st_mode & stat.S_IROTH}
    others = {path for path in for_all if path.name not in {ref.digest for ref in needed if ref}}
    assert {path.parent.name.rpartition("-")[2] for path in others} == {"write_manifest"}
    assert len(for_all) > len(others)


@pytest.mark.usefixtures("usual_umask")
def test_a_shared_home_opens_only_the_blobs_that_answers_are_made_from(tmp_path):
    extract("homes-0.6.tar.xz", tmp_path)
    graphquilt.embed(tmp_path / "folder/lake", home=tmp_path / "new", partitions=2).close()
    assert_only_answers_are_open(tmp_path / "new")


@pytest.mark.parametrize("restarts", [0, 2])
@pytest.mark.parametrize("drafts", [0, 1])
def test_a_run_that_has_begun_again_is_as_open_as_any(restarts, drafts):
    run = RunRecord.model_construct(space="run-0a", restarts=restarts, drafts_given_up=drafts)
    assert all(is_for_readers(run.space_of(step)) for step in (*PUBLISHING_STEPS, "write_manifest"))
    assert not any(is_for_readers(run.space_of(step)) for step in ("check_stamps", "train", "last_stitch"))


@pytest.mark.parametrize("way", ["run", "upgrade", "backup", "restore"])
@pytest.mark.usefixtures("usual_umask")
def test_what_0_6_left_open_is_closed(tmp_path, way):
    extract("homes-0.6.tar.xz", tmp_path)
    home, copy = tmp_path / "folder/home", tmp_path / "copy"
    assert any(path.stat().st_mode & stat.S_IROTH for path in home.glob("blobs/*-check_stamps/*"))
    match way:
        case "run":
            command(home, "run", tmp_path / "folder/lake", "--partitions", 2, "--no-promote")
        case "upgrade":
            command(home, "upgrade")
        case "backup":
            command(home, "backup", copy)
        case "restore":
            command(copy, "restore", tmp_path / "folder/backup")
    assert_only_answers_are_open(copy if copy.exists() else home)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")
@pytest.mark.usefixtures("usual_umask")
def test_a_user_who_may_only_read_is_not_told_that_what_is_closed_is_sound_or_gone(tmp_path):
    with tempfile.TemporaryDirectory(dir="/tmp") as home:
        Path(home).chmod(0o755)
        graphquilt.embed(write_orders(tmp_path / "orders.csv"), home=home, run_id="a").close()
        command(home, "verify")  # Our own modules may be closed to another user.
        os.seteuid(65534)
        try:
            assert "is sound" in command(home, "verify", "--run", "a")
            with pytest.raises(AccessDeniedError, match="only those who may write"):
                command(home, "verify")
            with pytest.raises(AccessDeniedError, match="only those who may write"):
                back_up(Home(home), Home(f"{home}-backup"))
        finally:
            os.seteuid(0)


@pytest.mark.parametrize("incremental", [False, True])
def test_the_whole_copies_that_0_5_kept_go_with_the_next_run(tmp_path, incremental):
    file, home = write_orders(tmp_path / "orders.csv"), tmp_path / "home"
    code, said = Release("0.5", tmp_path).command(home, "run", file)
    assert code == 0, said
    assert with_secrets(home)
    graphquilt.embed(file, home=home, incremental=incremental).close()
    assert not with_secrets(home)


@pytest.mark.parametrize("name", ["orders.parquet", "orders.csv", "orders.csv.gz"])
def test_an_upload_stores_only_the_columns_that_it_is_told_to(tmp_path, name):
    home, upload = tmp_path / "home", ("upload", write_orders(tmp_path / name), "store://orders")
    with pytest.raises(UsageError, match="only if it names them: email, id"):
        command(home, *upload)
    with pytest.raises(UsageError, match="no file has the column 'mail'"):
        command(home, *upload, "--keep=mail")
    for _ in range(2):
        command(home, *upload, "--keep=src")
    assert not with_secrets(home)
    with pytest.raises(UsageError, match="holds another graph"):
        command(home, *upload, "--keep=id")

    def rows(graph, **settings):
        with closing(Home(home).catalog()) as catalog, closing(Home(home).blobs()) as blobs:
            return all_rows(blobs, take_snapshot(graph, blobs, "run", InputSettings(**settings), catalog))

    assert rows("store://orders") == rows(tmp_path / name)
    for settings in {"columns": {"src": "email"}}, {"where": "email != ''"}:
        with pytest.raises(BadInputError, match=r"'email'.* is missing"):
            rows("store://orders", **settings)
    command(home, *upload[:2], "store://more", "--keep=id")
    assert rows("store://more", columns={"src": "id"}) == rows(tmp_path / name, columns={"src": "id"})


def test_an_upload_names_the_columns_of_text_without_a_header_by_their_positions(tmp_path):
    home, file = tmp_path / "home", tmp_path / "orders.csv"
    file.write_text(
        "# A comment, on top\n" + "".join(f"{n}@example.invalid,{n},{n % 7}\n" for n in range(99))
    )
    with pytest.raises(UsageError, match="only if it names them: 1, 2, 3"):
        command(home, "upload", file, "store://orders")
    command(home, "upload", file, "store://orders", "--keep=2", "--keep=3")
    assert not with_secrets(home)
    settings = InputSettings(columns={"src": "2", "dst": "3"})
    with closing(Home(home).catalog()) as catalog, closing(Home(home).blobs()) as blobs:
        stored, given = (
            take_snapshot(each, blobs, "run", settings, catalog) for each in ("store://orders", file)
        )
        assert all_rows(blobs, stored) == all_rows(blobs, given)


def rows_in(home: Path, graph: object, **settings):
    with closing(Home(home).catalog()) as catalog, closing(Home(home).blobs()) as blobs:
        return all_rows(blobs, take_snapshot(str(graph), blobs, "run", InputSettings(**settings), catalog))


BY_POSITION = {"csv_header": False, "columns": {"src": "1", "dst": "2"}}


@pytest.mark.parametrize(
    ("text", "keep", "settings"),
    [
        ("ann,time,a@example.invalid\nbob,tea,b@example.invalid\n", "12", BY_POSITION),
        ('\ufeff"a,@example.invalid";1;2\r\n"b;";3;4\r\n', "23", {"columns": {"src": "2", "dst": "3"}}),
        ('\ufeff# On top\r\nnote,src,dst\r\n"a,""@example.invalid",ann,tea\r\n,bob,"t,a"', ["src"], {}),
        ('order\tsrc\tdst\n#1\tann\ttea\n"5" @example.invalid\tbob\ttea\n', ["src"], {}),
    ],
    ids=["a standard name in a row", "semicolons", "a comment on top", "tabs"],
)
def test_text_that_lost_columns_has_the_rows_of_the_file(tmp_path, text, keep, settings):
    home, file = tmp_path / "home", tmp_path / "orders.csv"
    file.write_bytes(text.encode())
    command(home, "upload", file, "store://orders", *(f"--keep={each}" for each in keep))
    assert not with_secrets(home)
    assert rows_in(home, "store://orders", **settings) == rows_in(home, file, **settings)


@pytest.mark.parametrize(
    ("text", "keep", "cause"),
    [
        ('src,dst,to\nann,tea,"Ann\n12 Elm Street, Springfield, IL"\n', ["src"], "a quote is not closed"),
        ('src,dst,to\nann,tea,"a\\"\nb,c,d"\n', ["src"], "quote"),
        ("src,dst,to\nann,tea,x\nto,src,dst\nx,bob,tea\n", ["src"], "its header appears again"),
        ("to,src,dst\nx,ann,tea\nx,y,bob,tea\n", ["src"], "too many fields"),
        ("1,2,3\n# from, to, and more\n4,5,6\n", "23", "comment"),
        ("ann, tea, x\nbob, ann, y\n", "12", "a space follows each delimiter"),
        ("1,5,2;ann;tea\n", "12", "could be part of an id"),
        ("src,dst,to\nann,tea,x\n", "12", "looks like a header"),
        ("src,dst,1\nann,tea,x\n", ["src"], "a name or a position"),
    ],
)
def test_an_upload_refuses_the_faults_that_its_stars_would_hide(tmp_path, text, keep, cause):
    file = tmp_path / "orders.csv"
    file.write_text(text)
    with pytest.raises(BadInputError, match=cause):
        command(tmp_path / "home", "upload", file, "store://orders", *(f"--keep={each}" for each in keep))


@pytest.mark.parametrize("delimiter", [None, ";"])
def test_text_that_lost_columns_is_read_only_as_its_upload_read_it(tmp_path, delimiter):
    home, file = tmp_path / "home", tmp_path / "orders.csv"
    file.write_text("a;b,src,dst\nc;d,ann;e,tea\n")
    command(home, "upload", file, "store://orders", "--keep=src")
    with pytest.raises(BadInputError, match="otherwise than this run"):
        rows_in(home, "store://orders", csv_delimiter=delimiter or ",", **BY_POSITION)


def test_a_folders_name_does_not_stand_in_for_a_column_that_was_left_out(tmp_path):
    home, file = tmp_path / "home", tmp_path / "lake" / "shop=north" / "orders.csv"
    file.parent.mkdir(parents=True)
    file.write_text("src,dst,shop\nann,tea,south\n")
    command(home, "upload", tmp_path / "lake", "store://orders", "--keep=src")
    with pytest.raises(BadInputError, match="'shop' is missing"):
        rows_in(home, "store://orders", columns={"dst": "shop"})
