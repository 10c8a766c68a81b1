"""A reader's connection to a home, and its hold on one run."""

import os
import threading
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress

from graphquilt.errors import AccessDeniedError, UnavailableError, UsageError
from graphquilt.home import Home
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import RunRecord
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.catalog import Lease

_CHECK_SECONDS = 10
_LATE_LOOKUP_SECONDS = 0.1
"""A lookup asks the other copy after this long, because its caller is waiting and the request is small."""


@contextmanager
def connected(home: Home) -> Iterator[tuple[Ledger, Blobs]]:
    with closing(home.existing_catalog()) as catalog, closing(home.blobs()) as blobs:
        yield Ledger(catalog), blobs


class Pin:
    """Stops retention from deleting a run until it is closed. The reads themselves never use the catalog."""

    def __init__(self, home: str | os.PathLike[str], run_id: str | None) -> None:
        self.home = Home(home)
        self.closed = threading.Event()
        with ExitStack() as stack:
            self.ledger, self.blobs = stack.enter_context(connected(self.home))
            self.lookup_blobs = stack.enter_context(closing(self.home.blobs(late=_LATE_LOOKUP_SECONDS)))
            self.record, self._hold = _hold_published(self.ledger, run_id)
            self._connections = stack.pop_all()
        self._changing = threading.Lock()
        threading.Thread(target=self._keep_holding, name="pin", daemon=True).start()

    def close(self) -> None:
        with self._changing:
            self.closed.set()
            if self._hold:
                self._hold.release()
            self._connections.close()

    def _keep_holding(self) -> None:
        """Take a lease if there is none, or if it ran out while this reader was paused or cut off."""
        while not self.closed.wait(_CHECK_SECONDS):
            with self._changing, suppress(UnavailableError, UsageError):
                if not self.closed.is_set() and not (self._hold and self._hold.alive):
                    if self._hold:
                        self._hold.release()
                    self._hold = self.ledger.hold(self.record.id)


def _hold_published(ledger: Ledger, run_id: str | None) -> tuple[RunRecord, Lease | None]:
    while True:
        record = ledger.current() if run_id is None else ledger.run(run_id)
        if record is None:
            raise UsageError("no run has been published yet; `graphquilt runs` lists those that were started")
        if not record.has_vectors:
            raise UsageError(f"run {record.id} is {record.state}: only a published or held run has vectors")
        try:
            return record, ledger.hold(record.id)
        except (AccessDeniedError, UnavailableError):  # We may only read, or the catalog is full.
            return record, None
        except UsageError:  # Retention deleted it between the two calls, so look again.
            continue
