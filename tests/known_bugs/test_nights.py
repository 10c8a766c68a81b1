"""Open bugs of erasure, and nights that the checks misjudge."""

import numpy as np
import pandas as pd
import pytest

import graphquilt
from graphquilt import Table

FIRST_DAY = pd.Timestamp("2025-03-01")


@pytest.fixture
def night(tmp_path):
    """Publishes the orders and any other tables as that day's run."""

    def night(day, orders, *tables, **options):
        graph = [Table(orders, src_type="shopper", relation="bought", dst_type="product"), *tables]
        run_id = str((FIRST_DAY + pd.Timedelta(days=day)).date())
        graphquilt.embed(graph, tmp_path, run_id=run_id, workers=1, progress=False, **options).close()

    return night


def sales(day, rows=2000, shoppers=2000, products=600):
    """Each shopper keeps to one of 20 departments."""
    random = np.random.default_rng([0, day + 1000, 6, 98])
    src = random.integers(shoppers, size=rows)
    dst = random.integers(products // 20, size=rows) * 20 + src % 20
    seconds = 86_400 * day + np.sort(random.integers(86_400, size=rows))
    return pd.DataFrame({"src": src, "dst": dst, "time": FIRST_DAY + pd.to_timedelta(seconds, "s")})
