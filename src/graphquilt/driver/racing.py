"""Times the tasks, and gives idle machines the calls that are queued or slow elsewhere."""

import bisect
import itertools
import math
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Mapping
from typing import Final

from graphquilt.driver.board import Assignment, Attempt, Board
from graphquilt.driver.health import Health
from graphquilt.driver.loop import Loop
from graphquilt.driver.machines import CALLS_PER_SLOT
from graphquilt.driver.requests import TaskSuccess
from graphquilt.driver.speeds import Timing
from graphquilt.errors import GraphquiltError
from graphquilt.runs.records import HistoryEntry
from graphquilt.storage.formats import SPARE, STASHED
from graphquilt.storage.kinds import copies_wanted

LOSER_SECONDS: Final = 5.0
"""How long the first result of a race waits for the other, so that nothing is made from one that is wrong.
So a needless race delays its task, and none that is younger than this is raced."""
RACE_AT_LEAST_SECONDS: Final = 1.0
"""The same age on a machine that has just stalled, for which no winner waits."""
RACE_RATIO: Final = 2.0
RACE_QUANTILES: Final = 0.9, 0.99
"""A task is raced once it has run for twice the third longest of its step, kept within these quantiles."""
RACE_BLIND_SECONDS: Final = 30.0
"""When to race a task whose step has too few finished tasks to tell by."""
RACE_BLIND_SHARE: Final = 0.02
"""The share of such a step that may be raced at once. It is small, as its tasks may all simply be long."""
RACE_BLIND_AT_LEAST: Final = 4
THIRD_ATTEMPT_SECONDS: Final = 60.0
"""How long a second attempt must run before it is raced too. There is never a fourth attempt."""
MOVE_SECONDS: Final = 0.5
"""A call that is still queued when another machine has been idle for this long is moved there."""
AWAY_RATIO: Final = 1.25
"""A task takes about so many times as long away from its data."""
LEFT_OF_A_LATE_TASK: Final = 0.4
"""A task that should have ended is expected to go on for this share of its age."""
FIRST_STUCK_SECONDS: Final = 2.0
"""A call that has been queued for this long behind someone else's work is moved too."""
LONG_TASK_MINUTES: Final = 60
"""`status` names a task that has run for this long. No task is taken to be in an endless loop any sooner."""
ENDLESS_RATIO: Final = 50
"""A task is taken to loop once it has run for this many times the longest that its step has finished."""
ENDLESS_SECONDS: Final = 24 * 3600.0
"""No task is thought to need longer than this."""
_PACES_KEPT: Final = 256
_MUCH_BYTES: Final = 512 << 10
_CANDIDATES: Final = 16
"""A duplicate goes to the best of so many idle machines."""


