"""Each object of a log is lost in turn, and each request arrives late in turn. The log is kept in memory."""

import zlib
from contextlib import suppress
from itertools import combinations, count

import pytest
from typer.testing import CliRunner

from graphquilt.cli import app
from graphquilt.errors import AccessDeniedError, OutcomeUnknownError, UnavailableError
from graphquilt.home import Home
from graphquilt.storage.bucket import Bucket, Listed
from graphquilt.storage.catalog import CatalogDamagedError, log_catalog
from graphquilt.storage.catalog.bucket_catalog import BucketCatalog
from graphquilt.storage.catalog.commit_log import Listing, is_copy

SHORT_LOG = 3


class Memory:
    """Implements `Files`. As in S3, an ETag depends only on the content."""

    url = "memory"

    def __init__(self, objects=None):
        self.objects = {} if objects is None else objects
        self.before = lambda method, *arguments: None
        """Called before each write."""

    def get(self, name, size=0, options=None):
        data = self.objects.get(name)
        is_match = data is not None and (options or {}).get("if_match") in (None, str(zlib.crc32(data)))
        return memoryview(data) if is_match else None

    def create(self, name, data):
        self.before("create", name, data)
        is_new = name not in self.objects
        self.objects.setdefault(name, data)
        return is_new

    def list(self, folder, *, after=""):
        return {
            name.removeprefix(f"{folder}/"): Listed(len(data), str(zlib.crc32(data)), 0)
            for name, data in self.objects.copy().items()
            if name.startswith(folder) and name > f"{folder}/{after}"
        }

    def delete(self, names):
        self.before("delete", names)
        for name in names:
            self.objects.pop(name, None)


class Client(BucketCatalog):
    is_reader = False

    def __init__(self, objects):
        self.files = Memory(objects)
        super().__init__(self.files, is_reader=self.is_reader)
        self._has_probed = True

    def _each(self, request, items):
        return list(map(request, items))

    def write(self, *keys):
        for key in keys:
            try:
                assert self.commit(expect={}, put={key: b""})
            finally:
                if self._compactor:
                    self._compactor.join()
        return set(keys)

    def keys(self):
        return set(self.scan(""))


@pytest.fixture(autouse=True)
def short_log(monkeypatch):
    monkeypatch.setattr(log_catalog, "COMMITS_PER_CHECKPOINT", SHORT_LOG)
    monkeypatch.setattr(log_catalog, "_RECENT_SECONDS", 600)  # So a client writes before it looks.


@pytest.fixture(autouse=True, params=["with the barrier", "before the barrier"])
def kind_of_log(request, monkeypatch):
    """A reader's commits leave an older release's log without one."""
    monkeypatch.setattr(Client, "is_reader", request.param == "before the barrier")


def some(kind, many):
    return [f"{kind}-{number}" for number in range(many)]


def assert_holds_and_goes_on(objects, keys, *clients):
    for key in some("later", 4 * SHORT_LOG):
        for client in (*clients, fresh := Client(objects)):
            assert client.keys() == keys
        keys = keys | fresh.write(key)


def history(commits):
    """Each write of one client, with the objects as they were before it."""
    client, writes = Client({}), []
    client.files.before = lambda *request: writes.append((client.files.objects.copy(), request))
    client.write(*some("old", commits))
    return writes


def arrive(objects, method, *arguments):
    getattr(Memory(objects), method)(*arguments)


def flipped(data):
    return data[:9] + bytes([data[9] ^ 1]) + data[10:]


@pytest.mark.parametrize("commits", [1, 2, 3, 4, 7, 9, 11])
@pytest.mark.parametrize("is_gone", [True, False])
def test_any_one_object_can_be_lost(commits, is_gone):
    keys = Client(sound := {}).write(*some("key", commits))
    for name in sound:
        idle = Client(objects := sound.copy())
        assert idle.keys() == keys
        objects.pop(name) if is_gone else objects.update({name: flipped(sound[name])})
        assert_holds_and_goes_on(objects, keys, idle)


def test_a_reader_that_may_not_write_does_without_a_lost_copy():
    def deny(*_):
        raise AccessDeniedError("denied")

    keys = Client(sound := {}).write(*some("key", 8))
    for name in sound:
        reader = Client(sound | {name: flipped(sound[name])})
        reader.files.before = deny
        assert reader.keys() == reader.keys() == keys


def test_two_lost_objects_are_never_passed_over_unless_they_were_the_last_commit():
    keys = Client(sound := {}).write(*some("key", 11))
    last = {f"catalog/{name}" for name in Listing(Memory(sound)).commits[11]}
    for lost in combinations(sound, 2):
        with suppress(CatalogDamagedError):
            left = {name: data for name, data in sound.items() if name not in lost}
            assert set(lost) == last or Client(left).keys() == keys


@pytest.mark.parametrize("is_confirmed", [True, False])
def test_a_writer_that_finds_the_name_of_a_lost_commit_free_does_not_fork_the_log(is_confirmed):
    first, second = Client(objects := {}), Client(objects)
    first.write("start")
    assert second.keys()
    won = []

    def lose_the_original_and_race(*_):
        first.files.before = lambda *_: None
        del objects["catalog/000000000002"]
        won.append(second.commit(expect={"key": 0}, put={"key": b"second"}))

    if not is_confirmed:
        first.files.before = lambda _, name, data: is_copy(name) and lose_the_original_and_race()
    won.append(first.commit(expect={"key": 0}, put={"key": b"first"}))
    if is_confirmed:
        lose_the_original_and_race()
    assert won == [2, None]
    for name in Listing(first.files).commits[2]:
        del objects[f"catalog/{name}"]
        assert Client(objects).get("key").value == (b"first" if is_confirmed else b"second")


