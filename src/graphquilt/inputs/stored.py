"""Graphs that are kept in an installation's own storage, and named store://NAME.

A graph is written in parts, perhaps by many machines at once. Each attempt at a part copies its files into
a space of its own, and then tries to claim the part's key in the catalog. So a part is there whole or not at
all, and an attempt that fails or comes second can be swept away without touching anyone else's blobs.
An attempt holds its space while it writes, and nobody sweeps a space that is held.
"""

import re
import secrets
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack, suppress
from functools import partial
from typing import NamedTuple, TypeAlias

from pydantic import TypeAdapter

from graphquilt.errors import (
    BadInputError,
    BlobLostError,
    BlobMissedError,
    GraphquiltError,
    OutcomeUnknownError,
    UnavailableError,
    UsageError,
    tells_of_a_full_disk,
)
from graphquilt.inputs import parquet, sources
from graphquilt.inputs.files import InputFile, Metadata, Put, SourceFile, copy_files, is_text
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs, Sealed
from graphquilt.storage.catalog import ABSENT, Catalog, Entry
from graphquilt.storage.catalog.holds import BEGUN, Holds, space_key
from graphquilt.storage.catalog.ownership import Decision
from graphquilt.storage.formats import seal_sections

SCHEME = "store://"
SPACE_PREFIX = "graph-"
"""Spaces with this prefix belong to stored graphs, and not to runs."""
LAST_USE = "graph-used"
"""The commit that queues a run of a stored graph writes this key, and a removal expects it unchanged."""
_KEYS = "graphs/"
_WRITE_TRIES = 3
_PING_SECONDS = 5
_PARTS_DELETED_AT_ONCE = 99


class StoredFile(NamedTuple):
    file: InputFile
    metadata: Metadata | None
    """This is None for a text file, because how text is parsed depends on each run's settings."""


_FILE_LIST = TypeAdapter(list[StoredFile])

Copy: TypeAlias = Callable[[Sequence[SourceFile]], list[StoredFile]]
"""Checks some of a part's files and, unless the part is stored already, copies them into storage."""


class Part(Frozen):
    index: int = 0
    of: int = 1
    origin: str = ""
    """A description of how the graph was generated. All the parts of one graph must have the same."""


class _Entry(Frozen):
    part: Part
    files: BlobRef


def is_stored(source: str) -> bool:
    return source.startswith(SCHEME)


def _name(url: str) -> str:
    if not (match := re.fullmatch(rf"{SCHEME}([A-Za-z0-9][A-Za-z0-9_.-]{{0,47}})", url)):
        raise UsageError(f"{url}: expected {SCHEME}NAME, with up to 48 letters, digits, '.', '_' or '-'")
    return match[1]


def _key_prefix(url: str) -> str:
    return f"{_KEYS}{_name(url)}/"


def _space_prefix(url: str) -> str:
    """How the names of a graph's spaces begin. The length keeps the graph "a" apart from the graph "a-0"."""
    name = _name(url)
    return f"{SPACE_PREFIX}{len(name)}-{name}-"


def _space_of(part: Entry) -> str:
    return _Entry.model_validate_json(part.value).files.space


def _copy(files: Sequence[SourceFile], put: Put | None) -> list[StoredFile]:
    all_metadata = [
        None if is_text(file.name) else file.metadata or parquet.read_metadata(file) for file in files
    ]
    return list(map(StoredFile, copy_files(files, put), all_metadata))


def _contents(files: Sequence[StoredFile]) -> list[tuple[object, ...]]:
    return [(file.name, file.size, file.checksum, file.dropped) for file, _ in files]


def _blobs_of(files: Sequence[StoredFile]) -> list[BlobRef]:
    return list(dict.fromkeys(extent.blob for file, _ in files for extent in file.extents))


def _confirmation(space: str) -> Sealed:
    """A blob which shows, with no catalog, that the attempt in this space has become part of a graph."""
    return seal_sections(space, [b"confirmed"])


