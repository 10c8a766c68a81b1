"""Once a lake has settled, the steps have the degrees of a new night. `STEP_SEEDS=20` tries more."""

import os
import random
from contextlib import ExitStack

import pandas as pd
import pytest

from graphquilt.following import follower
from tests.following.shop import Shop, trade

LAYOUTS = {
    "by the day": lambda day, number: f"date=2027-01-{day:02}/{number}",
    "by the month": lambda day, number: f"month=2027-01-01/{number}",
    "by the load": lambda day, number: f"loaded=2026-12-{number % 28 + 1:02}/{number}",
}


class Lake:
    """Each public method is something that may happen. The follower looks between any two changes."""

    def __init__(self, shop: Shop, layout: str, times: str, seed: str) -> None:
        self._shop, self._layout, self._times, self._random = (
            shop,
            LAYOUTS[layout],
            times,
            random.Random(seed),
        )
        self._numbers, self._minute, self._follower = iter(range(1000)), 0, ExitStack()
        self.most = shop.expected()

    def _name(self, day: int = 10) -> str:
        return self._layout(day, next(self._numbers))

    def _add(self, day: int, first: int) -> None:
        rows = trade(self._random.choice([40, 150, 700]), first, first + 30, next(self._numbers))
        rows = rows.assign(time=rows.time.dt.floor("D")) if self._times == "dates" else rows
        self.most += self._shop.degrees_in(rows)
        self._shop.write(self._name(day), rows)
        self._perhaps_look()

    def _perhaps_look(self) -> None:
        if self._random.random() < 0.6:
            self.look(should_stop=lambda: self._random.random() < 0.3)
            assert self._shop.degrees() <= self.most, "a row is doubled"

    def _replace(self, count: int, parts: int) -> None:
        shop = self._shop
        old = self._random.sample(sorted(shop.files), min(count, len(shop.files)))
        rows = pd.concat([shop.files[name] for name in old]).sample(frac=1, random_state=0)
        changes = [lambda part=part: shop.write(self._name(), rows[part::parts]) for part in range(parts)]
        changes += [lambda name=name: shop.remove(name) for name in old]
        for change in self._random.sample(changes, len(changes)):
            change()
            self._perhaps_look()

    def write(self) -> None:
        self._minute += 30
        self._add(10, self._minute)

    def write_late(self) -> None:
        self._add(8, -self._random.randrange(1500, 2800))

    def compact(self) -> None:
        self._replace(3, parts=1)

    def repartition(self) -> None:
        self._replace(2, parts=3)

    def move(self) -> None:
        self._replace(1, parts=1)

    def rewrite(self) -> None:
        name = self._random.choice(sorted(self._shop.files))
        self._shop.write(name, self._shop.files[name][::-1])
        self._perhaps_look()

    def kill(self, wait: float = 600) -> None:
        self._follower.close()
        self.look = self._follower.enter_context(self._shop.looking(wait=wait))


@pytest.mark.parametrize("seed", range(int(os.environ.get("STEP_SEEDS", 1))))
@pytest.mark.parametrize(
    ("form", "layout", "times"),
    [
        ("parquet", "by the day", "seconds"),
        ("int96", "by the load", "dates"),
        ("csv", "by the month", "seconds"),
        ("parquet", "by the month", "none"),
        ("csv", "by the load", "dates"),
        ("delta", "by the day", "dates"),
    ],
)
def test_the_steps_end_with_the_rows_of_a_new_night(tmp_path, monkeypatch, form, layout, times, seed):
    monkeypatch.setattr(follower, "ROWS_OF_A_STEP", 500)
    shop = Shop(tmp_path, dated=times != "none", form=form)
    for name, rows in shop.files.items() if times == "dates" else ():
        shop.write(name, rows.assign(time=rows.time.dt.floor("D")))
    shop.night()
    lake = Lake(shop, layout, times, f"{form} {layout} {seed}")
    moves = 2 * ["write", "write", "write_late", "compact", "repartition", "move", "rewrite", "kill"]
    with lake._follower:
        for move in ["kill", *random.Random(seed).sample(moves, len(moves))]:
            print(move)
            getattr(lake, move)()
        lake.kill(wait=0)
        lake.look()
    settled = shop.degrees()
    shop.night("next", fresh=True)
    assert settled == shop.degrees() == lake.most
