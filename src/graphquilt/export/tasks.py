"""What the leader asks of a worker during an export, and how the worker does it.

These tasks are not pure as a run's are: they change the place, and two attempts give different drafts. But
any of them may be repeated, or may run late, without harm.
"""

import logging
import time
from typing import Annotated, Literal

from pydantic import Field

from graphquilt.crashpoints import crash_point
from graphquilt.errors import GraphquiltError, UsageError, describe
from graphquilt.export import parquet, staging
from graphquilt.export.options import ExportOptions
from graphquilt.export.places import MARKER_PREFIX, Draft, OutOfReachError, Place, TakenOverError, open_place
from graphquilt.pipeline.published import Shard
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import Blobs

log = logging.getLogger(__name__)


class Write(Frozen):
    """Draft the files of one shard."""

    selection: parquet.Selection
    number: int
    shard: Shard


class Commit(Frozen):
    """Take one of the steps that make the drafts the export. `staging` explains them."""

    step: Literal["clear", "reveal", "mark"]
    run_id: str
    digest: str
    drafts: list[Draft]


class ExportTask(Frozen):
    """A worker deletes the ticket and the marker, so it accepts no name that could be anything else."""

    options: ExportOptions
    ticket: Annotated[str, Field(pattern=rf"^{staging.TICKET_PREFIX}\w+$")]
    marker: Annotated[str, Field(pattern=rf"^{MARKER_PREFIX}\w+$")] | None
    action: Literal["begin", "discard"] | Write | Commit


class Done(Frozen):
    drafts: list[Draft]
    vectors: int
    cpu_seconds: float


class Failed(Frozen):
    kind: Literal["out of reach", "taken over", "refused", "unavailable"]
    message: str


def answer(blobs: Blobs, request: bytes) -> bytes:
    """Take an `ExportTask` as JSON and return `Done` or `Failed` as JSON, whatever goes wrong."""
    cpu = time.process_time()
    reply: Done | Failed
    try:
        task = ExportTask.model_validate_json(request)
        place = open_place(task.options.place, task.marker)
        vectors = _perform(blobs, place, task)
        reply = Done(drafts=place.drafts, vectors=vectors, cpu_seconds=round(time.process_time() - cpu, 4))
    except OutOfReachError as error:
        reply = Failed(kind="out of reach", message=str(error))
    except TakenOverError as error:
        reply = Failed(kind="taken over", message=str(error))
    except UsageError as error:
        reply = Failed(kind="refused", message=str(error))
    except Exception as error:
        reply = Failed(kind="unavailable", message=describe(error))
        is_unexpected = not isinstance(error, GraphquiltError)
        log.warning("export task failed", extra={"reason": reply.message}, exc_info=is_unexpected)
    return reply.model_dump_json().encode()


def _perform(blobs: Blobs, place: Place, task: ExportTask) -> int:
    """Returns how many vectors were written."""
    match action := task.action:
        case Commit():
            _commit(place, task, action)
        case "discard":
            _require_ticket(place, task)
            staging.discard(place, task.ticket)
        case "begin":
            _require_ticket(place, task)
            staging.begin(place, task.ticket)
        case Write():
            _require_ticket(place, task)
            crash_point("before-drafting-export")
            return parquet.write_shard(blobs, place, action.selection, action.number, action.shard)
    return 0


def _commit(place: Place, task: ExportTask, commit: Commit) -> None:
    claim = staging.Claim.of(commit.run_id, commit.digest, task.options, commit.drafts)
    if not place.has(place.marker) and _is_marked(place, claim):
        place.unlink(task.ticket)  # An earlier attempt finished the export, and its answer was lost.
        return
    _require_ticket(place, task)
    match commit.step:
        case "clear":
            staging.clear(place, claim, commit.drafts)
        case "reveal":
            place.reveal(commit.drafts)
        case "mark":
            staging.mark(place, claim, commit.drafts)
            place.unlink(task.ticket)


def _is_marked(place: Place, claim: staging.Claim) -> bool:
    found = staging.complete_export(place)
    return found is not None and found.run_id == claim.run_id and set(found.files) >= set(claim.files)


def _require_ticket(place: Place, task: ExportTask) -> None:
    if not place.has(task.ticket):
        raise OutOfReachError(f"it does not see the file {task.ticket}, which the client made in {place}")
