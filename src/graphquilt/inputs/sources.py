"""Finding the files of a table or a graph, on a disk or in a bucket."""

import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path, PurePosixPath
from typing import NamedTuple, TypeAlias, TypeVar, get_args

from graphquilt.errors import BadInputError
from graphquilt.inputs import naming, objects, table_formats, text
from graphquilt.inputs.files import DATA_SUFFIXES, FileKind, InputFile, SourceFile, format_suffix
from graphquilt.paths import local_path
from graphquilt.storage.object_stores import is_object_url

THREADS = 12
"""Listing and copying mostly wait for disks and sockets, so this does not depend on the number of cores."""

_Listed: TypeAlias = Path | objects.Listed
T = TypeVar("T")
R = TypeVar("R")


class Found(NamedTuple):
    files: list[SourceFile]
    """In the order of their names, which begin with the name of the table's own folder."""
    versions: list[int]
    """The version of each Delta or Iceberg table that they are from."""


def in_threads(work: Callable[[T], R], items: Sequence[T]) -> list[R]:
    """Return the results in order. The first failure is raised, and work not yet begun is dropped."""
    with ThreadPoolExecutor(THREADS) as pool:
        return list(pool.map(work, items))


def find_files(source: str, holds: FileKind = "edges", version: int | None = None) -> Found:
    """`source` is a file, a table of many files, or a graph with such tables named edges/ and nodes/."""
    try:
        files, versions = _find(source.rstrip("/"), holds, version)
    except OSError as error:
        raise BadInputError(f"{error.filename}: {error.strerror}") from error
    if version is not None and not versions:
        raise BadInputError(f"{source}: only a Delta or Iceberg table has a version")
    if not files:
        raise BadInputError(f"{source}: expected a file, a folder of them, or files in edges/ or nodes/")
    for file in files:
        if file.size == 0:
            raise BadInputError(f"{file.name}: the file is empty (0 bytes)")
    return Found(in_threads(text.decompressed, sorted(files, key=lambda file: file.name)), versions)


def _find(source: str, holds: FileKind, version: int | None) -> Found:
    if source.startswith("iceberg://") or source.endswith(".metadata.json"):
        return _logged(table_formats.read_iceberg(source, version), holds)
    name = PurePosixPath(source).name
    if not is_object_url(source):
        path = local_path(source, "a graph must be on this machine, in an object store or at store://NAME")
        if path.is_file():
            return Found([_open(path, name, holds)], [])
        if not path.is_dir():
            raise BadInputError(f"{source}: no such file or folder")
    elif format_suffix(source) in DATA_SUFFIXES:
        with suppress(BadInputError):  # Spark gives such names to folders.
            if (listed := objects.describe(source)).size:
                return Found([_open(listed, name, holds)], [])
    top = _entries(source)
    if not any(naming.resembles(kind, entry) for kind in get_args(FileKind) for entry in top):
        _refuse_enclosing_tables(source, _parents(source))
        return _in_table(source, name, holds, version)
    graph = Found([], [])
    for kind in get_args(FileKind):
        table = _in_table(f"{source}/{kind}", kind, kind, version) if f"{kind}/" in top else Found([], [])
        if not table.files:
            naming.refuse_misnamed(source, kind, top)
        graph.files.extend(table.files)
        graph.versions.extend(table.versions)
    return graph


def _in_table(folder: str, table: str, holds: FileKind, version: int | None) -> Found:
    if _entries(f"{folder}/_delta_log"):
        return _logged(table_formats.read_delta(folder, version), holds)
    if "version-hint.text" in _entries(f"{folder}/metadata"):
        return _logged(table_formats.read_iceberg(folder, version), holds)
    listed = _files_under(folder)
    names = sorted(naming.data_files(folder, listed))
    if not is_object_url(folder):
        _check_links(folder, names)
    return Found([_open(listed[name], f"{table}/{name}".lstrip("/"), holds) for name in names], [])


