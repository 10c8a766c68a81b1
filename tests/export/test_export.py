from concurrent.futures import ThreadPoolExecutor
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
from graphquilt.export import writers as exporter
from graphquilt.export.writers import export
from graphquilt.inputs import s3
from graphquilt.reading import shards
from tests.published_runs import bias_of, degree_of, publish, random_nodes

NODES = random_nodes(product=[*range(600), -(2**63), 2**63 - 1], seller=[17])
TEXT = random_nodes(product=[1, 2], term=["007", "a b/c", "é\n%20"])


@pytest.fixture
def opened(tmp_path, monkeypatch):
    """Publishes the nodes as a new run, and opens it."""
    monkeypatch.setattr(exporter, "_NODES_PER_JOB", (100, 100))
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


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


# pandas is no dependency of ours: once it is installed, PyArrow imports it in every process.
READERS = {
    "pyarrow": lambda out: pq.read_table(out).to_pylist(),
    "hive": lambda out: ds.dataset(out, partitioning="hive").to_table().to_pylist(),
    "pandas": lambda out: pytest.importorskip("pandas").read_parquet(out).to_dict("records"),
    "polars": lambda out: pl.read_parquet(out / "*/*.parquet").to_dicts(),
    "duckdb": lambda out: duckdb.sql(f"from '{out}/*/*.parquet'").pl().to_dicts(),
}


@pytest.mark.parametrize("reader", READERS)
def test_other_tools_read_the_folder(opened, out, reader):
    assert export(opened(NODES), out) == 603
    assert_holds(READERS[reader](out), NODES)


def test_the_columns_are_the_documented_ones(opened, out):
    export(opened(NODES), out, types=["seller"])
    table = pq.read_table(out)
    vector = pa.list_(pa.float32(), 128)
    assert table.schema.types == [pa.string(), pa.int64(), vector, pa.int32(), pa.float32(), pa.int64()]
    assert table.drop_columns("vector").to_pylist() == [
        {
            "type": "seller",
            "id": 17,
            "partition": 2,
            "bias": pytest.approx(bias_of(602)),
            "degree": degree_of(602),
        }
    ]
    assert sorted(path.name for path in out.iterdir()) == ["_EXPORT", "_SUCCESS", "seller"]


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
    export(opened(nodes), out)
    assert list(out.parent.iterdir()) == [out]
    assert_holds(READERS[reader](out), nodes)


def test_each_type_keeps_its_kind_of_id_and_the_whole_folder_still_reads(opened, out):
    export(opened(TEXT), out)
    for name in TEXT:
        assert_holds(pq.read_table(out / name).to_pylist(), {name: TEXT[name]})
    assert set(pq.read_table(out)["id"].to_pylist()) == {"1", "2", *TEXT["term"][0]}


def test_numpy_files_load_without_pickles(opened, out):
    export(opened(TEXT), out, format="npy")
    for name in TEXT:
        ids, vectors = (np.load(out / name / f"{what}.npy") for what in ("ids", "vectors"))
        rows = [{"type": name, "id": i, "vector": v} for i, v in zip(ids.tolist(), vectors, strict=True)]
        assert_holds(rows, {name: TEXT[name]})


def test_word2vec_text_has_one_word_for_each_node(opened, out):
    export(opened(TEXT), out, format="word2vec", types=["term"])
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
def test_every_format_carries_the_bias_and_the_degree(opened, tmp_path, out, format):
    opened(random_nodes(product=[*range(600)]))
    for relation in ("bought", None, "viewed"):
        options = [
            f"--home={tmp_path}/home",
            f"--format={format}",
            *(["--relation", relation] if relation else []),
        ]
        assert "exported 600 vectors" in CliRunner().invoke(app, ["export", str(out), *options]).stdout
        ids, biases, degrees = read_biases(out, format)
        assert np.array_equal(degrees, degree_of(ids, relation))
        np.testing.assert_allclose(biases, bias_of(ids, relation), atol=1e-6)


def test_an_unknown_relation_leaves_the_older_export_alone(opened, out, monkeypatch):
    export(run := opened(NODES), out)
    monkeypatch.chdir(out)  # A folder that cannot be renamed is cleared first.
    before = contents(out)
    with pytest.raises(UsageError, match="no edges of the relation 'sold'"):
        export(run, out, relation="sold")
    assert contents(out) == before


