"""Clients who also cancel, promote and roll back, timed so as to race with the runs."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from tests.faults import readers
from tests.faults.clients import TRIES, Clients
from tests.faults.commands import Commands
from tests.faults.history import Json
from tests.faults.knowledge import KEEP_RUNS
from tests.faults.references import Recipe
from tests.faults.warm import warm

EPISODES = ("cancel", "crowd", "hold", "shrink", "roll_back", "roll_back_late")
QUEUED, TRAINING, TRAINED = 0, 0.01, 1
"""Moments in a run, as the share of its partitions that are saved. Publication follows the last closely."""


class Operators(Clients):
    def cancel(self) -> None:
        """Two runs at once, so that one may be cancelled in the queue and the other as it works or ends."""
        races = [(self._next(), QUEUED), (self._next(), self._chance.choice([TRAINING, TRAINED]))]
        with ThreadPoolExecutor() as pool:
            futures = [pool.submit(self._race, *job, moment, "cancel", job[0]) for job, moment in races]
            for future in futures:
                future.result()

    def crowd(self) -> None:
        """A row of runs that are not published, which must not push out those that were."""
        self.single()
        self.single()
        jobs = [self._next() for _ in range(KEEP_RUNS)]
        self._together(*((run, replace(recipe, no_promote=True)) for run, recipe in jobs))

    def hold(self) -> None:
        """The held run is promoted just as the next one is on its way to becoming current."""
        held, recipe = self._next()
        self._see_through(held, replace(recipe, no_promote=True))
        self._race(*self._next(), TRAINED, "promote", held)

    def shrink(self) -> None:
        """Half of a night's input has arrived."""
        self._see_through(*self._next(self._menu.first))
        self._see_through(*self._next(self._menu.shrunken))

    def roll_back(self, moment: float = QUEUED) -> None:
        """First while a run is under way, and again after a later run, past those that were rejected."""
        good, recipe = self._next()
        self._see_through(good, recipe)
        self.single()
        self._race(*self._next(), moment, "rollback", self._chance.choice([good, None]))
        self.single()
        self._command(self._commands, "rollback", None)

    def roll_back_late(self) -> None:
        self.roll_back(TRAINED)

    def _race(self, run: str, recipe: Recipe, moment: float, verb: str, target: str | None) -> None:
        delay = self._chance.uniform(0, 0.6) if moment == TRAINED else 0
        with warm(self._commands) as quick, ThreadPoolExecutor(1) as pool:
            readers.status(quick, self._recording, None)
            client = pool.submit(self._see_through, run, recipe)
            while not client.done() and not _has_reached(readers.status(quick, self._recording, run), moment):
                time.sleep(0.1)
            time.sleep(delay)
            self._command(quick, verb, target)
            client.result()

    def _command(self, commands: Commands, verb: str, run: str | None) -> None:
        """A plain rollback that got no answer is not repeated, since a second one would go further back."""
        for _ in range(TRIES if run else 1):
            with self._recording.call(verb, run=run) as got:
                code, output, errors = commands.attempt(verb, *([run] if run else []))
                got.update(exit=code, said=(output + errors)[-300:].strip())
                if "is cancelled, but not all of it is deleted" in errors:
                    got["left"] = True
                if current := re.match(r"run (\S+) is current", output):
                    got["run"] = current[1]
            if got.get("exit") != 1:
                return


def _has_reached(status: Json, moment: float) -> bool:
    saved = [partition["saved"] for partition in status.get("partitions", [])]
    return bool(saved) and sum(saved) >= moment * len(saved)
