"""Old input keeps its place in the order however its first submission ended, and a client's waits end."""

import json

import pytest

from graphquilt.errors import GraphquiltError, UnavailableError, UnreadableRecordError, UsageError
from graphquilt.home import Config
from graphquilt.published.export.options import ExportOptions
from graphquilt.runs import patience, submission
from graphquilt.runs.copies import Inventory
from graphquilt.runs.exporting.records import Exports
from graphquilt.runs.ledger import history_prefix, run_key
from graphquilt.runs.request import Submission
from graphquilt.runs.retention import unknown_spaces
from graphquilt.runs.submission import Submitter
from tests.local_cluster import eventually
from tests.runs.nights import FULL, HALF


@pytest.mark.parametrize("again", [{"run_id": "mon", "path": "moved"}, {"run_id": "retry", "path": "mon"}])
@pytest.mark.parametrize("stop", [UsageError, KeyboardInterrupt])
def test_a_night_that_was_never_queued_does_not_replace_a_later_one(nights, pause, stop, again):
    def fail():
        raise stop("stopped")

    nights.publish("sun")
    pause(fail)
    with pytest.raises(stop):
        nights.submit("mon")
    nights.publish("tue")
    assert nights.complete(nights.submit(data="mended", **again)) == "held"


@pytest.mark.parametrize("keep", [1, 3])
@pytest.mark.parametrize("census", [HALF, FULL], ids=["held", "published"])
def test_a_night_that_is_completed_in_place_does_not_replace_a_later_one(nights, census, keep):
    nights.publish("sun")
    nights.complete(nights.submit("mon"), census)
    nights.publish("tue")
    nights.clean_up(keep)
    assert nights.complete(nights.submit("mon-2", data="whole", path="mon")) == "held"


def test_a_late_night_is_published_if_no_later_one_was(nights):
    nights.publish("sun")
    nights.complete(nights.submit("mon"), HALF)
    assert nights.complete(nights.submit("mon-2", data="whole", path="mon")) == "published"


def test_a_path_that_gets_new_data_every_night_is_not_taken_for_old(nights):
    for night, path in enumerate(["latest", "latest", "elsewhere", "latest", "latest"]):
        assert nights.complete(nights.submit(f"n{night}", data=f"d{night}", path=path)) == "published"
        nights.clean_up(keep=1)
    assert nights.complete(nights.submit("old", data="d3", path="latest")) == "held"


def test_the_current_runs_own_input_is_never_older_than_itself(nights, pause):
    pause(lambda: nights.complete(nights.submit("b", data="x")))
    nights.complete(nights.submit("a", data="x"))
    assert [nights.complete(nights.submit(run_id, data="x")) for run_id in "cde"] == ["published"] * 3


def test_rejected_input_is_held_until_someone_makes_it_current(nights):
    nights.publish("good", "bad")
    nights.roll_back()
    assert nights.complete(nights.submit("retry", data="bad")) == "held"
    assert nights.complete(nights.submit("good-again", data="good")) == "published"
    assert nights.complete(nights.submit("retry-2", data="bad")) == "held"
    nights.ledger.promote("retry-2")
    assert not nights.ledger.is_rejected(nights.ledger.run("bad"))


def test_a_rollback_between_runs_of_one_input_does_not_reject_it(nights):
    for run_id in "ab":
        nights.complete(nights.submit(run_id, data="x"))
    nights.roll_back()
    assert nights.complete(nights.submit("c", data="x")) == "published"


def test_a_plain_rollback_does_not_return_to_the_run_that_a_named_one_left(nights):
    nights.publish("first", "second")
    nights.roll_back()
    nights.publish("third")
    nights.ledger.roll_back("second")
    assert nights.roll_back() == "first"


def test_promoting_a_run_over_a_newer_one_says_so(nights):
    nights.publish("sun")
    nights.complete(nights.submit("mon"), HALF)
    nights.publish("tue")
    assert "replaced run tue, which is newer" in nights.command("promote", "mon").stderr
    nights.complete(nights.submit("wed", promote=False))
    assert not nights.command("promote", "wed").stderr


@pytest.mark.parametrize("how", [{"fresh": True}, {}], ids=["fresh", "drifted"])
def test_a_run_under_way_does_not_undo_the_promotion_of_unrelated_vectors(nights, how):
    nights.publish("old")
    nights.complete(nights.submit("new", promote=False, **how), drift=0.99)
    tonight = nights.submit("tonight")
    nights.report(tonight, "parse", {})
    nights.ledger.promote("new")
    assert nights.writer(tonight).continue_current().continues == "old"
    assert nights.complete(tonight) == "held"
    assert "their vectors are unrelated" in nights.ledger.run("tonight").reason


@pytest.mark.parametrize("before", [[], ["old"]], ids=["the first night", "a fresh night"])
def test_a_run_that_was_queued_behind_unrelated_vectors_continues_them(nights, before):
    nights.publish(*before)
    new, queued = nights.submit("new", fresh=bool(before)), nights.submit("queued")
    nights.complete(new)
    queued = nights.writer(queued).continue_current()
    assert (queued.continues, queued.spec.previous) == ("new", nights.ledger.run("new").manifest)
    assert nights.complete(queued) == "published"


def test_two_queued_runs_that_continue_the_same_one_both_publish(nights):
    nights.publish("a", "b")
    assert [nights.complete(run) for run in (nights.submit("c"), nights.submit("d"))] == ["published"] * 2


@pytest.fixture
def silent_input(monkeypatch):
    """The input's server never answers. Things can be made to happen at each try."""
    moves = []

    def take_snapshot(*_):
        for move in moves:
            move()
        raise UnavailableError("waiting for s3://graphs")

    monkeypatch.setattr(submission, "take_snapshot", take_snapshot)
    monkeypatch.setattr(patience, "RETRY_SECONDS", 0.01)
    return moves.append