def _logged(table: table_formats.LoggedTable, holds: FileKind) -> Found:
    def open_logged(file: table_formats.LoggedFile) -> SourceFile:
        where = file.location
        listed = objects.describe(where) if is_object_url(where) else Path(where.removeprefix("file:"))
        name = f"{PurePosixPath(table.root).name}/{where.removeprefix(table.root).lstrip('/')}"
        # A column that was added after the file was written is null there.
        constants = dict.fromkeys(table.columns) | file.partition
        return replace(_open(listed, name, holds), constants=constants, names_by_id=table.names_by_id)

    return Found(in_threads(open_logged, table.files), [table.version])


def _entries(folder: str) -> list[str]:
    """The names directly in a folder, if there is one. Those of folders end in a slash."""
    if is_object_url(folder):
        return objects.entries(folder)
    paths = Path(folder).iterdir() if Path(folder).is_dir() else ()
    return [f"{path.name}/" if path.is_dir() else path.name for path in paths]


def _files_under(folder: str) -> dict[str, _Listed]:
    if not is_object_url(folder):
        return {path.relative_to(folder).as_posix(): path for path in _walk(Path(folder), {})}
    named = {listed.url.removeprefix(folder).lstrip("/"): listed for listed in objects.list_under(folder)}
    # Some tools make an empty object to stand for each folder.
    folders = {"", *(str(parent) for name in named for parent in PurePosixPath(name).parents)}
    return {name: listed for name, listed in named.items() if listed.size or name not in folders}


def _walk(folder: Path, seen: dict[Path, Path]) -> Iterator[Path]:
    """Unlike a glob, this follows links, and fails at a folder that it cannot read."""
    if (first := seen.setdefault(folder.resolve(), folder)) != folder:
        raise BadInputError(f"{folder} and {first} are one folder, whose files would be read twice")
    for path in sorted(folder.iterdir()):
        if not path.is_dir():
            yield path
        elif not path.name.startswith(".") or path.name in naming.LOG_FOLDERS:
            yield from _walk(path, seen)


def _check_links(folder: str, names: Iterable[str]) -> None:
    """A link may lead to a file that is read already, or into a table whose log lies outside the graph."""
    targets: dict[Path, str] = {}
    for name in names:
        if (first := targets.setdefault(Path(folder, name).resolve(), name)) != name:
            raise BadInputError(f"{folder}: {first} and {name} are one file, which would be read twice")
    graph = Path(folder).parent.resolve()
    elsewhere = {parent for target in targets for parent in target.parents} - {graph, *graph.parents}
    _refuse_enclosing_tables(folder, map(str, elsewhere))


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
        except (OSError, BadInputError):  # We may have no access to what is around the source.
            continue
        naming.refuse_table_formats(source, (f"{log}/{entry}" for entry in entries))


def _open(listed: _Listed, name: str, holds: FileKind) -> SourceFile:
    if isinstance(listed, Path):
        return _local(listed, name, holds)
    pinned = InputFile(name=name, holds=holds, size=listed.size, checksum=listed.etag, url=listed.url)
    return SourceFile(name, holds, listed.size, partial(objects.read, listed.url, listed.etag), pinned)


def _local(path: Path, name: str, holds: FileKind) -> SourceFile:
    if name != name.encode(errors="replace").decode():
        raise BadInputError(f"{name}: the file's name is not UTF-8; rename it")
    listed = path.stat()

    def read(start: int, stop: int) -> memoryview:
        try:
            with path.open("rb") as file:
                file.seek(start)
                data = file.read(stop - start)
                now = os.fstat(file.fileno())
        except OSError as error:
            raise BadInputError(f"{name}: {error.strerror}") from error
        if (now.st_size, now.st_mtime_ns) != (listed.st_size, listed.st_mtime_ns):
            raise BadInputError(f"{name}: it changed while the snapshot was being taken")
        return memoryview(data)

    return SourceFile(name, holds, listed.st_size, read)
