"""The processes in which one machine's tasks run."""

from contextlib import closing

from graphquilt import children
from graphquilt.driver.requests import read_outcome
from graphquilt.engines.task_processes import TaskProcesses, Workplace
from tests.driver.bench import Bench, step


def test_a_task_is_not_blamed_while_no_machine_can_start_a_process(tmp_path, monkeypatch):
    monkeypatch.setattr(children, "PYTHON", ["false"])
    with closing(TaskProcesses(Workplace(name="a", home=str(tmp_path)))) as processes:
        outcome = read_outcome(processes.perform(0, "{}"))

    bench = Bench(step("x", 1))
    for _ in range(20):
        for start in bench.running():
            bench.engine.answer(start, outcome)
        bench.settle()
        assert bench.end is None
        bench.wait(2)
    assert "no process could be started" in bench.schedule.waiting_for
    while not bench.running():
        bench.wait(1)
    bench.finish(bench.latest("x"))
    assert len(bench.receipts) == 1
