"""Graphs kept in an installation's own storage, and named store://NAME.

A graph is written in parts, perhaps by many machines at once. Each part puts its files and a list of them
into blobs, and then claims its key in the catalog, so a part is either there whole or not at all.
"""

import re
from collections.abc import Iterable, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from pydantic import TypeAdapter

from graphquilt.errors import BadInputError, OutcomeUnknownError, UsageError
from graphquilt.inputs import parquet, sources
from graphquilt.inputs.files import InputFile, Survey, is_text
from graphquilt.inputs.sources import Found
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.catalog import ABSENT, Catalog

SCHEME = "store://"
SPACE_PREFIX = "graph-"
"""Spaces with this prefix belong to stored graphs, and no run's clean-up may sweep them."""
_KEYS = "graphs/"


class StoredFile(NamedTuple):
    file: InputFile
    survey: Survey | None
    """None for text, whose survey depends on each run's settings."""


_FILE_LIST = TypeAdapter(list[StoredFile])


class Part(Frozen):
    index: int = 0
    of: int = 1
    origin: str = ""
    """What it was made from. The parts of one graph must agree."""


class _Entry(Frozen):
    part: Part
    files: BlobRef


def is_stored(source: str) -> bool:
    return source.startswith(SCHEME)


def _name(url: str) -> str:
    if not (match := re.fullmatch(rf"{SCHEME}([A-Za-z0-9][A-Za-z0-9_.-]{{0,47}})", url)):
        raise UsageError(f"{url}: expected {SCHEME}NAME, with up to 48 letters, digits, '.', '_' or '-'")
    return match[1]


class StoredGraphs:
    def __init__(self, catalog: Catalog, blobs: Blobs) -> None:
        self._catalog, self._blobs = catalog, blobs

    def upload(self, source: str, url: str) -> None:
        self.add_part(url, Part(), self.put_files(url, sources.find_files(source)))

    def put_files(self, url: str, files: Sequence[Found]) -> list[StoredFile]:
        """They are no part of the graph until `add_part` names them."""
        space = SPACE_PREFIX + _name(url)
        surveys = [None if is_text(f.name) else parquet.survey(f.name, f.size, f.read) for f in files]
        copies = sources.copy_files(files, partial(self._blobs.put_sections, space))
        return [StoredFile(*pair) for pair in zip(copies, surveys, strict=True)]

    def add_part(self, url: str, part: Part, files: Iterable[StoredFile]) -> None:
        """Safe to repeat with the same files. A stored graph never changes, so other files are refused."""
        name = _name(url)
        listing = self._blobs.put_sections(SPACE_PREFIX + name, [_FILE_LIST.dump_json(list(files))])
        key = f"{_KEYS}{name}/{part.index}"
        value = _Entry(part=part, files=listing).model_dump_json().encode()
        while (entry := self._catalog.get(key)) is None:
            with suppress(OutcomeUnknownError):
                self._catalog.commit(expect={key: ABSENT}, put={key: value})
        if entry.value != value:
            raise UsageError(f"{url} holds another graph: remove it first, or choose a new name")

    def files(self, url: str) -> list[StoredFile]:
        """In the order in which a folder's files are read. An incomplete graph is refused."""
        entries = self._entries(url)
        if not entries:
            raise BadInputError(f"{url}: no such stored graph")
        if len({(entry.part.of, entry.part.origin) for entry in entries}) > 1:
            raise BadInputError(f"{url}: its parts are of different graphs; remove it and store it again")
        parts = entries[0].part.of
        if missing := set(range(parts)) - {entry.part.index for entry in entries}:
            raise BadInputError(
                f"{url} is incomplete: it lacks {len(missing)} part(s), among them {min(missing)}/{parts}"
            )
        return sorted(self._files(entries), key=lambda kept: kept.file.name)

    def urls(self) -> list[str]:
        return sorted({SCHEME + key.split("/")[1] for key in self._catalog.scan(_KEYS)})

    def blobs(self, url: str) -> list[BlobRef]:
        """Everything that must be kept in repair for the parts stored so far."""
        entries = self._entries(url)
        copies = (extent.blob for file, _ in self._files(entries) for extent in file.extents)
        return list(dict.fromkeys([*(entry.files for entry in entries), *copies]))

    def remove(self, url: str) -> None:
        """The name goes first, so an interruption leaves only bytes that a second try frees."""
        self._catalog.delete_prefix(f"{_KEYS}{_name(url)}/")
        self._blobs.sweep(SPACE_PREFIX + _name(url))

    def _entries(self, url: str) -> list[_Entry]:
        found = self._catalog.scan(f"{_KEYS}{_name(url)}/")
        return [_Entry.model_validate_json(entry.value) for entry in found.values()]

    def _files(self, entries: Sequence[_Entry]) -> list[StoredFile]:
        lists = self._blobs.read_sections([(entry.files, 0) for entry in entries])
        return [file for listed in lists for file in _FILE_LIST.validate_json(bytes(listed))]
