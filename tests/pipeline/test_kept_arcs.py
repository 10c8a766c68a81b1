"""Patching the kept arcs gives what reading everything gives, wherever those arcs have to move."""

import numpy as np
import pyarrow.parquet as pq
import pytest

from graphquilt.pipeline import held
from support.inprocess import prepare, run
from support.shapes import communities, edge_table

NODES = 3000
DAY = 86_400


def rows_of_a_day(random, day, has_times):
    """On every third day two other nodes are hubs, with many equal rows between them."""
    edges = communities(NODES)[:, random.integers(10 * NODES, size=9000)] + 20 * day
    hub, other = random.integers(NODES, size=2)
    fans = random.integers(NODES, size=[4000, 0, 0, 300, 0, 0][day % 6])
    others = np.where(fans % 2, other, random.permutation(fans))
    edges = np.hstack([edges, [fans, fans * 0 + other], [fans * 0 + hub, others]])
    columns = {"weight": 2.0 ** random.integers(3, size=edges.shape[1]), "relation": f"relation {day // 2}"}
    if has_times:
        columns["time"] = ((20_000 + day) * DAY + 3600 * random.integers(4, size=edges.shape[1])).astype(
            "M8[s]"
        )
    return edge_table(*edges, **columns)


def all_that_is_packed(done):
    """A stash has another name than the same bytes with two copies."""
    wanted = [
        (ref, at) for each in done.results["pack"] for ref in each.blobs.values() for at in range(ref.count)
    ]
    return [each.facts for each in done.results["pack"]], list(map(bytes, done.blobs.read_sections(wanted)))


@pytest.mark.parametrize("has_times", [False, True])
def test_giants_that_come_and_go_and_cuts_of_other_sizes_change_no_bit(tmp_path, monkeypatch, has_times):
    monkeypatch.setattr(held, "_SMALLEST_GIANT", 1000)
    monkeypatch.setattr(held, "_DEGREE_OF_A_LODGER", 100)
    monkeypatch.setattr("graphquilt.inputs.splits.split_rows", lambda _: 5000)
    monkeypatch.setattr("graphquilt.pipeline.index.kept._ARCS_AT_ONCE", 700)
    random = np.random.default_rng(1)
    folder = tmp_path / "graph/edges"
    folder.mkdir(parents=True)
    previous = cache = None
    giants = []
    for day in range(2):
        pq.write_table(rows_of_a_day(random, day, has_times), folder / f"{day}.parquet")
    for day, partitions in enumerate([5, 5, 5, 5, 8, 8, 3, 3, 3], start=2):
        pq.write_table(rows_of_a_day(random, day, has_times), folder / f"{day}.parquet")
        (folder / f"{day - 3}.parquet").unlink(missing_ok=True)
        settings = {"partitions": partitions, "task_memory_gib": 0.0025, "holdout_share": 0.01}
        spec, blobs = prepare(folder.parent, tmp_path / "blobs", previous, cache=cache, **settings)
        if spec.cache and day != 4:  # That night leaves no hashes, and the next must ask for them.
            spec = spec.model_copy(update={"cache": spec.cache.model_copy(update={"on_workers": True})})
        patched = run(spec, blobs)
        if previous:
            assert patched.spec.cache
            reread = run(spec.model_copy(update={"cache": None}), blobs)
            assert all_that_is_packed(patched) == all_that_is_packed(reread)
            assert patched.summary["digest"] == reread.summary["digest"]
        giants.append(patched.output("collect", 0, "nodes").tails.has(held.Flag.GIANT).any())
        previous, cache = patched.manifest, patched.leave_cache()
    assert set(np.diff(np.int8(giants))) == {-1, 0, 1}
