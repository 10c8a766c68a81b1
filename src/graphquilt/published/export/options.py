"""What a user asks of an export."""

import os
from typing import Annotated, Literal, TypeAlias

from pydantic import Field

from graphquilt.errors import UsageError
from graphquilt.paths import local_path, refuse_secrets
from graphquilt.settings import Frozen
from graphquilt.storage.formats import BlobRef
from graphquilt.storage.object_stores import is_object_url, tidy_url

Format: TypeAlias = Literal["parquet", "npy", "word2vec"]
Precision: TypeAlias = Literal["float32", "float16"]


class Baseline(Frozen):
    """The run that an export of changes is compared with."""

    run_id: str
    space: str = Field(repr=False)
    manifest: BlobRef = Field(repr=False)


ChangedSince: TypeAlias = Annotated[Baseline | None, Field(exclude_if=lambda baseline: baseline is None)]
"""It is left out of a whole export's JSON, from whose hash the names of its files are made."""


class ExportOptions(Frozen):
    place: str
    """An absolute path or a URL, as `place_named` returns it."""
    format: Format = "parquet"
    precision: Precision = "float32"
    types: tuple[str, ...] = ()
    """The types to export. If there are none, all are exported."""
    relation: str | None = None
    """The relation that biases and degrees are for. By default they are for all relations together."""
    changed_since: ChangedSince = None


def place_named(given: str | os.PathLike[str], run_id: str) -> str:
    """The one spelling of a destination, which means the same on every machine that can see it."""
    text = os.fspath(given).replace("{run}", run_id)
    refuse_secrets(text)
    if not text or not text.isprintable():
        raise UsageError(f"{text!r} is not a usable name for an export")
    if not is_object_url(text):
        try:
            return str(local_path(text, "an export goes to a folder or a bucket").expanduser().resolve())
        except RuntimeError as error:  # The path names an unknown user, or its links make a loop.
            raise UsageError(f"cannot export to {text}: {error}") from error
    bucket = text.split("/")[2]
    if not bucket:
        raise UsageError(f"{text} names no bucket")
    return tidy_url(text)
