"""The Parquet format: a flat folder with a file for each shard, and a row group for one type at a time.

A column has one data type, so nodes with integer ids and nodes with string ids go to separate files.
"""

import hashlib
from contextlib import ExitStack
from typing import Self

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from graphquilt.export.options import ExportOptions, Precision
from graphquilt.export.places import Place
from graphquilt.pipeline import scan
from graphquilt.pipeline.published import Contents, NodeType, Shard
from graphquilt.settings import DIMENSION, Frozen
from graphquilt.storage.blobs import Blobs


class Selection(Frozen):
    """What is exported of each shard. It does not grow with the run, since it goes to every task."""

    types: dict[int, NodeType]
    formula: scan.BiasFormula
    precision: Precision
    tag: str
    """A hash of all that decides the export's bytes. Every file's name has it, so a program that has listed
    one export cannot open a file of the next by mistake."""

    @classmethod
    def of(cls, contents: Contents, options: ExportOptions) -> Self:
        types = {
            n: kind for n, kind in enumerate(contents.types) if kind.name in (options.types or [kind.name])
        }
        relation = None if options.relation is None else contents.relations.index(options.relation)
        formula = scan.BiasFormula(contents.temperature, relation)
        names = {number: kind.name for number, kind in types.items()}
        tag = hashlib.sha256(
            ascii([names, formula, options.precision, contents.digests]).encode()
        ).hexdigest()
        return cls(types=types, formula=formula, precision=options.precision, tag=tag[:12])


def write_shard(blobs: Blobs, place: Place, selection: Selection, number: int, shard: Shard) -> int:
    """Draft the files of one shard, and return how many vectors they have."""
    writers: dict[bool, pq.ParquetWriter] = {}
    written = 0
    with ExitStack() as stack:
        for kind, batch in scan.batches(blobs, shard, selection.types, selection.formula):
            if kind.textual not in writers:
                name = f"{'string' if kind.textual else 'int'}-{number:05}-{selection.tag}.parquet"
                file = stack.enter_context(place.drafting(name))
                writers[kind.textual] = stack.enter_context(_writer(file, selection, textual=kind.textual))
            writers[kind.textual].write_batch(_with_precision(batch, selection.precision))
            written += len(batch)
    if number == 0 and len({kind.textual for kind in selection.types.values()}) > 1:
        # Readers of a whole folder take the schema of its first file. This one, which has no rows, tells them
        # to read every id as a string.
        with place.drafting(f"0-schema-{selection.tag}.parquet") as file:
            _writer(file, selection, textual=True).close()
    return written


def _writer(file: pa.NativeFile, selection: Selection, *, textual: bool) -> pq.ParquetWriter:
    """Vectors neither repeat nor compress, and trying would take most of the time."""
    schema = scan.schema(textual=textual)
    vector = schema.field("vector").with_type(pa.list_(pa.type_for_alias(selection.precision), DIMENSION))
    return pq.ParquetWriter(
        file,
        schema.set(schema.get_field_index("vector"), vector),
        compression="none",
        use_dictionary=["type"],
        write_statistics=[name for name in schema.names if name != "vector"],
        write_batch_size=1 << 13,
    )


def _with_precision(batch: pa.RecordBatch, precision: Precision) -> pa.RecordBatch:
    numbers = scan.vectors_of(batch).astype(np.dtype(precision), copy=False).reshape(-1)
    vectors = pa.FixedSizeListArray.from_arrays(numbers, DIMENSION)
    at = batch.schema.get_field_index("vector")
    return batch.set_column(at, batch.schema.field(at).with_type(vectors.type), vectors)
