"""Puts that return before their blobs are stored."""

import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import Mock

import pytest

from graphquilt.errors import UnavailableError
from graphquilt.storage.background import BackgroundPuts
from graphquilt.storage.blobs import BlobRef, Sealed
from graphquilt.storage.connections import StoreConnections, Timing
from graphquilt.storage.folder import FolderBlobs

PATIENCE = 60


class HeldBlobs(FolderBlobs):
    """Its puts wait until they are released, and those to the space "full" then fail."""

    def __init__(self, path: Path) -> None:
        super().__init__(path)
        self.begun, self.released = threading.Semaphore(0), threading.Event()

    def put(self, blob: Sealed) -> BlobRef:
        self.begun.release()
        assert self.released.wait(PATIENCE)
        if blob.ref.space == "full":
            raise UnavailableError("no room")
        return super().put(blob)


@pytest.fixture
def held(tmp_path: Path) -> HeldBlobs:
    return HeldBlobs(tmp_path)


def test_puts_run_at_once_and_are_all_stored_once_confirmed(held: HeldBlobs) -> None:
    blobs = BackgroundPuts(held)
    refs = [blobs.put_sections("run", [bytes([number])]) for number in range(3)]
    assert all(held.begun.acquire(timeout=PATIENCE) for _ in refs)
    held.released.set()
    blobs.confirm_puts()
    assert held.audit(refs, deep=True) == [1, 1, 1]


def test_a_blob_can_be_read_straight_after_its_put(held: HeldBlobs) -> None:
    blobs = BackgroundPuts(held)
    ref = blobs.put_sections("run", [b"mine"])
    threading.Timer(0.1, held.released.set).start()
    assert blobs.read_sections([(ref, 0)]) == [b"mine"]


def test_the_caller_waits_while_too_many_bytes_are_unconfirmed(held: HeldBlobs) -> None:
    blobs = BackgroundPuts(held, pending_bytes=1500)
    blobs.put_sections("run", [b"a" * 1000])
    with ThreadPoolExecutor(1) as pool:
        second = pool.submit(blobs.put_sections, "run", [b"b" * 1000])
        with pytest.raises(TimeoutError):
            second.result(0.1)
        held.released.set()
        second.result(PATIENCE)


def test_a_failed_put_is_raised_until_it_is_abandoned(held: HeldBlobs) -> None:
    blobs = BackgroundPuts(held)
    blobs.put_sections("full", [b"refused"])
    held.released.set()
    for _ in range(2):
        with pytest.raises(UnavailableError, match="no room"):
            blobs.confirm_puts()
    blobs.abandon_puts()
    blobs.confirm_puts()


def test_time_in_which_several_puts_waited_is_counted_once(monkeypatch: pytest.MonkeyPatch) -> None:
    connections = StoreConnections({}, Mock(), Timing())
    monkeypatch.setattr("graphquilt.storage.connections.time", Mock(monotonic=Mock(side_effect=[11, 14, 14])))
    for node in ("quick", "slow", "slow"):
        connections.note_wait([node], since=10)
    assert connections.take_waits() == {"quick": 1, "slow": 3}
