"""What the names of a graph's files and folders say about how it may be read.

We read a folder as the sum of its files. Some folders mean something else, and reading them that way would
succeed with the wrong edges. Those are recognised here by their names and refused with advice.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import PurePosixPath
from typing import Final, TypeAlias

from graphquilt.errors import BadInputError
from graphquilt.inputs.files import (
    CODECS,
    DATA_SUFFIXES,
    FileKind,
    SourceFile,
    format_suffix,
)
from graphquilt.inputs.spans import Span

_TABLE_FORMATS: Final = {
    "a Delta table": re.compile(r"(^|/)_delta_log/"),
    "an Iceberg table": re.compile(r"(^|/)metadata/[^/]*\.metadata\.json(\.gz)?$"),
    "a Hudi table": re.compile(r"(^|/)\.hoodie(/|_partition_metadata)"),
    "a Paimon table": re.compile(r"(^|/)snapshot/snapshot-\d+$"),
    "a Lance table": re.compile(r"(^|/)_versions/[^/]*\.manifest$"),
    "a transactional Hive table": re.compile(r"(^|/)(base|(delete_)?delta_\d{7,})_\d{7,}(_v?\d+)*/"),
    "a DuckLake table": re.compile(r"(^|/)ducklake-[\da-f-]{36}(-delete)?\.parquet$"),
    "a Spark streaming table": re.compile(r"(^|/)_spark_metadata/"),
}
"""In each of these a log says which files count. The others hold deleted, replaced or uncommitted rows."""
LOG_FOLDERS: Final = ("_delta_log", "metadata", ".hoodie", "snapshot", "_versions", "_spark_metadata")
"""Where those formats keep their logs, at the top of a table."""
_ADVICE: Final = {
    "a Delta table": "Give the table's own folder as a source of the run",
    "an Iceberg table": "Give its current .metadata.json file, or iceberg://CATALOG/NAME, as a source",
}

_UNFINISHED: Final = re.compile(
    r"(^|/)(_temporary|__magic[^/]*|beam-temp-[^/]*|temp-beam-[^/]*)/"
    r"|\.(_COPYING_|inprogress|partial|part|tmp|gstmp|filepart|crdownload|valid-length)$"
)
"""These writers bring their files into view one by one, so the others may be only a part of the table."""
_STAGED: Final = re.compile(
    r"(^|/)(_impala_insert_staging|_(task_)?tmp\.[^/]*)(/|$)"
    r"|\.inprogress\.[\w-]+$|(^|/)_[^/]*\.(in-progress|pending)$"
)
"""Impala, Hive and Flink keep rows here until they commit them. A stream always has some."""
_SIDECAR: Final = re.compile(
    r"(_\$folder\$|\.(metadata|crc|md5|sha1|sha256)|(^|/)(Thumbs\.db|desktop\.ini))$"
)
"""EMR's stand-in for a folder, Athena's description of a result, checksums, and what Windows leaves."""
_BACKUP: Final = re.compile(r"(\.(bak|old|orig)|~)(/|$)")
_SERIAL: Final = re.compile(r"[a-f]*\d[\da-f]*")
"""A number or a hash, in which the names of a write's parts differ."""
_COUNTED: Final = re.compile(r"(?<!\d)(\d{1,9})[-_]of[-_](\d{1,9})(?!\d)(?:-[\da-f]{16,})?(?=[^/]*$)")
"""Beam and TensorFlow count their parts so. Hugging Face adds a hash of each."""
_YEAR: Final = re.compile(r"(19|20)\d\d")
_HOUR: Final = re.compile(r"/(?:hour|hr)=([01]?\d|2[0-3])/")
_DAY: Final = re.compile(r"(?<!\d)((?:19|20)\d\d)(?:[-_/]|/month=)?(\d\d)(?:[-_/]|/day=)?(\d\d)")
Refuse: TypeAlias = Callable[[Iterable[str], str], None]
"""Is given some files and what is wrong with them. It raises that, or else sets them aside."""
_Write: TypeAlias = tuple[str, str]
"""What comes before and after the count in its parts' names."""


