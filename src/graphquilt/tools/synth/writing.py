"""Writing the synthetic market as Parquet: to a folder with its truth, or straight into storage."""

import multiprocessing
import os
from collections.abc import Mapping, Sequence
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from functools import lru_cache, partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from graphquilt import children
from graphquilt.cores import usable_cores
from graphquilt.errors import UsageError
from graphquilt.inputs.files import FileKind, SourceFile
from graphquilt.inputs.stored import Copy, Part, StoredFile, StoredGraphs
from graphquilt.inputs.values import repeated
from graphquilt.paths import local_path
from graphquilt.tools.synth.edges import Chunk, chunks, draw, table_of
from graphquilt.tools.synth.population import RING_SLOTS, Market
from graphquilt.tools.synth.recipe import Recipe

ROWS_PER_GROUP = 250_000
MOST_PROCESSES = 32
"""Each process holds one chunk in memory, so this bounds the generator's memory."""
_EXPECTED_OUT = "a generated graph goes to a local folder or to store://NAME"


class Written(NamedTuple):
    nodes: int
    edges: int


def write_graph(out: str | os.PathLike[str], recipe: Recipe, threads: int | None = None) -> Written:
    """Write edges/, nodes/ and truth/ under `out`. Edges appear last, so half a graph is refused."""
    root = local_path(out, _EXPECTED_OUT)
    if (root / "edges").exists():
        raise UsageError(f"{root} already holds a graph: remove it, or choose another folder")
    folders: dict[FileKind, Path] = {"edges": root / "edges.partial", "nodes": root / "nodes"}
    for folder in folders.values():
        folder.mkdir(parents=True, exist_ok=True)
        if any(folder.iterdir()):
            raise UsageError(f"{folder} is not empty: remove it, or choose another folder")
    written = _write(root, recipe, threads, folders)
    folders["edges"].rename(root / "edges")
    return written


def write_truth(out: str | os.PathLike[str], recipe: Recipe, threads: int | None = None) -> Written:
    """Write truth/ alone, to score a graph that was generated straight into storage."""
    return _write(local_path(out, _EXPECTED_OUT), recipe, threads, folders={})


def store_part(
    graphs: StoredGraphs, url: str, recipe: Recipe, index: int = 0, of: int = 1, threads: int | None = None
) -> Written:
    """Put one part of the graph into storage. All the parts hold the very files that `write_graph` makes."""
    own = chunks(_market(recipe))[index::of]
    workers = worker_count(len(own), threads)
    counts: list[Written] = []

    def generate(copy: Copy) -> list[StoredFile]:
        files: list[StoredFile] = []

        def store(chunk: Chunk) -> Written:
            written, encoded = pool.submit(_encode_chunk, recipe, chunk).result()
            for holds, data in encoded.items():
                file = SourceFile.of_bytes(f"{holds}/{_file_name(chunk)}", holds, memoryview(data))
                files.extend(copy([file]))
            return written

        with worker_pool(workers) as pool, ThreadPoolExecutor(workers) as uploads:
            counts[:] = uploads.map(store, own)
        return sorted(files, key=lambda kept: kept.file.name)

    graphs.add_part(url, Part(index=index, of=of, origin=recipe.model_dump_json()), generate)
    return _total(counts)


class _ChunkResult(NamedTuple):
    written: Written
    labels: pa.Table
    held_out: pa.Table


def _write(root: Path, recipe: Recipe, threads: int | None, folders: Mapping[FileKind, Path]) -> Written:
    market = _market(recipe)
    truth = root / "truth"
    truth.mkdir(parents=True, exist_ok=True)
    counts = []
    held_out = []
    schema = labels_of(market, Chunk(number=0, of=2**62)).schema  # This chunk has one node of each type.
    pool = worker_pool(worker_count(len(chunks(market)), threads))
    with pool, pq.ParquetWriter(truth / "labels.parquet", schema) as labels:
        for made in pool.map(partial(_write_chunk, recipe, folders), chunks(market)):
            labels.write_table(made.labels)
            counts.append(made.written)
            held_out.append(made.held_out)
    pq.write_table(pa.concat_tables(held_out).combine_chunks(), truth / "heldout.parquet")
    pq.write_table(_rings(market), truth / "rings.parquet")
    return _total(counts)


def worker_count(jobs: int, asked: int | None) -> int:
    return max(1, min(jobs, asked or min(usable_cores(), MOST_PROCESSES)))


def worker_pool(workers: int) -> Executor:
    """Threads would queue for the interpreter's lock between NumPy's many short calls."""
    if workers == 1:
        return ThreadPoolExecutor(1)
    # The other ways to start a process would import from the current folder, which may be anyone's.
    return ProcessPoolExecutor(workers, multiprocessing.get_context("fork"), initializer=_end_with_parent)


def _end_with_parent() -> None:
    """A pool's processes would wait for ever for a parent that was killed."""
    if parent := multiprocessing.parent_process():
        children.end_after(parent.join)


_market = lru_cache(maxsize=1)(Market)


def _total(counts: Sequence[Written]) -> Written:
    return Written(sum(count.nodes for count in counts), sum(count.edges for count in counts))


def _generate(recipe: Recipe, chunk: Chunk) -> tuple[_ChunkResult, dict[FileKind, pa.Table]]:
    kept, held_out = draw(_market(recipe), chunk)
    labels = labels_of(_market(recipe), chunk)
    made = _ChunkResult(Written(len(labels), len(kept)), labels, held_out)
    return made, {"edges": kept, "nodes": labels.select(["type", "id"])}


def _write_chunk(recipe: Recipe, folders: Mapping[FileKind, Path], chunk: Chunk) -> _ChunkResult:
    made, tables = _generate(recipe, chunk)
    for holds, folder in folders.items():
        (folder / _file_name(chunk)).write_bytes(encode(tables[holds]))
    return made


def _encode_chunk(recipe: Recipe, chunk: Chunk) -> tuple[Written, dict[FileKind, bytes]]:
    made, tables = _generate(recipe, chunk)
    return made.written, {holds: bytes(encode(table)) for holds, table in tables.items()}


def _file_name(chunk: Chunk) -> str:
    return f"part-{chunk.number:05}.parquet"


def encode(table: pa.Table) -> memoryview:
    sink = pa.BufferOutputStream()
    repetitive = [name for name in table.column_names if name not in ("src", "dst", "id", "time")]
    pq.write_table(
        table,
        sink,
        row_group_size=ROWS_PER_GROUP,
        use_dictionary=repetitive,
        compression="zstd",
        write_page_checksum=True,
    )
    return memoryview(sink.getvalue()).cast("B")


def labels_of(market: Market, chunk: Chunk) -> pa.Table:
    batches = []
    for population in market.populations.values():
        slots = chunk.share(population.slots)
        history = population.history(slots)
        community = population.community(history.taste_slots).astype(np.int32)
        columns = {
            "type": repeated(population.type, len(slots)),
            "id": population.ids(slots),
            "community": community,
            "department": community // market.department_size,
        }
        if market.recipe.night:
            columns |= {"arrived": history.arrived.astype(np.int32), "moved": history.moved.astype(np.int32)}
        batches.append(pa.record_batch(columns))
    return table_of(batches)


def _rings(market: Market) -> pa.Table:
    batches = []
    for population in market.populations.values():
        slots = np.arange(population.members, population.first_extra)
        ring = np.repeat(np.arange(market.rings, dtype=np.int32), RING_SLOTS[population.type])
        types = repeated(population.type, len(slots))
        batches.append(pa.record_batch({"type": types, "id": population.ids(slots), "ring": ring}))
    return table_of(batches)
