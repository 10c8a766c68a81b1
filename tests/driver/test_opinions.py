"""One machine's word neither ends a run nor settles a dispute."""

import pytest

from graphquilt.dataflow.tasks import Output, Replan
from graphquilt.driver import blame, dispatcher
from graphquilt.driver.health import Health
from graphquilt.driver.schedule import Discredited, Retraction
from graphquilt.runs.pipeline_loader import PIPELINE_VARIABLE
from graphquilt.runs.records import Progress, TaskId
from tests.driver.bench import Bench, ref, step
from tests.runs.calm_run import DIGEST
from tests.runs.commands import Commands

CHAIN = step("x", 1), step("y", 1, reads_all=(Output("x", "out"),))
WRONG = {"facts": {"wrong": True}}
REFUSAL = {"refusal": "it does not align"}


def bench_of(names, *plan, **options):
    return Bench(*plan or CHAIN, workers=[(name, 1) for name in names], **options)


def play(bench, seconds=10, **answers):
    """Every attempt ends at once. `answers` has what is odd about the results of some machines."""
    for _ in range(2 * seconds):
        for start in bench.running():
            if not bench.end:
                bench.finish(start, **answers.get(start.worker, {}))
        bench.wait(0.5)
    return bench


def raced(names, *plan):
    bench = bench_of(names, *plan)
    while len(bench.starts) < 2:
        bench.wait(0.5)
    assert [start.worker for start in bench.starts] == ["a", "b"]
    return bench


def is_soundly_published(bench):
    return bench.end.state == "published" and not any(receipt.result.facts for receipt in bench.receipts)


@pytest.mark.parametrize("sick", ["a", "b"])
@pytest.mark.parametrize("fault", [WRONG, REFUSAL])
def test_a_third_machine_settles_a_race_that_gave_two_results(sick, fault):
    bench = play(raced("abc"), **{sick: fault})
    assert is_soundly_published(bench)
    assert list(bench.health.failing()) == [sick]


@pytest.mark.parametrize("winner", [0, 1])
def test_nothing_is_made_from_the_first_result_of_a_race_while_the_other_may_contradict_it(winner):
    bench = raced("abc")
    bench.finish(bench.starts[winner])
    bench.wait(dispatcher.LOSER_SECONDS - 1)
    assert (bench.receipts, bench.started()) == ([], ["x/0", "x/0"])
    bench.wait(2)
    assert (bench.engine.killed, [str(receipt.task) for receipt in bench.receipts]) == ([], ["x/0"])
    assert bench.started()[-1] == "y/0"
    bench.wait(15 if winner else 30)
    assert bench.engine.killed == [bench.starts[1 - winner]]


@pytest.mark.parametrize("winner", [0, 1])
@pytest.mark.parametrize("winner_is_wrong", [False, True])
@pytest.mark.parametrize("is_all_else_done", [False, True])
def test_a_result_that_comes_late_still_contradicts_the_first(winner, winner_is_wrong, is_all_else_done):
    bench = raced("abc")
    first, late = bench.starts[winner], bench.starts[1 - winner]
    answers = {(first if winner_is_wrong else late).worker: WRONG}
    bench.finish(first, **answers.get(first.worker, {}))
    bench.wait(2 * dispatcher.LOSER_SECONDS)
    if is_all_else_done:
        bench.finish(bench.latest("y"))
    bench.wait(dispatcher.LOSER_SECONDS)
    assert not bench.end
    play(bench, **answers)
    assert isinstance(bench.end, Discredited) if winner_is_wrong else is_soundly_published(bench)
    assert list(bench.health.doubted) == list(answers)


def test_a_partition_is_not_saved_while_the_loser_of_its_race_may_contradict_it():
    bench = raced("abc", step("train", 1))
    bench.finish(bench.starts[0], **WRONG)
    bench.wait(3 * dispatcher.LOSER_SECONDS)
    assert not bench.receipts
    assert is_soundly_published(play(bench, a=WRONG))


def test_a_loser_that_never_ends_does_not_keep_a_run_from_being_published():
    bench = raced("abc", step("x", 1))
    bench.finish(bench.starts[1])
    bench.wait(dispatcher.LATE_SECONDS + 1)
    assert is_soundly_published(bench)


def test_with_two_machines_one_whose_fault_has_passed_settles_it():
    bench = raced("ab")
    bench.finish(bench.starts[0], **WRONG)
    assert is_soundly_published(play(bench))


