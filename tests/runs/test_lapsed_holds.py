"""A hold whose holder has fallen silent is not one that was released."""

from datetime import datetime, timedelta
from unittest.mock import Mock

import pytest

import graphquilt
from graphquilt.errors import GraphquiltError
from graphquilt.home import Home
from graphquilt.inputs.files import SourceFile
from graphquilt.inputs.snapshot import snapshot_blobs
from graphquilt.inputs.stored import Part, StoredGraphs
from graphquilt.pin import Pin, connected
from graphquilt.runs import ledger
from graphquilt.runs.ledger import LEADER
from graphquilt.runs.records import Progress
from graphquilt.runs.retention import clean_up, unknown_spaces
from graphquilt.storage.catalog import holds, timers
from tests.published_runs import publish, random_nodes

URL = "store://g"


def lapse(catalog):
    """What two minutes of silence do, and what etcd's leader may do when it wakes from a pause."""
    for key in catalog.scan("holds/"):
        catalog.revoke(int(key.rpartition("/")[2]))


def hours_pass(monkeypatch, hours):
    def later(catalog, look=timers._look):
        return look(catalog)._replace(since_boot=look(catalog).since_boot + hours * 3600)

    monkeypatch.setattr(timers, "_look", later)


def clocks_step(monkeypatch, hours, boot=None):
    """Every wall clock is wrong from now on. The leader may also be another machine."""

    def stepped(catalog, look=timers._look):
        now = look(catalog)
        return now._replace(boot=boot or now.boot, by_the_store=now.by_the_store + hours * 3600)

    wrong = Mock(now=lambda: datetime.now() + timedelta(hours=hours))
    monkeypatch.setattr(timers, "_look", stepped)
    for module in holds, ledger:
        monkeypatch.setattr(module, "datetime", wrong)


def upload(nights, meanwhile=lambda: None):
    def produce(copy):
        files = copy([SourceFile.of_bytes("g.csv", "edges", memoryview(b"src,dst\na,b\n"))])
        meanwhile()
        return files

    graphs = StoredGraphs(nights.ledger.catalog, nights.blobs)
    graphs.add_part(URL, Part(), produce)
    return graphs.blobs(URL)


def test_a_silent_reader_of_a_bucket_keeps_its_run(s3_url, monkeypatch):
    monkeypatch.setattr(Pin, "_keep_holding", lambda _: None)
    publish(s3_url, random_nodes(shopper=range(10)), run_id="a")
    Home(s3_url).catalog_identity()
    with graphquilt.open(s3_url) as run, connected(Home(s3_url)) as (runs, blobs):
        publish(s3_url, random_nodes(shopper=range(11)), run_id="b")
        lapse(runs.catalog)
        clean_up(runs, blobs, runs.catalog.commit(expect={}, put={LEADER: b"us"}), keep_runs=1)
        assert run.vectors("shopper", [3]).shape == (1, 128)


def test_lapsed_holds_keep_their_run_for_a_day_and_leave_nothing(nights, monkeypatch):
    nights.publish("a")
    for _ in range(3):
        nights.ledger.hold("a").let_lapse()
    lapse(catalog := nights.ledger.catalog)
    nights.publish("b")
    assert nights.clean_up(keep=1) == ["a", "b"]
    assert not catalog.scan("lasting/")
    hours_pass(monkeypatch, 23.5)
    assert nights.clean_up(keep=1) == ["a", "b"]
    hours_pass(monkeypatch, 1)
    assert nights.clean_up(keep=1) == ["b"]
    assert not catalog.scan("lapsed/")


@pytest.mark.parametrize("boot", [None, "another"])
@pytest.mark.parametrize("hours", [-25, 25, 9000])
def test_a_wrong_clock_ends_no_lapsed_hold(nights, monkeypatch, hours, boot):
    nights.publish("a")
    nights.ledger.hold("a").let_lapse()
    lapse(nights.ledger.catalog)
    nights.publish("b")
    assert nights.clean_up(keep=1) == ["a", "b"]
    clocks_step(monkeypatch, hours, boot)
    assert nights.clean_up(keep=1) == nights.clean_up(keep=1) == ["a", "b"]


