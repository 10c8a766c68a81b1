"""Sees tasks through on an engine, until each has succeeded once.

A task is sent to its *home*, which is the machine that has its blobs. One whose home cannot take it goes to
whichever machine runs short of work. Our tasks are pure, and a machine may be at fault. So a task that fails
is tried on another machine, and one that is slow is *raced*: an idle machine is given a duplicate, and the
first result counts, unless the other soon contradicts it. `opinions` says when to ask a second machine.

An assignment is in one of these states, and only `Dispatcher._enter` changes it:

new         it has not been started yet
unplaced    it waits for its home, or for room on any other machine
under way   it has attempts, which are queued or running
waiting     its last attempt failed, was given up or needs a second opinion. It is tried again at `retry_at`
done        a result is believed, and any other attempts are the losers of a race
withdrawn   the caller has taken it back
"""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field
from functools import partial
from typing import Final, Literal, TypeAlias

from pydantic_core import to_json

from graphquilt.driver import blame
from graphquilt.driver.blame import Trouble
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.health import Health, Timing
from graphquilt.driver.loop import TICK_SECONDS, Loop
from graphquilt.driver.machines import CALLS_PER_SLOT, Machines
from graphquilt.driver.opinions import MOST_FROM_ONE_MACHINE, Opinion, Opinions
from graphquilt.driver.requests import Outcome, Request, StepRequest, TaskFailure, TaskSuccess, read_outcome
from graphquilt.engines import Call, Report
from graphquilt.errors import GraphquiltError
from graphquilt.runs.records import HistoryEntry, TaskId

RACE_RATIO: Final = 2.0
RACE_QUANTILE: Final = 0.9
"""A task is raced once it has run for twice this quantile of its step. Many sound ones take two medians."""
RACE_AT_LEAST_SECONDS: Final = 1.0
RACE_BLIND_SECONDS: Final = 30.0
"""When to race a task whose step has too few finished tasks to tell by."""
RACE_BLIND_SHARE: Final = 0.02
"""The share of such a step that may be raced at once. It is small, as its tasks may all simply be long."""
RACE_BLIND_AT_LEAST: Final = 4
THIRD_ATTEMPT_SECONDS: Final = 60.0
"""How long a second attempt must run before it is raced too. There is never a fourth attempt."""
MOVE_SECONDS: Final = 0.5
"""A call that is still queued when another machine has been idle for this long is moved there."""
FIRST_STUCK_SECONDS: Final = 2.0
"""A call that has been queued for this long behind someone else's work is moved too."""
LOSER_SECONDS: Final = 5.0
"""How long the loser of a race may go on. The first result waits for it, so that the two can be compared.

A duplicate that the original has beaten is far behind it, and gets only a tick.
"""
LONG_TASK_MINUTES: Final = 60
"""`status` names a task that has run for this long. No task is taken to be in an endless loop any sooner."""
ENDLESS_RATIO: Final = 50
"""A task is taken to loop once it has run for this many times the longest that its step has finished."""
ENDLESS_SECONDS: Final = 24 * 3600.0
"""No task is thought to need longer than this."""
ASSIGNMENTS_PER_SECOND: Final = 20_000
"""How many are looked at. So the looks are further apart in a large fleet."""
_CANDIDATES: Final = 16
"""A duplicate goes to the best of so many idle machines."""
LONGEST_TICK_SECONDS: Final = 10.0
"""Of a longer gap between two looks, no more counts against a task. Its machine may have been paused too."""

AssignmentState: TypeAlias = Literal["new", "unplaced", "under way", "waiting", "done", "withdrawn"]

_call_ids = itertools.count()


