"""Holds and notes, which tell retention what it may do with a space that no record in the catalog owns.

A writer holds its space and notes that it has begun. If it dies, the hold ends with its lease, and the note
proves that the space is a leftover and not something that the catalog has merely never heard of.
"""

from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from typing import Final

from graphquilt.errors import OutcomeUnknownError
from graphquilt.storage.catalog import ABSENT, Catalog, Lease
from graphquilt.storage.catalog.marks import Marks

BEGUN: Final = b"begun"
FREED: Final = b"freed"
HOLD_SECONDS: Final = 120
HOLD_TRIES: Final = 3
_NOTES_AT_ONCE: Final = 100


def hold_key(space: str, lease: Lease) -> str:
    return f"holds/{space}/{lease.id}"


def space_key(space: str) -> str:
    return f"spaces/{space}"


class Holds:
    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._marks: Marks | None = getattr(catalog, "marks", None)
        """Only a folder has them."""

    def take(self, space: str, expect: Mapping[str, int]) -> Lease | None:
        """Hold a space until the lease is released or its holder dies. Returns None if `expect` fails."""
        lease = Lease(self._catalog, HOLD_SECONDS)
        held = None
        try:
            held = self._commit(expect, {hold_key(space, lease): b"1"}, lease.id)
        finally:
            if held is None:
                lease.release()
        return None if held is None else lease

    def _commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], lease: int | None = None
    ) -> int | None:
        """Writing a hold or a note twice does no harm, so a commit that gets no answer is simply repeated."""
        for _ in range(HOLD_TRIES - 1):
            with suppress(OutcomeUnknownError):
                return self._catalog.commit(expect=expect, put=put, lease=lease)
        return self._catalog.commit(expect=expect, put=put, lease=lease)

    def spaces(self) -> set[str]:
        """The spaces that someone holds. Readers write these keys, so their form is not trusted."""
        return {key.removeprefix("holds/").partition("/")[0] for key in self._catalog.scan("holds/")}

    def mark(self, space: str) -> ExitStack | None:
        """Keep a space without writing, until the result is closed. Returns None if that cannot be done."""
        return self._marks.mark(space) if self._marks else None

    def is_marked(self, space: str) -> bool:
        return bool(self._marks and self._marks.has(space))

    def note_begun(self, space: str) -> None:
        """Note that this space is about to be written, so that it can be deleted if no record follows."""
        self._commit({space_key(space): ABSENT}, {space_key(space): BEGUN})

    def note_freed(self, spaces: Sequence[str]) -> None:
        """Note that these spaces can be deleted as soon as no record owns them."""
        for start in range(0, len(spaces), _NOTES_AT_ONCE):
            keys = map(space_key, spaces[start : start + _NOTES_AT_ONCE])
            self._catalog.commit(expect={}, put=dict.fromkeys(keys, FREED))

    def notes(self) -> dict[str, bytes]:
        """The note for each space, which is BEGUN or FREED, oldest first."""
        notes = sorted(self._catalog.scan(space_key("")).items(), key=lambda note: note[1].revision)
        return {key.removeprefix(space_key("")): entry.value for key, entry in notes}
