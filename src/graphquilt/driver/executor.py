"""A task process's side of a request: it runs the task, measures it and reports the outcome."""

import heapq
import json
import logging
import os
import resource
import time
import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext, suppress
from functools import lru_cache, partial
from operator import itemgetter
from pathlib import Path
from typing import Any, Final, cast

import numpy as np
from numpy.typing import NDArray

from graphquilt import logs
from graphquilt.cores import usable_cores
from graphquilt.crashpoints import crash_point
from graphquilt.dataflow.tasks import Result, RunSpec, Step, Task
from graphquilt.driver.broadcast import BroadcastBlobs, InboxPool, SharingBlobs, shared_memory
from graphquilt.driver.permits import Permits
from graphquilt.driver.requests import (
    REQUEST,
    AnyRequest,
    ExportRequest,
    RepairRequest,
    TaskFailure,
    TaskRequest,
    TaskSuccess,
    read_step_index,
)
from graphquilt.errors import BrokenPromiseError, UnavailableError
from graphquilt.runs.copies import short_of_copies
from graphquilt.runs.pipeline_loader import Pipeline
from graphquilt.runs.records import Stopwatch
from graphquilt.storage.blobs import Blobs, is_scratch
from graphquilt.storage.blobs.background import BackgroundPuts
from graphquilt.storage.shares import Shares

log = logging.getLogger(__name__)

LONGEST_OUTCOME_BYTES: Final = 1 << 20
"""Outcomes are limited because a result goes into the catalog, which refuses large values."""
_STEP_INDEXES_CACHED: Final = 16
_MOST_WAITS: Final = 4
_FILE_BYTES: Final = 64 << 20
_PUTS: Final = {"put", "put_sections", "put_table", "stash", "confirm_puts"}


class AttemptLog:
    """Logs on each machine when its attempts start, and where their time goes.

    Fault tests read the starts, so that they need not trust the driver's account. The costs are what `python
    -m benchmarks trace` draws. Unlike receipts they include attempts that failed or lost a race, and they
    outlast the run. Errors in writing are ignored, because a full disk must not stop a task.

    Appends to `task-starts.jsonl` and `task-costs.jsonl` in a node's folder.
    """

    def __init__(self, folder: Path, blobs: Blobs) -> None:
        self._folder = folder
        self._background = BackgroundPuts(blobs)
        self._timed = _TimedBlobs(cast("Blobs", self._background))
        self.blobs = cast("Blobs", self._timed)
        """Tasks use these blobs, so that their time in storage is counted."""

    @property
    def storage_seconds(self) -> float:
        """For how long the latest attempt waited for stores."""
        wall, on_a_core, queued = self._timed.reading + self._timed.putting
        return round(max(float(wall - on_a_core - queued), 0), 4)

    @contextmanager
    def putting_in_the_background(self) -> Iterator[None]:
        self._background.cpu_seconds = 0
        with self._background.deferring():
            yield
            self._timed.confirm_puts()
        self._timed.putting[1] += self._background.cpu_seconds

    @contextmanager
    def attempt(self, request: TaskRequest, started: float) -> Iterator[None]:
        line = {"time": started, "run": request.run_id, **request.task._asdict()}
        self._append("task-starts.jsonl", line)
        self._timed.reading[:] = self._timed.putting[:] = 0
        self._timed.clocks = _Clocks()
        clocks, before = self._timed.clocks.now(), resource.getrusage(resource.RUSAGE_SELF)
        try:
            yield
        finally:
            after = resource.getrusage(resource.RUSAGE_SELF)
            costs = {
                "threads": request.threads,
                "whole": (self._timed.clocks.now() - clocks).round(4).tolist(),
                "reading": self._timed.reading.round(4).tolist(),
                "putting": self._timed.putting.round(4).tolist(),
                "user": round(after.ru_utime - before.ru_utime, 4),
                "system": round(after.ru_stime - before.ru_stime, 4),
                "faults": after.ru_minflt - before.ru_minflt,
                "disk_read": 512 * (after.ru_inblock - before.ru_inblock),
            }
            self._append("task-costs.jsonl", line | costs)

    def _append(self, name: str, line: Mapping[str, object]) -> None:
        path = self._folder / name
        with suppress(OSError), path.open("a") as file:
            file.write(json.dumps(line) + "\n")
            if file.tell() > _FILE_BYTES:
                path.replace(path.with_suffix(".old"))


class _Clocks:
    """Of the thread that makes them. To open their file would take longer than to read a small part."""

    def __init__(self) -> None:
        self._statistics = -1
        with suppress(OSError):
            self._statistics = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
            weakref.finalize(self, os.close, self._statistics)

    def now(self) -> NDArray[np.float64]:
        """Wall seconds, and the seconds that the thread has spent on a core and in the queue for one."""
        queued = int(os.pread(self._statistics, 64, 0).split()[1]) / 1e9 if self._statistics >= 0 else 0
        return np.array([time.monotonic(), time.thread_time(), queued])


class _TimedBlobs:
    """Passes every call on to a blob store, and adds up the `clocks` of its reads and of its puts."""

    def __init__(self, blobs: Blobs) -> None:
        self._blobs = blobs
        self.clocks = _Clocks()
        self.reading, self.putting = np.zeros(3), np.zeros(3)

    def __getattr__(self, name: str) -> Any:
        member = getattr(self._blobs, name)
        if not callable(member):
            return member
        return partial(self._time, member, self.putting if name in _PUTS else self.reading)

    def _time(
        self, function: Callable[..., object], total: NDArray[np.float64], /, *args: object, **options: object
    ) -> object:
        before = self.clocks.now()
        try:
            return function(*args, **options)
        finally:
            total += self.clocks.now() - before


