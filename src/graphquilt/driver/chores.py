"""Exports and repairs. Their tasks go through a dispatcher as a run's do, but need no receipts."""

import itertools
import math
import random
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, suppress
from typing import TYPE_CHECKING, Final

from graphquilt.dataflow.tasks import Result
from graphquilt.driver.board import Assignment
from graphquilt.driver.dispatcher import Dispatcher
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.health import Health
from graphquilt.driver.loop import Loop
from graphquilt.driver.requests import ExportRequest, Outcome, RepairRequest, Request, TaskSuccess
from graphquilt.errors import GraphquiltError, UnavailableError
from graphquilt.runs.copies import SHORT_PING_SECONDS, in_need_of_repair, short_of_copies
from graphquilt.runs.patience import PATIENCE_SECONDS
from graphquilt.runs.records import TaskId
from graphquilt.storage.blobs import BlobRef, is_scratch
from graphquilt.storage.formats import SPARE, fewest_copies
from graphquilt.storage.grouping import grouped
from graphquilt.storage.kinds import can_be_remade

if TYPE_CHECKING:
    from graphquilt.published.export.tasks import ExportTask, Written

BYTES_PER_REPAIR: Final = 64 << 20
"""A smaller share of a repair is not worth a task."""
MOST_REPAIRS: Final = 64
SHARED_REPAIR_SECONDS: Final = 60.0
"""How long the workers get for a round of repairs, before the driver does whatever is left."""
BYTES_PER_ROUND: Final = MOST_REPAIRS << 30
"""A link of 1 Gbit/s carries one worker's share of this in a sixth of that time."""
WATCH_SECONDS: Final = 0.5
_COUNTERS: Final = 2
"""How many workers are asked to count copies. One of them may be cut off too."""
REPAIR_SECONDS: Final = 3.0
"""How often to look for blobs that are short of copies."""
SPOT_CHECK_BLOBS: Final = 100
FULL_CHECK_SHARE: Final = 0.01
"""The share of a core to spend on checking every blob, when the samples have shown nothing wrong."""
SILENCE_SECONDS: Final = 60.0, 600.0
"""A blob that is still saved waits for a silent store as long as one link would take to copy all such, within
these limits. A store that is paused or restarted is back by then."""
_LINK_BYTES_PER_SECOND: Final = 100e6


def export(
    fleet: Fleet, tasks: "Sequence[ExportTask]", watch: Callable[[], None] | None = None
) -> "list[Written]":
    from graphquilt.published.export.tasks import Written  # It loads the compiler, which is slow.

    requests = [ExportRequest(export=task.model_dump_json()) for task in tasks]
    results = _perform(fleet, "export", requests, watch=watch)
    return [Written.model_validate(result.facts) for result in results]


def repair(
    fleet: Fleet,
    refs: list[BlobRef],
    *,
    without: tuple[str, ...] = (),
    still_wanted: Callable[[list[BlobRef]], list[BlobRef]] = list,
    is_cached: Callable[[BlobRef], bool] = lambda _: False,
) -> list[BlobRef]:
    """Bring the blobs back to all their copies if possible, and return those that have none.

    A lost machine may have held 20 GB, and a zone terabytes. Through the driver that would take hours, in
    which a second loss might take the last copies. So the workers do it in rounds, and we check each.
    """
    lost = []
    for some in map(still_wanted, _rounds(refs, is_cached)):
        count = min(len(some), MOST_REPAIRS, math.ceil(sum(ref.size for ref in some) / BYTES_PER_REPAIR))
        # After a failover all the workers are loading. Only those that are leaving cannot wait for that.
        machines = fleet.engine.machines().values()
        if count > 1 and any(each.code_version or (each.is_starting and not without) for each in machines):
            some.sort(key=lambda ref: ref.size)
            shares = [RepairRequest(repair=some[number::count], without=without) for number in range(count)]
            with suppress(GraphquiltError):
                _perform(fleet, "repair", shares, seconds=SHARED_REPAIR_SECONDS)
        lost += fleet.blobs.repair(some, deep=False, without=without, patient=False)
    lost = still_wanted(lost)
    return lost and fleet.blobs.repair(lost, deep=False, without=without)


