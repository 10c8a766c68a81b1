"""A task computes while its blobs are stored, and reports only once they are."""

import threading
from pathlib import Path
from unittest.mock import Mock

import pytest

from graphquilt.errors import UnavailableError
from graphquilt.storage.blobs import write_behind
from graphquilt.storage.blobs.folder import FolderBlobs
from graphquilt.storage.blobs.write_behind import WriteBehind


@pytest.mark.parametrize("then", ["reads it", "flushes"])
def test_a_put_returns_at_once_and_is_waited_for_when_it_matters(tmp_path: Path, then: str) -> None:
    folder, may_write = FolderBlobs(tmp_path), threading.Event()
    blobs = WriteBehind(Mock(wraps=folder, put=lambda blob: may_write.wait(60) and folder.put(blob)))
    ref = blobs.put_sections("run", [b"a"])
    assert folder.audit([ref], deep=False) == [0]
    threading.Timer(0.2, may_write.set).start()
    if then == "reads it":
        assert blobs.read_sections([(ref, 0)]) == [b"a"]
    else:
        blobs.flush()
    assert folder.audit([ref], deep=True) == [1]


def test_a_put_that_fails_fails_its_own_task_and_not_the_next() -> None:
    blobs = WriteBehind(Mock(put=Mock(side_effect=UnavailableError("no store"))))
    blobs.put_sections("run", [b"a"])
    with pytest.raises(UnavailableError):
        blobs.flush()
    blobs.flush()


def test_a_large_blob_is_not_kept_in_memory(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr(write_behind, "_PENDING_BYTES", 1000)
    with pytest.raises(UnavailableError):
        WriteBehind(Mock(put=Mock(side_effect=UnavailableError("no store")))).put_sections(
            "run", [bytes(1000)]
        )
