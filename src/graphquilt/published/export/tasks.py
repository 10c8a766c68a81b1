"""An export in four phases: claim the place, write the files, draft the mark, and mark it complete.

Each phase is made of tasks, which any machine that sees the place can perform. A task may be repeated, raced
or run late without harm, so to resume an export is to start it again.
"""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import Final, Literal, NamedTuple, TypeAlias

import xxhash

from graphquilt.cores import usable_cores
from graphquilt.crashpoints import crash_point
from graphquilt.errors import GraphquiltError, UnavailableError, UsageError
from graphquilt.published.export import formats, places, stamps
from graphquilt.published.export.formats import File
from graphquilt.published.export.options import ExportOptions, TableInputs, TableReport
from graphquilt.published.export.places import CLAIM, SUCCESS, Claim, OutOfReachError, Place
from graphquilt.published.export.stamps import Stamp
from graphquilt.published.export.table import TableJob
from graphquilt.published.format import Manifest
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs

_DRAFTS: Final = 3

Chunks: TypeAlias = Callable[[], Iterator[bytes]]


class Mark(Frozen):
    """Make `_SUCCESS` of this draft, if the place has these files and no others."""

    sizes: dict[str, int | None]
    """None stands for any size but 0."""
    draft: str


class ExportTask(Frozen):
    place: str
    claim: Claim
    action: Literal["claim", "draft"] | File | TableJob | Mark
    stamp: int | None = None
    signs: tuple[str, ...] = ()
    """These two are the stamp of the client's place, unless the client performs the task itself."""

    @property
    def marks(self) -> bool:
        return isinstance(self.action, Mark)


class Written(Frozen):
    bytes: int = 0
    """The size of the file, or that of the whole export from the task that marks it."""
    changed: int = 0
    """The vectors in a file of an export of changes."""
    draft: str = ""
    is_marked: bool = False
    report: TableReport | None = None


PerformAll: TypeAlias = Callable[[Sequence[ExportTask]], list[Written]]
"""Has every task performed, somewhere, and returns their results in order."""


class Exported(NamedTuple):
    vectors: int
    bytes: int
    report: TableReport | None


def write_export(
    contents: Manifest,
    options: ExportOptions,
    perform_all: PerformAll,
    *,
    run_id: str,
    digest: str,
    manifest: BlobRef,
    may_claim: bool = True,
    stamp: Stamp | None = None,
    baseline: Manifest | None = None,
    inputs: TableInputs | None = None,
) -> Exported:
    """See an export through. This touches the place only by its tasks.

    `perform_all` asks whether the export is still due. A rollback that it does not see deletes the draft.
    """
    claim = Claim.of(options, run_id=run_id, digest=digest)
    table = TableJob.of(contents, options.place, claim, inputs) if inputs else None
    files = [] if table else formats.list_files(contents, manifest, claim, baseline)
    task = partial(ExportTask, place=options.place, claim=claim)
    if may_claim:
        time, signs = stamp or (None, ())
        perform_all([task(action="claim", stamp=time, signs=signs)])
    written = perform_all([task(action=table)] if table else [task(action=file) for file in files])
    crash_point("before-marking-export")
    sizes: dict[str, int | None] = dict.fromkeys(table.names if table else ())
    sizes |= {file.name: each.bytes for file, each in zip(files, written, strict=not table)}
    vectors = sum(kind.nodes for kind in formats.chosen_types(contents, claim).values())
    if baseline or table:
        vectors = sum(each.changed for each in written)
    size = mark(options.place, claim, sizes, perform_all)
    return Exported(vectors=vectors, bytes=size, report=written[0].report)


def mark(place: str, claim: Claim, sizes: dict[str, int | None], perform_all: PerformAll) -> int:
    """Mark the place as complete, if it is still the claim's and has these files. Returns their size."""
    task = partial(ExportTask, place=place, claim=claim)
    for _ in range(_DRAFTS):
        [drafted] = perform_all([task(action="draft")])
        [marked] = perform_all([task(action=Mark(sizes=sizes, draft=drafted.draft))])
        if marked.is_marked:
            return marked.bytes
    raise GraphquiltError(f"something keeps deleting the draft of {SUCCESS} in {place}")


