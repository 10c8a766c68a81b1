"""A restored folder is for the same users as the generation that it replaces, whoever restores it."""

import os
import stat
from contextlib import suppress
from pathlib import Path

from graphquilt.paths import own_like
from graphquilt.storage.blobs.bucket_blobs import FOLDER as BLOBS
from graphquilt.storage.durable import make_folder


def give_to_the_users_of(replaced: Path, new: Path, top: Path) -> None:
    """Each file and folder takes after its namesake, or else after the folder above it.

    That opens every blob to readers. So give `closing.close_to_readers` afterwards.
    """
    if (replaced / BLOBS).is_dir():
        usual = (replaced / BLOBS).stat()
    elif (usual := top.stat()).st_uid == os.geteuid() and not usual.st_mode & stat.S_IWGRP:
        return
    make_folder(new / BLOBS)
    _take_after(usual, str(new.parent))
    models = {new: usual}
    for folder, folders, files, descriptor in os.fwalk(new):
        above = models[Path(folder)]
        _take_after(above, ".", descriptor)
        for name in *folders, *files:
            model = above
            with suppress(OSError):
                model = (replaced / Path(folder, name).relative_to(new)).stat()
            if name in folders:
                models[Path(folder, name)] = model
            else:
                _take_after(model, name, descriptor)


def _take_after(model: os.stat_result, name: str, folder: int | None = None) -> None:
    with suppress(OSError):  # Some file systems have no modes, and the home's owner could swap in a link.
        opened = os.open(name, os.O_NOFOLLOW | os.O_NONBLOCK, dir_fd=folder)
        try:
            found, mode = os.fstat(opened), stat.S_IMODE(model.st_mode)
            is_file = not stat.S_ISDIR(found.st_mode)
            if not (is_file and found.st_nlink > 1):
                own_like(opened, model)
                os.fchmod(opened, mode & 0o644 if is_file and stat.S_ISDIR(model.st_mode) else mode)
        finally:
            os.close(opened)
