"""What every task of a step reads is fetched by one process of a machine."""

import multiprocessing
import time
from unittest.mock import Mock

import pytest

from graphquilt.driver import broadcast
from graphquilt.driver.broadcast import BroadcastBlobs, shared_memory
from tests.driver.fakes import MemoryBlobs

SECTIONS = [b"prices", b"", b"labels"]


@pytest.fixture
def store():
    return Mock(wraps=MemoryBlobs())


def all_of(store, sections=SECTIONS):
    ref = store.put_sections("run", sections)
    return [(ref, index) for index in range(len(sections))]


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_processes_that_ask_at_once_fetch_once(store, tmp_path, monkeypatch):
    def fetch(_):
        with (tmp_path / "fetches").open("a") as file:
            file.write(".")
        time.sleep(0.2)
        return SECTIONS

    def task():
        assert (
            BroadcastBlobs(Mock(read_sections=fetch), memory, tmp_path / "lock").read_sections(wanted)
            == SECTIONS
        )

    monkeypatch.setattr(broadcast, "WAIT_SECONDS", 120)
    memory, wanted = shared_memory(), all_of(store)
    tasks = [multiprocessing.get_context("fork").Process(target=task) for _ in range(4)]
    for each in tasks:
        each.start()
    for each in tasks:
        each.join()
    assert ([each.exitcode for each in tasks], (tmp_path / "fetches").read_text()) == ([0] * 4, ".")


def test_a_cell_that_is_damaged_or_holds_another_reading_is_not_believed(store, tmp_path, monkeypatch):
    monkeypatch.setattr(broadcast, "CELLS", 1)
    memory, wanted = shared_memory(), all_of(store)
    blobs = BroadcastBlobs(store, memory, tmp_path / "no folder" / "lock")
    assert blobs.read_sections(wanted) == blobs.read_sections(wanted) == SECTIONS
    assert store.read_sections.call_count == 1
    for position in range(60):
        memory[position] ^= 0x80
        assert blobs.read_sections(wanted) == SECTIONS
    assert blobs.read_sections(wanted[::-1]) == SECTIONS[::-1]
    large = [bytes(broadcast.CELL_BYTES)]
    assert blobs.read_sections(all_of(store, large)) == large
