"""Write the sparse graph, on which a search index does worst.

    python -m benchmarks sparse OUT [--products 2e6]

A product has 3.6 orders on average, and 30% of all orders leave the shopper's community. So many a vector is
a blend of two communities, and is near no cell's centre. OUT/truth has further orders, to measure recall on.
"""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.common import make_parser

ORDERS_OF_A_PRODUCT, ORDERS_OF_A_SHOPPER, PRODUCTS_OF_A_COMMUNITY = 3.6, 18, 200
HELD_OUT = 200_000


def orders(rng: np.random.Generator, count: int, products: int, outside: float) -> pa.Table:
    shoppers = rng.integers(int(products * ORDERS_OF_A_PRODUCT / ORDERS_OF_A_SHOPPER), size=count)
    communities = shoppers % (products // PRODUCTS_OF_A_COMMUNITY)
    own = communities * PRODUCTS_OF_A_COMMUNITY + rng.integers(PRODUCTS_OF_A_COMMUNITY, size=count)
    return pa.table(
        {
            "src_type": pa.repeat("shopper", count),
            "src": shoppers,
            "relation": pa.repeat("bought", count),
            "dst_type": pa.repeat("product", count),
            "dst": np.where(rng.random(count) < outside, rng.integers(products, size=count), own),
        }
    )


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("--products", type=float, default=2e6)
    parser.add_argument("--outside", type=float, default=0.3)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()

    rng = np.random.default_rng(options.seed)
    products = int(options.products)
    for name, count in {
        "edges/orders": int(products * ORDERS_OF_A_PRODUCT),
        "truth/heldout": HELD_OUT,
    }.items():
        path = options.out / f"{name}.parquet"
        path.parent.mkdir(parents=True)
        pq.write_table(orders(rng, count, products, options.outside), path)
