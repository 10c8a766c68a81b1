"""Which run becomes current. Submissions and the catalog are real; the coordinator's part is scripted."""

from contextlib import suppress

import pytest
from typer.testing import CliRunner

from graphquilt.cli import app
from graphquilt.driver.recorder import Deadlines, End
from graphquilt.embedding import raise_unless_usable
from graphquilt.errors import HeldError, OutcomeUnknownError, UnavailableError, UsageError
from graphquilt.home import Config, Home
from graphquilt.inputs.snapshot import snapshot_blobs
from graphquilt.pipeline.facts import Census, Holdout, Recall
from graphquilt.published.export.options import ExportOptions
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.metrics import RunMetrics
from graphquilt.runs.request import Submission
from graphquilt.runs.status import status
from graphquilt.runs.submission import Submitter
from graphquilt.storage.catalog.holds import space_key
from graphquilt.storage.catalog.versions import MENDED
from tests.runs.nights import FULL, HALF
from tests.runs.test_catalog_races import before_next_commit


@pytest.mark.parametrize("fresh", [False, True])
def test_a_snapshot_that_is_queued_late_does_not_replace_one_taken_after_it(nights, pause, fresh):
    pause(lambda: nights.publish("newer"))
    assert nights.complete(nights.submit("older", fresh=fresh)) == "held"
    assert (nights.current, nights.ledger.run("older").exit_code) == ("newer", 3)


def test_an_old_night_does_not_come_back_once_retention_has_removed_it(nights):
    nights.publish("mon", "tue")
    assert nights.clean_up(keep=1) == ["tue"]
    with pytest.raises(UsageError, match="retention has removed it"):
        nights.submit("mon")
    assert nights.complete(nights.submit("mon-again", data="mon")) == "held"
    assert nights.complete(nights.submit("tue-again", data="tue")) == "published"
    assert nights.complete(nights.submit("on-purpose", data="mon", fresh=True)) == "published"


@pytest.mark.parametrize("keep", [1, 3])
def test_input_that_is_mended_after_a_later_night_is_held(nights, keep):
    nights.writer(nights.submit("mon")).conclude(End("failed", "bad input", 2, bad_input=True))
    nights.publish("tue")
    nights.clean_up(keep)
    assert nights.complete(nights.submit("mon", data="mended")) == "held"


def test_a_client_whose_hold_lapsed_takes_its_snapshot_again(nights, pause):
    def stand_still():
        for key in nights.ledger.catalog.scan("holds/") | nights.ledger.catalog.scan("lasting/"):
            nights.ledger.catalog.revoke(int(key.rpartition("/")[2]))
        for space in nights.blobs.spaces():
            nights.blobs.sweep(space)

    pause(stand_still)
    run = nights.submit("night")
    assert all(nights.blobs.audit(snapshot_blobs(nights.blobs, run.spec.snapshot), deep=True))


def test_a_rollback_sticks_against_every_run_that_was_already_begun(nights, pause):
    nights.publish("good", "bad")
    begun = [nights.submit("next"), nights.submit("fresh", fresh=True), nights.submit("resumed")]
    nights.writer(begun[-1]).conclude(End("failed", "interrupted", 1))
    pause(nights.roll_back)
    begun.append(nights.submit("slow"))
    begun[2] = nights.submit("resumed")  # It has a new snapshot, so its driver begins again too.
    assert [nights.complete(run) for run in begun] == ["held"] * 4
    assert nights.current == "good"
    nights.publish("after")
    assert nights.ledger.run("after").continues == "good"


def test_a_rollback_that_slips_in_before_a_publication_wins(nights, monkeypatch):
    nights.publish("good", "bad")
    run = nights.submit("next")
    before_next_commit(monkeypatch, nights.ledger, lambda _: nights.roll_back())
    assert (nights.complete(run), nights.current) == ("held", "good")


def test_a_plain_rollback_goes_to_the_run_that_was_current_before(nights):
    nights.publish("first", "good", "bad")
    assert nights.roll_back() == "good"
    nights.publish("after")
    assert [nights.roll_back(), nights.roll_back()] == ["good", "first"]
    with pytest.raises(UsageError, match="no run that was current before"):
        nights.roll_back()
    nights.ledger.roll_back("after")
    assert nights.roll_back() == "first"


