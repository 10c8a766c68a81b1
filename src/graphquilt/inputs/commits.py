"""Which of a folder's files count, by the records that their writer has left beside them.

A failed write, or one that was overwritten, leaves sound files that are no part of the table. Databricks says
so in its commit markers. Redshift, Dask and Arrow list the files of their last write in a manifest.
"""

import json
import posixpath
import re
from collections import defaultdict
from collections.abc import Callable, Mapping
from typing import Final, NamedTuple, TypeAlias

from pydantic import BaseModel, Field, ValidationError

from graphquilt.inputs import parquet
from graphquilt.inputs.files import SourceFile
from graphquilt.inputs.naming import Refuse, folders_above
from graphquilt.storage.bucket import in_parallel

_MARKER: Final = re.compile(r"_(started|committed)_([^.]*\d[^.]*)")
_TRANSACTION: Final = re.compile(r"(?:^|-)tid-([^-.]+)")
_REDSHIFT_MANIFEST: Final = re.compile(r"manifest(\.json)?$", re.IGNORECASE)
_REDSHIFT_HEAD: Final = re.compile(rb'{.*"entries"', re.DOTALL)
_PROBE_BYTES: Final = 4096
_RefuseFolder: TypeAlias = Callable[[str, str], None]
"""Like `Refuse`, for all the files in the folder of this one."""


class _Commit(BaseModel):
    added: list[str]
    removed: list[str] = Field(default_factory=list)


class _Manifest(NamedTuple):
    name: str
    sizes: dict[str, int | None]
    """The files that it lists, with their sizes if it gives them."""


def committed(
    source: str,
    files: Mapping[str, SourceFile],
    names: list[str],
    matters: Callable[[str], bool],
    refuse: Refuse,
) -> list[str]:
    """Those of the `names` that count. `files` has them and the markers, by their paths in the folder.

    Of the paths that do not matter, it need have only those for which `is_marker` holds.
    """

    def refuse_folder(record: str, flaw: str) -> None:
        refuse((name for name in names if posixpath.dirname(record) in folders_above(name)), flaw)

    manifests = [
        manifest._replace(sizes={name: size for name, size in manifest.sizes.items() if matters(name)})
        for manifest in filter(None, (_manifest(source, name, files, refuse_folder) for name in files))
    ]
    left_out = {manifest.name for manifest in manifests} | _uncommitted(source, files, matters, refuse_folder)
    left_out.update(name for manifest in manifests for name, size in manifest.sizes.items() if size == 0)
    left_out.update(name for name, file in files.items() if _is_athenas_manifest(file))
    kept = [name for name in names if name not in left_out]
    _check_listed(source, files, kept, manifests, refuse)
    return kept


def is_marker(name: str) -> bool:
    """One partition's marker tells of a write that may have others."""
    return bool(_MARKER.fullmatch(posixpath.basename(name)))


def _uncommitted(
    source: str, files: Mapping[str, SourceFile], matters: Callable[[str], bool], refuse: _RefuseFolder
) -> set[str]:
    """Databricks puts _started_ID in each folder that it writes to, and at last _committed_ID.

    That lists the files which the write has added, and those which it has replaced. Both markers are removed
    in time, but only after the files that they rule out.
    """
    started = defaultdict[str, set[str]](set)
    finished = defaultdict[str, set[str]](set)
    markers = {}
    for name in files:
        if not (marker := _MARKER.fullmatch(posixpath.basename(name))):
            continue
        if marker[1] == "started":
            started[marker[2]].add(posixpath.dirname(name))
        else:
            markers[name] = marker[2]
    added: dict[str, str] = {}
    removed = set()
    commits = in_parallel(
        lambda name: _commit(source, name, files[name], refuse) if matters(name) else _Commit(added=[]),
        markers,
    )
    for (name, transaction), commit in zip(markers.items(), commits, strict=True):
        finished[transaction].update(map(posixpath.dirname, [name, *commit.added]))
        added |= dict.fromkeys(commit.added, name)
        removed.update(commit.removed)
    for name in sorted(filter(matters, added.keys() - removed - files.keys())):
        refuse(added[name], _missing(source, added[name], name))
    for name in sorted(files.keys() - added.keys() - removed):
        folder, base = posixpath.split(name)
        if not (found := _TRANSACTION.search(base)):
            continue
        transaction = found[1]
        if not finished[transaction]:
            if started[transaction].intersection(folders_above(name)):
                removed.add(name)
        elif folder in finished[transaction]:  # Another attempt at its task was committed.
            removed.add(name)
        elif folder in started[transaction]:
            refuse(
                name,
                f"{source}/{name}: its writer has not finished, since it has committed only its other "
                "partitions. Wait, or write the table again",
            )
    return removed


