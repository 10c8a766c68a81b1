"""Scratch on workers that come and go, and precious blobs in the home."""

import itertools
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from unittest.mock import Mock

import numpy as np
import psutil
import pytest

from graphquilt.driver import caller
from graphquilt.errors import BlobLostError, BlobUnreachedError, UnavailableError, UsageError
from graphquilt.home import Home, guest
from graphquilt.home.config import ScratchSettings
from graphquilt.home.guest import WorkerStore, guest_blobs, invite
from graphquilt.runs.ledger import LEADER, Ledger
from graphquilt.storage.blobs.disk import Disk
from graphquilt.storage.blobs.notice import Notice
from graphquilt.storage.formats import CACHED, CHECKPOINT
from graphquilt.storage.transport import replicated
from graphquilt.storage.transport.connections import Timing
from graphquilt.storage.transport.links import Links
from support.services import eventually, flip_byte

STEP = "run-1-step"
SCRATCH = f"{STEP}.scratch"


class Fleet:
    """One driver, and the stores that it has started."""

    def __init__(self, home, folder):
        self.home = home
        self.folder = folder
        self.invitation = invite(home)
        self.stores = {}
        self.zones = {}
        self._clients = ExitStack()
        self.driver = self._blobs(None)

    def join(self, *names):
        for name in names:
            self.stores[name] = WorkerStore(
                self.invitation, name=name, host="127.0.0.1", default_folder=self.folder
            )
        self._tell_driver()
        assert self.driver.unreachable(60) == []

    def leave(self, *names, remove=True):
        for name in names:
            self.stores.pop(name).close(remove=remove)
        self._tell_driver()

    def task_on(self, name):
        blobs = self._blobs((self.stores[name].folder, self.stores[name].name))
        blobs.follow(self.driver.directions())
        return blobs

    def files(self, ref):
        paths = (store.folder.glob(f"run-*/{ref.digest}") for store in self.stores.values())
        return list(itertools.chain.from_iterable(paths))

    def close(self):
        self._clients.close()
        for store in self.stores.values():
            store.close(remove=False)
        self.stores.clear()

    def _tell_driver(self):
        self.driver.note_stores({store.name: store.url for store in self.stores.values()}, self.zones)

    def _blobs(self, here):
        disk = Disk(*here) if here else None
        blobs = guest_blobs(self.invitation, here=disk, catalog_identity=lambda: self.invitation.catalog)
        return self._clients.enter_context(closing(blobs))


@pytest.fixture
def fleet(tmp_path):
    with closing(Fleet(Home(tmp_path / "home"), tmp_path / "disks")) as fleet:
        yield fleet


@pytest.fixture
def bucket_fleet(tmp_path, s3_url, bucket_proxy):
    with closing(Fleet(Home(s3_url), tmp_path / "disks")) as fleet:
        yield fleet


def put_some(blobs, space):
    return [blobs.put_sections(space, [b"%d" % place], place) for place in range(12)]


def reads_back(blobs, refs):
    return blobs.read_sections([(ref, 0) for ref in refs]) == [b"%d" % ref.affinity for ref in refs]


def test_scratch_has_two_copies_of_which_one_is_on_its_tasks_worker(fleet):
    fleet.join("tcp://10.0.0.1:4000", "tcp://10.0.0.1/4000", "c")
    homes = fleet.driver.roster_of(SCRATCH)
    refs = put_some(fleet.task_on("c"), SCRATCH)
    for ref in refs:
        disks = [path.parent.parent.name for path in fleet.files(ref)]
        assert len(disks) == 2
        assert any(disk.endswith(homes[ref.affinity % 3]) for disk in disks)
    assert fleet.home.storage.blobs().spaces().isdisjoint({STEP, SCRATCH})


