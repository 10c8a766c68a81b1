"""A task process's side of a request: it runs the task, measures it and reports the outcome."""

import heapq
import logging
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache, partial
from operator import itemgetter
from pathlib import Path
from typing import Final, cast

from graphquilt import logs
from graphquilt.cores import usable_cores
from graphquilt.crashpoints import crash_point
from graphquilt.dataflow.tasks import Result, RunSpec, Step, Task
from graphquilt.driver.attempt_log import AttemptLog
from graphquilt.driver.broadcast import BroadcastBlobs, shared_memory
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

log = logging.getLogger(__name__)

LONGEST_OUTCOME_BYTES: Final = 1 << 20
"""Outcomes are limited because a result goes into the catalog, which refuses large values."""
_STEP_INDEXES_CACHED: Final = 8
_MOST_WAITS: Final = 4


class _EveryResult(dict[str, list[Result]]):
    """Reads a step index when it is asked for. Some are needed only to make a stashed input again."""

    def __init__(self, inline: dict[str, list[Result]], look_up: Callable[[str], list[Result]]) -> None:
        super().__init__(inline)
        self._look_up = look_up

    def __missing__(self, source: str) -> list[Result]:
        return self._look_up(source)


class Executor:
    def __init__(
        self,
        pipeline: Pipeline,
        blobs: Blobs,
        permits: Permits,
        data_dir: Path,
        memory: memoryview | None = None,
    ) -> None:
        """`memory` is shared with the machine's other task processes."""
        self._pipeline = pipeline
        self._permits = permits
        self._log = AttemptLog(data_dir, blobs)
        self._blobs = self._log.blobs
        broadcast = BroadcastBlobs(self._blobs, memory or shared_memory(), data_dir / "broadcast.lock")
        self._broadcast = cast("Blobs", broadcast)
        self._step_index = lru_cache(_STEP_INDEXES_CACHED)(partial(read_step_index, self._broadcast))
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
        # The start was timed before this check, so a pause between the two cannot log a late one.
        if step.saved and not self._permits.allow(request.work_space, number):
            raise UnavailableError(f"waiting for the driver to permit the training of partition {number}")

        def look_up(source: str) -> list[Result]:
            outputs = tuple(output for name, output in step.reads_all if name == source)
            return self._step_index(request.step_indexes[source], outputs)

        with (
            logs.context(run=request.run_id, stage=step.stage, task=str(request.task)),
            self._log.attempt(request, started),
        ):
            every = _EveryResult(request.every, look_up)
            task = Task(
                spec=request.spec,
                index=number,
                blobs=self._blobs,
                space=request.space,
                every=every,
                own=request.own,
                broadcast=self._broadcast if step.tasks > 1 else None,
                threads=min(request.threads, usable_cores()),  # Slots may outnumber cores.
            )
            result = step.work(task)
        if any(is_scratch(ref.space) for name, ref in result.blobs.items() if name in step.keeps):
            raise BrokenPromiseError("it passed scratch on as an output to be kept, and must write it again")
        return result
