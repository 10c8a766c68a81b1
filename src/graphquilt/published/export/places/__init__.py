"""Where an export goes. A *place* is a folder or a prefix in a bucket, and takes one export for good.

The file `_EXPORT` holds the *claim*, which says whose place it is. It is made only if it does not exist and
is never changed, so of two exports that race for a place exactly one may write there. Every file appears
whole or not at all, and has the same contents whoever writes it, so any write may be repeated or run late.

A writer may be paused for days, and someone may meanwhile empty the place and use it again. So a file is
written under a hidden name, the claim is checked, and it gets its own name in one step that fails if the
hidden file is gone. Whoever claims a place first deletes the hidden files that are left there.
A file that is too large to copy is uploaded in parts instead, which nothing can stop. That takes a place that
is named for its run, and a record in the catalog, or else a note beside it, which keeps other exports out.

`_SUCCESS` must not appear after a rollback either. Its hidden file is a *draft*, which a rollback deletes.
"""

import hashlib
import uuid
from collections.abc import Iterable
from contextlib import suppress
from typing import Annotated, Final, Self

from pydantic import Field, ValidationError

from graphquilt.errors import UsageError
from graphquilt.published.export.options import (
    ChangedSince,
    Dimensions,
    ExportOptions,
    Format,
    OfATable,
    Precision,
    TableOptions,
)
from graphquilt.published.export.places.base import (
    CLAIM,
    DRAFT,
    PARTIAL_CLAIM,
    SUCCESS,
    Content,
    OutOfReachError,
    TakenError,
    TooLargeError,
)
from graphquilt.published.export.places.bucket import Bucket
from graphquilt.published.export.places.folder import Folder
from graphquilt.settings import DIMENSION, Frozen
from graphquilt.storage.object_stores import is_object_url

__all__ = ["CLAIM", "SUCCESS", "Bucket", "Content", "Folder", "OutOfReachError", "TooLargeError"]

_ADDED_LATER: Final = {"has_run_column", "date", "window", "newest_edge"}
"""An export that an earlier version began without these is still the same one."""


class Claim(Frozen):
    """What `_EXPORT` holds. Two exports with equal claims have the same files."""

    run_id: str
    digest: str
    format: Format
    precision: Precision
    types: tuple[str, ...]
    relation: str | None
    changed_since: ChangedSince = None
    table: OfATable[TableOptions] = None
    groups: OfATable[str] = None
    dimensions: Dimensions = DIMENSION
    axes: str = Field(default="", exclude_if=lambda digest: not digest)
    """The digest of another run's manifest, if an upgrade has since had its vectors reduced by that."""
    has_run_column: bool = False
    """An export that version 0.4 or an earlier one began is finished without that column."""
    forgot: Annotated[bool, Field(exclude_if=lambda forgot: not forgot)] = False
    """Whether the run was trained from nothing, so that every vector has moved."""
    erased: str = Field(default="", exclude_if=lambda digest: not digest)
    """The digest of the list of erased nodes, if that has grown since the run or its baseline was made."""
    date: str | None = None
    window: str | None = None
    newest_edge: str | None = None
    """These are the run's: see `RunRecord.dates`."""

    @classmethod
    def of(
        cls, options: ExportOptions, *, run_id: str, digest: str, forgot: bool = False, axes: str = ""
    ) -> Self:
        asked = options.model_dump(exclude={"place"})
        axes = axes if options.dimensions < DIMENSION else ""
        return cls(run_id=run_id, digest=digest, has_run_column=True, forgot=forgot, axes=axes, **asked)

    @property
    def tag(self) -> str:
        """Part of each file's name. If a place is emptied and used again, no late file of ours will pass."""
        return hashlib.sha256(self.model_dump_json(exclude=_ADDED_LATER).encode()).hexdigest()[:12]


Place = Folder | Bucket


def open_place(name: str) -> Place:
    return Bucket(name) if is_object_url(name) else Folder(name)


def prepare(options: ExportOptions, run_id: str) -> Claim | None:
    """Make the place if it is new, and refuse it unless it is empty or has this export. Returns its claim."""
    place = open_place(options.place)
    refuse_nesting(place)
    place.create()
    if found := find_claim(place):
        # The run may not have a digest yet. It is compared when the place is claimed.
        wanted = Claim.of(options, run_id=run_id, digest=found.digest, forgot=found.forgot, axes=found.axes)
        require_same(place, found, wanted.model_copy(update={"erased": found.erased}))
    return found


def require_digest(place: Place, found: Claim, digest: str | None) -> None:
    """A run that has no vectors yet has made no claim."""
    if found.digest != digest:
        raise _taken(place, f"the export of another run {found.run_id}, with digest {found.digest[:16]}")


