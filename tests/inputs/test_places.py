"""The same files give the same splits from a folder, from S3 and from storage."""

import re
from contextlib import closing

import pyarrow as pa
import pytest
from obstore import exceptions
from obstore.exceptions import GenericError

from graphquilt.errors import AccessDeniedError, BadInputError, UnavailableError, UsageError
from graphquilt.home import Home
from graphquilt.inputs import sources
from graphquilt.inputs.files import bucket_errors
from graphquilt.inputs.snapshot import fingerprint, snapshot_blobs, take_snapshot
from graphquilt.inputs.stored import Part, StoredGraphs, _confirmation
from graphquilt.settings import InputSettings
from graphquilt.storage.blobs.folder import FolderBlobs
from graphquilt.storage.catalog import value_of
from graphquilt.storage.catalog.ownership import IDENTITY_KEY
from graphquilt.storage.object_stores import locate
from graphquilt.tools.synth import Recipe, store_part, write_graph
from graphquilt.tools.synth import edges as synth_edges
from tests.inputs.reading import all_rows, edges, rows_by_split, write

PLAIN = InputSettings()
pytestmark = pytest.mark.usefixtures("small_splits")


@pytest.fixture
def catalog(tmp_path):
    with closing(Home(tmp_path / "catalog").catalog()) as catalog:
        yield catalog


@pytest.fixture
def blobs(tmp_path, catalog):
    """Only its own catalog may have a folder swept."""
    return FolderBlobs(tmp_path / "blobs", lambda: value_of(catalog, IDENTITY_KEY).decode())


@pytest.fixture
def mixed(graph):
    write(graph / "edges/a b+é%20.parquet", edges(2500), row_group_size=700)
    write(
        graph / "edges/day=2/b.csv",
        "src_type,src,relation,dst_type,dst\n" + "shopper,1,saw,product,2\n" * 900,
    )
    write(graph / "edges/_SUCCESS", b"")
    write(graph / "edges-old/a.parquet", edges())
    write(graph / "nodes/a.parquet", pa.table({"type": ["seller"], "id": [1]}))
    return graph


def put(url, path):
    store, key = locate(url)
    store.put(key, path.read_bytes())


def test_s3_gives_the_same_splits_without_copying(mixed, blobs, s3_url):
    for path in mixed.rglob("*"):
        if path.is_file():
            put(f"{s3_url}/{path.relative_to(mixed)}", path)
    remote = take_snapshot(f"{s3_url}/", blobs, "remote", PLAIN)
    assert rows_by_split(blobs, remote) == rows_by_split(
        blobs, take_snapshot(str(mixed), blobs, "run", PLAIN)
    )
    assert snapshot_blobs(blobs, remote) == [remote.listing]
    assert fingerprint(s3_url, PLAIN) == remote.fingerprint


def test_an_object_that_changes_or_goes_after_the_snapshot_is_noticed(graph, blobs, s3_url):
    url = f"{s3_url}/a.csv"
    put(url, write(graph / "a.csv", "1,2\n"))
    snapshot = take_snapshot(url, blobs, "run", PLAIN)
    put(url, write(graph / "a.csv", "1,3\n"))
    assert fingerprint(url, PLAIN) != snapshot.fingerprint
    with pytest.raises(BadInputError, match=r"a\.csv: it has changed"):
        all_rows(blobs, snapshot)
    store, key = locate(url)
    store.delete(key)
    with pytest.raises(BadInputError, match=r"a\.csv"):
        all_rows(blobs, snapshot)


@pytest.mark.parametrize(
    "said",
    [
        'Encountered object with invalid path: Path "orders//a.parquet" contained empty path segment',
        "Generic S3 error: Received non-partial response when range requested",
    ],
)
def test_what_no_retry_can_mend_is_not_waited_for(said):
    with pytest.raises(UsageError, match=re.escape(said)), bucket_errors("s3://lake/orders"):
        raise GenericError(said)


def test_mistakes_with_s3_are_told_apart_from_outages(read, s3_url, monkeypatch):
    for wrong in (s3_url, f"{s3_url}/a.parquet", "s3://no-such-bucket/graph"):
        with pytest.raises(BadInputError, match=wrong):
            read(wrong)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    with pytest.raises(AccessDeniedError, match="denied"):
        read(s3_url)
    monkeypatch.setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:1")
    with pytest.raises(UnavailableError):
        read(s3_url)


def test_an_uploaded_graph_is_the_same_graph(mixed, blobs, catalog):
    graphs = StoredGraphs(catalog, blobs)
    graphs.upload(str(mixed), "store://g")
    graphs.upload(str(mixed), "store://g")
    [space] = blobs.spaces()
    blobs.sweep(space, keep=graphs.blobs("store://g"))
    stored = take_snapshot("store://g", blobs, "stored", PLAIN, catalog)
    local = take_snapshot(str(mixed), blobs, "local", PLAIN)
    assert rows_by_split(blobs, stored) == rows_by_split(blobs, local)
    assert stored.fingerprint == local.fingerprint == fingerprint("store://g", PLAIN, blobs, catalog)


