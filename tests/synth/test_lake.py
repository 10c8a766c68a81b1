import shutil
import uuid

import pandas as pd
import pyarrow.parquet as pq
import pytest

from graphquilt.errors import UsageError
from graphquilt.tools.synth import Recipe, edges, write_graph, write_lake, write_lake_truth

EDGES = 100_000


def at(root, night, hour=0, **recipe):
    write_lake(root, Recipe(**{"edges": EDGES, "rings": 30, "night": night, **recipe}), hour)
    return {str(path.relative_to(root / "edges")): path.stat().st_mtime_ns for path in files(root)}


def files(root):
    return sorted((root / "edges").rglob("*.parquet"))


def rows(root):
    table = pq.read_table(root / "edges", partitioning=None).to_pandas()
    table["time"] = table.time.dt.tz_localize(None)
    table = table.astype(dict.fromkeys(["src_type", "relation", "dst_type"], str))
    return table.sort_values(list(table.columns), ignore_index=True)


def truth(root, name):
    return pd.read_parquet(root / "truth" / f"{name}.parquet")


@pytest.fixture(scope="module")
def night_zero(tmp_path_factory):
    root = tmp_path_factory.mktemp("lake")
    at(root, 0)
    return root


@pytest.fixture
def lake(night_zero, tmp_path):
    return shutil.copytree(night_zero, tmp_path / "lake")


def test_it_has_thirty_days_of_events_in_the_folders_of_their_hours(night_zero):
    table = pq.read_table(night_zero / "edges").to_pandas()
    assert len(table) == pytest.approx(EDGES, rel=0.15)
    assert (table.time.dt.strftime("%Y-%m-%d") == table.date.astype(str)).all()
    assert (table.time.dt.hour == table.hour.astype(int)).all()
    assert sorted(set(table.date)) == [f"2025-12-{day:02}" for day in range(2, 32)]
    assert all(uuid.UUID(id).version == 4 and str(uuid.UUID(id)) == id for id in {*table.src, *table.dst})
    events = table[table.src_type == "shopper"].src.value_counts()
    assert events.median() <= 3 and events.max() > 1000


def test_a_night_adds_its_day_and_late_rows_and_drops_the_oldest_day(lake):
    before, after = at(lake, 0), at(lake, 1)
    assert {name.split("/")[0] for name in before.keys() - after.keys()} == {"date=2025-12-02"}
    assert all(after[name] == before[name] for name in before.keys() & after.keys())
    late = [name for name in after.keys() - before.keys() if not name.startswith("date=2026-01-01/")]
    assert late and all(name.endswith("/late.parquet") for name in late)
    assert not (lake / "edges/date=2025-12-02").exists()


def test_the_moment_alone_decides_the_files(lake, tmp_path):
    for moment in [(3, 7), (9, 0), (8, 2)]:
        at(lake, *moment)
    at(tmp_path / "direct", 8, 2)
    assert [path.read_bytes() for path in files(lake)] == [
        path.read_bytes() for path in files(tmp_path / "direct")
    ]


def test_the_rows_do_not_depend_on_how_they_are_divided(night_zero, tmp_path, monkeypatch):
    monkeypatch.setattr(edges, "EDGES_PER_CHUNK", 200)
    assert len(at(tmp_path, 0)) > len(files(night_zero))
    assert rows(tmp_path).equals(rows(night_zero))


def test_a_compaction_changes_the_files_of_a_day_and_no_row(lake):
    def of_the_day(night):
        names = [name for name in at(lake, night) if name.startswith("date=2025-12-29/")]
        return names, rows(lake).query("time.dt.day == 29").reset_index(drop=True)

    (before, old_rows), (after, new_rows) = of_the_day(4), of_the_day(5)
    assert len(before) > len(after) == 24 and not set(before) & set(after)
    assert new_rows.equals(old_rows)


def test_an_erasure_takes_all_the_rows_of_a_few_shoppers_and_no_others(lake):
    at(lake, 7)
    before = rows(lake).query("time >= '2025-12-10' and time < '2026-01-06'")
    at(lake, 8)
    erased = truth(lake, "erased").id
    assert len(erased) == 5 and erased.isin(before.src).all()
    after = rows(lake).query("time >= '2025-12-10' and time < '2026-01-06'")
    assert after.reset_index(drop=True).equals(before[~before.src.isin(erased)].reset_index(drop=True))


def test_rings_and_takeovers_arrive_in_their_hour(lake):
    before = rows(lake)
    at(lake, 0, hour=1)
    hour = rows(lake).query("time >= '2026-01-01' and relation == 'bought'")
    ring = truth(lake, "rings").query("hour >= '2026-01-01'")
    assert len(ring) == 19 and not ring.id.isin([*before.src, *before.dst]).any()
    assert (hour.src.isin(ring.id) & hour.dst.isin(ring.id)).sum() > 40

    victims = truth(lake, "takeovers").query("hour >= '2026-01-01'").id
    assert len(victims) == 20 and 2 <= before.src.value_counts()[victims].median() < 8
    assert (hour[hour.src.isin(victims)].dst.value_counts() >= 7).sum() >= 9


def test_one_day_has_five_times_the_traffic_and_popularity_shifts(lake):
    at(lake, 13)
    table = rows(lake)
    days = table.time.dt.strftime("%Y-%m-%d").value_counts()
    assert days.index[0] == "2026-01-12" and 4 < days.iloc[0] / days.median() < 6
    at(lake, 73)
    then, now = (each.query("dst_type == 'product'").dst.value_counts() for each in (table, rows(lake)))
    assert 0.3 < then.index[:100].isin(now.index[:100]).mean() < 0.75


def test_its_truth_labels_exactly_its_nodes_until_it_changes(lake):
    table = rows(lake)
    written = write_lake_truth(lake, Recipe(edges=EDGES, rings=30))
    labels, held_out = truth(lake, "labels"), truth(lake, "heldout")
    assert sorted(labels.id) == sorted({*table.src, *table.dst})
    assert written == (len(labels), len(table))
    assert len(held_out) > 500 and held_out.src.isin(labels.id).all() and held_out.dst.isin(labels.id).all()
    community = labels.set_index("id").community
    assert (community[table.src].to_numpy() == community[table.dst].to_numpy()).mean() > 0.3
    at(lake, 1)
    assert not (lake / "truth/labels.parquet").exists()


def test_it_changes_nothing_that_is_not_its_own(lake, tmp_path):
    (theirs := lake / "edges/date=2025-12-02/hour=00/mine.parquet").touch()
    at(lake, 1)
    assert theirs.exists()
    with pytest.raises(UsageError, match="change only --night and --hour"):
        at(lake, 1, seed=1)
    with pytest.raises(UsageError, match="hours 0 to 23"):
        at(lake, 1, hour=24)
    write_graph(tmp_path / "graph", Recipe(edges=1000))
    with pytest.raises(UsageError, match="already holds a graph"):
        at(tmp_path / "graph", 0)
