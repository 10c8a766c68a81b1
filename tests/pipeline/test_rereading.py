"""A night that uses what the last one kept gives the bits of one that reads everything."""

import numpy as np
import pyarrow.parquet as pq
import pytest

from support.shapes import communities, edge_table
from tests.pipeline.from_outside import night

NODES = 3000
DAY = 86_400


def rows_of_a_day(random, day, has_times):
    """Nodes and relations come and go. So do two hubs, with many equal rows between them."""
    edges = communities(NODES)[:, random.integers(10 * NODES, size=20_000)] + 20 * day
    hub, other = random.integers(NODES, size=2)
    fans = random.integers(NODES, size=[17_000, 0, 0, 2500, 0, 0][day % 6])
    others = np.where(fans % 2, other, random.permutation(fans))
    edges = np.hstack([edges, [fans[:2500], fans[:2500] * 0 + other], [fans * 0 + hub, others]])
    columns = {"weight": 2.0 ** random.integers(3, size=edges.shape[1]), "relation": f"relation {day // 2}"}
    if has_times:
        hours = 3600 * random.integers(4, size=edges.shape[1])
        columns["time"] = ((20_000 + day) * DAY + hours).astype("M8[s]")
    return edge_table(*edges, **columns)


@pytest.mark.parametrize("has_times", [False, True])
def test_hubs_that_come_and_go_and_other_numbers_of_partitions_change_no_bit(
    tmp_path, monkeypatch, has_times
):
    monkeypatch.setattr("graphquilt.inputs.splits.split_rows", lambda _: 20_000)
    random, last = np.random.default_rng(1), None
    (edges := tmp_path / "graph/edges").mkdir(parents=True)
    for day in range(2):
        pq.write_table(rows_of_a_day(random, day, has_times), edges / f"{day}.parquet")
    for day, partitions in enumerate([5, 5, 5, 8, 8, 3], start=2):
        pq.write_table(rows_of_a_day(random, day, has_times), edges / f"{day}.parquet")
        (edges / f"{day - 3}.parquet").unlink(missing_ok=True)
        options = {"after": last, "partitions": partitions, "task_memory_gib": 0.02, "holdout_share": 0.01}
        tonight = night(tmp_path, edges.parent, **options)
        if last:
            assert tonight.digest == night(tmp_path, edges.parent, reread=True, **options).digest
            assert tonight.status["splits_read"] < tonight.status["splits"], day
        last = tonight
