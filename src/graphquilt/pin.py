"""Choosing a published run, and keeping it from retention for as long as it is read."""

import _thread
import gc
import os
import threading
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from itertools import count
from typing import NamedTuple

from graphquilt.errors import (
    AccessDeniedError,
    GraphquiltError,
    UnavailableError,
    UnknownRunError,
    UsageError,
)
from graphquilt.forks import Heirs, after_fork, cached_property, never_finalise
from graphquilt.home import Home
from graphquilt.inputs.erased import Erased
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import RunRecord
from graphquilt.runs.steps import Steps
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.catalog import CatalogReplacedError, Lease
from graphquilt.storage.catalog.commit_log import NotWrittenError

_CHECK_SECONDS = 10
_CHECKS_PER_LIST = 3
"""So a reader that is open learns of an erasure within a minute, even if one look fails."""
_LATE_LOOKUP_SECONDS = 0.1
"""A lookup asks the other copy after this long, because its caller is waiting and the request is small."""
_is_collecting = False


def _note_collection(phase: str, _: object) -> None:
    global _is_collecting
    _is_collecting = phase == "start"


gc.callbacks.append(_note_collection)


@contextmanager
def connected(home: Home) -> Iterator[tuple[Ledger, Blobs]]:
    with closing(home.existing_catalog()) as catalog, closing(home.blobs()) as blobs:
        yield Ledger(catalog), blobs


class Chosen(NamedTuple):
    """A run that one process holds open. By this, another can open the very same without the catalog."""

    record: RunRecord
    generation: str

    @property
    def night(self) -> tuple[str, str, BlobRef | None]:
        """After a restore, a run's blobs are elsewhere, another may get its ID, and it may be made again."""
        return self.record.work_space, self.generation, self.record.manifest

    @property
    def key(self) -> tuple[object, ...]:
        return self.night, self.record.contents, self.record.id


class _Connections:
    """One process's clients of a home. The catalog is opened on first use, since reads do not need it."""

    def __init__(self, location: str | os.PathLike[str], generation: str | None = None) -> None:
        self.home = Home(location, is_reader=True, generation=generation)
        self._stack = ExitStack()

    @cached_property
    def ledger(self) -> Ledger:
        return Ledger(self._stack.enter_context(closing(self.home.existing_catalog())))

    def blobs(self, late: float | None = None) -> Blobs:
        return self._stack.enter_context(closing(self.home.blobs(late=late)))

    def refresh(self) -> bool:
        """Whether cluster.toml has changed. If so, later clients go by the new one."""
        if not self.home.cluster:
            return False
        home = Home(self.home.location, is_reader=True)
        if home.cluster in (None, self.home.cluster):
            return False
        self.home = home
        vars(self).pop("ledger", None)
        return True

    def close(self) -> None:
        self._stack.close()


