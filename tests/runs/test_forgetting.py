"""Within `forget_days` of an erasure a night trains from nothing, and that leaves no trace."""

import datetime
import json
import time
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import graphquilt
from graphquilt.driver.recorder import End
from graphquilt.errors import GraphquiltError, HeldError, UsageError
from graphquilt.runs.dates import DAY, parse_date
from support.shapes import communities, edge_table, node_table, write_graph
from tests.earlier_homes import command
from tests.pipeline import test_erasure as scene
from tests.runs.nights import FULL, HALF, on

FIRST = datetime.date(2026, 1, 1)
NODES = 600
EDGES = communities(NODES)
DAYS = np.arange(EDGES.shape[1]) % 12


def day(number):
    return str(FIRST + datetime.timedelta(number))


class Shop:
    def __init__(self, folder, settings=""):
        self.home = folder / "home"
        self.home.mkdir()
        (self.home / "graphquilt.toml").write_text(settings)

    def night(self, number, *tables, **options):
        """Returns whether it forgot, and the day on which that is next due."""
        date = None if number is None else day(number)
        with graphquilt.embed(
            list(tables), self.home, date=date, workers=1, progress=False, **options
        ) as run:
            status = self.status("--run", run.id)
            assert status["forgot"] == run.forgot
        due = status["forget_due"] and (datetime.date.fromisoformat(status["forget_due"]) - FIRST).days
        return run.forgot, due

    def status(self, *words):
        return json.loads(command(self.home, "status", "--json", *words))

    def vectors(self, count=NODES):
        with graphquilt.open(self.home) as run:
            return run.vectors("node", np.arange(count))


WHOLE, ERASED = edge_table(*EDGES), edge_table(*EDGES[:, 1:])
ORDINARY, FORGOT = (False, None), (True, None)


def log(first, last, without=()):
    """The rows of those days, at all hours."""
    times = np.datetime64(FIRST, "s") + DAY * DAYS + np.arange(len(DAYS)) * 7919 % DAY
    kept = np.setdiff1d(np.flatnonzero((first <= DAYS) & (last >= DAYS)), without)
    return edge_table(*EDGES[:, kept], time=times[kept])


LENIENT = "[run]\npartitions = 4\n[checks]\nmax_shrink = 1\nmax_drift = 2\nmax_hub_gain = 2"
"""The erasures below take nearly all of a relation. The night that is due passes the usual checks."""


def after_the_night_that_is_due(folder, kept, secret, incremental=False):
    """The vectors from before the erasure, and from then."""

    def tables(*bought):
        known = (
            edge_table(*np.hstack([communities(scene.NODES), *kept])),
            graphquilt.Table(node_table(scene.PEOPLE), id="id"),
        )
        return *known, edge_table(*np.hstack([*bought, [[0], [1]]]), relation="bought")

    shop, count = (
        Shop(folder, LENIENT),
        scene.NODES + scene.COUNT,
    )
    shop.night(0, *tables(scene.purchases(secret, 0)))
    before = shop.vectors(count)
    assert shop.night(1, *tables(), incremental=incremental) == (False, 31)
    (shop.home / "graphquilt.toml").write_text(LENIENT.partition("[checks]")[0])
    assert shop.night(31, *tables()) == FORGOT
    return before, shop.vectors(count)


def test_the_night_that_is_due_leaves_no_more_of_erased_purchases_than_a_fresh_run(tmp_path):
    _, vectors = after_the_night_that_is_due(tmp_path, [scene.purchases(30, 1)], secret=15)
    means = vectors[: scene.NODES].reshape(scene.COMMUNITIES, 100, -1).mean(axis=1)
    leanings = (vectors[scene.PEOPLE] - means[(scene.SECRETS + 1) % scene.COMMUNITIES]) @ means.T
    secret = leanings[np.arange(scene.COUNT), scene.SECRETS] - np.median(leanings, axis=1)
    assert secret.mean() / secret.std() * np.sqrt(scene.COUNT) < 3


