"""A disk's record of which stores have been given each precious blob that it knows of.

A disk that is rolled back, or whose machine is resumed from a snapshot, lacks the later blobs just as one
that has lost them does. But it also lacks their lines in this record. So "missing" is evidence only from a
disk that remembers the blob. The record is never synced: a lost line makes a run wait, and never go wrong.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Final

from xxhash import xxh3_64_hexdigest

from graphquilt.storage.durable import replace_file

WRITTEN_OFF: Final = "!"
"""Before a store's name, this says that an operator has given up that store's copy."""
_LINES_KEPT: Final = 200_000
"""Besides those of the blobs that are there. A restored catalog may name blobs that were deleted long ago."""


class Holders:
    """Safe to share between threads and processes."""

    def __init__(self, root: Path, store: str) -> None:
        self._file = root / ".holders"
        self._store = store

    def note(self, entries: Iterable[tuple[str, str, str]]) -> None:
        """Each entry is a space, a digest and a store. The line break comes first, to end a torn line."""
        text = "".join(f"\n{_key(space, digest)} {store} ." for space, digest, store in entries)
        with self._file.open("ab", buffering=0) as file:
            file.write(text.encode())

    def of(self, blobs: Collection[tuple[str, str]]) -> list[set[str]]:
        keys = [_key(*blob) for blob in blobs]
        wanted = set(keys)
        found = defaultdict(set)
        for key, store in self._lines():
            if key in wanted:
                found[key].add(store)
        return [found[key] for key in keys]

    def renew(self, present: Iterable[tuple[str, str]]) -> None:
        """As the store starts, note the blobs that an earlier version or a power cut has left unnoted."""
        keys = {_key(*blob) for blob in present}
        lines = self._lines()
        kept = [line for line in lines[:-_LINES_KEPT] if line[0] in keys] + lines[-_LINES_KEPT:]
        renewed = list(dict.fromkeys([*kept, *((key, self._store) for key in keys)]))
        if renewed != lines:
            replace_file(self._file, "".join(f"\n{key} {store} ." for key, store in renewed).encode())

    def _lines(self) -> list[tuple[str, str]]:
        with suppress(OSError):
            lines = (line.split(" ") for line in self._file.read_text(errors="replace").split("\n"))
            return [(words[0], words[1]) for words in lines if words[2:] == ["."]]
        return []


def are_all_accounted_for(records: Mapping[str, Collection[str]], copies: int) -> bool:
    """Whether no copy of a blob can be on a disk that has gone back.

    `records` has the holders that each store remembers. Those of a repair or a trim name one another.
    """
    named = {name for names in records.values() for name in names}
    accounted_for = written_off(records) | {store for store, names in records.items() if store in names}
    return len(accounted_for) >= copies and named & records.keys() <= accounted_for


def written_off(records: Mapping[str, Collection[str]]) -> set[str]:
    notes = (name for names in records.values() for name in names if name.startswith(WRITTEN_OFF))
    return {note.removeprefix(WRITTEN_OFF) for note in notes}


def _key(space: str, digest: str) -> str:
    return xxh3_64_hexdigest(f"{space}/{digest}".encode())