def test_a_stored_graph_never_changes_but_can_be_removed(graph, blobs, catalog):
    graphs = StoredGraphs(catalog, blobs)
    graphs.upload(str(write(graph / "a.csv", "1,2\n")), "store://g")
    graphs.upload(str(graph / "a.csv"), "store://g2")
    with pytest.raises(UsageError, match="another graph"):
        graphs.upload(str(write(graph / "a.csv", "1,3\n")), "store://g")
    held = graphs.blobs("store://g")
    graphs.remove("store://g")
    assert graphs.urls() == ["store://g2"]
    assert not any(blobs.audit(held, deep=False))
    with pytest.raises(BadInputError, match="no such stored graph"):
        take_snapshot("store://g", blobs, "run", PLAIN, catalog)
    with pytest.raises(UsageError, match="expected store://NAME"):
        graphs.remove("store://../g2")


def test_parts_generated_into_storage_make_the_folders_graph_once_all_are_there(
    graph, blobs, catalog, monkeypatch
):
    monkeypatch.setattr(synth_edges, "EDGES_PER_CHUNK", 1000)
    graphs, recipe = StoredGraphs(catalog, blobs), Recipe(edges=5000, night=9)
    for index in (2, 0, 0):
        store_part(graphs, "store://g", recipe, index, 3)
    with pytest.raises(BadInputError, match=r"incomplete.*1/3"):
        take_snapshot("store://g", blobs, "run", PLAIN, catalog)
    store_part(graphs, "store://g", recipe, 1, 3)
    write_graph(graph, recipe)
    assert take_snapshot("store://g", blobs, "run", PLAIN, catalog).fingerprint == fingerprint(
        str(graph), PLAIN
    )


def test_a_part_of_another_graph_is_refused(blobs, catalog):
    graphs = StoredGraphs(catalog, blobs)
    store_part(graphs, "store://g", Recipe(edges=1000))
    with pytest.raises(UsageError, match="another graph"):
        store_part(graphs, "store://g", Recipe(edges=1000, seed=1), 1, 2)
    assert graphs.files("store://g")


def test_parts_of_different_graphs_that_were_stored_at_once_are_not_read(blobs, catalog):
    graphs = StoredGraphs(catalog, blobs)

    def overtaken(_copy):
        store_part(graphs, "store://g", Recipe(edges=1000), 0, 2)
        return []

    graphs.add_part("store://g", Part(index=1, of=2, origin="another"), overtaken)
    with pytest.raises(BadInputError, match="different graphs"):
        take_snapshot("store://g", blobs, "run", PLAIN, catalog)


@pytest.mark.parametrize("fate", ["refused", "overtaken", "failed", "killed"])
def test_an_upload_that_does_not_succeed_leaves_no_blobs(graph, blobs, catalog, tmp_path, monkeypatch, fate):
    graphs = StoredGraphs(catalog, blobs)
    winner, loser = (str(write(graph / f"{name}.csv", f"1,{name}\n")) for name in "23")

    def produce(copy):
        files = copy(sources.find_files(loser))
        if fate == "overtaken":
            graphs.upload(winner, "store://g")
        elif fate != "refused":
            raise UsageError("stopped halfway")
        return files

    if fate == "refused":
        graphs.upload(winner, "store://g")
    with monkeypatch.context() as patch, pytest.raises(UsageError):
        if fate == "killed":
            patch.setattr(blobs, "sweep", lambda _: None)
        graphs.add_part("store://g", Part(), produce)
    if fate == "killed":
        graphs.upload(winner, "store://g")
    kept = {path.name for path in (tmp_path / "blobs").glob("graph-*/*")}
    confirmations = [_confirmation(space).ref for space in graphs.spaces()]
    assert kept == {ref.digest for ref in graphs.blobs("store://g") + confirmations}
    assert bool(kept) == (fate != "failed")


def test_removing_a_graph_spares_one_whose_name_begins_the_same(graph, blobs, catalog):
    graphs = StoredGraphs(catalog, blobs)
    for url in ("store://g", "store://g-0"):
        graphs.upload(str(write(graph / "a.csv", "1,2\n")), url)
    graphs.remove("store://g")
    assert all(blobs.audit(graphs.blobs("store://g-0"), deep=False))


@pytest.mark.parametrize(
    ("bucket", "kind"),
    [("s3a://b", "S3Store"), ("gs://b", "GCSStore"), ("abfss://c@a.dfs.core.windows.net", "AzureStore")],
)
def test_other_stores_are_opened_by_their_urls(bucket, kind):
    """Nothing is sent: there is no server of GCS or Azure to test against."""
    store, key = locate(f"{bucket}/graphs/monday/")
    assert (type(store).__name__, key) == (kind, "graphs/monday")


@pytest.mark.parametrize(
    "refusal", [exceptions.PermissionDeniedError("no"), exceptions.GenericError("listing: 403 Forbidden")]
)
def test_input_that_we_may_not_read_is_not_bad_input(refusal):
    with pytest.raises(AccessDeniedError, match="access is denied"), bucket_errors("s3://graphs/today"):
        raise refusal
