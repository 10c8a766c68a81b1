"""One table of wrecks and sound changes, tried on each shape of relation and kind of log."""

from typing import NamedTuple

import numpy as np
import pandas as pd
import pytest

from graphquilt.runs.dates import DAY
from support.nights import figures
from tests.runs.chain import Chain, sample_few
from tests.runs.test_wrecks_and_sound_changes import FIRST_DAY, edges, purchases, since

TODAY = 8


class Shape(NamedTuple):
    rows_a_day: int = 1000
    shoppers: int = 800
    targets: int = 400
    types: tuple[str, str] = ("shopper", "product")
    views_a_day: int = 0

    def log(self, days, seed=0):
        by_day = [purchases(day + seed, self.rows_a_day, self.shoppers) for day in days]
        src, dst, day = map(np.concatenate, zip(*by_day, strict=True))
        return pd.DataFrame({"src": src, "dst": dst % self.targets, "day": day - seed})

    def tables(self, rows, days):
        yield edges(*(rows[name].to_numpy() for name in ("src", "dst", "day")), types=self.types)
        if self.views_a_day:
            views = Shape(self.views_a_day).log(days, seed=100)
            yield edges(*(views[name].to_numpy() for name in views), relation="viewed")


SHAPES = {
    "a shop": Shape(),
    "few targets": Shape(targets=20),
    "small beside large": Shape(rows_a_day=150, shoppers=120, targets=60, views_a_day=3000),
    "one type": Shape(types=("person", "person")),
}


def some(rows, share):
    return np.random.default_rng(0).random(len(rows)) < share


WRECKS = {
    "half of the files": (lambda rows: rows[some(rows, 0.5)], "fell by"),
    "a load that ran twice": (lambda rows: pd.concat([rows, rows]), "repeat each other"),
    "a broken join": (lambda rows: rows.assign(dst=rows.dst.mask(some(rows, 0.25), 0)), "a few nodes"),
    "an old copy of a feed": (lambda rows: rows[(rows.day < TODAY - 2) | (rows.src % 3 > 0)], "old copy"),
    "days lost in the middle": (lambda rows: rows[(rows.day < 2) | (rows.day >= 5)], "fell by"),
    "rows dated too late": (lambda rows: rows.assign(day=rows.day + 8 * some(rows, 0.1)), "times wrong"),
    "ids from the wrong column": (lambda rows: rows.assign(src=rows.src + 10**6), "ids changed"),
    "some ids replaced": (lambda rows: rows.assign(src=rows.src + 10**6 * (rows.src < 16)), "another id"),
    "ids permuted": (lambda rows: rows.assign(dst=rows.dst ^ 1), "another id"),
    "noise": (lambda rows: rows.assign(dst=np.random.default_rng(0).permutation(rows.dst)), "another id"),
}
SOUND = {
    "the next day": lambda rows, shape: rows,
    "the last buyer is erased": lambda rows, shape: rows[(rows.src != rows.src.iloc[-1])],
    "a few rows are cancelled": lambda rows, shape: rows[~some(rows, 0.02)],
    "rows come late": lambda rows, shape: pd.concat([rows, shape.log([TODAY - 2, TODAY - 1], seed=50)[::10]]),
    "a peak day": lambda rows, shape: pd.concat([rows, *(shape.log([TODAY], seed) for seed in (50, 60))]),
    "a quiet day": lambda rows, shape: rows[(rows.day < TODAY) | some(rows, 0.1)],
}


@pytest.mark.parametrize("log", ["growing", "rolling", "stated window"])
@pytest.mark.parametrize("shape", SHAPES.values(), ids=SHAPES)
def test_every_wreck_is_held_for_its_cause_and_no_sound_change_is(tmp_path, monkeypatch, shape, log):
    monkeypatch.setattr("graphquilt.pipeline.index.distinct._SAMPLED_ROWS", 300)
    sample_few(monkeypatch, 512)
    chain = Chain(tmp_path)

    def night(rows, days):
        tables = [
            since(days[0], each) if log == "stated window" else each for each in shape.tables(rows, days)
        ]
        return chain.night(*tables)

    assert not night(shape.log(range(TODAY)), range(TODAY))
    last_night, days = chain.current, range(log != "growing", TODAY + 1)
    sound, misjudged = shape.log(days), {}
    for name, (wreck, cause) in WRECKS.items():
        chain.current = last_night
        reason, census = night(wreck(sound), days), figures(chain.latest).census
        # Late dates that are very few beside the whole graph's are not believed, and so need no hold.
        are_skipped = census.stray_times and census.end < (FIRST_DAY + TODAY + 2) * DAY
        if cause not in reason and not are_skipped:
            misjudged[name] = reason
    for name, change in SOUND.items():
        chain.current = last_night
        if reason := night(change(sound, shape), days):
            misjudged[name] = reason
    assert not misjudged