def refuse_table_formats(source: str, names: Iterable[str]) -> None:
    """`names` are files, hidden ones included."""
    for name in names:
        for table, pattern in _TABLE_FORMATS.items():
            if pattern.search(name):
                advice = _ADVICE.get(table, "Write the table's current rows as plain Parquet files")
                raise BadInputError(
                    f"{source}: {name} shows that this is {table}, whose files may hold rows that were "
                    f"deleted. {advice}"
                )


def is_hidden(name: str) -> bool:
    return name.startswith(".") or "/." in name


def folders_above(name: str) -> list[str]:
    """Those within the table's folder, which is itself ""."""
    parts = name.split("/")
    return ["/".join(parts[:count]) for count in range(len(parts))]


def data_files(source: str, files: Mapping[str, SourceFile], refuse: Refuse) -> list[str]:
    """Which files of a table's folder may hold its rows. They are given by their paths within it."""
    folders = {folder for name in files for folder in folders_above(name)}
    finished = {name.rpartition("/")[0] for name in files if name.rpartition("/")[2] == "_SUCCESS"}
    forms = {_form_of(name) for name, file in files.items() if file.size}
    suffixes = set(map(format_suffix, forms))
    # Beside data in another format, a name such as done.txt is a marker's.
    like_data = set(DATA_SUFFIXES) - ({".txt"} - suffixes if suffixes.intersection(DATA_SUFFIXES) else set())

    def is_nothing(name: str) -> bool:
        """Object stores have empty objects for folders, jobs leave markers, and writers leave empty parts.

        But a writer that fails leaves those too. So it takes a _SUCCESS to show that no rows are to come.
        """
        if files[name].size or _UNFINISHED.search(name.rpartition("/")[2]):
            return False
        if (
            name in folders
            or name.rpartition("/")[2].startswith("_")
            or finished.intersection(folders_above(name))
        ):
            return True
        is_compressed = PurePosixPath(name).suffix.lower() in CODECS
        is_part = is_compressed or format_suffix(name) in like_data or _form_of(name) in forms
        return not (is_part or _UNFINISHED.search(name))

    return [name for name in sorted(files) if not is_nothing(name) and _is_data(source, name, refuse)]


def _form_of(name: str) -> str:
    return _SERIAL.sub("0", name.rpartition("/")[2])


def _is_data(source: str, name: str, refuse: Refuse) -> bool:
    path = PurePosixPath(name)
    is_marker = any(part.startswith("_") for part in path.parts)
    if _UNFINISHED.search(name) or (not is_marker and any(map(_UNFINISHED.search, path.parts))):
        advice = "Wait, or remove what it left"
        refuse([name], f"{source}/{name}: its name shows that a writer has not finished. {advice}")
        return False
    if _STAGED.search(name) or _SIDECAR.search(name):
        return False
    if is_marker:
        if format_suffix(name) in DATA_SUFFIXES:
            refuse(
                [name],
                f"{source}/{name}: it looks like data, but a name that begins with '_' is a marker. Remove "
                "the '_' to have it read, or begin the name with '.' to have it left out",
            )
        return False
    if _BACKUP.search(name):
        refuse([name], f"{source}/{name}: it looks like a backup, whose rows would be read too; move it away")
        return False
    return True


def refuse_converted_copies(source: str, names: Iterable[str], refuse: Refuse) -> None:
    by_stem: dict[str, str] = {}
    for name in names:
        suffix = format_suffix(name)
        if suffix not in DATA_SUFFIXES:
            continue
        if (other := by_stem.setdefault(name[: name.lower().rindex(suffix)], name)) != name:
            refuse(
                [other, name],
                f"{source}: {other} and {name} look like the same rows in two formats, which would be read "
                "twice; remove one, or rename it if they differ",
            )


