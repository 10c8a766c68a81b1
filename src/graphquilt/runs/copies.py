"""Checks that blobs have all their copies, and finds out what is lost.

Only an operator gives a blob up, and by its name.
A disk that has died, a volume that is mounted late and a machine that was resumed from a snapshot all lack
blobs in the same way, for any length of time. So a run waits for what it cannot make again. Giving a blob up
deletes nothing, and lasts only until a sound copy turns up.
"""

import time
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from functools import partial
from itertools import compress
from typing import Final, NamedTuple, cast

from graphquilt.dataflow.tasks import Replan
from graphquilt.errors import BlobMissedError, GraphquiltError, UsageError
from graphquilt.inputs.erased import LAST, Head, segments_of
from graphquilt.inputs.snapshot import snapshot_blobs
from graphquilt.inputs.splits import Snapshot
from graphquilt.inputs.stored import StoredGraphs, is_confirmation
from graphquilt.runs import sharing, steps, unknown
from graphquilt.runs.closing import meant_for_us
from graphquilt.runs.exporting.records import Exports
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import SPACE_PREFIX, RunRecord
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.catalog import Catalog, given_up, value_of
from graphquilt.storage.formats import FOR_NEXT_RUN, SCRATCH, SPARE, fewest_copies
from graphquilt.storage.kinds import Maker, can_be_remade, copies_wanted, maker_of

SHORT_PING_SECONDS: Final = 1.0
LONG_PING_SECONDS: Final = 10.0
_REPAIR_WAIT_SECONDS: Final = 20.0
SNAPSHOT_LOST: Final = "It is of the snapshot, which repeating the command puts back"
_MOST_LOST_BLOBS: Final = 2000
"""The catalog could not hold a much longer list."""


class Verdict(NamedTuple):
    refs: list[BlobRef]
    problems: list[str]


def name_of(ref: BlobRef) -> str:
    return f"{ref.space}/{ref.digest}"


def absent_stores(blobs: Blobs, say: Callable[[str], None]) -> list[str]:
    """The storage nodes that do not answer. If any is slow, `say` is told before we wait for it."""
    if not (slow := blobs.unreachable(SHORT_PING_SECONDS)):
        return []
    say(f"no answer yet from {', '.join(slow)}; waiting up to {LONG_PING_SECONDS:g} s")
    return blobs.unreachable(LONG_PING_SECONDS)


def are_readable(blobs: Blobs, refs: list[BlobRef]) -> bool:
    """Whether the nodes that answer promptly have a sound copy of each, and no corrupt one."""
    found = blobs.examine(refs, without=blobs.unreachable(SHORT_PING_SECONDS))
    return all(copies.sound and not copies.corrupt for copies in found)


class _Watched:
    """A blob store that remembers which blobs it could not read."""

    def __init__(self, blobs: Blobs) -> None:
        self._blobs = blobs
        self.unread: set[str] = set()

    def __getattr__(self, name: str) -> object:
        return getattr(self._blobs, name)

    def read_sections(self, wanted: Sequence[tuple[BlobRef, int]]) -> list[memoryview]:
        try:
            return self._blobs.read_sections(wanted)
        except BlobMissedError as error:
            self.unread.update(error.digests)
            raise


def _with_unread_lists(blobs: Blobs, check: Callable[[Blobs], Verdict]) -> Verdict:
    """A list that could not be read may be sound a moment later, but what it names has not been checked."""
    watched = _Watched(blobs)
    refs, problems = check(cast(Blobs, watched))
    unread = [ref for ref in refs if ref.digest in watched.unread and ref.digest not in " ".join(problems)]
    for ref in compress(unread, blobs.audit(unread, deep=False)):  # The others have been freed meanwhile.
        problems.append(f"{ref.space}/{ref.digest} failed to read, so what it lists is unchecked")
    return Verdict(refs, problems)


def verify(ledger: Ledger, blobs: Blobs, run: RunRecord, absent: Collection[str] = ()) -> Verdict:
    """Read every copy of every blob that the run keeps. Copies on the `absent` nodes do not count."""
    return _with_unread_lists(blobs, lambda watched: _verify(ledger, watched, run, absent))