def _is_cheap(ref: BlobRef, is_cached: Callable[[BlobRef], bool]) -> bool:
    return can_be_remade(ref.space) or is_cached(ref)


def _rounds(refs: list[BlobRef], is_cached: Callable[[BlobRef], bool]) -> Iterator[list[BlobRef]]:
    """What cannot be made again goes first, and shares no round with what can."""
    kinds = grouped((_is_cheap(ref, is_cached), ref) for ref in refs)
    for _, some in sorted(kinds.items()):
        ends = itertools.accumulate(ref.size for ref in some)
        yield from grouped(
            (end // BYTES_PER_ROUND, ref) for end, ref in zip(ends, some, strict=True)
        ).values()


def short_to_the_workers(fleet: Fleet, refs: list[BlobRef]) -> list[BlobRef]:
    """The blobs, less those of which a worker has counted all the copies."""
    whole: set[int] = set()
    requests = [RepairRequest(repair=refs, only_count=True)] * min(_COUNTERS, len(fleet.engine.machines()))
    with suppress(GraphquiltError):
        for result in _perform(fleet, "count", requests, seconds=SHARED_REPAIR_SECONDS):
            whole.update(result.facts.get("whole", ()))
    return [ref for position, ref in enumerate(refs) if position not in whole]


def _perform(
    fleet: Fleet,
    chore: str,
    requests: Sequence[Request],
    seconds: float = math.inf,
    watch: Callable[[], None] | None = None,
) -> list[Result]:
    """Have every request answered, within so many seconds, unless `watch` raises."""
    results: dict[int, Result] = {}
    loop = Loop()
    began = last_well = loop.now()

    def on_outcome(task: TaskId, _: str, outcome: Outcome) -> None:
        nonlocal last_well
        if isinstance(outcome, TaskSuccess):
            results[task.number] = outcome.result
            last_well = loop.now()

    common = Request()
    unstarted = list(enumerate(requests))
    # A machine that cannot see an export's place is not sick, so these strikes are kept apart.
    health = Health()
    health.silent_stores = fleet.health.silent_stores
    with closing(Dispatcher(fleet, loop, health, on_outcome)) as dispatcher, ExitStack() as stack:
        stack.callback(fleet.running_chores.discard, dispatcher)
        if watch:
            stack.callback(loop.close)
            loop.repeat(watch, WATCH_SECONDS)
        while len(results) < len(requests):
            fleet.check_term()
            dispatcher.advance()
            while unstarted and dispatcher.machines.fit:
                number, request = unstarted.pop()
                particulars = request.model_dump(mode="json", exclude=set(Request.model_fields))
                dispatcher.start(
                    Assignment(TaskId(chore, number), common, particulars, len(requests), is_urgent=True)
                )
            dispatcher.submit()
            loop.turn()
            fleet.note_chore(dispatcher, is_running=dispatcher.is_working)
            if dispatcher.machines.fit and not dispatcher.is_troubled:
                last_well = loop.now()
            if loop.now() > min(began + seconds, last_well + PATIENCE_SECONDS):
                raise UnavailableError(f"gave up {dispatcher.obstacle() or 'waiting for the workers'}")
    return [results[number] for number in range(len(requests))]


class Repairer:
    """Copies again the blobs that are short of copies. It asks what the stores have, and reads no data."""

    def __init__(
        self,
        fleet: Fleet,
        *,
        lasting: Callable[[], list[BlobRef]],
        passing: Callable[[], list[BlobRef]],
        is_cached: Callable[[BlobRef], bool] = lambda _: False,
    ) -> None:
        """`lasting` lists the blobs that are slow to list, and `passing` those of the run under way."""
        self._fleet = fleet
        self._list_lasting = lasting
        self._passing = passing
        self._is_cached = is_cached
        self._lasting: list[BlobRef] = []
        self._full_check_due = 0.0
        self.lost = 0
        """How many blobs had no copy at the last full check."""
        self.missing: set[BlobRef] = set()
        """Those of them that are neither scratch nor cached."""
        self.short = 0
        """How many precious blobs that check could not bring back to all their copies."""
        self.store_starts: dict[str, str] = {}
        """The latest start that is known of each store. A new one makes a full check due."""
        self.counted: dict[str, str] = {}
        """The starts that were known before that check began. It is empty while new damage is repaired."""
        self._left: set[BlobRef] = set()
        """The precious blobs that still seemed damaged after that check."""
        self.makes_extras = True
        """Not while a run needs their room."""
        self._waiting_since: dict[BlobRef, float] = {}

    def wanted(self) -> list[BlobRef]:
        """Every blob that must have all its copies, listed afresh. Nothing could mend a spare."""
        self._lasting = [ref for ref in self._list_lasting() if not ref.space.endswith(SPARE)]
        return self._lasting + self._passing()

    def repair(self) -> None:
        starts = self.store_starts
        if starts == self.counted and time.monotonic() < self._full_check_due and self._passes_spot_check():
            return
        began = time.thread_time()
        # A thorough audit would ask every store about each of the thousands that are freed meanwhile.
        damaged = self._still_wanted(in_need_of_repair(self._fleet.blobs, list(set(self.wanted()))))
        precious = [ref for ref in damaged if not is_scratch(ref.space)]
        if not self._left.issuperset(precious):
            self.counted = {}
        waiting = self._can_wait(precious)
        due = [ref for ref in damaged if ref not in waiting]
        lost = set(repair(self._fleet, due, still_wanted=self._still_wanted, is_cached=self._is_cached))
        short = {*waiting, *short_of_copies(self._fleet.blobs, list(set(precious).difference(lost, waiting)))}
        self._left = set(in_need_of_repair(self._fleet.blobs, precious))
        rested = time.monotonic() + (time.thread_time() - began) / FULL_CHECK_SHARE
        self._full_check_due = min([rested, *waiting.values()])
        wanted = self.wanted() if lost or short else ()
        self.lost = len(lost.intersection(wanted))
        self.missing = {ref for ref in lost.intersection(wanted) if not _is_cheap(ref, self._is_cached)}
        self.short = len(short.union(ref for ref in lost if not is_scratch(ref.space)).intersection(wanted))
        self.counted = starts

    def _can_wait(self, damaged: list[BlobRef]) -> dict[BlobRef, float]:
        """Those that lack only an extra copy, which had better not be made yet, and until when."""
        blobs, now = self._fleet.blobs, time.monotonic()
        fewest, saved = fewest_copies(blobs.copies), []
        if (
            damaged
            and blobs.copies > fewest
            and (not self.makes_extras or blobs.unreachable(SHORT_PING_SECONDS))
        ):
            examined = zip(damaged, blobs.examine(damaged, deep=False, quick=True), strict=True)
            saved = [ref for ref, (sound, corrupt) in examined if sound >= fewest and not corrupt]
        self._waiting_since = {ref: self._waiting_since.get(ref, now) for ref in saved}
        if not self.makes_extras:
            return dict.fromkeys(saved, math.inf)
        least, most = SILENCE_SECONDS
        patience = min(max(sum(ref.size for ref in saved) / _LINK_BYTES_PER_SECOND, least), most)
        return {ref: since + patience for ref, since in self._waiting_since.items() if now < since + patience}

    def _passes_spot_check(self) -> bool:
        """A lost store shows even in a small sample. An extra copy that could not be made is no news."""
        refs = self._lasting + self._passing()
        sample = random.sample(refs, min(len(refs), SPOT_CHECK_BLOBS))
        short = set(short_of_copies(self._fleet.blobs, sample))
        known = list(short & self._left)
        return not self._still_wanted([*(short - self._left), *(known and self._fleet.blobs.unsaved(known))])

    def _still_wanted(self, refs: list[BlobRef]) -> list[BlobRef]:
        """Most blobs that seem to lack copies were simply freed while we looked."""
        return list(set(refs).intersection(self._lasting + self._passing())) if refs else []
