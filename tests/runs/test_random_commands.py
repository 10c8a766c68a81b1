"""Many commands in a random order, against a plain model of which run must be current."""

import random

import pytest

from tests.runs.nights import FULL, HALF
from tests.runs.test_order import lose_an_answer


class Model:
    """Runs are numbered in the order in which they began. `line` has those that were current in turn."""

    def __init__(self):
        self.runs = []
        self.line = []
        self.left = set()
        self.rejected = set()
        self.begun_at_rollback = 0

    def data(self, run):
        return self.runs[run]["data"]

    def age(self, run):
        return min(other for other in range(len(self.runs)) if self.data(other) == self.data(run))

    def passes(self, run, *, is_whole):
        asked = self.runs[run]
        if not (asked["promote"] and self.line):
            return asked["promote"]
        current = self.line[-1]
        if run < max(current, self.begun_at_rollback):
            return False
        is_old = self.data(run) in self.rejected or self.age(run) < self.age(current)
        return asked["fresh"] or (is_whole and not is_old)

    def make_current(self, run):
        self.line.append(run)
        self.left.discard(run)
        self.rejected.discard(self.data(run))

    def roll_back(self, run):
        line = self.line
        self.line = line[: line.index(run)] if run in line else [other for other in line if other < run]
        self.left |= set(line) - set(self.line)
        self.rejected |= {self.data(other) for other in line if other not in self.line}
        self.begun_at_rollback = len(self.runs)
        self.make_current(run)


@pytest.mark.parametrize("seed", range(3))
def test_the_current_run_is_the_one_that_the_model_names(nights, monkeypatch, seed):
    dice = random.Random(seed)
    model = Model()
    ledger = nights.ledger
    readers = []

    def submit():
        number = len(model.runs)
        data = model.data(dice.randrange(number)) if number and dice.random() < 0.4 else f"d{number}"
        model.runs.append({"data": data, "fresh": dice.random() < 0.1, "promote": dice.random() < 0.85})
        nights.submit(str(number), path=f"p{number}", **model.runs[-1])

    def complete(run):
        is_whole = not (model.line and not run.terms.fresh and run.terms.promote and dice.random() < 0.1)
        passes = model.passes(int(run.id), is_whole=is_whole)
        state = nights.complete(nights.writer(run).continue_current(), FULL if is_whole else HALF)
        assert state == ("published" if passes else "held"), ledger.run(run.id).reason
        if passes:
            model.make_current(int(run.id))

    def promote(run):
        if run.facts.census == FULL:
            perhaps_lose_an_answer()
            ledger.promote(run.id)
            model.make_current(int(run.id))

    def roll_back(run):
        perhaps_lose_an_answer()
        ledger.roll_back(run.id)
        model.roll_back(int(run.id))

    def perhaps_lose_an_answer():
        if dice.random() < 0.3:
            lose_an_answer(nights, monkeypatch, applied=dice.random() < 0.5)

    moves = {
        "running": [complete] * 9 + [lambda run: ledger.cancel(run.id)],
        "held": [promote],
        "published": [roll_back, lambda run: readers.append(ledger.hold(run.id))],
    }
    for _ in range(100):
        state = dice.choice([None] * 4 + ["running"] * 6 + ["held", "published", "published"])
        if runs := [run for run in ledger.runs() if run.state == state]:
            dice.choice(moves[state])(dice.choice(runs))
        elif state is None:
            submit()
        else:
            nights.clean_up(keep=1 + seed % 3)
        while len(readers) > 1:
            readers.pop(0).release()
        kept = {int(run.id): run for run in ledger.runs()}
        assert not model.line or nights.current == str(model.line[-1])
        assert {number for number, run in kept.items() if run.rolled_back} == model.left & kept.keys()
        if earlier := [number for number in model.line[:-1] if number in kept]:
            assert ledger.before_current().id == str(earlier[-1])
    for reader in readers:
        reader.release()