def miscounted_parts(source: str, names: Iterable[str], empty: Iterable[str]) -> dict[str, str]:
    """Parts such as a-00003-of-00005.csv must be all those of one write. The `empty` ones count too.

    Returns the `SourceFile.flaw` of each that is not.
    """
    writes = defaultdict[_Write, list[re.Match[str]]](list)
    for write, part in _counted_parts(names):
        writes[write].append(part)
    numbers = {write: {int(part[1]) for part in parts} for write, parts in writes.items()}
    for write, part in _counted_parts(empty):
        if write in writes and part[2] == writes[write][0][2]:
            numbers[write].add(int(part[1]))
    flaws = {}
    for write, parts in writes.items():
        if rivals := _of_two_writes(parts):
            flaws[write] = (
                f"{source}: {rivals} are parts of two writes, whose rows may be the same. "
                "Remove the parts of one, or give each a folder if they differ"
            )
        elif len(numbers[write]) != int(parts[0][2]):
            flaws[write] = (
                f"{source}: {parts[0].string} is one of {int(parts[0][2])} parts, but there are "
                f"{len(numbers[write])}, as if a write or a copy had not finished. Wait, or write them "
                "again. If these are all, rename them"
            )
    return {part.string: flaw for write, flaw in flaws.items() for part in writes[write]}


def _of_two_writes(parts: Sequence[re.Match[str]]) -> str | None:
    by_number: dict[int, str] = {}
    for part in parts:
        twin = by_number.setdefault(int(part[1]), part.string)
        if (other := twin if int(parts[0][2]) == int(part[2]) else parts[0].string) != part.string:
            return f"{other} and {part.string}"
    return None


def period_in(name: str) -> Span | None:
    """The last date in a path, or its hour if a folder such as hour=09 follows, as if they were of UTC."""
    for found in reversed(list(_DAY.finditer(name))):
        with suppress(ValueError):
            hour = _HOUR.search(name, found.end())
            year, month, day = map(int, found.groups())
            start = datetime(year, month, day, int(hour[1]) if hour else 0, tzinfo=UTC).timestamp()
            return Span(start, start + (3600 if hour else 86_400) - 1e-6)
    return None


def refuse_flawed(files: Iterable[SourceFile]) -> None:
    for file in files:
        if file.flaw:
            raise BadInputError(file.flaw)


def _counted_parts(names: Iterable[str]) -> Iterator[tuple[_Write, re.Match[str]]]:
    """Each comes with the rest of its name. A name such as top-10-of-2026.csv counts nothing."""
    for part in filter(None, map(_COUNTED.search, names)):
        if int(part[1]) <= int(part[2]) and (len(part[1]) == len(part[2]) or not _YEAR.fullmatch(part[2])):
            yield (part.string[: part.start()], part.string[part.end() :]), part


def resembles(holds: FileKind, entry: str) -> bool:
    return bool(re.match(rf"{holds}($|[./])", entry, re.IGNORECASE))


def refuse_misnamed(source: str, holds: FileKind, entries: Iterable[str]) -> None:
    """For a graph with no file under `holds`/. `entries` are at its top, and folders end in a slash."""
    for entry in entries:
        if entry != f"{holds}/" and resembles(holds, entry):
            raise BadInputError(
                f"{source}: {entry} would not be read, because a graph's {holds} must be in a folder named "
                f"{holds}/. Move them there, or out of the graph"
            )


def refuse_stray_edges(source: str, entries: Iterable[str]) -> None:
    """For a graph with files only under nodes/. Any other data beside it is probably meant as its edges."""
    for entry in entries:
        is_known = entry in ("edges/", "nodes/", "truth/") or entry.startswith((".", "_"))
        if not is_known and (entry.endswith("/") or format_suffix(entry) in DATA_SUFFIXES):
            raise BadInputError(
                f"{source}: it has nodes but no edges, and {entry} would not be read. If that holds the "
                "edges, move them into a folder named edges/. If not, move it out of the graph"
            )