class Pin:
    """Stops retention from deleting a run until it is closed. The reads themselves never use the catalog.

    A forked child leaves all that it inherits alone, and gets connections and a hold of its own.
    """

    def __init__(self, home: str | os.PathLike[str], run: str | Chosen | None) -> None:
        self.closed = threading.Event()
        self._connecting = threading.Lock()
        self._changing = threading.Lock()
        self._connections = _Connections(home, run.generation if isinstance(run, Chosen) else None)
        self._is_held_by_another = isinstance(run, Chosen)
        self._is_inherited = False
        self._hold_is_outdated = False
        """Whether it is renewed by an earlier cluster.toml, whose addresses may all be gone."""
        with ExitStack() as undo:
            undo.callback(self._connections.close)
            self._hold: Lease | None = None
            self._reader_lock: ExitStack | None = None
            self.erased = Erased()
            """The home's list. Whoever holds the run for us must set it."""
            if isinstance(run, Chosen):
                self._open_blobs()
                self.record = run.record
            else:
                ledger = self.ledger
                self._open_blobs()
                self.erased = Erased.read(ledger.catalog, self.blobs)
                self.record, self._hold, self._reader_lock = _hold_published(ledger, self.blobs, run)
            undo.pop_all()
        self._heirs = Heirs()
        """The forked children that still count on our hold."""
        self._forebears: list[Heirs] = []
        """Those among whom this process is, until it has a hold of its own."""
        after_fork(self, Pin._inherit)
        threading.Thread(target=self._keep_holding, name="pin", daemon=True).start()

    @property
    def home(self) -> Home:
        return self._connections.home

    @property
    def ledger(self) -> Ledger:
        return self._connections.ledger

    def connect(self) -> None:
        """Call this before each use. It does nothing, except the first time in a forked child."""
        with self._connecting:
            if self._is_inherited:
                self._connections = _Connections(self.home.location, self.home.generation)
                self._open_blobs()
                self._is_inherited = False

    def learn_of_erasures(self) -> None:
        """Without the catalog we keep the list that we have, and an output is recorded as being that old."""
        with suppress(UnavailableError):
            try:
                self.erased = Erased.read(self.ledger.catalog, self.blobs, self.erased)
            except CatalogReplacedError:  # After a restore, the list goes on in other blobs than ours.
                with connected(Home(self.home.location, is_reader=True)) as (ledger, blobs):
                    if (erased := Erased.read(ledger.catalog, blobs)).digest != self.erased.digest:
                        self.erased = erased.loaded(blobs)

    def let_go(self) -> None:
        """The garbage collector runs in any thread, under whatever locks that holds. So it must not wait."""
        if _is_collecting:
            _thread.start_new_thread(self.close, ())  # Unlike a `Thread`, this takes no lock.
        else:
            self.close()

    def close(self) -> None:
        with self._changing:
            self.closed.set()
            self._leave_forebears()
            if self._reader_lock:
                self._reader_lock.close()
            has_heirs = self._heirs.close()
            if self._hold and has_heirs:
                self._hold.let_lapse()
            elif self._hold:
                self._hold.release()
            if not self._is_inherited:
                self._connections.close()

    def _open_blobs(self) -> None:
        self.blobs = self._connections.blobs()
        self.lookup_blobs = self._connections.blobs(late=_LATE_LOOKUP_SECONDS)

    def _inherit(self) -> None:
        is_closed = self.closed.is_set()
        # A thread of the parent may have held any of these.
        self.closed = threading.Event()
        self._connecting = threading.Lock()
        self._changing = threading.Lock()
        self._hold = None
        self._is_inherited = True
        never_finalise(self._connections)
        if is_closed:
            self.closed.set()
            return
        self._forebears.append(self._heirs)
        self._heirs = Heirs()
        threading.Thread(target=self._keep_holding, name="pin", daemon=True).start()

    def _leave_forebears(self) -> None:
        while self._forebears:
            self._forebears.pop().close()

    def _follow_the_cluster(self) -> None:
        """Its machines may all be replaced while we are open. Reads under way keep their old clients."""
        with self._changing, self._connecting, suppress(UnavailableError, UsageError):
            if not (self.closed.is_set() or self._is_inherited) and self._connections.refresh():
                self._hold_is_outdated = True
                self._open_blobs()

    def _keep_holding(self) -> None:
        """Take a lease if there is none, or if it ran out while this reader was paused or cut off."""
        for checks in count(1):
            if self.closed.wait(_CHECK_SECONDS):
                return
            self._follow_the_cluster()
            if self._is_held_by_another:
                continue
            with self._changing, suppress(GraphquiltError):
                if checks % _CHECKS_PER_LIST == 0 and not self.closed.is_set():
                    self.connect()
                    self.learn_of_erasures()
            with self._changing, suppress(UnavailableError, UsageError):
                is_held = self._hold and self._hold.alive and not self._hold_is_outdated
                if not self.closed.is_set() and not is_held:
                    self.connect()
                    # The catalog may still honour the old one, so that goes only once we have another.
                    doubted = self._hold
                    try:
                        # By its space: it may be retired by now, or a restore may have given away its ID.
                        if not (hold := self.ledger.holds.take(self.record.space, {})):
                            continue
                    except CatalogReplacedError:  # A restored catalog may still have the run.
                        if doubted:
                            doubted.let_lapse()
                        self._hold = None
                        vars(self._connections).pop("ledger", None)
                        continue
                    except (AccessDeniedError, NotWrittenError):
                        # The file of locks may have been replaced.
                        earlier, self._reader_lock = (
                            self._reader_lock,
                            self.ledger.holds.lock(self.record.space),
                        )
                        if earlier:
                            earlier.close()
                        continue
                    self._hold, self._hold_is_outdated = hold, False
                    if doubted:
                        doubted.release()
                    self._leave_forebears()


def _hold_published(
    ledger: Ledger, blobs: Blobs, run_id: str | None
) -> tuple[RunRecord, Lease | None, ExitStack | None]:
    has_failed = False
    while True:
        record = Steps(ledger).current() if run_id is None else Steps(ledger).find(run_id, blobs)
        if record is None:
            raise UsageError("no run has been published yet; `graphquilt runs` lists those that were started")
        if not record.has_vectors:
            raise UsageError(f"run {record.id} is {record.state}: only a published or held run has vectors")
        try:
            try:
                hold = ledger.hold(record.night)
            except (AccessDeniedError, UnavailableError) as error:
                if has_failed or isinstance(error, AccessDeniedError | NotWrittenError):
                    return (
                        record,
                        None,
                        _lock_alone(ledger, record),
                    )  # We may only read, or the catalog is full.
                has_failed = True  # Or else our link was down for a while.
                continue
            return record, hold, ledger.holds.lock(record.space)  # Unlike a hold, that outlasts a pause.
        except UnknownRunError:  # Retention deleted it between the two calls, so look again.
            continue


def _lock_alone(ledger: Ledger, record: RunRecord) -> ExitStack | None:
    """Retention retires a run before it last looks for locks. So ours counts unless it is retired.

    The last look also fails if we got no hold because we are cut off, while retention is not.
    """
    with ExitStack() as undo:
        if lock := ledger.holds.lock(record.space):
            undo.enter_context(lock)
        ledger.find(record.night)
        undo.pop_all()
    return lock
