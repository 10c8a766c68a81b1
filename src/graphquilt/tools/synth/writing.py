"""Writing the synthetic market as Parquet: to a folder with its truth, or straight into storage."""

import os
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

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
MOST_THREADS = 16
"""Each thread holds one chunk in memory, so this bounds the generator's memory."""
_EXPECTED_OUT = "a generated graph goes to a local folder or to store://NAME"

Save: TypeAlias = Callable[[FileKind, str, memoryview], object]


class Written(NamedTuple):
    nodes: int
    edges: int


def write_graph(out: str | os.PathLike[str], recipe: Recipe, threads: int | None = None) -> Written:
    """Write edges/, nodes/ and truth/ under `out`. Edges appear last, so half a graph is refused."""
    root = local_path(out, _EXPECTED_OUT)
    if (root / "edges").exists():
        raise UsageError(f"{root} already holds a graph: remove it, or choose another folder")
    folders = {"edges": root / "edges.partial", "nodes": root / "nodes"}
    for folder in folders.values():
        folder.mkdir(parents=True, exist_ok=True)
        if any(folder.iterdir()):
            raise UsageError(f"{folder} is not empty: remove it, or choose another folder")
    written = _write(
        root, recipe, threads, lambda holds, name, data: (folders[holds] / name).write_bytes(data)
    )
    folders["edges"].rename(root / "edges")
    return written


def write_truth(out: str | os.PathLike[str], recipe: Recipe, threads: int | None = None) -> Written:
    """Write truth/ alone, to score a graph that was generated straight into storage."""
    return _write(local_path(out, _EXPECTED_OUT), recipe, threads, save=None)


def store_part(
    graphs: StoredGraphs, url: str, recipe: Recipe, index: int = 0, of: int = 1, threads: int | None = None
) -> Written:
    """Put one part of the graph into storage. All the parts hold the very files that `write_graph` makes."""
    market = Market(recipe)
    counts: list[Written] = []

    def generate(copy: Copy) -> list[StoredFile]:
        files: list[StoredFile] = []

        def save(holds: FileKind, name: str, data: memoryview) -> None:
            files.extend(copy([SourceFile.of_bytes(f"{holds}/{name}", holds, data)]))

        own = chunks(market)[index::of]
        with thread_pool(recipe, threads) as pool:
            counts[:] = pool.map(lambda chunk: _generate(market, chunk, save).written, own)
        return sorted(files, key=lambda kept: kept.file.name)

    graphs.add_part(url, Part(index=index, of=of, origin=recipe.model_dump_json()), generate)
    return _total(counts)


class _ChunkResult(NamedTuple):
    written: Written
    labels: pa.Table
    held_out: pa.Table


def _write(root: Path, recipe: Recipe, threads: int | None, save: Save | None) -> Written:
    market = Market(recipe)
    truth = root / "truth"
    truth.mkdir(parents=True, exist_ok=True)
    counts = []
    held_out = []
    schema = labels_of(market, Chunk(number=0, of=2**62)).schema  # This chunk has one node of each type.
    with thread_pool(recipe, threads) as pool, pq.ParquetWriter(truth / "labels.parquet", schema) as labels:
        for made in pool.map(lambda chunk: _generate(market, chunk, save), chunks(market)):
            labels.write_table(made.labels)
            counts.append(made.written)
            held_out.append(made.held_out)
    pq.write_table(pa.concat_tables(held_out).combine_chunks(), truth / "heldout.parquet")
    pq.write_table(_rings(market), truth / "rings.parquet")
    return _total(counts)


def thread_pool(recipe: Recipe, threads: int | None) -> ThreadPoolExecutor:
    """On small arrays, threads only fight over the interpreter's lock."""
    return ThreadPoolExecutor(threads or min(usable_cores(), MOST_THREADS, len(chunks(Market(recipe)))))


def _total(counts: Sequence[Written]) -> Written:
    return Written(sum(count.nodes for count in counts), sum(count.edges for count in counts))


def _generate(market: Market, chunk: Chunk, save: Save | None) -> _ChunkResult:
    kept, held_out = draw(market, chunk)
    labels = labels_of(market, chunk)
    if save:
        name = f"part-{chunk.number:05}.parquet"
        save("edges", name, encode(kept))
        save("nodes", name, encode(labels.select(["type", "id"])))
    return _ChunkResult(Written(len(labels), len(kept)), labels, held_out)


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
