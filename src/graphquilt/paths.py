"""Paths on this machine: telling them from URLs, and keeping other users out of them."""

import os
import re
import stat
from contextlib import suppress
from pathlib import Path

from graphquilt.errors import UsageError

_URL = re.compile(r"([A-Za-z][A-Za-z0-9+.-]+):(/|$)")
"""One slash is enough, because `Path("s3://bucket")` has already become "s3:/bucket" when we see it."""


def local_path(given: str | os.PathLike[str], expected: str) -> Path:
    """Return the path, but refuse a URL, which the system would take for a folder with a name such as "s3:".

    `expected` tells the user what to give instead.
    """
    if not os.fspath(given):  # An unset shell variable gives this, and the system would take it for ".".
        raise UsageError(f"an empty name was given, but {expected}")
    if url := _URL.match(os.fspath(given)):
        raise UsageError(f"{given}: this is taken for a URL ({url[1]}://), but {expected}")
    return Path(given)


def make_private(folder: Path) -> bool:
    """Make a folder that only this user can enter. Returns False if someone else could have prepared it."""
    with suppress(FileExistsError):
        folder.mkdir(mode=0o700, parents=True)
    found = folder.lstat()
    others_may_write = found.st_mode & (stat.S_IWGRP | stat.S_IWOTH)
    if not stat.S_ISDIR(found.st_mode) or found.st_uid != os.geteuid() or others_may_write:
        return False
    folder.chmod(0o700)
    return True