def test_a_snapshot_waits_no_longer_than_the_deadline_or_the_usual_limit(nights, silent_input, monkeypatch):
    with pytest.raises(GraphquiltError, match="deadline passed: waiting for s3"):
        nights.submit("mon", deadline=0.05)
    monkeypatch.setattr(submission, "GIVE_UP_SECONDS", 0.05)
    with pytest.raises(GraphquiltError, match=r"gave up after .* waiting for s3"):
        nights.submit("mon")


def test_the_snapshot_counts_towards_the_deadline(nights):
    run = nights.submit("mon", deadline=100)
    assert nights.ledger.seconds_used(run) >= run.snapshot_cost.seconds > 0


def test_cancel_ends_a_snapshot_that_is_waiting(nights, silent_input):
    silent_input(lambda: nights.command("cancel", "mon"))
    with pytest.raises(GraphquiltError, match="was cancelled"):
        nights.submit("mon")
    assert nights.command("cancel", "mon").exit_code == 0
    assert isinstance(nights.command("cancel", "typo").exception, UsageError)


def test_a_run_that_is_cancelled_during_its_snapshot_is_never_queued(nights, pause):
    pause(lambda: nights.command("cancel", "mon"))
    with pytest.raises(GraphquiltError, match="was cancelled"):
        nights.submit("mon")
    assert (nights.clean_up(keep=1), nights.blobs.spaces()) == ([], set())


def test_a_client_does_not_wait_for_ever_for_a_leader(nights, monkeypatch):
    monkeypatch.setattr(submission, "GIVE_UP_SECONDS", 0)
    nights.terms[-1].lease.release()
    (graph := nights.folder / "g.csv").write_text("src,dst\n1,2\n")
    submitter = Submitter(nights.ledger, nights.blobs, Config(), print)
    with (
        submitter.submitted(Submission(str(graph), "mon")),
        pytest.raises(GraphquiltError, match="stays queued"),
    ):
        submitter.wait("mon")


def test_a_record_of_a_newer_version_is_left_alone_and_stops_nothing(nights):
    nights.publish("sun", "mon", "tue")
    mon, catalog = nights.ledger.run("mon"), nights.ledger.catalog
    newer = json.dumps(mon.model_dump(mode="json") | {"state": "archived"}).encode()
    catalog.commit(expect={}, put={run_key("mon"): newer, run_key("junk"): b"\xff"})
    spaces = {space for space in nights.blobs.spaces() if mon.owns(space)}
    nights.publish("wed")
    assert nights.clean_up(keep=1) == ["sun", "wed"]
    assert spaces <= nights.blobs.spaces()
    assert unknown_spaces(nights.ledger, nights.blobs) == []
    Inventory(nights.ledger, nights.blobs).refs()
    with pytest.raises(UnreadableRecordError, match="run mon"):
        nights.ledger.run("mon")


def test_history_of_a_newer_version_is_skipped(nights):
    run = nights.submit("mon")
    batches = {"1": b'[[1, "started", "w"]]', "2": b'[[2, "a new kind", "w"]]'}
    nights.ledger.catalog.commit(expect={}, put={history_prefix(run) + k: v for k, v in batches.items()})
    assert [entry.kind for entry in nights.ledger.history(run)] == ["started"]


def test_a_run_cannot_be_both_fresh_and_incremental(nights):
    with pytest.raises(UsageError, match="both fresh and incremental"):
        nights.submit("confused", fresh=True, incremental=True)


def test_a_run_is_rejoined_by_a_setting_that_is_given_as_text(nights):
    run = nights.submit("mon", overrides={"as_of": "2027-01-05"})
    assert nights.submit("mon", overrides={"as_of": "2027-01-05"}).space == run.space
    with pytest.raises(UsageError, match="has as_of = 2027-01-05"):
        nights.submit("mon", overrides={"as_of": "2027-01-06"})


def test_an_export_is_recorded_by_the_commit_that_queues_or_resumes_its_run(nights, monkeypatch):
    commit, places = nights.ledger.catalog.commit, []

    def look_after(**changes):
        revision = commit(**changes)
        if run_key("mon") in (changes.get("put") or ()):
            export = Exports(nights.ledger).own(nights.ledger.run("mon"))
            places.append(export and export.options.place)
        return revision

    monkeypatch.setattr(nights.ledger.catalog, "commit", look_after)
    for place in ("/first", "/second"):
        nights.submit("mon", export=ExportOptions(place=place))
    assert places == ["/first", "/second"]


def test_a_command_keeps_a_hold_that_the_catalog_still_honours_until_it_has_another(nights, monkeypatch):
    monkeypatch.setattr(submission, "_CHECK_HOLD_SECONDS", 0.01)
    (graph := nights.folder / "a.csv").write_text("src,dst\na,a\n")
    submitter = Submitter(nights.ledger, nights.blobs, Config(), print)
    hold, kept = nights.ledger.hold, []

    def after_retention(run_id):
        kept.append(nights.clean_up(keep=1))
        return hold(run_id)

    with submitter.submitted(Submission(str(graph), "a")) as run:
        nights.complete(run)
        nights.publish("b")
        monkeypatch.setattr(nights.ledger, "hold", after_retention)
        submitter._hold._deadline = 0
        eventually(lambda: kept)
    assert kept[0] == ["a", "b"]


def test_a_repeat_gives_a_running_run_no_more_time(nights):
    run = nights.submit("mon", deadline=1000)
    assert nights.submit("mon", deadline=1000).terms == run.terms
