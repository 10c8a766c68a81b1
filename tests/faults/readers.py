"""Readers and onlookers. They need nothing but a home, so the cluster may be anywhere."""

import json
import random
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import takewhile
from pathlib import Path

import graphquilt
from tests.faults.commands import HANG_SECONDS, Commands
from tests.faults.disks import count_copies
from tests.faults.history import Event, Json, Recording
from tests.faults.references import Probe, answer, fingerprint, summarise_export

PARTITION_FIELDS = ("id", "alignment_error", "attempts", "saved")


def status(commands: Commands, recording: Recording, run: str | None) -> Json:
    with recording.call("status", run=run) as got:
        code, output, errors = commands.attempt("status", "--json", *(["--run", run] if run else []))
        if code == 2 and ("there is no run" in errors or "holds no run yet" in errors):
            got.update(run=run, state="unknown", partitions=[])
        elif code != 0:
            got["error"] = errors
        else:
            reply = json.loads(output)
            got.update(
                {key: reply[key] for key in ("state", "reason", "digest", "nodes", "continues", "seconds")}
            )
            got.update(run=reply["run_id"], progress=fingerprint(json.dumps(reply["steps"]).encode()))
            got["partitions"] = [{key: part[key] for key in PARTITION_FIELDS} for part in reply["partitions"]]
            finished = takewhile(lambda step: step["done"] == step["tasks"], reply["steps"])
            got.update(finished=[step["name"] for step in finished], redone=reply["redone"])
            got["durations"] = {stage["name"]: stage["seconds"] for stage in reply["stages"]}
            got["exports"] = any(export["with_run"] for export in reply["exports"])
    return got


def list_runs(commands: Commands, recording: Recording) -> None:
    with recording.call("runs") as got:
        got["runs"] = [run["run_id"] for run in commands.ask("runs")["runs"]]


def verify(commands: Commands, recording: Recording, run: str | None) -> bool:
    with recording.call("verify", run=run) as got:
        code, output, errors = commands.attempt("verify", *(["--run", run] if run else []))
        got.update(sound=code == 0, said=(output + errors)[-300:].strip())
    return got.get("sound", False)


class Readers:
    """They have a reader's credentials, and so reach the catalog by another way than the clients."""

    def __init__(
        self, commands: Commands, recording: Recording, probes: list[Probe], scratch: Path, runs: list[str]
    ) -> None:
        """`runs` grows as the clients submit more."""
        self._operator, self._commands = commands, commands.for_readers(scratch / "reader")
        self._recording, self._probes = recording, probes
        self._scratch, self._runs = scratch, runs
        self._stopping = threading.Event()
        self._seen_complete: set[str] = set()

    @contextmanager
    def reading(self, *, counts_copies: bool = False) -> Iterator[None]:
        loops = {
            "quick reader": (lambda chance: self._look_up(chance, seconds=0), 0.05),
            "second quick reader": (lambda chance: self._look_up(chance, seconds=1), 0.05),
            # Long enough for its run to be replaced and to fall due for retirement.
            "slow reader": (lambda chance: self._look_up(chance, seconds=chance.uniform(20, 90)), 0),
            "eager reader": (self._await_latest_run, 0.2),
            "exporter": (self._export, 3),
            "auditor": (self._audit, 1),
            "onlooker": (self._see_who_leads, 1),
        }
        if counts_copies:
            loops["counter"] = (lambda _: count_copies(self._operator.home, self._recording), 0.5)
        threads = [
            threading.Thread(target=self._repeat, args=(name, *loop), name=name, daemon=True)
            for name, loop in loops.items()
        ]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            self._stopping.set()
            for thread in threads:
                thread.join(HANG_SECONDS)
                if thread.is_alive():
                    now = time.time()
                    self._recording.add([Event("open", now, now, got={"error": f"the {thread.name} hung"})])

    def _repeat(self, name: str, action: Callable[[random.Random], None], rest: float) -> None:
        chance = random.Random(name)
        while not self._stopping.wait(rest):
            action(chance)

    def _look_up(self, chance: random.Random, seconds: float) -> None:
        with self._recording.call("open") as got:
            run = graphquilt.open(self._commands.location)
            got.update(run=run.id, digest=run.digest)
        if "error" in got:
            self._stopping.wait(0.5)
            return
        with run:
            opened = time.time()
            deadline = opened + seconds
            # A reader that may not write to its bucket can take no hold on the run.
            sent = {"run": got["run"], "opened": opened, "has_hold": not self._commands.url}
            while True:
                probe = chance.randrange(len(self._probes))
                with self._recording.call("lookup", probe=probe, **sent) as reply:
                    found = run.find(*self._probes[probe])
                    reply["answer"] = answer(found.known, found.vectors)
                if time.time() > deadline or self._stopping.wait(0.1):
                    return

    def _await_latest_run(self, chance: random.Random) -> None:
        """Ask which run is current at the moment when a new one can first be opened by its ID.

        A command can take seconds to start, so no other client is sure to hear of a publication so soon.
        """
        if (latest := self._runs[-1]) in self._seen_complete:
            return
        with (
            self._recording.call("await", run=latest) as got,
            graphquilt.open(self._commands.location, latest) as run,
        ):
            got["state"] = run._pin.record.state
        if "state" in got:
            self._look_up(chance, seconds=0)
            self._seen_complete.add(latest)

    def _export(self, _: random.Random) -> None:
        export(self._commands, self._recording, self._scratch / f"export-{time.monotonic_ns()}", None)

    def _audit(self, chance: random.Random) -> None:
        status(self._commands, self._recording, chance.choice([None, *self._runs[-4:]]))
        verify(self._commands, self._recording, None)

    def _see_who_leads(self, _: random.Random) -> None:
        with self._recording.call("leaders") as got:
            got["names"] = self._operator.leaders()


def export(commands: Commands, recording: Recording, folder: Path, run: str | None) -> None:
    with recording.call("export", run=run) as got:
        try:
            commands.do("export", folder, *(["--run", run] if run else []))
        finally:
            got["whole"] = (folder / "_SUCCESS").exists()
        got["run"] = json.loads((folder / "_EXPORT").read_text())["run_id"]
        got.update(summarise_export(folder))
    shutil.rmtree(folder, ignore_errors=True)
