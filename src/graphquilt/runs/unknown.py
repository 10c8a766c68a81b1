"""What the stores keep for runs and uploads that the catalog does not know, as after it has been put back.

Such a run may share the blobs of any run that was there before it, and nothing here says which. So when one
is first seen, the work of all the runs so far is *preserved*. Retention drops their records as usual, but
their blobs stay, and are repaired and verified, until `adopt --delete-unknown`. Later runs are not affected.

A run that the catalog takes for unfinished is preserved likewise, if the stores have its completion. A step
lies in its night's spaces, so after a `cluster restore` one is looked for there.

A run's *completion* is a blob which shows, with no catalog, that one of its starts may be published.

The driver writes it just before that commit. So a catalog that has gone back to the middle of the run can
tell the run's vectors from the remains of one that failed. See `unknown`.
"""

import re
from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import chain
from typing import Final

from pydantic import Field

from graphquilt.errors import BlobMissedError, UnavailableError
from graphquilt.inputs.stored import SPACE_PREFIX as GRAPH_SPACE_PREFIX
from graphquilt.inputs.stored import StoredGraphs, is_confirmation
from graphquilt.runs import sharing
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import PUBLISHING_STEPS, SPACE_PREFIX, RunRecord
from graphquilt.runs.steps import Steps, blobs_up_to
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs, Sealed
from graphquilt.storage.catalog import ABSENT, value_of
from graphquilt.storage.catalog.holds import FREED
from graphquilt.storage.catalog.ownership import IDENTITY_KEY, Epoch
from graphquilt.storage.formats import FOR_NEXT_RUN, HEADER, SCRATCH, fewest_copies, seal_sections

_KEY: Final = "preserved"
_OF_A_STEP: Final = re.compile(rf"{SPACE_PREFIX}[^-]+-")
_OF_THE_LAST_STEP: Final = "manifest"
_COMPLETION_STEP: Final = "completion"


class Preserved(Frozen):
    """Each run is given by a prefix of its spaces."""

    runs: tuple[str, ...] = ()
    in_doubt: tuple[str, ...] = ()
    """The runs from before a `cluster restore`, until enough stores have said what else they hold."""
    epoch: str = ""
    """The last restore that was noticed."""
    revived: Mapping[str, tuple[str, ...]] = Field(default_factory=dict)
    """The runs that stay for each completion that no record bears out, by its space, while it may exist."""

    @property
    def prefixes(self) -> set[str]:
        return {*self.runs, *chain.from_iterable(self.revived.values())}

    def covers(self, space: str) -> bool:
        return _is_work(space) and _is_under(space, self.prefixes.union(self.in_doubt))


def _is_work(space: str) -> bool:
    """Whether it may hold saved partitions or published blobs. A run's other spaces can be made again."""
    return bool(_OF_A_STEP.match(space)) and not space.endswith((SCRATCH, FOR_NEXT_RUN))


def _is_under(space: str, prefixes: Collection[str]) -> bool:
    return any(space[: end.start()] in prefixes for end in re.finditer("-|$", space))


def _recorded(ledger: Ledger) -> tuple[Preserved, int]:
    entry = ledger.catalog.get(_KEY)
    return (Preserved.model_validate_json(entry.value), entry.revision) if entry else (Preserved(), ABSENT)


def _known_runs(ledger: Ledger) -> set[str]:
    """Ask after listing the spaces. A run has a record before it has work, and gets a note as that goes."""
    return ledger.spaces() | {
        space
        for space, note in ledger.holds.notes().items()
        if note == FREED and space.startswith(SPACE_PREFIX)
    }


def preserve(ledger: Ledger, blobs: Blobs) -> Preserved:
    """Look for unknown runs, and record what must stay for them. Call this before deleting any run's work."""
    was, revision = _recorded(ledger)
    epoch = Epoch.parse(value_of(ledger.catalog, IDENTITY_KEY).decode())
    is_restored = epoch.number > 1 and str(epoch) != was.epoch
    disks = blobs.disks() if is_restored or was.in_doubt else {}
    work = set(filter(_is_work, blobs.spaces()))
    unheard = disks and [node for node, disk in blobs.disks().items() if not disk or disk != disks.get(node)]
    runs = [run for run, _ in ledger.all_stored()]
    known = _known_runs(ledger)

    in_doubt = known.union(was.in_doubt) if is_restored else set(was.in_doubt)
    explained = known | was.prefixes
    unknown = {space for space in work if not _is_under(space, explained)}
    # The backup may have been made in the middle of a run that an earlier release went on to publish.
    unfinished = [run.space for run in runs if run.space in in_doubt and not run.manifest]
    unknown |= {space for space in work if space.endswith(_OF_THE_LAST_STEP) and _is_under(space, unfinished)}
    stepped = (run for run in runs if run.space in in_doubt - was.prefixes and run.overlay_space in work)
    unknown |= {run.overlay_space for run in stepped if _has_unknown_steps(ledger, blobs, run)}
    now = Preserved(
        runs=tuple(sorted({*was.runs, *unknown, *(in_doubt or known)})) if unknown else was.runs,
        in_doubt=tuple(sorted(in_doubt)) if len(unheard) >= fewest_copies(blobs.copies) else (),
        epoch=str(epoch) if is_restored else was.epoch,
        revived=_revived(blobs, runs, work, known, was),
    )
    if now != was and not _record(ledger, now, revision):
        return preserve(ledger, blobs)
    return now


