"""The formats of an export: Parquet files by type, and NumPy arrays or word2vec text for small runs."""

import hashlib
import os
import re
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from typing import Any, Final, Literal, NamedTuple
from urllib.parse import quote

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from graphquilt.errors import UsageError
from graphquilt.export.destinations import Claim, Destination, exporting
from graphquilt.pipeline.published import NodeType
from graphquilt.reading import shards
from graphquilt.reading.run import Run
from graphquilt.settings import DIMENSION

Format = Literal["parquet", "npy", "word2vec"]

SCHEMA_FILE: Final = "0-schema.parquet"
"""Written if some types have integer ids and others strings. Readers of a whole folder take the schema of
its first file, and this one, which has no rows, tells them to read every id as a string."""
_FILES_PER_TYPE: Final = 32
_NODES_PER_JOB: Final = 30_000, 1_000_000
_MOST_THREADS: Final = 16


class Job(NamedTuple):
    """Some files of an export, which one thread writes."""

    files: list[str]
    write: Callable[[Destination], int]
    """Returns how many vectors it wrote."""


def export(
    run: Run,
    out: str | os.PathLike[str],
    *,
    types: Sequence[str] = (),
    relation: str | None = None,
    format: Format = "parquet",
    part: tuple[int, int] = (0, 1),
    take_over: bool = False,
) -> int:
    """Write all types, or those named, to a folder or an s3:// URL. Returns how many vectors were written.

    Biases and degrees are for the `relation`, or for all relations together if none is named.
    With `part=(i, n)`, this is the i-th of n machines that export together, counted from 0.
    With `take_over`, the markers that killed exports left in S3 are deleted.
    """
    index, parts = part
    if not 0 <= index < parts:
        raise UsageError(f"there is no part {index}/{parts}: parts are counted from 0")
    run.bias_formula(relation)  # An unknown relation is refused before anything is deleted.
    plan = {"parquet": _parquet_jobs, "npy": _npy_jobs, "word2vec": _word2vec_jobs}[format]
    jobs = list(plan(run, run.type_numbers(list(types)), relation))
    files = tuple(name for job in jobs for name in job.files)
    claim = Claim(run_id=run.id, digest=run.digest, relation=relation, parts=parts, files=files)
    threads = min(_MOST_THREADS, pa.cpu_count())
    destination = exporting(os.fspath(out), claim, index, take_over=take_over)
    with destination as place, ThreadPoolExecutor(threads) as pool:
        return sum(pool.map(lambda job: job.write(place), jobs[index::parts]))


def folder_name(type_name: str) -> str:
    """A type's folder has the type's own name, unless that is unsafe, hidden or like a Hive partition's."""
    if re.fullmatch(r"[A-Za-z][\w-]{0,63}", type_name, re.ASCII):
        return type_name
    readable = re.sub(r"\W+", "-", type_name, flags=re.ASCII)[:40].strip("-")
    return f"type-{readable}.{hashlib.sha256(type_name.encode()).hexdigest()[:12]}"


