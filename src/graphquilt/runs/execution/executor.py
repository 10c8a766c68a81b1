"""The worker's side of a task request: it runs the task, measures it and reports the outcome."""

import logging
import os
import resource
import time
from contextlib import suppress
from functools import lru_cache, partial
from pathlib import Path
from typing import Final

from graphquilt import logs
from graphquilt.crashpoints import crash_point
from graphquilt.dataflow.tasks import Result, RunSpec, Step, Task
from graphquilt.errors import BlobLostError, BrokenPromiseError, UnavailableError, UsageError, describe
from graphquilt.runs.execution.attempt_log import AttemptLog
from graphquilt.runs.pipeline_loader import Pipeline
from graphquilt.runs.records import PARTITION_STEP, Cost
from graphquilt.runs.step_indexes import read_step_index
from graphquilt.runs.task_requests import (
    LATE,
    Outcome,
    TaskFailure,
    TaskRequest,
    TaskSuccess,
)
from graphquilt.storage.blobs import Blobs, is_scratch

log = logging.getLogger(__name__)

LONGEST_OUTCOME_BYTES: Final = 1 << 20
"""Outcomes are limited because a result goes into the catalog, which refuses large values."""
_STEP_INDEXES_CACHED: Final = 8


class Executor:
    def __init__(self, pipeline: Pipeline, blobs: Blobs, data_dir: Path) -> None:
        self._pipeline, self._log = pipeline, AttemptLog(data_dir, blobs)
        self._blobs = self._log.blobs
        self._step_index = lru_cache(_STEP_INDEXES_CACHED)(partial(read_step_index, self._blobs))
        self._spec: RunSpec | None = None
        self._steps: dict[str, Step] = {}
        self.catalog = ""
        """The catalog's identity, as the latest task request gave it. It is empty until there is one."""

    def answer(self, request: bytes, expires: float) -> bytes:
        """Take a request as JSON and return an outcome as JSON, whatever goes wrong.

        `expires` is when the request stops being valid, by this machine's monotonic clock.
        """
        try:
            outcome = (
                self._perform(TaskRequest.model_validate_json(request), expires).model_dump_json().encode()
            )
            if len(outcome) > LONGEST_OUTCOME_BYTES:
                raise ValueError(
                    f"its result has {len(outcome):,} bytes, and may have {LONGEST_OUTCOME_BYTES:,}"
                )
        except Exception as error:
            log.exception("task failed")
            return TaskFailure(kind="crash", message=describe(error)).model_dump_json().encode()
        return outcome

    def _perform(self, request: TaskRequest, expires: float) -> Outcome:
        # The time is taken before the check, so that a pause between the two cannot log a late start.
        started, began, cpu = time.time(), time.monotonic(), time.process_time()
        if request.task.step == PARTITION_STEP and began > expires:
            return LATE
        with suppress(OSError):
            Path("/proc/self/clear_refs").write_text("5")  # Resets the peak of resident memory.
        try:
            result = self._run(request, started)
        except UsageError as error:
            return TaskFailure(kind="usage", message=str(error))
        except BrokenPromiseError as error:
            return TaskFailure(kind="broken promise", message=str(error))
        except UnavailableError as error:
            return TaskFailure(kind="unavailable", message=str(error))
        except BlobLostError as error:
            return TaskFailure(kind="lost", message=str(error), digests=error.digests)
        except Exception as error:
            log.exception("task failed", extra={"run": request.run_id, "task": str(request.task)})
            return TaskFailure(kind="crash", message=describe(error))
        crash_point("before-reporting")
        cost = Cost(
            started=round(started, 4),
            seconds=round(time.monotonic() - began, 4),
            cpu_seconds=round(time.process_time() - cpu, 4),
            peak_rss=resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024,
        )
        return TaskSuccess(result=result, cost=cost)

    def _indexed_results(self, step: Step, request: TaskRequest) -> dict[str, list[Result]]:
        """The results of the large steps that this step reads in full."""
        return {
            source: self._step_index(ref, tuple(blob for name, blob in step.reads_all if name == source))
            for source, ref in request.step_indexes.items()
        }

    def _run(self, request: TaskRequest, started: float) -> Result:
        if (version := str(self._pipeline.CODE_VERSION)) != request.code_version:
            raise UnavailableError(
                f"waiting for a worker with code version {request.code_version}, not {version}"
            )
        if request.spec != self._spec:
            self._steps = {step.name: step for step in self._pipeline.plan(request.spec)}
            self._spec = request.spec
        self.catalog = request.catalog
        self._blobs.avoid(request.avoid)
        step = self._steps[request.task.step]
        with (
            logs.context(run=request.run_id, stage=step.stage, task=str(request.task)),
            self._log.attempt(request, started),
        ):
            task = Task(
                spec=request.spec,
                index=request.task.number,
                blobs=self._blobs,
                space=request.space,
                every=request.every | self._indexed_results(step, request),
                own=request.own,
                last_segment=request.last_segment,
                threads=min(request.threads, len(os.sched_getaffinity(0))),  # Slots may outnumber cores.
            )
            result = step.work(task)
        if any(is_scratch(ref.space) for name, ref in result.blobs.items() if name in step.keeps):
            raise BrokenPromiseError("it passed scratch on as an output to be kept, and must write it again")
        return result
