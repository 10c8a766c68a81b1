"""Deletes precious files in two steps, since the catalog may be restored at any moment of a deletion.

A file is first *set aside*, under a name that no other process uses. Only that name is unlinked, and only
once the catalog has been seen not to have gone back. Whoever misses a file meanwhile puts it back. So however
long the deleter is paused, and if it dies, it takes no copy that anyone has seen or written since a restore.
"""

import re
import secrets
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from pathlib import Path

from graphquilt.crashpoints import crash_point


def remove(files: Iterable[Path], confirm: Callable[[], None]) -> bool:
    """If `confirm` raises, the files stay. It is not called if there are none.

    Returns whether we had the right to remove them all.
    """
    is_allowed = True
    suffix = f".{secrets.token_hex(8)}"
    set_aside = []
    for file in files:
        try:
            set_aside.append(file.rename(file.with_suffix(suffix)))
        except OSError as error:
            is_allowed &= not isinstance(error, PermissionError)
    if not set_aside:
        return is_allowed
    crash_point("after-setting-blobs-aside")
    try:
        confirm()
    except Exception:
        _restore_names(set_aside)
        raise
    for file in set_aside:
        with suppress(OSError):
            file.unlink()
    return is_allowed


def remove_all_but(folder: Path, keep: Collection[str], confirm: Callable[[], None]) -> bool:
    put_back(folder, keep)
    try:
        files = list(folder.iterdir())
    except OSError as error:
        return not isinstance(error, PermissionError)
    # A late sweep may have just set aside one that we keep.
    return remove((file for file in files if file.stem not in keep), confirm)


def put_back(folder: Path, digests: Collection[str]) -> None:
    _restore_names(file for file in _files_in(folder) if file.suffix and file.stem in digests)


def sizes_in(folder: Path) -> dict[str, int]:
    """The size of each blob of a space, by its digest. One that has been set aside may yet be put back."""
    sizes = {}
    for file in _files_in(folder):
        with suppress(OSError):
            if re.fullmatch("[0-9a-f]{64}", file.stem):
                sizes[file.stem] = file.stat().st_size
    return sizes


class Finder:
    """Puts back the files that one request misses. It lists each space once, since most misses are real."""

    def __init__(self, root: Path) -> None:
        self._root = root
        self._digests: dict[str, set[str]] = {}

    def finds(self, space: str, digest: str) -> bool:
        """Whether another look is worthwhile."""
        if space not in self._digests:
            # Any name counts, as its deleter may have put it back since it was missed.
            self._digests[space] = {file.stem for file in _files_in(self._root / space)}
        if is_there := digest in self._digests[space]:
            put_back(self._root / space, [digest])
        return is_there


def _restore_names(set_aside: Iterable[Path]) -> None:
    for file in set_aside:
        with suppress(OSError):
            file.rename(file.with_suffix(""))


def _files_in(folder: Path) -> list[Path]:
    with suppress(OSError):
        return list(folder.iterdir())
    return []