def test_a_checkpoint_has_one_copy_on_the_workers_and_outlasts_them_all(fleet):
    fleet.join("a", "b", "c")
    fleet.driver.roster_of(STEP + CHECKPOINT)
    refs = put_some(fleet.task_on("a"), STEP + CHECKPOINT)
    assert {len(fleet.files(ref)) for ref in refs} == {1}
    fleet.leave("a", "b", "c")
    fleet.join("d")
    assert reads_back(fleet.task_on("d"), refs)

    fleet.driver.delete(refs[:1])
    assert (fleet.driver.audit(refs[:1], deep=False), fleet.files(refs[0])) == ([0], [])
    fleet.driver.sweep(STEP + CHECKPOINT)
    assert STEP + CHECKPOINT not in fleet.driver.spaces()


def test_a_checkpoint_is_read_without_waiting_for_its_silent_worker(fleet, monkeypatch):
    monkeypatch.setattr(replicated, "Timing", lambda: Timing(late=0.5, patience=3600))
    monkeypatch.setattr(guest, "STOPPED_LOOKS", 3600)
    fleet.join("a", "b", "c")
    fleet.driver.roster_of(STEP + CHECKPOINT)
    refs = put_some(task := fleet.task_on("a"), STEP + CHECKPOINT)
    group = fleet.stores["b"]._child.pid
    with ThreadPoolExecutor(1) as pool:
        os.killpg(group, signal.SIGSTOP)
        try:
            assert pool.submit(reads_back, task, refs).result(60)
        finally:
            os.killpg(group, signal.SIGCONT)


def test_scratch_and_cached_copies_on_someone_elses_workers_outlast_a_zone(fleet):
    fleet.zones = {name: name[0] for name in ("a1", "a2", "b1", "b2", "c1")}
    fleet.join(*fleet.zones)
    fleet.driver.roster_of(SCRATCH)
    refs = put_some(fleet.task_on("c1"), SCRATCH)

    def zones_of(ref):
        return sorted(path.parent.parent.name[-2] for path in fleet.files(ref))

    assert all(len(set(zones_of(ref))) == 2 for ref in put_some(fleet.task_on("c1"), STEP) + refs)
    fleet.driver.sweep(STEP)
    fleet.leave("a1", "a2")
    assert fleet.driver.repair(refs, deep=False) == []
    assert all(zones_of(ref) == ["b", "c"] for ref in refs)


def test_repairs_carry_scratch_to_later_workers_until_none_of_its_roster_is_left(fleet):
    fleet.join("a", "b")
    assert fleet.driver.roster_of(SCRATCH) == ["a", "b"]
    refs = put_some(fleet.task_on("a"), SCRATCH)
    fleet.join("c", "d", "e")
    for name in "ab":
        fleet.leave(name)
        assert fleet.driver.repair(refs, deep=False) == []
    assert fleet.driver.audit(refs, deep=False, quick=True) == [2] * len(refs)
    assert reads_back(fleet.task_on("e"), refs)
    assert fleet.driver.roster_of(SCRATCH) == ["a", "b"]
    assert fleet.driver.roster_of("run-1-later") == ["c", "d", "e"]


def test_one_worker_keeps_one_copy_and_its_loss_is_reported(fleet):
    fleet.join("a")
    fleet.driver.roster_of(SCRATCH)
    refs = put_some(fleet.task_on("a"), SCRATCH)
    assert fleet.driver.audit(refs, deep=True) == [fleet.driver.copies] * len(refs) == [1] * len(refs)
    fleet.join("b")
    fleet.leave("a")
    with pytest.raises(BlobLostError):
        reads_back(fleet.task_on("b"), refs)
    assert fleet.driver.repair(refs, deep=True) == refs


def test_a_resumed_run_has_new_keys_and_finds_its_scratch_and_rosters(fleet):
    fleet.join("a", "b")
    fleet.driver.roster_of(SCRATCH)
    refs = put_some(fleet.task_on("a"), SCRATCH)
    fleet.close()
    with closing(Fleet(fleet.home, fleet.folder)) as resumed:
        resumed.join("a", "b", "c")
        assert resumed.driver.roster_of(SCRATCH) == ["a", "b"]
        assert resumed.driver.roster_of("run-1-later") == ["a", "b", "c"]
        assert reads_back(resumed.task_on("c"), refs)
        fleet.driver.note_stores({"a": resumed.stores["a"].url})
        assert fleet.driver.unreachable(60) == ["a"]


