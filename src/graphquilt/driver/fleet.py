"""All that a driver works with while it leads: the engine's machines, the blobs and the catalog."""

import math
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import cached_property

from graphquilt.driver.election import DeposedError, Term
from graphquilt.driver.health import Health
from graphquilt.driver.heartbeat import Heartbeat
from graphquilt.driver.parking import Parking
from graphquilt.driver.permits import Permits
from graphquilt.driver.speeds import SMALLEST_SHARE
from graphquilt.engines import Engine, Machine
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.pipeline_loader import load_pipeline
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.catalog.ownership import catalog_identity


@dataclass
class Fleet:
    engine: Engine
    ledger: Ledger
    blobs: Blobs
    permits: Permits
    term: Term
    health: Health
    heartbeat: Heartbeat = field(default_factory=Heartbeat)
    directions: str = ""
    """What a task needs in order to find the workers' stores, as of the last `note_stores`."""
    stores: dict[str, Machine] = field(default_factory=dict)
    """The workers whose stores are used even if the engine has dropped them, since they may be draining."""
    needs: list[Callable[[], list[BlobRef]]] = field(default_factory=list)
    """What lists the blobs of each run or table that is under way."""
    running_chores: set[object] = field(default_factory=set)
    """A token for each export or repair that has a task running. These go before a run's tasks."""
    parking: Parking | None = None
    """A cluster of our own needs none, since its stores stay."""
    is_leaving: bool = False
    """Whether to stop driving. The term lasts meanwhile, so that we may clear up on the workers."""
    _lock: threading.Lock = field(default_factory=threading.Lock)

    @cached_property
    def code_version(self) -> str:
        return str(load_pipeline().CODE_VERSION)

    @cached_property
    def catalog(self) -> str:
        """The catalog's identity, which stores demand of writers. Tasks get it from us."""
        return catalog_identity(self.ledger.catalog)

    def check_term(self) -> None:
        if self.is_leaving or not self.term.alive:
            raise DeposedError

    @contextmanager
    def keeping(self, needed: Callable[[], list[BlobRef]]) -> Iterator[None]:
        """Meanwhile the blobs that it lists are repaired, and are moved off the workers that leave."""
        self.needs.append(needed)
        try:
            yield
        finally:
            self.needs.remove(needed)

    def at_risk(self) -> list[BlobRef]:
        return [ref for needed in self.needs.copy() for ref in needed()]

    def note_chore(self, token: object, *, is_running: bool) -> None:
        if is_running:
            self.running_chores.add(token)
        else:
            self.running_chores.discard(token)

    def note_stores(self) -> None:
        """Tell the blobs which workers serve scratch now. This may wait for the home."""
        with self._lock:
            serving = {name: each for name, each in self.engine.machines().items() if each.store_url}
            machines = (self.stores | serving).items()
            self.blobs.note_stores(
                {name: machine.store_url for name, machine in machines if machine.store_url},
                {name: machine.zone for name, machine in machines if machine.zone},
            )
            self.directions = self.blobs.directions()

    def begin_night(self, speeds: Mapping[str, float], *, is_resumed: bool) -> None:
        """A link has had all day to go bad, or to be mended. Now that it is idle, one probe can tell."""
        suspects = {store: math.inf for store, speed in speeds.items() if speed < SMALLEST_SHARE}
        is_due = suspects or not is_resumed  # It would wait for the machine whose death made us the driver.
        lagging = self.blobs.probe(suspects, without=self.health.silent_stores) if is_due else {}
        self.health.speeds.begin_night(speeds, lagging, time.monotonic())

    def roster_of(self, space: str) -> Sequence[str]:
        """The machines that hold this space's blobs, in order. This may wait for the home."""
        self.note_stores()
        roster = self.blobs.roster_of(space)
        self.note_stores()  # The directions now include the space.
        return roster
