"""How does a single search fare among 400 M products?

    python -m benchmarks vast_search --home DIR [--targets 400e6]

The catalogue is made of copies of the run's products, each with its dimensions shuffled and negated at
random. A copy's cell is read from the home, and turned, whenever the reader's cache lacks it. That tests the
scan of the centres, the bound on the cache and the reads at full size, but not how such a graph would train.
"""

import resource

import numpy as np

import graphquilt
from benchmarks.common import make_parser, print_table
from benchmarks.search import K, drawn, ids_with_edges, milliseconds, spread
from graphquilt.kernels.grouping import bounds_of
from graphquilt.kernels.top_k import Targets, TopK
from graphquilt.published.cell_cache import Candidates, CellCache
from graphquilt.published.format import BiasFormula
from graphquilt.published.index import CACHED_NODES, TypeIndex
from graphquilt.published.parts import read_cell_lists
from graphquilt.published.search import Cells, Router, Search
from graphquilt.settings import DIMENSION

CHECKED = 100
WORDS = DIMENSION // 4


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--home", required=True)
    parser.add_argument("--source", default="shopper")
    parser.add_argument("--among", default="product")
    parser.add_argument("--targets", type=float, default=400e6)
    parser.add_argument("--queries", type=int, default=500)
    options = parser.parse_args()

    run = graphquilt.open(options.home)
    kind, cache = run.kind(options.among), CellCache(CACHED_NODES)
    index = TypeIndex(run.blobs, run.manifest, kind, None, cache)
    listed = read_cell_lists(
        run.blobs, run.manifest, run.manifest.types.index(kind), BiasFormula.of(run.manifest, None)
    )
    copies = max(round(options.targets / kind.nodes), 1)
    rng = np.random.default_rng(0)
    orders = [np.append(rng.permutation(WORDS), WORDS) for _ in range(copies)]
    signs = np.hstack([rng.choice(np.int8([-1, 1]), (copies, DIMENSION)), np.ones((copies, 4), np.int8)])

    whole = index.read(np.arange(len(listed.sizes)))
    # Only the first copy has the best sellers, or every list would hold nothing but copies of those.
    ceilings = np.float32([np.inf] + [np.sort(whole.biases)[-K]] * (copies - 1))

    def turned(codes: np.ndarray, copy: int) -> np.ndarray:
        """Dimensions move in fours, which is quick."""
        return (codes.view(np.int32).take(orders[copy], axis=1).view(np.int8) * signs[copy]).view(np.uint8)

    def matrix(copy: int) -> np.ndarray:
        return turned(np.eye(DIMENSION, DIMENSION + 4, dtype=np.uint8), copy).view(np.int8)[:, :DIMENSION]

    def read(cells: np.ndarray) -> Candidates:
        of_copies, originals = np.divmod(cells, len(listed.sizes))
        nodes = index.read(originals)
        for copy, codes in zip(
            of_copies, np.split(nodes.codes, listed.sizes[originals].cumsum()), strict=False
        ):
            codes[:] = turned(codes, copy)
        return nodes._replace(
            biases=np.minimum(nodes.biases, ceilings[of_copies].repeat(listed.sizes[originals]))
        )

    bounds = bounds_of(np.tile(listed.sizes, copies))
    centres = np.vstack([turned(listed.centres, copy) for copy in range(copies)])
    router = Router(centres, np.minimum.outer(ceilings, listed.top_bias(None)).ravel())
    del centres
    cells = Cells(bounds, router, lambda some: cache.fetch("copies", bounds, some, read))

    def measure(method: str, source: str) -> dict[str, object]:
        search = Search(kind.name, K, with_bias=method == "recommend")
        queries = run.queries(source, drawn(ids_with_edges(run, source), options.queries))
        queries = np.vstack([query @ matrix(rng.integers(copies)) for query in queries])
        times = milliseconds(
            lambda some: search.best(cells, queries[[some.start // 2]], [set()]), 2 * len(queries)
        )
        best = TopK(queries[:CHECKED], K)
        for copy in range(copies):
            lists = TopK(queries[:CHECKED] @ matrix(copy).T, K, with_bias=search.with_bias, floors=best.bars)
            lists.scan(
                Targets(whole.codes, np.minimum(whole.biases, ceilings[copy]), np.arange(len(whole.codes)))
            )
            best.offer(np.arange(CHECKED).repeat(K), *(column.ravel() for column in lists.ranked()))
        found = [
            [one.score for one in some] for some in search.best(cells, queries[:CHECKED], [set()] * CHECKED)
        ]
        return {
            "search": method,
            "overlap": round(np.mean(found >= best.bars[:, None] - 1e-5), 4),
            "cold ms, p50 / p99": spread(times[::2]),
            "asked again": spread(times[1::2]),
        }

    print_table([measure("recommend", options.source), measure("similar", kind.name)])
    print(f"The peak of memory was {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e6:.1f} GB.")
