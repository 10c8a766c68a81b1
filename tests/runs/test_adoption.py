"""A new leader counts on the attempts that its workers were running, or had finished, for the old one."""

import pytest

from graphquilt.dataflow.tasks import Output, Result
from graphquilt.runs.records import Receipt, TaskId
from graphquilt.runs.scheduling.backlog import FREED_WITHIN_SECONDS
from graphquilt.runs.scheduling.events import Abort, Audited, Free, Joined, Left, Orphan, Reported
from graphquilt.runs.task_requests import LATE, REQUEST_EXPIRY_SECONDS, TaskSuccess
from tests.runs.bench import Bench, ref, step
from tests.runs.simulation import COST, MemoryBlobs, toy_run

X, Y = TaskId("x", 0), TaskId("y", 0)
CHAIN = step("x", 1), step("y", 1, reads_all=(Output("x", "out"),))


def success(task):
    return TaskSuccess(result=Result(blobs={"out": ref(*task[:2])}), cost=COST)


def joined(worker, running=(), finished=(), version="toy"):
    orphans = [Orphan(number, task, 1) for number, task in enumerate(running, 1)]
    return Joined(worker, 1, version, orphans, [(t, success(t).model_dump_json().encode()) for t in finished])


def receipted(bench):
    return [receipt.task for receipt in bench.all(Receipt)]


def test_a_running_attempt_fills_its_slot_and_is_not_started_again():
    bench = Bench(step("x", 3), workers=[])
    bench.tell(joined("a", running=[X]), joined("b"))
    assert bench.started() == ["x/1/0"]
    bench.tell(Reported(1, success(X)))
    assert (receipted(bench), bench.started()) == ([X], ["x/1/0", "x/2/0"])


def test_an_adopted_attempt_is_started_elsewhere_if_its_worker_dies():
    bench = Bench(step("x", 1), workers=[])
    bench.tell(joined("a", running=[X]), joined("b"))
    bench.tell(Left("a"))
    assert bench.latest("x").worker == "b"


def test_results_that_were_never_committed_get_their_receipts_in_order():
    bench = Bench(*CHAIN, workers=[])
    bench.tell(joined("a", finished=[Y]), joined("b", finished=[X]))
    assert (receipted(bench), bench.started()) == ([X, Y], [])


def test_a_result_waits_for_an_input_that_died_with_its_worker():
    bench = Bench(*CHAIN, workers=[])
    bench.tell(joined("a", finished=[Y]))
    assert not receipted(bench)
    bench.finish(bench.latest("x"))
    assert (receipted(bench), bench.started()) == ([X, Y], ["x/0/0"])


def test_a_remembered_failure_leaves_its_task_due():
    bench = Bench(step("x", 1), workers=[])
    bench.tell(Joined("a", 1, "toy", (), [(X, LATE.model_dump_json().encode())]))
    assert bench.started() == ["x/0/0"]


def test_what_has_a_receipt_gets_no_second_and_its_attempts_are_stopped():
    first = Bench(*CHAIN)
    first.finish(first.latest("x"))
    second = Bench(*CHAIN, workers=[], receipts=first.all(Receipt))
    second.tell(joined("a", finished=[X]), joined("b", running=[X]))
    second.wait(0.5)
    assert (receipted(second), second.all(Abort)) == ([], [Abort(1, "b")])


def test_an_adopted_partition_is_not_called_saved_while_the_old_leaders_requests_are_valid():
    task, bench = TaskId("train", 0), Bench(step("train", 1), workers=[])
    bench.tell(joined("a", finished=[task]))
    bench.wait(REQUEST_EXPIRY_SECONDS)
    assert not receipted(bench)
    bench.wait(1)
    assert receipted(bench) == [task]


def test_nothing_is_adopted_from_a_worker_of_another_code_version():
    bench = Bench(step("x", 1), workers=[])
    bench.tell(joined("a", finished=[X], version="next"), joined("b"))
    assert (receipted(bench), bench.started()) == ([], ["x/0/0"])


def test_another_start_spec_or_code_version_is_other_work():
    run = toy_run(MemoryBlobs(), 1)
    spec = run.spec.model_copy(update={"previous": ref("manifest")})
    changes = {}, {"restarts": 1}, {"spec": spec}, {"code_version": "next"}, {"space": "run-1"}
    assert len({run.model_copy(update=change).work for change in changes}) == len(changes)


@pytest.mark.parametrize(("seconds", "freed"), [(0, ["x", "y"]), (2 * FREED_WITHIN_SECONDS, ["y"])])
def test_only_recent_scratch_is_freed_a_second_time_and_any_is_remade_when_needed(seconds, freed):
    plan = (
        *CHAIN,
        step("z", 1, reads_all=(Output("y", "out"),)),
        step("w", 1, reads_own=(Output("z", "out"),)),
    )
    first = Bench(*plan)
    first.finish(first.latest("x"))
    first.finish(first.latest("y"))
    first.wait(seconds)
    first.finish(first.latest("z"))
    second = Bench(*plan, receipts=first.all(Receipt))
    assert second.all(Free) == [Free([ref(name) for name in freed])]
    second.tell(Audited([ref("z")], [ref("z")]))
    assert second.started()[-1] == "x/0/0"
