"""What a snapshot has learnt of each file, so that the next one neither reads nor copies it again.

A file is recognised by its `SourceFile.stamp`.
"""

import zlib
from collections import defaultdict
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

import xxhash
from pydantic import TypeAdapter

from graphquilt.errors import BlobLostError
from graphquilt.inputs.files import Extent, InputFile, Metadata, SourceFile
from graphquilt.inputs.spans import Window
from graphquilt.settings import InputSettings
from graphquilt.storage.blobs import BlobRef, Blobs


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
    def of(
        cls, file: SourceFile, settings: InputSettings, metadata: Metadata, pinned: InputFile | None
    ) -> "KnownFile":
        copy = pinned if pinned and pinned.extents else None
        return cls(_key(file, settings), metadata, Window.of(settings), file.size, copy)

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


def _key(file: SourceFile, settings: InputSettings) -> str:
    how = settings.model_dump_json(exclude={"since", "until"})
    facts = [file.stamp, file.name, file.holds, how, settings.has_window]
    return xxhash.xxh3_128_hexdigest(ascii(facts).encode())


def write_known(blobs: Blobs, space: str, files: list[KnownFile]) -> BlobRef | None:
    return blobs.put_sections(space, [zlib.compress(_LIST.dump_json(files), level=1)]) if files else None


def _read(blobs: Blobs, listing: BlobRef | None) -> list[KnownFile]:
    with suppress(BlobLostError):
        for section in blobs.read_sections([(listing, 0)] if listing else []):
            return _LIST.validate_json(zlib.decompress(section))
    return []


def known_blobs(blobs: Blobs, listing: BlobRef | None) -> list[BlobRef]:
    """All that the next snapshot may use of this one."""
    copies = dict.fromkeys(extent.blob for file in _read(blobs, listing) for extent in file.extents)
    return [listing, *copies] if listing else []


class KnownFiles:
    def __init__(self, files: Iterable[KnownFile] = ()) -> None:
        self._by_key = {file.key: file for file in files}

    @classmethod
    def among(
        cls, present: Sequence[tuple[SourceFile, InputSettings]], blobs: Blobs, listing: BlobRef
    ) -> "KnownFiles":
        """Those of the `present` files that the listing has, and whose copies can be used again.

        Small files share a blob. If one has gone the others are copied anew, so that its bytes go too.
        """
        windows = {_key(file, settings): Window.of(settings) for file, settings in present if file.stamp}
        same = [f for f in _read(blobs, listing) if f.key in windows and f.holds_for(windows[f.key])]
        refs = list({extent.blob for file in same for extent in file.extents})
        examined = zip(refs, blobs.examine(refs, deep=False, quick=True), strict=True)
        sound = {ref for ref, copies in examined if copies.sound >= blobs.copies and not copies.corrupt}
        same = [file for file in same if all(extent.blob in sound for extent in file.extents)]
        used = defaultdict[BlobRef, set[int]](set)
        for extent in (extent for file in same for extent in file.extents):
            used[extent.blob].update(extent.sections)
        return cls(file for file in same if all(len(used[e.blob]) == e.blob.count for e in file.extents))

    def recall(self, file: SourceFile, settings: InputSettings) -> SourceFile | None:
        if not self._by_key or (known := self._by_key.get(_key(file, settings))) is None:
            return None
        return replace(file, size=known.size, pinned=known.copy or file.pinned, metadata=known.metadata)
