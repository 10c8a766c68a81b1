"""An export that is a table of everyone's best targets: its files, and their bytes.

`graphquilt.pipeline.table` computes the lists.
"""

import math
from collections.abc import Iterator
from typing import Final, NamedTuple, Self

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from graphquilt.dataflow.tasks import RunSpec
from graphquilt.inputs.erased import Erased
from graphquilt.kernels.columns import F32, I32
from graphquilt.published.export.options import TableInputs, TableOptions
from graphquilt.published.export.places import Claim
from graphquilt.published.format import BiasFormula, Manifest, NodeType
from graphquilt.settings import Frozen, RunSettings

REPORT: Final = "_REPORT"
_FEWEST_SOURCES_OF_A_FILE: Final = 256
_TARGETS_PER_FILE: Final = 200_000
_MOST_ROWS_OF_A_FILE: Final = 16_000_000
_ROWS_PER_QUERY: Final = 50
"""However short its list is, a source takes the memory of about so many rows."""
_ROWS_OF_A_GROUP: Final = 1 << 20
_BYTES_OF_A_COLUMN: Final = 256 << 20


class TableJob(Frozen):
    """All that the tasks of one table are told."""

    place: str
    claim: Claim
    options: TableOptions
    inputs: TableInputs
    formula: BiasFormula
    types: tuple[NodeType, ...]
    shards: int
    partitions: int
    hidden: Erased

    @classmethod
    def of(cls, contents: Manifest, place: str, claim: Claim, inputs: TableInputs, hidden: Erased) -> Self:
        assert claim.table
        return cls(
            place=place,
            claim=claim,
            options=claim.table,
            inputs=inputs,
            formula=BiasFormula.of(contents, claim.relation),
            types=contents.types,
            shards=len(contents.shards),
            partitions=contents.partition_count,
            hidden=hidden,
        )

    @property
    def spec(self) -> RunSpec:
        return RunSpec(
            snapshot=self.inputs.snapshot,
            settings=RunSettings.model_construct(),
            table=self.model_dump_json(),
        )

    @property
    def type_names(self) -> list[str]:
        return [kind.name for kind in self.types]

    @property
    def source(self) -> NodeType:
        return self.types[self.type_names.index(self.options.type)]

    @property
    def target(self) -> NodeType:
        return self.types[self.type_names.index(self.options.among)]

    @property
    def k(self) -> int:
        return min(self.options.k, self.target.nodes)

    @property
    def files(self) -> int:
        wanted = max(self.partitions, math.ceil(self.target.nodes / _TARGETS_PER_FILE))
        useful = min(wanted, math.ceil(self.source.nodes / _FEWEST_SOURCES_OF_A_FILE))
        return max(
            useful, math.ceil(self.source.nodes * max(self.k, _ROWS_PER_QUERY) / _MOST_ROWS_OF_A_FILE), 1
        )

    def file_name(self, number: int) -> str:
        return f"part-{number:05}-{self.claim.tag}.parquet"

    @property
    def names(self) -> tuple[str, ...]:
        return (*map(self.file_name, range(self.files)), REPORT)


class Lists(NamedTuple):
    """The contents of one file."""

    sources: pa.Array
    targets: pa.Array
    """The distinct ids that are offered."""
    offered: I32
    """For each source, a row of positions in `targets`, best first. A short list ends in -1."""
    scores: F32

    def chunks(self) -> Iterator[bytes]:
        """A source's rows are consecutive, and in one row group."""
        columns = {
            "source": _plain(self.sources),
            "rank": pa.int32(),
            "id": _plain(self.targets),
            "score": pa.float32(),
        }
        schema = pa.schema([pa.field(name, kind, nullable=False) for name, kind in columns.items()])
        sink = pa.BufferOutputStream()
        longest = max(_longest(self.sources), _longest(self.targets))
        at_once = max(min(_ROWS_OF_A_GROUP, _BYTES_OF_A_COLUMN // longest) // self.offered.shape[1], 1)
        with pq.ParquetWriter(
            sink,
            schema,
            compression={"source": "snappy", "rank": "snappy", "id": "snappy", "score": "none"},
            use_dictionary=["source", "rank", "id"],
            write_statistics=False,  # The sources are in no order.
        ) as writer:
            for first in range(0, len(self.sources), at_once):
                offered = self.offered[first : first + at_once]
                is_filled = offered >= 0
                rows, ranks = np.nonzero(is_filled)
                values = [
                    self.sources.take(rows + first),
                    (ranks + 1).astype(np.int32),
                    self.targets.take(offered[is_filled]),
                    self.scores[first : first + at_once][is_filled],
                ]
                writer.write_batch(pa.record_batch(values, schema=schema), row_group_size=len(rows) or None)
        yield sink.getvalue().to_pybytes()


def _plain(ids: pa.Array) -> pa.DataType:
    return pa.int64() if pa.types.is_integer(ids.type) else pa.string()


def _longest(ids: pa.Array) -> int:
    """In bytes."""
    return 8 if pa.types.is_integer(ids.type) else pc.max(pc.binary_length(ids)).as_py() or 1
