"""What a snapshot has learnt of each file, so that the next one neither reads nor copies it again.

A file is recognised by its `SourceFile.stamp`.
"""

import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from itertools import chain, islice
from typing import NamedTuple

import xxhash
from pydantic import TypeAdapter

from graphquilt.errors import BlobLostError
from graphquilt.inputs.files import Extent, InputFile, Metadata, SourceFile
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
    return xxhash.xxh3_128_hexdigest(ascii(facts).encode(), _KEY_SEED)


def write_known(blobs: Blobs, space: str, files: Iterable[KnownFile], roster: bytes) -> BlobRef:
    """The roster is the second section, and all the others list files."""
    each = iter(files)
    groups = iter(lambda: list(islice(each, _FILES_PER_SECTION)), [])
    first, *rest = (
        zlib.compress(_LIST.dump_json(some), level=1) for some in chain([next(groups, [])], groups)
    )
    return blobs.put_sections(space, [first, roster, *rest])


def _read(blobs: Blobs, listing: BlobRef | None) -> Iterator[KnownFile]:
    with suppress(BlobLostError):
        wanted = [(listing, at) for at in (0, *range(2, listing.count))] if listing else []
        for section in blobs.read_sections(wanted):
            yield from _LIST.validate_json(zlib.decompress(section))


def known_blobs(blobs: Blobs, listing: BlobRef | None) -> list[BlobRef]:
    """All that the next snapshot may use of this one."""
    copies = dict.fromkeys(extent.blob for file in _read(blobs, listing) for extent in file.extents)
    return [listing, *copies] if listing else []


class KnownFiles:
    """Several tables may read one file, each through its own window. So each has an entry of its own."""

    def __init__(self, files: Mapping[tuple[str, Window], KnownFile] | None = None) -> None:
        self._files = files

    @classmethod
    def among(
        cls, present: Sequence[tuple[SourceFile, InputSettings]], blobs: Blobs, listing: BlobRef
    ) -> "KnownFiles":
        """Those of the `present` files that the listing has, and whose copies can be used again.

        Small files share a blob. If one has gone the others are copied anew, so that its bytes go too.
        """
        by_key = defaultdict(list)
        for entry in _read(blobs, listing):
            by_key[entry.key].append(entry)
        chosen = {}
        for key, window in {(_key(file, own), Window.of(own)) for file, own in present if file.stamp}:
            if fitting := [entry for entry in by_key[key] if entry.holds_for(window)]:
                chosen[key, window] = max(fitting, key=lambda e: (bool(e.copy), e.window == window))
        same = list(chosen.values())
        refs = list({extent.blob for file in same for extent in file.extents})
        examined = zip(refs, blobs.examine(refs, deep=False, quick=True), strict=True)
        fewest = fewest_copies(blobs.copies)
        sound = {ref for ref, copies in examined if copies.sound >= fewest and not copies.corrupt}
        same = [file for file in same if all(extent.blob in sound for extent in file.extents)]
        used = defaultdict[BlobRef, set[int]](set)
        for extent in (extent for file in same for extent in file.extents):
            used[extent.blob].update(extent.sections)
        whole = {ref for ref, sections in used.items() if len(sections) == ref.count}
        return cls({use: file for use, file in chosen.items() if all(e.blob in whole for e in file.extents)})

    def recall(self, file: SourceFile, settings: InputSettings) -> SourceFile | None:
        if not self._files or not (known := self._files.get((_key(file, settings), Window.of(settings)))):
            return None
        return replace(file, size=known.size, pinned=known.copy or file.pinned, metadata=known.metadata)