def _has_unknown_steps(ledger: Ledger, blobs: Blobs, night: RunRecord) -> bool:
    """A step that was never committed looks the same, which costs only room."""
    stored = blobs.contents({night.overlay_space})
    named = {ref.digest for ref in blobs_up_to(blobs, *Steps(ledger).given(night))}
    return any(ref.digest not in named for ref in stored)


def _revived(
    blobs: Blobs, runs: Sequence[RunRecord], work: set[str], known: set[str], was: Preserved
) -> dict[str, tuple[str, ...]]:
    with_work = {prefix for prefix in known if any(space.startswith(prefix) for space in work)}

    def with_what_it_may_share(run: RunRecord) -> tuple[str, ...]:
        later = {other.space for other in runs if other.order > run.order}
        return tuple(sorted(with_work - later)) if run.spec.is_incremental else (run.space,)

    given_up = (run for run in runs if run.space in with_work and run.state != "running")
    suspects = {completion_of(run).ref.space: run for run in given_up} | stray_completions(work, runs)
    revived = {space: with_what_it_may_share(run) for space, run in suspects.items()} | dict(was.revived)
    for run in runs:
        if run.manifest:
            revived.pop(completion_of(run).ref.space, None)
    if revived.keys() - work and _may_hide_a_blob(blobs):
        return revived  # The silent stores may have every copy.
    return {space: kept for space, kept in revived.items() if space in work}


def _may_hide_a_blob(blobs: Blobs) -> bool:
    return sum(not disk for disk in blobs.disks().values()) >= fewest_copies(blobs.copies)


def has_only_a_draft(blobs: Blobs, run: RunRecord) -> bool:
    """Whether it has begun to write what it would publish, and surely never had a manifest."""
    spaces, unheard = blobs.all_spaces()
    ends = (_OF_THE_LAST_STEP, _COMPLETION_STEP)
    if len(unheard) >= fewest_copies(blobs.copies) or any(run.owns(s) and s.endswith(ends) for s in spaces):
        return False
    return not spaces.isdisjoint(map(run.space_of, PUBLISHING_STEPS))


def stray_completions(spaces: Collection[str], runs: Sequence[RunRecord]) -> dict[str, RunRecord]:
    """The spaces of the completions that these runs' records do not bear out."""
    return {
        space: run
        for space in filter(_is_a_completion, spaces)
        for run in runs
        if run.owns(space) and not (run.manifest and space == completion_of(run).ref.space)
    }


def held_work(blobs: Blobs, spaces: Collection[str], held: Collection[str]) -> set[str]:
    """Those `spaces` that readers may need of the `held` runs, for which the catalog has no manifest."""
    work = set(filter(_is_work, spaces))
    own = {space for space in work if _is_under(space, held)}
    if not own:
        return own
    if _may_hide_a_blob(blobs):
        return work
    try:
        for listed in blobs.contents({space for space in own if space.endswith(_OF_THE_LAST_STEP)}):
            own |= {ref.space for ref in _named_by(blobs, listed)}
    except BlobMissedError:
        return work
    return own


def _named_by(blobs: Blobs, listed: BlobRef) -> list[BlobRef]:
    """A manifest as the stores list it, which is without its shape."""
    _, width, count, salt = HEADER.unpack_from(blobs.read_whole(listed).data)
    return sharing.named_by(blobs, listed._replace(width=width, count=count, salt=salt))


def is_any_preserved(ledger: Ledger) -> bool:
    return bool(_recorded(ledger)[0].prefixes)


def give_up(ledger: Ledger) -> None:
    """From now on, nothing is kept for the unknown runs that have been seen so far."""
    was, revision = _recorded(ledger)
    if revision != ABSENT and not _record(ledger, Preserved(epoch=was.epoch), revision):
        raise UnavailableError("more unknown runs were found meanwhile, so repeat this")