def _local_confirmation(space: str) -> Sealed:
    """The same for each store that holds some of the part, in case the others go back. It is not repaired."""
    return seal_sections(space, [b"committed"])


_CONFIRMATIONS = (_confirmation(SPACE_PREFIX).ref, _local_confirmation(SPACE_PREFIX).ref)


def is_confirmation(ref: BlobRef) -> bool:
    return ref.space.startswith(SPACE_PREFIX) and any(ref.digest == each.digest for each in _CONFIRMATIONS)


class StoredGraphs:
    def __init__(self, catalog: Catalog, blobs: Blobs) -> None:
        self._catalog = catalog
        self._blobs = blobs
        self._holds = Holds(catalog)
        self._removing: dict[str, dict[str, Entry]] = {}
        """The parts that a removal first saw. If it is repeated, their name may have been used again."""

    def upload(
        self, source: str, url: str, narrowed: Callable[[list[SourceFile]], list[SourceFile]] = list
    ) -> None:
        files = sources.find_files(source)
        if any(file.version is not None for file in files):
            raise UsageError(f"{source}: a Delta or Iceberg table cannot be stored; run it where it is")
        files = narrowed(files)
        self.add_part(url, Part(), lambda copy: copy(files))

    def add_part(self, url: str, part: Part, produce: Callable[[Copy], list[StoredFile]]) -> None:
        """Store the files that `produce` passes to its argument and returns.

        This is safe to repeat with the same files, and puts back any that are lost. A stored graph never
        changes, so other files are refused.
        """
        another = UsageError(f"{url} holds another graph: remove it first, or choose a new name")
        if any((old.part.of, old.part.origin) != (part.of, part.origin) for old in self._entries(url)):
            raise another
        key = f"{_key_prefix(url)}{part.index}"
        prefix = f"{_space_prefix(url)}{part.index}-"
        if (stored := self._catalog.get(key)) is None:
            self._free_lapsed(prefix)
            files = self._attempt(key, prefix + secrets.token_hex(8), part, produce)
        elif self._is_intact(entry := _Entry.model_validate_json(stored.value)):
            files = produce(partial(_copy, put=None))
        elif self._blobs.secure([entry.files], deep=True):
            files = self._replace_list(url, key, stored.revision, entry, produce)
        else:  # The same files make the same blobs, so the snapshots that refer to them are mended too.
            files, _ = self._write(entry.files.space, produce)
        # The spaces are listed first. If the key is taken after that, none but its own can ever be needed.
        decision = Decision(self._catalog)
        attempts = self._spaces_in(prefix)
        attempts = attempts - self._holds.kept() if len(attempts) > 1 else set()
        if (stored := self._catalog.get(key)) is None:
            raise UsageError(f"{url} was removed while it was being stored")
        winner = _Entry.model_validate_json(stored.value)
        self._blobs.put(_confirmation(winner.files.space))
        self._blobs.offer_beside(
            _local_confirmation(winner.files.space), [winner.files, *self._copies_of(winner)]
        )
        self._sweep_known(attempts - {winner.files.space}, decision)
        if winner.part != part or _contents(self._files([winner])) != _contents(files):
            raise another

    def _attempt(
        self, key: str, space: str, part: Part, produce: Callable[[Copy], list[StoredFile]]
    ) -> list[StoredFile]:
        """When this returns, the key is taken, by this attempt or by one that was faster."""
        with ExitStack() as stack:
            if hold := self._holds.take(space, {}):
                stack.callback(hold.release)
            self._holds.note_begun(space)
            try:
                files, listing = self._write(space, produce)
            except BaseException as error:
                self._blobs.sweep(space)
                if tells_of_a_full_disk(str(error)):
                    self._free_lapsed(SPACE_PREFIX)
                raise
            put = {key: _Entry(part=part, files=listing).model_dump_json().encode()}
            while self._catalog.get(key) is None:
                if not hold or not (held := self._catalog.get(hold.key)):
                    raise GraphquiltError(
                        "this process was paused so long that its copies may be gone: repeat it"
                    )
                expect = {key: ABSENT, hold.key: held.revision}
                with suppress(OutcomeUnknownError):
                    self._catalog.commit(expect=expect, put=put, delete=[space_key(space)])
        return files

    def _write(
        self, space: str, produce: Callable[[Copy], list[StoredFile]]
    ) -> tuple[list[StoredFile], BlobRef]:
        """Copy a part's files into a space. Returns them, and the blob that lists them.

        That may take hours, in which stores may be replaced. So the copies are counted at the end.
        """
        for _ in range(_WRITE_TRIES):
            files = produce(partial(_copy, put=partial(self._blobs.put_sections, space)))
            listing = self._blobs.put_sections(space, [_FILE_LIST.dump_json(files)])
            if not (lost := self._blobs.secure([listing, *_blobs_of(files)])):
                return files, listing
        raise UnavailableError(f"{len(lost)} blob(s) were lost again as soon as they had been stored")

    def _replace_list(
        self, url: str, key: str, revision: int, entry: _Entry, produce: Callable[[Copy], list[StoredFile]]
    ) -> list[StoredFile]:
        """Another release wrote another list of the same files. Then only their blobs show that they are."""
        space = entry.files.space
        files = produce(partial(_copy, put=lambda sections: seal_sections(space, sections).ref))
        listing = seal_sections(space, [_FILE_LIST.dump_json(files)]).ref
        left = {ref.digest for ref in self._blobs.contents([space])}
        left -= {ref.digest for ref in (entry.files, listing, *_CONFIRMATIONS)}
        if listing != entry.files and left != {ref.digest for ref in _blobs_of(files)}:
            raise UsageError(
                f"{url} holds another graph, or has lost too much to tell: "
                "remove it first, or choose a new name"
            )
        files, written = self._write(space, produce)
        if written == listing != entry.files:
            put = {key: _Entry(part=entry.part, files=listing).model_dump_json().encode()}
            while (now := self._catalog.get(key)) and now.revision == revision:
                with suppress(OutcomeUnknownError):
                    self._catalog.commit(expect={key: revision}, put=put)
        return files

    def _is_intact(self, entry: _Entry) -> bool:
        """Whether all of the part is there, once what can be repaired has been."""
        try:
            return not self._blobs.secure([entry.files, *self._copies_of(entry)], deep=True)
        except BlobLostError:
            return False

    def _copies_of(self, entry: _Entry) -> list[BlobRef]:
        return _blobs_of(self._files([entry]))

    def _free_lapsed(self, prefix: str) -> None:
        """Attempts that show no sign of life give way to one that repeats them, or that needs their room."""
        decision = Decision(self._catalog)
        if ended := self._holds.end_lapsed(prefix):
            self._sweep_known(ended - self.spaces(), decision)

    def _spaces_in(self, prefix: str) -> set[str]:
        return {space for space in self._blobs.spaces() if space.startswith(prefix)}

    def _sweep_known(self, spaces: set[str], decision: Decision) -> None:
        """A space without a note may be a graph that was stored after this catalog's backup was made."""
        notes = self._holds.notes() if spaces else {}
        for space in (spaces & notes.keys()) - self.confirmed_later(spaces, notes):
            self._blobs.sweep(space, decided_by=decision)

    def confirmed_later(self, spaces: set[str], notes: Mapping[str, bytes]) -> set[str]:
        """Those that were still being written when this catalog's backup was made, and were then finished.

        A store that does not answer may have the proof of that.
        """
        begun = [space for space in spaces if space.startswith(SPACE_PREFIX) and notes.get(space) == BEGUN]
        if not begun or self._blobs.unreachable(_PING_SECONDS):
            return set(begun)
        refs = [ref._replace(space=space) for space in begun for ref in _CONFIRMATIONS]
        found = self._blobs.examine(refs, deep=False)
        unfound = [ref for ref, copies in zip(refs, found, strict=True) if not any(copies)]
        absent = self._blobs.gone(unfound, overdue=False)
        return {ref.space for ref in set(refs).difference(absent)}

    def confirmations(self) -> list[BlobRef]:
        """Those that are there to be repaired. A part has none if 0.3 stored it, or its upload was killed."""
        return [blob.ref for blob, is_found in self._look_for_confirmations() if is_found]

    def confirm(self) -> None:
        """Write the others. Once many stores have been added, theirs may lie where no repair looks."""
        for blob, is_found in self._look_for_confirmations():
            if not is_found:
                self._blobs.put(blob)

    def _look_for_confirmations(self) -> list[tuple[Sealed, bool]]:
        blobs = [_confirmation(space) for space in sorted(self.spaces())]
        found = self._blobs.examine([blob.ref for blob in blobs], deep=False, quick=True)
        return [(blob, copies.sound > 0) for blob, copies in zip(blobs, found, strict=True)]

    def files(self, url: str) -> list[StoredFile]:
        """List the graph's files in the same order as a folder's. An incomplete graph is refused."""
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

    def spaces(self) -> set[str]:
        """The spaces that hold the parts of all the stored graphs."""
        return {entry.files.space for url in self.urls() for entry in self._entries(url)}

    def blobs(self, url: str) -> list[BlobRef]:
        """List the blobs of the parts stored so far. A part whose list of files is lost has only that."""
        entries = self._entries(url)
        readable = entries
        while True:
            try:
                return [*(entry.files for entry in entries), *_blobs_of(self._files(readable))]
            except BlobMissedError as error:
                readable = [entry for entry in readable if entry.files.digest not in error.digests]

    def still_there(self, url: str, spaces: set[str]) -> dict[str, int] | None:
        """What a commit must expect to be sure that the graph has these spaces, or None if it has not."""
        parts = self._catalog.scan(_key_prefix(url))
        present = {_Entry.model_validate_json(part.value).files.space for part in parts.values()}
        if not parts or not spaces <= present:
            return None
        first = min(parts)  # A removal begins with this one.
        return {first: parts[first].revision}

    def remove(self, url: str, require_unused: Callable[[], None] = lambda: None) -> None:
        """Notes come first, so that retention frees what a store that is down, or a crash, leaves behind."""
        require_unused()
        decision = Decision(self._catalog)
        self._free_lapsed(_space_prefix(url))
        spaces = self._spaces_in(_space_prefix(url)) - self._holds.kept()
        parts = self._removing.setdefault(url, self._catalog.scan(_key_prefix(url)))
        self._holds.note_freed(list(map(_space_of, parts.values())))
        self._delete(url, parts, require_unused)
        self._sweep_known(spaces - self.spaces(), decision)
        del self._removing[url]

    def require_swept(self) -> None:
        self._blobs.require_swept()

    def _delete(self, url: str, parts: dict[str, Entry], require_unused: Callable[[], None]) -> None:
        """Each request expects the parts that we saw, since it may arrive after the name is used again."""
        doomed = set(map(_space_of, parts.values()))  # A part keeps its space, whatever its revision.
        while parts:
            some = {key: parts[key].revision for key in sorted(parts)[:_PARTS_DELETED_AT_ONCE]}
            last_use = self._catalog.get(LAST_USE)
            require_unused()
            expect = {**some, LAST_USE: last_use.revision if last_use else ABSENT}
            with suppress(OutcomeUnknownError):
                self._catalog.commit(expect=expect, delete=list(some))
            left = self._catalog.scan(_key_prefix(url))
            parts = {key: part for key, part in left.items() if _space_of(part) in doomed}

    def _entries(self, url: str) -> list[_Entry]:
        found = self._catalog.scan(_key_prefix(url))
        return [_Entry.model_validate_json(entry.value) for entry in found.values()]

    def _files(self, entries: Sequence[_Entry]) -> list[StoredFile]:
        lists = self._blobs.read_sections([(entry.files, 0) for entry in entries])
        return [file for listed in lists for file in _FILE_LIST.validate_json(bytes(listed))]
