"""Windows and backfills from start to end, with the real pipeline."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

import graphquilt
from graphquilt import BadInputError, HeldError, Table
from graphquilt.errors import UnknownNodeError
from tests.faults.commands import Commands

FIRST_DAY = np.datetime64("2026-03-01")
DAYS = 31
TYPES = {"src_type": "shopper", "dst_type": "product"}
SHOPPERS = range(1000)


def day(number):
    return str(FIRST_DAY + number)


@pytest.fixture(scope="module")
def log():
    """Shopper 5000 + N buys only on day N. On the last day, rings of old shoppers buy new products."""
    random = np.random.default_rng(0)
    src = np.repeat(SHOPPERS, 12)
    rows = [
        np.column_stack([src, src % 10 * 30 + random.integers(0, 30, len(src)), np.arange(len(src)) % DAYS])
    ]
    rows.append([(5000 + number, 0, number) for number in range(DAYS)])
    rows.append([(shopper, 900 + shopper // 12 * 6 + n, DAYS - 1) for shopper in range(60) for n in range(6)])
    src, dst, days = np.concatenate(rows).T
    seconds = (86_400 * days + random.integers(0, 86_400, len(days))).astype("timedelta64[s]")
    return pa.table({"src": src, "dst": dst, "time": FIRST_DAY + seconds})


def until(log, number):
    return log.filter(pc.less(log["time"], (FIRST_DAY + number).astype("datetime64[s]")))


def embed(edges, home, **options):
    edges = Table(edges, **TYPES) if isinstance(edges, pa.Table) else edges
    return graphquilt.embed(edges, home, workers=1, progress=False, **options)


def days_in(run):
    found = []
    for number in range(DAYS):
        try:
            run.vectors("shopper", [5000 + number])
        except UnknownNodeError:
            continue
        found.append(number)
    return found


def vectors(home, run_id):
    with graphquilt.open(home, run_id) as run:
        return run.vectors("shopper", SHOPPERS)


def test_a_window_ends_with_the_date_or_else_with_the_newest_edge_that_is_believed(log, tmp_path):
    placeholder = log[:1].set_column(2, "time", [[np.datetime64("2099-01-01", "s")]])
    cases = [
        ({"date": day(20)}, {}, range(11, 21)),
        ({"run_id": day(20)}, {}, range(11, 21)),
        ({"date": day(20) + "T00:00"}, {"until": day(25)}, range(10, 20)),
        ({"date": day(20)}, {"since": day(2), "until": day(19)}, range(2, 19)),
        ({}, {}, range(21, 31)),
    ]
    for options, bounds, days in cases:
        table = Table(pa.concat_tables([log, placeholder]), **TYPES, **bounds)
        with embed(table, tmp_path, window="10d", fresh=True, **options) as run:
            assert days_in(run) == list(days)
    with pytest.raises(BadInputError, match="a window needs a column of times"):
        embed(log.drop_columns("time"), tmp_path, window="10d")


def test_a_twentieth_of_a_years_rows_may_have_the_wrong_year(tmp_path):
    """They look like a log that has lost most of its traffic, so only a date or the clock can tell."""
    random = np.random.default_rng(0)
    today = np.datetime64("today")
    times = today - random.integers(1, 365 * 86_400, 20_000).astype("timedelta64[s]")
    times[:1000] += np.timedelta64(365, "D")
    edges = pa.table({"src": np.arange(20_000) % 1000, "dst": np.arange(20_000) % 97, "time": times})
    for date in (None, str(today)):
        with pytest.raises(HeldError, match="give --as-of if their times are right"):
            embed(edges, tmp_path, date=date)
    embed(edges, tmp_path, date=str(today - 1), window="365d").close()
    assert Commands(tmp_path).ask("status")["newest_edge"] < str(today)


@pytest.fixture(scope="module")
def calm(log, tmp_path_factory):
    """The vectors of day 20, in a home that has seen nothing else."""
    with embed(until(log, 21), tmp_path_factory.mktemp("calm")) as run:
        return run.vectors("shopper", SHOPPERS)


@pytest.mark.parametrize("end", ["date", "until", "newest edge", "newest edge, with no flag"])
def test_a_backfill_before_every_kept_run_is_a_fresh_one_turned_onto_the_current(log, calm, tmp_path, end):
    embed(log, tmp_path, run_id="current").close()
    if end == "date":
        embed(log, tmp_path, run_id="old", date=day(20), backfill=True).close()
    elif end == "newest edge":
        embed(until(log, 21), tmp_path, run_id="old", backfill=True).close()
    else:
        edges = Table(log, **TYPES, until=day(21)) if end == "until" else until(log, 21)
        with pytest.raises(HeldError, match=r"give --backfill.*was turned onto run current"):
            embed(edges, tmp_path, run_id="old", promote=False)
    old = vectors(tmp_path, "old")
    assert np.abs(old @ old.T - calm @ calm.T).max() < 0.02
    current = vectors(tmp_path, None)
    assert (old * current).sum(axis=1).mean() > 0.7 > 0.3 > (calm * current).sum(axis=1).mean()


@pytest.mark.parametrize("end", ["date", "until"])
def test_a_backfill_has_the_bits_that_it_would_have_had_on_time(log, tmp_path, end):
    embed(log, tmp_path, date=day(19), window="20d").close()
    embed(log, tmp_path, date=day(20), window="21d", run_id="on-time", promote=False).close()
    embed(log, tmp_path, date=day(30), window="31d").close()
    if end == "date":
        embed(log, tmp_path, date=day(20), run_id="late", backfill=True).close()
    else:
        with pytest.raises(HeldError):
            embed(Table(log, **TYPES, until=day(21)), tmp_path, run_id="late")
    assert np.array_equal(vectors(tmp_path, "late"), vectors(tmp_path, "on-time"))


@pytest.fixture(params=["folder", "bucket", "cluster"])
def home(request, tmp_path):
    if request.param == "cluster":
        return request.getfixturevalue("cluster").home.location
    return request.getfixturevalue("s3_url") if request.param == "bucket" else tmp_path / "home"


def test_a_missed_day_and_a_week_of_backfills_are_exported_and_leave_the_current_run(log, home, tmp_path):
    pq.write_table(log, lake := tmp_path / "lake.parquet")
    commands = Commands(home)

    def night(number, *flags):
        reading = ["--default=src_type=shopper", "--default=dst_type=product", "--window=14d"]
        export = tmp_path / "exports" / day(number)
        code, output, errors = commands.attempt(
            "run", lake, "--run-id", day(number), *reading, "--export", export, *flags
        )
        assert code == 0, output + errors
        ids = pq.read_table(export)["id"].to_numpy()
        assert (export / "_SUCCESS").exists()
        assert sorted(ids[ids >= 5000] - 5000) == list(range(number - 13, number + 1))
        return errors

    night(27)
    night(29)
    night(28, "--backfill")
    said = [night(number, "--backfill") for number in range(20, 27)]
    assert [f"turned onto run {day(29)}" in each for each in said] == [True] + [False] * 6
    night(26, "--backfill")
    runs = {run["run_id"]: run for run in json.loads(commands.do("runs", "--json"))["runs"]}
    assert [runs[day(number)]["continues"] for number in (26, 29)] == [day(25), day(27)]
    assert commands.ask("status")["run_id"] == day(29)


@pytest.mark.parametrize("incremental", [False, True])
def test_the_owner_of_the_newest_row_may_be_erased_from_a_window_without_a_date(log, tmp_path, incremental):
    last = log.sort_by("time")["src"][-1].as_py()
    embed(until(log, DAYS - 1), tmp_path, window="40d", run_id="a").close()
    embed(log, tmp_path, window="40d", run_id="b").close()
    rest = log.filter(pc.not_equal(log["src"], last))
    embed(rest, tmp_path, window="40d", incremental=incremental).close()
    with graphquilt.open(tmp_path) as run, pytest.raises(UnknownNodeError):
        run.vectors("shopper", [last])


def test_a_refresh_that_ends_just_before_the_night_may_be_repeated_as_a_backfill(log, tmp_path):
    for number in (19, 20):
        embed(log, tmp_path, window="10d", run_id=day(number)).close()
    late = {"window": "10d", "run_id": f"{day(20)}T23:45", "incremental": True}
    with pytest.raises(HeldError, match="would undo"):
        embed(log, tmp_path, **late)
    embed(log, tmp_path, **late, backfill=True).close()
    with graphquilt.open(tmp_path) as run:
        assert run.id == day(20)
