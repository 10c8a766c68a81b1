"""A machine's tasks read through one process, which costs a store less and changes no answer."""

import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest

from graphquilt.errors import BlobLostError
from graphquilt.storage.transport import multiplexed
from graphquilt.storage.transport.connections import Timing
from support.services import Store, Stores, eventually, flip_byte
from tests.storage import test_failing_disks as disks
from tests.storage import test_replicated_faults as faults
from tests.storage.test_failing_disks import PATIENT
from tests.storage.test_replicated_faults import FOREVER, put_some, read_back

TASKS = 8


@pytest.fixture
def fleet(stores: Stores, monkeypatch) -> Stores:
    monkeypatch.setattr(multiplexed, "FEWEST_STORES", 1)
    stores.multiplex()
    return stores


@pytest.fixture
def sound_fleet(fleet: Stores, monkeypatch, caplog) -> Iterator[Stores]:
    """No reader may do without the multiplexer."""
    monkeypatch.setattr(multiplexed, "_SILENT_SECONDS", 600)
    yield fleet
    assert fleet.multiplexer.poll() is None
    assert not any("multiplexer" in record.getMessage() for record in caplog.get_records("call"))


@pytest.mark.parametrize(
    "scene",
    [
        faults.test_any_one_node_may_die,
        faults.test_a_paused_node_is_never_waited_for_and_is_used_again_when_it_wakes,
        faults.test_a_cluster_that_is_late_everywhere_is_waited_for,
        faults.test_a_reader_can_tell_copies_that_are_out_of_reach_from_copies_that_are_gone,
        faults.test_a_blob_is_lost_only_if_someone_is_there_to_say_so,
        faults.test_a_rotten_copy_is_read_around_and_replaced_even_if_it_is_a_spare,
        faults.test_repair_never_spreads_rot,
        faults.test_readers_and_writers_see_no_error_while_nodes_fail_in_turn,
        lambda stores: disks.test_a_store_that_cannot_open_a_file_does_not_say_that_it_is_lost(
            stores, "EMFILE"
        ),
    ],
)
def test_a_fault_of_the_stores_is_met_as_without_it(sound_fleet: Stores, scene) -> None:
    scene(sound_fleet)


def test_what_tasks_ask_at_once_costs_a_store_one_request_on_one_connection(
    sound_fleet: Stores, monkeypatch
) -> None:
    def order_and_tell(calls, order=multiplexed._MultiplexedCalls._order) -> None:
        order(calls)
        ordered.release()

    def read(task: int) -> list[memoryview]:
        return sound_fleet.client(timing=PATIENT).read_sections([(ref, task) for ref in refs])

    sections = [[b"%d to %d" % (sender, task) for task in range(TASKS)] for sender in range(30)]
    writer = sound_fleet.client(timing=PATIENT)
    refs = [writer.put_sections("run", each, sender) for sender, each in enumerate(sections)]
    ordered = threading.Semaphore(0)
    monkeypatch.setattr(multiplexed._MultiplexedCalls, "_order", order_and_tell)
    before = list(map(Store.requests, sound_fleet.nodes))
    sound_fleet.multiplexer.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(TASKS) as pool:
        found = pool.map(read, range(TASKS))
        for _ in range(TASKS):
            ordered.acquire(timeout=60)
        sound_fleet.multiplexer.send_signal(signal.SIGCONT)
    assert list(found) == [[each[task] for each in sections] for task in range(TASKS)]
    assert list(map(Store.requests, sound_fleet.nodes)) == [count + 2 for count in before], "one is the count"
    assert len(psutil.Process(sound_fleet.multiplexer.pid).net_connections()) == len(sound_fleet.nodes)


def test_each_task_still_checks_what_it_reads(sound_fleet: Stores) -> None:
    blobs = sound_fleet.client(timing=PATIENT)
    ref = blobs.put_table("run.scratch", np.ones((100, 16), np.uint8))
    for node in sound_fleet.holders(ref):
        flip_byte(node.file(ref), 30)
    with pytest.raises(BlobLostError):
        blobs.gather_rows([(ref, np.uint32([0, 50, 99]))])


@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP])
def test_a_read_outlasts_its_multiplexer(fleet: Stores, monkeypatch, caplog, fate: signal.Signals) -> None:
    def hear_and_strike(calls, call, event, content, hear=multiplexed._MultiplexedCalls._hear) -> bool:
        if event == multiplexed.Event.PARTS:
            fleet.multiplexer.send_signal(fate)
        return hear(calls, call, event, content)

    blobs = fleet.client(timing=PATIENT)
    sections = [bytes([number]) * (1 << 20) for number in range(12)]
    wanted = [(blobs.put_sections("run", [section]), 0) for section in sections]
    monkeypatch.setattr(multiplexed._MultiplexedCalls, "_hear", hear_and_strike)
    assert blobs.read_sections(wanted) == blobs.read_sections(wanted) == sections
    assert caplog.text.count("without the multiplexer") == 1


def test_a_task_that_stops_reading_holds_up_no_other(sound_fleet: Stores, monkeypatch) -> None:
    def hear_later(calls, *said, hear=multiplexed._MultiplexedCalls._hear) -> bool:
        if threading.current_thread() is not threading.main_thread() and said[-1]:
            is_paused.set()
            wakes.wait()
        return hear(calls, *said)

    blobs = sound_fleet.client(timing=PATIENT)
    sections = [bytes([number]) * (1 << 20) for number in range(20)]
    wanted = [(blobs.put_sections("run", [section]), 0) for section in sections]
    is_paused, wakes = threading.Event(), threading.Event()
    monkeypatch.setattr(multiplexed._MultiplexedCalls, "_hear", hear_later)
    with ThreadPoolExecutor(1) as thread:
        paused = thread.submit(blobs.read_sections, wanted)
        try:
            eventually(is_paused.is_set)
            assert blobs.read_sections(wanted) == sections
        finally:
            wakes.set()
    assert paused.result() == sections


def test_a_paused_store_is_late_though_other_tasks_keep_getting_answers(sound_fleet: Stores) -> None:
    refs = put_some(sound_fleet.client(timing=PATIENT))
    busy, other = (sound_fleet.client(timing=Timing(1, FOREVER, FOREVER)) for _ in range(2))
    busy.avoid(["store0"])
    sound_fleet.nodes[0].pause()
    with ThreadPoolExecutor(1) as thread:
        reading = thread.submit(read_back, other, refs)
        try:
            eventually(lambda: read_back(busy, refs) and reading.done())
        finally:
            sound_fleet.nodes[0].resume()
    assert reading.result()


def test_it_is_heard_from_while_it_pings_silent_stores(sound_fleet: Stores, monkeypatch) -> None:
    """A large fleet stretches the timeouts, and so the time that a ping may take."""
    refs = put_some(sound_fleet.client(timing=PATIENT))
    blobs = sound_fleet.client(timing=Timing(30, FOREVER, FOREVER))
    monkeypatch.setattr(multiplexed, "_SILENT_SECONDS", 6)
    for node in sound_fleet.nodes:
        node.pause()
    with ThreadPoolExecutor(1) as thread:
        reading = thread.submit(read_back, blobs, refs)
        time.sleep(12)  # The pings begin after 3 s, and are given 15.
        for node in sound_fleet.nodes:
            node.resume()
    assert reading.result()
