"""Sees tasks through on an engine, until each has succeeded once.

A task is sent to its *home*, which is the machine that has its blobs. One whose home cannot take it goes to
whichever machine runs short of work. Our tasks are pure, and a machine may be at fault. So a task that fails
is tried on another machine, and one that is slow is *raced*: an idle machine is given a duplicate, and the
first result counts, unless the other contradicts it. `blame` says when to ask a second machine.
"""

import math
from collections.abc import Callable, Collection
from functools import partial
from typing import Final

from graphquilt.driver import blame
from graphquilt.driver.blame import MOST_FROM_ONE_MACHINE, Opinion, Opinions, Trouble
from graphquilt.driver.board import Assignment, Attempt, Board
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.health import Health
from graphquilt.driver.loop import TICK_SECONDS, Loop
from graphquilt.driver.machines import Machines
from graphquilt.driver.racing import LONG_TASK_MINUTES, LOSER_SECONDS, Racer
from graphquilt.driver.requests import Outcome, StepRequest, TaskFailure, TaskSuccess, read_outcome
from graphquilt.engines import Report
from graphquilt.errors import GraphquiltError
from graphquilt.runs.records import HistoryEntry, TaskId

LATE_SECONDS: Final = 20.0
"""The loser may go on for this long, and for as long again as the winner took. Then it is taken for hung."""
ASSIGNMENTS_PER_SECOND: Final = 20_000
"""How many are looked at. So the looks are further apart in a large fleet."""
LONGEST_TICK_SECONDS: Final = 10.0
"""Of a longer gap between two looks, no more counts against a task. Its machine may have been paused too."""


