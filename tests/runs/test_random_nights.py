"""A scheduler's commands in any order, with the coordinator's part scripted."""

import random

import pytest

from graphquilt.driver.recorder import End
from graphquilt.errors import UsageError
from graphquilt.runs.dates import DAY, HOUR, moment
from tests.runs.nights import FULL, HALF, ending, on
from tests.runs.test_dates import dated_log, submit


class Scheduler:
    def __init__(self, nights, seed):
        self.nights, self.ledger, self.random = nights, nights.ledger, random.Random(seed)
        self.log = dated_log(nights.folder, list(range(200)))
        self.today = 20
        self.knows = {}
        """For each complete run, the latest time that it or any of its forebears has read."""

    def submit(self, date, **request):
        run_id = f"run-{len(self.ledger.submitted())}-{self.random.getrandbits(30)}"
        return submit(self.nights, run_id, self.log, date=date, window=14 * DAY, **request)

    def finish(self, run, census=FULL):
        before = self.ledger.current()
        run = self.nights.writer(run).continue_current()
        state = self.nights.complete(run, ending(census, (run.date.end - 1) / DAY))
        run = self.ledger.run(run.id)
        assert self.knows.get(run.builds_on, 0) <= run.date.end, "it has learned of its future"
        self.knows[run.id] = run.date.end
        if run.terms.backfill:
            assert (run.exit_code, run.is_deliverable, self.ledger.current()) == (0, True, before)
        elif before and state == "published":
            assert run.date.end + HOUR >= before.date.end, "readers have gone back in time"
        return state

    def night(self):
        self.today += self.random.choice([2, 2, 5])  # Tomorrow may have been rolled back already.
        current = self.ledger.current()
        run = self.submit(on(self.today))
        assert self.finish(run) == "published"
        assert self.ledger.run(run.id).builds_on == (current and current.id)

    def refresh(self):
        hour = (self.today + 1) * DAY + self.random.randrange(24) * HOUR
        self.finish(self.submit(moment(hour), incremental=True))

    def wreck(self):
        if self.ledger.current().census.nodes == FULL.nodes:
            assert self.finish(self.submit(on(self.today + 1)), HALF) == "held"

    def old_days(self):
        days = [self.today - self.random.randrange(-1, 9) for _ in range(self.random.randint(1, 3))]
        for run in [self.submit(on(day), backfill=self.random.random() < 0.7) for day in days]:
            self.finish(run)

    def kill(self):
        run = self.submit(on(self.today - self.random.randrange(-1, 3)))
        if self.random.random() < 0.5:
            self.nights.report(run, "census", ending(FULL, (run.date.end - 1) / DAY).model_dump())
        self.nights.writer(run).conclude(End("failed", "interrupted", 1))

    def resume(self):
        if kept := [run.id for run in self.ledger.runs() if run.state == "failed"]:
            backfill = self.random.random() < 0.5
            self.finish(submit(self.nights, self.random.choice(kept), self.log, backfill=backfill))

    def promote(self):
        if held := [
            run for run in self.ledger.runs() if run.state == "held" and run.census.nodes == FULL.nodes
        ]:
            self.ledger.promote(self.random.choice(held).id)

    def roll_back(self):
        try:
            self.ledger.roll_back()
        except UsageError as error:
            assert "no run that was current" in str(error)

    def clean_up(self):
        self.nights.clean_up(keep=self.random.randint(1, 3))


@pytest.mark.parametrize("seed", range(10))
def test_no_run_knows_its_future_and_the_next_sound_night_is_always_published(nights, seed):
    scheduler = Scheduler(nights, seed)
    scheduler.night()
    moves = ["night", "refresh", "wreck", "old_days", "kill", "resume", "promote", "roll_back", "clean_up"]
    for move in scheduler.random.choices(moves, k=60):
        print(move, scheduler.today)
        getattr(scheduler, move)()
