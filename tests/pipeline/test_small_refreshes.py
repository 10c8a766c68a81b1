"""A small refresh renews only the nodes that have changed, and publishes what all would give."""

import numpy as np
import pyarrow.parquet as pq
import pytest

from graphquilt.pipeline import held
from graphquilt.pipeline.facts import RunFacts
from graphquilt.pipeline.index import numbering
from graphquilt.published.directory import read_shard
from graphquilt.published.format import Manifest, gather_codes
from graphquilt.runs.checks import Figures, concerns
from graphquilt.settings import CheckSettings
from support.inprocess import prepare, run
from support.shapes import communities, edge_table

NODES = 6000
HOUR = 3600
START = 20_000 * 24 * HOUR
HUB = 7
SMALLEST_GIANT = 4500
SETTINGS = {"partitions": 5, "task_memory_gib": 0.005, "holdout_share": 0.01}


class Log:
    """Files of sources, targets and times. Each public method may happen to them within an hour."""

    def __init__(self, folder, seed):
        self.folder = folder
        self.random = np.random.default_rng(seed)
        self.hour = 0
        edges = np.hstack([communities(NODES), [self.random.permutation(NODES), np.full(NODES, HUB)]])
        edges = edges[:, edges[0] != edges[1]]
        edges = self.random.permutation(edges[:, : SMALLEST_GIANT - 5 - (edges == HUB).sum()], axis=1)
        rows = np.vstack([edges, START - 40 * np.arange(edges.shape[1])[::-1]])
        self.files = np.array_split(rows, 40, axis=1)

    def append(self):
        sources = self.random.integers(NODES + 500, size=20)
        self.files.append(np.stack([sources, sources % NODES ^ 1, np.full(20, START + self.hour * HOUR)]))

    def slide(self):
        self.append()
        self.files[0] = self.files[0][:, 20:]

    def redate(self):
        self.files[1][2, self.random.integers(1000, size=10)] = START

    def erase_a_newcomer(self):
        self.files[40:] = [rows[:, rows[0] != NODES + 999] for rows in self.files[40:]]

    def make_a_giant(self):
        self.append()
        self.files[-1][1] = HUB

    def stay(self):
        pass

    def _run(self, last=None, continuation="incremental"):
        self.hour += 1
        (self.folder / "graph/edges").mkdir(parents=True, exist_ok=True)
        for name, (sources, targets, times) in enumerate(self.files):
            relations = np.where(sources % 3, "viewed", "bought")
            table = edge_table(sources, targets, time=times.astype("M8[s]"), relation=relations)
            pq.write_table(table, self.folder / f"graph/edges/{name:03}.parquet")
        before = (last.manifest, continuation, last.leave_cache()) if last else ()
        return run(*prepare(self.folder / "graph", self.folder / "blobs", *before, **SETTINGS))


@pytest.fixture(autouse=True)
def small_splits_and_giants(monkeypatch):
    monkeypatch.setattr("graphquilt.inputs.splits.split_rows", lambda _: 1500)
    monkeypatch.setattr("graphquilt.pipeline.index.kept._ARCS_AT_ONCE", 3000)
    monkeypatch.setattr(held, "_SMALLEST_GIANT", SMALLEST_GIANT)


def facts_of(done):
    return RunFacts.model_validate(done.results["write_manifest"][0].facts)


def manifest_of(done):
    return Manifest.read(done.blobs, done.manifest)


def queries_of(done):
    manifest = manifest_of(done)
    queries = {}
    for number, shard in enumerate(manifest.shards):
        entries = read_shard(done.blobs, shard, number)
        codes = gather_codes(done.blobs, manifest.query_tables, entries.tables, entries.rows)
        queries |= zip(entries.keys.words.tolist(), map(bytes, codes), strict=True)
    return queries


def with_every_node_renewed(done, monkeypatch):
    def compare(*given, really=numbering.compare_with_last_run, **named):
        history, changes = really(*given, **named)
        history.renewed[:] = True
        return history, changes

    with monkeypatch.context() as patch:
        patch.setattr(numbering, "compare_with_last_run", compare)
        return run(done.spec, done.blobs)


@pytest.mark.parametrize("seed", range(2))
def test_any_day_of_small_refreshes_gives_what_all_the_arcs_do(tmp_path, monkeypatch, seed):
    log = Log(tmp_path, seed)
    last = log._run()
    log.append()
    log.files[-1][0, 0] = NODES + 999
    last = log._run(last, "full" if seed % 2 else "incremental")  # So the cache is by partition, or by shard.
    part_counts = {}
    for event in log.random.permutation([name for name in vars(Log) if not name.startswith("_")]):
        rows_before = set(zip(*np.hstack(log.files).tolist(), strict=True))
        getattr(log, event)()
        other_rows = rows_before ^ set(zip(*np.hstack(log.files).tolist(), strict=True))
        changed = {end for row in other_rows for end in row[:2]}
        refresh = log._run(last)
        reread = run(refresh.spec.model_copy(update={"cache": None}), refresh.blobs)
        assert refresh.manifest == reread.manifest, event
        assert facts_of(refresh) == facts_of(reread)

        anew = with_every_node_renewed(refresh, monkeypatch)
        ours, theirs = ([shard.popularity for shard in manifest_of(each).shards] for each in (refresh, anew))
        assert ours == theirs, event
        before = queries_of(last)
        expected = {
            node: query if node in changed else before[node] for node, query in queries_of(anew).items()
        }
        assert queries_of(refresh) == expected, event
        part_counts[event] = len(manifest_of(refresh).parts)
        last = refresh
    assert part_counts.pop("erase_a_newcomer") == 5
    assert set(part_counts.values()) == {10}
    assert last.output("collect", 0, "nodes").tails.has(held.Mark.GIANT).any()


def test_a_small_refresh_hands_on_the_score_by_which_a_large_one_is_held(tmp_path):
    log = Log(tmp_path, seed=0)
    night = log._run()
    log.append()
    small = log._run(night)
    assert facts_of(small).holdout.rows == facts_of(night).holdout.rows + 20
    for rows in log.files[:12]:
        log.random.shuffle(rows[1])
    large = log._run(small)
    assert large.spec.is_incremental and not facts_of(large).holdout.inherited
    found = concerns(Figures.of(facts_of(large)), Figures.of(facts_of(small)), CheckSettings())
    assert any("recall on held-out edges fell" in concern for concern in found)