def _verify(ledger: Ledger, blobs: Blobs, run: RunRecord, absent: Collection[str]) -> Verdict:
    of_steps = steps.blobs_up_to(blobs, run.step) if run.step else []
    kept = _lasting(ledger, blobs, run) + [ref for ref in of_steps if not can_be_remade(ref.space)]
    kept = meant_for_us(blobs, run, kept + sharing.lists_of(run))
    snapshot = _kept_snapshot(blobs, run)
    problems = _problems(blobs, kept, absent)
    of_snapshot = _problems(blobs, snapshot, absent)
    # No hold keeps a snapshot, so it may have been freed meanwhile.
    if of_snapshot and not ((now := ledger.stored(run.id)) and _keeps(now.record, run.spec.snapshot)):
        return Verdict(kept, [problem for _, problem in problems])
    return Verdict(kept + snapshot, [problem for _, problem in problems + of_snapshot])


def _keeps(run: RunRecord, snapshot: Snapshot) -> bool:
    return run.has_snapshot and run.spec.snapshot == snapshot


def _lasting(ledger: Ledger, blobs: Blobs, run: RunRecord, *, saved_partitions: bool = True) -> list[BlobRef]:
    """A lost manifest is among these, but what it shares with earlier runs is then unknown."""
    refs = ledger.kept(run, saved_partitions=saved_partitions)
    with suppress(BlobMissedError):
        refs += sharing.published_again(blobs, run)
    return list(dict.fromkeys(refs + _giving_axes(blobs, run.axes_from)))


def _giving_axes(blobs: Blobs, lent: BlobRef | None) -> list[BlobRef]:
    """The blobs of another run from which the axes that it has lent are read."""
    if not lent:
        return []
    from graphquilt.published.format import read_outline, read_vector_tables  # `cancel` has no need of Numba.

    with suppress(BlobMissedError):
        if not read_outline(blobs, lent).has_axes:
            return [lent, *read_vector_tables(blobs, lent)]
    return [lent]


def _kept_snapshot(blobs: Blobs, run: RunRecord) -> list[BlobRef]:
    snapshot = run.spec.snapshot
    if not _keeps(run, snapshot):
        return []
    try:
        return list(dict.fromkeys(snapshot_blobs(blobs, snapshot) + sharing.lists_in(snapshot)))
    except BlobMissedError:
        return [snapshot.listing]


def verify_the_rest(
    ledger: Ledger, blobs: Blobs, verified: Collection[BlobRef], absent: Collection[str] = ()
) -> Verdict:
    """Likewise for all else that the home keeps."""
    return _with_unread_lists(blobs, lambda watched: _verify_the_rest(ledger, watched, verified, absent))


def _verify_the_rest(
    ledger: Ledger, blobs: Blobs, verified: Collection[BlobRef], absent: Collection[str]
) -> Verdict:
    inventory = Inventory(ledger, blobs, absent)
    named = inventory.named()
    unnamed = unknown.unnamed_blobs(ledger, blobs, named)
    refs = sorted({*named, *unnamed, *inventory.holes_in_caches}.difference(verified))
    unconfirmed = unknown.unconfirmed(ledger, blobs, unnamed)
    cached = [
        ref for ref in refs if inventory.is_only_cached(ref) and maker_of(ref.space) is not Maker.NEXT_STEP
    ]
    problems = _problems(
        blobs, refs, absent, lambda: inventory.all_kept() + inventory.holes_in_caches, unconfirmed
    )
    notes = {digest: f" (run {run.id} did without it)" for run in ledger.runs() for digest in run.spec.lost}
    notes |= {ref.digest: " (it is only cached, and a run with --reread replaces it)" for ref in cached}
    return Verdict(refs, [text + notes.get(ref.digest, "") for ref, text in problems])