PAGES = np.stack([scene.SESSIONS_OF_A_DEVICE[1], scene.SESSIONS_OF_A_DEVICE[1] + 40 * scene.COUNT])


@pytest.mark.parametrize("incremental", [True, False])
@pytest.mark.parametrize(
    "kept",
    [[scene.ADDRESSES, scene.SESSIONS_OF_A_DEVICE, PAGES], [scene.SESSIONS, scene.DEVICES_OF_SESSIONS]],
    ids=["deep", "divided"],
)
def test_no_private_group_hands_the_old_vector_back_to_the_night_that_is_due(tmp_path, kept, incremental):
    before, after = after_the_night_that_is_due(tmp_path, kept, secret=2, incremental=incremental)
    assert scene.leaning_of(after, kept) < 0.1 * scene.leaning_of(before, kept)


def test_a_night_that_forgets_is_a_fresh_run_in_the_same_space_and_says_so(tmp_path):
    shop = Shop(tmp_path, "[checks]\nmax_drift = 0.001")
    shop.night(0, WHOLE)
    before = shop.vectors()
    said = command(
        shop.home, "run", write_graph(tmp_path / "graph", ERASED), "--date", day(1), "--forget", "--seed", 1
    )
    after = shop.vectors()
    for output in said, command(shop.home, "status"):
        assert "forgot: it was trained from nothing" in output
    assert "graphquilt_current_run_forgot 1.0" in command(shop.home, "metrics")
    assert [each["forgot"] for each in json.loads(command(shop.home, "runs", "--json"))["runs"]] == [
        False,
        True,
    ]
    for _ in range(2):
        command(shop.home, "export", tmp_path / "vectors")
    assert json.loads((tmp_path / "vectors/_EXPORT").read_text())["forgot"]
    assert [each["forgot"] for each in json.loads(command(shop.home, "outputs", "--json"))["outputs"]] == [
        True
    ]
    assert 0.001 < shop.status()["drift"] < 0.4
    assert (before * after).sum(axis=1).mean() > 0.6
    shop.night(2, ERASED, fresh=True, seed=1)
    fresh = shop.vectors()
    assert np.abs(after @ after.T - fresh @ fresh.T).max() < 0.02


def test_the_other_checks_hold_a_night_that_forgets(tmp_path):
    shop = Shop(tmp_path)
    shop.night(0, WHOLE)
    other = np.random.default_rng(0).permutation(NODES)[EDGES]
    for reason, edges in {"fell by": EDGES[:, ::2], "drifted": other, "strings": EDGES.astype(str)}.items():
        with pytest.raises(HeldError, match=reason):
            shop.night(1, edge_table(*edges), forget=True)


def test_a_row_that_is_lost_among_gains_is_forgotten_on_the_date_that_status_gives(tmp_path):
    shop = Shop(tmp_path)
    gains = np.stack([EDGES[:, 0].repeat(3), np.arange(200, 206)])
    assert shop.night(0, WHOLE) == ORDINARY
    assert shop.night(1, WHOLE, edge_table([7], [8])) == ORDINARY
    graph = ERASED, edge_table([7], [8]), edge_table(*gains)
    assert shop.night(2, *graph) == (False, 32)
    assert f"the first night from {day(32)} on will forget" in command(shop.home, "status")
    assert shop.night(31, *graph) == (False, 32)
    assert shop.night(32, *graph) == FORGOT
    assert shop.night(70, *graph) == ORDINARY


@pytest.mark.parametrize("window", [None, "156h"])
def test_a_rolling_window_makes_nothing_due_and_hides_no_erasure(tmp_path, window):
    """Without a window the runs have no dates either, so their newest edges count the days."""
    shop = Shop(tmp_path, "[run]\nforget_days = 1")

    def night(last, without=()):
        rows = log(0 if window else last - 6, last, without)
        return shop.night(last if window else None, rows, window=window)

    assert [night(last) for last in (6, 9)] == [ORDINARY] * 2
    erased = np.flatnonzero(DAYS == 5)[:1]
    assert [night(last, erased) for last in (10, 11)] == [(False, 11), FORGOT]


