"""What should be served: the home's current run, and the last sound version of each stock list.

Each has a watcher with a thread of its own, so that one which fails or hangs holds up no other.
"""

import threading
import time
from abc import ABC, abstractmethod
from contextlib import ExitStack, closing
from dataclasses import dataclass
from typing import Final, Generic, TypeVar
from weakref import WeakSet

from graphquilt.errors import BlobLostError, UnavailableError, describe
from graphquilt.home import Home
from graphquilt.pin import Chosen
from graphquilt.reader import Run
from graphquilt.runs.ledger import Ledger
from graphquilt.storage.blobs import BlobRef

Value = TypeVar("Value")

LOOK_SECONDS: Final = 1
_MOST_BYTES_VERIFIED: Final = 256 << 20
"""Where each blob has one copy, a new run is read whole if it is so small. Otherwise we look for each."""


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
        self._home = home
        self._connection = ExitStack()
        self._ledger: Ledger | None = None
        self._connected_to: tuple[object, ...] = ()
        self._newest: Run | None = None
        self._unfound: list[BlobRef] = []
        """Those of its blobs that have yet to be found sound."""
        self._reads_them = False
        self._opened = WeakSet[Run]()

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
        known = (each for each in (self.served, self.latest) if each and each.value.chosen.key == current.key)
        self.latest = next(known, None)
        self.latest = self.latest or Version(self._open(current), now)
        self.latest.current_at, self.looked_at, self._newest = now, began, None

    def _open(self, current: Chosen) -> Run:
        if not (self._newest and self._newest.chosen.key == current.key):
            self._opened.add(run := Run(self._home, current.record.id))
            if run.chosen.key != current.key:
                raise UnavailableError(f"{self._home} was restored while we opened run {run.id}")
            # A blob that the served run has too is no reason to stay with that.
            self._unfound = list(_needed(run) - _needed(self.served.value)) if self.served else []
            is_small = sum(ref.size for ref in self._unfound) <= _MOST_BYTES_VERIFIED
            self._reads_them = is_small and not Home(self._home, is_reader=True).cluster
            self._newest = run
        copies = self._newest.blobs.audit(self._unfound, deep=self._reads_them)
        self._unfound = [ref for ref, count in zip(self._unfound, copies, strict=True) if not count]
        if self._unfound:
            lost = BlobLostError([ref.digest for ref in self._unfound])
            raise UnavailableError(f"cannot load run {self._newest.id}: {lost}")
        return self._newest

    def _current(self) -> Chosen | None:
        home = Home(self._home, is_reader=True)
        if self._ledger is None or (home.generation, home.cluster) != self._connected_to:
            self._disconnect()
            if self.run is None and not home.exists():
                return None
            self._ledger = Ledger(self._connection.enter_context(closing(home.existing_catalog())))
            self._connected_to = home.generation, home.cluster
        record = self._ledger.current()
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
    """The blobs that an answer may take. The others are for the next night."""
    manifest = run.manifest
    unread = {
        manifest.row_sample,
        manifest.unseen,
        *(ref for shard in manifest.shards for ref in (shard.signatures, shard.stamps)),
    }
    return {ref for ref in manifest.refs if ref not in unread}
