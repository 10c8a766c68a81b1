"""Keeping the rows that a Delta or Iceberg table has deleted out of the home's copy of their file.

They may be those of a person who was erased, and the table may not rewrite the file for years.
"""

import tempfile

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from graphquilt.inputs import parquet
from graphquilt.inputs.files import NO_ROWS
from graphquilt.inputs.found import BoundFile
from graphquilt.inputs.schema import as_bad_input
from graphquilt.inputs.spool import Spool


def blanked(file: BoundFile, spool: Spool) -> BoundFile:
    """The file to copy in its place, which has only the columns that are read, and nulls in those rows.

    Every row keeps its position, so the splits are those of the same table in a bucket.
    """
    source = file.source
    if source.deleted is None or source.pinned:
        return file
    columns = sorted(file.read_columns)
    with as_bad_input(source.name), tempfile.TemporaryFile() as written:
        opened = parquet.open_rows(source)
        sizes = [opened.metadata.row_group(at).num_rows for at in range(opened.num_row_groups)]
        masks = np.split(source.deleted.mask(sum(sizes)), np.cumsum(sizes)[:-1])
        given = map(opened.schema_arrow.field, columns or opened.schema_arrow.names[:1])
        schema = pa.schema({field.name: _without_dictionaries(field.type) for field in given})
        with pq.ParquetWriter(written, schema, write_page_checksum=True) as writer:
            for at, is_deleted in enumerate(masks):
                rows = opened.read_row_group(at, schema.names).select(schema.names).cast(schema)
                positions = pa.array(np.arange(len(rows)), mask=is_deleted)
                writer.write_table(rows.take(positions), row_group_size=max(len(rows), 1))
        written.seek(0)
        copy = spool.in_place_of(source, written.read)
        footer = parquet.read_metadata(copy)
        if len(footer.blocks) != len(sizes):
            raise ValueError(
                "it has deleted rows, and a row group too large to copy without them. Compact it"
            )
    pairs = zip(file.metadata.blocks, footer.blocks, strict=True)
    blocks = tuple(new if old.rows else NO_ROWS for old, new in pairs)
    return file._replace(source=copy).with_metadata(
        blocks=blocks, pages=footer.pages, tail_bytes=footer.tail_bytes
    )


def _without_dictionaries(kind: pa.DataType) -> pa.DataType:
    """A dictionary would keep the values that no row has any more."""
    if pa.types.is_dictionary(kind):
        return kind.value_type
    if isinstance(kind, pa.ListType | pa.LargeListType | pa.FixedSizeListType):
        return pa.large_list(_without_dictionaries(kind.value_type))
    return pa.large_string() if kind in (pa.string(), pa.string_view()) else kind
