"""How much of the exact top 20 does a search find on the current run of a home, and how fast?

    python -m benchmarks search --home DIR [--relation NAME]

For each pair of types it asks a new reader for recommendations, and for similar nodes. It fails if any recall
is under 0.95.
"""

import statistics
import sys
import time
from itertools import chain, islice, product

import graphquilt
from benchmarks.common import make_parser, print_table

K = 20
FLOOR = 0.95


def measure(
    home: str, method: str, type: str, among: str, count: int, **options: object
) -> dict[str, object]:
    with graphquilt.open(home) as run:
        # A scan is in the order of a hash, so its first rows are a fair sample.
        ids = list(islice(chain.from_iterable(batch["id"].to_pylist() for batch in run.scan(type)), count))
        exact = getattr(run, method)(type, ids, among=among, k=K, exact=True, **options)
    seconds, recalls = [], []
    started = time.perf_counter()
    with graphquilt.open(home) as run:
        for id, best in zip(ids, exact, strict=True):
            [found] = getattr(run, method)(type, [id], among=among, k=K, **options)
            seconds.append(time.perf_counter() - started)
            # A node that ties with the exact search's last one is as good an answer.
            recalls.append(sum(one.score >= best[-1].score - 1e-6 for one in found) / len(best))
            started = time.perf_counter()
    return {
        "method": method,
        "source": type,
        "among": among,
        "recall": round(statistics.mean(recalls), 4),
        "first s": round(seconds[0], 2),
        "median ms": round(1000 * statistics.median(seconds[1:]), 1),
        "p95 ms": round(1000 * statistics.quantiles(seconds[1:], n=20)[-1], 1),
    }


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--home", required=True)
    parser.add_argument("--queries", type=int, default=300)
    parser.add_argument("--relation")
    parser.add_argument("--types", nargs="+", help="By default, all of them.")
    options = parser.parse_args()

    with graphquilt.open(options.home) as run:
        types = options.types or list(run.types)
    rows = []
    for type, among in product(types, repeat=2):
        rows.append(measure(options.home, "similar", type, among, options.queries))
        rows.append(
            measure(options.home, "recommend", type, among, options.queries, relation=options.relation)
        )
    print_table(rows)
    sys.exit(any(row["recall"] < FLOOR for row in rows))
