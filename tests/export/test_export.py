from urllib.parse import unquote

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from typer.testing import CliRunner

import graphquilt
from graphquilt import UnavailableError, UsageError
from graphquilt.cli import app
from graphquilt.published import scan
from graphquilt.published.export import places
from graphquilt.published.export.places import open_place
from tests.export.looking import contents, download, exported_run
from tests.published_runs import bias_of, degree_of, publish, random_nodes

NODES = random_nodes(product=[*range(600), -(2**63), 2**63 - 1], seller=[17])
TEXT = random_nodes(product=[1, 2], term=["007", "a b/c", "é\n%20"])


@pytest.fixture
def opened(tmp_path):
    """Publishes the nodes as a new run, and opens it."""
    runs = []

    def open_new(nodes):
        publish(tmp_path / "home", nodes, f"night-{len(runs)}")
        runs.append(graphquilt.open(tmp_path / "home"))
        return runs[-1]

    yield open_new
    for run in runs:
        run.close()


@pytest.fixture
def out(tmp_path):
    return tmp_path / "exports" / "out"


def assert_holds(rows, nodes):
    found = {(row["type"], row["id"]): list(row["vector"]) for row in rows}
    expected = {(name, one): v for name, (ids, vs) in nodes.items() for one, v in zip(ids, vs, strict=True)}
    assert len(rows) == len(expected)
    np.testing.assert_allclose([found[key] for key in expected], list(expected.values()), atol=1e-4)


# pandas is no dependency of ours: once it is installed, PyArrow imports it in every process.
READERS = {
    "pyarrow": lambda out: pq.read_table(out).to_pylist(),
    "hive": lambda out: ds.dataset(out, partitioning="hive").to_table().to_pylist(),
    "pandas": lambda out: pytest.importorskip("pandas").read_parquet(out).to_dict("records"),
    "polars": lambda out: pl.read_parquet(out / "*.parquet").to_dicts(),
    "duckdb": lambda out: duckdb.sql(f"from '{out}/*.parquet'").pl().to_dicts(),
}


@pytest.mark.parametrize("reader", READERS)
def test_other_tools_read_the_folder(opened, out, reader):
    assert opened(NODES).export(out) == 603
    assert_holds(READERS[reader](out), NODES)


def test_the_columns_are_the_documented_ones(opened, out):
    opened(NODES).export(out, types=["seller"])
    table = pq.read_table(out)
    vector = pa.list_(pa.float32(), 128)
    assert table.schema.types == [
        pa.string(),
        pa.int64(),
        vector,
        pa.int32(),
        pa.float32(),
        pa.int64(),
        pa.string(),
    ]
    assert table.drop_columns("vector").to_pylist() == [
        {
            "type": "seller",
            "id": 17,
            "partition": 2,
            "bias": pytest.approx(bias_of(602)),
            "degree": degree_of(602),
            "run_id": "night-0",
        }
    ]
    assert {name[:4] for name in contents(out)} == {"_EXP", "_SUC", "int-"}


@pytest.mark.parametrize("reader", ["pyarrow", "polars", "duckdb"])
def test_half_precision_is_the_full_one_rounded(opened, out, reader):
    (run := opened(NODES)).export(out / "full")
    run.export(out / "half", precision="float16")
    full, half = (np.array([row["vector"] for row in READERS[reader](out / n)]) for n in ("full", "half"))
    assert np.array_equal(half, full.astype(np.float16))
    assert pq.read_table(out / "half").schema.field("vector").type == pa.list_(pa.float16(), 128)


def test_a_reader_of_one_type_can_skip_the_row_groups_of_the_others(opened, out):
    opened(NODES).export(out)
    files = ds.dataset(out).get_fragments()
    [group] = (group for file in files for group in file.split_by_row_group(ds.field("type") == "seller"))
    assert group.row_groups[0].num_rows == 1