def test_many_tasks_fetch_each_of_last_nights_blobs_once(bucket_fleet, bucket_proxy):
    refs = put_some(bucket_fleet.driver, "run-0-publish")
    bucket_fleet.join("a", "b", "c")
    tasks = [bucket_fleet.task_on(name) for name in "abc" * 4]
    with ThreadPoolExecutor(len(tasks)) as pool:
        assert all(pool.map(lambda task: reads_back(task, refs), tasks))
    # A store that is slow to answer on a busy machine makes a task turn to another.
    assert len(refs) <= bucket_proxy.count("run-0-publish")["GET"] <= 3 * len(refs)
    assert bucket_proxy.count("directions")["GET"] == 3


def test_precious_blobs_are_read_from_the_workers_and_outlast_them(bucket_fleet, bucket_proxy):
    bucket_fleet.join("a", "b")
    bucket_fleet.driver.roster_of(STEP)
    rows = np.arange(64, dtype=np.uint8).reshape(8, 8)
    ref = bucket_fleet.task_on("a").put_table(STEP, rows, 0)

    def reads_rows(name):
        return np.array_equal(
            bucket_fleet.task_on(name).gather_rows([(ref, np.arange(8, dtype=np.uint32))]), rows
        )

    assert reads_rows("b")
    assert bucket_proxy.count(ref.digest) == {"PUT": 1}
    for path in bucket_fleet.files(ref):
        flip_byte(path, 30)
    assert reads_rows("b")
    bucket_fleet.join("c", "d")
    bucket_fleet.leave("a", "b")
    assert reads_rows("c")
    assert bucket_fleet.driver.audit([ref], deep=False) == [bucket_fleet.driver.copies]


def test_a_blob_that_no_worker_can_cache_is_read_from_the_home(fleet):
    fleet.join("a", "b")
    for store in fleet.stores.values():
        (store.folder / (STEP + CACHED)).write_text("a file is in the way")
    refs = put_some(fleet.task_on("a"), STEP)
    assert reads_back(fleet.task_on("b"), refs)


@pytest.fixture
def patient(monkeypatch):
    """A deletion does not wait for a store that is late, as any may be on a busy machine."""
    monkeypatch.setattr(replicated, "Timing", lambda: Timing(late=60, patience=60))


def test_a_precious_blob_that_the_home_lacks_is_lost(patient, fleet):
    fleet.join("a", "b")
    refs = put_some(fleet.task_on("a"), STEP)
    fleet.driver.delete(refs[:1])
    assert not fleet.files(refs[0])
    with pytest.raises(BlobLostError) as caught:
        reads_back(fleet.task_on("b"), refs)
    assert caught.value.digests == (refs[0].digest,)


def test_a_workers_copy_does_not_count_for_a_precious_blob_that_the_home_lacks(fleet):
    """It is what a deletion leaves on a store that was late. This scene needs no patience."""
    fleet.join("a", "b")
    refs = put_some(fleet.task_on("a"), STEP)
    (fleet.home.path / "blobs" / STEP / refs[0].digest).unlink()
    assert fleet.driver.audit(refs[:2], deep=False) == [0, fleet.driver.copies]
    for path in fleet.files(refs[0]):
        path.unlink()
    with pytest.raises(BlobLostError) as caught:
        reads_back(fleet.task_on("b"), refs)
    assert caught.value.digests == (refs[0].digest,)


