"""Telling a path on this machine from a URL."""

import os
import re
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
