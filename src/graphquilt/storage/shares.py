"""Gives slow machines fewer partitions, and the others their share.

The ring says which few nodes may hold a partition's blobs, and never changes. Speeds only put those few in
another order. So a client that knows other speeds, or none, still finds every blob, and a partition that
leaves a slow machine goes to one that has its data already, where it can.
"""

import math
import threading
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from typing import Final

SLOW: Final = 0.5
"""A machine with less than this speed keeps only its own partitions' blobs, and is read from last."""


class Shares:
    def __init__(
        self, roster: Sequence[str], holders_of: Callable[[int], Sequence[str]], speeds: Mapping[str, float]
    ) -> None:
        """`speeds` has the machines that are slower than the usual 1. One with 0 is to get nothing."""
        self.machines = len(roster)
        self._roster = roster
        self._places = {name: place for place, name in enumerate(roster)}
        self._holders_of = holders_of
        self._speeds = speeds
        self._slower = [place for place, name in enumerate(roster) if name in speeds]
        self._laps = 0
        """How many times the roster has been dealt a number each."""
        self._moved: dict[int, str] = {}
        self._gained = Counter[str]()
        self._lock = threading.Lock()

    def home(self, number: int) -> str:
        """The worker for the tasks with this number. It is empty if no machine is better than another."""
        if not self._roster:
            return ""
        if (usual := self._roster[number % len(self._roster)]) not in self._speeds:
            return usual
        with self._lock:
            while number >= self._laps * len(self._roster):
                self._deal_a_lap()
        return self._moved.get(number, usual)

    def is_slow(self, node: str) -> bool:
        return self._speeds.get(node, 1) < SLOW

    def in_order(self, holders: Sequence[str], number: int) -> Sequence[str]:
        """A blob's likely holders, in the order in which they take its copies."""
        if self._speeds.keys().isdisjoint(holders):
            return holders
        home = self.home(number)
        return sorted(holders, key=lambda node: (node != home, self.is_slow(node)))

    def hosts(self, number: int) -> Sequence[str]:
        """The machines that have these tasks' inputs on their own disks."""
        return self.in_order(self._holders_of(number), number)[:2]

    def _deal_a_lap(self) -> None:
        """A task leaves a slow machine only for one on which it would end sooner.

        No lap depends on a later one, so the shares are even whatever number of tasks a step has.
        A step's last lap leaves out the end of the roster, so of two equal machines the later is chosen.
        """
        first = self._laps * len(self._roster)
        self._laps += 1
        for place in self._slower:
            usual = self._roster[place]
            others = (each for each in self._holders_of(first + place) if each != usual)
            holders = [each for each in others if each in self._places]
            best = min(holders or self._roster, key=lambda each: (self._ends(each), -self._places[each]))
            if self._ends(best) < self._ends(usual, more=0):
                self._moved[first + place] = best
                self._gained.update({usual: -1, best: 1})

    def _ends(self, machine: str, more: int = 1) -> float:
        speed = self._speeds.get(machine, 1)
        return (self._laps + self._gained[machine] + more) / speed if speed else math.inf
