"""The market's events as a lake: Parquet files by date and hour, with UUIDs, under a sliding window.

A file's name decides its bytes. So a folder is brought to any moment by writing the files that it lacks, and
deleting those that the lake then no longer has.
"""

import itertools
import os
import re
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Executor
from functools import partial
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from graphquilt.errors import UsageError
from graphquilt.paths import local_path
from graphquilt.tools.synth import edges
from graphquilt.tools.synth.events import (
    FIRST_HOUR,
    LAST_NIGHT,
    WINDOW_DAYS,
    Day,
    day_of,
    erasure_after,
    events_in,
)
from graphquilt.tools.synth.keyed_random import KeyedRandom
from graphquilt.tools.synth.population import TYPE_SHARES
from graphquilt.tools.synth.recipe import Recipe
from graphquilt.tools.synth.writing import Written, encode, labels_of, worker_count, worker_pool

COMPACTION_NIGHT: Final = 5
"""On this night, and on every tenth after it, the day that is a week old gets one file for each hour."""
_LATE_SHARE: Final = 0.06
"""Every third hour gets this share of its rows in a file of their own, up to two days late."""
_RECIPE: Final = "lake.json"
_OURS: Final = re.compile(r"(part-\d+|late|compacted)(-rewritten)?\.parquet")
_SCORING_TRUTH: Final = ("labels.parquet", "heldout.parquet")
_HEX: Final = np.frombuffer(b"".join(b"%02x" % byte for byte in range(256)), np.uint16)


class File(NamedTuple):
    hour: int
    stem: str
    events: range
    after_erasure: bool = False

    @property
    def has_planted(self) -> bool:
        return self.hour % 24 == 0 and self.events.start == 0

    @property
    def name(self) -> str:
        date, hour = str(FIRST_HOUR + self.hour).split("T")
        return f"date={date}/hour={hour}/{self.stem}{'-rewritten' * self.after_erasure}.parquet"


class Changed(NamedTuple):
    files: int
    """How many files the lake has now."""
    added: int
    dropped: int


def write_lake(
    out: str | os.PathLike[str], recipe: Recipe, hour: int = 0, threads: int | None = None
) -> Changed:
    """Make a lake, or bring one to the moment that is `hour` hours after the recipe's night."""
    root = _claim(out, recipe, hour)
    folder = root / "edges"
    wanted = {folder / file.name: file for file in _files(recipe, hour)}
    present = {path for path in folder.glob("date=*/hour=*/*") if _OURS.fullmatch(path.name)}
    missing = [file for path, file in wanted.items() if path not in present]
    dropped = present - wanted.keys()
    if missing or dropped:
        for name in _SCORING_TRUTH:
            (root / "truth" / name).unlink(missing_ok=True)
    with _pool_for(missing, threads) as pool:
        list(pool.map(partial(_write_files, folder, recipe), _batches(missing)))
    for path in dropped:
        path.unlink()
    for empty in (*folder.glob("date=*/hour=*"), *folder.glob("date=*")):
        if empty.is_dir() and not any(empty.iterdir()):
            empty.rmdir()

    days = [Day(recipe, day) for day in range(recipe.night, day_of(recipe.night) + 1 + (hour > 0))]
    _save_truth(root, recipe, "rings", pa.concat_tables(day.rings() for day in days))
    _save_truth(root, recipe, "takeovers", pa.concat_tables(day.taken_over() for day in days))
    _save_truth(root, recipe, "erased", pa.concat_tables(day.erased() for day in days[:WINDOW_DAYS]))
    return Changed(files=len(wanted), added=len(missing), dropped=len(dropped))


