"""One dated table beside today's others: a table of scenes, each in many kinds of home and of log.

They are judged by their rows alone, with no counts of nodes and no training, so that hundreds take a minute.
"""

import tempfile
from dataclasses import dataclass, replace
from functools import partial
from itertools import pairwise
from unittest.mock import patch

import numpy as np
import pytest

from graphquilt import Table
from graphquilt.dataflow.tasks import RunSpec
from graphquilt.inputs.snapshot import take_snapshot
from graphquilt.method.recency import DAY
from graphquilt.pipeline.facts import Census
from graphquilt.pipeline.index import dated
from graphquilt.pipeline.index.labels import list_labels
from graphquilt.runs.checks import Figures, concerns
from graphquilt.settings import CheckSettings, InputSettings, RunSettings
from graphquilt.storage.blobs.folder import FolderBlobs
from support.inprocess import Run
from support.shapes import edge_table

DAY_0 = 19_600 * DAY
YEAR_2099 = 47_000 * DAY
TODAY = 90
VARIATIONS = 20


@dataclass
class Feed:
    """Some rows: an edge, and a time, for each."""

    edges: np.ndarray
    times: np.ndarray

    def between(self, since, until):
        return self.where((self.times >= DAY_0 + since * DAY) & (self.times < DAY_0 + until * DAY))

    def where(self, wanted):
        return Feed(self.edges[wanted], self.times[wanted])

    def later(self, days):
        return Feed(self.edges, self.times + round(days * DAY))

    def table(self, relation):
        times = self.times.astype("datetime64[s]")
        return edge_table(self.edges, self.edges, dst_type="item", relation=relation, time=times)

    def __add__(self, other):
        return Feed(np.append(self.edges, other.edges), np.append(self.times, other.times))


def labels_that_end(end, *inputs):
    listed = list_labels.function(*inputs)
    period = listed.labels.period.model_copy(update={"end": end})
    return replace(listed, labels=listed.labels.model_copy(update={"period": period}))


