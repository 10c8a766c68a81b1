"""Gives an export's tasks to the workers, and tries again elsewhere those that fail or hang."""

import asyncio
import itertools
import logging
import random
import time
from collections.abc import Sequence
from typing import Final, Literal

from pydantic import TypeAdapter

from graphquilt.errors import UnavailableError, UsageError, describe
from graphquilt.export.places import OutOfReachError
from graphquilt.export.tasks import ExportTask, Written, perform
from graphquilt.runs.exporting import exporter
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.workers import EXPORT_REQUEST, Workers
from graphquilt.storage.blobs import Blobs

log = logging.getLogger(__name__)

POLL_SECONDS: Final = 0.2
ATTEMPT_SECONDS: Final = 15.0
"""How long a task's first attempt may take. Each later one gets this much more."""

Failure = tuple[Literal["out of reach", "refused", "unavailable"], str]
_REPLY: Final = TypeAdapter[Written | Failure](Written | Failure)


def answer(blobs: Blobs, request: bytes) -> bytes:
    """A worker's side: take a task as JSON, and return its result or its failure as JSON."""
    try:
        return _REPLY.dump_json(perform(blobs, ExportTask.model_validate_json(request)))
    except OutOfReachError as error:
        return _REPLY.dump_json(("out of reach", str(error)))
    except UsageError as error:
        return _REPLY.dump_json(("refused", str(error)))
    except Exception as error:
        return _REPLY.dump_json(("unavailable", describe(error)))


async def serve(ledger: Ledger, blobs: Blobs, workers: Workers, fence: int) -> None:
    """End the exports that fall due, until this is cancelled."""
    loop = asyncio.get_running_loop()
    serving = asyncio.current_task()
    assert serving is not None

    def perform_all(tasks: Sequence[ExportTask]) -> list[Written]:
        return asyncio.run_coroutine_threadsafe(_perform_all(workers, tasks, serving), loop).result()

    while True:
        try:
            await asyncio.to_thread(exporter.end_due, ledger, blobs, perform_all, fence)
        except UnavailableError:
            pass
        except Exception:  # The next leader would meet it too, so it must not end our term.
            log.exception("cannot end the exports")
        await asyncio.sleep(POLL_SECONDS)


async def _perform_all(
    workers: Workers, tasks: Sequence[ExportTask], serving: asyncio.Task[None]
) -> list[Written]:
    slots = asyncio.Semaphore(max(1, sum(workers.slots().values())))
    out_of_reach: dict[str, str] = {}

    async def insist(task: ExportTask) -> Written:
        request = EXPORT_REQUEST + task.model_dump_json().encode()
        async with slots:
            give_up = time.monotonic() + exporter.PATIENCE_SECONDS
            attempts = itertools.count(1)
            problem = "there is no worker"
            while time.monotonic() < give_up:
                if serving.done():
                    raise asyncio.CancelledError
                if usable := list(workers.slots().keys() - out_of_reach.keys()):
                    worker = random.choice(usable)
                    reply = await _ask(workers, worker, request, seconds=ATTEMPT_SECONDS * next(attempts))
                    if isinstance(reply, Written):
                        return reply
                    kind, problem = reply
                    if kind == "refused":
                        raise UsageError(problem)
                    if kind == "out of reach":
                        out_of_reach[worker] = f"{worker}: {problem}"
                        continue
                elif workers.slots():
                    raise OutOfReachError(min(out_of_reach.values()))
                await asyncio.sleep(POLL_SECONDS)
        raise UnavailableError(problem)

    jobs = [asyncio.create_task(insist(task)) for task in tasks]
    try:
        return await asyncio.gather(*jobs)
    finally:
        for job in jobs:
            job.cancel()


async def _ask(workers: Workers, worker: str, request: bytes, *, seconds: float) -> Written | Failure:
    try:
        return _REPLY.validate_json(await asyncio.wait_for(workers.call(worker, request), seconds))
    except (UnavailableError, TimeoutError) as error:
        return "unavailable", f"{worker}: {describe(error)}"
