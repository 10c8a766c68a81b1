"""The worker's side of an order: run the task, measure it, and say what came of it."""

import json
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
from graphquilt.runs.orders import LATE, Done, Order, Outcome, Trouble, read_roster
from graphquilt.runs.pipelines import Pipeline
from graphquilt.runs.records import PARTITION_STEP, Cost
from graphquilt.storage.blobs import Blobs

log = logging.getLogger(__name__)

LONGEST_OUTCOME_BYTES: Final = 1 << 20
"""A result goes into the catalog, which refuses large values."""
_ROSTERS_CACHED: Final = 8
_STARTS_FILE_BYTES: Final = 64 << 20


class Performer:
    def __init__(self, pipeline: Pipeline, blobs: Blobs, starts_file: Path) -> None:
        self._pipeline, self._blobs, self._starts_file = pipeline, blobs, starts_file
        self._roster = lru_cache(_ROSTERS_CACHED)(partial(read_roster, blobs))
        self._spec: RunSpec | None = None
        self._steps: dict[str, Step] = {}

    def answer(self, order: bytes, expires: float) -> bytes:
        """From JSON to JSON, whatever goes wrong. `expires` is by this machine's monotonic clock."""
        try:
            outcome = self._perform(Order.model_validate_json(order), expires).model_dump_json().encode()
            if len(outcome) > LONGEST_OUTCOME_BYTES:
                raise ValueError(
                    f"its result has {len(outcome):,} bytes, and may have {LONGEST_OUTCOME_BYTES:,}"
                )
        except Exception as error:
            log.exception("task failed")
            return Trouble(kind="crash", message=describe(error)).model_dump_json().encode()
        return outcome

    def _perform(self, order: Order, expires: float) -> Outcome:
        # The start is dated before the check, so a pause between the two cannot make it a late start.
        started, began, cpu = time.time(), time.monotonic(), time.process_time()
        if order.task.step == PARTITION_STEP and began > expires:
            return LATE
        with suppress(OSError):
            Path("/proc/self/clear_refs").write_text("5")  # Resets the peak of resident memory.
        try:
            result = self._run(order, started)
        except UsageError as error:
            return Trouble(kind="usage", message=str(error))
        except BrokenPromiseError as error:
            return Trouble(kind="broken promise", message=str(error))
        except UnavailableError as error:
            return Trouble(kind="unavailable", message=str(error))
        except BlobLostError as error:
            return Trouble(kind="lost", message=str(error), digests=error.digests)
        except Exception as error:
            log.exception("task failed", extra={"run": order.run_id, "task": str(order.task)})
            return Trouble(kind="crash", message=describe(error))
        crash_point("before-reporting")
        cost = Cost(
            started=round(started, 4),
            seconds=round(time.monotonic() - began, 4),
            cpu_seconds=round(time.process_time() - cpu, 4),
            peak_rss=resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024,
        )
        return Done(result=result, cost=cost)

    def _run(self, order: Order, started: float) -> Result:
        if (version := str(self._pipeline.CODE_VERSION)) != order.code_version:
            raise UnavailableError(
                f"waiting for a worker with code version {order.code_version}, not {version}"
            )
        if order.spec != self._spec:
            self._steps = {step.name: step for step in self._pipeline.plan(order.spec)}
            self._spec = order.spec
        step = self._steps[order.task.step]
        with logs.context(run=order.run_id, stage=step.stage, task=str(order.task)):
            self._note_start(order, started)
            task = Task(
                spec=order.spec,
                index=order.task.number,
                blobs=self._blobs,
                space=order.space,
                every=order.every | {name: self._roster(ref) for name, ref in order.rosters.items()},
                own=order.own,
                last_leg=order.last_leg,
                threads=min(order.threads, len(os.sched_getaffinity(0))),  # Slots may outnumber cores.
            )
            return step.work(task)

    def _note_start(self, order: Order, started: float) -> None:
        """A witness that owes nothing to the coordinator. A full disk must not stop the task."""
        line = {"time": started, "run": order.run_id, **order.task._asdict()}
        with suppress(OSError), self._starts_file.open("a") as file:
            file.write(json.dumps(line) + "\n")
            if file.tell() > _STARTS_FILE_BYTES:
                self._starts_file.replace(self._starts_file.with_suffix(".old"))