def remarks(ledger: Ledger, blobs: Blobs, absent: Collection[str] = ()) -> list[str]:
    """What is no problem, but costs time or room."""
    found = []
    for run in ledger.runs():
        is_missing = run.cache and not sharing.still_there(blobs, [run.cache], absent)
        if is_missing and (now := ledger.stored(run.id)) and now.record.cache:
            found.append(f"run {run.id} has no cache any more, so the next run reads its input again")
    if unknown.is_any_preserved(ledger):
        found.append("blobs are kept for runs that the catalog does not know, until `adopt --delete-unknown`")
    return found


def _problems(
    blobs: Blobs,
    refs: list[BlobRef],
    absent: Collection[str],
    among_kept: Callable[[], list[BlobRef]] | None = None,
    unconfirmed: Collection[BlobRef] = (),
) -> list[tuple[BlobRef, str]]:
    """One look may meet a blob that is being written or deleted, or a store that cannot tell just then.

    So a missing copy counts only if a second look misses it too. `among_kept` lists what has not been freed.
    Nobody was ever promised the copies of the `unconfirmed` blobs.
    """
    examined = dict(zip(refs, blobs.examine(refs, without=absent), strict=True))

    def wanted(ref: BlobRef) -> int:
        return 0 if ref in unconfirmed else copies_wanted(ref.space, blobs.copies)

    def short() -> list[BlobRef]:
        return [ref for ref in examined if examined[ref].sound < wanted(ref)]

    def drop_freed() -> None:
        if among_kept and (short() or any(found.corrupt for found in examined.values())):
            for ref in examined.keys() - among_kept():
                del examined[ref]

    drop_freed()
    mended = [] if absent else _await_late_copies(blobs, short())
    if doubtful := sorted({*mended, *(ref for ref in short() if not examined[ref].corrupt)}):
        examined.update(zip(doubtful, blobs.examine(doubtful, without=absent), strict=True))
        drop_freed()
    crowded = blobs.crowded_zones(short(), absent)
    problems = []
    for ref, (sound, corrupt) in examined.items():
        name = name_of(ref)
        if ref in crowded:
            problems.append((ref, f"{name} has several copies in the zone {crowded[ref]}"))
        elif sound < wanted(ref):
            problems.append((ref, f"{name} has {sound} sound copies, and should have {wanted(ref)}"))
        if corrupt:
            problems.append((ref, f"{name} has a corrupt copy"))
    return problems


def _await_late_copies(blobs: Blobs, short: list[BlobRef]) -> list[BlobRef]:
    """Returns those that the leader has mended meanwhile.

    A write goes on without a slow store's extra copy, and an upload writes its confirmation after its commit.
    """

    def is_any_late(refs: list[BlobRef]) -> bool:
        has_extras = blobs.copies > fewest_copies(blobs.copies)
        is_confirming = bool(blobs.nodes) and any(map(is_confirmation, refs))
        return is_confirming or (has_extras and len(blobs.unsaved(refs)) < len(refs))

    deadline = time.monotonic() + _REPAIR_WAIT_SECONDS
    lacking = short
    while lacking and is_any_late(lacking) and time.monotonic() < deadline:
        time.sleep(1)
        lacking = short_of_copies(blobs, lacking)
    return sorted(set(short).difference(lacking))


def short_of_copies(blobs: Blobs, refs: list[BlobRef], *, quick: bool = False) -> list[BlobRef]:
    """The blobs that have too few copies. This asks the stores what they have, and reads no data."""
    copies = blobs.audit(refs, deep=False, quick=quick)
    return [
        ref for ref, found in zip(refs, copies, strict=True) if found < copies_wanted(ref.space, blobs.copies)
    ]


def warn_of_missing_extras(
    blobs: Blobs, refs: Callable[[], list[BlobRef]], say: Callable[[str], None]
) -> None:
    """Nothing waits for an extra copy, so whoever has just been told that these blobs are saved must know."""
    if blobs.copies > fewest_copies(blobs.copies):
        with suppress(GraphquiltError):
            if short := short_of_copies(blobs, refs()):
                say(
                    f"warning: {len(short):,} blob(s) have fewer than {blobs.copies} copies, so fewer lost "
                    "disks would destroy them. The rest are made once stores are up and have room: "
                    "see `graphquilt cluster status`"
                )


