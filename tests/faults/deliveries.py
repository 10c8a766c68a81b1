"""Clients who run the night as production does: each continues the last, and has a place of its own."""

import json
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

from tests.faults import readers
from tests.faults.commands import Commands
from tests.faults.history import Json, Recording
from tests.faults.operators import Operators
from tests.faults.references import Recipe, summarise_export
from tests.faults.signals import wait
from tests.faults.warm import warm

EPISODES = ("chain", "deliver_unattended", "deliver_nothing", "deliver_rivals")
PLACE = "delivered"
"""The folder, in the recorder's scratch, that has a place for each run."""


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
            with self._commands.start(*recipe.arguments(run), "--export", self._place("{run}")) as client:
                wait(lambda: client.poll() is not None or self._has_export(quick, run), self._patience, 0.2)
                client.kill()
            got["exit"] = None if client.returncode < 0 else client.returncode
        if got.get("exit") is None:
            with self._recording.call("unattended", run=run, exports=True) as got:
                wait(lambda: _marked_run(self._place(run)) == run, self._patience, pause=0.2)
                got.update(state=self._status(run).get("state"), delivered=_marked_run(self._place(run)))
        self._deliver(run, recipe)

    def deliver_nothing(self) -> None:
        """A refused run and a held one leave their places empty, until the held one is promoted."""
        self._deliver(*self._next(self._menu.hopeless))
        held, recipe = self._next()
        self._deliver(held, replace(recipe, no_promote=True))
        self._command(self._commands, "promote", held)
        _inspect(self._recording, self._place(held))

    def deliver_rivals(self) -> None:
        """Two runs race for a new place."""
        for _ in range(2):
            self._deliver(*self._next())
        place = self._place(f"contested-{len(self.runs)}")
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda run: self._compete(run, place), self.runs[-2:]))
        _inspect(self._recording, place)

    def _place(self, name: str) -> Path:
        return self._scratch / PLACE / name

    def _deliver(self, run: str, recipe: Recipe) -> None:
        """The run is also sent to the place of an earlier one, which must stay as it is."""
        code = self._insist(run, replace(recipe, export=self._place("{run}")))
        _inspect(self._recording, self._place(run))
        self._status(run)
        earlier = [name for name in self.runs if name != run and _marked_run(self._place(name))]
        if earlier:
            if code == 0:
                self._compete(run, self._place(earlier[-1]))
            _inspect(self._recording, self._place(earlier[-1]))

    def _compete(self, run: str, place: Path) -> None:
        with self._recording.call("rival", run=run, place=place.name) as got:
            code, _, errors = self._commands.attempt("export", place, "--run", run, seconds=self._patience)
            got.update(exit=code, said=errors.rpartition("\n")[2])

    def _has_export(self, commands: Commands, run: str) -> bool:
        return readers.status(commands, self._recording, run).get("exports", False)


@contextmanager
def watching(commands: Commands, recording: Recording, folder: Path) -> Iterator[None]:
    """Ask about a run as soon as it claims a place, and read the files as soon as `_SUCCESS` appears."""
    stopping = threading.Event()

    def watch() -> None:
        seen = set()
        with warm(commands) as quick:
            readers.status(quick, recording, None)
            while not stopping.wait(0.01):
                for op, name in ("claimed", "_EXPORT"), ("marked", "_SUCCESS"):
                    for path in set(folder.glob(f"*/{name}")) - seen:
                        seen.add(path)
                        with recording.call(op, place=path.parent.name) as got:
                            got["run"] = _claiming_run(path.parent)
                        readers.status(quick, recording, got.get("run"))
                        _inspect(recording, path.parent)

    thread = threading.Thread(target=watch, name="watcher", daemon=True)
    thread.start()
    try:
        yield
    finally:
        stopping.set()
        thread.join()


def _inspect(recording: Recording, place: Path) -> None:
    """Record what the place holds."""
    with recording.call("delivery", place=place.name) as got:
        got["files"] = sum(1 for _ in place.glob("*"))
        if run := _marked_run(place):
            got.update(_read(place))
        got["run"] = run


def _read(place: Path) -> Json:
    try:
        return summarise_export(place)
    except Exception as error:
        return {"unreadable": f"{type(error).__name__}: {error}"}


def _marked_run(place: Path) -> str | None:
    """The run whose export is complete."""
    return _claiming_run(place) if (place / "_SUCCESS").exists() else None


def _claiming_run(place: Path) -> str:
    return json.loads((place / "_EXPORT").read_text())["run_id"]