def test_parts_for_two_relations_do_not_mix(opened, out):
    export(run := opened(NODES), out, relation="bought", part=(0, 2))
    with pytest.raises(UsageError, match="another export"):
        export(run, out, relation="viewed", part=(1, 2))


@pytest.mark.parametrize("in_place", [False, True])
def test_a_new_export_leaves_nothing_of_the_older(opened, out, monkeypatch, in_place):
    export(opened(NODES), out)
    if in_place:
        monkeypatch.chdir(out)
    newer = random_nodes(1, shopper=[5])
    export(opened(newer), out)
    assert_holds(pq.read_table(out).to_pylist(), newer)
    assert sorted(path.name for path in out.iterdir()) == ["_EXPORT", "_SUCCESS", "shopper"]


@pytest.mark.parametrize("name", ["notes.txt", "product/mine.parquet", "_EXPORT"])
def test_a_place_with_other_files_is_refused_and_left_alone(opened, out, name):
    run = opened(NODES)
    export(run, out)
    (out / name).write_text("mine")
    before = contents(out)
    with pytest.raises(UsageError, match="which no export wrote"):
        export(run, out)
    assert contents(out) == before


def test_a_failed_export_leaves_the_older_one_whole(opened, out, monkeypatch):
    export(opened(TEXT), out)
    before, batches = contents(out.parent), shards.batches

    def failing(blobs, manifest, shard, *others):
        if shard == 3:
            raise UnavailableError("storage is down")
        return batches(blobs, manifest, shard, *others)

    monkeypatch.setattr(shards, "batches", failing)
    with pytest.raises(UnavailableError):
        export(opened(NODES), out)
    assert contents(out.parent) == before


def test_parts_add_up_and_only_the_last_marks_success(opened, out):
    run = opened(NODES)
    for part in (6, 0, 2, 2, 1, 3, 5, 4):
        assert not (out / "_SUCCESS").exists()
        export(run, out, part=(part, 7))
    assert (out / "_SUCCESS").exists()
    assert_holds(pq.read_table(out).to_pylist(), NODES)


def test_parts_of_two_runs_do_not_mix(opened, out):
    export(opened(NODES), out, part=(0, 2))
    with pytest.raises(UsageError, match="another export, of run night-0"):
        export(opened(TEXT), out, part=(1, 2))


def download(url, folder):
    for found in s3.list_under(url):
        path = folder / found.url.removeprefix(f"{url}/")
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(s3.read(found.url, found.etag, 0, found.size) if found.size else b"")
    return folder


def test_an_export_to_s3_replaces_the_older_and_spares_its_neighbours(opened, out, s3_url):
    export(opened(TEXT), f"{s3_url}/vectors-old")
    export(opened(TEXT), f"{s3_url}/vectors")
    newer = random_nodes(1, **{"product": [*range(30_000)], "../a b%": [7]})
    export(opened(newer), f"{s3_url}/vectors/")
    download(s3_url, out)
    assert_holds(pq.read_table(out / "vectors").to_pylist(), newer)
    assert (out / "vectors/_SUCCESS").exists()
    assert len(pq.read_table(out / "vectors-old")) == 5


def test_a_broken_export_to_s3_has_no_marker_and_can_be_repeated(opened, out, s3_url, monkeypatch):
    export(opened(TEXT), s3_url)
    run = opened(NODES)
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(shards, "batches", lambda *_: 1 / 0)
        export(run, s3_url)
    assert [found.url for found in s3.list_under(s3_url)] == [f"{s3_url}/_EXPORT"]
    export(run, s3_url)
    assert_holds(pq.read_table(download(s3_url, out)).to_pylist(), NODES)


def test_a_fleet_exports_to_s3_at_once(opened, out, s3_url):
    run = opened(NODES)
    with ThreadPoolExecutor(3) as fleet:
        assert sum(fleet.map(lambda part: export(run, s3_url, part=(part, 3)), range(3))) == 603
    assert (download(s3_url, out) / "_SUCCESS").exists()
    assert_holds(pq.read_table(out).to_pylist(), NODES)


def test_a_prefix_with_other_objects_is_refused(opened, tmp_path, s3_url):
    (tmp_path / "notes").write_text("mine")
    s3.upload(f"{s3_url}/notes", tmp_path / "notes")
    with pytest.raises(UsageError, match="holds notes, which no export wrote"):
        export(opened(NODES), s3_url)
    assert len(s3.list_under(s3_url)) == 1
