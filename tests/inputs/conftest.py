from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest

from graphquilt.home import Home
from graphquilt.inputs import splits
from graphquilt.inputs.rows import by_table, check_tallies, read_split
from graphquilt.inputs.snapshot import take_snapshot
from graphquilt.inputs.stored import StoredGraphs
from graphquilt.settings import InputSettings, validated
from graphquilt.storage.blobs.folder import FolderBlobs
from tests.inputs.reading import all_rows, upload


@pytest.fixture
def blobs(tmp_path: Path) -> FolderBlobs:
    return FolderBlobs(tmp_path / "blobs")


@pytest.fixture
def graph(tmp_path: Path) -> Path:
    return tmp_path / "graph"


@pytest.fixture
def read(blobs: FolderBlobs) -> Callable[..., list[tuple[Any, ...]]]:
    def read(source: Path | str, **settings: Any) -> list[tuple[Any, ...]]:
        snapshot = take_snapshot(str(source), blobs, "run", InputSettings(**settings))
        rows = all_rows(blobs, snapshot)
        assert len(rows) == snapshot.edge_rows + snapshot.node_rows
        return rows

    return read


@pytest.fixture
def small_splits(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(splits, "split_rows", lambda _: 1000)


@pytest.fixture
def rows_of(blobs):
    def rows_of(graph, **settings):
        snapshot = take_snapshot(graph, blobs, "run", validated(InputSettings, settings))
        splits = (read_split(blobs, snapshot, index) for index in range(snapshot.splits))
        check_tallies(by_table(rows.tally for split in splits for rows in split))
        return all_rows(blobs, snapshot)

    return rows_of


@pytest.fixture
def pairs_of(rows_of):
    return lambda graph, **settings: [(row[1], row[3]) for row in rows_of(graph, **settings)]


@pytest.fixture(params=["folder", "s3", "uploaded"])
def read_graph(request, graph, blobs, read, tmp_path):
    """Reads whatever the test has written under `graph`, from each kind of place."""

    def from_s3(**settings):
        url = request.getfixturevalue("s3_url")
        upload(graph, url)
        return read(url, **settings)

    def uploaded(**settings):
        with closing(Home(tmp_path / "catalog").catalog()) as catalog:
            StoredGraphs(catalog, blobs).upload(str(graph), "store://g")
            snapshot = take_snapshot("store://g", blobs, "run", InputSettings(**settings), catalog)
        return all_rows(blobs, snapshot)

    readers = {"folder": lambda **settings: read(graph, **settings), "s3": from_s3, "uploaded": uploaded}
    return readers[request.param]