@dataclass
class Assignment:
    """A task to see through."""

    task: TaskId
    request: Request
    """What it has in common with other tasks, which share this object."""
    particulars: Mapping[str, object]
    """The other fields of its request."""
    step_size: int
    """How many tasks its step has."""
    home: str = ""
    is_urgent: bool = False
    longest_seconds: float = math.inf
    """The most that it could need, as far as can be told before the tasks of its step have finished."""
    recorded: Opinion | None = None
    """The result that its receipt has, if it runs only to put lost blobs back."""
    state: AssignmentState = "new"
    attempts: list["_Attempt"] = field(default_factory=list)
    retry_at: float = math.inf
    """While it is waiting, when it may be tried again."""
    winner_began: float = -math.inf
    """Once an attempt has succeeded, when that began."""
    moves: int = 0
    """How often it was moved. Each move doubles the next wait, since all may be busy with others' work."""
    moved_from: dict[str, float] = field(default_factory=dict)


@dataclass(eq=False)
class _Attempt:
    """One try at a task, which is one call to the engine."""

    call: int
    assignment: Assignment
    machine: str
    """Where it was sent, or once it has started, where it runs."""
    since: float
    """When it was sent, or once it has started, when that was."""
    slot_since: float
    """When its machine had a slot for it. A slow machine is slow to begin a call and to report it, too."""
    has_started: bool = False
    watched_seconds: float = 0
    """For how long we have seen it run."""
    cancel_at: float = math.inf
    """If it has lost a race, when to stop it."""

    @property
    def is_loser(self) -> bool:
        return self.cancel_at < math.inf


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
        self.assignments: dict[TaskId, Assignment] = {}
        """Those that have been started, and are neither done nor withdrawn."""
        self._unplaced: dict[TaskId, Assignment] = {}
        self._urgent: list[Assignment] = []
        """Those that will not wait for room."""
        self._waiting: dict[TaskId, Assignment] = {}
        """Those that are waiting, in the order in which they began to."""
        self._attempts: dict[int, _Attempt] = {}
        self._unsent: list[Call] = []
        self._heads: dict[tuple[int, int], tuple[Request, str]] = {}
        """The heads of those calls, by the identity of the common request and the number of threads."""
        self._troubles: dict[TaskId, Trouble] = {}
        """These are kept by task, because a task that is withdrawn and started again keeps its troubles."""
        self._opinions: dict[TaskId, Opinions] = {}
        self.disputed: set[TaskId] = set()
        """The tasks that have given several results, maybe to an earlier driver, and are not settled."""
        self._seconds: defaultdict[str, list[float]] = defaultdict(list)
        """How long each step's tasks took, shortest first."""
        self._slot_seconds: defaultdict[str, list[float]] = defaultdict(list)
        """Likewise, for how long they had a slot and did not wait for storage."""
        self._idle_since = math.inf
        self._tick_due = -math.inf
        self._ticked = loop.now()
        self._answered_at = -math.inf

    def start(self, assignment: Assignment) -> None:
        """Begin a task that is not under way. Call `submit` afterwards."""
        self._enter(assignment, "unplaced")
        if assignment.home in self.machines.usable:
            self._send(assignment, assignment.home)
        elif assignment.is_urgent:
            self._urgent.append(assignment)

    def withdraw(self, task: TaskId) -> None:
        assignment = self.assignments[task]
        self._enter(assignment, "withdrawn")
        if task not in self.disputed:
            self._opinions.pop(task, None)
        for attempt in assignment.attempts.copy():
            self._cancel(attempt)

    def call_off(self, task: TaskId) -> None:
        """The task need not be done after all, so its troubles no longer hold anything up."""
        if task in self.assignments:
            self.withdraw(task)
        self._troubles.pop(task, None)

    def advance(self) -> None:
        """Look at the machines, retry and race. Call `submit` afterwards."""
        if (now := self._loop.now()) < self._tick_due:
            return
        self._tick_due = now + TICK_SECONDS / 2 + len(self.assignments) / ASSIGNMENTS_PER_SECOND
        for machine in self.machines.look(now):
            self._on_gone(machine, now)
        self.machines.choose_usable(now)
        passed = min(now - self._ticked, LONGEST_TICK_SECONDS)
        self._ticked = now
        for attempt in list(self._attempts.values()):
            self._look_at(attempt, now, passed)
        if self.machines.usable:
            for assignment in [each for each in self._unplaced.values() if each.home in self.machines.usable]:
                self._send(assignment, assignment.home)
            self._start_retries(now)
            self._place()
            self._use_idle_machines(now)

    def submit(self) -> None:
        self._place()
        calls = [call for call in self._unsent if call.id in self._attempts]
        self._unsent = []
        self._heads = {}
        self._fleet.engine.submit(calls, lambda report: self._loop.post(partial(self._receive, report)))

    def close(self) -> None:
        for call in reversed(self._attempts):
            self._fleet.engine.cancel(call)

    # What is holding things up

    @property
    def is_troubled(self) -> bool:
        return any(trouble.waiting_for for trouble in self._troubles.values())

    @property
    def is_working(self) -> bool:
        """Whether some task is running that has not failed before."""
        return any(a.has_started and a.assignment.task not in self._troubles for a in self._attempts.values())

    @property
    def is_up_to_the_machines(self) -> bool:
        """Whether they take our calls, so that any delay is theirs and another driver would meet it too."""
        if not self.machines.fit:
            return self.machines.has_reached_any
        return (
            self._loop.now() - self._answered_at < 2 * blame.LONGEST_RETRY_SECONDS
            or any(attempt.has_started for attempt in self._attempts.values())
            or any(task in self._troubles and self._troubles[task].errors for task in self._waiting)
            or any(task in self._opinions for task in self._waiting)
        )

    def obstacle(self) -> str | None:
        if not self.machines.fit:
            return self.machines.why_none_is_fit()
        for task, trouble in self._troubles.items():
            if task not in self.assignments:
                continue  # It was withdrawn, and its inputs are being made again.
            attempts = self.assignments[task].attempts
            has_recovered = any(self._seconds_running(each) > trouble.recovered_after for each in attempts)
            if trouble.waiting_for and not has_recovered:
                return trouble.waiting_for
        return None

    @property
    def oldest_seconds(self) -> float:
        """For how long the earliest attempt that has started has been running."""
        return next((self._seconds_running(a) for a in self._attempts.values() if a.has_started), 0)

    def long_task(self) -> str | None:
        oldest = next(iter(self._attempts.values()), None)
        if oldest and (minutes := self._seconds_running(oldest) // 60) >= LONG_TASK_MINUTES:
            task = oldest.assignment.task
            return f"waiting for task {task}, which has run for {minutes:.0f} minutes on {oldest.machine}"
        return None

    # What happens to attempts

    def _on_gone(self, machine: str, now: float) -> None:
        self.history.append(HistoryEntry(now, "worker lost", machine))
        interrupted = []
        for attempt in [attempt for attempt in self._attempts.values() if attempt.machine == machine]:
            self._give_up(attempt)
            if attempt.has_started and not attempt.is_loser:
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
        if (attempt := self._attempts.get(report.call)) is None:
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
        self._forget(attempt)
        outcome = read_outcome(report)
        if isinstance(outcome, TaskSuccess):
            self._on_success(attempt, outcome, now)
        elif attempt.is_loser:
            self._retry_if_no_attempt_is_left(attempt.assignment, pause=0)
        else:
            self._on_failure(attempt, outcome, now, has_run=report.kind != "dropped")
            self._on_outcome(attempt.assignment.task, attempt.machine, outcome)

    def _on_success(self, attempt: _Attempt, success: TaskSuccess, now: float) -> None:
        assignment = attempt.assignment
        task = assignment.task
        self._note_pace(attempt, success, now)
        if attempt.machine not in self._health.doubted:
            self._health.clear(attempt.machine, task.step)
        self.machines.note_success(attempt.machine, attempt.since)
        if assignment.state == "done":
            return
        opinion = Opinion(attempt.machine, success)
        recorded = [assignment.recorded] if assignment.recorded else []
        opinions = self._opinions.setdefault(task, Opinions(since=now, given=recorded))
        opinions.add(opinion)
        opinions.is_disputed |= task in self.disputed
        if opinions.is_disputed:
            self.disputed.add(task)
        assignment.winner_began = attempt.since
        # A chore's result tells what it found, and need not be the same twice.
        settled = opinions.confirmed() if isinstance(assignment.request, StepRequest) else opinion
        is_won = settled or opinions.unquestioned(self._health.doubted)
        for other in assignment.attempts:
            may_answer = other.has_started and not self._health.has_just_stalled(other.machine)
            patience = LOSER_SECONDS if other.since <= attempt.since else TICK_SECONDS
            limit = now + patience if may_answer else now
            other.cancel_at = min(other.cancel_at, limit) if is_won else math.inf
        if settled:
            self._believe(assignment, settled)
            return
        for queued in [other for other in assignment.attempts if is_won and not other.has_started]:
            self._cancel(queued)
        self._retry_if_no_attempt_is_left(assignment, pause=0)

    def _note_pace(self, attempt: _Attempt, success: TaskSuccess, now: float) -> None:
        """Waits for storage do not count, since one slow machine's store delays the tasks of all."""
        task = attempt.assignment.task
        seconds = success.cost.seconds
        held = max(now - attempt.slot_since, seconds) - min(success.storage_seconds, seconds)
        bisect.insort(self._seconds[task.step], seconds)
        bisect.insort(self._slot_seconds[task.step], held)
        usual = _quantile(self._slot_seconds[task.step], 0.5)
        # If a duplicate has beaten it, the size of its partition is no excuse.
        timing = Timing(task if attempt.is_loser else task.number, held, usual)
        self._health.note_pace(attempt.machine, task.step, timing, now)

    def _believe(self, assignment: Assignment, opinion: Opinion) -> None:
        task = assignment.task
        for machine, success in self._opinions.pop(task).given:
            if success.result != opinion.success.result:
                self._health.doubt(machine, f"task {task}: it gave a wrong result", self._loop.now())
            else:
                self._health.clear(machine, task.step)
        self._troubles.pop(task, None)
        self.disputed.discard(task)
        self._enter(assignment, "done")
        self._on_outcome(task, opinion.machine, opinion.success)

    def _seek_opinion(self, assignment: Assignment, opinions: Opinions, now: float) -> None:
        """Ask a machine that has not answered yet, or else one that has. Failing that, decide."""
        task = assignment.task
        machines = self.machines
        heard = opinions.machines
        trouble = self._troubles.get(task, Trouble(since=now))
        fallback = opinions.last_resort(self._health.machines)
        # A machine that cannot reach storage is waited for, unless the task can be settled without it.
        can_go_on = fallback and now - trouble.since >= blame.SECOND_MACHINE_SECONDS
        asked = {*heard, *(trouble.machines if can_go_on else trouble.errors)}
        unasked = [name for name in machines.fit if name not in asked]
        again = [name for name in machines.fit if 0 < heard[name] < MOST_FROM_ONE_MACHINE]
        if unasked and len(heard) < blame.MACHINES_TO_TRY:
            sound = [name for name in unasked if name not in self._health.doubted and name in machines.usable]
            self._send(assignment, machines.next_in_turn(sound or unasked, trouble.machines), is_urgent=True)
        elif not opinions.are_unanimous and (again := [name for name in again if name not in trouble.errors]):
            self._send(assignment, min(again, key=heard.__getitem__), is_urgent=True)
        elif not machines.confirm(asked, now, since=opinions.since):
            return  # Another machine may yet turn up.
        elif fallback:
            self._believe(assignment, fallback)
        elif len(heard) >= self._health.machines or now - opinions.since >= blame.SECOND_MACHINE_SECONDS:
            advice = "Repeat the command to resume, with more workers if you can"
            raise GraphquiltError(f"task {task}: {opinions.describe()}. {advice}")

    def _on_failure(self, attempt: _Attempt, failure: TaskFailure, now: float, *, has_run: bool) -> None:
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
        if attempt.assignment.state == "under way" or task in self._opinions:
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
        reports = sum(error.kind == "bad input" for error in trouble.errors.values())
        is_most = reports >= 2 and 2 * reports > len(self.machines.fit)
        has_waited = now - trouble.since >= blame.SECOND_MACHINE_SECONDS
        return trouble.machines if is_most and has_waited else trouble.errors

    def _note_trouble(self, task: TaskId, machine: str, now: float) -> Trouble:
        trouble = self._troubles.setdefault(task, Trouble(since=now))
        trouble.machines[machine] = now
        return trouble

    # Retries and races

    def _look_at(self, attempt: _Attempt, now: float, passed: float) -> None:
        task = attempt.assignment.task
        if attempt.cancel_at <= now:
            self._give_up(attempt)
            if attempt.has_started and attempt.since < attempt.assignment.winner_began:
                reason = f"task {task} did not end, though a later attempt elsewhere did"
                self.machines.strike(attempt.machine, None, reason, now)
        elif not attempt.has_started:
            if attempt.machine not in self.machines.usable and task not in self._troubles:
                self._give_up(attempt)  # Its machine has begun to rest.
        else:
            self.machines.note_running(attempt.machine, attempt.since, now)
            attempt.watched_seconds += min(passed, now - attempt.since)
            if attempt.watched_seconds >= 60 * LONG_TASK_MINUTES and not attempt.is_loser:
                self._end_if_endless(attempt.assignment)

    def _end_if_endless(self, assignment: Assignment) -> None:
        """A task that loops is never taken for hung, and would block every later run."""
        seconds = self._seconds[assignment.task.step]
        is_known = 2 * len(seconds) >= assignment.step_size
        longest = ENDLESS_RATIO * seconds[-1] if is_known else assignment.longest_seconds
        limit = min(max(60 * LONG_TASK_MINUTES, longest), ENDLESS_SECONDS)
        overdue = [attempt for attempt in assignment.attempts if attempt.watched_seconds >= limit]
        # One machine may merely be slow. If no other has tried the task, there may yet be one that does.
        has_second_opinion = len(overdue) >= min(2, self._health.machines)
        if has_second_opinion or any(attempt.watched_seconds >= 2 * ENDLESS_SECONDS for attempt in overdue):
            where = ", ".join(attempt.machine for attempt in overdue)
            raise GraphquiltError(
                f"task {assignment.task} did not end in {limit / 60:.0f} minutes (on {where}), "
                "and seems to be in an endless loop. Repeat the command to resume"
            )

    def _start_retries(self, now: float) -> None:
        for task, assignment in list(self._waiting.items()):
            if assignment.retry_at > now:
                continue
            if opinions := self._opinions.get(task):
                self._seek_opinion(assignment, opinions, now)
            elif machine := self._place_retry(task, now):
                self._send(assignment, machine, is_urgent=task in self._troubles)

    def _place_retry(self, task: TaskId, now: float) -> str | None:
        """A faulty machine is always idle, so it is worth queueing behind a healthy one."""
        if trouble := self._troubles.get(task):
            heard = self._heard(trouble, now)
            without_error = [name for name in self.machines.fit if name not in heard]
            without_strikes = [name for name in without_error if name not in self._health.strikes]
            untried = [name for name in without_strikes if name not in trouble.machines]
            # After an outage it may have failed everywhere, and then each machine gets its turn again.
            for candidates in (untried, without_error):
                if machine := self.machines.next_in_turn(candidates, trouble.machines):
                    return machine
            # The last try is kept until it can be decisive, which gives a second machine time to turn up.
            if trouble.is_last_try and not self.machines.confirm(heard, now, since=trouble.since):
                return None
            return self.machines.next_in_turn(self.machines.usable, trouble.machines)
        return next(self.machines.least_busy())

    def _use_idle_machines(self, now: float) -> None:
        """Move queued calls to the machines that are idle, newest first. Then race the oldest stragglers."""
        queued = [a for a in reversed(self._attempts.values()) if not (a.has_started or a.is_loser)]
        # A machine is not idle while its own calls are on their way. So an engine that lags gets no moves.
        unheard = {attempt.machine for attempt in queued}
        idle = [
            name for name in self.machines.usable if self.machines.busyness(name) < 1 and name not in unheard
        ]
        idle.sort(key=self.machines.busyness)
        self._idle_since = min(self._idle_since, now) if idle else math.inf
        if not idle:
            return
        has_surplus = False
        for attempt in queued:
            assignment = attempt.assignment
            move_at = max(attempt.since, self._idle_since)
            if (
                busyness := self.machines.busyness(attempt.machine)
            ) <= 1:  # It is behind someone else's work.
                move_at += FIRST_STUCK_SECONDS * 2**assignment.moves
            else:
                has_surplus |= assignment.task not in self._troubles
                if busyness <= CALLS_PER_SLOT:  # It is next in line, and is better off at home.
                    move_at += max(MOVE_SECONDS, _quantile(self._seconds[assignment.task.step], 0.5) / 2)
            if now > move_at and (machine := self._place_duplicate(attempt, idle)):
                assignment.moves += 1
                assignment.moved_from[attempt.machine] = now
                if attempt.slot_since < now:
                    step = assignment.task.step
                    timing = Timing(step, now - attempt.slot_since, _quantile(self._slot_seconds[step], 0.5))
                    self._health.note_pace(attempt.machine, step, timing, now)
                self._cancel(attempt)
                self._send(assignment, machine)
        if not has_surplus:  # Otherwise the idle machines will soon have better things to do.
            self._race_stragglers(idle, now)

    def _race_stragglers(self, idle: list[str], now: float) -> None:
        races = Counter(task.step for task, each in self.assignments.items() if len(each.attempts) > 1)
        for task, assignment in self.assignments.items():
            if not (idle and 1 <= len(assignment.attempts) <= 2):
                continue
            latest = assignment.attempts[-1]
            if latest.is_loser:
                continue
            limit = self._race_after(assignment, races[task.step], len(idle))
            if self._seconds_running(latest) > limit and (machine := self._place_duplicate(latest, idle)):
                races[task.step] += 1
                self.history.append(HistoryEntry(now, "raced", machine, task))
                self._send(assignment, machine)

    def _race_after(self, assignment: Assignment, races: int, idle_machines: int) -> float:
        """The seconds after which to race this task, when so many of its step are being raced already."""
        seconds = self._seconds[assignment.task.step]
        limit = RACE_RATIO * _quantile(seconds, RACE_QUANTILE)
        if 2 * len(seconds) < assignment.step_size:
            if races >= max(RACE_BLIND_AT_LEAST, RACE_BLIND_SHARE * assignment.step_size):
                return math.inf
            # The more machines are waiting for a single task, the less a wasted attempt matters.
            waiting = idle_machines if assignment.step_size == 1 else 1
            if not self._health.has_just_stalled(assignment.attempts[-1].machine):
                limit = max(limit, RACE_BLIND_SECONDS / waiting)
        return max(limit, RACE_AT_LEAST_SECONDS if len(assignment.attempts) == 1 else THIRD_ATTEMPT_SECONDS)

    def _place_duplicate(self, attempt: _Attempt, idle: list[str]) -> str:
        """Choose one of the `idle` machines, and take it off the list if this fills it."""
        unfit = {other.machine for other in attempt.assignment.attempts}
        if opinions := self._opinions.get(attempt.assignment.task):
            unfit.update(opinions.machines)
        trouble = self._troubles.get(attempt.assignment.task)
        failed_at = trouble.machines if trouble else {}
        tried_at = attempt.assignment.moved_from | failed_at
        if trouble and self._seconds_running(attempt) > THIRD_ATTEMPT_SECONDS:
            # An idle machine can never clear its name, and a doubtful racer is better than none.
            lately = self._loop.now() - THIRD_ATTEMPT_SECONDS
            unfit.update(name for name, when in failed_at.items() if when > lately)
            unfit.update(trouble.errors if trouble.is_last_try else ())
        elif trouble and (trouble.errors or attempt.has_started):
            unfit.update(trouble.machines, self._health.strikes)
        candidates = itertools.islice(
            (name for name in idle if name not in unfit), _CANDIDATES + len(tried_at)
        )
        machine = self.machines.next_in_turn(candidates, tried_at)
        if machine and self.machines.load[machine] + 1 >= self.machines.fit[machine].slots:
            idle.remove(machine)
        return machine

    # States and attempts

    def _enter(self, assignment: Assignment, state: AssignmentState) -> None:
        """Change the assignment's state, and the two tables that list assignments by state."""
        task = assignment.task
        match assignment.state, state:
            case "new", "unplaced":
                self.assignments[task] = self._unplaced[task] = assignment
            case "unplaced", "under way":
                del self._unplaced[task]
            case "under way", "waiting":
                self._waiting[task] = assignment
            case "waiting", "under way":
                del self._waiting[task]
            case "unplaced" | "under way" | "waiting", "done" | "withdrawn":
                del self.assignments[task]
                self._unplaced.pop(task, None)
                self._waiting.pop(task, None)
            case _:
                raise AssertionError(f"task {task} is {assignment.state}, and cannot become {state}")
        assignment.state = state

    def _retry_if_no_attempt_is_left(self, assignment: Assignment, *, pause: float) -> None:
        if assignment.state != "under way" or assignment.attempts:
            return
        opinions = self._opinions.get(assignment.task)
        if opinions and (opinion := opinions.unquestioned(self._health.doubted)):
            self._believe(assignment, opinion)
        else:
            self._enter(assignment, "waiting")
            assignment.retry_at = self._loop.now() + pause

    def _seconds_running(self, attempt: _Attempt) -> float:
        return self._loop.now() - attempt.since if attempt.has_started else 0

    def _place(self) -> None:
        """Give the unplaced tasks to the machines that have room, and the urgent ones in any case."""
        if not (self._unplaced and self.machines.usable):
            return
        urgent = [each for each in reversed(self._urgent) if each.state == "unplaced"]
        self._urgent = []
        for machine in self.machines.least_busy():
            if not (urgent or (self._unplaced and self.machines.fullness(machine) < 1)):
                return
            self._send(urgent.pop() if urgent else next(iter(self._unplaced.values())), machine)

    def _send(self, assignment: Assignment, machine: str, *, is_urgent: bool = False) -> None:
        now = self._loop.now()
        slot_since = now if self.machines.busyness(machine) < 1 else math.inf
        attempt = _Attempt(next(_call_ids), assignment, machine, now, slot_since)
        self._attempts[attempt.call] = attempt
        assignment.attempts.append(attempt)
        if assignment.state != "under way":
            self._enter(assignment, "under way")
        self.machines.load[machine] += 1
        head = self._head(assignment.request, self.machines.fit[machine].slots)
        tail = to_json(assignment.particulars).decode().removeprefix("{")
        is_urgent |= assignment.is_urgent
        self._unsent.append(Call(attempt.call, assignment.task.step, head, tail, machine, is_urgent))

    def _head(self, request: Request, slots: int) -> str:
        """The common request as JSON, left open for the particulars."""
        threads = min(request.threads, slots)
        if (key := (id(request), threads)) not in self._heads:
            about_the_fleet = {
                "code_version": self._fleet.code_version,
                "catalog": self._fleet.catalog,
                "directions": self._fleet.directions,
                "avoid": self.machines.avoided,
                "threads": threads,
            }
            text = request.model_copy(update=about_the_fleet).model_dump_json()
            self._heads[key] = (request, text.removesuffix("}") + ",")
        return self._heads[key][1]

    def _give_up(self, attempt: _Attempt) -> None:
        """Cancel an attempt because of its machine. The task is not at fault, so its retry need not wait."""
        self._cancel(attempt)
        self._retry_if_no_attempt_is_left(attempt.assignment, pause=0)

    def _cancel(self, attempt: _Attempt) -> None:
        self._forget(attempt)
        self._fleet.engine.cancel(attempt.call)

    def _forget(self, attempt: _Attempt) -> None:
        del self._attempts[attempt.call]
        self.machines.load[attempt.machine] -= 1
        attempt.assignment.attempts.remove(attempt)


def _quantile(ordered: list[float], share: float) -> float:
    return ordered[int(share * len(ordered))] if ordered else 0