def in_need_of_repair(blobs: Blobs, refs: list[BlobRef]) -> list[BlobRef]:
    """The blobs of which the likely holders have too few copies, or one that is known to be corrupt."""
    examined = zip(refs, blobs.examine(refs, deep=False, quick=True), strict=True)
    return [
        ref for ref, (sound, corrupt) in examined if sound < copies_wanted(ref.space, blobs.copies) or corrupt
    ]


def out_of_reach(blobs: Blobs, refs: list[BlobRef], silent: Collection[str] = ()) -> list[BlobRef]:
    """Those of which no store that answers promptly has a sound copy. This is for what can be made again."""
    if refs and not silent and len(silent := blobs.unreachable(SHORT_PING_SECONDS)) == len(blobs.nodes) > 0:
        return []  # It is we who are cut off.
    return [
        ref for ref, found in zip(refs, blobs.examine(refs, without=silent), strict=True) if not found.sound
    ]


def find_lost(blobs: Blobs, suspects: list[BlobRef], stored: Callable[[], list[BlobRef]]) -> list[BlobRef]:
    """Repair the blobs that a task could not read, and return those that have no sound copy.

    Whatever destroyed one blob of scratch has probably destroyed others, so all that the run has `stored` is
    then looked for. Otherwise each loss would be found only after the one before it had been made good.
    If it is there but corrupt, as after a power cut, the others are read too. Scratch waits for no machine
    that is silent while most answer. Should that come back, what is being made again is called off.
    """
    silent = blobs.few_silent(SHORT_PING_SECONDS)
    kinds = (FOR_NEXT_RUN, SCRATCH) if silent else FOR_NEXT_RUN
    passing = [ref for ref in suspects if ref.space.endswith(kinds)]
    lost = out_of_reach(blobs, passing, silent)
    if within_reach := [ref for ref in passing if ref not in lost]:
        lost += blobs.repair(within_reach, deep=True, without=silent)
    lost += blobs.repair([ref for ref in suspects if ref not in passing], deep=True)
    sought = kinds if silent else SCRATCH
    if gone := [ref for ref in lost if ref.space.endswith(sought)]:
        deep = any(copies.corrupt for copies in blobs.examine(gone, quick=True, without=silent))
        others = [ref for ref in set(stored()).difference(suspects) if ref.space.endswith(sought)]
        for quick in (True, False):  # Every store is asked only about those that seem to have no copy at all.
            found = blobs.examine(others, deep=deep, quick=quick, without=silent)
            others = [ref for ref, copies in zip(others, found, strict=True) if not copies.sound]
        lost += others
    return lost


def found_again(blobs: Blobs, refs: list[BlobRef]) -> list[BlobRef]:
    """Those of the blobs that have a sound copy. Only the copies that seem to be there are read."""
    there = list(compress(refs, blobs.audit(refs, deep=False, quick=True)))
    return list(compress(there, blobs.audit(there, deep=True, quick=True)))


def is_snapshot_lost(run: RunRecord, blobs: Blobs, missed: Collection[str]) -> bool:
    """Whether one of the `missed` digests is of the run's snapshot, and is on no disk."""
    refs = [run.spec.snapshot.listing]
    with suppress(BlobMissedError):
        refs = [ref for ref in snapshot_blobs(blobs, run.spec.snapshot) if ref.digest in missed]
    return bool(blobs.gone(refs, overdue=False))


def is_of_previous_run(run: RunRecord, ledger: Ledger, blobs: Blobs, missed: Collection[str]) -> bool:
    return any(ref.digest in missed for ref in _of_previous_run(run, ledger, blobs))


def _of_previous_run(run: RunRecord, ledger: Ledger, blobs: Blobs) -> list[BlobRef]:
    """Tonight reads only what was published."""
    previous = ledger.stored(run.continues) if run.continues else None
    return _lasting(ledger, blobs, previous.record, saved_partitions=False) if previous else []