def _record(ledger: Ledger, preserved: Preserved, revision: int) -> bool:
    put = {_KEY: preserved.model_dump_json().encode()}
    return ledger.catalog.commit(expect={_KEY: revision}, put=put) is not None


def _perhaps_published(
    queue: Sequence[RunRecord], spaces: Collection[str], known: set[str], preserved: Preserved
) -> set[str]:
    """Before the catalog went back. An unknown run may share the blobs of one whose completion has gone."""
    explained = known | preserved.prefixes
    is_any_unseen = any(not _is_under(space, explained) for space in filter(_is_work, spaces))
    kept = preserved.prefixes.union(
        preserved.in_doubt, (run.space for run in stray_completions(spaces, queue).values())
    )
    return {run.space for run in queue if is_any_unseen or run.space in kept}


def unnamed_blobs(ledger: Ledger, blobs: Blobs, named: Collection[BlobRef]) -> list[BlobRef]:
    """What is kept for unknown runs and uploads, beyond the `named` blobs. Only the stores can list it."""
    spaces = blobs.spaces()
    preserved, _ = _recorded(ledger)
    known = _known_runs(ledger)
    queue = ledger.queue()
    revived = _perhaps_published(queue, spaces, known, preserved)
    under_way = {run.space for run in queue} - revived
    known -= revived
    work = {
        space
        for space in filter(_is_work, spaces)
        if not _is_under(space, under_way) and (preserved.covers(space) or not _is_under(space, known))
    }
    notes = ledger.holds.notes()  # These come first, since an upload's note goes as its record comes.
    uploads = {
        space for space in spaces if space.startswith(GRAPH_SPACE_PREFIX) and notes.get(space) != FREED
    }
    uploads -= StoredGraphs(ledger.catalog, blobs).spaces()
    found = blobs.contents(work | uploads)
    kept = work | (uploads - notes.keys()) | {ref.space for ref in found if is_confirmation(ref)}
    names = {(ref.space, ref.digest) for ref in named}
    return [ref for ref in found if ref.space in kept and (ref.space, ref.digest) not in names]


def unconfirmed(ledger: Ledger, blobs: Blobs, unnamed: Collection[BlobRef]) -> set[BlobRef]:
    """Those whose writer may be slow, or may have died between their copies. Ask before counting these.

    A run that we know says what it has stored: by a receipt, or else by the order in which it writes. Its
    manifest follows all that it names, and its completion follows that. Of any other run we assume the worst.
    """
    known = _known_runs(ledger) if unnamed else set()
    found = {ref for ref in unnamed if _is_under(ref.space, known)}
    spaces = {ref.space for ref in unnamed}
    for manifest in [ref for ref in unnamed if ref.space.endswith(_OF_THE_LAST_STEP)] if found else ():
        start = manifest.space.rpartition("-")[0] + "-"
        try:
            named = {ref.digest for ref in _named_by(blobs, manifest)} - {manifest.digest}
        except BlobMissedError:
            named = {ref.digest for ref in found if ref.space.startswith(start)}
        if start + _COMPLETION_STEP in spaces:
            named.add(manifest.digest)
        found = {ref for ref in found if ref.digest not in named}
    return found


def completion_of(run: RunRecord) -> Sealed:
    return seal_sections(run.space_of(_COMPLETION_STEP), [b"complete"])


def store_completion(blobs: Blobs, run: RunRecord) -> bool:
    """Returns whether it is new. If not, the run may have been published before the catalog went back."""
    is_new = not completions(blobs, [run])
    blobs.put(completion_of(run))
    return is_new


def withdraw_completion(ledger: Ledger, blobs: Blobs, run: RunRecord) -> None:
    """Delete a new one, if the run was stopped just before its commit."""
    now = ledger.stored(run.id)
    if now and now.record.space == run.space and now.record.state != "running" and not now.record.manifest:
        blobs.sweep(run.space_of(_COMPLETION_STEP))


def _is_a_completion(space: str) -> bool:
    return space.endswith(f"-{_COMPLETION_STEP}")


def completions(blobs: Blobs, runs: Iterable[RunRecord], absent: Collection[str] = ()) -> list[BlobRef]:
    """Those of complete runs that are there to be repaired. Earlier releases wrote none."""
    refs = [completion_of(run).ref for run in runs if run.manifest]
    examined = blobs.examine(refs, deep=False, quick=True, without=absent)
    return [ref for ref, copies in zip(refs, examined, strict=True) if any(copies)]