def take(place: Place, claim: Claim) -> None:
    """Claim the place, or see that it is claimed for the same export."""
    if read_claim(place) is None:
        _stop_earlier_writers(place)
    if find_claim(place) is None:
        refuse_nesting(place)
        _refuse_if_reserved(place, claim)
        place.write_if_absent(CLAIM, claim.model_dump_json(indent=1).encode())
    require_claim(place, claim)
    refuse_nesting(place)  # An export around this one that is claimed any later will see our claim.
    _refuse_if_reserved(place, claim)


def reserve(place: Place, claim: Claim) -> None:
    """Before a direct upload that no catalog records. The note is beside the place, to outlast its files."""
    above, note = _reservation(place)
    try:
        above.write_if_absent(note, claim.tag.encode())
    except OutOfReachError as error:
        raise OutOfReachError(
            f"{error}. A file is too large for the store to copy, so we must keep other exports from "
            f"{place.name}. That takes the right to write {note} beside it, or to change the catalog"
        ) from None
    _refuse_if_reserved(place, claim)


def _reservation(place: Place) -> tuple[Place, str]:
    above, _, name = place.name.rpartition("/")
    return open_place(above), f".graphquilt-upload-to-{name}"


def _refuse_if_reserved(place: Place, claim: Claim) -> None:
    if isinstance(place, Bucket) and place.parents():
        above, note = _reservation(place)
        with suppress(OutOfReachError):  # We may have no rights outside our own place.
            if above.read(note) not in (None, claim.tag.encode()):
                raise UsageError(
                    f"{place.name} has had another export, whose upload may yet arrive. Choose a new place "
                    f"beside it. Or, once that writer has surely ended, delete {above.name}/{note}"
                )


def _stop_earlier_writers(place: Place) -> None:
    """`rm place/*` spares hidden files. If there is still no claim, those that we saw are no rival's."""
    left = [name for name in place.partials() if not name.startswith(PARTIAL_CLAIM)]
    if left and find_claim(place) is None:
        for name in left:
            try:
                place.remove(name)
            except OutOfReachError as error:
                raise OutOfReachError(f"{error}. Delete {name}, which an earlier export left there") from None


def draft_mark(place: Place) -> str:
    """Write a draft, and return its name. No other has it, so no late writer brings a deleted one back."""
    name = f"{DRAFT}{uuid.uuid4().hex}"
    place.write(name, [])
    return name


def stop_marking(place: Place) -> bool:
    """Returns whether `_SUCCESS` is there already. If it is not, it now needs a new draft."""
    if not place.has(SUCCESS):
        place.tidy(DRAFT)
    under_way = place.marks_under_way()  # This comes first, or one could arrive and end unseen.
    if place.has(SUCCESS):
        return True
    if under_way:
        raise OutOfReachError("a writer has begun its mark, and that store will not copy")
    return False


def refuse_nesting(place: Place) -> None:
    """Whoever loads the outer export would read the inner one's files too."""
    for parent in place.parents():
        try:
            is_export = open_place(parent).is_claimed()
        except OutOfReachError:  # We may have no rights outside our own place.
            continue
        if is_export:
            raise UsageError(f"{place.name} is inside the export {parent}: choose a place outside it")


def require_claim(place: Place, claim: Claim) -> Claim:
    """A machine that does not see the claim has some other folder under the same path."""
    found = read_claim(place)
    if found is None:
        raise OutOfReachError(f"this machine does not see the file {CLAIM} in {place.name}")
    require_same(place, found, claim)
    return found


def find_claim(place: Place) -> Claim | None:
    """The place's claim, or None if it is empty. A place that has files and no claim is refused."""
    names = place.sizes()  # This comes first, so that a racing export's files are not seen without its claim.
    found = read_claim(place)
    if found is None:
        refuse_strangers(place, names)
    return found


def read_claim(place: Place) -> Claim | None:
    def parsed() -> Claim | None:
        content = place.read(CLAIM)
        return None if content is None else Claim.model_validate_json(content)

    with suppress(ValidationError):
        return parsed()
    if isinstance(place, Folder):
        place.finish_claim()
    try:
        return parsed()
    except ValidationError:
        raise _taken(place, f"an {CLAIM} that this version did not write") from None


def require_same(place: Place, found: Claim, wanted: Claim) -> None:
    if found.run_id != wanted.run_id:
        raise _taken(place, f"the export of run {found.run_id}")
    if found.digest == wanted.digest and found.erased != wanted.erased:
        raise _taken(place, f"an export of run {found.run_id} from before or after an erasure")
    for field in Claim.model_fields:
        if (value := getattr(found, field)) != getattr(wanted, field) and field not in _ADDED_LATER:
            raise _taken(place, f"an export of run {found.run_id} with {field}={value!r}")


def refuse_strangers(place: Place, names: Iterable[str]) -> None:
    if stranger := min(names, default=None):
        raise _taken(place, f"{stranger}, which no export wrote")


def _taken(place: Place, by: str) -> UsageError:
    advice = "An export replaces nothing: choose a new place beside it, such as one with {run} in its name"
    return TakenError(f"{place.name} holds {by}. {advice}")