def plan_without_lost_blobs(
    run: RunRecord, ledger: Ledger, blobs: Blobs, missed: Collection[str], *, overdue: bool
) -> Replan | None:
    """A replan if some of the `missed` digests are of the previous run, and have no sound copy left.

    Doing without them changes the vectors, so we wait until they are `surely_lost`. What is lost
    is written into the new spec, so that the run's tasks stay pure even if a lost blob turns up later.
    """
    kept = _of_previous_run(run, ledger, blobs)
    suspects = [ref for ref in kept if ref.digest in missed]
    if not suspects or not blobs.surely_lost(suspects, overdue=overdue):
        return None
    # One audit of the whole run saves a restart for each further blob that a task would find lost.
    lost = [ref for ref, copies in zip(kept, blobs.audit(kept, deep=True), strict=True) if not copies]
    if not lost or len(blobs.surely_lost(lost, overdue=overdue)) < len(lost):
        return None
    if run.spec.previous in lost or len(lost) > _MOST_LOST_BLOBS:
        return Replan(run.spec.model_copy(update={"previous": None}), "too much of the previous run is lost")
    if not set(lost).isdisjoint(_giving_axes(blobs, run.spec.axes_from)):
        reason = "the previous run's projection is lost, so load a whole reduced export"
        return Replan(run.spec.model_copy(update={"axes_from": None}), reason)
    digests = tuple(sorted({*run.spec.lost, *(ref.digest for ref in lost)}))
    reason = f"{len(digests):,} blob(s) of the previous run are lost, and what they held is made anew"
    return Replan(run.spec.model_copy(update={"lost": digests}), reason)


class Inventory:
    """Lists the blobs that the leader must keep repaired. It remembers only lists that can never change."""

    def __init__(self, ledger: Ledger, blobs: Blobs, absent: Collection[str] = ()) -> None:
        self._absent = absent
        self._ledger = ledger
        self._blobs = blobs
        self._lists: dict[object, list[BlobRef]] = {}
        self._only_cached: set[BlobRef] = set()
        self.holes_in_caches: list[BlobRef] = []
        """As of the last listing: what has no copy, of the caches that are there. Nothing can repair it."""

    def is_only_cached(self, ref: BlobRef) -> bool:
        """Whether it can be made again, as of the last listing. A cache has blobs in snapshots' spaces."""
        return ref in self._only_cached

    def all_kept(self) -> list[BlobRef]:
        """The `named` blobs, and what stays for unknown runs and uploads."""
        named = self.named()
        return named + unknown.unnamed_blobs(self._ledger, self._blobs, named)

    def named(self) -> list[BlobRef]:
        """The `refs`, the completions and the tables' inputs."""
        completions = unknown.completions(self._blobs, self._ledger.runs(), self._absent)
        return self.refs() + completions + self._inputs_of_tables()

    def _inputs_of_tables(self) -> list[BlobRef]:
        refs: list[BlobRef] = []
        for inputs in Exports(self._ledger).open_inputs():
            listed = [inputs.snapshot.listing]
            with suppress(BlobMissedError):
                listed = snapshot_blobs(self._blobs, inputs.snapshot)
            refs += {ref for ref in listed if ref.space == inputs.space}
        return refs

    def refs(self, *, with_caches: bool = True) -> list[BlobRef]:
        """All that the catalog names, and that retention keeps. A run's driver may already know of more.

        Without the caches and the steps' rows, these are the blobs that nobody can make again.
        """
        lists: dict[object, list[BlobRef]] = {}
        refs: list[BlobRef] = []
        cached: list[BlobRef] = []
        indexes: set[BlobRef | None] = set()

        def listed(name: object, read: Callable[[], list[BlobRef]]) -> list[BlobRef]:
            with suppress(BlobMissedError):
                lists[name] = self._lists.get(name) or read()
            return lists.get(name, [])

        needed = self._ledger.holds.kept()
        for run, _ in self._ledger.all_stored():
            if run.retired and run.space not in needed:
                continue
            if run.is_resumable:
                refs += self._ledger.kept(run)  # It gains receipts with no change to its record.
            else:
                refs += listed(run.space, partial(self._ledger.kept, run))
                refs += listed(run.manifest, partial(sharing.named_by_manifest, self._blobs, run))
            snapshot = run.spec.snapshot
            if run.has_snapshot:
                refs += snapshot.listing, *sharing.lists_in(snapshot)
                refs += listed(snapshot.listing, partial(snapshot_blobs, self._blobs, snapshot))
            refs += sharing.lists_of(run)
            if (pinned := snapshot.erased_list) and (run.has_snapshot or sharing.lists_of(run)):
                refs += listed(pinned, partial(segments_of, self._blobs, pinned))
            for ref in steps.blobs_up_to(self._blobs, *steps.Steps(self._ledger).given(run)):
                (cached if can_be_remade(ref.space) else refs).append(ref)
            if with_caches:
                cached += listed(run.cache, partial(sharing.cached, self._blobs, run))
                indexes.add(run.cache)
        self._lists = lists
        if with_caches:
            refs += self._what_is_left(set(cached).difference(refs), indexes)
        refs += Head.of(value_of(self._ledger.catalog, LAST)).segments
        graphs = StoredGraphs(self._ledger.catalog, self._blobs)
        for url in graphs.urls():
            refs += graphs.blobs(url)
        return list(dict.fromkeys(refs + graphs.confirmations()))

    def _what_is_left(self, cached: set[BlobRef], indexes: Collection[BlobRef | None]) -> list[BlobRef]:
        """A backup has no cache, and a night that was left has no rows of steps. Neither is a loss."""
        if self._blobs.nodes and self._blobs.nodes != self._blobs.roster_of(""):
            # What lies only on a worker is no more vouched for than scratch.
            cached = {ref for ref in cached if not ref.space.endswith(SPARE)}
        self._only_cached = {ref for ref in cached if ref.space.startswith(SPACE_PREFIX)}
        left = sharing.still_there(self._blobs, sorted(cached, key=name_of), self._absent)
        self.holes_in_caches = [
            ref
            for ref in self._only_cached.difference(left, indexes)
            if maker_of(ref.space) not in (Maker.READER, Maker.NEXT_STEP)
        ]
        return left