@pytest.mark.parametrize(("other", "current"), [("b", "a"), (None, "b")])
def test_a_plain_rollback_that_another_overtakes_goes_one_back_from_there(
    nights, monkeypatch, other, current
):
    nights.publish("a", "b", "c", "d")
    home = ["--home", str(nights.folder / "home")]
    real = Ledger.change

    def overtaken(*arguments, **changes):
        monkeypatch.undo()
        assert CliRunner().invoke(app, ["rollback", *filter(None, [other]), *home]).exit_code == 0
        return real(*arguments, **changes)

    monkeypatch.setattr(Ledger, "change", overtaken)
    assert CliRunner().invoke(app, ["rollback", *home]).output == f"run {current} is current\n"
    assert nights.current == current
    assert nights.ledger.run("c").rolled_back


def test_retention_keeps_the_run_that_a_rollback_would_go_to(nights):
    nights.publish("good", "bad")
    nights.roll_back()
    nights.publish("after")
    nights.clean_up(keep=2)
    assert nights.roll_back() == "good"


def test_a_shrunken_night_is_announced_early_held_and_not_continued(nights):
    nights.publish("mon")
    run = nights.submit("tue")
    assert status(nights.ledger, "tue").concerns == ()
    nights.report(run, "census", HALF.model_dump())
    [concern] = status(nights.ledger, "tue").concerns
    assert "'shopper' fell by 50.0%" in concern
    assert (nights.complete(run, HALF), nights.current) == ("held", "mon")
    assert concern in status(nights.ledger, "tue").reason
    assert nights.submit("wed").continues == "mon"
    assert nights.complete(nights.submit("thu", fresh=True), HALF) == "published"


def test_a_run_is_compared_with_the_one_it_would_replace_not_the_one_it_continues(nights):
    first, second = nights.submit("first"), nights.submit("second")
    assert [nights.complete(first), nights.complete(second, HALF)] == ["published", "held"]


@pytest.mark.parametrize("drift", [0.999, None])
def test_an_unrelated_graph_is_held(nights, drift):
    nights.publish("mon")
    assert nights.complete(nights.submit("other"), drift=drift) == "held"


def test_the_reason_is_short_however_many_types_vanish(nights):
    many = Census(nodes={f"{number}{'x' * 1000}": 1 for number in range(200)}, edges={})
    nights.complete(nights.submit("mon"), many)
    nights.complete(nights.submit("tue"))
    assert len(nights.ledger.run("tue").reason) < 2000


def test_only_a_held_run_is_promoted_and_only_a_published_one_is_rolled_back_to(nights):
    nights.publish("mon")
    run = nights.submit("tue")
    nights.submit("tue", promote=False)
    with pytest.raises(UsageError, match="is running"):
        nights.ledger.promote("tue")
    assert (nights.complete(run), nights.ledger.run("tue").exit_code) == ("held", 0)
    with pytest.raises(UsageError, match="promote tue"):
        nights.ledger.roll_back("tue")
    nights.ledger.promote("tue")
    nights.ledger.promote("tue")
    assert (nights.current, nights.ledger.run("tue").state) == ("tue", "published")
    with pytest.raises(UsageError, match="rollback mon"):
        nights.ledger.promote("mon")
    assert nights.roll_back() == "mon"


def test_held_runs_wait_for_a_decision_and_push_no_published_run_out(nights):
    nights.publish("p1", "p2")
    for run_id in ("h1", "h2", "h3"):
        nights.complete(nights.submit(run_id), HALF)
    for run_id in ("c1", "c2"):
        nights.ledger.cancel(nights.submit(run_id).id)
    assert nights.clean_up(keep=2) == ["p1", "p2", "h2", "h3", "c1", "c2"]
    nights.publish("p3")
    assert nights.clean_up(keep=2) == ["p2", "c2", "p3"]


