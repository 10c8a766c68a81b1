"""The jobs that a driver keeps going in the background, beside its runs."""

import logging
import random
import threading
import time
from collections.abc import Callable
from typing import Final

from graphquilt.driver import chores
from graphquilt.driver.election import DeposedError
from graphquilt.driver.fleet import Fleet
from graphquilt.errors import GraphquiltError
from graphquilt.runs.copies import short_of_copies
from graphquilt.storage.blobs import BlobRef

log = logging.getLogger(__name__)

LONGEST_REST_SECONDS: Final = 2 * 3600.0
"""The longest pause between two rounds of a job, however long the job took."""
REPAIR_SECONDS: Final = 3.0
SPOT_CHECK_BLOBS: Final = 100
FULL_CHECK_SHARE: Final = 0.01
"""The share of a core to spend on checking every blob, when the samples have shown nothing wrong."""


class Jobs:
    """Repeats each job in a thread of its own, until this is closed. No error ends a job."""

    def __init__(self) -> None:
        self._wakeups: dict[Callable[[], object], threading.Event] = {}
        self._closed = False

    def repeat(self, job: Callable[[], object], seconds: float, *, share: float = 1) -> None:
        """Run the job every so many `seconds`, but for no more than a `share` of the time."""
        self._wakeups[job] = threading.Event()
        threading.Thread(target=self._repeat, args=[job, seconds, share], daemon=True).start()

    def hasten(self, job: Callable[[], object]) -> None:
        self._wakeups[job].set()

    def close(self) -> None:
        self._closed = True
        for wakeup in self._wakeups.values():
            wakeup.set()

    def _repeat(self, job: Callable[[], object], seconds: float, share: float) -> None:
        wakeup = self._wakeups[job]
        while not self._closed:
            began = time.monotonic()
            try:
                job()
            except (GraphquiltError, DeposedError) as error:
                log.warning("background job postponed", extra={"job": job.__name__, "reason": str(error)})
                began = time.monotonic()
            except Exception:  # The next leader would meet this error too, so it must not end our term.
                log.exception("background job failed", extra={"job": job.__name__})
            busy = time.monotonic() - began
            wakeup.wait(min(max(seconds, busy / share - busy), LONGEST_REST_SECONDS))
            wakeup.clear()


class Repairer:
    """Copies again the blobs that are short of copies. It asks what the stores have, and reads no data."""

    def __init__(
        self, fleet: Fleet, *, lasting: Callable[[], list[BlobRef]], passing: Callable[[], list[BlobRef]]
    ) -> None:
        """`lasting` lists the blobs that are slow to list, and `passing` those of the run under way."""
        self._fleet = fleet
        self._list_lasting = lasting
        self._passing = passing
        self._lasting: list[BlobRef] = []
        self._full_check_due = 0.0
        self.lost = 0
        """How many blobs had no copy at the last full check."""

    def wanted(self) -> list[BlobRef]:
        """Every blob that must have all its copies, listed afresh."""
        self._lasting = self._list_lasting()
        return self._lasting + self._passing()

    def repair(self) -> None:
        if time.monotonic() < self._full_check_due and self._passes_spot_check():
            return
        began = time.thread_time()
        # A thorough audit would ask every store about each of the thousands that are freed meanwhile.
        short = short_of_copies(self._fleet.blobs, list(set(self.wanted())), quick=True)
        lost = set(chores.repair(self._fleet, self._still_wanted(short)))
        self._full_check_due = time.monotonic() + (time.thread_time() - began) / FULL_CHECK_SHARE
        self.lost = len(lost.intersection(self.wanted())) if lost else 0

    def _passes_spot_check(self) -> bool:
        """A lost store shows even in a small sample."""
        refs = self._lasting + self._passing()
        sample = random.sample(refs, min(len(refs), SPOT_CHECK_BLOBS))
        return not self._still_wanted(short_of_copies(self._fleet.blobs, sample))

    def _still_wanted(self, refs: list[BlobRef]) -> list[BlobRef]:
        """Most blobs that seem to lack copies were simply freed while we looked."""
        return list(set(refs).intersection(self._lasting + self._passing())) if refs else []
