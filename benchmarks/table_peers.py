"""FAISS and Spark on the vectors that `benchmarks.table` has left in a folder.

The bias is a last dimension. Neither can exclude edges, so they list more, and the filtering is not timed.
Nor is reading or writing. FAISS's build is shared among all the sources, and Spark's start is left out.
"""

import json
import sys
import time
from pathlib import Path

import numpy as np


def with_faiss(folder: Path, queries: np.ndarray, vectors: np.ndarray, k: int, sources: int) -> None:
    import faiss

    faiss.omp_set_num_threads(1)
    began = time.process_time()
    # As its guide advises: one more dimension makes the nearest vector the one with the highest product.
    squares = (vectors**2).sum(axis=1)
    vectors = np.c_[vectors, np.sqrt(squares.max() - squares)]
    queries = np.pad(queries, ((0, 0), (0, 1)))
    index = faiss.index_factory(vectors.shape[1], f"IVF{len(vectors) // 256},Flat")
    index.cp.max_points_per_centroid = 64
    index.train(vectors)
    index.add(vectors)
    build = time.process_time() - began
    for index.nprobe in 8, 16, 32, 64:
        began = time.process_time()
        _, lists = index.search(queries, k)
        seconds = (time.process_time() - began) / len(queries) + build / sources
        np.savez(folder / f"peer-FAISS IVF, {index.nprobe:2} cells.npz", lists=lists, seconds=seconds)


def with_spark(folder: Path, queries: np.ndarray, vectors: np.ndarray, k: int) -> None:
    import psutil
    import pyarrow as pa
    import pyarrow.parquet as pq
    from pyspark.ml.recommendation import ALSModel
    from pyspark.sql import SparkSession

    spark = (
        SparkSession.builder.master("local[2]")
        .config(
            map={"spark.driver.memory": "8g", "spark.driver.host": "127.0.0.1", "spark.ui.enabled": False}
        )
        .getOrCreate()
    )
    model = folder / "model"
    for name, factors in ("userFactors", queries), ("itemFactors", vectors):
        (model / name).mkdir(parents=True)
        features = pa.FixedSizeListArray.from_arrays(factors.reshape(-1), factors.shape[1])
        table = pa.table({"id": np.arange(len(factors), dtype=np.int32), "features": features})
        pq.write_table(table, model / name / "part.parquet", row_group_size=1 << 16)
    metadata = {"class": "org.apache.spark.ml.recommendation.ALSModel", "timestamp": 0, "uid": "als"}
    metadata |= {
        "sparkVersion": spark.version,
        "paramMap": {"userCol": "user", "itemCol": "item", "blockSize": 4096},
        "defaultParamMap": {},
        "rank": vectors.shape[1],
    }
    (model / "metadata").mkdir()
    (model / "metadata/part-00000").write_text(json.dumps(metadata))

    def cpu() -> float:
        return sum(sum(child.cpu_times()[:2]) for child in psutil.Process().children(recursive=True))

    loaded = ALSModel.load(str(model))
    for _ in range(2):  # The first time warms the JVM.
        began = cpu()
        found = sorted(loaded.recommendForAllUsers(k).collect())
    lists = [[item for item, _ in best] for _, best in found]
    np.savez(
        folder / "peer-Spark recommendForAllUsers.npz", lists=lists, seconds=(cpu() - began) / len(queries)
    )
    spark.stop()


if __name__ == "__main__":
    place = Path(sys.argv[1])
    given = np.load(place / "given.npz")
    with_faiss(place, given["queries"], given["vectors"], int(given["k"]), int(given["sources"]))
    with_spark(place, given["queries"], given["vectors"], int(given["k"]))