def test_two_machines_that_keep_disagreeing_fail_the_run_and_leave_no_receipt():
    bench = play(raced("ab"), a=WRONG)
    assert bench.end.state == "failed"
    assert bench.end.reason.startswith("task x/0: it has given different results (lately on a, b)")
    assert not bench.receipts


def test_a_dispute_waits_for_a_third_machine_that_is_away_for_a_moment():
    bench = raced("abc")
    bench.engine.leave("c")
    assert not play(bench, a=WRONG).end
    bench.engine.join("c", 1)
    assert is_soundly_published(play(bench, a=WRONG))


def test_the_driver_that_resumes_a_disputed_task_needs_two_machines_for_it():
    failed = play(raced("ab"), a=WRONG)
    recorded = Progress.model_validate_json(failed.schedule.take_batch().progress.model_dump_json())
    bench = bench_of("abc")
    bench.schedule.dispatcher.disputed.update(recorded.disputed)
    assert is_soundly_published(play(bench, a=WRONG))
    assert not bench.schedule.progress().disputed


def test_a_machine_does_not_win_a_dispute_by_outliving_the_other():
    bench = raced("ab")
    bench.finish(bench.starts[0], **WRONG)
    bench.finish(bench.starts[1])
    bench.engine.leave("b")
    assert play(bench, seconds=100, a=WRONG).end.state == "failed"
    assert not bench.receipts


def test_a_machine_that_was_wrong_is_not_believed_alone_again():
    health = play(raced("abc"), a=WRONG).health
    health.strikes.clear()  # Its rest is over.
    bench = play(bench_of("abc", step("x", 9), health=health), seconds=20, a=WRONG)
    assert "a" in [start.worker for start in bench.starts]
    assert is_soundly_published(bench)


@pytest.mark.parametrize("names", ["ab", "abc"])
def test_one_machine_does_not_end_a_run(names):
    bench = play(bench_of(names), a=REFUSAL)
    assert bench.starts[0].worker == "a"
    assert is_soundly_published(bench)
    assert list(bench.health.failing()) == ["a"]


def test_one_machine_does_not_start_a_run_again():
    bench = bench_of("abc")
    assert is_soundly_published(play(bench, a={"replan": Replan(bench.schedule.run.spec, "why not")}))


@pytest.mark.parametrize(("names", "attempts"), [("a", 1), ("abc", 2)])
def test_a_run_is_refused_by_two_machines_or_by_the_only_one(names, attempts):
    bench = play(bench_of(names), **dict.fromkeys(names, REFUSAL))
    assert (bench.end.state, len(bench.starts)) == ("refused", attempts)
    assert not bench.health.strikes


def test_a_refusal_that_no_other_machine_can_confirm_leaves_the_run_to_be_resumed():
    bench = play(bench_of("a", health=Health(3)), seconds=int(blame.SECOND_MACHINE_SECONDS) + 5, a=REFUSAL)
    assert bench.end.state == "failed"
    assert "it does not align" in bench.end.reason
    assert not bench.receipts


def test_a_second_opinion_is_waited_for_through_an_outage():
    bench = bench_of("ab")
    bench.finish(bench.latest("x"), **REFUSAL)
    while bench.now < 3 * blame.SECOND_MACHINE_SECONDS:
        for start in bench.running():
            bench.fail(start, "unavailable")
        bench.wait(0.5)
    assert is_soundly_published(play(bench, seconds=30, a=REFUSAL))


def remaking(names, **first):
    """Machine a has made x, whose blob is then lost."""
    bench = bench_of(names)
    bench.finish(bench.latest("x"), **first)
    bench.lost.add(ref("x"))
    bench.fail(bench.latest("y"), "lost", ref("x"))
    bench.lost.clear()
    assert bench.started().count("x/0") == 2
    return bench


@pytest.mark.parametrize("names", ["a", "abc"])
def test_a_wrong_recomputation_is_outvoted(names):
    bench = remaking(names)
    bench.finish(bench.latest("x"), **WRONG)
    assert is_soundly_published(play(bench))


@pytest.mark.parametrize("names", ["a", "abc"])
def test_a_run_starts_again_if_a_recomputation_shows_that_a_receipt_was_wrong(names):
    assert isinstance(play(remaking(names, **WRONG)).end, Discredited)


