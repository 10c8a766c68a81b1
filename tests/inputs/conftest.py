from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from graphquilt.inputs import splits
from graphquilt.inputs.snapshot import take_snapshot
from graphquilt.settings import InputSettings
from graphquilt.storage.folder import FolderBlobs
from tests.inputs.reading import all_rows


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
