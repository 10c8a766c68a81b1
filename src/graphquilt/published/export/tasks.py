"""An export in four phases: claim the place, write the files, draft the mark, and mark it complete.

Each phase is made of tasks, which any machine that sees the place can perform. A task may be repeated, raced
or run late without harm, so to resume an export is to start it again.
"""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import Literal, TypeAlias

import xxhash

from graphquilt.cores import usable_cores
from graphquilt.crashpoints import crash_point
from graphquilt.errors import UnavailableError, UsageError
from graphquilt.published.export import formats, places, stamps
from graphquilt.published.export.formats import File
from graphquilt.published.export.options import TableReport
from graphquilt.published.export.places import CLAIM, SUCCESS, Claim, OutOfReachError, Place
from graphquilt.published.export.stamps import Stamp
from graphquilt.published.export.table import TableJob
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import Blobs

Chunks: TypeAlias = Callable[[], Iterator[bytes]]


class Finish(Frozen):
    """Make `_SUCCESS` of this draft, if the place has these files and no others."""

    sizes: dict[str, int | None]
    """None stands for any size but 0."""
    draft: str


class Given(Frozen):
    """A small file that the client has made, and writes itself."""

    name: str
    data: bytes


Action: TypeAlias = Literal["claim", "reserve", "draft"] | File | Given | TableJob | Finish


class ExportTask(Frozen):
    place: str
    claim: Claim
    action: Action
    stamp: Stamp | None = None
    may_upload: bool = False


class Written(Frozen):
    bytes: int = 0
    """The size of the file, or that of the whole export from the task that marks it."""
    changed: int = 0
    """The vectors in a file of an export of changes, or of one that leaves erased nodes out."""
    is_too_large: bool = False
    claimed: int = 0
    """When the claim was made."""
    will_not_copy: bool = False
    draft: str = ""
    is_marked: bool = False
    may_be_marked_again: bool = False
    """Whether another try at the same task has begun a mark that nothing can stop."""
    report: TableReport | None = None


PerformAll: TypeAlias = Callable[[Sequence[ExportTask]], list[Written]]
"""Has every task performed, somewhere, and returns their results in order."""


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
            is_meant = task.stamp is None or stamps.bears(task.place, task.stamp)
            if not (is_meant or place.has(CLAIM)):
                raise OutOfReachError(f"this machine does not see the {task.place} that the client named")
            places.take(place, task.claim)
            will_not_copy = isinstance(place, places.Bucket) and not place.will_copy()
            return Written(will_not_copy=will_not_copy, claimed=_time_of_claim(place, task.claim))
        case "reserve":
            places.reserve(place, task.claim)
            return Written()
        case File() as file:
            if not places.require_claim(place, task.claim).has_run_column:
                file = file.model_copy(update={"run_id": None})
            chunks = partial(file.chunks, blobs)
            try:
                size = write_file(
                    place, task.claim, file.name, chunks, file.most_bytes, may_upload=task.may_upload
                )
            except places.TooLargeError:
                return Written(is_too_large=True)
            return Written(bytes=size, changed=0 if file.content == "query" else file.count(blobs))
        case Given(name=name, data=data):
            return Written(bytes=write_file(place, task.claim, name, partial(iter, [data])))
        case "draft":
            return _draft(place, task.claim)
        case Finish() as finish:
            return _finish(place, task.claim, finish)
    raise AssertionError("a table has a plan, and is no single task")


def _time_of_claim(place: Place, claim: Claim) -> int:
    time = place.time_of(CLAIM)
    places.require_claim(place, claim)
    return time


def write_file(
    place: Place, claim: Claim, name: str, chunks: Chunks, most_bytes: int = 0, *, may_upload: bool = False
) -> int:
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
        place.add(name, places.Content(counted, check, most_bytes, claim.run_id, claim.tag, may_upload))
        if (size := place.size_of(name)) == made:
            return made
        check()
        if size is None:
            raise UnavailableError(f"waiting to export to {place.name}: {name} was deleted as it was written")
    if isinstance(place, places.Bucket):
        place.refuse_late_file(name, claim.tag)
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
    claimed = _time_of_claim(place, claim)
    draft = places.draft_mark(place)
    if place.has(SUCCESS):  # We may be a late twin, after whom nobody would tidy.
        _tidy(place)
    return Written(draft=draft, claimed=claimed)


def _finish(place: Place, claim: Claim, finish: Finish) -> Written:
    places.require_claim(place, claim)
    sizes, names = place.sizes(), finish.sizes.keys()
    if not (claim.groups and SUCCESS in sizes):  # Once they are complete, other files may be put beside them.
        places.refuse_strangers(place, sizes.keys() - names - {CLAIM, SUCCESS})
    if missing := names - sizes.keys():
        raise OutOfReachError(f"this machine does not see the file {min(missing)} in {place.name}")
    for name, size in finish.sizes.items():
        if not sizes[name] or size not in (None, sizes[name]):
            raise _damaged(place, name)
    place.mark(finish.draft)
    if not place.has(SUCCESS):
        return Written()
    is_late = bool(place.marks_under_way())
    places.require_claim(place, claim)  # The mark that we saw may be a later export's.
    _tidy(place)  # This comes last, so that a live writer whose file it takes finds that file already there.
    return Written(bytes=sum(sizes[name] for name in names), is_marked=True, may_be_marked_again=is_late)


def _tidy(place: Place) -> None:
    """An export needs no right to delete, whose lack may look like an outage. Loaders skip what is left."""
    with suppress(OutOfReachError, UnavailableError):
        place.tidy()
