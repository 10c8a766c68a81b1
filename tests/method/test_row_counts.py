"""The counts tell which nodes have lost a row other than by expiry, whatever else has come or gone."""

import numpy as np
import pytest

from graphquilt.kernels.grouping import group
from graphquilt.kernels.randomness import hashes
from graphquilt.method.expiry import Reach, Stretch
from graphquilt.method.recency import DAY, UNDATED
from graphquilt.method.row_counts import Recount, RowCounts

NODES = 300
KEYS = hashes(0, np.arange(NODES))
NOON = 20_000 * DAY + DAY // 2


def rows(count, first, days, seed=0):
    """Tails, heads, relations and times. Node 0 has a third of them."""
    random = np.random.default_rng(seed)
    tails = random.integers(NODES, size=count) * (random.random(count) > 1 / 3)
    times = first + random.integers(days * DAY, size=count) if days else np.full(count, UNDATED)
    return np.stack([tails, random.integers(NODES, size=count), random.integers(2, size=count), times])


def counted(some, relations=("a", "b"), parts=1):
    def of(part):
        order, bounds = group(part[0].astype(np.int32), NODES)
        heads, kinds = part[1, order].astype(np.int32), 2 * part[2, order].astype(np.int32)
        return RowCounts.of_arcs(bounds, heads, kinds, part[3, order], kinds[:0], KEYS, KEYS, relations)

    each = [of(part) for part in np.array_split(some, parts, axis=1)]
    return RowCounts.merged(each, np.tile(np.arange(NODES, dtype=np.int32), parts), NODES)


def reach(*tables, end, kept_from=None, **others):
    found = [
        Stretch(
            number=at,
            name="",
            is_state=False,
            end=table.pop("end", end),
            by_relation=table,
            kept_from=kept_from,
        )
        for at, table in enumerate(tables)
    ]
    return Reach(tables=found, end=end, **others)


def reach_of(some):
    dated = some[:, some[3] != UNDATED]
    firsts = {name: dated[3, dated[2] == code].min() for code, name in enumerate("ab") if dated.size}
    return reach(firsts, end=dated[3].max()) if firsts else Reach()


def losers(before, after):
    nodes = np.arange(NODES)
    recount = Recount(counted(after), ["a", "b"], reach_of(after))
    lost = recount.have_lost_rows(
        nodes, counted(before), nodes.astype(np.int32), ["a", "b"], reach_of(before)
    )
    return np.flatnonzero(lost).tolist()


def test_the_counts_do_not_depend_on_the_order_or_the_division_of_the_rows():
    some = rows(6000, NOON, 10)
    whole, divided = counted(some), counted(some[:, ::-1], parts=7)
    assert all(map(np.array_equal, vars(whole).values(), vars(divided).values()))
    assert whole.stamp_rows.sum() == 6000
    assert whole.stamp_counts[0] == 2 * 11


@pytest.mark.parametrize("count", [2500, 6000], ids=["one becomes busy", "one is busy"])
@pytest.mark.parametrize("hours", [0, 1, 24, 100])
def test_neither_a_window_nor_late_rows_hide_a_loss_or_pass_for_one(count, hours):
    before = rows(count, NOON, 10)
    new = np.hstack([rows(1500, NOON + 10 * DAY, 5, seed=1), rows(900, NOON + 5 * DAY, 5, seed=2)])
    after = np.hstack([before[:, before[3] >= NOON + 3600 * hours], new])
    assert losers(before, after) == []
    erased = np.flatnonzero((after[3] > NOON + 3600 * (hours + 1)) & (after[0] > 0))[:40]
    assert losers(before, np.delete(after, erased, axis=1)) == sorted(set(after[0, erased]))


def test_a_busy_node_is_seen_to_lose_one_row():
    before = rows(6000, NOON, 10)
    erased = np.flatnonzero((before[0] == 0) & (before[3] > NOON + DAY))[0]
    after = np.hstack([np.delete(before, erased, axis=1), rows(600, NOON + 11 * DAY, 1)])
    assert losers(before, after) == [0]


