"""Checks that the blobs which must last have all their copies."""

from collections.abc import Callable, Collection
from typing import Final, NamedTuple

from graphquilt.errors import BlobLostError
from graphquilt.inputs.snapshot import snapshot_blobs
from graphquilt.inputs.stored import StoredGraphs
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import RunRecord, State
from graphquilt.storage.blobs import BlobRef, Blobs, is_scratch

SHORT_PING_SECONDS: Final = 1.0
LONG_PING_SECONDS: Final = 10.0


class Verdict(NamedTuple):
    refs: list[BlobRef]
    problems: list[str]


def absent_stores(blobs: Blobs, say: Callable[[str], None]) -> list[str]:
    """The storage nodes that do not answer. If any is slow, `say` is told before we wait for it."""
    if not (slow := blobs.unreachable(SHORT_PING_SECONDS)):
        return []
    say(f"no answer yet from {', '.join(slow)}; waiting up to {LONG_PING_SECONDS:g} s")
    return blobs.unreachable(LONG_PING_SECONDS)


def verify(ledger: Ledger, blobs: Blobs, run: RunRecord, absent: Collection[str] = ()) -> Verdict:
    """Read every copy of every blob that the run keeps. Copies on the `absent` nodes do not count."""
    refs = ledger.kept(run)
    problems = []
    for ref, (sound, corrupt) in zip(refs, blobs.examine(refs, without=absent), strict=True):
        if sound < blobs.copies:
            problems.append(
                f"{ref.space}/{ref.digest} has {sound} sound copies, and should have {blobs.copies}"
            )
        if corrupt:
            problems.append(f"{ref.space}/{ref.digest} has a corrupt copy")
    return Verdict(refs, problems)


def short_of_copies(blobs: Blobs, refs: list[BlobRef], *, quick: bool = False) -> list[BlobRef]:
    """The blobs that have too few copies. This asks the stores what they have, and reads no data."""
    copies = blobs.audit(refs, deep=False, quick=quick)
    return [ref for ref, found in zip(refs, copies, strict=True) if found < blobs.copies]


def find_lost(blobs: Blobs, suspects: list[BlobRef], stored: Callable[[], list[BlobRef]]) -> list[BlobRef]:
    """Repair the blobs that a task could not read, and return those that have no sound copy.

    Whatever destroyed one blob of scratch has probably destroyed others, so all that the run has `stored` is
    then looked for. Otherwise each loss would be found only after the one before it had been made good.
    """
    lost = blobs.repair(suspects, deep=True)
    if any(is_scratch(ref.space) for ref in lost):
        others = [ref for ref in set(stored()).difference(suspects) if is_scratch(ref.space)]
        lost += [ref for ref, found in zip(others, blobs.audit(others, deep=False), strict=True) if not found]
    return lost


class Inventory:
    """Lists the blobs that the leader must keep repaired. It caches each run's list until the run changes."""

    def __init__(self, ledger: Ledger, blobs: Blobs) -> None:
        self._ledger = ledger
        self._blobs = blobs
        self._known: dict[tuple[str, State, float | None, bool], list[BlobRef]] = {}
        self._graph_spaces: set[str] | None = None
        self._graph_blobs: list[BlobRef] = []

    def refs(self) -> list[BlobRef]:
        """All such blobs, except the new ones of the run that is being driven, which its driver knows."""
        known = {}
        needed = self._ledger.holds.spaces()
        refs: list[BlobRef] = []
        for run, _ in self._ledger.all_stored():
            key = (run.work_space, run.state, run.ended, run.made_room)
            if not run.retired or run.space in needed:
                try:
                    known[key] = self._known.get(key) or self._of_run(run)
                except BlobLostError:  # Its snapshot cannot be listed, but its partitions still need repair.
                    refs += self._ledger.kept(run)
        self._known = known
        return refs + [ref for listed in known.values() for ref in listed] + self._of_graphs()

    def _of_graphs(self) -> list[BlobRef]:
        """A graph may have 40,000 files, so they are listed again only when a part has come or gone."""
        graphs = StoredGraphs(self._ledger.catalog, self._blobs)
        if (spaces := graphs.spaces()) != self._graph_spaces:
            refs = []
            is_complete = True
            for url in graphs.urls():
                try:
                    refs += graphs.blobs(url)
                except BlobLostError:
                    is_complete = False
            self._graph_blobs = refs
            self._graph_spaces = spaces if is_complete else None
        return self._graph_blobs

    def _of_run(self, run: RunRecord) -> list[BlobRef]:
        if run.is_resumable and not run.made_room:
            return self._ledger.kept(run) + snapshot_blobs(self._blobs, run.spec.snapshot)
        return self._ledger.kept(run)
