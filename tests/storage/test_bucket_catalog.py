"""What the contract leaves out: many clients, compaction, paused writers and a store that misbehaves."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from obstore import exceptions

from graphquilt.errors import AccessDeniedError, OutcomeUnknownError, UnavailableError, UsageError
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog import ABSENT, Entry, barrier, log_catalog
from graphquilt.storage.catalog.bucket_catalog import BucketCatalog
from graphquilt.storage.catalog.commit_log import Commit, Listing
from support.services import eventually
from tests.bucket_proxy import Trouble
from tests.conftest import S3_READER_KEY

SHORT_LOG = 4


@pytest.fixture
def client(s3_url, bucket_proxy):
    yield lambda: BucketCatalog(Bucket(s3_url))
    wait_for_compaction()


@pytest.fixture
def short_log(monkeypatch):
    monkeypatch.setattr(log_catalog, "COMMITS_PER_CHECKPOINT", SHORT_LOG)


def wait_for_compaction():
    for thread in threading.enumerate():
        if thread.name == "checkpoint":
            thread.join()


def besides_the_barrier(s3_url):
    return set(Bucket(s3_url).list("catalog")) - barrier._OBJECTS.keys()


def write_much(catalog):
    for number in range(5 * SHORT_LOG):
        catalog.commit(expect={}, put={"filler": b"%d" % number})
        wait_for_compaction()


def test_clients_that_race_in_bad_weather_apply_each_commit_once(client, bucket_proxy):
    bucket_proxy.trouble = Trouble(delay=0.003, throttled=0.03, dropped=0.05, hung=0.003, late=0.003)

    def count_to_ten(catalog):
        for _ in range(10):
            while True:
                value, revision = catalog.get("count") or Entry(b"0", ABSENT)
                if catalog.commit(expect={"count": revision}, put={"count": b"%d" % (int(value) + 1)}):
                    break

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(count_to_ten, [client() for _ in range(4)]))
    assert client().get("count").value == b"40"


def test_the_log_stays_short_and_a_checkpoint_keeps_revisions_and_leases(client, s3_url, short_log):
    writer, idle = client(), client()
    lease = writer.grant(600)
    revision = writer.commit(expect={}, put={"leased": b"\xff"}, lease=lease)
    assert idle.get("leased")
    write_much(writer)
    assert len(besides_the_barrier(s3_url)) <= 2 * (2 * SHORT_LOG + 2) + 1
    assert client().scan("") == idle.scan("") == writer.scan("")
    assert client().get("leased") == Entry(b"\xff", revision)
    client().revoke(lease)
    assert writer.get("leased") is None


def test_a_writer_that_is_paused_across_a_compaction_cannot_fork_the_log(client, bucket_proxy, short_log):
    paused, lagging, writer = client(), client(), client()
    fence = paused.commit(expect={}, put={"leader": b"paused"})
    assert lagging.get("leader")

    def take_over_before_its_write_arrives(method, _):
        if method == "PUT":
            bucket_proxy.before = lambda *_: None
            writer.commit(expect={"leader": fence}, put={"leader": b"writer"})
            write_much(writer)

    bucket_proxy.before = take_over_before_its_write_arrives
    with pytest.raises(OutcomeUnknownError):
        paused.commit(expect={"leader": fence}, put={"current": b"forked"})
    for catalog in (paused, lagging, writer, client()):
        assert catalog.get("current") is None
        assert catalog.get("leader").value == b"writer"


def test_a_reader_that_is_paused_after_its_listing_does_not_believe_a_commit_made_twice(
    client, bucket_proxy, s3_url, short_log
):
    reader, writer = client(), client()
    writer.commit(expect={}, put={"key": b"first"})
    assert reader.get("key")
    revision = writer.commit(expect={}, put={"key": b"second"})

    def compact_and_forge(method, _):
        if method == "GET":
            bucket_proxy.before = lambda *_: None
            write_much(writer)
            forged = Commit(put={"key": b"forged"}).encode()
            assert Bucket(s3_url).create(f"catalog/{revision:012}", forged)

    bucket_proxy.before = compact_and_forge
    assert reader.get("key").value == b"second"


def test_a_lease_whose_holder_is_gone_is_ended_by_another_client_whatever_its_clock(client, monkeypatch):
    holder, other = client(), client()
    lease = holder.grant(2)
    holder.commit(expect={}, put={"leader": b"x"}, lease=lease)
    long_lease = holder.grant(600)
    now = time.time()
    monkeypatch.setattr(time, "time", lambda: now + 7200)
    eventually(lambda: other.get("leader") is None)
    assert not holder.renew(lease)
    assert holder.renew(long_lease)


def test_a_lease_that_ran_out_long_ago_is_not_waited_for_again(client, monkeypatch):
    monkeypatch.setattr(log_catalog, "_CLOCK_SLACK_SECONDS", 0)
    holder = client()
    holder.commit(expect={}, put={"hold": b"x"}, lease=holder.grant(1))
    time.sleep(2.1)
    client().commit(expect={}, put={"later": b"x"})
    assert client().get("hold") is None


def test_a_reader_needs_no_right_to_write(client, monkeypatch):
    writer = client()
    writer.commit(expect={}, put={"key": b"x"}, lease=writer.grant(1))
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", S3_READER_KEY)
    reader = client()
    assert reader.get("key")
    time.sleep(1.1)
    assert reader.get("key"), "it cannot end the overdue lease, and goes on"
    with pytest.raises(AccessDeniedError):
        reader.grant(60)


def test_a_store_that_ignores_conditional_writes_is_refused(client, bucket_proxy):
    bucket_proxy.trouble = Trouble(ignores_conditions=True)
    with pytest.raises(UsageError, match="conditional writes"):
        client().commit(expect={}, put={"key": b"x"})
    assert not client().exists()


def test_a_hole_in_the_log_is_not_taken_for_its_end(client, s3_url):
    writer = client()
    for value in (b"1", b"2", b"3"):
        writer.commit(expect={}, put={"key": value})
    Bucket(s3_url).delete([f"catalog/{name}" for name in Listing(Bucket(s3_url)).commits[2]])
    with pytest.raises(UnavailableError, match="is gone"):
        client().get("key")


def test_a_distant_writer_gets_its_turn_though_a_near_one_never_rests(s3_url):
    near = BucketCatalog(Bucket(s3_url))
    near.commit(expect={}, put={"near": b"1"})
    done = threading.Event()
    near_has_tried = threading.Event()

    class Distant(Bucket):
        """The near writer gets in first whenever it is willing to."""

        races = 0

        def create(self, name, data):
            if name.removeprefix("catalog/").isdigit():
                self.races += 1
                assert self.races < 20
                near_has_tried.clear()
                near_has_tried.wait(0.5)
                time.sleep(0.1)
            return super().create(name, data)

    def never_rest():
        while not done.is_set():
            near.commit(expect={}, put={"near": b"1"})
            near_has_tried.set()

    with ThreadPoolExecutor(1) as pool:
        resting = pool.submit(never_rest)
        try:
            assert BucketCatalog(Distant(s3_url)).commit(expect={}, put={"far": b"1"})
        finally:
            done.set()
    resting.result()
    wait_for_compaction()
    assert not [name for name in besides_the_barrier(s3_url) if name.startswith("999999999999_")]


def test_the_ticket_of_a_dead_writer_is_waited_for_only_once(client, s3_url):
    client().commit(expect={}, put={"key": b"1"})
    Bucket(s3_url).put("catalog/999999999999_000000001_000000000007_01", b"")
    assert client().commit(expect={}, put={"key": b"2"})
    assert not [name for name in besides_the_barrier(s3_url) if name.startswith("999999999999_")]


def test_a_renewal_goes_before_the_requests_that_are_waiting(client, bucket_proxy):
    catalog = client()
    lease = catalog.grant(600)
    is_slow, may_answer = threading.Event(), threading.Event()
    bucket_proxy.before = lambda *_: (is_slow.set(), may_answer.wait())
    with ThreadPoolExecutor(5) as pool:
        pool.submit(catalog.get, "key")
        is_slow.wait()
        commits = [pool.submit(catalog.commit, expect={}, put={"key": b"1"}) for _ in range(3)]
        try:
            eventually(lambda: len(catalog._lock._others) == 3)
            renewal = pool.submit(catalog.renew, lease)
            eventually(lambda: catalog._lock._urgent)
        finally:
            may_answer.set()
    assert renewal.result()
    assert sorted(commit.result() for commit in commits) == [lease + 2, lease + 3, lease + 4]


def test_the_first_timeout_follows_a_store_that_has_become_slow(s3_url, monkeypatch):
    clock, timeouts = [0.0], []

    def locate(url, timeout, repeats):
        timeouts.append(timeout)
        return None, ""

    def answer_after(seconds):
        timeouts.clear()

        def send(_):
            clock[0] += min(seconds, timeouts[-1])
            if seconds > timeouts[-1]:
                raise exceptions.GenericError("timed out")

        bucket._request(send)
        return list(timeouts)

    bucket = Bucket(s3_url)
    monkeypatch.setattr("graphquilt.storage.bucket.locate", locate)
    monkeypatch.setattr(
        "graphquilt.storage.bucket.time", SimpleNamespace(monotonic=lambda: clock[0]), raising=False
    )
    assert [answer_after(2.5) for _ in range(4)] == [[2, 4], [2, 4], [2, 4], [8]]
    assert [answer_after(0.1) for _ in range(2)] == [[8], [2]]
