"""What was sent and what came back, with when: one JSON object a line.

op          sent                          got
reference   recipe                        the calm run's digest, export and answers; the input's nodes
run         run, recipe, threshold, ...   exit, or killed
status      run (None: the current one)   run, state, reason, digest, partitions, ...
open        -                             run, digest
await       run                           its state, once it can be opened by its ID
runs        -                             the IDs of the runs
lookup      run, probe, opened            answer
export      run (None: the current one)   run, rows, nodes, vectors, unit
cancel      run                           exit
promote     run                           exit
rollback    run (None: a plain one)       exit, and the run that it went to
verify      run                           sound
leaders     -                             names
fault       kind, role, nodes             what a mishap saw (it lasts until all is ready and repaired)
repair      -                             sound
unattended  run (its client was killed)   the state in which it ended
outage      -                             - (more is down than the promises allow)
start       a line of a worker's record of task starts

A call that failed has `error` in what it got.
"""

import json
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path
from typing import Any

Json = dict[str, Any]
TASK_STARTS = "task-starts.jsonl"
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
        self._lock = threading.Lock()
        path.touch(exist_ok=False)

    def add(self, events: Iterable[Event]) -> None:
        with self._lock, self.path.open("a") as file:
            file.writelines(json.dumps(asdict(event)) + "\n" for event in events)

    @contextmanager
    def call(self, op: str, **sent: Any) -> Iterator[Json]:
        """Time the block, which fills in what it got. An exception is an answer like any other."""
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
    starts = []
    for path in sorted(folder.rglob(TASK_STARTS)):
        for line in path.read_text(errors="replace").splitlines():
            try:
                start = json.loads(line)
            except ValueError:
                continue  # Torn by a crash.
            starts.append(Event("start", start["time"] - skew, start["time"] - skew, start))
    return starts


def local_task_starts(folder: Path) -> list[Event]:
    """Those of a cluster that is being recorded now, by the true time even if a clock was stepped."""
    starts, now = [], time.time()
    for start in task_starts(folder):
        moment = start.start - CLOCK_STEP * round((start.start - now) / CLOCK_STEP)
        starts.append(replace(start, start=moment, end=moment))
    return starts
