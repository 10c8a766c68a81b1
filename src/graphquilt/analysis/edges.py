"""Reading a graph's edges in this process, with the ids that a run has."""

from collections.abc import Iterator, Mapping
from datetime import datetime
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from graphquilt.analysis.reading import Reader
from graphquilt.home import Home
from graphquilt.inputs.rows import by_table, check_tallies
from graphquilt.inputs.schema import LABELS, Assumed
from graphquilt.inputs.snapshot import read_rows
from graphquilt.inputs.table_formats import rereadable
from graphquilt.inputs.tables import Graph
from graphquilt.pin import connected
from graphquilt.published.filters import as_ids_of
from graphquilt.published.format import NodeType
from graphquilt.settings import InputSettings


class EdgeKind(NamedTuple):
    src_type: str
    relation: str
    dst_type: str


class Edges(NamedTuple):
    """A graph that can be gone through many times, a split at a time."""

    graph: Graph
    settings: InputSettings
    home: Home
    types: Mapping[str, NodeType]
    assumed: Assumed

    @classmethod
    def of(
        cls,
        graph: Graph,
        settings: InputSettings | None,
        home: Home,
        run: Reader,
        until: datetime | None = None,
    ) -> "Edges":
        """A table that names no types or no relation is given them, where the run leaves only one choice."""
        settings = settings or home.config.input
        sources = [source] if (source := settings.defaults.get("src_type")) else list(run.types)
        targets = [name for name in run.types if name not in sources] or sources
        choices = zip(LABELS["edges"], (sources, run.relations, targets), strict=True)
        assumed = {label: names[0] for label, names in choices if len(names) == 1}
        settings = settings.model_copy(update={"since": None, "until": until})
        return cls(rereadable(graph), settings, home, run.types, assumed)

    def read(self) -> Iterator[tuple[EdgeKind, pa.Table]]:
        """Tables of src, dst and any time, without edges of weight zero or of types that the run lacks."""
        tallies = []
        with connected(self.home) as (ledger, blobs):
            for excerpt, columns, tally, _ in read_rows(
                self.graph, self.settings, blobs, ledger.catalog, self.assumed
            ):
                tallies.append(tally)
                if excerpt.file.holds == "edges":
                    yield from self._by_kind(pa.record_batch(columns))
        check_tallies(by_table(tallies))

    def _by_kind(self, rows: pa.RecordBatch) -> Iterator[tuple[EdgeKind, pa.Table]]:
        labels = [rows[label] for label in LABELS["edges"]]
        codes = np.zeros(len(rows), np.int64)
        for label in labels:
            codes = codes * len(label.dictionary) + label.indices.to_numpy()
        if "weight" in rows.column_names:
            codes[rows["weight"].to_numpy() == 0] = -1
        if "time" in rows.column_names and self.settings.until:  # A table's own may be later.
            codes[rows["time"].to_numpy() >= self.settings.until.timestamp()] = -1
        plain = pa.table(rows).select([name for name in ("src", "dst", "time") if name in rows.column_names])
        for code in sorted(set(pa.array(codes).unique().to_pylist()) - {-1}):
            is_of_it = codes == code
            kind = EdgeKind(*(label[is_of_it.argmax()].as_py() for label in labels))
            if kind.src_type in self.types and kind.dst_type in self.types:
                some = plain.filter(is_of_it)
                some = some.set_column(0, "src", as_ids_of(self.types[kind.src_type], some["src"]))
                some = some.set_column(1, "dst", as_ids_of(self.types[kind.dst_type], some["dst"]))
                yield kind, some.drop_null()
