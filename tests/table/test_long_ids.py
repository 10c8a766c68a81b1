"""A table's groups of rows are bounded by their bytes."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from graphquilt.published.export.table import Lists


def test_a_long_id_that_everyone_is_offered_fits_every_group():
    sources, long = 23_000, "x" * 100_000
    targets = pa.array([long], pa.large_string())
    lists = Lists(
        pa.arange(0, sources), targets, np.zeros((sources, 1), np.int32), np.ones((sources, 1), "f4")
    )
    file = pq.ParquetFile(pa.BufferReader(b"".join(lists.chunks())), read_dictionary=["id"])
    assert file.metadata.num_rows == sources
    assert file.read()["id"][-1].as_py() == long
