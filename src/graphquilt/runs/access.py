"""A restored folder is for the same users as the generation that it replaces, whoever restores it."""

import os
import stat
from contextlib import suppress
from pathlib import Path

from graphquilt.home import Home
from graphquilt.paths import own_like
from graphquilt.storage.blobs.bucket_blobs import FOLDER as BLOBS
from graphquilt.storage.durable import make_folder


class Access:
    """Of the `new` generation. Those who may only read are kept out of it until they are let in."""

    def __init__(self, new: Home, replaced: Home) -> None:
        self._new, self._replaced = Path(new.storage.root), Path(replaced.storage.root)
        self._usual = _usual(self._replaced, Path(new.location)) if new.storage.blobs().folder else None

    def give_to_writers(self) -> None:
        """Each file and folder takes after its namesake, or else after the folder above it."""
        if usual := self._usual:
            make_folder(self._new / BLOBS)
            _take_after(usual, str(self._new.parent))
            may_write = usual.st_mode & 0o022
            _take_after(usual, str(self._new), without=0o077 & ~(may_write | may_write << 1 | may_write >> 1))
            _give_all_within(self._new, self._replaced, usual)

    def let_readers_in(self) -> None:
        """Close the blobs that are not for them first."""
        if self._usual:
            _take_after(self._usual, str(self._new))


def _usual(replaced: Path, top: Path) -> os.stat_result | None:
    """None if the home is empty, and ours alone."""
    if (replaced / BLOBS).is_dir():
        return (replaced / BLOBS).stat()
    found = top.stat()
    return found if found.st_uid != os.geteuid() or found.st_mode & stat.S_IWGRP else None


def _give_all_within(new: Path, replaced: Path, usual: os.stat_result) -> None:
    models = {new: usual}
    for folder, folders, files, descriptor in os.fwalk(new):
        above = models[Path(folder)]
        for name in *folders, *files:
            model = above
            with suppress(OSError):
                model = (replaced / Path(folder, name).relative_to(new)).stat()
            if name in folders:
                models[Path(folder, name)] = model
            _take_after(model, name, descriptor)


def _take_after(model: os.stat_result, name: str, folder: int | None = None, *, without: int = 0) -> None:
    with suppress(OSError):  # Some file systems have no modes, and the home's owner could swap in a link.
        opened = os.open(name, os.O_NOFOLLOW | os.O_NONBLOCK, dir_fd=folder)
        try:
            found, mode = os.fstat(opened), stat.S_IMODE(model.st_mode) & ~without
            is_file = not stat.S_ISDIR(found.st_mode)
            if not (is_file and found.st_nlink > 1):
                own_like(opened, model)
                os.fchmod(opened, mode & 0o644 if is_file and stat.S_ISDIR(model.st_mode) else mode)
        finally:
            os.close(opened)