def write_lake_truth(
    out: str | os.PathLike[str], recipe: Recipe, hour: int = 0, threads: int | None = None
) -> Written:
    """Write the labels and the held-out edges of that moment. They take a pass over the whole window."""
    root = _claim(out, recipe, hour)
    rows = 0
    nodes: list[pa.Table] = []
    held_out = []
    with _pool_for(_files(recipe, hour), threads) as pool:
        for count, ends, out_of_batch in pool.map(partial(_survey, recipe), _batches(_files(recipe, hour))):
            rows += count
            nodes.append(ends)
            if sum(map(len, nodes)) > 4 * len(nodes[0]):
                nodes = [_distinct(pa.concat_tables(nodes))]
            held_out.append(out_of_batch)
    known = _distinct(pa.concat_tables(nodes))
    tests = _distinct(pa.concat_tables(held_out))
    for end in ("src", "dst"):
        tests = tests.join(known, [f"{end}_type", end], ["type", "id"], "left semi", use_threads=False)
    _save_truth(root, recipe, "heldout", tests)

    market = Day(recipe, day_of(recipe.night) + (hour > 0)).market
    everyone = _plain(labels_of(market, edges.Chunk(number=0, of=1)))
    labels = known.join(everyone, ["type", "id"], use_threads=False)
    # A node that has left the market has no community.
    filled = {name: labels[name].fill_null(-1) for name in ("community", "department")}
    _save_truth(root, recipe, "labels", pa.table({"type": labels["type"], "id": labels["id"], **filled}))
    return Written(nodes=len(known), edges=rows)