def test_a_writer_that_is_paused_until_its_copys_name_is_free_again_confirms_nothing():
    paused, other = Client(objects := {}), Client(objects)
    paused._pause_seconds = 0
    paused.write("start")

    def pause(_, name, data):
        if is_copy(name):
            paused.files.before = lambda *_: None
            del objects["catalog/000000000002"]
            other.write(*some("other", 4 * SHORT_LOG))

    paused.files.before = pause
    with pytest.raises(OutcomeUnknownError):
        paused.write("lost")
    assert "lost" not in paused.keys() | other.keys()


def test_a_commit_that_could_not_be_copied_is_not_confirmed():
    def refuse_copies(_, name, data):
        if is_copy(name):
            raise UnavailableError("full")

    writer = Client(objects := {})
    writer.shut_out_older_releases()
    barrier = set(objects)
    writer.files.before = refuse_copies
    with pytest.raises(OutcomeUnknownError):
        writer.write("key")
    writer.files.before = lambda *_: None
    assert writer.keys() == {"key"} and len(objects.keys() - barrier) == 2


@pytest.mark.parametrize("new_commits", [1, 4, 7, 10])
def test_no_late_request_harms_the_next_home_nor_do_all_late_deletions_together(new_commits):
    requests = [request for _, request in history(13)]
    deletions = [request for request in requests if request[0] == "delete"]
    keys = Client(sound := {}).write(*some("new", new_commits))
    for late in [*([request] for request in requests), deletions]:
        running = Client(objects := sound.copy())
        assert running.keys() == keys
        for request in late:
            arrive(objects, *request)
        assert_holds_and_goes_on(objects, keys, running)


def test_a_late_checkpoint_beside_a_stray_stops_no_commit():
    Client(old := {}).write(*some("old", 12))
    Client(other := {}).write(*some("other", 12))
    keys = Client(objects := {}).write("new")
    for log, name in ((old, "catalog/000000000012.checkpoint"), (other, "catalog/000000000012")):
        objects[name] = log[name]
    assert_holds_and_goes_on(objects, keys)


@pytest.mark.parametrize("new_commits", [1, 5])
def test_no_late_request_harms_a_home_that_was_restored_to_any_earlier_moment(new_commits):
    writes = history(9)
    for moment, (backup, _) in enumerate(writes):
        restored = Client(backup)
        keys = restored.write(*some("new", new_commits)) | restored.keys()
        for _, request in writes[moment:]:
            arrive(objects := backup.copy(), *request)
            assert_holds_and_goes_on(objects, keys)


@pytest.mark.parametrize("saved", [0, 1, 4, 7])
def test_a_process_that_wakes_anywhere_in_a_restored_home_does_no_harm_there(saved, monkeypatch):
    monkeypatch.setattr(log_catalog, "_RECENT_SECONDS", 0)  # The restore outlasts a listing.

    def restore_at(write):
        old, writes = Client(objects := {}), count()
        keys = old.write(*some("saved", saved))
        backup = objects.copy()
        old.write("later")

        def restore(*_):
            if next(writes) == write:
                objects.clear()
                objects.update(backup)
                keys.update(Client(objects).write(*some("new", 2)))

        old.files.before = restore
        with pytest.raises(UnavailableError, match="restored"):
            old.write(*some("old", 20))
        assert_holds_and_goes_on(objects, keys)

    for write in range(30):
        restore_at(write)


def test_a_writer_whose_last_commits_outlast_an_emptying_does_not_take_over_the_next_home():
    old = Client(objects := {})
    old.write(*some("old", 6))
    emptied = list(objects)
    old.write("between the listing and the deletions")
    for name in emptied:
        del objects[name]
    keys = Client(objects).write("new")
    with pytest.raises(UnavailableError, match="emptied"):
        old.write(*some("more", 2 * SHORT_LOG))
    assert_holds_and_goes_on(objects, keys)


def test_two_late_deletions_do_no_harm_to_a_restored_catalog(s3_url):
    """Nor do all later requests together. A plain copy would be harmed, so the command restores it."""
    writes = history(7)
    objects = next(before for before, request in writes if request[1] == "catalog/000000000003")
    keys = Client(objects).keys()
    assert keys == set(some("old", 2))
    home, backup = Bucket(f"{s3_url}/home"), Bucket(f"{s3_url}/backup")
    for name, data in objects.items():
        backup.put(name, data)
    assert CliRunner().invoke(app, ["restore", backup.url, "--is-whole", "--home", home.url]).exit_code == 0
    [noted] = Home(home.url).catalog().scan("erased-backups/")
    for late in (["delete"], ["create", "delete"]):
        for _, (method, *arguments) in writes:
            if method in late:
                getattr(home, method)(*arguments)
        assert Home(home.url).catalog().scan("").keys() == keys | {"identity", noted}