class Dispatcher:
    """If a task cannot be done, the error is raised by `advance`, or by a turn of the loop."""

    def __init__(
        self, fleet: Fleet, loop: Loop, health: Health, on_outcome: Callable[[TaskId, str, Outcome], None]
    ) -> None:
        """`on_outcome` is told the machine too. It hears of one success for each assignment."""
        self._fleet = fleet
        self._loop = loop
        self._health = health
        self._on_outcome = on_outcome
        self.history: list[HistoryEntry] = []
        """What has happened, by the loop's clock."""
        self.machines = Machines(fleet, health)
        self._board = Board(fleet, loop, self.machines)
        self._racer = Racer(self._board, loop, health, self.history)
        self.assignments = self._board.assignments
        self._urgent: list[Assignment] = []
        """Those that will not wait for room."""
        self.disputed: set[TaskId] = set()
        """The tasks that have given several results, maybe to an earlier driver, and are not settled."""
        self.contradicted: list[TaskId] = []
        """Those of them that were done when the other result came. The caller must start them again."""
        self._tick_due = -math.inf
        self._ticked = loop.now()
        self._answered_at = -math.inf

    def start(self, assignment: Assignment) -> None:
        """Begin a task that is not under way. Call `submit` afterwards."""
        self._board.enter(assignment, "unplaced")
        if assignment.home in self.machines.usable:
            self._board.send(assignment, assignment.home)
        elif assignment.is_urgent:
            self._urgent.append(assignment)

    def withdraw(self, task: TaskId) -> None:
        assignment = self.assignments[task]
        self._board.enter(assignment, "withdrawn")
        if task not in self.disputed:
            self._board.opinions.pop(task, None)
        for attempt in assignment.attempts.copy():
            self._board.cancel(attempt)

    def call_off(self, task: TaskId) -> None:
        """The task need not be done after all, so its troubles no longer hold anything up."""
        if task in self.assignments:
            self.withdraw(task)
        self._board.troubles.pop(task, None)

    def advance(self) -> None:
        """Look at the machines, retry and race. Call `submit` afterwards."""
        if (now := self._loop.now()) < self._tick_due:
            return
        self._tick_due = now + TICK_SECONDS / 2 + len(self.assignments) / ASSIGNMENTS_PER_SECOND
        for machine in self.machines.look(now):
            self._on_gone(machine, now)
        if stores := self._health.speeds.review(now):
            probe = partial(self._fleet.blobs.probe, stores, without=self._health.silent_stores)
            self._loop.later(
                probe, lambda found: self._health.speeds.note_probe(stores, found, self._loop.now())
            )
        self.machines.choose_usable(now)
        passed = min(now - self._ticked, LONGEST_TICK_SECONDS)
        self._ticked = now
        for attempt in list(self._board.attempts.values()):
            self._look_at(attempt, now, passed)
        if self.machines.usable:
            for assignment in [
                each for each in self._board.unplaced.values() if each.home in self.machines.usable
            ]:
                self._board.send(assignment, assignment.home)
            self._start_retries(now)
            self._place()
            self._racer.use_idle_machines(now)

    def submit(self) -> None:
        self._place()
        calls = self._board.take_unsent()
        self._fleet.engine.submit(calls, lambda report: self._loop.post(partial(self._receive, report)))

    def close(self) -> None:
        for call in reversed(self._board.attempts):
            self._fleet.engine.cancel(call)

    # What is holding things up

    @property
    def is_troubled(self) -> bool:
        return any(trouble.waiting_for for trouble in self._board.troubles.values())

    @property
    def is_working(self) -> bool:
        """Whether some task is running that has not failed before."""
        return any(
            a.has_started and a.assignment.task not in self._board.troubles
            for a in self._board.attempts.values()
        )

    @property
    def is_up_to_the_machines(self) -> bool:
        """Whether they take our calls, so that any delay is theirs and another driver would meet it too."""
        if not self.machines.fit:
            return self.machines.has_reached_any
        return (
            self._loop.now() - self._answered_at < 2 * blame.LONGEST_RETRY_SECONDS
            or any(attempt.has_started for attempt in self._board.attempts.values())
            or any(
                task in self._board.troubles and self._board.troubles[task].errors
                for task in self._board.waiting
            )
            or any(task in self._board.opinions for task in self._board.waiting)
        )

    @property
    def may_be_contradicted(self) -> bool:
        """Whether a result that was believed is in doubt, or the loser of its race is still running."""
        return bool(self.contradicted) or any(each.is_loser for each in self._board.attempts.values())

    def obstacle(self) -> str | None:
        if not self.machines.fit:
            return self.machines.why_none_is_fit()
        for task, trouble in self._board.troubles.items():
            if task not in self.assignments:
                continue  # It was withdrawn, and its inputs are being made again.
            attempts = self.assignments[task].attempts
            has_recovered = any(
                self._board.seconds_running(each) > trouble.recovered_after for each in attempts
            )
            if trouble.waiting_for and not has_recovered:
                return trouble.waiting_for
        return None

    @property
    def oldest_seconds(self) -> float:
        """For how long the earliest attempt that has started has been running."""
        return next(
            (self._board.seconds_running(a) for a in self._board.attempts.values() if a.has_started), 0
        )

    def long_task(self) -> str | None:
        oldest = next(iter(self._board.attempts.values()), None)
        if oldest and (minutes := self._board.seconds_running(oldest) // 60) >= LONG_TASK_MINUTES:
            task = oldest.assignment.task
            return f"waiting for task {task}, which has run for {minutes:.0f} minutes on {oldest.machine}"
        return None

    # What happens to attempts

    def _on_gone(self, machine: str, now: float) -> None:
        self.history.append(HistoryEntry(now, "worker lost", machine))
        interrupted = []
        for attempt in [attempt for attempt in self._board.attempts.values() if attempt.machine == machine]:
            self._give_up(attempt)
            if attempt.has_started and not (attempt.is_loser or self.machines.is_leaving(machine)):
                interrupted.append(attempt.assignment.task)
        if interrupted:
            self.machines.strike(machine, None, f"it went down during task {interrupted[0]}", now)
        for task in interrupted:
            trouble = self._note_trouble(task, machine, now)
            trouble.machines_gone += 1
            is_confirmed = self.machines.confirm(trouble.machines, now, since=trouble.since)
            if trouble.machines_gone >= blame.MAX_MACHINES_GONE and is_confirmed:
                raise GraphquiltError(f"{trouble.machines_gone} workers died while they ran task {task}")

    def _receive(self, report: Report) -> None:
        if (attempt := self._board.attempts.get(report.call)) is None:
            return
        now = self._loop.now()
        if report.kind == "started":
            attempt.since = now
            attempt.slot_since = min(attempt.slot_since, now)
            attempt.has_started = True
            self.history.append(HistoryEntry(now, "started", attempt.machine, attempt.assignment.task))
            return
        if report.kind != "dropped":
            self._answered_at = now
        self._board.forget(attempt)
        outcome = read_outcome(report)
        if isinstance(outcome, TaskSuccess):
            self._on_success(attempt, outcome, now)
        elif attempt.is_loser:
            self._retry_if_no_attempt_is_left(attempt.assignment, pause=0)
        else:
            self._on_failure(attempt, outcome, now, has_run=report.kind != "dropped")
            self._on_outcome(attempt.assignment.task, attempt.machine, outcome)

    def _on_success(self, attempt: Attempt, success: TaskSuccess, now: float) -> None:
        assignment = attempt.assignment
        task = assignment.task
        if self._racer.note_pace(attempt, success, now):
            self.machines.choose_usable(now)
        if attempt.machine not in self._health.doubted and not attempt.is_late:
            self._health.clear(attempt.machine, task.step)
        self.machines.note_success(attempt.machine, attempt.since)
        opinion = Opinion(attempt.machine, success)
        # A chore's result tells what it found, and need not be the same twice.
        is_pure = isinstance(assignment.request, StepRequest)
        if assignment.state == "done":
            if is_pure:
                self._compare_late(assignment, opinion, now)
            return
        recorded = [assignment.recorded] if assignment.recorded else []
        opinions = self._board.opinions.setdefault(task, Opinions(since=now, given=recorded))
        opinions.add(opinion)
        opinions.is_disputed |= task in self.disputed
        if opinions.is_disputed:
            self.disputed.add(task)
        assignment.winner_began = attempt.since
        settled = opinions.confirmed() if is_pure else opinion
        is_won = settled or opinions.unquestioned(self._health.doubted)
        for other in assignment.attempts:
            may_answer = other.has_started and not self._health.has_just_stalled(other.machine)
            limit = now + LATE_SECONDS + (now - attempt.since)
            late_at = (limit if assignment.is_final else now + LOSER_SECONDS) if may_answer else now
            if settled or assignment.is_final or not other.has_started:
                limit = late_at
            other.cancel_at = min(other.cancel_at, limit) if is_won else math.inf
            other.late_at = min(other.late_at, late_at) if is_won else math.inf
            other.is_late &= other.is_loser
        if settled:
            self._believe(assignment, settled)
            return
        for queued in [other for other in assignment.attempts if is_won and not other.has_started]:
            self._board.cancel(queued)
        self._retry_if_no_attempt_is_left(assignment, pause=0)

    def _compare_late(self, assignment: Assignment, opinion: Opinion, now: float) -> None:
        task, believed, heard = assignment.task, assignment.believed, assignment.heard
        assert believed and heard
        heard.add(opinion)
        if opinion.success.result == believed.success.result:
            return
        if (majority := heard.confirmed()) and majority.success.result == believed.success.result:
            self._health.doubt(opinion.machine, f"task {task}: it gave a wrong result", now)
            return
        self._board.opinions.setdefault(task, Opinions(since=now, given=[believed])).add(opinion)
        self.disputed.add(task)
        self.contradicted.append(task)

    def _believe(self, assignment: Assignment, opinion: Opinion) -> None:
        task = assignment.task
        assignment.believed = opinion
        assignment.heard = self._board.opinions.pop(task)
        for machine, success in assignment.heard.given:
            if success.result != opinion.success.result:
                self._health.doubt(machine, f"task {task}: it gave a wrong result", self._loop.now())
            else:
                self._health.clear(machine, task.step)
        self._board.troubles.pop(task, None)
        self.disputed.discard(task)
        self._board.enter(assignment, "done")
        self._on_outcome(task, opinion.machine, opinion.success)

    def _seek_opinion(self, assignment: Assignment, opinions: Opinions, now: float) -> None:
        """Ask a machine that has not answered yet, or else one that has. Failing that, decide."""
        task = assignment.task
        machines = self.machines
        heard = opinions.machines
        trouble = self._board.troubles.get(task, Trouble(since=now))
        fallback = opinions.last_resort(self._health.machines)
        # A machine that cannot reach storage is waited for, unless the task can be settled without it.
        can_go_on = fallback and now - trouble.since >= blame.SECOND_MACHINE_SECONDS
        asked = {*heard, *(trouble.machines if can_go_on else trouble.errors)}
        unasked = [name for name in machines.fit if name not in asked]
        again = [name for name in machines.fit if 0 < heard[name] < MOST_FROM_ONE_MACHINE]
        if unasked and len(heard) < blame.MACHINES_TO_TRY:
            sound = [name for name in unasked if name not in self._health.doubted and name in machines.usable]
            self._board.send(
                assignment, machines.next_in_turn(sound or unasked, trouble.machines), is_urgent=True
            )
        elif not opinions.are_unanimous and (again := [name for name in again if name not in trouble.errors]):
            self._board.send(assignment, min(again, key=heard.__getitem__), is_urgent=True)
        elif not machines.confirm(asked, now, since=opinions.since):
            return  # Another machine may yet turn up.
        elif fallback:
            self._believe(assignment, fallback)
        elif len(heard) >= self._health.machines or now - opinions.since >= blame.SECOND_MACHINE_SECONDS:
            advice = "Repeat the command to resume, with more workers if you can"
            raise GraphquiltError(f"task {task}: {opinions.describe()}. {advice}")

    def _on_failure(self, attempt: Attempt, failure: TaskFailure, now: float, *, has_run: bool) -> None:
        task = attempt.assignment.task
        machine = attempt.machine
        self.history.append(HistoryEntry(now, "failed", machine, task))
        trouble = self._note_trouble(task, machine, now)
        trouble.add(task, machine, failure, seconds=now - attempt.since)
        self._retry_if_no_attempt_is_left(attempt.assignment, pause=trouble.pause)
        reason = f"task {task}: {failure.message}"
        if failure.is_outage:
            if has_run:
                self.machines.note_failure(attempt.since, now)
                # A machine that cannot reach storage is at fault only if others have reached it meanwhile.
                if self.machines.is_cut_off_alone(machine):
                    self.machines.strike(machine, task.step, reason, now)
                self.machines.note_outage(machine, attempt.since)
            return
        self.machines.strike(machine, task.step, reason, now)
        if attempt.assignment.state == "under way" or task in self._board.opinions:
            return  # Another attempt may yet succeed, or has.
        if not self.machines.confirm(self._heard(trouble, now), now, since=trouble.since):
            return
        if error := trouble.verdict(task, name_machines=self._health.machines > 1):
            # The task is at fault, so no machine should keep a strike for failing at this step.
            for other in list(self._health.strikes):
                self._health.clear(other, task.step)
            raise error

    def _heard(self, trouble: Trouble, now: float) -> Collection[str]:
        """If most machines have found bad input, one that cannot reach storage is not awaited for long."""
        reports = sum(error.kind in ("changed file", "bad input") for error in trouble.errors.values())
        is_most = reports >= 2 and 2 * reports > len(self.machines.fit)
        has_waited = now - trouble.since >= blame.SECOND_MACHINE_SECONDS
        return trouble.machines if is_most and has_waited else trouble.errors

    def _note_trouble(self, task: TaskId, machine: str, now: float) -> Trouble:
        trouble = self._board.troubles.setdefault(task, Trouble(since=now))
        trouble.machines[machine] = now
        return trouble

    # Retries

    def _look_at(self, attempt: Attempt, now: float, passed: float) -> None:
        task = attempt.assignment.task
        if attempt.is_loser and attempt.machine in (*self._health.quiet, *self._health.speeds.resting(now)):
            attempt.cancel_at = now  # Its result is not worth the wait.
        if attempt.late_at <= now and not attempt.is_late:
            attempt.is_late = True
            self._retry_if_no_attempt_is_left(attempt.assignment, pause=0)
            if attempt.has_started and attempt.since < attempt.assignment.winner_began:
                reason = f"task {task} did not end, though a later attempt elsewhere did"
                self.machines.strike(attempt.machine, None, reason, now)
        if attempt.cancel_at <= now:
            self._give_up(attempt)
        elif not attempt.has_started:
            if attempt.machine not in self.machines.usable and task not in self._board.troubles:
                self._give_up(attempt)  # Its machine has begun to rest.
        else:
            self.machines.note_running(attempt.machine, attempt.since, now)
            attempt.watched_seconds += min(passed, now - attempt.since)
            if attempt.watched_seconds >= 60 * LONG_TASK_MINUTES and not attempt.is_loser:
                self._racer.end_if_endless(attempt.assignment)

    def _start_retries(self, now: float) -> None:
        for task, assignment in list(self._board.waiting.items()):
            if assignment.retry_at > now:
                continue
            if opinions := self._board.opinions.get(task):
                self._seek_opinion(assignment, opinions, now)
            elif machine := self._place_retry(assignment, now):
                self._board.send(assignment, machine, is_urgent=task in self._board.troubles)

    def _place_retry(self, assignment: Assignment, now: float) -> str | None:
        """A faulty machine is always idle, so it is worth queueing behind a healthy one."""
        hosts = [name for name in assignment.hosts if name in self.machines.usable]
        if trouble := self._board.troubles.get(assignment.task):
            heard = self._heard(trouble, now)
            without_error = [name for name in self.machines.fit if name not in heard]
            without_strikes = [name for name in without_error if name not in self._health.strikes]
            untried = [name for name in without_strikes if name not in trouble.machines]
            # After an outage it may have failed everywhere, and then each machine gets its turn again.
            for candidates in ([name for name in hosts if name in untried], untried, without_error):
                if machine := self.machines.next_in_turn(candidates, trouble.machines):
                    return machine
            # The last try is kept until it can be decisive, which gives a second machine time to turn up.
            if trouble.is_last_try and not self.machines.confirm(heard, now, since=trouble.since):
                return None
            return self.machines.next_in_turn(self.machines.usable, trouble.machines)
        return self.machines.next_in_turn(hosts, {}) or next(self.machines.least_busy())

    def _retry_if_no_attempt_is_left(self, assignment: Assignment, *, pause: float) -> None:
        if assignment.state != "under way" or not all(each.is_late for each in assignment.attempts):
            return
        opinions = self._board.opinions.get(assignment.task)
        if opinions and (opinion := opinions.unquestioned(self._health.doubted)):
            self._believe(assignment, opinion)
        else:
            self._board.enter(assignment, "waiting")
            assignment.retry_at = self._loop.now() + pause

    def _place(self) -> None:
        """Give the unplaced tasks to the machines that have room, and the urgent ones in any case."""
        if not (self._board.unplaced and self.machines.usable):
            return
        urgent = [each for each in reversed(self._urgent) if each.state == "unplaced"]
        self._urgent = []
        for machine in self.machines.least_busy():
            if not (urgent or (self._board.unplaced and self.machines.fullness(machine) < 1)):
                return
            self._board.send(urgent.pop() if urgent else next(iter(self._board.unplaced.values())), machine)

    def _give_up(self, attempt: Attempt) -> None:
        """Cancel an attempt because of its machine. The task is not at fault, so its retry need not wait."""
        self._board.cancel(attempt)
        self._retry_if_no_attempt_is_left(attempt.assignment, pause=0)