def test_a_cancel_that_slips_in_before_a_publication_wins(nights, monkeypatch):
    nights.publish("mon")
    run = nights.submit("tue")
    before_next_commit(monkeypatch, nights.ledger, lambda _: nights.ledger.cancel("tue"))
    assert (nights.complete(run), nights.current) == ("cancelled", "mon")
    nights.clean_up(keep=3)
    assert not [space for space in nights.blobs.spaces() if run.owns(space)]
    assert nights.submit("tue").state == "cancelled"


def test_a_publication_that_slips_in_before_a_cancel_wins(nights, monkeypatch):
    run = nights.submit("mon")
    before_next_commit(monkeypatch, nights.ledger, lambda _: nights.complete(run))
    with pytest.raises(UsageError, match="it is published"):
        nights.ledger.cancel("mon")
    assert nights.current == "mon"


def test_a_queued_run_names_the_run_that_it_waits_for(nights):
    nights.report(nights.submit("mon"), "parse", {})
    nights.submit("tue")
    assert status(nights.ledger, "mon").reason is None
    assert "graphquilt cancel mon" in status(nights.ledger, "tue").reason


def test_a_deadline_adds_up_across_leaders_whatever_their_clocks_read(nights):
    def lead(*readings):
        deadlines = Deadlines(nights.ledger, nights.fence, iter(readings).__next__)
        for _ in readings[1:]:
            deadlines.keep_time()

    nights.submit("unbounded")
    nights.submit("mon", deadline=100)
    deposed = Deadlines(nights.ledger, nights.fence, iter([0, 1e6]).__next__)
    lead(5000, 5030, 5060)
    nights.elect()
    deposed.keep_time()
    lead(7, 46)
    assert nights.ledger.run("mon").state == "running"
    lead(0, 2)
    assert [run.state for run in nights.ledger.runs()] == ["running", "failed"]
    assert "deadline of 0:01:40" in nights.ledger.run("mon").reason
    nights.submit("mon")
    lead(0, 99)
    assert nights.ledger.run("mon").state == "running"


def test_a_forgotten_run_leaks_nothing_even_if_the_catalog_fails_meanwhile(nights, monkeypatch):
    def unavailable(*_):
        raise UnavailableError

    run = nights.submit("mon")
    nights.report(run, "parse", {})
    nights.writer(run).conclude(End("failed", "bad input", 2, bad_input=True))
    with monkeypatch.context() as patch, suppress(UnavailableError):
        patch.setattr(nights.ledger.catalog, "delete_prefix", unavailable)
        nights.ledger.forget(nights.ledger.find("mon"))
        nights.clean_up(keep=3)
    nights.clean_up(keep=3)
    names = (*nights.ledger.catalog.scan(""), *nights.blobs.spaces())
    assert [name for name in names if run.space in name] == [space_key(run.space)]
    nights.publish("mon")


def test_metrics_describe_the_current_run(nights):
    metrics = RunMetrics(nights.ledger)
    nights.publish("mon", "tue")
    nights.complete(nights.submit("wed"), HALF)
    metrics.refresh()
    found = {family.name.removeprefix("graphquilt_"): family.samples[0].value for family in metrics.collect()}
    assert found.pop("current_run_timestamp_seconds") == nights.ledger.current().snapshot_cost.started
    sizes = {"current_run_nodes": 100, "current_run_edges": 1000, "current_run_drift": 0.01}
    assert found == {"runs_queued": 0, "runs_held": 1, "current_run_forgot": 0, **sizes}


def scored(recall):
    figures = {"edges": 4000, "recall": recall, "popular_recall": 0.05, "standard_error": 0.006}
    return Holdout(**figures, held_out=4000, seen_before=0, by_relation={"bought": Recall(**figures)})


def test_metrics_pass_on_no_control_code_of_a_name(nights):
    holdout = scored(0.2)
    by_relation = {"købt\x1b]0;title\x07": holdout.by_relation["bought"]}
    nights.complete(nights.submit("mon"), holdout=holdout.model_copy(update={"by_relation": by_relation}))
    metrics = RunMetrics(nights.ledger)
    metrics.refresh()
    groups = {sample.labels.get("group") for family in metrics.collect() for sample in family.samples}
    assert groups == {None, "all", r"købt\x1b]0;title\x07"}


