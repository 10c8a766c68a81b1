"""What do int8 and fewer dimensions cost in Recall@20, and does the first night's projection age?

    python -m benchmarks smaller --graph gowalla --nights 30

With --nights, the graph changes each night as in the benchmark `nights`, and the last night is scored.
"Refitted" is the recall with a projection that is fitted to that night.
"""

import shutil
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import graphquilt
from benchmarks.common import add_graph_options, chosen_graph, make_parser, print_table, recall
from benchmarks.nights import write_churned
from graphquilt.published.format import Axes
from graphquilt.published.scan import vectors_of
from graphquilt.reader import Run


def exported(run: Run, out: Path, **options: object) -> tuple[pa.RecordBatch, np.ndarray, int]:
    """An export's rows, its vectors as floats, and its size."""
    run.export(out, **options)
    [rows] = pq.read_table(out).combine_chunks().to_batches()
    size = sum(file.stat().st_size for file in out.iterdir())
    shutil.rmtree(out)
    scales = rows["vector_scale"].to_numpy()[:, None] if "vector_scale" in rows.column_names else 1
    return rows, vectors_of(rows) * scales, size


def measure(run: Run, graph: Path, work: Path, sources: int) -> list[dict[str, object]]:
    def recall_of(rows: pa.RecordBatch, vectors: np.ndarray) -> float:
        column = pa.FixedSizeListArray.from_arrays(vectors.ravel(), vectors.shape[1])
        table = pa.table(rows.select(["type", "id", "bias"])).append_column("vector", column)
        pq.write_table(table, work / "scored.parquet", compression="none", use_dictionary=False)
        return round(recall(graph, work / "scored.parquet", sources)["recall"], 4)

    all_rows, whole, _ = exported(run, work / "export")
    refitted = Axes.fit(run.blobs, run.manifest.vector_tables)
    figures = []
    for dimensions in 128, 96, 64, 32:
        for precision in "float32", "int8":
            options = {"dimensions": dimensions, "precision": precision}
            rows, vectors, size = exported(run, work / "export", **options)
            figures.append({**options, "bytes a node": size // len(rows), "recall": recall_of(rows, vectors)})
        figures[-2]["refitted"] = recall_of(all_rows, refitted.reduce(whole.copy(), dimensions))
    return figures


def main() -> None:
    parser = make_parser(__doc__)
    add_graph_options(parser)
    parser.add_argument("--nights", type=int, default=0, help="how many follow the first")
    parser.add_argument("--sources", type=int, default=0, help="how many are scored; 0 is all")
    parser.add_argument("--cores", type=int)
    options = parser.parse_args()
    graph = tonight = chosen_graph(options)
    with tempfile.TemporaryDirectory(dir=options.work) as folder:
        work = Path(folder)
        (work / "home").mkdir()
        (work / "home/graphquilt.toml").write_text("[checks]\nmax_renamed = 1")
        for night in range(options.nights + 1):
            if options.nights:
                write_churned(graph, tonight := work / f"night-{night}", night)
            graphquilt.embed(tonight, work / "home", workers=options.cores, progress=False).close()
        with graphquilt.open(work / "home") as run:
            print_table(measure(run, tonight, work, options.sources))