class _EveryResult(dict[str, Sequence[Result]]):
    """Reads a step index when it is asked for. Some are needed only to make a stashed input again."""

    def __init__(self, inline: dict[str, list[Result]], look_up: Callable[[str], Sequence[Result]]) -> None:
        super().__init__(inline)
        self._look_up = look_up

    def __missing__(self, source: str) -> Sequence[Result]:
        return self._look_up(source)


class Executor:
    def __init__(
        self,
        pipeline: Pipeline,
        blobs: Blobs,
        permits: Permits,
        data_dir: Path,
        memory: memoryview | None = None,
        machine: str = "",
    ) -> None:
        """`memory` is shared with the machine's other task processes."""
        self._pipeline = pipeline
        self._permits = permits
        self._log = AttemptLog(data_dir, blobs)
        self._blobs = self._log.blobs
        self._machine = machine
        self._memory = memory or shared_memory()
        self._broadcast = BroadcastBlobs(self._blobs, self._memory, data_dir / "broadcast.lock")
        self._sharing = cast("Blobs", SharingBlobs(self._blobs, self._broadcast))
        self._step_index = lru_cache(_STEP_INDEXES_CACHED)(
            partial(read_step_index, cast("Blobs", self._broadcast))
        )
        self._spec: RunSpec | None = None
        self._steps: dict[str, Step] = {}
        self.catalog = ""
        """The catalog's identity, as the latest request gave it. It is empty until there is one."""

    def answer(self, request: bytes) -> bytes:
        """Take a request as JSON and return an outcome as JSON, whatever goes wrong."""
        stopwatch = Stopwatch()
        with suppress(OSError):
            Path("/proc/self/clear_refs").write_text("5")  # Resets the peak of resident memory.
        try:
            result = self._perform(REQUEST.validate_json(request), stopwatch.started)
            crash_point("before-reporting")
            success = TaskSuccess(
                result=result,
                cost=stopwatch.cost(),
                storage_seconds=self._log.storage_seconds,
                waits=dict(heapq.nlargest(_MOST_WAITS, self._blobs.take_waits().items(), key=itemgetter(1))),
            )
            answer = success.model_dump_json().encode()
            if len(answer) > LONGEST_OUTCOME_BYTES:
                raise ValueError(
                    f"its result has {len(answer):,} bytes, and may have {LONGEST_OUTCOME_BYTES:,}"
                )
        except Exception as error:
            failure = TaskFailure.of(error)
            if failure.kind == "crash":
                log.exception("task failed")
            return failure.model_dump_json().encode()
        return answer

    def _perform(self, request: AnyRequest, started: float) -> Result:
        if (version := str(self._pipeline.CODE_VERSION)) != request.code_version:
            raise UnavailableError(
                f"waiting for a worker with code version {request.code_version}, not {version}"
            )
        self.catalog = request.catalog
        self._blobs.follow(request.directions)
        self._blobs.avoid(request.avoid)
        self._blobs.weigh(request.speeds)
        if isinstance(request, RepairRequest) and request.only_count:
            short = set(short_of_copies(self._blobs, list(request.repair), quick=True))
            return Result(facts={"whole": [at for at, ref in enumerate(request.repair) if ref not in short]})
        if isinstance(request, RepairRequest):
            self._blobs.avoid({*request.avoid, *request.without})
            self._blobs.repair(request.repair, deep=False, without=request.without, patient=False)
            return Result()
        if isinstance(request, ExportRequest):
            from graphquilt.published.export import tasks  # Most processes never need it.

            written = tasks.perform(self._blobs, tasks.ExportTask.model_validate_json(request.export))
            return Result(facts=written.model_dump())
        return self._run(request, started)

    def _run(self, request: TaskRequest, started: float) -> Result:
        if request.spec != self._spec:
            self._steps = {step.name: step for step in self._pipeline.plan(request.spec)}
            self._spec = request.spec
        step = self._steps[request.task.step]
        number = request.task.number
        shares = self._blobs.shares_of(request.space, request.speeds)
        self._broadcast.run = request.work_space
        # The start was timed before this check, so a pause between the two cannot log a late one.
        if step.saved and not self._permits.allow(request.work_space, number):
            raise UnavailableError(f"waiting for the driver to permit the training of partition {number}")

        def look_up(source: str) -> Sequence[Result]:
            outputs = tuple(output for name, output in step.reads_all if name == source)
            return self._step_index(request.step_indexes[source], outputs)

        with (
            logs.context(run=request.run_id, stage=step.stage, task=str(request.task)),
            self._log.attempt(request, started),
            self._log.putting_in_the_background() if shares.home(number) else nullcontext(),
        ):
            every = _EveryResult(request.every, look_up)
            task = Task(
                spec=request.spec,
                index=number,
                blobs=self._sharing if shares.home(number) else self._blobs,
                space=request.space,
                every=every,
                own=request.own,
                broadcast=cast("Blobs", self._broadcast) if step.tasks > 1 else None,
                read_inbox=self._pool(request, step, shares),
                threads=min(request.threads, usable_cores()),  # Slots may outnumber cores.
            )
            result = step.work(task)
        if any(is_scratch(ref.space) for name, ref in result.blobs.items() if name in step.keeps):
            raise BrokenPromiseError("it passed scratch on as an output to be kept, and must write it again")
        return result

    def _pool(self, request: TaskRequest, step: Step, shares: Shares) -> InboxPool | None:
        """Only a task that runs at home knows which others will follow it."""
        number = request.task.number
        if not (shares.home(number) == self._machine and shares.machines > 1):
            return None
        stride = shares.machines * request.slots
        mates = [n for n in range(number % stride, step.tasks, stride) if shares.home(n) == self._machine]
        lane = list(self._steps).index(step.name)
        return InboxPool(self._blobs, self._memory, lane, shares.machines, number, mates)
