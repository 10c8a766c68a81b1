"""What a user asks of an export."""

import os
from typing import Literal, TypeAlias

from graphquilt.errors import UsageError
from graphquilt.paths import local_path
from graphquilt.settings import Frozen

Format: TypeAlias = Literal["parquet", "npy", "word2vec"]
Precision: TypeAlias = Literal["float32", "float16"]


class ExportOptions(Frozen):
    place: str
    """An absolute path or an s3:// URL, as `place_named` returns it."""
    format: Format = "parquet"
    precision: Precision = "float32"
    types: tuple[str, ...] = ()
    """The types to export. If there are none, all are exported."""
    relation: str | None = None
    """The relation that biases and degrees are for. By default they are for all relations together."""


def place_named(given: str | os.PathLike[str]) -> str:
    """The one spelling of a destination, which means the same on every machine that can see it."""
    text = os.fspath(given)
    if not text or not text.isprintable():
        raise UsageError(f"{text!r} is not a usable name for an export")
    if not text.startswith("s3://"):
        return str(local_path(text, "an export goes to a folder or an s3:// URL").expanduser().resolve())
    if "@" in text.split("/")[2] or "?" in text:
        # The URL goes into the catalog and the logs, so this message must not quote it either.
        raise UsageError("an s3:// URL takes no credentials or options: use the AWS_* environment variables")
    return text.rstrip("/")
