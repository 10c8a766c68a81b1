"""Counts towards a run's deadline the time in which there was no leader, as after a power cut.

Each coordinator notes on its disk when each run's time began, by its own clocks. So a wrong wall clock
matters only if it changed across a reboot, or if the coordinator was away when the run was submitted.
"""

import math
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Final, NamedTuple

from pydantic import TypeAdapter, ValidationError

from graphquilt.driver.recorder import deadline_reason
from graphquilt.runs.ledger import LEADER, Ledger, Stored, clock_key, run_key
from graphquilt.storage.catalog import ABSENT, Entry
from graphquilt.storage.durable import replace_file

LOOK_SECONDS: Final = 2.0
_AWAY_SECONDS: Final = 15.0
"""What has changed between two looks that are so far apart may have changed long ago."""


class Moment(NamedTuple):
    boot: str
    since_boot: float
    wall: float

    @classmethod
    def now(cls) -> "Moment":
        boot = Path("/proc/sys/kernel/random/boot_id").read_text()
        return cls(boot, time.clock_gettime(time.CLOCK_BOOTTIME), datetime.now().timestamp())

    def less(self, seconds: float) -> "Moment":
        return Moment(self.boot, self.since_boot - seconds, self.wall - seconds)

    def since(self, earlier: "Moment") -> float:
        return self.since_boot - earlier.since_boot if self.boot == earlier.boot else self.wall - earlier.wall


_BEGINNINGS: Final = TypeAdapter(dict[str, Moment])


class Timekeeper:
    def __init__(self, ledger: Ledger, file: Path, clock: Callable[[], Moment] = Moment.now) -> None:
        self._ledger = ledger
        self._file = file
        self._clock = clock
        self._lock = threading.Lock()
        self._looked = -math.inf
        self._counted: dict[str, float] = {}
        self._began: dict[str, Moment] = {}
        with suppress(OSError, ValidationError):
            self._began = _BEGINNINGS.validate_json(file.read_bytes())
        self._noted = self._began

    def take_note(self) -> None:
        """Every coordinator does this, whether or not it leads."""
        self._look()
        if (began := self._began) != self._noted:
            with suppress(OSError):
                replace_file(self._file, _BEGINNINGS.dump_json(began))
                self._noted = began

    def catch_up(self, fence: int) -> None:
        """A new leader does this before it drives any run."""
        for stored, counted, used in self._look():
            run = stored.record
            assert run.terms.deadline
            expect = {LEADER: fence, run_key(run.id): stored.revision, clock_key(run): counted.revision}
            if used >= run.terms.deadline:
                self._ledger.stop(stored, "failed", deadline_reason(run.terms.deadline), expect=expect)
            elif used > float(counted.value):
                self._ledger.catalog.commit(expect=expect, put={clock_key(run): b"%f" % used})

    def _look(self) -> list[tuple[Stored, Entry, float]]:
        """Each unfinished run that has a deadline, with the time that leaders have counted, and ours."""
        runs = {
            f"{stored.record.space} {stored.record.terms.timed_from}": (
                stored,
                self._ledger.catalog.get(clock_key(stored.record)) or Entry(b"0", ABSENT),
            )
            for stored in self._ledger.unfinished()
            if stored.record.terms.deadline
        }
        with self._lock:
            now = self._clock()
            was_away = now.since_boot - self._looked > _AWAY_SECONDS
            counted = {key: float(entry.value) for key, (_, entry) in runs.items()}
            began = {}
            for key, ((run, _), _) in runs.items():
                if not was_away and counted[key] != self._counted.get(key):
                    began[key] = now.less(counted[key])
                else:
                    by_its_client = now.wall - (run.terms.timed_from or run.snapshot_cost.started)
                    began[key] = self._began.get(key) or now.less(max(counted[key], by_its_client))
            self._looked, self._counted, self._began = now.since_boot, counted, began
        return [(stored, entry, now.since(began[key])) for key, (stored, entry) in runs.items()]
