"""Puts that return before their blobs are stored."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from graphquilt.errors import UnavailableError
from graphquilt.storage.blobs import BlobRef, Sealed, background
from graphquilt.storage.blobs.background import BackgroundPuts
from support.services import Stores

PATIENCE = 60


class HeldBlobs:
    """Its puts wait until they are released, and those to the space "full" then fail."""

    def __init__(self) -> None:
        self.begun, self.released = threading.Semaphore(0), threading.Event()
        self.stored: list[BlobRef] = []

    def put(self, blob: Sealed) -> BlobRef:
        self.begun.release()
        assert self.released.wait(PATIENCE)
        if blob.ref.space == "full":
            raise UnavailableError("no room")
        self.stored.append(blob.ref)
        return blob.ref

    def contents(self) -> list[BlobRef]:
        return list(self.stored)


@pytest.fixture
def held() -> HeldBlobs:
    return HeldBlobs()


def test_puts_run_at_once_and_are_all_stored_in_the_end(held: HeldBlobs) -> None:
    blobs = BackgroundPuts(held)
    with blobs.deferring():
        refs = [blobs.put_sections("run", [bytes([number])]) for number in range(9)]
        assert all(held.begun.acquire(timeout=PATIENCE) for _ in range(3))
        threading.Timer(0.1, held.released.set).start()
    assert set(held.stored) == set(refs)


def test_any_other_call_waits_for_the_puts(held: HeldBlobs) -> None:
    blobs = BackgroundPuts(held)
    with blobs.deferring():
        ref = blobs.put_sections("run", [b"mine"])
        threading.Timer(0.1, held.released.set).start()
        assert blobs.contents() == [ref]


@pytest.mark.parametrize("size", [1000, 2000])
def test_the_caller_waits_rather_than_hold_too_many_bytes(held: HeldBlobs, monkeypatch, size: int) -> None:
    monkeypatch.setattr(background, "PENDING_BYTES", 1500)
    blobs = BackgroundPuts(held)
    with blobs.deferring(), ThreadPoolExecutor(1) as pool:
        blobs.put_sections("run", [b"a" * 1000])
        second = pool.submit(blobs.put_sections, "run", [b"b" * size])
        with pytest.raises(TimeoutError):
            second.result(0.1)
        held.released.set()
        second.result(PATIENCE)


def test_a_failed_put_fails_its_task_even_if_that_swallows_the_error_and_no_later_task(
    held: HeldBlobs,
) -> None:
    blobs = BackgroundPuts(held)
    held.released.set()
    with pytest.raises(UnavailableError, match="no room"), blobs.deferring():
        blobs.put_sections("full", [b"refused"])
        with suppress(UnavailableError):
            blobs.contents()
    with blobs.deferring():
        ref = blobs.put_sections("run", [b"taken"])
    assert held.stored == [ref]


def test_no_put_outlives_a_task_that_fails(held: HeldBlobs) -> None:
    blobs = BackgroundPuts(held)
    with pytest.raises(ZeroDivisionError), blobs.deferring():
        ref = blobs.put_sections("run", [b"begun"])
        assert held.begun.acquire(timeout=PATIENCE)
        threading.Timer(0.1, held.released.set).start()
        raise ZeroDivisionError
    assert held.stored == [ref]


def test_reads_keep_their_connections_whatever_puts_ran_between(shared_stores: Stores) -> None:
    stores = shared_stores.client()._stores
    usual, other = stores.borrow(), stores.borrow()
    stores.give_back(usual)
    stores.give_back(other)
    assert stores.borrow() is usual
