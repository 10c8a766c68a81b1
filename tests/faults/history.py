"""What was sent and what came back, with when: one JSON object a line.

op          sent                          got
reference   recipe                        the calm run's digest, export and answers; the input's nodes
run         run, recipe, threshold, ...   exit, or killed
status      run (None: the current one)   run, state, reason, digest, partitions, ...
open        -                             run, digest
await       run                           its state, once it can be opened by its ID
runs        -                             the IDs of the runs
lookup      run, probe, opened, has_hold  answer
export      run (None: the current one)   run, rows, nodes, vectors, unit
cancel      run                           exit, and whether it took effect but left blobs
promote     run                           exit
rollback    run (None: a plain one)       exit, and the run that it went to
verify      run                           sound
disks       -                             how many blobs were counted there, and those that were short
leaders     -                             names
fault       kind, role, nodes             what a mishap saw (it lasts until all is ready and repaired)
repair      -                             sound
unattended  run (its client was killed)   the state in which it ended
outage      -                             - (more is down than the promises allow)
start       a line of a worker's record of task starts
attempt     a line of its record of costs, which is written when an attempt ends by itself
elected     a line of a coordinator's log
claimed     place                         the run that has just claimed it
marked      place                         the run whose export has just been marked complete there
delivery    place                         files; the run whose complete export is there, and as for `export`
rival       run, place                    exit (of `export`, to a place that another run has or wants)

A call that failed has `error` in what it got.
"""

import json
import os
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import asdict, dataclass, field, replace
from datetime import datetime
from pathlib import Path
from typing import Any

Json = dict[str, Any]
TASK_STARTS, TASK_COSTS = "task-starts.jsonl", "task-costs.jsonl"
CLOCK_STEP = 30 * 24 * 3600
"""By which the nemesis sets a clock wrong. No history is half as long, so it can be taken out again."""


@dataclass(frozen=True)
class Event:
    op: str
    start: float
    end: float
    sent: Json = field(default_factory=dict)
    got: Json = field(default_factory=dict)

    @property
    def ok(self) -> bool:
        return "error" not in self.got

    def overlaps(self, other: "Event") -> bool:
        return self.start <= other.end and other.start <= self.end


class Recording:
    """Appends to a history, from any thread."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.clients: dict[str, Json] = {}
        """What the latest client of each run has sent."""
        self._lock = threading.Lock()
        path.touch(exist_ok=False)

    def add(self, events: Iterable[Event]) -> None:
        with self._lock, self.path.open("a") as file:
            file.writelines(json.dumps(asdict(event)) + "\n" for event in events)

    @contextmanager
    def call(self, op: str, **sent: Any) -> Iterator[Json]:
        """Time the block, which fills in what it got. An exception is an answer like any other."""
        if op == "run":
            self.clients[sent["run"]] = sent
        got: Json = {}
        start = time.time()
        try:
            yield got
        except Exception as error:
            got["error"] = f"{type(error).__name__}: {error}"
        self.add([Event(op, start, time.time(), sent, got)])


def load(path: Path) -> list[Event]:
    return [Event(**json.loads(line)) for line in path.read_text().splitlines()]


def task_starts(folder: Path, skew: float = 0) -> list[Event]:
    """Every start recorded under a folder, put `skew` seconds earlier than its worker's clock said."""
    lines = _lines(folder, TASK_STARTS)
    return [Event("start", line["time"] - skew, line["time"] - skew, line) for line in lines]


def local_task_starts(folder: Path) -> list[Event]:
    """Those of a cluster that is being recorded now."""
    return [_by_true_time(start) for start in task_starts(folder)]


def local_attempts(folder: Path) -> list[Event]:
    attempts = []
    for line in _lines(folder, TASK_COSTS):
        task = {key: line[key] for key in ("run", "step", "number", "segment")}
        attempts.append(_by_true_time(Event("attempt", line["time"], line["time"] + line["whole"][0], task)))
    return attempts


def local_elections(logs: Path) -> list[Event]:
    lines = (line for line in _lines(logs, "coordinator-*.log") if line.get("message") == "elected")
    moments = (datetime.fromisoformat(line["time"]).timestamp() for line in lines)
    return [_by_true_time(Event("elected", moment, moment)) for moment in moments]


def _lines(folder: Path, pattern: str) -> Iterator[Json]:
    """`Path.rglob` would fail when a worker frees a folder of scratch, and `os.walk` goes on."""
    paths = (Path(parent, name) for parent, _, names in os.walk(folder) for name in names)
    for path in sorted(path for path in paths if path.match(pattern)):
        for line in path.read_text(errors="replace").splitlines():
            with suppress(ValueError):  # It may have been torn by a crash.
                if line.startswith("{"):
                    yield json.loads(line)


def _by_true_time(event: Event) -> Event:
    """Take out any step that the nemesis made in the clock of the event's machine."""
    step = CLOCK_STEP * round((event.start - time.time()) / CLOCK_STEP)
    return replace(event, start=event.start - step, end=event.end - step)