def _commit(source: str, name: str, file: SourceFile, refuse: _RefuseFolder) -> _Commit:
    try:
        commit = _Commit.model_validate_json(bytes(file.read(0, file.size)))
    except ValidationError:
        refuse(
            name,
            f"{source}/{name}: it should list the files that a write has committed, but is damaged, or its "
            "writer has not finished. Wait, or write the table again",
        )
        return _Commit(added=[])
    folder = posixpath.dirname(name)
    return _Commit(
        added=[posixpath.join(folder, each) for each in commit.added],
        removed=[posixpath.join(folder, each) for each in commit.removed],
    )


def _is_athenas_manifest(file: SourceFile) -> bool:
    """It lists what one query wrote, even one that failed, and so tells nothing of the table."""
    if not file.name.endswith("-manifest.csv"):
        return False
    return bool(re.match(rb"s3[an]?://[^,\t\n]*(\n|$)", _head(file)))


def _manifest(
    source: str, name: str, files: Mapping[str, SourceFile], refuse: _RefuseFolder
) -> _Manifest | None:
    folder, base = posixpath.split(name)
    file = files[name]
    if base == "_metadata":
        listed = [posixpath.join(folder, path) for path in parquet.summarized_files(file)]
        return _Manifest(name, dict.fromkeys(listed)) if listed else None
    if not _REDSHIFT_MANIFEST.search(base) or not _REDSHIFT_HEAD.match(_head(file)):
        return None
    try:
        entries = json.loads(bytes(file.read(0, file.size)))["entries"]
        sizes = {
            _found_at(entry["url"], folder, files): entry.get("meta", {}).get("content_length")
            for entry in entries
        }
    except (ValueError, LookupError, TypeError, AttributeError):
        refuse(
            name,
            f"{source}/{name}: it is damaged, or is not a manifest as Redshift writes them. Write the table "
            "again, or remove the manifest to have all the files read",
        )
        return None
    return _Manifest(name, sizes)


def _head(file: SourceFile) -> bytes:
    return bytes(file.read(0, min(file.size, _PROBE_BYTES))).lstrip()


def _found_at(url: str, folder: str, files: Mapping[str, SourceFile]) -> str:
    """The folder may have been copied since, so only the end of a URL can be trusted."""
    parts = url.split("/")
    endings = (posixpath.join(folder, *parts[start:]) for start in range(len(parts)))
    return next((name for name in endings if name in files), url)


def _check_listed(
    source: str, files: Mapping[str, SourceFile], names: list[str], manifests: list[_Manifest], refuse: Refuse
) -> None:
    """A file that no manifest lists may be what an earlier, longer write left, or have been added on purpose.

    Its time does not tell which, since a copy gives it another.
    """
    listed: set[str] = set()
    by_folder = {}
    for manifest in manifests:
        _check_files(source, files, manifest, refuse)
        listed.update(manifest.sizes)
        by_folder[posixpath.dirname(manifest.name)] = manifest.name
    for name in sorted(set(names) - listed) if manifests else ():
        for covering in filter(None, map(by_folder.get, folders_above(name))):
            refuse(
                [name],
                f"{source}: {covering} lists the files of a write, and {name} is not among them. If an "
                f"earlier write left such files, move them away. To have them all read, remove {covering}",
            )


def _check_files(source: str, files: Mapping[str, SourceFile], manifest: _Manifest, refuse: Refuse) -> None:
    for name, size in manifest.sizes.items():
        if name not in files:
            refuse([name], _missing(source, manifest.name, name))
        elif size not in (None, files[name].size):
            refuse(
                [name],
                f"{source}: {manifest.name} gives {name} {size} bytes, but it has {files[name].size}, as if "
                "a later write or a copy had not finished. Wait, or write the table again",
            )


def _missing(source: str, record: str, name: str) -> str:
    return (
        f"{source}: {record} lists {name}, which is not there, as if a copy had not finished. Wait, or if "
        f"it was deleted on purpose, remove {record} too"
    )