@pytest.mark.parametrize("reader", ["pyarrow", "hive", "duckdb"])
def test_any_type_name_stays_inside_the_export_and_comes_back(opened, out, reader):
    names = [
        "../up",
        "/",
        "",
        ".",
        "_hidden",
        "type=x",
        "a.parquet",
        "a b",
        "a-b",
        "é",
        "x" * 500,
        "_SUCCESS",
    ]
    nodes = random_nodes(**{name: [1] for name in names})
    (run := opened(nodes)).export(out / "arrays", format="npy")
    assert len(list(out.glob("arrays/[!._]*/ids.npy"))) == len(names)
    run.export(out / "table")
    assert list(out.parent.iterdir()) == [out]
    assert sorted(out.iterdir()) == [out / "arrays", out / "table"]
    assert_holds(READERS[reader](out / "table"), nodes)


def test_each_type_keeps_its_kind_of_id_and_the_whole_folder_still_reads(opened, out):
    opened(TEXT).export(out)
    for name, files in {"product": "int-*", "term": "string-*"}.items():
        assert_holds(pl.read_parquet(out / files).to_dicts(), {name: TEXT[name]})
    assert len(READERS["duckdb"](out)) == 5
    assert set(pq.read_table(out)["id"].to_pylist()) == {"1", "2", *TEXT["term"][0]}


def test_numpy_files_load_without_pickles(opened, out):
    opened(TEXT).export(out, format="npy")
    for name in TEXT:
        ids, vectors = (np.load(out / name / f"{what}.npy") for what in ("ids", "vectors"))
        rows = [{"type": name, "id": i, "vector": v} for i, v in zip(ids.tolist(), vectors, strict=True)]
        assert_holds(rows, {name: TEXT[name]})


def test_word2vec_text_has_one_word_for_each_node(opened, out):
    opened(TEXT).export(out, format="word2vec", types=["term"])
    header, *lines = (line.split() for line in (out / "vectors.txt").read_text().splitlines())
    assert header == ["3", "128"]
    words = [(*map(unquote, word.split("/")), map(float, vector)) for word, *vector in lines]
    assert_holds([{"type": t, "id": i, "vector": v} for t, i, v in words], {"term": TEXT["term"]})


def read_biases(out, format):
    """The ids, biases and degrees of the products in an export."""
    if format == "parquet":
        return pq.read_table(out, columns=["id", "bias", "degree"]).columns
    if format == "npy":
        return [np.load(out / f"product/{name}.npy") for name in ("ids", "biases", "degrees")]
    words, biases, degrees = pl.read_csv(out / "biases.tsv", separator="\t")
    assert words.to_list() == [line.split()[0] for line in (out / "vectors.txt").read_text().splitlines()[1:]]
    return [int(word.removeprefix("product/")) for word in words], biases, degrees


@pytest.mark.parametrize("format", ["parquet", "npy", "word2vec"])
def test_every_format_carries_the_bias_and_the_degree(opened, tmp_path, format):
    opened(random_nodes(product=[*range(600)]))
    for relation in ("bought", None, "viewed"):
        out = tmp_path / f"for-{relation}"
        options = [
            f"--home={tmp_path}/home",
            f"--format={format}",
            *(["--relation", relation] if relation else []),
        ]
        assert "exported 600 vectors" in CliRunner().invoke(app, ["export", str(out), *options]).stdout
        ids, biases, degrees = read_biases(out, format)
        assert np.array_equal(degrees, degree_of(ids, relation))
        np.testing.assert_allclose(biases, bias_of(ids, relation), atol=1e-6)


def test_an_unknown_relation_is_refused_before_the_place_is_made(opened, out):
    with pytest.raises(UsageError, match="no edges of the relation 'sold'"):
        opened(NODES).export(out, relation="sold")
    assert not out.exists()


def test_the_id_of_the_run_can_be_part_of_the_place(opened, place):
    opened(NODES).export(place + "/{run}")
    opened(NODES).export(place + "/{run}")
    assert [exported_run(f"{place}/night-{n}") for n in range(2)] == ["night-0", "night-1"]


def test_an_export_replaces_no_other(opened, place):
    old = opened(NODES)
    old.export(place)
    before = contents(place)
    with pytest.raises(UsageError, match="holds the export of run night-0"):
        opened(NODES).export(place)
    for options in {"format": "npy"}, {"precision": "float16"}, {"types": ["seller"]}, {"relation": "bought"}:
        with pytest.raises(UsageError, match=f"holds an export of run night-0 with {min(options)}="):
            old.export(place, **options)
    assert contents(place) == before


