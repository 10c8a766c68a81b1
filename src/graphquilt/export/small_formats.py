"""NumPy arrays and word2vec text. Each file covers every shard, so these suit only small runs."""

import hashlib
import re
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import Any, TypeAlias
from urllib.parse import quote

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from graphquilt.errors import UsageError
from graphquilt.export.parquet import Selection
from graphquilt.export.places import Place
from graphquilt.pipeline import scan
from graphquilt.pipeline.published import Shard
from graphquilt.settings import DIMENSION
from graphquilt.storage.blobs import Blobs

Job: TypeAlias = Callable[[], int]
"""Drafts some files, and returns how many vectors they have."""

_ARRAYS = {"id": "ids", "bias": "biases", "degree": "degrees"}


class SmallFormats:
    def __init__(self, blobs: Blobs, place: Place, selection: Selection, shards: Sequence[Shard]) -> None:
        self._blobs, self._place, self._selection, self._shards = blobs, place, selection, shards

    def npy(self) -> list[Job]:
        return [partial(self._write_arrays, number) for number in self._selection.types]

    def word2vec(self) -> list[Job]:
        """The format has no room for anything but vectors, so biases go in a table of their own."""
        return [self._write_words, self._write_bias_table]

    def _batches(self, number: int) -> Iterator[pa.RecordBatch]:
        types, formula = {number: self._selection.types[number]}, self._selection.formula
        return (batch for s in self._shards for _, batch in scan.batches(self._blobs, s, types, formula))

    def _write_arrays(self, number: int) -> int:
        """The vectors are written as they are read. The other columns are small, and wait until the end."""
        kind, dtype = self._selection.types[number], np.dtype(self._selection.precision)
        folder = _folder_name(kind.name)
        header = {"descr": dtype.str, "fortran_order": False, "shape": (kind.nodes, DIMENSION)}
        pieces: dict[str, list[NDArray[Any]]] = {c: [] for c in _ARRAYS}
        with self._place.drafting(f"{folder}/vectors.npy") as file:
            np.lib.format.write_array_header_1_0(file, header)
            for batch in self._batches(number):
                file.write(scan.vectors_of(batch).astype(dtype, copy=False).tobytes())
                for column, arrays in pieces.items():
                    arrays.append(batch[column].to_numpy(zero_copy_only=False))
        columns = {column: np.concatenate(arrays) for column, arrays in pieces.items()}
        if kind.textual:
            if any(one.endswith("\0") for one in columns["id"]):
                raise UsageError(f"some {kind.name} ids end in a NUL, which NumPy would drop; use Parquet")
            columns["id"] = columns["id"].astype(str)
        for column, values in columns.items():
            with self._place.drafting(f"{folder}/{_ARRAYS[column]}.npy") as file:
                np.save(file, values)
        return len(columns["id"])

    def _write_words(self) -> int:
        nodes, line = sum(kind.nodes for kind in self._selection.types.values()), "%s" + " %.6f" * DIMENSION
        with self._place.drafting("vectors.txt") as file:
            file.write(f"{nodes} {DIMENSION}\n".encode())
            for words, batch in self._words():
                rows = zip(words, scan.vectors_of(batch), strict=True)
                file.write("".join(line % (word, *vector.tolist()) + "\n" for word, vector in rows).encode())
        return nodes

    def _write_bias_table(self) -> int:
        with self._place.drafting("biases.tsv") as file:
            file.write(b"word\tbias\tdegree\n")
            for words, batch in self._words():
                rows = zip(words, batch["bias"].to_pylist(), batch["degree"].to_pylist(), strict=True)
                file.write("".join(f"{word}\t{bias:.6f}\t{degree}\n" for word, bias, degree in rows).encode())
        return 0

    def _words(self) -> Iterator[tuple[list[str], pa.RecordBatch]]:
        """Each word is type/id. Both are percent-encoded, since the format has no way to quote a space."""
        for number, kind in self._selection.types.items():
            prefix = quote(kind.name, safe="")
            for batch in self._batches(number):
                yield [f"{prefix}/{quote(str(one), safe='')}" for one in batch["id"].to_pylist()], batch


def _folder_name(type_name: str) -> str:
    """A type's folder has the type's own name, unless that would be unsafe in a path or hidden."""
    if re.fullmatch(r"[A-Za-z][\w-]{0,63}", type_name, re.ASCII):
        return type_name
    readable = re.sub(r"\W+", "-", type_name, flags=re.ASCII)[:40].strip("-")
    return f"type-{readable}.{hashlib.sha256(type_name.encode()).hexdigest()[:12]}"
