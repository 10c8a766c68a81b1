"""What should be served: the home's current run, and the last sound version of each stock list.

Each has a watcher with a thread of its own, so that one which fails or hangs holds up no other.
"""

import threading
import time
from abc import ABC, abstractmethod
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass
from typing import Final, Generic, TypeVar
from weakref import WeakSet

from graphquilt.errors import BlobLostError, UnavailableError, UnknownRunError, describe
from graphquilt.home import Home
from graphquilt.inputs.erased import Erased
from graphquilt.pin import Chosen
from graphquilt.reader import Run
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.steps import Steps
from graphquilt.storage.blobs import BlobRef

Value = TypeVar("Value")

LOOK_SECONDS: Final = 1
CATCH_UP_SECONDS: Final = 600
_MOST_BYTES_VERIFIED: Final = 256 << 20
"""Where each blob has one copy, a new run is read whole if it is so small. Otherwise we look for each."""


class _IncompleteError(UnavailableError):
    """A blob of the run is gone."""


@dataclass(eq=False)
class Version(Generic[Value]):
    value: Value
    current_at: float
    """When it was last known to be the newest, by the wall clock."""


class Watcher(ABC, Generic[Value]):
    def __init__(self, name: str) -> None:
        self.name = name
        self.latest: Version[Value] | None = None
        self.problem: str | None = None

    @abstractmethod
    def look(self) -> None:
        """Bring `latest` up to date, or raise whatever stands in the way."""

    @abstractmethod
    def close(self) -> None: ...

    def keep_looking(self, closed: threading.Event) -> None:
        while not closed.wait(LOOK_SECONDS):
            try:
                self.look()
                self.problem = None
            except Exception as error:  # Whatever it is, answering goes on, and we try again.
                self.problem = describe(error)


class RunWatcher(Watcher[Run]):
    """Its `latest` is None while the current run cannot be read."""

    def __init__(self, home: str) -> None:
        super().__init__("the run")
        self.served: Version[Run] | None = None
        """The server sets this."""
        self.looked_at = 0.0
        """When we last began a look that found `latest` to be current, by the monotonic clock."""
        self.erased = Erased()
        """It reaches whatever is served at once, even while the current run cannot be loaded."""
        self._home = home
        self._connection = ExitStack()
        self._ledger: Ledger | None = None
        self._connected_to: tuple[object, ...] = ()
        self._newest: Run | None = None
        self._unfound: list[BlobRef] = []
        """Those of its blobs that have yet to be found sound."""
        self._reads_them = False
        self._opened = WeakSet[Run]()
        self._awaited: tuple[object, float] | None = None
        """The night whose steps have yet to catch up, and since when."""

    @property
    def run(self) -> Run | None:
        """The one that is served, or else is about to be."""
        version = self.served or self.latest
        return version.value if version else None

    def look(self) -> None:
        began, now = time.monotonic(), time.time()
        try:
            if not (current := self._current()):
                return
        except Exception:
            self._disconnect()
            raise
        if self._is_loading_part_of(current):
            self.looked_at = began
            return
        if self._would_lose_events(current, began):
            self.latest = self.served
            return
        known = (each for each in (self.served, self.latest) if each and each.value.chosen.key == current.key)
        self.latest = next(known, None)
        try:
            self.latest = self.latest or Version(self._open(current), now)
        except (BlobLostError, _IncompleteError):
            if not (current.record.step and self._ledger) or (
                self.run and self.run.chosen.night == current.night
            ):
                raise
            night = current._replace(record=self._ledger.run(current.record.night))  # No step may hold it up.
            self.latest = Version(self._open(night), now)
        self.latest.current_at, self.looked_at, self._newest = now, began, None

    def _is_loading_part_of(self, current: Chosen) -> bool:
        """Steps may come faster than the workers load, and must not make them start again."""
        if not self.latest or self.latest is self.served:
            return False
        loading = self.latest.value.chosen
        step, later = loading.record.step, current.record.step
        is_later = later is not None and later != step and (step is None or step.leads_to(later))
        return is_later and loading.night == current.night

    def _would_lose_events(self, current: Chosen, now: float) -> bool:
        """Whether this is a new night on which a follower is still laying the events that we serve."""
        served, record = self.served.value.chosen if self.served else None, current.record
        if not (served and served.record.step and self._ledger and served.generation == current.generation):
            return False
        if record.order <= served.record.order or record.order <= self._ledger.last_rollback():
            return False
        if not self._awaited or self._awaited[0] != current.night:
            self._awaited = current.night, now
        if now - self._awaited[1] > CATCH_UP_SECONDS or not Steps(self._ledger).is_catching_up(record):
            return False
        with suppress(UnknownRunError):
            return not self._ledger.find_opened(served.record).record.rolled_back
        return False

    def _reader(self, current: Chosen) -> Run:
        for each in filter(None, (self.served, self.latest)):
            if each.value.chosen.night == current.night:
                return each.value._at(current)
        night = Run(self._home, current.record.night)
        return night._at(current) if current.record.step and night.chosen.night == current.night else night

    def _open(self, current: Chosen) -> Run:
        if not (self._newest and self._newest.chosen.key == current.key):
            self._opened.add(run := self._reader(current))
            if run.chosen.key != current.key:
                raise UnavailableError(f"{self._home} was restored while we opened run {run.id}")
            # A blob that the served run has too is no reason to stay with that.
            self._unfound = list(_needed(run) - _needed(self.served.value)) if self.served else []
            is_small = sum(ref.size for ref in self._unfound) <= _MOST_BYTES_VERIFIED
            self._reads_them = is_small and not Home(self._home, is_reader=True).cluster
            self._newest = run
        copies = self._newest.blobs.audit(self._unfound, deep=self._reads_them)
        self._unfound = [ref for ref, count in zip(self._unfound, copies, strict=True) if not count]
        if gone := self._newest.blobs.gone(self._unfound, overdue=True):
            lost = BlobLostError([ref.digest for ref in gone])
            raise _IncompleteError(f"cannot load run {self._newest.id}: {lost}")
        if self._unfound:
            raise UnavailableError(f"cannot load run {self._newest.id}: some of its blobs are out of reach")
        return self._newest

    def _current(self) -> Chosen | None:
        home = Home(self._home, is_reader=True)
        if self._ledger is None or (home.generation, home.cluster) != self._connected_to:
            self._disconnect()
            if self.run is None and not home.exists():
                return None
            self._ledger = Ledger(self._connection.enter_context(closing(home.existing_catalog())))
            self._blobs = self._connection.enter_context(closing(home.blobs()))
            self._connected_to = home.generation, home.cluster
        record = Steps(self._ledger).current()
        self.erased = Erased.read(self._ledger.catalog, self._blobs, self.erased)
        if record is None and self.run:
            raise UnavailableError(f"{home.location} no longer has a current run")
        return Chosen(record, home.generation) if record else None

    def _disconnect(self) -> None:
        self._ledger = None
        self._connection.close()

    def close(self) -> None:
        self._disconnect()
        for run in list(self._opened):
            run.close()


def _needed(run: Run) -> set[BlobRef]:
    """The blobs that an answer may take."""
    return set(run.manifest.refs) - run.manifest.for_the_next_night