def test_a_night_whose_recall_falls_is_held_and_the_current_runs_recall_is_a_metric(nights):
    assert nights.complete(nights.submit("mon"), holdout=scored(0.2)) == "published"
    assert nights.complete(nights.submit("tue"), holdout=scored(0.19)) == "published"
    assert nights.complete(nights.submit("wed"), holdout=scored(0.1)) == "held"
    held = status(nights.ledger, "wed").model_dump()
    assert "recall on held-out edges fell from 0.190 to 0.100" in held["reason"]
    assert (held["holdout"]["recall"], held["holdout"]["popular_recall"]) == (0.1, 0.05)
    metrics = RunMetrics(nights.ledger)
    metrics.refresh()
    [recall] = (family for family in metrics.collect() if family.name.endswith("holdout_recall"))
    assert [(*s.labels.values(), s.value) for s in recall.samples] == [
        ("all", "all", 0.19),
        ("relation", "bought", 0.19),
    ]


def test_a_rollback_undoes_bad_nights_that_became_current(nights):
    flooded = FULL.model_copy(update={"nodes": {"shopper": 300}})
    nights.complete(nights.submit("mon"), holdout=scored(0.2))
    for run_id in ("tue", "wed", "thu"):
        assert nights.complete(nights.submit(run_id), flooded, holdout=scored(0.5)) == "published"
    assert nights.complete(nights.submit("half"), HALF, holdout=scored(0.2)) == "held"
    assert nights.complete(nights.submit("fri"), holdout=scored(0.2)) == "held"
    nights.ledger.roll_back("mon")
    assert nights.complete(nights.submit("sat"), holdout=scored(0.2)) == "published"


def test_a_run_under_way_does_not_undo_the_promotion_of_a_change(nights):
    nights.publish("mon")
    assert nights.complete(nights.submit("tue"), HALF) == "held"
    wed = nights.submit("wed")
    nights.report(wed, "census", FULL.model_dump())
    nights.ledger.promote("tue")
    assert nights.complete(wed) == "held"
    assert "promoted meanwhile" in nights.ledger.run("wed").reason


@pytest.mark.parametrize("incremental", [False, True])
def test_a_run_under_way_does_not_undo_a_sound_night_that_is_promoted(nights, incremental):
    nights.publish("mon")
    assert nights.complete(nights.submit("tue", promote=False)) == "held"
    wed = nights.submit("wed", incremental=incremental)
    nights.report(wed, "census", FULL.model_dump())
    nights.ledger.promote("tue")
    assert nights.complete(wed) == "held"
    assert "would undo run tue" in nights.ledger.run("wed").reason
    assert nights.complete(nights.submit("thu", incremental=incremental)) == "published"


def test_a_night_of_over_a_week_ago_excuses_nothing(nights):
    nights.complete(nights.submit("small"), HALF)
    nights.publish(*"abcdefgh")
    assert nights.complete(nights.submit("half"), HALF) == "held"
    assert len(nights.ledger.catalog.scan("nights/")) == 8


def test_a_queued_run_continues_the_night_that_was_published_while_it_waited(nights):
    nights.publish("mon")
    tue = nights.submit("tue")
    wed = nights.submit("wed")
    nights.complete(tue)
    wed = nights.writer(wed).continue_current()
    assert (wed.continues, wed.spec.previous) == ("tue", nights.ledger.run("tue").manifest)


def test_a_night_that_started_from_nothing_is_held_however_little_it_drifts(nights):
    nights.publish("mon")
    run = nights.submit("tue")
    afresh = run.spec.model_copy(update={"continuation": "none"})
    run = nights.writer(run).restart(afresh, run.code_version, "because it is another graph")
    assert nights.complete(run, drift=0.1) == "held"
    assert status(nights.ledger, "tue").continues is None