def _parquet_jobs(run: Run, types: list[int], relation: str | None) -> Iterator[Job]:
    kinds, count = [run.manifest.types[number] for number in types], len(run.manifest.shards)
    nodes = sum(kind.nodes for kind in run.manifest.types)
    per_job = np.clip(nodes // _FILES_PER_TYPE, *_NODES_PER_JOB)
    for number, some in enumerate(np.array_split(np.arange(count), np.clip(nodes // per_job, 1, count))):
        # The digest in each name means that files of two runs can never pass for one export.
        file = f"part-{number:05}-{run.digest[:8]}.parquet"
        names = {kind.name: f"{folder_name(kind.name)}/{file}" for kind in kinds}
        yield Job(list(names.values()), partial(_write_parquet, run, some.tolist(), types, relation, names))
    if len({kind.textual for kind in kinds}) > 1:
        yield Job([SCHEMA_FILE], partial(_write_schema, run))


def _write_parquet(
    run: Run,
    some_shards: list[int],
    types: list[int],
    relation: str | None,
    names: dict[str, str],
    place: Destination,
) -> int:
    writers: dict[str, pq.ParquetWriter] = {}
    formula, written = run.bias_formula(relation), 0
    with ExitStack() as stack:
        for shard in some_shards:
            for kind, batch in shards.batches(run.blobs, run.manifest, shard, types, formula):
                if kind.name not in writers:
                    # Vectors neither repeat nor compress, and trying would take most of the time.
                    writer = pq.ParquetWriter(
                        stack.enter_context(place.writing(names[kind.name])),
                        batch.schema,
                        compression="none",
                        use_dictionary=["type", "partition"],
                        write_statistics=["type", "id", "partition", "bias", "degree"],
                        write_batch_size=1 << 16,
                    )
                    writers[kind.name] = stack.enter_context(writer)
                writers[kind.name].write_batch(batch)
                written += len(batch)
    return written


def _write_schema(run: Run, place: Destination) -> int:
    with place.writing(SCHEMA_FILE) as path:
        pq.write_table(shards.schema(textual=True, with_bias=run.has_bias).empty_table(), path)
    return 0


def _npy_jobs(run: Run, types: list[int], relation: str | None) -> Iterator[Job]:
    arrays = {"id": "ids", "vector": "vectors"}
    if run.has_bias:
        arrays |= {"bias": "biases", "degree": "degrees"}
    for number in types:
        kind = run.manifest.types[number]
        names = {column: f"{folder_name(kind.name)}/{array}.npy" for column, array in arrays.items()}
        yield Job(list(names.values()), partial(_write_npy, run, kind, relation, names))


def _write_npy(
    run: Run, kind: NodeType, relation: str | None, names: dict[str, str], place: Destination
) -> int:
    """The vectors are written as they are read. The other columns are small, and are kept until the end."""
    header = {"descr": "<f4", "fortran_order": False, "shape": (kind.nodes, DIMENSION)}
    pieces: dict[str, list[NDArray[Any]]] = {column: [] for column in names if column != "vector"}
    with place.writing(names["vector"]) as path, path.open("wb") as file:
        np.lib.format.write_array_header_1_0(file, header)
        for batch in run.scan(kind.name, relation):
            file.write(shards.vectors_of(batch).data)
            for column, arrays in pieces.items():
                arrays.append(batch[column].to_numpy(zero_copy_only=False))
    columns = {column: np.concatenate(arrays) for column, arrays in pieces.items()}
    if kind.textual:
        if any(one.endswith("\0") for one in columns["id"]):
            raise UsageError(f"some {kind.name} ids end in a NUL, which NumPy would drop; export as Parquet")
        columns["id"] = columns["id"].astype(str)
    for column, values in columns.items():
        with place.writing(names[column]) as path, path.open("wb") as file:
            np.save(file, values)
    return len(columns["id"])


def _word2vec_jobs(run: Run, types: list[int], relation: str | None) -> Iterator[Job]:
    kinds = [run.manifest.types[number] for number in types]
    yield Job(["vectors.txt"], partial(_write_word2vec, run, kinds))
    if run.has_bias:  # The word2vec format has no room for anything but vectors.
        yield Job(["biases.tsv"], partial(_write_bias_table, run, kinds, relation))


def _write_word2vec(run: Run, kinds: list[NodeType], place: Destination) -> int:
    nodes, line = sum(kind.nodes for kind in kinds), "%s" + " %.6f" * DIMENSION + "\n"
    with place.writing("vectors.txt") as path, path.open("w", encoding="ascii") as file:
        file.write(f"{nodes} {DIMENSION}\n")
        for words, batch in _words(run, kinds, None):
            for word, vector in zip(words, shards.vectors_of(batch), strict=True):
                file.write(line % (word, *vector.tolist()))
    return nodes


def _write_bias_table(run: Run, kinds: list[NodeType], relation: str | None, place: Destination) -> int:
    with place.writing("biases.tsv") as path, path.open("w", encoding="ascii") as file:
        file.write("word\tbias\tdegree\n")
        for words, batch in _words(run, kinds, relation):
            rows = zip(words, batch["bias"].to_pylist(), batch["degree"].to_pylist(), strict=True)
            file.writelines(f"{word}\t{bias:.6f}\t{degree}\n" for word, bias, degree in rows)
    return 0


def _words(
    run: Run, kinds: list[NodeType], relation: str | None
) -> Iterator[tuple[list[str], pa.RecordBatch]]:
    """Each word is type/id. Both are percent-encoded, since the format has no way to quote a space."""
    for kind in kinds:
        prefix = quote(kind.name, safe="")
        for batch in run.scan(kind.name, relation):
            yield [f"{prefix}/{quote(str(one), safe='')}" for one in batch["id"].to_pylist()], batch
