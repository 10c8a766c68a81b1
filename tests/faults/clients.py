"""Those who start runs: alone, racing, twice under one ID, and dying midway. They too need only a home."""

import random
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from tests.faults import readers
from tests.faults.commands import Commands
from tests.faults.history import Json, Recording
from tests.faults.references import Menu, Recipe

EPISODES = ("race", "abandon", "refuse", "two_nights", "twins")
TRIES = 3


class Clients:
    def __init__(
        self, commands: Commands, recording: Recording, menu: Menu, scratch: Path, seed: int, patience: float
    ) -> None:
        self._commands, self._recording, self._menu = commands, recording, menu
        self._scratch, self._patience = scratch, patience
        self._chance = random.Random(f"clients {seed}")
        self._prefix = f"check-{int(time.time()):x}"  # A real cluster may have been checked before.
        self._last_recipe = menu.other
        self._seconds = 0.0
        self.runs: list[str] = []
        self.stuck = False

    def publish_once(self) -> None:
        """Give the readers something to read, and learn how long a run takes."""
        start = time.time()
        self._see_through(*self._next())
        self._seconds = time.time() - start

    def work_until(self, done: Callable[[], bool], episodes: tuple[str, ...] = EPISODES) -> None:
        """Every episode at least once, unless a run hangs."""
        first = True
        while not self.stuck:
            for episode in self._chance.sample(episodes, len(episodes)):
                if self.stuck or (done() and not first):
                    return
                getattr(self, episode)()
            first = False

    def single(self) -> None:
        self._see_through(*self._next())

    def race(self) -> None:
        self._together(self._next(), self._next())

    def twins(self) -> None:
        self._together(*[self._next()] * 2)

    def refuse(self) -> None:
        self._see_through(*self._next(self._menu.hopeless))

    def two_nights(self) -> None:
        self._see_through(*self._next(self._menu.first))
        self._see_through(*self._next(self._menu.next_night))

    def abandon(self) -> None:
        """If the run was submitted before its client died, nobody comes back until it has ended."""
        run, recipe = self._next()
        self._submit(run, recipe, kill_after=self._chance.uniform(0.1, 0.9) * self._seconds)
        if self._commands.finishes_runs_alone:
            self._leave_unattended(run)
        self._see_through(run, recipe)

    def _leave_unattended(self, run: str) -> None:
        with self._recording.call("unattended", run=run) as got:
            deadline = time.time() + self._patience
            while (state := self._status(run).get("state")) in (None, "running") and time.time() < deadline:
                time.sleep(0.2)
            got["state"] = state

    def _next(self, recipe: Recipe | None = None) -> tuple[str, Recipe]:
        menu = self._menu
        self._last_recipe = recipe or (menu.other if self._last_recipe is menu.first else menu.first)
        self.runs.append(f"{self._prefix}-{len(self.runs)}")
        return self.runs[-1], self._last_recipe

    def _together(self, *jobs: tuple[str, Recipe]) -> None:
        with ThreadPoolExecutor() as pool:
            futures: list[Future[None]] = []
            for job in jobs:
                futures.append(pool.submit(self._see_through, *job))
                time.sleep(self._chance.choice([0, 0.3, 2]))
            for future in futures:
                future.result()

    def _see_through(self, run: str, recipe: Recipe) -> None:
        with ThreadPoolExecutor(1) as pool:
            client = pool.submit(self._insist, run, recipe)
            while not client.done():
                self._status(run)
            code = client.result()
        self._status(run)
        if code in (0, 3):
            readers.export(self._commands, self._recording, self._scratch / f"{run}-{id(client)}", run)
        readers.list_runs(self._commands, self._recording)

    def _insist(self, run: str, recipe: Recipe) -> int | None:
        """A client may fail in an outage. Whether it had that excuse is for the checker to say."""
        for _ in range(TRIES):
            if (code := self._submit(run, recipe)) != 1:
                break
        self.stuck |= code is None
        return code

    def _submit(self, run: str, recipe: Recipe, kill_after: float | None = None) -> int | None:
        with self._recording.call("run", run=run, **recipe.described(), doomed=kill_after is not None) as got:
            seconds = kill_after or self._patience
            code, _, errors = self._commands.attempt(*recipe.arguments(run), seconds=seconds)
            got.update(exit=code, said=errors.rpartition("\n")[2])
        return got.get("exit")

    def _status(self, run: str) -> Json:
        return readers.status(self._commands, self._recording, run)
