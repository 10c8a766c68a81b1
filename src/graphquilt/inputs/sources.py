"""Finding the files of a table or a graph, on a disk or in a bucket."""

import os
import stat
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import replace
from functools import cache, partial
from pathlib import Path, PurePosixPath
from typing import TYPE_CHECKING, TypeAlias, get_args

from graphquilt.errors import AccessDeniedError, BadInputError
from graphquilt.inputs import commits, naming, text
from graphquilt.inputs.files import (
    DATA_SUFFIXES,
    FileChangedError,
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
from graphquilt.inputs.sieve import Faults, Sieve, any_name
from graphquilt.inputs.spool import Spool
from graphquilt.inputs.table_formats import delta_files, delta_key, iceberg_files
from graphquilt.inputs.tables import canonical
from graphquilt.paths import local_path, refuse_secrets
from graphquilt.storage.bucket import in_parallel
from graphquilt.storage.object_stores import is_object_url, locate

if TYPE_CHECKING:
    from obstore import ObjectMeta

_Openers: TypeAlias = dict[str, Callable[[str, FileKind], SourceFile]]
"""How to open each file, by its path within the table's folder."""


def find_files(source: str) -> list[SourceFile]:
    """Like `list_files`, for a caller who wants all their rows. Compressed text is unpacked."""
    files = list_files(source, "edges", None, Sieve())
    naming.refuse_flawed(files)
    return in_parallel(partial(text.decompressed, spool=Spool()), files)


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
        raise failure_to_read(_reason(error), error) from error
    if not files:
        raise BadInputError(f"{source}: expected a file, a folder of them, or files in edges/ or nodes/")
    if version is not None and all(file.version is None for file in files):
        raise BadInputError(f"{source}: only a Delta or Iceberg table has a version")
    if sieve.forgives:
        files = [file if file.size or file.flaw else replace(file, flaw=_is_empty(file)) for file in files]
    elif empty := next((file for file in files if not file.size), None):
        raise BadInputError(_is_empty(empty))
    return sorted(files, key=lambda file: file.name)


def _is_empty(file: SourceFile) -> str:
    return (
        f"{file.name}: the file is empty (0 bytes), as if its writer had failed or not finished. "
        "Wait, or write it again. If it is meant to have no rows, remove it or add a _SUCCESS"
    )


def _find(source: str, name: str, holds: FileKind, version: int | None, sieve: Sieve) -> list[SourceFile]:
    if source.startswith("iceberg://") or source.endswith(".metadata.json"):
        return iceberg_files(source, holds, version, sieve=sieve)
    if sieve.memory.had(delta_key(source, version)):
        return delta_files(source, holds, version, sieve)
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
        refuse_enclosing = partial(_refuse_enclosing_tables, source, _parents(source))
        sieve.memory.once(("around", source), refuse_enclosing, state=lambda: "as it was")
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
    if sieve.memory.had(delta_key(folder, version)) or _entries(f"{folder}/_delta_log"):
        return delta_files(folder, holds, version, sieve)
    if "version-hint.text" in (metadata := _entries(f"{folder}/metadata")):
        return iceberg_files(folder, holds, version, metadata, sieve)
    faults = Faults(forgives=sieve.forgives)

    def in_full(name: str) -> str:
        return f"{table}/{name}".lstrip("/")

    if enters := sieve.enters:
        openers, not_entered = _recent_files(folder, lambda name: enters(in_full(name)), faults)
        sieve.not_entered.update(map(in_full, not_entered))
    elif sieve.forgives:
        openers = _files_under(folder, faults)
    else:
        openers = sieve.memory.once(canonical(folder), partial(_files_under, folder, faults))
    naming.refuse_table_formats(folder, sorted(openers))
    in_folder = cache(lambda name: holds == "nodes" or sieve.matters(f"{table}/{name}"))
    for is_wanted in (in_folder, any_name):
        files = {}
        for name, opener in openers.items():
            if not naming.is_hidden(name) and (is_wanted(name) or commits.is_marker(name)):
                try:
                    files[name] = opener(in_full(name), holds)
                except (OSError, BadInputError) as error:
                    has_gone = isinstance(error, FileNotFoundError) and not Path(folder, name).is_symlink()
                    if not sieve.forgives:
                        raise FileChangedError(_reason(error)) if has_gone else error from None
                    if not has_gone:
                        faults([name], _reason(error))
        data = naming.data_files(folder, files, faults)
        if names := commits.committed(
            folder, files, data, partial(_is_judged, is_wanted, sieve, in_full), faults
        ):
            break
    naming.refuse_converted_copies(folder, names, faults)
    flaws = naming.miscounted_parts(folder, names, empty=(name for name in files if not files[name].size))
    if not is_object_url(folder):
        _check_links(folder, names, faults)
    for name in sorted(openers.keys() - files.keys() - faults.by_name.keys()):
        if not naming.is_hidden(name):
            with suppress(FileNotFoundError, BadInputError):  # It may have expired since it was listed.
                sieve.passed_over.append(openers[name](in_full(name), holds))
    flaws |= faults.by_name
    return [files[name] for name in names if name not in flaws] + [
        replace(files[name], flaw=flaw)
        if name in files
        else SourceFile.unreadable(in_full(name), holds, flaw)
        for name, flaw in flaws.items()
    ]


def _is_judged(
    is_wanted: Callable[[str], bool], sieve: Sieve, in_full: Callable[[str], str], name: str
) -> bool:
    """A manifest also names files in the folders that were not entered."""
    return is_wanted(name) and sieve.has_listed(in_full(name))


def _reason(error: Exception) -> str:
    return f"{error.filename}: {error.strerror}" if isinstance(error, OSError) else str(error)


def _entries(folder: str) -> list[str]:
    """The names directly in a folder, if there is one. Those of folders end in a slash."""
    if not is_object_url(folder):
        paths = Path(folder).iterdir() if Path(folder).is_dir() else ()
        return [f"{path.name}/" if path.is_dir() else path.name for path in paths]
    objects, folders = _directly_in(folder)
    return [name for name, item in objects.items() if item["size"]] + [f"{name}/" for name in folders]


def _directly_in(url: str) -> tuple[dict[str, "ObjectMeta"], list[str]]:
    store, key = locate(url)
    with bucket_errors(url):
        found = store.list_with_delimiter(key)
    objects = {PurePosixPath(item["path"]).name: item for item in found["objects"] if item["path"] != key}
    return objects, [PurePosixPath(prefix).name for prefix in found["common_prefixes"]]


def _recent_files(
    folder: str, enters: Callable[[str], bool], faults: Faults, prefix: str = ""
) -> tuple[_Openers, list[str]]:
    """As `_files_under` would give them, and the folders that were not entered."""
    place = f"{folder}/{prefix}".rstrip("/")
    openers: _Openers
    if is_object_url(folder):
        objects, folders = _directly_in(place)
        openers = {
            prefix + name: partial(open_object, f"{place}/{name}", item) for name, item in objects.items()
        }
    else:
        paths, inner = _scanned(Path(place), prefix, faults)
        openers = {name: partial(open_local, path) for name, path in paths}
        folders = [each.name for each in inner]
    folders = sorted(prefix + name for name in folders)
    last = [name for name in folders if not naming.is_hidden(name)][-1:]
    if not (not_entered := [name for name in folders if name not in last and not enters(name)]) and all(
        map(enters, last)
    ):
        return _files_under(folder, faults, prefix), []
    entered = sorted(set(folders).difference(not_entered))
    for found, others in in_parallel(lambda name: _recent_files(folder, enters, faults, f"{name}/"), entered):
        openers |= found
        not_entered += others
    return openers, not_entered


def _files_under(folder: str, faults: Faults, prefix: str = "") -> _Openers:
    if not is_object_url(folder):
        return {
            name: partial(open_local, path) for name, path in _walk(Path(folder, prefix), prefix, {}, faults)
        }
    store, key = locate(place := f"{folder}/{prefix}".rstrip("/"))
    with bucket_errors(place):
        found = {item["path"].removeprefix(key).lstrip("/"): item for item in store.list(key).collect()}
    return {
        prefix + name: partial(open_object, f"{place}/{name}", item)
        for name, item in found.items()
        if name or item["size"]
    }


def _walk(folder: Path, prefix: str, seen: dict[Path, Path], faults: Faults) -> Iterator[tuple[str, str]]:
    """Each file's name and path. Unlike a glob, this follows links, and fails where it cannot read."""
    if (first := seen.setdefault(folder.resolve(), folder)) != folder:
        faults([prefix], f"{folder} and {first} are one folder, whose files would be read twice")
        return
    files, folders = _scanned(folder, prefix, faults)
    yield from files
    for each in folders:
        yield from _walk(each, f"{prefix}{each.name}/", seen, faults)


def _scanned(folder: Path, prefix: str, faults: Faults) -> tuple[list[tuple[str, str]], list[Path]]:
    """Its files and its folders. A pipe or a device is neither, and a broken link counts as a file."""
    files, folders = [], []
    try:
        entries = sorted(os.scandir(folder), key=lambda entry: entry.name)
    except OSError as error:
        if not (prefix and faults.forgives):
            raise
        faults([prefix], _reason(error))
        return [], []
    for entry in entries:
        found = Path(entry) if entry.is_symlink() else entry
        if found.is_file() or (isinstance(found, Path) and not found.exists()):
            files.append((prefix + entry.name, entry.path))
        elif found.is_dir() and (not entry.name.startswith(".") or entry.name in naming.LOG_FOLDERS):
            folders.append(Path(entry))
    return files, folders


def _check_links(folder: str, names: Iterable[str], faults: Faults) -> None:
    """A link may lead to a file that is read already, or into a table whose log lies outside the graph."""
    real_folder = cache(os.path.realpath)
    seen: dict[object, str] = {}
    parents = set()
    for name in names:
        parent, _, last = f"{folder}/{name}".rpartition("/")
        target = f"{real_folder(parent)}/{last}"
        try:
            if stat.S_ISLNK((found := os.lstat(target)).st_mode):
                found = os.lstat(target := os.path.realpath(target))
        except FileNotFoundError:  # Whoever reads it will find that out.
            continue
        identity = (found.st_dev, found.st_ino) if found.st_nlink > 1 else target
        if (first := seen.setdefault(identity, name)) != name:
            faults([first, name], f"{folder}: {first} and {name} are one file, which would be read twice")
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