def _pool_for(files: Iterable[File], asked: int | None) -> Executor:
    return worker_pool(worker_count(sum(len(file.events) for file in files) // edges.EDGES_PER_CHUNK, asked))


def _claim(out: str | os.PathLike[str], recipe: Recipe, hour: int) -> Path:
    if not (0 <= hour < 24 and recipe.night <= LAST_NIGHT):
        raise UsageError(f"a lake has hours 0 to 23, and nights up to {LAST_NIGHT}")
    if recipe.hub_distinct:
        raise UsageError("a lake's hub has visitors who return: leave out --hub-distinct")
    root = local_path(out, "a lake goes to a local folder")
    lasting = recipe.model_dump_json(exclude={"night", "times"})
    if not (root / _RECIPE).exists():
        if (root / "edges").exists() or (root / "nodes").exists():
            raise UsageError(f"{root} already holds a graph: remove it, or choose another folder")
        root.mkdir(parents=True, exist_ok=True)
        (root / _RECIPE).write_text(lasting)
    if (found := (root / _RECIPE).read_text()) != lasting:
        raise UsageError(
            f"{root} holds the lake {found}: change only --night and --hour, or choose another folder"
        )
    return root


def _files(recipe: Recipe, hours_after_night: int) -> Iterator[File]:
    """The files that the lake has at that moment. The window moves at midnight."""
    today = day_of(recipe.night)
    now = 24 * (today + 1) + hours_after_night
    compacted = {day_of(night) - 7 for night in range(COMPACTION_NIGHT, recipe.night + 1, 10)}
    for hour in range(24 * recipe.night, now):
        count = events_in(recipe, hour)
        on_time = count - (int(count * _LATE_SHARE) if hour % 3 == 1 else 0)
        if hour // 24 in compacted:
            files = [File(hour, "compacted", range(count))]
        else:
            starts = range(0, on_time, edges.EDGES_PER_CHUNK)
            files = [
                File(hour, f"part-{part:05}", range(start, min(start + starts.step, on_time)))
                for part, start in enumerate(starts)
            ]
            delay = 1 + KeyedRandom.of(recipe.seed, "late", np.array([hour])).zipf("hours", 48)[0]
            if on_time < count and hour + delay < now:
                files.append(File(hour, "late", range(on_time, count)))
        erasure = erasure_after(hour // 24)
        is_erased = erasure is not None and erasure <= today
        yield from (file._replace(after_erasure=is_erased and file.has_planted) for file in files)


def _batches(files: Iterable[File]) -> Iterator[list[File]]:
    """Small files of one day are drawn together, since a draw costs much however few its events."""
    for _, of_day in itertools.groupby(files, lambda file: file.hour // 24):
        batch: list[File] = []
        for file in of_day:
            if batch and sum(len(each.events) for each in (*batch, file)) > edges.EDGES_PER_CHUNK:
                yield batch
                batch = []
            batch.append(file)
        yield batch


def _draw(recipe: Recipe, files: Sequence[File]) -> tuple[list[pa.Table], pa.Table]:
    """The rows of each of these files of one day, and the events that are held out of them."""
    day = Day(recipe, files[0].hour // 24)
    sizes = [len(file.events) for file in files]
    hours = np.repeat([file.hour for file in files], sizes)
    kept, held_out = day.ordinary(
        hours, np.concatenate([np.arange(file.events.start, file.events.stop) for file in files])
    )
    kept = kept.sort_by("row")
    bounds = np.searchsorted(kept["row"], np.cumsum([0, *sizes]))
    tables = []
    for file, (start, stop) in zip(files, itertools.pairwise(bounds), strict=True):
        rows = kept[start:stop].drop_columns("row")
        if file.has_planted:
            rows = pa.concat_tables(
                [rows, day.planted(after_erasure=file.after_erasure)]
            ).unify_dictionaries()
        tables.append(rows.sort_by("time"))
    return tables, held_out


def _write_files(folder: Path, recipe: Recipe, files: Sequence[File]) -> None:
    for file, rows in zip(files, _draw(recipe, files)[0], strict=True):
        path = folder / file.name
        path.parent.mkdir(parents=True, exist_ok=True)
        hidden = path.with_name(f".{path.name}")
        hidden.write_bytes(encode(_with_uuids(recipe, rows)))
        hidden.replace(path)


def _survey(recipe: Recipe, files: Sequence[File]) -> tuple[int, pa.Table, pa.Table]:
    """How many rows these files have, their nodes, and the edges that are held out of them."""
    tables, held_out = _draw(recipe, files)
    rows = _plain(pa.concat_tables(tables))
    ends = [rows.select([f"{end}_type", end]).rename_columns(["type", "id"]) for end in ("src", "dst")]
    return len(rows), _distinct(pa.concat_tables(ends)), _plain(held_out.select(edges.REQUIRED_COLUMNS))


def _plain(table: pa.Table) -> pa.Table:
    fields = (
        field.with_type(pa.string()) if pa.types.is_dictionary(field.type) else field
        for field in table.schema
    )
    return table.cast(pa.schema(fields))


def _distinct(table: pa.Table) -> pa.Table:
    return table.group_by(table.column_names, use_threads=False).aggregate([])


def _save_truth(root: Path, recipe: Recipe, name: str, table: pa.Table) -> None:
    (root / "truth").mkdir(exist_ok=True)
    pq.write_table(_with_uuids(recipe, table), root / "truth" / f"{name}.parquet")


def _with_uuids(recipe: Recipe, table: pa.Table) -> pa.Table:
    """Replace every id by a random UUID, which depends on the node's type too."""
    for ids, types in (("id", "type"), ("src", "src_type"), ("dst", "dst_type")):
        if ids in table.column_names:
            kinds = np.asarray(
                pc.index_in(table[types].cast(pa.string()), pa.array(list(TYPE_SHARES))), np.int64
            )
            nodes = KeyedRandom.of(recipe.seed, "uuid", np.asarray(table[ids])).fork("type", kinds)
            table = table.set_column(table.column_names.index(ids), ids, _uuids(nodes))
    return table


def _uuids(random: KeyedRandom) -> pa.Array:
    octets = np.stack([random.keys, random.fork("rest", np.ones(1, np.int64)).keys], axis=1).view(np.uint8)
    octets[:, 6] = octets[:, 6] & 0x0F | 0x40
    octets[:, 8] = octets[:, 8] & 0x3F | 0x80
    text = np.ascontiguousarray(np.insert(_HEX[octets].view(np.uint8), [8, 12, 16, 20], ord("-"), axis=1))
    return pa.Array.from_buffers(pa.binary(36), len(text), [None, pa.py_buffer(text)]).cast(pa.string())
