"""The stamps tell which nodes have lost a row other than by expiry, whatever else has come or gone."""

import numpy as np
import pytest

from graphquilt.dataflow.transport import Shuffle, pack_sections, unpack_sections
from graphquilt.kernels.randomness import hashes
from graphquilt.method.expiry import Reach, Stretch
from graphquilt.method.recency import DAY, UNDATED
from graphquilt.method.stamps import Losses, PackedStamps, ends_of, shares_of

NODES = 300
KEYS = hashes(0, np.arange(NODES))
NOON = 20_000 * DAY + DAY // 2


def rows(count, first, days, seed=0):
    """Tails, heads, relations and times. Node 0 has a third of them."""
    random = np.random.default_rng(seed)
    tails = random.integers(NODES, size=count) * (random.random(count) > 1 / 3)
    times = first + random.integers(days * DAY, size=count) if days else np.full(count, UNDATED)
    return np.stack([tails, random.integers(NODES, size=count), random.integers(2, size=count), times])


def stamped(some, relations=("a", "b"), splits=1, shares=1):
    """For each share, what the splits send to it."""

    def of(split):
        sources, targets = ends_of(KEYS[split[:2]])
        packed = PackedStamps.of(sources, targets, split[2].astype(np.int32), relations, split[3], shares)
        return [section.data.cast("B") for section in pack_sections(Shuffle(*packed))]

    sent = [of(split) for split in np.array_split(some, splits, axis=1)]
    return [unpack_sections(PackedStamps, sections).rows.unpacked() for sections in zip(*sent, strict=True)]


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


def losers(before, after, relations=("a", "b")):
    """The two nights divide their rows differently."""
    shares = zip(stamped(before, splits=3, shares=4), stamped(after[:, ::-1], relations, 7, 4), strict=True)
    losses = Losses.concatenated([Losses.of(then.without(now)) for then, now in shares])
    erased = losses.but_for(reach_of(after).expired_since(reach_of(before)))
    return set(np.flatnonzero(erased.among(KEYS)))


def test_a_hubs_stamps_are_shared_evenly():
    for share, stamps in enumerate(stamped(rows(8000, NOON, 10) * [[0], [1], [1], [1]], shares=8)):
        assert 850 < len(stamps.mixes) < 1150
        assert set(shares_of(stamps.mixes, 8)) == {share}
        assert set(stamps.sources) == {ends_of(KEYS)[0]}


@pytest.mark.parametrize("count", [2500, 6000])
@pytest.mark.parametrize("hours", [0, 1, 24, 100])
def test_neither_a_window_nor_late_rows_hide_a_loss_or_pass_for_one(count, hours):
    before = rows(count, NOON, 10)
    new = np.hstack([rows(1500, NOON + 10 * DAY, 5, seed=1), rows(900, NOON + 5 * DAY, 5, seed=2)])
    after = np.hstack([before[:, before[3] >= NOON + 3600 * hours], new])
    assert not losers(before, after)
    erased = np.flatnonzero(after[3] > NOON + 3600 * (hours + 1))[:40]
    assert losers(before, np.delete(after, erased, axis=1)) == set(after[:2, erased].flat)


def test_rows_without_times_never_expire_and_no_gain_hides_their_loss():
    before = rows(6000, 0, 0)
    gains = rows(6000, 0, 0, seed=1)
    assert not losers(before, np.hstack([before, gains]))
    for row in before.T[:50, :, None]:
        after = np.hstack([before, gains])
        assert losers(before, after[:, (after != row).any(axis=0)]) == set(row[:2].flat)


def test_one_of_two_equal_rows_is_missed():
    before = rows(100, 0, 0)
    assert losers(np.hstack([before, before[:, :1]]), before) == set(before[:2, 0])


def test_relations_are_known_by_name_as_others_come_and_go():
    before = rows(200, 0, 0)
    after = before[:, before[2] == 1] * [[1], [1], [0], [1]]
    assert losers(before, after, ["b", "c"]) == set(before[:2, before[2] == 0].flat)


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