def test_sweeping_and_closing_leave_only_what_is_kept(fleet):
    fleet.join("a", "b")
    fleet.driver.roster_of(STEP)
    kept, *_ = put_some(fleet.task_on("a"), STEP)
    put_some(fleet.task_on("a"), SCRATCH)
    fleet.driver.sweep(STEP, [kept])
    fleet.driver.sweep(SCRATCH)
    assert not list(fleet.folder.glob("*/run-*"))
    fleet.leave("a", "b")
    fleet.close()
    assert not list(fleet.folder.iterdir())
    assert [path.name for path in fleet.home.path.glob("blobs/*/*")] == [kept.digest]


def test_a_new_step_costs_no_request_while_the_workers_stay_the_same(bucket_fleet, bucket_proxy):
    bucket_fleet.join("a", "b")
    bucket_fleet.driver.roster_of(SCRATCH)
    directions = bucket_fleet.driver.directions()
    bucket_proxy.requests.clear()
    assert bucket_fleet.driver.roster_of("run-1-later") == ["a", "b"]
    assert bucket_fleet.driver.directions() == directions
    assert not bucket_proxy.requests


def test_directions_are_short_for_600_workers(fleet):
    fleet.driver.note_stores({f"worker-{n}": f"https://10.0.{n // 200}.{n % 200}:7401" for n in range(600)})
    assert len(fleet.driver.directions()) < 200


def test_a_store_that_dies_is_started_again(fleet):
    fleet.join("a")
    os.killpg(fleet.stores["a"]._child.pid, signal.SIGKILL)
    eventually(lambda: not fleet.driver.unreachable(5))


def test_a_store_that_cannot_be_started_again_at_once_is_started_later(fleet, monkeypatch):
    fleet.join("a")
    store, failures = fleet.stores["a"], [OSError("cannot fork")]
    start, child = store._start, store._child

    def start_unless_short():
        if failures:
            raise failures.pop()
        return start()

    monkeypatch.setattr(store, "_start", start_unless_short)
    os.killpg(child.pid, signal.SIGKILL)
    eventually(lambda: store._child is not child and not fleet.driver.unreachable(5))


def close_as_a_table(tmp_path, *, written_ago):
    """Returns the scratch of a killed night, of a night that has ended, and of the table itself."""
    invitation = invite(Home(tmp_path / "home"), spared=["run-1"])
    store = WorkerStore(invitation, name="w", host="127.0.0.1", default_folder=tmp_path)
    spaces = [store.folder / name for name in (SCRATCH, "run-0-step.scratch", "run-2-lists.scratch")]
    for space in spaces:
        space.mkdir()
        (space / ("0" * 64)).touch()
    os.utime(spaces[0], (time.time() - written_ago,) * 2)
    store.close(remove=True)
    return spaces


def test_a_table_leaves_only_a_killed_nights_scratch_and_only_for_the_rest_of_its_hour(tmp_path, monkeypatch):
    monkeypatch.setattr(guest.threading, "Timer", timer := Mock())
    spaces = close_as_a_table(tmp_path, written_ago=guest.ABANDONED_SECONDS / 2)
    assert [space.exists() for space in spaces] == [True, False, False]
    [seconds, clear, arguments] = timer.call_args.args
    assert timer().start.called and 0 < seconds <= guest.ABANDONED_SECONDS / 2
    monkeypatch.setattr(guest, "ABANDONED_SECONDS", guest.ABANDONED_SECONDS / 2)
    clear(*arguments)
    assert not spaces[0].parent.exists()


def test_a_table_removes_a_killed_nights_scratch_once_its_hour_is_over(tmp_path):
    assert not close_as_a_table(tmp_path, written_ago=guest.ABANDONED_SECONDS + 1)[0].parent.exists()


def test_a_store_that_closes_frees_its_port_though_its_forks_linger(tmp_path):
    store = WorkerStore(invite(Home(tmp_path / "home")), name="w", host="127.0.0.1", default_folder=tmp_path)
    with store._listener.dup() as lingering:
        address = lingering.getsockname()
        store.close(remove=False)
        socket.create_server(address).close()


