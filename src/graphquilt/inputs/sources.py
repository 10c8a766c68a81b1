"""Finding the files of a table or a graph, on a disk or in a bucket."""

import os
import stat
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import replace
from functools import cache, partial
from pathlib import Path, PurePosixPath
from typing import get_args

from graphquilt.errors import AccessDeniedError, BadInputError
from graphquilt.inputs import commits, naming, text
from graphquilt.inputs.files import (
    DATA_SUFFIXES,
    FileKind,
    SourceFile,
    bucket_errors,
    failure_to_read,
    format_suffix,
    is_text,
    open_file,
    open_local,
    open_object,
)
from graphquilt.inputs.spool import Spool
from graphquilt.inputs.table_formats import delta_files, iceberg_files
from graphquilt.paths import local_path, refuse_secrets
from graphquilt.storage.bucket import in_parallel
from graphquilt.storage.object_stores import is_object_url, locate


def find_files(source: str) -> list[SourceFile]:
    """Like `list_files`, for a caller who wants all their rows. Compressed text is unpacked."""
    files = list_files(source, "edges", None, Sieve())
    naming.refuse_flawed(files)
    return in_parallel(partial(text.decompressed, spool=Spool()), files)


def _any_name(_name: str) -> bool:
    return True


class Sieve:
    """Unless `matters` holds for its name, a file in a folder of edges is neither listed nor judged.

    That is so only if the folder has others. Of the folders within it, only those that it `enters` are
    looked at, and the last.
    """

    def __init__(
        self, matters: Callable[[str], bool] = _any_name, enters: Callable[[str], bool] | None = None
    ) -> None:
        self.matters = matters
        self.enters = enters
        self.passed_over: list[SourceFile] = []


def list_files(
    source: str, holds: FileKind, version: int | None, sieve: Sieve, alias: str | None = None
) -> list[SourceFile]:
    """`source` is a file, a table of many files, or a graph with such tables named edges/ and nodes/.

    The files are in the order of their names, which begin with the name of the table's own folder. That is
    taken from the `alias`, if one is given for the source.
    """
    refuse_secrets(source)
    try:
        files = _find(source.rstrip("/"), PurePosixPath(alias or source).name, holds, version, sieve)
    except OSError as error:
        raise failure_to_read(f"{error.filename}: {error.strerror}", error) from error
    if not files:
        raise BadInputError(f"{source}: expected a file, a folder of them, or files in edges/ or nodes/")
    if version is not None and all(file.version is None for file in files):
        raise BadInputError(f"{source}: only a Delta or Iceberg table has a version")
    for file in files:
        if file.size == 0:
            raise BadInputError(
                f"{file.name}: the file is empty (0 bytes), as if its writer had failed or not finished. "
                "Wait, or write it again. If it is meant to have no rows, remove it or add a _SUCCESS"
            )
    return sorted(files, key=lambda file: file.name)


def _find(source: str, name: str, holds: FileKind, version: int | None, sieve: Sieve) -> list[SourceFile]:
    if source.startswith("iceberg://") or source.endswith(".metadata.json"):
        return iceberg_files(source, holds, version)
    if not is_object_url(source):
        path = local_path(source, "a graph must be on this machine, in an object store or at store://NAME")
        if path.is_file():
            return [_alone(source, open_local(path, name, holds))]
        if not path.is_dir():
            raise BadInputError(f"{source}: no such file or folder")
    elif format_suffix(source) in DATA_SUFFIXES and (file := _object_at(source, name, holds)):
        return [file]  # Spark gives such names to folders too.
    top = _entries(source)
    if not top and is_object_url(source) and (file := _object_at(source, name, holds)):
        return [file]
    if not any(naming.resembles(kind, entry) for kind in get_args(FileKind) for entry in top):
        _refuse_enclosing_tables(source, _parents(source))
        return _in_table(source, name, holds, version, sieve)
    files = []
    for kind in get_args(FileKind):
        found = _in_table(f"{source}/{kind}", kind, kind, version, sieve) if f"{kind}/" in top else []
        if not found:
            naming.refuse_misnamed(source, kind, top)
        files += found
    if files and all(file.holds == "nodes" for file in files):
        naming.refuse_stray_edges(source, top)
    return files


def _object_at(url: str, name: str, holds: FileKind) -> SourceFile | None:
    file = None
    with suppress(BadInputError):
        file = open_file(url, name, holds) if locate(url)[1] else None
    return _alone(url, file) if file and file.size else None


def _alone(source: str, file: SourceFile) -> SourceFile:
    """One file of a table with a log may have been replaced, or hold rows that were deleted."""
    if not is_text(file.name):
        _refuse_enclosing_tables(source, _parents(source))
    return file


