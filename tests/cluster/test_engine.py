"""A worker and two coordinators in one process, over real connections, with tasks that the test ends."""

import asyncio
from contextlib import ExitStack, asynccontextmanager

import pytest

from graphquilt.cluster.dask_engine import task_worker
from graphquilt.cluster.dask_engine.engine import dask_engine
from graphquilt.cluster.dask_engine.task_worker import TaskWorker
from graphquilt.errors import UnavailableError
from graphquilt.runs.scheduling.events import Joined, Orphan, Reported
from graphquilt.runs.task_requests import LATE
from tests.runs.bench import Bench, step

FIRST, SECOND = Bench(step("x", 2), workers=[("w", 2)]).out[::2]
OUTCOME = LATE.model_dump_json().encode()


class Pool:
    def __init__(self):
        self.answers = []

    async def ask(self, request, expires):
        self.answers.append(asyncio.get_running_loop().create_future())
        return await self.answers[-1]


async def until(condition):
    while not condition():
        await asyncio.sleep(0.01)


async def roll_call(engine, work):
    heard = []
    async with engine.listening(work, heard.append):
        await until(lambda: heard)
    return heard[0]


@asynccontextmanager
async def after_a_change_of_leader():
    """The old leader started two tasks, and does not know that it was replaced. The first has ended."""
    pool = Pool()
    worker = TaskWorker(pool, "toy", name="w", slots=2)
    async with dask_engine() as old, dask_engine() as new, asyncio.TaskGroup() as group:
        jobs = [worker.serve(old.address), worker.serve(new.address), worker.keep_reporting()]
        jobs = list(map(group.create_task, jobs))
        with ExitStack() as terms:
            terms.enter_context(old.leading(1))
            await roll_call(old, "work")
            old.submit([FIRST, SECOND])
            await until(lambda: len(pool.answers) == 2)
            pool.answers[0].set_result(OUTCOME)
            terms.enter_context(new.leading(2))
            yield old, new, pool
        for job in jobs:
            job.cancel()


def test_a_new_leader_hears_what_is_running_and_what_has_ended_and_the_old_one_is_ignored():
    async def scenario():
        async with after_a_change_of_leader() as (old, new, pool):
            running, finished = (
                [Orphan(SECOND.attempt, SECOND.request.task, 1)],
                [(FIRST.request.task, OUTCOME)],
            )
            assert await roll_call(new, "work") == Joined("w", 2, "toy", running, finished)
            old.submit([FIRST])
            old.abort(SECOND.attempt, "w")
            old.dismiss()
            assert await roll_call(new, "work") == Joined("w", 2, "toy", running, finished)
            assert len(pool.answers) == 2

    asyncio.run(scenario())


def test_attempts_at_other_work_are_killed_and_never_offered():
    async def scenario():
        async with after_a_change_of_leader() as (_, new, pool):
            assert await roll_call(new, "replanned work") == Joined("w", 2, "toy", [], [])
            await until(pool.answers[1].cancelled)

    asyncio.run(scenario())


def test_a_queued_task_waits_for_a_slot_and_every_outcome_arrives():
    async def scenario():
        async with after_a_change_of_leader() as (_, new, pool):
            heard = []
            async with new.listening("work", heard.append):
                await until(lambda: heard)
                new.submit([FIRST._replace(attempt=number) for number in (1, 2, 3)])
                for started in (3, 4, 5):
                    await until(lambda started=started: len(pool.answers) >= started)
                    assert len(pool.answers) == started
                    pool.answers[-1].set_result(OUTCOME)
                await until(
                    lambda: [event.attempt for event in heard if isinstance(event, Reported)] == [1, 2, 3]
                )

    asyncio.run(scenario())


def test_a_worker_that_has_long_had_no_leader_stops_its_tasks(monkeypatch):
    async def scenario():
        async with after_a_change_of_leader() as (old, new, pool):
            old.close()
            new.close()
            await until(pool.answers[1].cancelled)

    monkeypatch.setattr(task_worker, "LEADERLESS_SECONDS", 0)
    asyncio.run(scenario())


def test_a_call_is_answered_or_killed_or_ends_with_its_worker(monkeypatch):
    monkeypatch.setattr("graphquilt.cluster.dask_engine.task_worker.CALL_GRACE_SECONDS", 0)

    async def scenario():
        async with after_a_change_of_leader() as (_, new, pool):
            answered, unwanted, cut_off = (asyncio.create_task(new.call("w", b"")) for _ in range(3))
            await until(lambda: len(pool.answers) == 5)
            pool.answers[2].set_result(b"yes")
            assert await answered == b"yes"
            unwanted.cancel()
            await until(pool.answers[3].cancelled)
            new.evict("w")
            with pytest.raises(UnavailableError):
                await cut_off
            await until(pool.answers[4].cancelled)

    asyncio.run(scenario())


def test_a_call_whose_caller_has_gone_is_given_time_to_clean_up(monkeypatch):
    monkeypatch.setattr("graphquilt.cluster.dask_engine.task_worker.CALL_GRACE_SECONDS", 3600)

    async def scenario():
        async with after_a_change_of_leader() as (_, new, pool):
            unwanted = asyncio.create_task(new.call("w", b""))
            await until(lambda: len(pool.answers) == 3)
            unwanted.cancel()
            later = asyncio.create_task(new.call("w", b""))
            await until(lambda: len(pool.answers) == 4)
            pool.answers[3].set_result(b"")
            await later
            assert not pool.answers[2].cancelled()

    asyncio.run(scenario())


def test_a_leader_that_was_replaced_has_its_calls_refused():
    async def scenario():
        async with after_a_change_of_leader() as (old, new, pool):
            await roll_call(new, "work")
            with pytest.raises(UnavailableError, match="obeys another"):
                await old.call("w", b"")
            assert len(pool.answers) == 2

    asyncio.run(scenario())


def test_a_worker_may_leave_between_the_decision_to_abort_or_evict_and_the_deed():
    async def scenario():
        async with after_a_change_of_leader() as (_, new, _):
            new.close()
            await until(lambda: not new.workers)
            new.abort(SECOND.attempt, "w")
            new.evict("w")

    asyncio.run(scenario())