def in_threads(blobs: Blobs) -> PerformAll:
    """Performs tasks in this process, with a thread for each core."""

    def perform_all(tasks: Sequence[ExportTask]) -> list[Written]:
        with ThreadPoolExecutor(usable_cores()) as pool:
            return list(pool.map(partial(perform, blobs), tasks))

    return perform_all


def perform(blobs: Blobs, task: ExportTask) -> Written:
    """Perform one task on this machine.

    After `UnavailableError` or `BlobLostError` it may be tried again, and after `OutOfReachError` on another
    machine. Any other `UsageError` refuses the export.
    """
    place = places.open_place(task.place)
    match task.action:
        case "claim":
            is_meant = task.stamp is None or stamps.bears(task.place, Stamp(task.stamp, task.signs))
            if not (is_meant or place.has(CLAIM)):
                raise OutOfReachError(f"this machine does not see the {task.place} that the client named")
            places.take(place, task.claim)
        case File() as file:
            if not places.require_claim(place, task.claim).has_run_column:
                file = file.model_copy(update={"run_id": None})
            size = write_file(place, task.claim, file.name, partial(file.chunks, blobs), file.most_bytes)
            return Written(bytes=size, changed=file.count_changed(blobs))
        case "draft":
            return _draft(place, task.claim)
        case Mark() as wanted:
            return _mark(place, task.claim, wanted)
    return Written()


def write_file(place: Place, claim: Claim, name: str, chunks: Chunks, most_bytes: int = 0) -> int:
    """Write one of the claim's files, or check it if it is there. Returns its size."""
    places.require_claim(place, claim)
    crash_point("before-writing-export")
    made = 0

    def counted() -> Iterator[bytes]:
        nonlocal made
        made = 0
        for chunk in chunks():
            made += len(chunk)
            yield chunk

    check = partial(places.require_claim, place, claim)
    if (size := place.size_of(name)) is None:
        place.add(name, places.Content(counted, check, most_bytes, claim.run_id, claim.tag))
        if (size := place.size_of(name)) == made:
            return made
        check()
        if size is None:
            raise UnavailableError(f"waiting to export to {place.name}: {name} was deleted as it was written")
    places.refuse_late_file(place, name, claim.tag)
    _require_sound(place, name, chunks)
    return size


def _require_sound(place: Place, name: str, chunks: Chunks) -> None:
    """Our writers leave only whole files, but a copy that was broken off may not have."""
    if _checksum(place.stream(name)) == _checksum(chunks()):
        return
    # Another version of PyArrow writes the same table with other bytes.
    if name.endswith(".parquet") and formats.same_table(place.stream(name), chunks()):
        return
    raise _damaged(place, name)


def _damaged(place: Place, name: str) -> UsageError:
    return UsageError(
        f"{place.name} holds a damaged {name}. An export replaces nothing: "
        f"delete that file and any {SUCCESS}, and then repeat the command"
    )


def _checksum(chunks: Iterator[bytes]) -> int:
    checksum = xxhash.xxh3_128()
    for chunk in chunks:
        checksum.update(chunk)
    return checksum.intdigest()


def _draft(place: Place, claim: Claim) -> Written:
    places.require_claim(place, claim)
    draft = places.draft_mark(place)
    if place.has(SUCCESS):  # We may be a late twin, after whom nobody would tidy.
        _tidy(place)
    return Written(draft=draft)


def _mark(place: Place, claim: Claim, mark: Mark) -> Written:
    places.require_claim(place, claim)
    sizes, names = place.sizes(), mark.sizes.keys()
    places.refuse_strangers(place, sizes.keys() - names - {CLAIM, SUCCESS})
    if missing := names - sizes.keys():
        raise OutOfReachError(f"this machine does not see the file {min(missing)} in {place.name}")
    for name, size in mark.sizes.items():
        if not sizes[name] or size not in (None, sizes[name]):
            raise _damaged(place, name)
    place.mark(mark.draft)
    if not place.has(SUCCESS):
        return Written()
    places.require_claim(place, claim)  # The mark that we saw may be a later export's.
    _tidy(place)  # This comes last, so that a live writer whose file it takes finds that file already there.
    return Written(bytes=sum(sizes[name] for name in names), is_marked=True)


def _tidy(place: Place) -> None:
    """An export needs no right to delete, whose lack may look like an outage. Loaders skip what is left."""
    with suppress(OutOfReachError, UnavailableError):
        place.tidy()