def test_a_run_of_another_home_with_the_same_id_is_refused(opened, out, tmp_path):
    opened(NODES).export(out)
    before = contents(out)
    publish(tmp_path / "other", TEXT, "night-0")
    with graphquilt.open(tmp_path / "other") as namesake, pytest.raises(UsageError, match="with digest="):
        namesake.export(out)
    assert contents(out) == before


def test_a_failed_export_leaves_only_whole_files_and_is_finished_by_repeating_it(
    opened, place, out, monkeypatch
):
    run = opened(NODES)
    batches = scan.batches

    def failing(blobs, shard, *others):
        yield from batches(blobs, shard, *others)
        if shard == run.manifest.parts[3]:
            raise UnavailableError("storage is down")

    run.export(out)
    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="storage is down"):
        patch.setattr(scan, "batches", failing)
        run.export(place)
    assert "_SUCCESS" not in contents(place)
    assert contents(place).items() < contents(out).items()
    for _ in range(2):
        assert run.export(place) == 603
        assert contents(place) == contents(out)


@pytest.mark.parametrize("was_exported", [False, True])
@pytest.mark.parametrize("name", ["notes.txt", ".notes", "mine.parquet", "product/mine.parquet", "_EXPORT"])
def test_a_place_with_other_files_is_refused_and_left_alone(opened, out, name, was_exported):
    run = opened(NODES)
    if was_exported:
        run.export(out)
    (out / name).parent.mkdir(parents=True, exist_ok=True)
    (out / name).write_text("mine")
    before = contents(out)
    with pytest.raises(UsageError, match=f"holds (an )?{name}"):
        run.export(out)
    assert contents(out) == before


def test_an_export_to_s3_is_sent_in_parts_and_spares_its_neighbours(opened, out, s3_url, monkeypatch):
    monkeypatch.setattr(places.bucket, "PART_BYTES", 5 << 20)
    opened(TEXT).export(f"{s3_url}/vectors-old")
    newer = random_nodes(1, **{"product": [*range(60_000)], "../a b%": [7]})
    opened(newer).export(f"{s3_url}/vectors/")
    download(s3_url, out)
    assert_holds(pq.read_table(out / "vectors").to_pylist(), newer)
    assert (out / "vectors/_SUCCESS").exists()
    assert len(pq.read_table(out / "vectors-old")) == 5


@pytest.mark.parametrize("format", ["npy", "word2vec"])
def test_the_small_formats_have_the_same_files_on_s3(opened, s3_url, out, format):
    run = opened(NODES)
    run.export(s3_url, format=format)
    run.export(out, format=format)
    assert contents(s3_url) == contents(out)


def test_a_prefix_with_other_objects_is_refused(opened, s3_url):
    open_place(s3_url).write_if_absent("notes", b"")
    with pytest.raises(UsageError, match="holds notes, which no export wrote"):
        opened(NODES).export(s3_url)
    assert contents(s3_url) == {"notes": b""}


@pytest.mark.parametrize(
    ("url", "message"),
    [
        ("ftp://bucket/out", "taken for a URL"),
        ("s3:///", "names no bucket"),
        ("s3://", "names no bucket"),
        ("s3:///out", "names no bucket"),
        ("s3:/bucket/out", "taken for a URL"),
        ("s3://key:secret@bucket/out", "takes no credentials"),
        ("", "not a usable name"),
    ],
)
def test_other_urls_are_refused(opened, tmp_path, monkeypatch, url, message):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(UsageError, match=message) as refusal:
        opened(NODES).export(url)
    assert "secret" not in str(refusal.value)


def test_wrong_credentials_are_refused_and_not_quoted(opened, s3_url, monkeypatch):
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "hush")
    with pytest.raises(UsageError, match="check the URL, and the credentials") as refusal:
        opened(NODES).export(s3_url)
    assert "hush" not in str(refusal.value)
