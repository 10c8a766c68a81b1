"""How much of an exact search does the index find on the current run of a home, and how fast?

    python -m benchmarks similar --home DIR [--with-bias | --relation NAME]

It covers every type that is large enough to be indexed, with queries of each type, and fails if the
recall@10 of any pair is under 0.95. An index that the home lacks is built, and that is timed.
"""

import statistics
import sys
import time
from typing import Any

import numpy as np

import graphquilt
from benchmarks.common import make_parser, print_table
from graphquilt.pipeline.scan import vectors_of
from graphquilt.reading.run import Run
from graphquilt.reading.search import SMALL_TYPE

FLOOR = 0.95


def sample(run: Run, type: str, count: int) -> np.ndarray:
    """A scan is in the order of a hash, so its first rows are a fair sample."""
    found = []
    for batch in run.scan(type):
        found += list(vectors_of(batch))
        if len(found) >= count:
            break
    return np.array(found[:count])


def measure(run: Run, type: str, among: str, count: int, ranking: dict[str, Any]) -> dict[str, object]:
    queries, hits, seconds = sample(run, type, count), 0.0, []
    for query, exact in zip(queries, run.nearest(queries, among, 11, exact=True, **ranking), strict=True):
        started = time.perf_counter()
        [found] = run.nearest(query, among, 11, **ranking)
        seconds.append(time.perf_counter() - started)
        # As in `similar`, a node that finds itself earns nothing.
        best = [other for other in exact if other.cosine < 1 - 1e-5][:10] if type == among else exact[:10]
        hits += len({other.id for other in best} & {other.id for other in found}) / max(1, len(best))
    return {
        "query": type,
        "among": among,
        "recall@10": round(hits / len(queries), 4),
        "median ms": round(1000 * statistics.median(seconds), 1),
    }


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--home", required=True)
    parser.add_argument("--queries", type=int, default=500)
    parser.add_argument("--with-bias", action="store_true")
    parser.add_argument("--relation")
    options = parser.parse_args()
    ranking = {"with_bias": options.with_bias, "relation": options.relation}

    rows = []
    with graphquilt.open(options.home) as run:
        for among, kind in run.types.items():
            if kind.nodes > SMALL_TYPE:
                wall, cpu = time.perf_counter(), time.process_time()
                run.nearest(sample(run, among, 1), among, **ranking)
                wall, cpu = time.perf_counter() - wall, time.process_time() - cpu
                print(f"{kind.nodes:,} of {among}: the first search took {wall:.1f} s, {cpu:.0f} CPU s\n")
                rows += [measure(run, type, among, options.queries, ranking) for type in run.types]
    if not rows:
        sys.exit(f"no type has over {SMALL_TYPE:,} nodes, so every search is exact")
    print_table(rows)
    sys.exit(any(row["recall@10"] < FLOOR for row in rows))
