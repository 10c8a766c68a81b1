"""Clients who run the night as production does: each continues the last, and exports to the same place."""

import json
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path

from tests.faults import readers
from tests.faults.commands import Commands
from tests.faults.history import Json, Recording
from tests.faults.operators import Operators
from tests.faults.references import Recipe, summarise_export
from tests.faults.signals import wait
from tests.faults.warm import warm

EPISODES = ("chain", "deliver_unattended", "deliver_nothing")
PLACE = "delivered"
"""The folder, in the recorder's scratch, to which every run is exported."""


class Deliveries(Operators):
    def chain(self) -> None:
        """A wrong bit in any night would show in all that follow, since each starts from the last."""
        for recipe in self._menu.first, self._menu.next_night, *self._menu.later_nights:
            self._deliver(*self._next(recipe))

    def deliver_unattended(self) -> None:
        """The client is killed once its export is in the catalog, and nobody comes back for it."""
        run, recipe = self._next()
        sent = {"run": run, **recipe.described(), "doomed": True, "exports": True}
        with self._recording.call("run", **sent) as got, warm(self._commands) as quick:
            with self._commands.start(*recipe.arguments(run), "--export", self._place) as client:
                wait(lambda: client.poll() is not None or self._has_export(quick, run), self._patience, 0.2)
                client.kill()
            got["exit"] = None if client.returncode < 0 else client.returncode
        if got.get("exit") is None:
            with self._recording.call("unattended", run=run, exports=True) as got:
                wait(lambda: _marked_run(self._place) == run, self._patience, pause=0.2)
                got.update(state=self._status(run).get("state"), delivered=_marked_run(self._place))
        self._deliver(run, recipe)

    def deliver_nothing(self) -> None:
        """A refused run and a held one leave the older export alone, until the held one is promoted."""
        self._deliver(*self._next(self._menu.hopeless))
        held, recipe = self._next()
        self._deliver(held, replace(recipe, no_promote=True))
        self._command(self._commands, "promote", held)
        _inspect(self._recording, self._place)

    @property
    def _place(self) -> Path:
        return self._scratch / PLACE

    def _deliver(self, run: str, recipe: Recipe) -> None:
        self._insist(run, replace(recipe, export=self._place))
        _inspect(self._recording, self._place)
        self._status(run)

    def _has_export(self, commands: Commands, run: str) -> bool:
        return readers.status(commands, self._recording, run).get("exports", False)


@contextmanager
def watching(commands: Commands, recording: Recording, place: Path) -> Iterator[None]:
    """Act as a job that starts as soon as `_SUCCESS` appears: ask about that run, and read its files."""
    stopping = threading.Event()

    def watch() -> None:
        last = None
        with warm(commands) as quick:
            readers.status(quick, recording, None)
            while not stopping.wait(0.01):
                if (run := _marked_run(place)) and run != last:
                    with recording.call("marked") as got:
                        got["run"] = last = run
                    readers.status(quick, recording, run)
                    _inspect(recording, place)

    thread = threading.Thread(target=watch, name="watcher", daemon=True)
    thread.start()
    try:
        yield
    finally:
        stopping.set()
        thread.join()


def _inspect(recording: Recording, place: Path) -> None:
    """Record what the place holds. A reading during which the export was replaced is made again."""
    with recording.call("delivery") as got:
        while run := _marked_run(place):
            summary = _read(place)
            if _marked_run(place) == run:
                got.update(summary)
                break
            time.sleep(0.1)
        got["run"] = run


def _read(place: Path) -> Json:
    try:
        return summarise_export(place)
    except Exception as error:
        return {"unreadable": f"{type(error).__name__}: {error}"}


def _marked_run(place: Path) -> str | None:
    """The run whose export is complete. The claim is read twice, so that the mark cannot be another's."""
    with suppress(FileNotFoundError):
        claim = (place / "_EXPORT").read_text()
        if (place / "_SUCCESS").exists() and (place / "_EXPORT").read_text() == claim:
            return json.loads(claim)["run_id"]
    return None