def _in_table(
    folder: str, table: str, holds: FileKind, version: int | None, sieve: Sieve
) -> list[SourceFile]:
    if _entries(f"{folder}/_delta_log"):
        return delta_files(folder, holds, version)
    if "version-hint.text" in (metadata := _entries(f"{folder}/metadata")):
        return iceberg_files(folder, holds, version, metadata)
    openers = _files_under(folder, sieve.enters)
    naming.refuse_table_formats(folder, sorted(openers))
    in_folder = cache(lambda name: holds == "nodes" or sieve.matters(f"{table}/{name}"))
    for is_wanted in (in_folder, _any_name):
        files = {
            name: opener(f"{table}/{name}".lstrip("/"), holds)
            for name, opener in openers.items()
            if not naming.is_hidden(name) and (is_wanted(name) or commits.is_marker(name))
        }
        if names := commits.committed(folder, files, naming.data_files(folder, files), is_wanted):
            break
    naming.refuse_converted_copies(folder, names)
    flaws = naming.miscounted_parts(folder, names, empty=(name for name in files if not files[name].size))
    if not is_object_url(folder):
        _check_links(folder, names)
    for name in sorted(openers.keys() - files.keys()):
        if not naming.is_hidden(name):
            with suppress(FileNotFoundError, BadInputError):  # It may have expired since it was listed.
                sieve.passed_over.append(openers[name](f"{table}/{name}".lstrip("/"), holds))
    return [replace(files[name], flaw=flaws[name]) if name in flaws else files[name] for name in names]


def _entries(folder: str) -> list[str]:
    """The names directly in a folder, if there is one. Those of folders end in a slash."""
    if not is_object_url(folder):
        paths = Path(folder).iterdir() if Path(folder).is_dir() else ()
        return [f"{path.name}/" if path.is_dir() else path.name for path in paths]
    store, key = locate(folder)
    with bucket_errors(folder):
        found = store.list_with_delimiter(key)
    files = [PurePosixPath(item["path"]).name for item in found["objects"] if item["size"]]
    return files + [f"{PurePosixPath(prefix).name}/" for prefix in found["common_prefixes"]]


def _files_under(
    folder: str, enters: Callable[[str], bool] | None = None
) -> dict[str, Callable[[str, FileKind], SourceFile]]:
    """How to open each file, by its path within the folder."""
    top = sorted(_entries(folder)) if enters else []
    folders = [name for name in top if name.endswith("/") and not naming.is_hidden(name)]
    if enters and not all(map(enters, folders)):
        entered = [name for name in folders if enters(name) or name == folders[-1]]
        found_in = in_parallel(
            lambda name: _files_under(f"{folder}/{name[:-1]}", lambda sub: enters(name + sub)), entered
        )
        return {name: partial(open_file, f"{folder}/{name}") for name in top if not name.endswith("/")} | {
            name + rest: opener
            for name, openers in zip(entered, found_in, strict=True)
            for rest, opener in openers.items()
        }
    if not is_object_url(folder):
        return {name: partial(open_local, path) for name, path in _walk(Path(folder), "", seen={})}
    store, key = locate(folder)
    with bucket_errors(folder):
        found = {item["path"].removeprefix(key).lstrip("/"): item for item in store.list(key).collect()}
    return {
        name: partial(open_object, f"{folder}/{name}", item)
        for name, item in found.items()
        if name or item["size"]
    }


def _walk(folder: Path, prefix: str, seen: dict[Path, Path]) -> Iterator[tuple[str, str]]:
    """Each file's name and path. Unlike a glob, this follows links, and fails where it cannot read."""
    if (first := seen.setdefault(folder.resolve(), folder)) != folder:
        raise BadInputError(f"{folder} and {first} are one folder, whose files would be read twice")
    for entry in sorted(os.scandir(folder), key=lambda entry: entry.name):
        if not (Path(entry).is_dir() if entry.is_symlink() else entry.is_dir()):
            yield prefix + entry.name, entry.path
        elif not entry.name.startswith(".") or entry.name in naming.LOG_FOLDERS:
            yield from _walk(Path(entry), f"{prefix}{entry.name}/", seen)


def _check_links(folder: str, names: Iterable[str]) -> None:
    """A link may lead to a file that is read already, or into a table whose log lies outside the graph."""
    real_folder = cache(os.path.realpath)
    seen: dict[object, str] = {}
    parents = set()
    for name in names:
        parent, _, last = f"{folder}/{name}".rpartition("/")
        target = f"{real_folder(parent)}/{last}"
        if stat.S_ISLNK((found := os.lstat(target)).st_mode):
            found = os.lstat(target := os.path.realpath(target))
        identity = (found.st_dev, found.st_ino) if found.st_nlink > 1 else target
        if (first := seen.setdefault(identity, name)) != name:
            raise BadInputError(f"{folder}: {first} and {name} are one file, which would be read twice")
        parents.add(target.rpartition("/")[0] or "/")
    graph = Path(folder).parent.resolve()
    around = {each for parent in map(Path, parents) for each in (parent, *parent.parents)}
    _refuse_enclosing_tables(folder, map(str, around - {graph, *graph.parents}))


def _parents(folder: str) -> list[str]:
    if not is_object_url(folder):
        return [str(parent) for parent in Path(folder).resolve().parents]
    scheme, _, path = folder.partition("://")
    return [f"{scheme}://{parent}" for parent in PurePosixPath(path).parents[:-1]]


def _refuse_enclosing_tables(source: str, folders: Iterable[str]) -> None:
    """One partition of a Delta table looks like a plain folder, but its files hold deleted rows too."""
    for log in (f"{folder}/{name}" for folder in folders for name in naming.LOG_FOLDERS):
        try:
            entries = _entries(log)
        except (OSError, AccessDeniedError, BadInputError):  # We may not see what is around the source.
            continue
        naming.refuse_table_formats(source, (f"{log}/{entry}" for entry in entries))