def test_a_store_ends_with_its_worker_which_never_loads_the_compiler(fleet):
    script = """
import pathlib, sys
from graphquilt.home.guest import Invitation, WorkerStore
invitation = Invitation.model_validate_json(sys.argv[1])
store = WorkerStore(invitation, name="a", host="127.0.0.1", default_folder=pathlib.Path(sys.argv[2]))
assert "numba" not in sys.modules
print(store.url, flush=True)
input()
"""
    command = [sys.executable, "-c", script, fleet.invitation.model_dump_json(), fleet.folder]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as worker:
        fleet.driver.note_stores({"a": worker.stdout.readline().strip()})
        assert fleet.driver.unreachable(60) == []
        children = psutil.Process(worker.pid).children(recursive=True)
        worker.kill()

    def have_ended():
        return not any(child.is_running() and child.status() != psutil.STATUS_ZOMBIE for child in children)

    eventually(have_ended)


def test_a_worker_without_a_disk_or_a_port_is_named(fleet, tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(UsageError, match="worker w7 cannot keep scratch"):
        WorkerStore(fleet.invitation, name="w7", host="127.0.0.1", default_folder=tmp_path / "file")
    with socket.create_server(("127.0.0.1", 0)) as taken:
        invitation = fleet.invitation.model_copy(
            update={"scratch": ScratchSettings(ports=taken.getsockname()[1])}
        )
        with pytest.raises(UsageError, match="worker w7 cannot serve"):
            WorkerStore(invitation, name="w7", host="127.0.0.1", default_folder=tmp_path)


@pytest.mark.parametrize("how", ["link", "open to all"])
def test_a_scratch_folder_that_another_user_could_have_prepared_is_passed_over(tmp_path, how):
    invitation = invite(Home(tmp_path / "home"))
    precious = tmp_path / "precious" / "shard"
    precious.parent.mkdir()
    precious.touch()
    prepared = tmp_path / f"{invitation.name}-w"
    if how == "link":
        prepared.symlink_to(precious.parent)
    else:
        prepared.mkdir()
        prepared.chmod(0o777)
        (prepared / ".incoming").symlink_to(precious.parent)
    folders = set()
    for _ in range(2):
        store = WorkerStore(invitation, name="w", host="127.0.0.1", default_folder=tmp_path)
        store.close(remove=False)
        folders.add(store.folder)
    [folder] = folders  # A later store finds the scratch again.
    assert folder != prepared
    assert folder.stat().st_mode & 0o077 == 0
    assert precious.exists()


def test_a_deposed_driver_commits_no_rosters(tmp_path, monkeypatch):
    home = Home(tmp_path / "home")
    catalog = home.catalog()
    monkeypatch.setattr("graphquilt.driver.guest._connect", lambda *_, **__: Mock(machines=dict))
    with closing(
        caller.Caller(home, Ledger(catalog), home.blobs(), print, run_id="a", scheduler="x")
    ) as first:
        first.start_workers("a")
        blobs = first._fleet.blobs
        blobs.note_stores({"a": "https://127.0.0.1:1"})
        monkeypatch.setattr(blobs._stores, "spaces", set)
        catalog.commit(expect={}, put={LEADER: b"another"})
        with pytest.raises(UnavailableError, match="taken over"):
            blobs.roster_of(SCRATCH)
    assert catalog.get("rosters") is None


def test_a_copy_of_a_home_has_other_names_on_the_workers(tmp_path):
    original = invite(Home(tmp_path / "home"))
    shutil.copytree(tmp_path / "home", tmp_path / "copy")
    copy = invite(Home(tmp_path / "copy"))
    assert copy.catalog == original.catalog
    stores = [
        WorkerStore(each, name="w", host="127.0.0.1", default_folder=tmp_path) for each in (original, copy)
    ]
    stores[0].close(remove=False)
    stores[1].close(remove=True)
    assert stores[0].folder.exists()


def test_scratch_goes_on_with_one_copy_when_one_of_two_stores_can_take_none(fleet):
    fleet.join("a", "b")
    fleet.driver.roster_of(SCRATCH)
    task = fleet.task_on("a")
    fleet.stores.pop("b").close(remove=False)
    assert reads_back(task, put_some(task, SCRATCH))


def test_scratch_does_not_wait_for_the_second_of_two_stores_if_that_is_silent(fleet, monkeypatch):
    monkeypatch.setattr(replicated, "Timing", lambda: Timing(0.1, 3600, 3600))
    fleet.join("a")
    with socket.create_server(("127.0.0.1", 0)) as dead_end:
        urls = {"a": fleet.stores["a"].url, "b": f"https://127.0.0.1:{dead_end.getsockname()[1]}"}
        fleet.driver.note_stores(urls)
        task = fleet.task_on("a")
        writer = threading.Thread(target=task.put_sections, args=[SCRATCH, [b"x"]], daemon=True)
        writer.start()
        writer.join(60)
        assert not writer.is_alive()


def test_the_driver_reaches_stores_through_another_if_its_own_links_are_dead(fleet, monkeypatch):
    fleet.join("a", "b", "c")
    fleet.driver.roster_of(SCRATCH)
    refs = put_some(fleet.task_on("a"), SCRATCH)
    begin = Links.begin

    def begin_unless_dead(links, node, request, relay):
        if (relay or node).name == "c":
            return begin(links, node, request, relay)
        return begin(links, node._replace(url="https://127.0.0.1:1"), request, None)

    def can_read():
        with suppress(BlobUnreachedError):
            return reads_back(fleet.driver, refs)

    monkeypatch.setattr(Links, "begin", begin_unless_dead)
    eventually(can_read)


def test_a_store_that_stays_paused_is_replaced(fleet, monkeypatch):
    monkeypatch.setattr(guest, "STOPPED_LOOKS", 2)
    fleet.join("a")
    paused = fleet.stores["a"]._child
    os.killpg(paused.pid, signal.SIGSTOP)
    eventually(lambda: fleet.stores["a"]._child is not paused)
    eventually(lambda: fleet.driver.unreachable(5) == [])


def test_the_scratch_of_a_worker_that_has_gone_is_removed_with_the_others(fleet):
    fleet.join("gone", "busy", "done")
    folders = {name: store.folder for name, store in fleet.stores.items()}
    fleet.leave("gone", remove=False)
    fleet.leave("done")
    assert [name for name, folder in folders.items() if folder.exists()] == ["busy"]


@pytest.mark.parametrize("is_handed_over", [False, True])
def test_a_worker_that_leaves_deletes_its_scratch_once_a_driver_has_released_it(tmp_path, is_handed_over):
    store = WorkerStore(invite(Home(tmp_path / "home")), name="w", host="127.0.0.1", default_folder=tmp_path)
    (store.folder / SCRATCH).mkdir()
    notice = Notice(store.folder)
    notice.give_and_wait(unheard_seconds=0)
    if is_handed_over:
        notice.release()
    store.close(remove=False)
    assert (store.folder / SCRATCH).exists() != is_handed_over


def test_the_last_process_of_a_killed_worker_waits_out_the_hour_and_clears_up(tmp_path, monkeypatch):
    def sleep(seconds):
        assert (folder / SCRATCH).exists()
        waited.append(seconds)

    ((folder := tmp_path / "scratch") / SCRATCH).mkdir(parents=True)
    invitation, waited = invite(home := Home(tmp_path / "home")), []
    home.blobs().put_sections(f"{guest.DIRECTIONS}killed", [b"of a driver that may be repeated"])
    monkeypatch.setattr(guest, "_await_end_of_worker", lambda: None)
    monkeypatch.setattr(guest, "time", Mock(sleep=sleep))
    monkeypatch.setattr(guest.os, "_exit", sys.exit)
    with pytest.raises(SystemExit):
        guest._clear_up_after_worker(invitation, folder)
    assert sum(waited) == guest.ABANDONED_SECONDS and not folder.exists()