def awaited_blobs(ledger: Ledger, blobs: Blobs, absent: Collection[str]) -> list[BlobRef]:
    """The kept blobs that have no sound copy, and are not given up. This reads every copy."""
    inventory = Inventory(ledger, blobs, absent)
    kept = set(inventory.all_kept()) - given_up.blobs(ledger.catalog)
    needed = [ref for ref in kept if not (can_be_remade(ref.space) or inventory.is_only_cached(ref))]
    lost = _without_a_copy(blobs, needed, absent)
    return sorted(lost and lost.intersection(inventory.all_kept()))  # Some may have been freed meanwhile.


def accept_losses(ledger: Ledger, blobs: Blobs, names: Collection[str], absent: Collection[str]) -> set[str]:
    """Give up those of the named blobs that have no sound copy, and return their names."""
    wanted = set(names)
    named = [ref for ref in Inventory(ledger, blobs, absent).all_kept() if name_of(ref) in wanted]
    if strange := wanted.difference(map(name_of, named)):
        raise UsageError(
            f"expected names from `graphquilt cluster lost`, but the cluster keeps no blob {min(strange)!r}. "
            "Nothing was given up"
        )
    lost = _without_a_copy(blobs, named, absent)
    given_up.add(ledger.catalog, list(lost))
    return set(map(name_of, lost))


def _without_a_copy(blobs: Blobs, refs: list[BlobRef], absent: Collection[str]) -> set[BlobRef]:
    examined = blobs.examine(refs, without=absent)
    return {ref for ref, copies in zip(refs, examined, strict=True) if not copies.sound}


def forget_void_losses(catalog: Catalog, blobs: Blobs, wanted: Callable[[], list[BlobRef]]) -> set[BlobRef]:
    """The leader's pass. It drops what has turned up again or is no longer kept, and returns the rest."""
    if not (recorded := given_up.blobs(catalog)):
        return recorded
    void = set(found_again(blobs, list(recorded)))
    if all(blobs.disks().values()):  # Otherwise a list of wanted blobs may be out of reach.
        void |= recorded.difference(wanted())
    given_up.remove(catalog, list(void))
    return recorded - void
