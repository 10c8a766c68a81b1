"""The steps that replace the export in a place with another. Each may be repeated after a crash.

1. `begin` makes the writer's marker, and evicts every other writer.
2. The files are drafted, by any number of machines. An older export stays complete meanwhile.
3. `clear` removes the older export, and writes `_EXPORT`, which names the run and lists the new files.
4. The drafts are revealed, again by any number of machines.
5. `mark` writes `_SUCCESS`, and removes the marker with any drafts that were not used.

A writer makes its marker before it looks for others, so of two that overlap, at least one is evicted.
Only files that an `_EXPORT` lists are ever deleted, and a place that holds any other file is refused.
"""

import uuid
from collections.abc import Sequence
from contextlib import suppress
from typing import Final

from pydantic import ValidationError

from graphquilt.crashpoints import crash_point
from graphquilt.errors import UsageError
from graphquilt.export.options import ExportOptions, Precision
from graphquilt.export.places import MARKER_PREFIX, SUCCESS, Draft, Place, TakenOverError
from graphquilt.settings import Frozen

CLAIM: Final = "_EXPORT"
TICKET_PREFIX: Final = "_REQUEST-"
"""A *ticket* is an empty file with a random name, which a client makes when it asks the fleet to export.

A worker writes only where it finds the ticket. That shows that it sees the same folder as the client, and
that the client itself was allowed to write there.
"""


class Claim(Frozen):
    """What `_EXPORT` holds. Two exports with equal claims have exactly the same files."""

    run_id: str
    digest: str
    relation: str | None = None
    precision: Precision = "float32"
    files: tuple[str, ...]

    @staticmethod
    def of(run_id: str, digest: str, options: ExportOptions, drafts: Sequence[Draft]) -> "Claim":
        files = tuple(sorted(draft.name for draft in drafts))
        return Claim(
            run_id=run_id, digest=digest, relation=options.relation, precision=options.precision, files=files
        )


def new_ticket() -> str:
    return TICKET_PREFIX + uuid.uuid4().hex


def check(place: Place) -> None:
    """Raise an error unless an export could be written here now. Whatever is there is left as it is."""
    place.create()
    _earlier_claim(place)
    place.touch(trial := new_ticket())
    place.unlink(trial)


def begin(place: Place, ticket: str | None = None) -> None:
    _earlier_claim(place)
    place.announce()
    if ticket and not place.has(ticket):  # This attempt was paused, and its export has ended since.
        place.withdraw()
        raise TakenOverError(place)
    place.evict([name for name in place.sizes() if name.startswith(MARKER_PREFIX) and name != place.marker])


def clear(place: Place, claim: Claim, drafts: Sequence[Draft]) -> None:
    if not place.has_drafts(drafts):
        raise TakenOverError(place)
    if (earlier := _earlier_claim(place)) == claim:
        return
    if earlier:
        place.delete([])  # Readers must see the mark go before any file does.
        # A name that both exports use is left to be overwritten. Otherwise a slow attempt at this step could
        # delete a file that has been revealed since.
        place.delete(place.sizes().keys() & set(earlier.files) - set(claim.files))
    _write(place, CLAIM, claim.model_dump_json(indent=1))


def mark(place: Place, claim: Claim, drafts: Sequence[Draft]) -> None:
    sizes = place.sizes()
    if _earlier_claim(place) != claim or any(sizes.get(draft.name) != draft.size for draft in drafts):
        raise TakenOverError(place)
    crash_point("before-marking-export")
    _write(place, SUCCESS, "")
    place.withdraw()
    if not place.has(SUCCESS):  # A slow attempt at `clear` could remove it until the marker was gone.
        raise TakenOverError(place)


def complete_export(place: Place) -> Claim | None:
    """The claim of the export that is there, if it is complete."""
    return _earlier_claim(place) if place.has(SUCCESS) else None


def discard(place: Place, ticket: str) -> None:
    """Remove everything that an unfinished export has left, apart from the files that it has revealed."""
    place.withdraw()
    place.unlink(ticket)


def _earlier_claim(place: Place) -> Claim | None:
    """The claim of any export that is there, even an unfinished one. Any other file raises an error."""
    names = {name for name in place.sizes() if not name.startswith((MARKER_PREFIX, TICKET_PREFIX))}
    claim = None
    if CLAIM in names:
        with suppress(ValidationError):
            claim = Claim.model_validate_json(place.read(CLAIM))
            names -= {CLAIM, SUCCESS, *claim.files}
    # Another export may have replaced the files between the listing and the reading of the claim.
    if names and (strangers := names & place.sizes().keys()):
        raise UsageError(f"{place} holds {min(strangers)}, which no export wrote; choose an empty place")
    return claim


def _write(place: Place, name: str, text: str) -> None:
    with place.drafting(name) as file:
        file.write(text.encode())
    place.reveal(place.drafts[-1:])
