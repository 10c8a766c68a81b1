"""Says whose turn it is, among the commands that share a home with no cluster: the oldest run's.

Each command drives its own run. It leaves its name under `callers/RUN/` until it ends, and holds the run. A
run is waited for while it is held. If its hold has lapsed and the name is still there, its command may be
paused, cut off or dead, and it gets a little longer. After that, unless we can see that it is dead, we *stand
in* and drive its run before ours. That needs only the snapshot, and gives the same bits on any engine.
"""

import os
import secrets
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from typing import Final, Self

from graphquilt.children import pid_namespace, start_of
from graphquilt.driver import election
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.recorder import deadline_reason
from graphquilt.errors import UnavailableError, UnreadableRecordError
from graphquilt.runs import retention
from graphquilt.runs.ledger import LEADER, Ledger, past_key
from graphquilt.runs.records import PastRun, RunRecord
from graphquilt.settings import Frozen
from graphquilt.storage.catalog import Catalog, readable_values

GRACE_SECONDS: Final = 30.0
"""Enough to take a hold again after an outage, to restart a killed command, or to queue a small run."""
MOST_STAND_INS: Final = 2
"""A run may be what kills its drivers, and must not kill every later night's."""
_PREFIX: Final = "callers/"
IDLE_SECONDS: Final = 20.0
ASK_AFTER_SECONDS: Final = 5.0
"""Most waits are shorter, and so cost no commit."""
STAND_BACK_SECONDS: Final = 5.0
"""For so long afterwards we leave the election to the others."""
_WANTED: Final = "wanted-turn"
"""Its value is the fence of that turn."""


class _Command(Frozen):
    namespace: str
    pid: int
    started: str | None
    began: float
    """By its wall clock."""
    stand_ins: int = 0
    """How many other commands have begun to drive its run."""

    @classmethod
    def ours(cls) -> Self:
        started = None
        with suppress(PermissionError):  # /proc may be that of another namespace.
            started = start_of(os.getpid())
        return cls(namespace=pid_namespace(), pid=os.getpid(), started=started, began=time.time())

    def lives(self) -> bool | None:
        """None if it is on another machine, or hidden from us, so that we cannot tell."""
        with suppress(PermissionError):
            if self.namespace == pid_namespace():
                return start_of(self.pid) == self.started
        return None