class Shop:
    """Draws a home's timetable, and what its logs are like."""

    def __init__(self, seed):
        self.random = np.random.default_rng(seed)
        self.runs_a_day = self.pick(1, 1, 2, 3, 12)
        self.runs = self.pick(1, 2, 3, 5, 12)
        self.refreshes = self.pick(False, True)
        self.splits = self.pick(1, 3)
        self.window = self.pick(30, 60, 1000)
        self.recurring = self.pick(0, 0.98, 1)
        self.is_dated_by_the_day = self.pick(False, True)
        self.placeholder, self.placeholders = self.pick(
            (0, 0), (0, 0), (0, 1), (0, 9000), (YEAR_2099, 12), (YEAR_2099, 9000)
        )
        self.clicks = self.rows(2000, 70, 100)
        self.believed = iter(())
        """Until when each run believes dates. By default only the placeholders are strays."""
        self.declared = {}
        """By the place of a table."""

    def pick(self, *choices):
        return choices[self.random.integers(len(choices))]

    def rows(self, count, since, until):
        times = self.random.integers(DAY_0 + since * DAY, DAY_0 + until * DAY, count)
        return Feed(self.random.integers(0, 1 << 60, count), times)

    def log(self):
        log = self.rows(8000, 0, 100)
        recurs = self.random.random(8000) < self.recurring
        log.edges[recurs] = self.random.choice(log.edges[:300], recurs.sum())
        if self.is_dated_by_the_day:
            log.times -= log.times % DAY
        return log

    def until(self, log, day):
        """What a table has that is loaded once a day."""
        return log.between(int(day) - self.window, int(day))

    def compared(self, now, tables, blobs, last=None):
        """A run as far as "compare_days". Only a part of a log's rows is sampled, as in a large one."""
        undated = Feed(np.arange(self.placeholders) % 100, np.full(self.placeholders, self.placeholder))
        named = [("clicked", self.clicks.between(0, now)), ("bought", tables[0] + undated)]
        named += [("bought", table) for table in tables[1:]]
        graph = [
            Table(feed.table(relation), **self.declared.get(place - 1, {}))
            for place, (relation, feed) in enumerate(named)
            if len(feed.times)
        ]
        believed = next(self.believed, YEAR_2099)
        end = max(int(feed.times[feed.times < believed].max(initial=0)) for _, feed in named)
        with (
            patch("graphquilt.inputs.splits.split_rows", lambda rows: rows // self.splits + 1),
            patch("graphquilt.checks.counts._MOST_OF_A_DAY", 256),
            patch.object(
                dated, "_last_blob", lambda _: last and last.results["compare_days"][0].blobs["counts"]
            ),
            patch.object(
                dated, "last_run", lambda _: last.output("list_labels", 0, "labels")
            ),  # For its reach.
        ):
            snapshot = take_snapshot(graph, blobs, "input", InputSettings())
            done = Run(RunSpec(snapshot=snapshot, settings=RunSettings()), blobs)
            for step in ("parse", "list_labels", "merge_days", "compare_days"):
                work = partial(labels_that_end, end) if step == "list_labels" else None
                done.results[step] = [done.perform(step, at, work) for at in range(done.steps[step].tasks)]
        return done

    def holds(self, usual, tonight):
        """Whether tonight's tables are held, after a run that had the `usual` ones for its time."""
        last = TODAY + 0.99 - self.random.random() / self.runs_a_day * 0.9
        with tempfile.TemporaryDirectory() as folder:
            blobs = FolderBlobs(folder)
            before = self.compared(last, usual(last), blobs)
            done = self.compared(last + 1 / self.runs_a_day, tonight, blobs, before)
            overlaps = done.output("compare_days", 0, "findings").overlaps
        counts = Census(nodes={}, edges={"clicked": 1, "bought": 1})
        ours = counts.model_copy(update={"overlaps": overlaps})
        return bool(concerns(Figures(1, ours), Figures(1, counts), CheckSettings()))


def a_daily_table_is_backfilled(shop):
    log = shop.log()
    return shop.holds(lambda now: [shop.until(log, now)], [shop.until(log, TODAY - shop.pick(1, 3, 20))])


def a_table_of_weekdays_is_backfilled(shop):
    log = shop.log()
    log = log.where((log.times // DAY + shop.pick(*range(7))) % 7 < 5)
    return shop.holds(lambda now: [shop.until(log, now)], [shop.until(log, TODAY - shop.pick(3, 7))])


def a_weekly_table_is_backfilled(shop):
    log = shop.log()
    weekday = shop.pick(*range(7))
    if shop.is_dated_by_the_day:
        log.times -= (log.times - DAY_0 - weekday * DAY) % (7 * DAY)

    def tables(now):
        return [log.between(0, now - (now - weekday) % 7)]

    return shop.holds(tables, tables(TODAY - 7))


def quiet_days_are_missing(shop):
    log = shop.log()
    log = log.where((log.times < DAY_0 + (TODAY - 2) * DAY) | (np.arange(8000) % 6 == 0))
    return shop.holds(lambda now: [shop.until(log, now)], [shop.until(log, TODAY - 2)])


def a_feed_that_comes_late_is_backfilled(shop):
    log = shop.log()
    late = shop.pick(2, 5, 20)
    return shop.holds(lambda now: [shop.until(log, now - late)], [shop.until(log, TODAY - late - 3)])


def one_of_two_tables_is_backfilled(shop):
    web, till = shop.log(), shop.log()
    tonight = [shop.until(web, TODAY - 3), shop.until(till, TODAY + 1)]
    return shop.holds(lambda now: [shop.until(web, now), shop.until(till, now)], tonight)


def one_is_backfilled_while_another_catches_up(shop):
    web, till = shop.log(), shop.log()
    tonight = [shop.until(web, TODAY - 3), shop.until(till, TODAY + 1)]
    return shop.holds(lambda now: [shop.until(web, now), shop.until(till, now - 4)], tonight)


def one_is_backfilled_while_another_is_added(shop):
    web, till, phone = shop.log(), shop.log(), shop.log()
    tonight = [shop.until(web, TODAY - 3), shop.until(till, TODAY + 1), shop.until(phone, TODAY + 1)]
    return shop.holds(lambda now: [shop.until(web, now), shop.until(till, now)], tonight)


def one_is_backfilled_while_another_goes(shop):
    web, till, old = shop.log(), shop.log(), shop.rows(300, 0, 10)
    tonight = [shop.until(web, TODAY - 3), shop.until(till, TODAY + 1)]
    return shop.holds(lambda now: [shop.until(web, now), shop.until(till, now), old], tonight)


def the_live_table_is_backfilled_beside_todays_archive(shop):
    log = shop.log()
    day = TODAY - shop.pick(1, 3)
    tonight = [log.between(0, TODAY - 6), log.between(day - 7, day)]
    return shop.holds(
        lambda now: [log.between(0, int(now) - 7), log.between(int(now) - 7, int(now))], tonight
    )


def one_of_two_tables_with_the_same_edges_is_backfilled(shop):
    web = shop.log()
    till = Feed(web.edges, shop.log().times + 1)
    tonight = [shop.until(till, TODAY + 1), shop.until(web, TODAY - 3)]
    return shop.holds(lambda now: [shop.until(till, now), shop.until(web, now)], tonight)


def the_live_table_is_older_than_its_window(shop):
    web, app = shop.log(), shop.log()
    window = shop.pick(1, 3, 7)
    others = shop.pick([], [shop.rows(300, 0, 10)])

    def tables(today, live):
        return [
            web.between(0, today - window),
            web.between(live - window, live),
            shop.until(app, today),
            *others,
        ]

    tonight = tables(TODAY + shop.pick(0, 1), TODAY - shop.pick(7, 20))
    return shop.holds(lambda now: tables(int(now), int(now)), tonight)


def a_short_window_whose_edges_recur_is_backfilled(shop):
    visits = shop.rows(40_000, 70, 100)
    visits.edges[:] = shop.random.choice(visits.edges[: shop.pick(700, 1800, 4000)], 40_000)
    others = shop.pick([], [shop.log()])

    def tables(now, until):
        return [visits.between(until - 2, until), *(shop.until(log, now) for log in others)]

    return shop.holds(lambda now: tables(now, now), tables(TODAY + 1, TODAY - shop.pick(1, 3, 10)))


def the_day_after_a_holiday_is_missing(shop):
    shop.runs, shop.runs_a_day = 12, shop.pick(12, 24)
    log = shop.rows(8000, 0, 100)
    log = log.between(0, TODAY - 7) + log.between(TODAY, 100)
    return shop.holds(lambda now: [log.between(0, now)], [log.between(0, TODAY - 7)])


def a_feed_with_a_table_for_each_day_is_backfilled(shop):
    shop.runs, shop.runs_a_day = shop.pick(4, 5), 1
    web, app = shop.log(), shop.log()

    def tables(today, until):
        return [shop.until(app, today), *(web.between(day, day + 1) for day in range(until - 5, until))]

    return shop.holds(lambda now: tables(int(now), int(now)), tables(TODAY + 1, TODAY - shop.pick(2, 9)))


def the_live_table_is_older_than_its_archive(shop, age=20):
    shop.runs, shop.runs_a_day = shop.pick(3, 5), 1
    web, app = shop.log(), shop.log()

    def tables(today, live):
        return [shop.until(app, today), web.between(today - 14, today - 1), web.between(live - 1, live)]

    return shop.holds(lambda now: tables(int(now), int(now)), tables(TODAY + 1, TODAY - age))


def a_feed_with_a_table_for_each_day_is_backfilled_and_has_one_fewer(shop):
    shop.runs, shop.runs_a_day = shop.pick(4, 5), 1
    web, app = shop.log(), shop.log()

    def tables(today, days):
        return [shop.until(app, today), *(web.between(day, day + 1) for day in days)]

    tonight = tables(TODAY + 1, shop.random.choice(range(TODAY - 14, TODAY - 9), 4, replace=False))
    return shop.holds(lambda now: tables(int(now), range(int(now) - 5, int(now))), tonight)


def a_feed_with_a_table_for_each_week_is_backfilled(shop, weeks=(-1, -3, -6)):
    shop.runs, shop.runs_a_day = shop.pick(4, 5, 12), 1
    web, app = shop.log(), shop.log()
    weekday = shop.pick(*range(7))

    def tables(today, until):
        ends = [until - (until - weekday) % 7 - 7 * week for week in range(4)]
        return [shop.until(app, today), *(web.between(end - 7, end) for end in ends)]

    tonight = tables(TODAY + 1, TODAY + 7 * shop.pick(*weeks))
    return shop.holds(lambda now: tables(int(now), int(now)), tonight)


def a_feed_with_a_table_for_each_week_goes_on(shop):
    return a_feed_with_a_table_for_each_week_is_backfilled(shop, weeks=(0, 1))


def the_live_table_is_of_the_day_that_has_just_left_its_archive(shop):
    return the_live_table_is_older_than_its_archive(shop, age=13)


def the_only_table_is_backfilled_while_another_is_added(shop, recurring=0):
    shop.recurring = recurring
    web, till = shop.log(), shop.log()
    tonight = [shop.until(web, TODAY - 6), shop.until(till, TODAY + 1)]
    return shop.holds(lambda now: [shop.until(web, now)], tonight)


def the_only_table_whose_edges_recur_is_backfilled_while_another_is_added(shop):
    return the_only_table_is_backfilled_while_another_is_added(shop, recurring=shop.pick(0.98, 1))


def the_only_table_is_old_by_most_of_its_window_while_another_is_added(shop):
    shop.window = 30
    web, till = shop.log(), shop.log()
    tonight = [shop.until(web, TODAY - shop.pick(12, 25)), till.between(shop.pick(0, TODAY - 3), TODAY + 1)]
    return shop.holds(lambda now: [shop.until(web, now)], tonight)


def the_only_table_is_split_while_a_larger_one_is_added(shop):
    log = shop.log()
    day = TODAY - shop.pick(1, 3, 7)
    archive = shop.until(log, TODAY + 1).between(0, day)
    tonight = [archive, log.between(day, TODAY + 1), shop.rows(shop.pick(8000, 40_000), 0, TODAY + 1)]
    return shop.holds(lambda now: [shop.until(log, now)], tonight)


def the_only_table_is_split_by_feed_and_one_has_ended(shop):
    web, till = shop.log(), shop.log().between(0, TODAY - shop.pick(3, 20))
    tonight = [shop.until(web, TODAY + 1), shop.until(till, TODAY + 1)]
    return shop.holds(lambda now: [shop.until(web + till, now)], tonight)


def the_only_table_is_split(shop):
    log = shop.log()
    day = TODAY - shop.pick(0, 1, 7)
    tonight = [shop.until(log, TODAY + 1).between(0, day), log.between(day, TODAY + 1)]
    return shop.holds(lambda now: [shop.until(log, now)], tonight)


def another_is_added_to_the_only_table(shop):
    web, till = shop.log(), shop.log()
    window = shop.pick(1, 3, 30)
    tonight = [web.between(TODAY + 1 - window, TODAY + 1), shop.until(till, TODAY + shop.pick(1, -20))]
    return shop.holds(lambda now: [web.between(now - window, now)], tonight)


def a_feed_with_a_table_for_each_day_goes_on(shop):
    web, app = shop.log(), shop.log()

    def tables(today):
        return [shop.until(app, today), *(web.between(day, day + 1) for day in range(today - 5, today))]

    return shop.holds(lambda now: tables(int(now)), tables(TODAY + shop.pick(0, 1, 3)))


def the_logs_go_on(shop):
    web, till = shop.log(), shop.log()
    tonight = [shop.until(web, TODAY + shop.pick(0, 1)), shop.until(till, TODAY + shop.pick(-4, 1))]
    return shop.holds(lambda now: [shop.until(web, now), shop.until(till, now - 4)], tonight)


def a_sale_ends(shop):
    standing = shop.log().between(0, shop.pick(10, 60, 75))
    day = TODAY - shop.pick(1, 3, 5)
    sale = shop.rows(shop.pick(15, 200), day, day + 0.2)
    return shop.holds(lambda now: [standing + sale.between(0, now)], [standing])


def a_sale_ends_in_a_table_that_gains_a_row_now_and_then(shop):
    shop.runs, shop.runs_a_day, shop.refreshes = 12, 1, False
    days = [*shop.random.choice(TODAY - 8, 11), TODAY - 3]
    standing = sum((shop.rows(shop.pick(1, 50), day, day + 1) for day in days), shop.rows(500, 0, 1))
    sale = shop.rows(15, TODAY - 0.5, TODAY)
    return shop.holds(lambda now: [(standing + sale).between(0, int(now))], [standing])


def a_sale_ends_beside_a_feed_that_comes_late(shop):
    shop.runs, shop.runs_a_day, shop.refreshes = shop.pick(5, 12), 1, False
    web, partner = shop.log(), shop.log()
    standing, sale = shop.rows(shop.pick(20, 900), 0, 20), shop.rows(60, TODAY - 1, TODAY - 0.5)

    def tables(today, offers):
        return [shop.until(web, today), shop.until(partner, today - 3), offers.between(0, today)]

    return shop.holds(lambda now: tables(int(now), standing + sale), tables(TODAY + 1, standing))


def the_tables_of_some_days_are_joined_or_dropped(shop):
    web, app = shop.log(), shop.log()
    others = shop.pick([], [shop.rows(300, 0, 10)])
    shop.declared = {place: {"feed": "web", "keep": "1d"} for place in range(1, 6)}

    def tables(today, bounds):
        days = [web.between(today - since, today - until) for since, until in pairwise(bounds)]
        return [shop.until(app, today), *days, *others]

    tonight = tables(
        TODAY + shop.pick(0, 1, 3), shop.pick([5, 1, 0], [5, 4, 0], [5, 0], [2, 1, 0], [30, 5, 0])
    )
    return shop.holds(lambda now: tables(int(now), [5, 4, 3, 2, 1, 0]), tonight)


def the_live_table_takes_most_of_a_short_archive(shop):
    log = shop.log()

    def tables(today, live):
        return [log.between(today - 14, today - live), log.between(today - live, today)]

    return shop.holds(lambda now: tables(int(now), 3), tables(TODAY + 1, shop.pick(7, 12)))


def the_live_table_takes_rows_from_the_archive(shop):
    log = shop.log()

    def tables(now, live):
        return [log.between(0, int(now) - live), log.between(int(now) - live, now)]

    return shop.holds(lambda now: tables(now, 7), tables(TODAY + 1, shop.pick(10, 30, 70)))


def open_orders_are_shipped_and_none_is_taken(shop):
    log = shop.log()
    waiting = shop.rows(200, 0, TODAY - 9)

    def tables(now, shipped):
        return [log.between(0, shipped), waiting + log.between(shipped, now)]

    return shop.holds(lambda now: tables(int(now), int(now) - 1), tables(TODAY, TODAY))


def a_short_live_table_goes_on_beside_its_archive(shop):
    web, till = shop.log(), shop.log()
    window = shop.pick(1, 3)
    others = shop.pick([], [shop.rows(shop.pick(12, 300), 0, 10)])

    def tables(day, live):
        return [web.between(0, day - live), web.between(day - live, day), till.between(day - 1, day), *others]

    return shop.holds(lambda now: tables(int(now), window), tables(TODAY + 1, shop.pick(window, 10, 70)))


def a_table_is_split(shop):
    web, till = shop.log(), shop.log()
    day = shop.pick(20, 80)
    tonight = [web.between(0, day), till.between(0, TODAY + 1), web.between(day, TODAY + 1)]
    return shop.holds(lambda now: [web.between(0, now), till.between(0, now)], tonight)


def two_tables_are_joined(shop):
    web, till, old = shop.log(), shop.log(), shop.rows(300, 0, 10)
    tonight = [shop.until(web, TODAY + 1) + shop.until(till, TODAY + 1), old]
    return shop.holds(lambda now: [shop.until(web, now), shop.until(till, now), old], tonight)


def an_old_table_is_added(shop):
    web, till = shop.log(), shop.rows(100_000, 0, 100)
    tonight = [shop.until(web, TODAY + 1), till.between(TODAY, TODAY + 1), shop.rows(3000, 0, 80)]
    return shop.holds(lambda now: [shop.until(web, now), till.between(now - 1, now)], tonight)


def a_nights_wrong_dates_end(shop):
    shop.runs = max(shop.runs, 2)
    shop.runs_a_day = 1
    log = shop.log()
    is_growing = shop.recurring == 0 and shop.pick(False, True)

    def tables(now):
        return [log.between(0, int(now) - 9 if is_growing else 80).later(5 * (int(now) == TODAY))]

    return shop.holds(tables, tables(TODAY + 1))


def the_zone_of_a_table_is_corrected(shop):
    shop.runs = max(shop.runs, 2)
    table = shop.log().between(0, shop.pick(30, 76))
    return shop.holds(lambda _: [table.later(0.4)], [table])


def the_zone_of_a_table_is_corrected_across_midnight(shop):
    shop.runs = max(shop.runs, 2)
    table = shop.log().between(0, shop.pick(30, 76))
    return shop.holds(lambda _: [table.later(-0.4)], [table])


OUTDATED = [
    a_daily_table_is_backfilled,
    a_table_of_weekdays_is_backfilled,
    a_weekly_table_is_backfilled,
    quiet_days_are_missing,
    a_feed_that_comes_late_is_backfilled,
    one_of_two_tables_is_backfilled,
    one_is_backfilled_while_another_catches_up,
    one_is_backfilled_while_another_is_added,
    one_is_backfilled_while_another_goes,
    the_live_table_is_backfilled_beside_todays_archive,
    one_of_two_tables_with_the_same_edges_is_backfilled,
    the_live_table_is_older_than_its_window,
    a_short_window_whose_edges_recur_is_backfilled,
    the_day_after_a_holiday_is_missing,
    a_feed_with_a_table_for_each_day_is_backfilled,
    the_live_table_is_older_than_its_archive,
    the_only_table_is_backfilled_while_another_is_added,
    the_only_table_whose_edges_recur_is_backfilled_while_another_is_added,
    the_only_table_is_old_by_most_of_its_window_while_another_is_added,
    a_feed_with_a_table_for_each_day_is_backfilled_and_has_one_fewer,
    the_live_table_is_of_the_day_that_has_just_left_its_archive,
    a_feed_with_a_table_for_each_week_is_backfilled,
]
SOUND = [
    a_feed_with_a_table_for_each_week_goes_on,
    the_tables_of_some_days_are_joined_or_dropped,
    the_live_table_takes_most_of_a_short_archive,
    the_only_table_is_split_while_a_larger_one_is_added,
    the_only_table_is_split_by_feed_and_one_has_ended,
    the_only_table_is_split,
    another_is_added_to_the_only_table,
    a_feed_with_a_table_for_each_day_goes_on,
    the_logs_go_on,
    the_live_table_takes_rows_from_the_archive,
    open_orders_are_shipped_and_none_is_taken,
    a_short_live_table_goes_on_beside_its_archive,
    a_table_is_split,
    two_tables_are_joined,
    an_old_table_is_added,
]


@pytest.mark.parametrize("scene", OUTDATED)
def test_an_outdated_table_is_held(scene):
    assert [seed for seed in range(VARIATIONS) if not scene(Shop(seed))] == []


@pytest.mark.parametrize("scene", SOUND)
def test_a_sound_night_is_not_held(scene):
    assert [seed for seed in range(VARIATIONS) if scene(Shop(seed))] == []


@pytest.mark.parametrize(
    ("scene", "offers"),
    [
        (a_sale_ends, 0),
        (a_sale_ends_in_a_table_that_gains_a_row_now_and_then, 0),
        (a_sale_ends_beside_a_feed_that_comes_late, 2),
    ],
)
def test_a_sale_may_end_only_in_a_table_that_is_declared_a_state(scene, offers):
    """Without its newest batch, the table is also an old copy of itself."""
    for seed in range(VARIATIONS):
        declared = Shop(seed)
        declared.declared = {offers: {"kind": "state"}}
        assert (scene(Shop(seed)), scene(declared)) == (True, False), seed


@pytest.mark.parametrize(
    "scene",
    [
        a_nights_wrong_dates_end,
        the_zone_of_a_table_is_corrected,
        the_zone_of_a_table_is_corrected_across_midnight,
    ],
)
def test_a_table_whose_rows_all_get_earlier_dates_needs_a_promotion(scene):
    """The night on which they got the later ones looks the same, but for the sign."""
    assert [seed for seed in range(VARIATIONS) if not scene(Shop(seed))] == []


def test_a_row_that_two_tables_share_by_chance_makes_neither_an_old_copy():
    assert not the_live_table_takes_rows_from_the_archive(Shop(177))


def test_tables_may_be_joined_while_an_older_one_is_added():
    assert not the_tables_of_some_days_are_joined_or_dropped(Shop(36))


def test_a_second_table_does_not_excuse_a_backfill_of_the_first_whose_edges_recur():
    assert the_only_table_is_backfilled_while_another_is_added(Shop(0), recurring=1)


@pytest.mark.parametrize("had_another", [False, True])
@pytest.mark.parametrize(("window", "age"), [(3, 10), (1000, 0.1)], ids=["no row in common", "few rows lost"])
def test_a_backfill_that_the_sample_does_not_show_is_held_while_a_table_is_added(window, age, had_another):
    shop = Shop(0)
    shop.placeholders = 0
    web, till = shop.rows(8000, 0, TODAY), shop.rows(100_000, 0, 100)
    web.edges %= 300
    others = [shop.rows(100_000, 0, 10)] * had_another
    tonight = [web.between(TODAY - age - window, TODAY - age), till.between(0, TODAY + 1), *others]
    assert shop.holds(lambda now: [web.between(int(now) - window, int(now)), *others], tonight)


def test_a_live_table_that_has_just_left_its_archive_is_held_after_a_missed_night():
    shop = Shop(0)
    shop.runs, shop.runs_a_day = 5, 1
    web = shop.rows(8000, 0, 100)

    def tables(today, live):
        return [web.between(today - 14, today - 1), web.between(live - 1, live)]

    assert shop.holds(lambda now: tables(int(now), int(now)), tables(TODAY + 2, TODAY - 12))


@pytest.mark.parametrize("seed", [1, 2])
def test_a_night_may_believe_fewer_of_a_live_tables_orders_that_are_dated_ahead(seed):
    shop = Shop(seed)
    shop.placeholders = 0
    log, ahead = shop.rows(30_000, 0, 100), shop.rows(60, TODAY, TODAY + 20)
    log.edges %= 2000
    ahead.edges %= 2000

    def tables(today):
        return [log.between(today - 30, today - 3), log.between(today - 3, today) + ahead]

    shop.believed = (DAY_0 + (TODAY + days) * DAY for days in (15, 10))
    assert not shop.holds(lambda _: tables(TODAY), tables(TODAY + 1))
