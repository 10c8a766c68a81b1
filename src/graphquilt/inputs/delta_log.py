"""Looking at a Delta table's log before its library does, which would follow any path in it."""

import json
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, Final

import pyarrow.parquet as pq

from graphquilt.inputs.files import RangeFile, SourceFile, bucket_errors, open_local, open_object
from graphquilt.storage.object_stores import is_object_url, locate

_PLAIN_NAME: Final = re.compile(r"\w[\w.=-]*")


def entries(root: str, since: int = 0) -> dict[str, SourceFile]:
    """The log's files from some version on, by their names in it. In a bucket that takes one request."""
    log = f"{root}/_delta_log"
    if not is_object_url(root):
        files = {}
        for path in Path(log).rglob("*"):
            with suppress(FileNotFoundError):  # A writer has renamed its draft.
                if path.is_symlink() or not path.is_dir():
                    name = str(path.relative_to(log))
                    files[name] = open_local(path, name, "edges")
        return files
    store, key = locate(log)
    with bucket_errors(log):
        found = store.list(key, offset=f"{key}/{since:020}").collect()
    items = {item["path"].removeprefix(f"{key}/"): item for item in found}
    return {name: open_object(f"{log}/{name}", item, name, "edges") for name, item in items.items()}


def refuse_foreign_sidecars(root: str, log: dict[str, SourceFile], version: int | None) -> None:
    """A checkpoint may keep its list of files in others, which must be plain names in `_sidecars`."""
    hint = {}
    with suppress(LookupError, ValueError):  # The library too does without it.
        hint = _json(log["_last_checkpoint"])[0]
    hinted = hint.get("v2Checkpoint") or {}
    paths = [hinted.get("path"), *(each.get("path") for each in hinted.get("sidecarFiles") or ())]
    wanted = range(_whole(hint, log), 10**20) if version is None else range(version + 1)
    for name, file in log.items():
        if (
            (number := re.search(r"(\d{20})\.checkpoint\.[^/]*$", name))
            and int(number[1]) in wanted
            and file.size
        ):
            paths += _sidecars(file)
    for path in filter(None, paths):
        if not _PLAIN_NAME.fullmatch(path.removeprefix(f"{root}/_delta_log/_sidecars/")):
            raise ValueError(f"a checkpoint names {path}, which is no plain name of a file in its own log")


def _whole(hint: dict[str, Any], log: dict[str, SourceFile]) -> int:
    """The version of a checkpoint of one file, before which the library reads none."""
    version = hint.get("version")
    return version if isinstance(version, int) and f"{version:020}.checkpoint.parquet" in log else 0


def _json(file: SourceFile) -> list[dict[str, Any]]:
    """Objects one after another, as the library takes them, with or without line breaks."""
    text, decoder, found = bytes(file.read(0, file.size)).decode(), json.JSONDecoder(), []
    at = 0
    while start := re.compile(r"\S").search(text, at):
        value, at = decoder.raw_decode(text, start.start())
        found.append(value)
    return found


def _sidecars(checkpoint: SourceFile) -> Iterator[str | None]:
    if checkpoint.name.endswith(".json"):
        yield from ((each.get("sidecar") or {}).get("path") for each in _json(checkpoint))
    elif checkpoint.name.endswith(".parquet"):
        opened = pq.ParquetFile(RangeFile(checkpoint.read, checkpoint.size), pre_buffer=False)
        if "sidecar" in opened.schema_arrow.names:
            sidecars = opened.read(["sidecar.path"], use_threads=False)["sidecar"].drop_null()
            yield from (each["path"] for each in sidecars.to_pylist())