def test_a_recomputation_that_nobody_can_settle_fails_the_run_and_discredits_nothing():
    bench = remaking("ab")
    bench.engine.leave("a")
    play(bench, seconds=100, b=WRONG)
    assert bench.end.state == "failed"
    assert bench.schedule.progress().disputed == (bench.receipts[0].task,)


@pytest.mark.parametrize("receipt_is_wrong", [False, True])
def test_a_new_driver_settles_a_dispute_over_a_receipt_though_its_blob_is_back(receipt_is_wrong):
    first = bench_of("abc")
    first.finish(first.latest("x"), **WRONG if receipt_is_wrong else {})
    [receipt] = first.receipts
    bench = play(bench_of("abc", receipts=[receipt], disputed=[receipt.task]))
    assert isinstance(bench.end, Discredited) == receipt_is_wrong
    assert bool(bench.schedule.progress().disputed) == receipt_is_wrong


def test_a_machine_does_not_overturn_its_own_receipt_while_the_others_are_away():
    bench = remaking("ab")
    bench.engine.leave("b")
    assert play(bench, seconds=100, a=WRONG).end.state == "failed"


def test_a_machine_that_went_down_long_ago_is_asked_for_its_opinion():
    bench = bench_of("ab")
    bench.restart("a")
    bench.engine.leave("a")
    bench.wait(2 * blame.SECOND_MACHINE_SECONDS)
    bench.engine.join("a", 1)
    bench.finish(bench.latest("x"), **REFUSAL)
    assert is_soundly_published(play(bench, b=REFUSAL))


@pytest.mark.parametrize("wrong_step", ["train", "stitch"])
def test_a_wrong_receipt_costs_no_saved_partition_that_was_not_made_from_it(tmp_path, wrong_step):
    cli = Commands(tmp_path)
    faulty = {"WRONG_STEP": wrong_step, "WRONG_NOTE": tmp_path / "note"}
    cli.run("a", "--workers=1", **faulty, **{PIPELINE_VARIABLE: "tests.runs.wrong_once"})
    assert cli.status()["digest"] == DIGEST
    again = [str(task) for task, count in cli.starts("a").items() if task.step == "train" and count > 1]
    assert again == (["train/0"] if wrong_step == "train" else [])
    assert "is sound" in cli.call("verify")


def test_saved_partitions_are_not_discarded_unasked_if_what_they_were_made_from_is_disproved():
    bench = bench_of("abc", step("x", 1), step("train", 2, reads_all=(Output("x", "out"),)))
    bench.finish(bench.latest("x"), **WRONG)
    bench.finish(bench.latest("train"))
    bench.lost.add(ref("x"))
    bench.fail(bench.latest("train", 1), "lost", ref("x"))
    bench.lost.clear()
    assert not isinstance(play(bench).end, Discredited)
    assert bench.end.state == "failed"


def test_a_wrong_input_of_a_partition_that_is_not_yet_saved_is_made_again_and_the_run_goes_on():
    pack = step("pack", 2, reads_own=(Output("x", "out"),))
    bench = bench_of("abc", step("x", 2), pack, step("train", 2, reads_own=(Output("pack", "out"),)))
    bench.finish(bench.latest("x", 1), **WRONG)
    for task in (("x", 0), ("pack", 0), ("pack", 1), ("train", 0)):
        bench.finish(bench.latest(*task))
    bench.lost.add(ref("pack", 1))
    bench.fail(bench.latest("train", 1), "lost", ref("pack", 1))
    bench.lost.clear()
    assert play(bench).end == Retraction(TaskId("x", 1), [TaskId("pack", 1)])


def test_a_run_whose_saved_partitions_are_disproved_keeps_them_and_never_publishes(tmp_path):
    cli = Commands(tmp_path)
    faulty = {"WRONG_STEP": "pack", "WRONG_UNTIL": "train", "WRONG_NOTE": tmp_path / "note"}
    faulty[PIPELINE_VARIABLE] = "tests.runs.wrong_once"
    assert "1 saved partition(s) were made from it" in cli.run("a", "--workers=1", expect=1, **faulty)
    starts = cli.starts("a")
    assert {count for task, count in starts.items() if task.step == "train"} == {1}
    assert "graphquilt cancel" in cli.run("a", "--workers=1", expect=1)
    assert cli.starts("a") == starts
    cli.run("b", "--workers=1")
    assert cli.status()["digest"] == DIGEST
    assert len(cli.receipted("a", "train")) == 10
    cli.call("cancel", "a")