def test_rows_without_times_never_expire_and_no_gain_hides_their_loss():
    before = rows(2000, 0, 0)
    after = np.hstack([before, rows(900, 0, 0, seed=1)])
    assert losers(before, after) == []
    assert losers(before, after[:, 30:]) == sorted(set(before[0, :30]))


def test_gains_seldom_hide_a_busy_nodes_loss_of_a_row_without_a_time():
    before = rows(6000, 0, 0)
    after = np.hstack([before, rows(60, 0, 0, seed=1)])
    assert counted(before).stamp_counts[0] <= 2 * 1024
    assert losers(before, after) == []
    erased = np.flatnonzero(before[0] == 0)[:50]
    assert sum(losers(before, np.delete(after, row, axis=1)) == [0] for row in erased) >= 48


def test_relations_are_known_by_name_as_others_come_and_go():
    before = rows(2000, 0, 0)
    after = before[:, before[2] == 1] * [[1], [1], [0], [1]]
    nodes = np.arange(NODES)
    recount = Recount(counted(after, ["b", "c"]), ["b", "c"], Reach())
    lost = recount.have_lost_rows(nodes, counted(before), nodes.astype(np.int32), ["a", "b"], Reach())
    assert set(np.flatnonzero(lost)) == set(before[0, before[2] == 0])


def in_days(*tables, **times):
    tables = [{name: round(day * DAY) for name, day in table.items()} for table in tables]
    return reach(*tables, **{name: day * DAY for name, day in times.items()})


EXPIRIES = {
    "no time has passed": (in_days({"a": 0}, end=9), in_days({"a": 1}, end=9), {}),
    "but a window has moved": (
        in_days({"a": 0}, end=9, since=0),
        in_days({"a": 2}, end=9, since=1),
        {"a": [(0, 2)]},
    ),
    "a holiday": (in_days({"a": 0}, end=9, stated=9), in_days({"a": 1}, end=9, stated=10), {"a": [(0, 1)]}),
    "a week leaves in a day": (in_days({"a": 0}, end=30), in_days({"a": 7}, end=31), {"a": [(0, 2)]}),
    "as declared": (in_days({"a": 0}, end=30), in_days({"a": 7}, end=31, kept_from=7), {"a": [(0, 7)]}),
    "as a week comes": (in_days({"a": 0, "end": 24}, end=30), in_days({"a": 7}, end=31), {"a": [(0, 7)]}),
    "it is kept for longer": (in_days({"a": 0}, end=30), in_days({"a": 1}, end=31, kept_from=-9), {}),
    "the first of two begins to roll": (
        in_days({"a": 0}, {"a": 0.5}, end=30),
        in_days({"a": 1}, {"a": 0.5}, end=31),
        {"a": [(0, 1)]},
    ),
    "a relation is kept less long": (
        in_days({"a": 0, "b": 20}, end=30),
        in_days({"a": 0, "b": 21}, end=31),
        {"b": [(20, 21)]},
    ),
    "a rare relation loses its oldest row": (
        in_days({"a": 0, "b": 5}, end=30),
        in_days({"a": 1, "b": 12}, end=31),
        {"a": [(0, 1)]},
    ),
    "a rare relation leaves": (
        in_days({"a": 0, "b": 0}, end=30),
        in_days({"a": 1}, end=31),
        {"a": [(0, 1)], "b": [(0, 1)]},
    ),
    "an archive and a live table": (
        in_days({"a": 0}, {"a": 20}, end=30),
        in_days({"a": 21}, {"a": 0}, end=31),
        {"a": [(20, 21)]},
    ),
    "a table for each day": (
        in_days(*({"a": day, "end": day + 1 - 1 / DAY} for day in range(3)), end=3),
        in_days(*({"a": day, "end": day + 1 - 1 / DAY} for day in range(1, 4)), end=4),
        {"a": [(0, 1)]},
    ),
    "a table joins": (in_days({"a": 0}, end=30), in_days({"a": 0}, {"a": 20}, end=31), {}),
}


@pytest.mark.parametrize("case", EXPIRIES)
def test_which_rows_have_expired(case):
    before, after, days = EXPIRIES[case]
    expected = {name: [(first * DAY, stop * DAY) for first, stop in spans] for name, spans in days.items()}
    assert after.expired_since(before) == expected
