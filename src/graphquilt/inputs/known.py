"""What a snapshot has learnt of each file, so that the next one neither reads nor copies it again.

A file is recognised by its `SourceFile.stamp`.
"""

import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import replace
from functools import cache
from itertools import chain, islice
from typing import NamedTuple

import xxhash
from pydantic import TypeAdapter

from graphquilt.errors import BlobLostError, BlobMissedError
from graphquilt.inputs.conditions import columns_in, names_fields
from graphquilt.inputs.declared_types import packed
from graphquilt.inputs.files import Extent, InputFile, Metadata, PackedMetadata, SourceFile
from graphquilt.inputs.found import BoundFile
from graphquilt.inputs.spans import Window
from graphquilt.settings import InputSettings
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.formats import fewest_copies


class KnownFile(NamedTuple):
    key: str
    metadata: Metadata
    window: Window
    """The metadata of text tells only of the rows within this."""
    size: int
    """Once it is unpacked."""
    copy: InputFile | None
    """An object is read from its bucket, and a file that is outside the window is not read at all."""

    @classmethod
    def of(cls, file: BoundFile, pinned: InputFile | None) -> "KnownFile":
        source, settings = file.source, file.table.settings
        read = [field.stored_as for field in file.binding.values()]
        times = {column: spans for column, spans in file.metadata.times.items() if column in read}
        metadata = file.metadata.model_copy(update={"times": times})
        copy = pinned if pinned and pinned.extents else None
        return cls(_key(source, settings), metadata, Window.of(settings), source.size, copy)

    @property
    def extents(self) -> tuple[Extent, ...]:
        return self.copy.extents if self.copy else ()

    def holds_for(self, window: Window) -> bool:
        if window == self.window or not self.metadata.delimiter:
            return True
        if not (spans := [span for by_block in self.metadata.times.values() for span in by_block]):
            return self.copy is not None
        return all(span and span.is_cut_alike(window, self.window) for span in spans)


_LIST = TypeAdapter(list[KnownFile])
_FILES_PER_SECTION = 1000
_KEY_SEED = 1
"""Keys with the seed 0 name copies that have all their file's columns, which must not be handed on."""


def _key(file: SourceFile, settings: InputSettings) -> str:
    how = settings.model_dump_json(exclude={"since", "until"})
    names = file.names and [sorted(file.names.by_id.items()), sorted(file.names.by_stored_name.items())]
    facts = [file.stamp, file.name, file.holds, how, settings.has_window, file.deleted is None, names]
    if names_fields(settings.where):  # A copy has only those, which its table may since have renamed.
        declared = file.names.declared if file.names else {}
        facts.append(packed(declared[name] for name in columns_in(settings.where) if name in declared))
    return xxhash.xxh3_128_hexdigest(ascii(facts).encode(), _KEY_SEED)


def write_known(blobs: Blobs, space: str, files: Iterable[KnownFile], roster: bytes) -> BlobRef:
    """The roster is the second section, and all the others list files."""
    each = iter(files)
    groups = iter(lambda: list(islice(each, _FILES_PER_SECTION)), [])
    first, *rest = (
        zlib.compress(_LIST.dump_json(some), level=1) for some in chain([next(groups, [])], groups)
    )
    return blobs.put_sections(space, [first, roster, *rest])


def _read(
    blobs: Blobs, listing: BlobRef | None, despite: type[BlobMissedError] = BlobLostError
) -> Iterator[KnownFile]:
    with suppress(despite):
        wanted = [(listing, at) for at in (0, *range(2, listing.count))] if listing else []
        for section in blobs.read_sections(wanted):
            yield from _LIST.validate_json(zlib.decompress(section))


def known_blobs(blobs: Blobs, listing: BlobRef | None) -> list[BlobRef]:
    """All that the next snapshot may use of this one."""
    copies = dict.fromkeys(extent.blob for file in _read(blobs, listing) for extent in file.extents)
    return [listing, *copies] if listing else []


class _Recalled(NamedTuple):
    metadata: PackedMetadata
    size: int
    copy: InputFile | None
    fit: int


class KnownFiles:
    """Several tables may read one file, each through its own window. So each has an entry of its own."""

    def __init__(self, files: Mapping[Window, Mapping[str, _Recalled | None]] | None = None) -> None:
        self._files = files

    @classmethod
    def among(
        cls, present: Iterable[tuple[SourceFile, InputSettings]], blobs: Blobs, listing: BlobRef
    ) -> "KnownFiles":
        """Those of the `present` files that the listing has, and whose copies can be used again.

        Small files share a blob. If one has gone the others are copied anew, so that its bytes go too.
        """
        chosen = defaultdict[Window, dict[str, _Recalled | None]](dict)
        for file, own in present:
            if file.stamp:
                chosen[Window.of(own)][_key(file, own)] = None
        one_of_each: Callable[[BlobRef], BlobRef] = cache(lambda ref: ref)
        for entry in _read(blobs, listing, despite=BlobMissedError):  # The files can be read again.
            for window, by_key in chosen.items():
                if entry.key in by_key and entry.holds_for(window):
                    fit, best = 2 * bool(entry.copy) + (entry.window == window), by_key[entry.key]
                    if not best or fit > best.fit:
                        extents = tuple(each._replace(blob=one_of_each(each.blob)) for each in entry.extents)
                        copy = entry.copy and replace(entry.copy, extents=extents)
                        by_key[entry.key] = _Recalled(entry.metadata.packed(), entry.size, copy, fit)
        same = [file.copy for by_key in chosen.values() for file in by_key.values() if file and file.copy]
        refs = list({extent.blob for file in same for extent in file.extents})
        examined = zip(refs, blobs.examine(refs, deep=False, quick=True), strict=True)
        fewest = fewest_copies(blobs.copies)
        sound = {ref for ref, copies in examined if copies.sound >= fewest and not copies.corrupt}
        same = [file for file in same if all(extent.blob in sound for extent in file.extents)]
        used = defaultdict[BlobRef, set[int]](set)
        for extent in (extent for file in same for extent in file.extents):
            used[extent.blob].update(extent.sections)
        whole = {ref for ref, sections in used.items() if len(sections) == ref.count}
        for by_key in chosen.values():
            for key, known in by_key.items():
                if known and known.copy and not whole.issuperset(each.blob for each in known.copy.extents):
                    by_key[key] = None
        return cls(chosen)

    def recall(self, file: SourceFile, settings: InputSettings) -> SourceFile | None:
        by_key = self._files and self._files.get(Window.of(settings))
        if not (by_key and (known := by_key.get(_key(file, settings)))):
            return None
        metadata = known.metadata.unpacked()
        return replace(file, size=known.size, pinned=known.copy or file.pinned, metadata=metadata)