@pytest.mark.parametrize(
    ("keep", "window", "days_before"), [("forever", None, 0), (None, "90d", 0), (None, None, 20)]
)
def test_the_oldest_rows_do_not_pass_for_expired_before_their_time(tmp_path, keep, window, days_before):
    def night(last, oldest):
        times = np.datetime64(FIRST, "s") - np.array([days_before * DAY + 3600, days_before * DAY // 2 + 1])
        rows = pa.concat_tables([log(0, last), edge_table([1, 2], [3, 4], time=times)[:oldest]])
        return shop.night(last, graphquilt.Table(rows, keep=keep), window=window)

    shop = Shop(tmp_path)
    assert [night(9, 2), night(10, 0)] == [ORDINARY, (False, 40)]


def test_a_day_that_leaves_one_table_hides_no_erasure_in_another(tmp_path):
    """Both have the same relation, and neither has a name. The short one is cut at noon."""

    def night(last, without=()):
        short = log(0, last, np.arange(0, len(DAYS), 2))
        short = short.filter(short["time"].to_numpy() >= np.datetime64(f"{day(last - 6)}T12"))
        return shop.night(last, short, log(0, last, [*range(1, len(DAYS), 2), *without]))

    shop = Shop(tmp_path)
    assert [night(last) for last in (5, 6, 7, 9)] == [ORDINARY] * 4
    in_the_morning = (DAYS == 4) & (np.arange(len(DAYS)) * 7919 % DAY < 9 * 3600)
    assert night(10, np.flatnonzero(in_the_morning)[:1]) == (False, 40)


def test_a_person_who_is_wholly_erased_is_noticed_though_a_busy_neighbour_gains_others(tmp_path):
    def night(number, people):
        """The first hundred are fans since the first day, which leaves the window."""
        times = np.datetime64(FIRST, "s") + 8 * DAY * (people >= 100)
        fans = edge_table(NODES + people, np.zeros_like(people), time=times, relation="likes")
        return shop.night(number, log(0, number), fans, window="9d")

    shop, people = Shop(tmp_path), np.arange(1600)
    assert [night(8, people[:1500]), night(9, people[:1550])] == [ORDINARY] * 2
    assert night(10, np.delete(people, 700)) == (False, 40)


@pytest.mark.parametrize(
    ("is_dated", "before", "after"), [(True, 1100, 1110), (False, 10_000, 14_000)], ids=["dated", "undated"]
)
def test_an_erasure_between_busy_nodes_is_noticed_though_both_gain(tmp_path, is_dated, before, after):
    def night(number, fans, *more):
        """Nodes 0 and 1 each have so many fans."""
        people = np.arange(2 * fans)
        ends = np.hstack([np.stack([NODES + people, people % 2]), *more])
        times = {"time": np.full(ends.shape[1], np.datetime64(day(5), "s"))} if is_dated else {}
        return shop.night(number, log(0, number), edge_table(*ends, relation="likes", **times))

    shop = Shop(tmp_path)
    assert night(8, before, [[0], [1]]) == ORDINARY
    assert night(9, after) == (False, 39)


def test_a_row_is_missed_from_a_file_that_earlier_nights_did_not_read_again(tmp_path):
    """The first file is written again with a late row, and at last without an old one."""

    def night(last, without=None):
        pq.write_table(log(last, last), lake / f"{last}.parquet")
        if without is not None:
            pq.write_table(log(0, 6, without), lake / "0.parquet")
        return shop.night(last, lake)

    shop, lake = Shop(tmp_path), tmp_path / "lake"
    lake.mkdir()
    late, erased = np.flatnonzero(DAYS == 3)[:2]
    assert [night(7, [late]), night(8), night(9, []), night(10)] == [ORDINARY] * 4
    assert night(11, [erased]) == (False, 41)


@pytest.mark.parametrize("erased", [0, 1])
def test_a_night_with_more_or_fewer_shards_compares_its_rows_all_the_same(tmp_path, erased):
    shop = Shop(tmp_path)
    assert shop.night(0, WHOLE) == ORDINARY
    assert shop.night(1, WHOLE, task_memory_gib=0.0003) == ORDINARY
    assert shop.night(2, ERASED if erased else WHOLE) == (False, 32 if erased else None)


LOST = FULL.model_copy(update={"has_lost_rows": True})


def scripted(nights, run_id, number, census=FULL, **request):
    """The same as `Shop.night`, with no pipeline. The days count from 1970."""
    nights.complete(nights.submit(run_id, date=None if number is None else on(number), **request), census)
    status = json.loads(nights.command("status", "--json", "--run", run_id).output)
    return status["forgot"], status["forget_due"] and parse_date(status["forget_due"]).first // DAY


def test_the_debt_outlasts_refreshes_backfills_holds_failures_and_rollbacks(nights):
    scripted(nights, "first", 0)
    assert scripted(nights, "erasing", 2, LOST, incremental=True) == (False, 32)
    assert scripted(nights, "backfill", 1, backfill=True) == ORDINARY
    assert scripted(nights, "refresh", 31, incremental=True) == (False, 32)
    assert scripted(nights, "held", 32, HALF) == FORGOT
    failing = nights.submit("failed", date=on(33))
    nights.writer(failing).conclude(End("failed", "no room"))
    assert scripted(nights, "rejected", 34) == FORGOT
    assert nights.roll_back() == "refresh"
    assert scripted(nights, "later", 50) == FORGOT
    assert nights.submit("failed", date=on(33)).spec.forgets


def test_the_days_count_from_a_night_that_was_not_published(tmp_path):
    shop = Shop(tmp_path, "[run]\nforget_days = 5")
    shop.night(0, WHOLE)
    with pytest.raises(GraphquiltError, match="deadline"):
        shop.night(1, ERASED, deadline="0.001s")
    assert shop.night(2, ERASED, promote=False) == (False, 6)
    assert shop.night(6, WHOLE, promote=False) == ORDINARY
    assert shop.night(6, ERASED) == FORGOT


def test_never_keeps_the_debt_for_when_that_is_changed(nights):
    scripted(nights, "first", 0)
    for number, census in (1, LOST), (99, FULL):
        assert scripted(nights, f"n{number}", number, census, overrides={"forget_days": "never"}) == ORDINARY
    assert scripted(nights, "last", 100, overrides={"forget_days": 100}) == (False, 101)


def later_by(days):
    return mock.patch("graphquilt.runs.records.time", wraps=time, time=lambda: time.time() + days * DAY)


def test_with_neither_dates_nor_times_the_days_pass_by_the_clock(nights):
    scripted(nights, "first", None)
    assert scripted(nights, "erasing", None, LOST)[1]
    for days, forgets in (28, False), (30, True):
        with later_by(days):
            assert scripted(nights, f"n{days}", None)[0] == forgets


def test_a_log_that_stands_still_does_not_stop_the_days(tmp_path):
    shop = Shop(tmp_path)
    shop.night(None, log(0, 6))
    assert shop.night(None, log(0, 6, without=[3])) == (False, 36)
    with later_by(30):
        assert shop.night(None, log(0, 6, without=[3])) == FORGOT


def test_mistaken_options_are_refused(nights, tmp_path):
    for options in {"fresh": True}, {"incremental": True}, {"forget_days": False}, {"forget_days": "30d"}:
        with pytest.raises(UsageError, match="forget"):
            graphquilt.embed(WHOLE, tmp_path / "other", forget=True, **options)
    assert scripted(nights, "first", 0, forget=True) == ORDINARY
    scripted(nights, "plain", 1)
    with pytest.raises(UsageError, match="does not forget"):
        nights.submit("plain", forget=True)