class Turns:
    def __init__(self, ledger: Ledger, run_id: str) -> None:
        self._ledger = ledger
        self._run_id = run_id
        self._us = _Command.ours()
        self._key = f"{_PREFIX}{run_id}/{secrets.token_hex(4)}"
        self._waited_for: set[str] = set()
        self._stood_in_for: set[str] = set()
        self._silent_since: dict[str, float] = {}

    def announce(self) -> None:
        if self._ledger.catalog.get(self._key) is None:
            self._ledger.catalog.commit(expect={}, put={self._key: self._us.model_dump_json().encode()})

    def withdraw(self) -> None:
        with suppress(UnavailableError):
            self._ledger.catalog.commit(expect={}, delete=[self._key])

    def next_run(self, own: RunRecord) -> RunRecord | None:
        """The run that we may drive now, or None if we must wait for another command."""
        commands = self._commands()
        older = self._older_than(own, commands)
        held = self._ledger.holds.spaces() if older else set()
        for run_id, run in older:
            lives = {command.lives() for command in commands[run_id].values()}
            if run and run.space in held and lives != {False}:
                self._waited_for.add(run_id)
                self._silent_since.pop(run_id, None)
                return None
            if not (lives - {False} or (lives and run_id in self._waited_for)):
                continue
            now = time.monotonic()
            if now - self._silent_since.setdefault(run_id, now) < GRACE_SECONDS:
                return None
            silent = [command for command in commands[run_id].values() if command.lives() is not False]
            is_alike = run and run.code_version == own.code_version
            if run and silent and is_alike and not self._fail_if_overdue(run, silent):
                return run
            self._forget([key for key, command in commands[run_id].items() if command.lives() is None])
        return own

    def _fail_if_overdue(self, run: RunRecord, commands: list[_Command]) -> bool:
        """Its own command would do so on waking. And a night that was killed need not delay the next."""
        deadline = run.terms.deadline
        if not deadline or time.time() - max(command.began for command in commands) < deadline:
            return False
        stored = self._ledger.find(run.id)
        return stored.record == run and self._ledger.stop(
            stored, "failed", deadline_reason(deadline), expect={}
        )

    def stand_in(self, run: RunRecord, fence: int) -> bool:
        """As the leader, note that we drive another command's run. Returns False if we are not to."""
        if run.id in self._stood_in_for:
            return True
        commands = self._commands()[run.id]
        count = max((command.stand_ins for command in commands.values()), default=0)
        expect = {LEADER: fence}
        if count >= MOST_STAND_INS:
            if (stored := self._ledger.find(run.id)).record.state == "running":
                self._ledger.stop(stored, "failed", retention.INTERRUPTED, expect=expect)
            self.fail_abandoned(spare_distant=False)  # Or each of those that it killed might kill two more.
            return False
        put = {}
        for key, command in commands.items():
            if entry := self._ledger.catalog.get(key):
                expect[key] = entry.revision
                put[key] = command.model_copy(update={"stand_ins": count + 1}).model_dump_json().encode()
        if put and self._ledger.catalog.commit(expect=expect, put=put):
            self._stood_in_for.add(run.id)
        return run.id in self._stood_in_for

    def fail_abandoned(self, *, spare_distant: bool = True) -> None:
        """Fail the runs whose commands are gone. One that was only silent reopens its run when it is back."""
        spared = {self._run_id}
        for run_id, commands in self._commands().items():
            lives = {command.lives() for command in commands.values()}
            if True in lives or (spare_distant and None in lives):
                spared.add(run_id)
        retention.fail_abandoned(self._ledger, spared=spared)

    def forget_the_gone(self) -> None:
        """Remove the names that killed commands have left, once nobody could be waiting for their runs."""
        queued = {run.id for run in self._ledger.queue()}
        for run_id, commands in self._commands().items():
            if run_id not in queued:
                is_over = self._has_ended(run_id)
                gone = (False, None) if is_over else (False,)
                self._forget([key for key, command in commands.items() if command.lives() in gone])

    def _older_than(
        self, own: RunRecord, commands: dict[str, dict[str, _Command]]
    ) -> list[tuple[str, RunRecord | None]]:
        """The runs before ours, oldest first. Those that a command has yet to queue come without records."""
        found: dict[str, tuple[int, RunRecord | None]] = {}
        for run_id in commands.keys() - {own.id}:
            with suppress(UnreadableRecordError):
                if stored := self._ledger.stored(run_id):
                    if stored.record.is_resumable:
                        found[run_id] = stored.record.order, None
                elif past := self._ledger.catalog.get(past_key(run_id)):
                    found[run_id] = PastRun.model_validate_json(past.value).input_order, None
        found |= {run.id: (run.order, run) for run in self._ledger.queue()}
        in_order = sorted(found.items(), key=lambda item: item[1][0])
        return [(run_id, run) for run_id, (order, run) in in_order if order < own.order]

    def _has_ended(self, run_id: str) -> bool:
        with suppress(UnreadableRecordError):
            return bool((stored := self._ledger.stored(run_id)) and not stored.record.is_resumable)
        return False

    def _commands(self) -> defaultdict[str, dict[str, _Command]]:
        """For each run, its commands by their keys."""
        found = defaultdict[str, dict[str, _Command]](dict)
        for name, command in readable_values(
            self._ledger.catalog, _PREFIX, _Command.model_validate_json
        ).items():
            found[name.partition("/")[0]][_PREFIX + name] = command
        return found

    def _forget(self, keys: list[str]) -> None:
        if keys:
            self._ledger.catalog.commit(expect={}, delete=keys)


class GivingWay:
    """Ends the turn of a command that cannot use it, if another has asked for that very turn."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._patience = IDLE_SECONDS
        """It doubles each time, or two commands whose workers are slow to come would swap for ever."""
        self._idle_since: dict[int, float] = {}
        """By the fence of our turn."""
        self._ask_at: float | None = None
        self._back_at = 0.0

    @property
    def stands_back(self) -> bool:
        return time.monotonic() < self._back_at

    def ask(self) -> None:
        """For a command whose run is due, while another leads."""
        now = time.monotonic()
        if self._ask_at is not None and now < self._ask_at:
            return
        if self._ask_at and (leader := election.leader(self._catalog)) and not self._is_wanted(leader.fence):
            self._catalog.commit(expect={LEADER: leader.fence}, put={_WANTED: b"%d" % leader.fence})
        self._ask_at = now + ASK_AFTER_SECONDS

    def look(self, fleet: Fleet, is_idle: Callable[[], bool]) -> None:
        now, term = time.monotonic(), fleet.term
        if not (term.alive and is_idle()):
            self._idle_since = {}
        elif now - self._idle_since.setdefault(term.fence, now) >= self._patience and self._is_wanted(
            term.fence
        ):
            self._patience *= 2
            fleet.engine.close()  # Only a leader may take what is ours off the workers.
            self._back_at = time.monotonic() + STAND_BACK_SECONDS
            term.lease.release()

    def _is_wanted(self, fence: int) -> bool:
        return bool((entry := self._catalog.get(_WANTED)) and entry.value == b"%d" % fence)
