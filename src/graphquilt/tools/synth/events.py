"""The market as a log of events, which a lake keeps for `WINDOW_DAYS`.

Days count from the first of night 0's window, and hours from that day's start. An event never changes, and is
a function of the recipe, its hour and its number in that hour.
"""

import math
from collections.abc import Iterable
from typing import Final

import numpy as np
import pyarrow as pa

from graphquilt.inputs.values import repeated
from graphquilt.tools.synth.edges import (
    NIGHT_ZERO,
    RELATIONS,
    Relation,
    aim,
    edges_between,
    hub_edges,
    is_held_out,
    ring_edges,
    table_of,
)
from graphquilt.tools.synth.keyed_random import Ints, KeyedRandom
from graphquilt.tools.synth.population import RING_SLOTS, Market, Population, shuffled
from graphquilt.tools.synth.recipe import Recipe

WINDOW_DAYS: Final = 30
LAST_NIGHT: Final = 1000
FIRST_HOUR: Final = (NIGHT_ZERO - np.timedelta64(WINDOW_DAYS, "D")).astype("datetime64[h]")
PEAK_NIGHT: Final = 12
"""The day that ends with this night has five times the traffic."""
ERASURE_NIGHT: Final = 8
"""A few shoppers have their rows erased on this night, and on every tenth after it."""
_DAYS_FROM_VISIT_TO_ERASURE: Final = (3, 10, 17)
_DAYS_FROM_VISIT_TO_TAKEOVER: Final = 7
_VICTIMS: Final = 20
_GOODS: Final = 10
_REGULARS: Final = 0.12
_EVENTS_OF_REGULARS: Final = 0.935
"""That leaves two events in a window for each of the other shoppers."""
_MOST_EVENTS_OF_AN_HOUR: Final = 2**40
_VIEWED: Final = RELATIONS[0]


def day_of(night: int) -> int:
    """The day that ends with this night."""
    return night + WINDOW_DAYS - 1


def events_in(recipe: Recipe, hour: int) -> int:
    day, of_day = divmod(hour, 24)
    rate = (1 + 0.15 * math.sin(2 * math.pi * day / 7)) * (1 - 0.6 * math.cos(2 * math.pi * of_day / 24))
    return math.ceil(recipe.edges / WINDOW_DAYS / 24 * rate * (5 if day == day_of(PEAK_NIGHT) else 1))


def erasure_after(day: int) -> int | None:
    """The day at whose end those shoppers are erased who paid one of their visits on this day."""
    days = (day + wait for wait in _DAYS_FROM_VISIT_TO_ERASURE)
    first = day_of(ERASURE_NIGHT)
    return next((later for later in days if later >= first and (later - first) % 10 == 0), None)