def test_a_run_that_was_rolled_back_is_not_usable_but_one_that_was_succeeded_is(nights):
    nights.publish("mon", "tue", "wed", "thu")
    nights.ledger.roll_back("tue")
    assert [nights.submit(run_id).exit_code for run_id in ("mon", "tue", "wed", "thu")] == [0, 0, 3, 3]
    with pytest.raises(HeldError, match="rolled back"):
        raise_unless_usable(nights.submit("wed"), Home(nights.folder / "home"))


def upgrade_again(nights):
    """Records are mended once, by the upgrade."""
    nights.ledger.catalog.commit(expect={}, delete=[MENDED])
    Home(nights.folder / "home").storage.upgrade()


def test_a_run_that_an_earlier_version_rolled_back_is_not_usable_either(nights):
    nights.publish("mon", "tue")
    nights.roll_back()
    nights.ledger.change(nights.ledger.find("tue"), expect={}, rolled_back=False, exit_code=0)
    upgrade_again(nights)
    assert nights.submit("tue").exit_code == 3


def test_a_run_that_an_earlier_version_returned_to_is_usable_again(nights):
    nights.publish("mon", "tue")
    nights.roll_back()
    nights.ledger.change(nights.ledger.find("tue"), expect={}, make_current=True)
    upgrade_again(nights)
    assert nights.submit("tue").exit_code == 0
    assert nights.ledger.run("tue").is_accepted


def lose_an_answer(nights, monkeypatch, *, applied, meanwhile=lambda: None):
    kind = type(nights.ledger.catalog)
    commit = kind.commit

    def lost(catalog, **request):
        monkeypatch.setattr(kind, "commit", commit)
        if applied:
            commit(catalog, **request)
        meanwhile()
        raise OutcomeUnknownError("no answer")

    monkeypatch.setattr(kind, "commit", lost)


@pytest.mark.parametrize("applied", [True, False])
@pytest.mark.parametrize(
    ("command", "current"), [(["rollback"], "tue"), (["promote", "held"], "held"), (["cancel", "thu"], "wed")]
)
def test_a_command_whose_answer_is_lost_takes_effect_once(nights, monkeypatch, command, current, applied):
    nights.publish("mon", "tue", "wed")
    nights.complete(nights.submit("held", promote=False))
    nights.submit("thu")
    lose_an_answer(nights, monkeypatch, applied=applied)
    assert (nights.command(*command).exit_code, nights.current) == (0, current)
    assert (nights.ledger.run("thu").state == "cancelled") == ("cancel" in command)


def test_a_rollback_whose_answer_is_lost_does_not_undo_the_next_night(nights, monkeypatch):
    nights.publish("mon", "tue")
    lose_an_answer(nights, monkeypatch, applied=True, meanwhile=lambda: nights.publish("wed"))
    assert nights.roll_back() == "wed"


@pytest.mark.parametrize("applied", [True, False])
def test_the_note_that_begins_an_upload_outlasts_a_lost_answer(nights, monkeypatch, applied):
    lose_an_answer(nights, monkeypatch, applied=applied)
    nights.ledger.holds.note_begun("graph-g")
    assert "graph-g" in nights.ledger.holds.notes()


def test_a_promotion_whose_answer_is_lost_is_reported_though_the_next_night_has_followed(nights, monkeypatch):
    nights.complete(nights.submit("held", promote=False))
    lose_an_answer(nights, monkeypatch, applied=True, meanwhile=lambda: nights.publish("tue"))
    assert (nights.command("promote", "held").exit_code, nights.current) == (0, "tue")


@pytest.mark.parametrize("applied", [True, False])
def test_a_graph_is_stored_and_removed_whichever_answer_is_lost(nights, monkeypatch, applied):
    kind = type(nights.ledger.catalog)
    commit = kind.commit
    lost = set()

    def lose_the_first_of_its_kind(catalog, **request):
        keys = [*request.get("put", ()), *request.get("delete", ())]
        what = (bool(request.get("put")), *sorted({key.partition("/")[0] for key in keys}))
        if what in lost or "holds" in what:
            return commit(catalog, **request)
        lost.add(what)
        if applied:
            commit(catalog, **request)
        raise OutcomeUnknownError("no answer")

    monkeypatch.setattr(kind, "commit", lose_the_first_of_its_kind)
    assert nights.command("synth", "store://g", "--edges", "2000").exit_code == 0
    assert len(lost) > 1 and "store://g" in nights.command("graphs").output
    lost.clear()
    removal = nights.command("graphs", "--remove", "store://g")
    assert lost and (removal.exit_code, removal.output) == (0, "")


