"""What every task of a step reads is fetched by one process of a machine."""

import multiprocessing
import time
from unittest.mock import Mock

import pytest

from graphquilt.driver import broadcast
from graphquilt.driver.broadcast import BroadcastBlobs, InboxPool, SharingBlobs, shared_memory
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


def shuffled(store, senders=3, receivers=12, size=1):
    sections = [[b"%d to %d" % (a, b) * size for b in range(receivers)] for a in range(senders)]
    return [store.put_sections("run", each) for each in sections], list(zip(*sections, strict=True))


@pytest.mark.parametrize("order", [[1, 5, 9], [9, 5, 1], [5, 9, 1]])
def test_the_first_of_a_slots_tasks_fetches_the_inboxes_of_the_others(store, order):
    memory, (refs, inboxes) = shared_memory(), shuffled(store)
    for number in order:
        assert tuple(InboxPool(store, memory, 0, 4, number, [1, 5, 9])(refs)) == inboxes[number]
    assert store.read_sections.call_count == 1
    assert tuple(InboxPool(store, memory, 0, 4, 5, [1, 5, 9])(refs)) == inboxes[5]
    assert store.read_sections.call_args.args == ([(ref, 5) for ref in refs],)


def test_an_inbox_that_is_damaged_or_another_steps_is_not_believed(store):
    memory, (refs, inboxes), (others, theirs) = shared_memory(), shuffled(store), shuffled(store, size=2)
    InboxPool(store, memory, 0, 4, 1, [1, 5, 9])(refs)
    memory[memory.obj.find(b"2 to 5", broadcast.CELLS * broadcast.CELL_BYTES)] ^= 1
    assert tuple(InboxPool(store, memory, 0, 4, 5, [1, 5, 9])(refs)) == inboxes[5]
    assert tuple(InboxPool(store, memory, 0, 4, 9, [1, 5, 9])(others)) == theirs[9]


def test_large_inboxes_are_read_one_by_one(store):
    refs, inboxes = shuffled(store, size=broadcast.SMALL_REPLY_BYTES)
    assert tuple(InboxPool(store, shared_memory(), 0, 4, 1, [1, 5, 9])(refs)) == inboxes[1]
    assert store.read_sections.call_args.args == ([(ref, 1) for ref in refs],)


def test_a_runs_documents_are_fetched_once_and_its_scratch_and_large_inputs_each_time(store, tmp_path):
    shared = BroadcastBlobs(store, shared_memory(), tmp_path / "lock")
    blobs = SharingBlobs(store, shared)

    def fetches(wanted):
        before = store.read_sections.call_count
        assert blobs.read_sections(wanted) == blobs.read_sections(wanted)
        return store.read_sections.call_count - before

    manifest = all_of(store)
    assert [fetches(manifest), fetches(manifest)] == [1, 0]
    shared.run = "the next"
    assert fetches(manifest) == 1
    assert fetches(all_of(store, [bytes(broadcast.DOCUMENT_BYTES + 1)])) == 2
    assert fetches([(store.put_sections("run.scratch", SECTIONS), 0)]) == 2