class Racer:
    def __init__(self, board: Board, loop: Loop, health: Health, history: list[HistoryEntry]) -> None:
        self._board = board
        self._loop = loop
        self._health = health
        self._machines = board.machines
        self._history = history
        self._seconds: defaultdict[str, list[float]] = defaultdict(list)
        """How long each step's tasks took, shortest first."""
        self._slot_seconds: defaultdict[str, list[float]] = defaultdict(list)
        """Likewise, for how long they had a slot and did not wait for storage."""
        self._idle_since = math.inf
        self._written: dict[str, int] = {}
        """The size of the latest result of each step."""
        self._paces: deque[float] = deque(maxlen=_PACES_KEPT)
        """For how long the latest tasks that sent much waited for storage, for each byte."""

    def note_pace(self, attempt: Attempt, success: TaskSuccess, now: float) -> bool:
        """Whether some share has shrunk.

        At first a task counts as late only if it is so both with and without its waits for storage. One slow
        store delays the tasks of all, and a task that mostly waits says little about its processor.
        """
        task, machine, speeds = attempt.assignment.task, attempt.machine, self._health.speeds
        seconds = success.cost.seconds
        held = max(now - attempt.slot_since, seconds) - min(success.storage_seconds, seconds)
        bisect.insort(self._seconds[task.step], seconds)
        bisect.insort(self._slot_seconds[task.step], held)
        refs = success.result.blobs.values()
        self._written[task.step] = sum(ref.size for ref in refs)
        if (sent := sum(ref.size * (copies_wanted(ref.space, 3) - 1) for ref in refs)) > _MUCH_BYTES:
            self._paces.append(success.storage_seconds / sent)
        # If a duplicate has beaten it, or it is known to be slow, the size of its partition is no excuse.
        is_beaten = attempt.is_loser and attempt.since < attempt.assignment.winner_began
        part = task if is_beaten or speeds.of(machine) < 1 else task.number
        lost = (wait.seconds - wait.usual for store, wait in success.waits.items() if store != machine)
        timing = Timing(part, seconds - max(lost, default=0), _quantile(self._seconds[task.step], 0.5))
        if attempt.assignment.step_size > 1:
            speeds.note_task(machine, timing)
        if speeds.of(machine) == 1:
            own_ratio = held / (_quantile(self._slot_seconds[task.step], 0.5) or math.inf)
            timing = timing._replace(seconds=min(held + success.storage_seconds, own_ratio * timing.usual))
        shrunk = speeds.note_pace(machine, task.step, timing, attempt.since, now)
        for store, wait in success.waits.items():
            timing = Timing(task.step, *wait)
            shrunk |= speeds.note_wait(store, machine, timing, attempt.since, now, len(self._machines.fit))
        return shrunk

    def end_if_endless(self, assignment: Assignment) -> None:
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

    def use_idle_machines(self, now: float) -> None:
        """Move calls from the slowest queues to the fastest idle machines. Then race the oldest stragglers.

        A machine that holds a call's inputs takes it at once. But a call stays while it would take longer
        to move its data than it is likely to wait, or has waited.
        """
        queued = [a for a in reversed(self._board.attempts.values()) if not (a.has_started or a.is_loser)]
        # A machine is not idle while its own calls are on their way. So an engine that lags gets no moves.
        unheard = {attempt.machine for attempt in queued}
        free = (name for name in self._machines.usable if self._machines.busyness(name) < 1)
        idle = dict.fromkeys(sorted((name for name in free if name not in unheard), key=self._machines.ends))
        self._idle_since = min(self._idle_since, now) if idle else math.inf
        if not idle:
            return
        has_surplus = False
        pace = _quantile(sorted(self._paces), 0.5)
        travelling = self._travelling(pace)
        latest = {a.machine: a for a in self._board.attempts.values() if a.has_started}
        for attempt in sorted(queued, key=lambda attempt: -self._machines.ends(attempt.machine, more=0)):
            assignment = attempt.assignment
            move_at = awaited_since = max(attempt.since, self._idle_since)
            busyness = self._machines.busyness(attempt.machine)
            usual = _quantile(self._seconds[assignment.task.step], 0.5)
            if busyness <= 1:  # It is behind someone else's work.
                move_at += FIRST_STUCK_SECONDS * 2**assignment.moves
                ahead, ends = 0.0, math.inf
            else:
                has_surplus |= assignment.task not in self._board.troubles
                move_at += MOVE_SECONDS if busyness <= CALLS_PER_SLOT else 0
                ahead = self._machines.ends(attempt.machine, more=0) - 1
                ends = self._ends_at_home(latest.get(attempt.machine, attempt), usual)
            wait = max(ahead * usual, now - awaited_since)
            to_a_host, to_another = (
                pace * size + travelling[assignment.home] for size in self._bytes_to_move(assignment)
            )
            if busyness > 1 and to_another > wait:
                move_at = math.inf
            hosts = [name for name in assignment.hosts if busyness > 1 and name in idle and to_a_host <= wait]
            machine = self._place_duplicate(attempt, idle, hosts, ends) if hosts else ""
            if machine or (now > move_at and (machine := self._place_duplicate(attempt, idle, idle, ends))):
                travelling[assignment.home] = to_another
                assignment.moves += 1
                assignment.moved_from[attempt.machine] = now
                if attempt.slot_since < now:
                    step = assignment.task.step
                    timing = Timing(step, now - attempt.slot_since, _quantile(self._slot_seconds[step], 0.5))
                    self._health.speeds.note_pace(attempt.machine, step, timing, attempt.slot_since, now)
                self._board.cancel(attempt)
                self._board.send(assignment, machine)
        if not has_surplus:  # Otherwise the idle machines will soon have better things to do.
            self._race_stragglers(idle, now, travelling)

    def _ends_at_home(self, running: Attempt, usual: float) -> float:
        """After how many tasks of so many seconds the last that is queued behind this would be done."""
        turns, queued = self._machines.turns(running.machine), self._machines.busyness(running.machine) - 1
        age, usual = self._loop.now() - running.since, usual or LOSER_SECONDS
        its_usual = _quantile(self._seconds[running.assignment.task.step], 0.5) or usual
        left = max(turns * its_usual - age, LEFT_OF_A_LATE_TASK * age) / usual
        return max(queued, 1) * turns + min(queued, 1) * left

    def _ends_away(self, machine: str) -> float:
        """Likewise, on an idle one. Slowness counts twice, since a faster machine may soon be idle too."""
        turns = self._machines.turns(machine)
        return turns * max(AWAY_RATIO, turns)

    def _travelling(self, pace: float) -> defaultdict[str, float]:
        """For how long each machine's link is taken by those of its tasks that run elsewhere."""
        seconds = defaultdict[str, float](float)
        for attempt in self._board.attempts.values():
            if (home := attempt.assignment.home) != attempt.machine and home in self._machines.usable:
                seconds[home] += pace * self._bytes_to_move(attempt.assignment)[0]
        return seconds

    def _bytes_to_move(self, assignment: Assignment) -> tuple[int, int]:
        """How many more it would fetch and send on its second holder than at home, and on any other."""
        written = self._written.get(assignment.task.step, 0)
        stashed = sum(ref.size for ref in assignment.inputs if ref.space.endswith((STASHED, SPARE)))
        return written + stashed, written + sum(ref.size for ref in assignment.inputs)

    def _race_stragglers(self, idle: dict[str, None], now: float, travelling: Mapping[str, float]) -> None:
        races = Counter(task.step for task, each in self._board.assignments.items() if len(each.attempts) > 1)
        for task, assignment in self._board.assignments.items():
            if not (idle and 1 <= len(assignment.attempts) <= 2):
                continue
            latest = assignment.attempts[-1]
            if latest.is_loser:
                continue
            limit = self._race_after(assignment, races[task.step], len(idle))
            if latest.machine != assignment.home:  # A duplicate would wait for the same link.
                limit += travelling.get(assignment.home, 0)
            if self._board.seconds_running(latest) > limit and (
                machine := self._place_duplicate(latest, idle, idle)
            ):
                races[task.step] += 1
                self._history.append(HistoryEntry(now, "raced", machine, task))
                self._board.send(assignment, machine)

    def _race_after(self, assignment: Assignment, races: int, idle_machines: int) -> float:
        """The seconds after which to race this task, when so many of its step are being raced already."""
        if all(attempt.machine in self._health.quiet for attempt in assignment.attempts):
            return 0
        seconds = self._seconds[assignment.task.step]
        least, most = RACE_QUANTILES
        limit = RACE_RATIO * _quantile(seconds, min(max(1 - 3 / assignment.step_size, least), most))
        has_stalled = self._health.has_just_stalled(assignment.attempts[-1].machine)
        if 2 * len(seconds) < assignment.step_size:
            if races >= max(RACE_BLIND_AT_LEAST, RACE_BLIND_SHARE * assignment.step_size):
                return math.inf
            # The more machines are waiting for a single task, the less a wasted attempt matters.
            waiting = idle_machines if assignment.step_size == 1 else 1
            if not has_stalled:
                limit = max(limit, RACE_BLIND_SECONDS / waiting)
        if len(assignment.attempts) > 1:
            return max(limit, THIRD_ATTEMPT_SECONDS)
        return max(limit, RACE_AT_LEAST_SECONDS if has_stalled else LOSER_SECONDS)

    def _place_duplicate(
        self, attempt: Attempt, idle: dict[str, None], among: Iterable[str], ends: float = math.inf
    ) -> str:
        """Choose one of the `idle` machines, and take it off the list if this fills it.

        It must be done sooner than so many usual tasks would be.
        """
        unfit = {other.machine for other in attempt.assignment.attempts}
        if opinions := self._board.opinions.get(attempt.assignment.task):
            unfit.update(opinions.machines)
        trouble = self._board.troubles.get(attempt.assignment.task)
        failed_at = trouble.machines if trouble else {}
        tried_at = attempt.assignment.moved_from | failed_at
        if trouble and self._board.seconds_running(attempt) > THIRD_ATTEMPT_SECONDS:
            # An idle machine can never clear its name, and a doubtful racer is better than none.
            lately = self._loop.now() - THIRD_ATTEMPT_SECONDS
            unfit.update(name for name, when in failed_at.items() if when > lately)
            unfit.update(trouble.errors if trouble.is_last_try else ())
        elif trouble and (trouble.errors or attempt.has_started):
            unfit.update(trouble.machines, self._health.strikes)
        first = itertools.islice((name for name in among if name not in unfit), _CANDIDATES + len(tried_at))
        candidates = (name for name in first if self._ends_away(name) < ends)
        machine = self._machines.next_in_turn(candidates, tried_at)
        if machine and self._machines.load[machine] + 1 >= self._machines.fit[machine].slots:
            del idle[machine]
        return machine


def _quantile(ordered: list[float], share: float) -> float:
    return ordered[int(share * len(ordered))] if ordered else 0