def test_a_queued_run_is_not_judged_by_a_current_one_that_is_about_to_be_replaced(nights, tmp_path):
    (tmp_path / "large.csv").write_text("src,dst\n" + "a,b\n" * 100)
    submitter = Submitter(nights.ledger, nights.blobs, Config(), print)
    with submitter.submitted(Submission(str(tmp_path / "large.csv"), "sun")) as sun:
        nights.complete(sun)
    nights.submit("mon", fresh=True)
    nights.submit("tue")
    assert status(nights.ledger, "tue").concerns == ()
    nights.ledger.cancel("mon")
    assert "rows of edges fell" in status(nights.ledger, "tue").concerns[0]


def test_a_run_under_way_cannot_be_given_an_export_of_a_relation_that_it_lacks(nights, tmp_path):
    nights.report(nights.submit("mon"), "census", {"nodes": {"node": 2}, "edges": {"edge": 1}})
    export = ExportOptions(place=str(tmp_path / "out"), relation="sold")
    submitter = Submitter(nights.ledger, nights.blobs, Config(), print)
    request = Submission(str(tmp_path / "mon.csv"), "mon", export=export)
    with pytest.raises(UsageError, match="no edges of the relation 'sold'"), submitter.submitted(request):
        pass


def test_a_queued_run_that_will_continue_a_fresh_one_is_not_said_to_be_unrelated(nights):
    nights.publish("sun")
    mon = nights.submit("mon", fresh=True)
    tue = nights.submit("tue")
    nights.complete(mon)
    assert status(nights.ledger, "tue").concerns == ()
    nights.report(tue, "parse", {})
    assert "unrelated" in status(nights.ledger, "tue").concerns[0]


def test_a_rollback_that_was_lost_does_not_take_another_change_of_its_run_for_its_own(nights, monkeypatch):
    nights.publish("mon", "tue")

    def change_it():
        assert nights.ledger.change(nights.ledger.find("mon"), expect={})

    lose_an_answer(nights, monkeypatch, applied=False, meanwhile=change_it)
    assert nights.roll_back() == "mon"


def test_a_rollback_that_was_lost_does_not_take_another_rollback_for_its_own(nights, monkeypatch):
    nights.publish("mon", "tue", "wed")
    lose_an_answer(nights, monkeypatch, applied=False, meanwhile=nights.roll_back)
    assert nights.roll_back() == "mon"


def day_of(nights, name, census, refreshes):
    """A full night, which is promoted if need be, and its refreshes. Returns the night's first state."""
    if (state := nights.complete(nights.submit(name), census)) == "held":
        nights.ledger.promote(name)
    for number in range(refreshes):
        assert nights.complete(nights.submit(f"{name}-{number}", incremental=True), census) == "published"
    return state


@pytest.mark.parametrize("refreshes", [1, 3])
def test_the_refreshes_of_a_promoted_wreck_do_not_excuse_the_same_wreck(nights, refreshes):
    days = [FULL] * refreshes + [HALF, FULL, HALF]
    states = [day_of(nights, f"n{day}", census, refreshes) for day, census in enumerate(days)]
    assert states[-3:] == ["held", "published", "held"]


@pytest.mark.parametrize("refreshes", [1, 9])
def test_the_end_of_a_relation_needs_one_promotion_however_many_refreshes_it_had(nights, refreshes):
    junk = FULL.model_copy(update={"edges": {**FULL.edges, "debug": 300}})
    days = [FULL, FULL, junk, FULL, FULL]
    states = [day_of(nights, f"n{day}", census, refreshes) for day, census in enumerate(days)]
    assert states == ["published"] * 3 + ["held", "published"]
