"""Whole runs of dated tables: the past must still be there, unless it has expired or is declared to go."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from typer.testing import CliRunner

from graphquilt import Table
from graphquilt.cli import app
from graphquilt.errors import UsageError
from graphquilt.method.recency import DAY
from graphquilt.published.format import Manifest
from support.nights import broken_join, figures, permuted, rekeyed, repeated, shuffled
from support.shapes import edge_table
from tests.runs.chain import Chain, sample_few

EDGES = np.random.default_rng(5).integers(0, 2000, (2, 30_000))
START = 1_700_000_000


@pytest.fixture
def chain(tmp_path):
    """Its logs are random, so their new rows never beat chance."""
    return Chain(tmp_path, max_recall_loss=1)


def table(rows, relation="bought", hours_late=0):
    """These rows of a log that has 100 for each day."""
    rows = np.array(rows)
    times = (rows * 864 + START + 3600 * hours_late).astype("datetime64[s]")
    return edge_table(*EDGES[:, rows] + (relation == "sells"), relation=relation, time=times)


def sells(rows, hours_late=0):
    return table(rows, "sells", hours_late)


def until(day, step=1, since=0):
    return table(range(100 * since, 100 * day, step))


@pytest.mark.parametrize("missed", [40, 39], ids=["missed", "run again"])
@pytest.mark.parametrize("last", [44, 45], ids=["corrected", "next"])
def test_rows_that_were_deleted_from_a_log_do_not_excuse_its_backfill(chain, last, missed):
    days = [(0, 44), (4, last), (4, missed)]
    assert chain.held(*([Table(until(day, since=since), keep="38d")] for since, day in days)) == [
        False,
        False,
        True,
    ]


def test_a_backfill_is_held_though_its_log_loses_far_more_rows_than_it_gains_on_every_night(chain):
    days = [(0, 60), (4, 61), (8, 62), (12, 60)]
    assert chain.held(*([Table(until(day, since=since), keep="40d")] for since, day in days)) == [
        False
    ] * 3 + [True]


@pytest.mark.parametrize("today", [44, 45])
@pytest.mark.parametrize("step", [1, 10], ids=["as large", "smaller"])
def test_todays_dated_table_does_not_excuse_a_backfill_of_another(chain, step, today):
    assert not chain.night(until(44, step), sells(range(4400)))
    assert "rows of relation 'bought' in table 1" in chain.night(until(41, step), sells(range(100 * today)))
    assert not chain.night(until(45, step), sells(range(4500)))


def web(day, step=2):
    return until(day, step)


def till(day, since=0, hours_late=0):
    return table(range(100 * since + 1, 100 * day, 2), hours_late=hours_late)


def offers(day, **declared):
    return Table(table(range(2, 100 * day, 10)), **declared)


@pytest.mark.parametrize("today", [43, 44])
@pytest.mark.parametrize("step", [2, 10], ids=["as large", "smaller"])
def test_todays_table_does_not_excuse_a_backfill_of_another_of_the_same_relation(chain, step, today):
    nights = [web(43, step), till(43)], [till(today), web(40, step)], [till(45), web(45, step)]
    assert chain.held(*nights) == [False, True, False]


def test_todays_rows_do_not_excuse_a_backfill_of_others_in_the_same_table(chain):
    nights = ([pa.concat_tables([web(one), till(other)])] for one, other in [(43, 43), (41, 44)])
    assert chain.held(*nights) == [False, True]


@pytest.mark.parametrize(
    "last",
    [
        [offers(30), till(44), web(44, 10)],
        [web(44, 10), till(20), till(44, since=20), offers(30)],
        [web(43, 10), till(44), offers(30)],
        [web(44, 10), till(44), offers(25, kind="state")],
    ],
    ids=["reordered", "one is split", "one is late", "a declared offer ends"],
)
def test_the_tables_of_a_relation_may_change_on_a_sound_night(chain, last):
    assert chain.held([web(43, 10), till(43), offers(30)], last) == [False, False]


@pytest.mark.parametrize(
    "last",
    [[till(44), offers(30)], [web(44, 10), till(44), offers(25)]],
    ids=["a feed goes", "an offer ends"],
)
def test_a_table_may_not_lose_its_newest_rows_in_silence(chain, last):
    assert not chain.night(web(43, 10), till(43), offers(30))
    assert 'kind = "state"' in chain.night(*last)


@pytest.mark.parametrize("settled_by", ["its kind", "its relation's turnover"])
@pytest.mark.parametrize(
    "before",
    [range(3300), [*range(3000), *range(3900, 3915)]],
    ids=["a table that seldom gains rows", "a sale"],
)
def test_the_end_of_an_offer_is_held_like_a_backfill_until_it_is_declared(tmp_path, before, settled_by):
    """The declaration counts at once, though the current run was made without it."""
    chain = Chain(tmp_path, max_recall_loss=1)
    assert chain.held([until(43), sells(before)], [until(44), sells(range(3000))]) == [False, True]
    if settled_by == "its kind":
        assert not chain.night(until(44), Table(sells(range(3000)), kind="state"))
    else:
        chain.limits = Chain(tmp_path, max_turnover={"sells": 1}, max_recall_loss=1).limits
        assert not chain.night(until(44), sells(range(3000)))
    assert chain.night(until(41), sells(range(3000))), "the other relation is still checked"


def test_a_table_may_lose_its_last_few_rows(chain):
    assert chain.held([until(43), sells(range(3300))], [until(44), sells(range(3295))]) == [False, False]


@pytest.mark.parametrize("beside", ["another relation", "another table"])
def test_wrong_dates_are_held_when_they_come_and_so_hold_no_later_night(chain, beside):
    def night(day, hours_late):
        late = sells(range(100 * (day - 10)), hours_late) if beside == "another relation" else None
        return [web(day), late or till(day - 5, hours_late=hours_late)]

    assert chain.held(night(42, 0), night(43, 60), night(44, 0)) == [False, True, False]


def test_wrong_dates_in_a_table_that_does_not_change_are_held_and_hold_no_later_night(chain):
    nights = ([until(day), sells(range(500), hours)] for day, hours in [(40, 0), (41, 9), (42, 0)])
    assert chain.held(*nights) == [False, True, False]


def log(rows, relation="bought", *, pairs=10**6, others=0):
    """Its edges recur after so many `pairs`. The last few rows have `others`, which no other night has."""
    rows = np.array(rows)
    ends = rows % pairs
    ends[len(ends) - others :] += 10**7
    return edge_table(ends, ends + 1, relation=relation, time=(rows * 864 + START).astype("datetime64[s]"))


@pytest.mark.parametrize("window", [30, 1000])
def test_a_backfill_of_a_log_whose_edges_recur_is_held(chain, window):
    def night(one, day):
        return [log(range(100 * max(one - window, 0), 100 * one), pairs=1000), log(range(100 * day), "sells")]

    assert chain.held(night(44, 44), night(41, 45), night(45, 45)) == [False, True, False]


@pytest.mark.parametrize(
    "archives", [(5600, 6300, 3400, 6400), (28_200, 28_900, 28_185, 29_000)], ids=["many", "a few of many"]
)
def test_rows_may_move_from_an_archive_to_the_live_table(chain, archives):
    bounds = archives[:2], archives[2:]
    nights = ([table(range(boundary)), table(range(boundary, rows))] for boundary, rows in bounds)
    assert chain.held(*nights) == [False, False]


def test_several_runs_a_day_do_not_hide_a_daily_table(chain):
    runs = [(4200, 4250), (4300, 4300), (4000, 4350)]
    assert chain.held(*([table(range(one)), sells(range(other))] for one, other in runs)) == [
        False,
        False,
        True,
    ]


@pytest.mark.parametrize(("last", "is_held"), [(41, True), (45, False)], ids=["backfill", "next"])
@pytest.mark.parametrize(
    "strays",
    [range(73_000, 76_000, 30), [2_300_000] * 30, range(2_300_000, 5_300_000, 100_000), [7_300_000] * 6000],
    ids=["for weeks", "a placeholder", "scattered", "most rows"],
)
def test_wrong_dates_do_not_hide_where_a_relation_ends(chain, strays, last, is_held):
    def night(one, day):
        return [log([*range(100 * one), *strays]), log(range(100 * day), "sells")]

    assert chain.held(night(44, 44), night(last, 45)) == [False, is_held]
    assert figures(chain.latest).census.stray_times == len(strays)


@pytest.mark.parametrize(("pairs", "ahead"), [(10**6, 20), (1000, 20), (10**6, 8)])
@pytest.mark.parametrize(("last", "is_held"), [(37, True), (63, False)], ids=["backfill", "next"])
def test_a_backfill_is_held_though_its_stray_dates_reach_last_night(tmp_path, last, is_held, pairs, ahead):
    def night(day):
        rows = np.append(np.arange(-3000, 0), 100 * np.arange(ahead, ahead + 30) + 50) + 100 * day
        return [log(rows, pairs=pairs, others=30), log(range(100 * day - 50, 100 * day), "sells")]

    chain = Chain(tmp_path, max_turnover={"sells": 1}, max_recall_loss=1)  # Its window is half a day long.
    assert chain.held(night(62), night(last)) == [False, is_held]
    assert figures(chain.latest).census.stray_times == 30


@pytest.mark.parametrize("window", [30, 1000])
@pytest.mark.parametrize(("last", "is_held"), [(37, True), (63, False)], ids=["backfill", "next"])
def test_strays_that_begin_at_once_hide_no_backfill_of_edges_that_recur(chain, last, is_held, window):
    def night(day):
        rows = [*range(100 * max(day - window, 0), 100 * day), *100 * np.arange(day, day + 30) + 50]
        return [log(rows, pairs=1000), log(rows, "sells", pairs=1000)]

    assert chain.held(night(62), night(last)) == [False, is_held]


def test_a_name_tells_tables_apart_when_they_change_places(chain):
    def night(day, **names):
        live, archive = until(day, since=day - 2), until(day - 2)
        return Table(live, name=names.get("live")), Table(archive, name=names.get("archive"))

    assert not chain.night(*night(40))
    assert not chain.night(*night(41), offers(10))
    assert "give each a name" in chain.night(offers(10), *night(42))
    names = {"live": "live", "archive": "archive"}
    assert not chain.night(*night(42, **names), offers(10, name="offers"))
    assert not chain.night(offers(10, name="offers"), *night(43, **names))
    old_copy = Table(until(30, since=28), name="live")
    assert "table 'live' now end before" in chain.night(old_copy, Table(until(44), name="archive"))


@pytest.mark.parametrize(
    ("declared", "message"),
    [({"kind": "snapshot"}, '"log" or "state"'), ({"name": ""}, "1 to 60"), ({"name": "a"}, "2 tables have")],
)
def test_a_wrong_declaration_is_refused(chain, declared, message):
    with pytest.raises(UsageError, match=message):
        chain.night(offers(10, **declared), offers(20, **declared))


def day_of_a_shop(day, rows=1500):
    """Most of its shoppers come only on that day."""
    random = np.random.default_rng(day)
    shoppers = np.where(random.random(rows) < 0.4, 0, 10**5 * (day + 1)) + random.integers(0, rows // 5, rows)
    items = shoppers % 10 * 100 + random.zipf(1.3, rows) % 100
    times = (19_700 * DAY + day * DAY + random.integers(0, DAY, rows)).astype("datetime64[s]")
    return edge_table(shoppers, items, src_type="shopper", relation="bought", dst_type="item", time=times)


def week_until(day, peak=None):
    return pa.concat_tables(
        day_of_a_shop(each, 7500 if each == peak else 1500) for each in range(day - 7, day)
    )


@pytest.mark.parametrize("days", [(7, 8, 9, 10, 11), (8, 11)], ids=["every night", "after a weekend"])
def test_a_peak_day_that_leaves_a_window_holds_nothing(chain, days):
    assert [chain.night(week_until(day, peak=1)) for day in days] == [""] * len(days)


def test_a_peak_day_may_come_and_may_leave_beside_a_longer_window(chain):
    old = pa.concat_tables(day_of_a_shop(day, 200) for day in range(30, 60))
    nights = ([week_until(day, peak=60), old] for day in (60, 61, 67, 68))
    assert chain.held(*nights) == [False] * 4


def test_a_peak_of_two_days_may_leave_in_a_run_that_is_some_hours_late(chain):
    log = pa.concat_tables(day_of_a_shop(day, 7500 if day < 2 else 1500) for day in range(9))
    for hours in (0, 35):
        since = np.datetime64(19_700, "D") + np.timedelta64(60 * hours, "m")
        assert not chain.night(Table(log, since=str(since), until=str(since + np.timedelta64(7, "D"))))


def test_a_peak_day_whose_late_rows_stay_behind_may_leave(chain):
    late = day_of_a_shop(1, 7500)[:400]
    assert chain.held([week_until(8, peak=1)], [pa.concat_tables([late, week_until(9)])]) == [False, False]


@pytest.mark.parametrize("shown_by", ["a stated window", "another relation", None])
def test_days_may_expire_during_a_holiday_on_which_no_run_is_made(chain, shown_by):
    """The shop closes after day 7. If nothing shows that time has passed, its oldest files may be missing."""

    def night(today):
        bounds = {"since": today - 7, "until": today} if shown_by == "a stated window" else {}
        bounds = {key: str(np.datetime64(19_700 + day, "D")) for key, day in bounds.items()}
        bought = Table(pa.concat_tables(map(day_of_a_shop, range(today - 7, 8))), **bounds)
        return [bought, sells(range(100 * (24 + today)))] if shown_by == "another relation" else [bought]

    assert chain.held(night(8), night(12)) == [False, shown_by is None]


@pytest.mark.parametrize("days", [range(5, 9), range(8, 9), [2, 3, 6, 7, 8]], ids=str)
def test_a_window_may_not_lose_more_days_than_have_passed(chain, days):
    assert not chain.night(week_until(8))
    assert "edges of relation 'bought' fell" in chain.night(pa.concat_tables(map(day_of_a_shop, days)))


@pytest.mark.parametrize(
    ("wreck", "concern"),
    [
        (lambda edges: edges.filter(np.arange(len(edges)) % 3 > 0), "edges of relation 'bought' fell"),
        (lambda edges: edges.filter(pc.less(edges["src"], 10**5)), "nodes of type 'shopper' fell"),
        (lambda edges: broken_join(edges, share=0.2), "a few nodes have gained"),
        (lambda edges: repeated(edges, share=0.5), "repeat each other"),
        (lambda edges: rekeyed(edges, every=50), "another id at one end"),
        (lambda edges: permuted(edges, share=0.05), "another id at one end"),
        (lambda edges: shuffled(edges, share=0.05), "another id at one end"),
    ],
    ids=["rows", "guests", "a hub", "repeats", "rekeyed", "swapped", "shuffled"],
)
def test_a_peak_day_that_leaves_excuses_no_wreck(chain, wreck, concern):
    assert not chain.night(week_until(8, peak=1))
    assert concern in chain.night(wreck(week_until(9)))


def test_a_broken_join_in_the_newest_day_alone_is_held(chain):
    assert not chain.night(week_until(8))
    tonight = pa.concat_tables([week_until(9)[:-1500], broken_join(day_of_a_shop(8), share=1)])
    assert "a few nodes have gained" in chain.night(tonight)


def test_the_verdict_does_not_depend_on_how_the_rows_are_split(tmp_path, monkeypatch):
    found = []
    for rows in (10**6, 1000):
        monkeypatch.setattr("graphquilt.inputs.splits.split_rows", lambda _, rows=rows: rows)
        sample_few(monkeypatch)
        chain = Chain(tmp_path)
        chain.night(week_until(8, peak=1))
        chain.night(shuffled(week_until(9), share=0.05))
        overlap = figures(chain.latest).census.overlaps["bought"]
        found.append((overlap.rewritten, overlap.common))
    assert found[0] == found[1]
    assert found[0][0].rows > 10


def kept_counts(chain):
    """What the latest run has left for the next."""
    return chain.blobs.read_sections([(Manifest.read(chain.blobs, chain.latest.manifest).row_sample, 1)])[0]


def test_one_person_with_all_the_newest_rows_may_be_erased_and_leaves_no_trace_in_the_sample(chain, tmp_path):
    times = np.full(300, 19_708 * DAY - 1).astype("datetime64[s]")
    labels = {"src_type": "shopper", "relation": "bought", "dst_type": "item"}
    basket = edge_table(np.full(300, -1), np.arange(300), **labels, time=times)
    assert not chain.night(pa.concat_tables([week_until(8), basket]))
    before = kept_counts(chain)
    assert not chain.night(week_until(8))
    never_there = Chain(tmp_path / "other")
    never_there.night(week_until(8))
    samples = (Manifest.read(each.blobs, each.current.manifest).row_sample for each in (chain, never_there))
    assert len({sample.digest for sample in samples}) == 1
    assert len(kept_counts(chain)) < len(before)


def test_the_sample_does_not_grow_with_the_graph(chain, monkeypatch):
    monkeypatch.setattr("graphquilt.inputs.splits.split_rows", lambda _: 5000)
    chain.night(day_of_a_shop(0, 150_000))
    assert len(kept_counts(chain)) < 400_000


def test_without_the_last_runs_sample_a_table_that_ends_sooner_is_still_held(chain):
    chain.night(web(43), till(43))
    lost = Manifest.read(chain.blobs, chain.current.manifest).row_sample.digest
    assert "older than before, by 3 days" in chain.night(web(40), till(44), lost=(lost,))
    assert not chain.night(web(44), till(44), lost=(lost,))


def test_a_log_that_dwindles_is_never_taken_for_an_older_night(nights, chain):
    """Its last rows are not believed, and exactly where they begin differs from night to night."""
    random = np.random.default_rng(0)
    seconds = START + random.exponential(3 * DAY, 100_000).astype(np.int64)
    edges = random.integers(1000, size=(2, len(seconds)))
    ends = []
    for day in range(19, 27):
        known = seconds < START + day * DAY
        assert not chain.night(edge_table(*edges[:, known], time=seconds[known].astype("datetime64[s]")))
        census = figures(chain.latest).census
        assert nights.complete(nights.submit(f"n{day}"), census) == "published"
        ends.append(census.end)
    assert np.diff(ends).min() < -3600


def test_a_few_rows_that_are_repeated_very_often_are_seen_though_none_is_sampled(chain, monkeypatch):
    sample_few(monkeypatch)
    assert not chain.night(week_until(8))
    tonight = week_until(9)
    flooded = pa.concat_tables([tonight, tonight.take(np.arange(8000) % 20 * 500)])
    assert "repeat each other" in chain.night(flooded)


def test_nodes_may_move_far_when_a_peak_day_leaves_a_short_window(chain):
    """On that day people bought other things than they do on the rest."""
    peak = permuted(day_of_a_shop(1, 9000))
    nights = [[peak, day_of_a_shop(2), day_of_a_shop(3)], map(day_of_a_shop, (2, 3, 4))]
    assert chain.held(*([pa.concat_tables(days)] for days in nights)) == [False, False]
    moved = figures(chain.latest).moved["item"]
    assert moved.far > moved.sampled / 8


def test_declarations_are_read_from_files_and_a_misspelt_relation_is_refused(tmp_path):
    def night(run_id, rows, kind="log", turnover="sells"):
        pq.write_table(sells(rows), tmp_path / "sells.parquet")
        (tmp_path / "graph.toml").write_text(f'[[table]]\nsource = "sells.parquet"\nkind = "{kind}"')
        (tmp_path / "home/graphquilt.toml").write_text(f"checks.max_turnover.{turnover} = 0.15")
        words = [
            "run",
            f"{tmp_path}/graph.toml",
            f"--run-id={run_id}",
            f"--home={tmp_path}/home",
            "--workers=1",
        ]
        return CliRunner().invoke(app, words)

    (tmp_path / "home").mkdir()
    assert night("mon", range(3000)).exit_code == 0
    assert night("tue", [*range(2950), 3001]).exit_code == 3
    assert "use a new run ID" in str(night("tue", [*range(2950), 3001], kind="state").exception)
    misspelt = night("wed", [*range(2950), 3001], turnover="sell")
    assert "max_turnover names 'sell'" in f"{misspelt.output} {misspelt.exception}"
    assert night("thu", [*range(2950), 3001], kind="state").exit_code == 0