class Day:
    """The market on one day. What is *planted* happens in the day's first hour."""

    def __init__(self, recipe: Recipe, number: int) -> None:
        self.number = number
        self._recipe = recipe
        self._rings_in_a_window = Market(recipe).rings
        # Each ring that will ever arrive has slots, and so has each group of shoppers who will be erased.
        self._first_erased = self._rings_before(day_of(LAST_NIGHT) + 2)
        rings = self._first_erased + day_of(LAST_NIGHT) + WINDOW_DAYS
        self.market = Market(recipe.model_copy(update={"night": number, "rings": rings, "times": False}))

    def ordinary(self, hours: Ints, numbers: Ints) -> tuple[pa.Table, pa.Table]:
        """These events, and apart from them those that are held out. `row` is an event's place in `hours`."""
        recipe = self._recipe
        random = KeyedRandom.of(recipe.seed, "event", hours * _MOST_EVENTS_OF_AN_HOUR + numbers)
        shares = np.cumsum([(1 - recipe.hub_share) * relation.share for relation in RELATIONS])
        kinds = np.searchsorted(shares, random.uniform("relation"))
        batches = []
        places = []
        is_out = np.zeros(len(hours), bool)
        for kind, relation in enumerate(RELATIONS):
            rows = np.flatnonzero(kinds == kind)
            src = _active(self.market[relation.source], random[rows])
            dst, edges = self._visits(relation, src, src, random[rows])
            is_out[rows] = is_held_out(self.market, relation, src, dst)
            batches.append(edges)
            places.append(rows)
        rows = np.flatnonzero(kinds == len(RELATIONS))
        fans = _active(self.market[self.market.hub_neighbour_type], random[rows])
        rows = np.concatenate([*places, rows])
        events = _timed(table_of([*batches, hub_edges(self.market, fans)]), hours[rows], random[rows])
        events = events.append_column("row", pa.array(rows))
        return events.filter(~is_out[rows]), events.filter(is_out[rows])

    def planted(self, *, after_erasure: bool) -> pa.Table:
        batches = [*ring_edges(self.market, self._rings(self.number)), self._takeovers()]
        shoppers = self.market["shopper"]
        # The accounts that will be taken over are small ones, and have been seen at least twice.
        victims = self._victims(self.number + _DAYS_FROM_VISIT_TO_TAKEOVER).ravel().repeat(2)
        batches.append(self._visits(_VIEWED, victims, victims, self._random("victim", len(victims)))[1])
        if not after_erasure and (erasure := erasure_after(self.number)):
            erased = self._erased(erasure).repeat(3)
            tastes = KeyedRandom.of(self._recipe.seed, "erased", erased).below("taste", shoppers.members)
            batches.append(self._visits(_VIEWED, erased, tastes, self._random("erased", len(erased)))[1])
        events = table_of(batches)
        return _timed(events, np.full(len(events), 24 * self.number), self._random("planted", len(events)))

    def rings(self) -> pa.Table:
        """The members of the rings that arrive today."""
        rings = self._rings(self.number)
        return self._groups(
            (population, population.ids(population.ring_slot(rings[:, None], np.arange(size))), rings)
            for population, size in ((self.market[type_], size) for type_, size in RING_SLOTS.items())
        )

    def taken_over(self) -> pa.Table:
        """The accounts that are taken over today. Each group buys the same goods."""
        groups = self._takeover_groups(self.number)
        return self._groups([(self.market["shopper"], self._victim_ids(), groups)])

    def erased(self) -> pa.Table:
        """The shoppers who are erased at the end of today."""
        shoppers = self.market["shopper"]
        is_today = erasure_after(self.number - _DAYS_FROM_VISIT_TO_ERASURE[0]) == self.number
        ids = shoppers.ids(self._erased(self.number)[: None if is_today else 0])
        return pa.table({"type": repeated("shopper", len(ids)), "id": ids})

    def _visits(
        self, relation: Relation, src: Ints, tastes: Ints, random: KeyedRandom
    ) -> tuple[Ints, pa.RecordBatch]:
        """An edge from each source, to a target that suits the node in its slot of `tastes`."""
        today = np.full(len(src), self.number)
        _, dst, weights = aim(self.market, relation, tastes, np.arange(len(src)), random, today)
        ends = self.market[relation.source], self.market[relation.target]
        return dst, edges_between(relation.name, *ends, src, dst, weights)

    def _takeovers(self) -> pa.RecordBatch:
        victims = self._victims(self.number)
        group, victim, good = np.indices((len(victims), _VICTIMS, _GOODS)).reshape(3, -1)
        goods = self._random("good", len(victims) * _GOODS).below("slot", self.market["product"].members)
        ends = self.market["shopper"], self.market["product"]
        edges = edges_between("bought", *ends, victims[group, victim], goods[group * _GOODS + good])
        edges = edges.set_column(1, "src", pa.array(self._victim_ids()[group, victim]))
        return edges.filter(self._random("purchase", len(edges)).uniform("buys") < 0.7)

    def _victim_ids(self) -> Ints:
        """As they were on the day of their visit. Another shopper may have had the slot since."""
        victims = self._victims(self.number)
        shoppers = Day(self._recipe, max(self.number - _DAYS_FROM_VISIT_TO_TAKEOVER, 0)).market["shopper"]
        return shoppers.ids(victims.ravel()).reshape(victims.shape)

    def _victims(self, day: int) -> Ints:
        """The slots of the accounts that are taken over on that day, with a row for each group."""
        members = self.market["shopper"].members
        numbers = self._takeover_groups(day)[:, None] * _VICTIMS + np.arange(_VICTIMS)
        regulars = math.ceil(_REGULARS * members)
        return shuffled(regulars + numbers % (members - regulars), members)

    def _takeover_groups(self, day: int) -> Ints:
        return self._rings(day)[: None if day >= _DAYS_FROM_VISIT_TO_TAKEOVER else 0]

    def _erased(self, day: int) -> Ints:
        return self.market["shopper"].ring_slot(np.array([self._first_erased + day]), np.arange(5))

    def _rings(self, day: int) -> Ints:
        return np.arange(self._rings_before(day), self._rings_before(day + 1))

    def _rings_before(self, day: int) -> int:
        return day * self._rings_in_a_window // WINDOW_DAYS

    def _random(self, kind: str, count: int) -> KeyedRandom:
        return KeyedRandom.of(self._recipe.seed, f"{kind} on day {self.number}", np.arange(count))

    def _groups(self, members: Iterable[tuple[Population, Ints, Ints]]) -> pa.Table:
        """Each item gives some ids, with a row for each of some groups, and the numbers of those groups."""
        hour = (FIRST_HOUR + 24 * self.number).astype("datetime64[s]")
        return table_of(
            pa.record_batch(
                {
                    "type": repeated(population.type, ids.size),
                    "id": ids.ravel(),
                    "ring": groups.astype(np.int32).repeat(ids.shape[1]),
                    "hour": np.full(ids.size, hour),
                }
            )
            for population, ids, groups in members
        )


def _active(population: Population, random: KeyedRandom) -> Ints:
    """Draw the member behind each event. A few regular shoppers have nearly all of them."""
    if population.type != "shopper":
        return random.below("source", population.members)
    place = random.uniform("source")
    is_regular = random.uniform("regular") < _EVENTS_OF_REGULARS
    place = np.where(is_regular, _REGULARS * place**2, _REGULARS + (1 - _REGULARS) * place)
    return shuffled((place * population.members).astype(np.int64), population.members)


def _timed(events: pa.Table, hours: Ints, random: KeyedRandom) -> pa.Table:
    times = (FIRST_HOUR + hours) + random.below("time", 3_600_000).astype("timedelta64[ms]")
    return events.append_column("time", pa.array(times, pa.timestamp("ms", "UTC")))