def test_a_lapsed_hold_ends_though_every_night_has_a_new_machine(nights, monkeypatch):
    nights.publish("a")
    nights.ledger.hold("a").let_lapse()
    lapse(nights.ledger.catalog)
    nights.publish("b")
    for machine in "xyz":
        clocks_step(monkeypatch, 24, machine)
        kept = nights.clean_up(keep=1)
    assert kept == ["b"]


def test_a_lapsed_hold_on_a_run_that_the_catalog_has_lost_is_timed_too(nights, monkeypatch):
    nights.publish("a")
    nights.blobs.put_sections(lost := "run-0123456789abcdef-directory", [b"ids"])
    nights.ledger.holds.take("run-0123456789abcdef", {}).let_lapse()
    lapse(nights.ledger.catalog)
    nights.clean_up(keep=1)
    assert unknown_spaces(nights.ledger, nights.blobs) == []
    hours_pass(monkeypatch, 25)
    nights.clean_up(keep=1)
    assert unknown_spaces(nights.ledger, nights.blobs) == [lost]


def test_a_reader_that_wakes_and_closes_does_not_end_the_day_of_another(nights):
    nights.publish("a")
    silent, waking = nights.ledger.hold("a"), nights.ledger.hold("a")
    lapse(nights.ledger.catalog)
    nights.publish("b")
    nights.clean_up(keep=1)
    waking.release()
    assert nights.clean_up(keep=1) == ["a", "b"]
    silent.release()


def test_hold_hours_shorten_that_day(nights):
    nights.publish("a")
    nights.ledger.hold("a").let_lapse()
    lapse(nights.ledger.catalog)
    nights.publish("b")
    assert nights.clean_up(keep=1) == ["a", "b"]
    clean_up(nights.ledger, nights.blobs, nights.fence, keep_runs=1, hold_hours=0)
    assert [run.id for run in nights.ledger.runs()] == ["b"]


def test_an_upload_outlasts_a_lapse(nights):
    def stand_still():
        lapse(nights.ledger.catalog)
        nights.clean_up(keep=1)

    assert all(nights.blobs.audit(upload(nights, stand_still), deep=True))


def test_a_snapshot_outlasts_a_lapse(nights, pause):
    def stand_still():
        taken.update(nights.blobs.spaces())
        lapse(nights.ledger.catalog)
        nights.clean_up(keep=1)

    taken = set()
    pause(stand_still)
    run = nights.submit("night")
    assert taken == {run.space}
    assert all(nights.blobs.audit(snapshot_blobs(nights.blobs, run.spec.snapshot), deep=True))


@pytest.mark.parametrize("need", ["a night waits for room", "remove", "adopt"])
def test_a_lapsed_upload_gives_way_and_then_confirms_nothing(nights, need):
    def stand_still():
        lapse(nights.ledger.catalog)
        if need == "remove":
            StoredGraphs(nights.ledger.catalog, nights.blobs).remove(URL)
        elif need == "adopt":
            nights.command("adopt", "--delete-unknown")
        else:
            waiting = Progress(waiting_for="waiting for 2 storage nodes; store-0: No space left on device")
            nights.writer(nights.submit("night")).write([], [], waiting)
            nights.clean_up(keep=1)
        left.append([space for space in nights.blobs.spaces() if space.startswith("graph-")])

    left = []
    with pytest.raises(GraphquiltError, match="paused"):
        upload(nights, lambda: left or stand_still())
    assert left == [[]]
    assert StoredGraphs(nights.ledger.catalog, nights.blobs).urls() == []


def test_a_repeated_upload_frees_the_room_of_the_one_that_lapsed(nights):
    catalog = nights.ledger.catalog
    nights.ledger.holds.take(killed := "graph-1-g-0-dead", {}).let_lapse()
    nights.ledger.holds.note_begun(killed)
    nights.blobs.put_sections(killed, [b"half"])
    lapse(catalog)
    seen = set()
    upload(nights, lambda: seen.update(nights.blobs.spaces()))
    assert len(seen) == 1 and killed not in seen
