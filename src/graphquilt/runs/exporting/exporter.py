"""The leader's duty to see every export through, whether or not its client is still there.

The leader itself never touches a destination, so a coordinator needs no mount and no credentials.
"""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, Final, Literal, TypeVar

from pydantic import TypeAdapter

from graphquilt.crashpoints import crash_point
from graphquilt.errors import BlobLostError, GraphquiltError, UnavailableError, describe
from graphquilt.export.parquet import Selection
from graphquilt.export.places import OutOfReachError, TakenOverError, new_marker
from graphquilt.export.tasks import Commit, Done, ExportTask, Write
from graphquilt.pipeline.published import Contents
from graphquilt.runs.exporting.crew import PATIENCE_SECONDS, Crew
from graphquilt.runs.exporting.records import OPEN, ExportRecord, Exports
from graphquilt.runs.ledger import LEADER, Ledger
from graphquilt.runs.records import CONTENTS_STEP, RunRecord
from graphquilt.runs.workers import Workers
from graphquilt.storage.blobs import BlobRef, Blobs

T = TypeVar("T")
log = logging.getLogger(__name__)

POLL_SECONDS: Final = 0.2
RETRY_SECONDS: Final = 1.0
BEGINNINGS: Final = 3
"""How often an export begins again after others have taken over its place."""
RECEIPTS_PER_KEY: Final = 500
REVEALS_PER_TASK: Final = 64
_RECEIPTS: Final = TypeAdapter(dict[int, Done])


class _WithdrawnError(Exception):
    """The export is no longer this leader's to write."""


class Exporter:
    def __init__(self, ledger: Ledger, blobs: Blobs, workers: Workers, fence: int) -> None:
        self._ledger, self._blobs, self._workers, self._fence = ledger, blobs, workers, fence
        self._exports, self._busy = Exports(ledger), Counter[str]()

    async def serve(self) -> None:
        """Keep one job going for each export that needs one, and cancel the jobs that are not needed."""
        jobs: dict[tuple[str, str | None], asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                # An export whose job ends during the poll may still look open in its answer.
                jobs = {name: job for name, job in jobs.items() if not job.done()}
                try:
                    wanted = await asyncio.to_thread(self._wanted)
                except Exception as error:  # The next leader would meet it too, so it must not end our term.
                    if not isinstance(error, UnavailableError):
                        log.exception("cannot list the exports")
                    await asyncio.sleep(RETRY_SECONDS)
                    continue
                for name in jobs.keys() - wanted.keys():
                    jobs[name].cancel()
                for name in wanted.keys() - jobs.keys():
                    crew = Crew(self._workers, self._busy, self._blobs.homes_of(""))
                    job = _Job(wanted[name], self._ledger, self._blobs, crew, self._fence)
                    jobs[name] = group.create_task(job.carry_out(drop_because=name[1]))
                await asyncio.sleep(POLL_SECONDS)

    def _wanted(self) -> dict[tuple[str, str | None], ExportRecord]:
        """The exports to act on now, by their ticket and the reason to drop them, if there is one."""
        wanted: dict[tuple[str, str | None], ExportRecord] = {}
        places = set()
        # A place takes one export at a time. One that has to wait for its run to be published goes last.
        for export, run in sorted(self._exports.open(), key=lambda pair: not pair[1].has_vectors):
            if reason := self._exports.reason_to_drop(export, run):
                wanted[export.ticket, reason] = export
            elif export.options.place not in places and _contents(self._ledger, run):
                wanted[export.ticket, None] = export
                places.add(export.options.place)
        return wanted


def _contents(ledger: Ledger, run: RunRecord) -> BlobRef | None:
    """The blob that lists the run's shards. It comes before the scoring, so that the two can overlap."""
    if run.manifest or not run.terms.promote:
        return run.manifest
    receipts = ledger.receipts(run, CONTENTS_STEP)
    return next(iter(receipts[0].result.blobs.values())) if receipts else None


class _Job:
    """Takes one export from wherever an earlier leader left it to its end."""

    def __init__(self, export: ExportRecord, ledger: Ledger, blobs: Blobs, crew: Crew, fence: int) -> None:
        self._export, self._ledger, self._blobs, self._crew = export, ledger, blobs, crew
        self._exports, self._fence = Exports(ledger), {LEADER: fence}
        self._began = time.monotonic() - export.seconds
        self._receipts: dict[int, Done] = {}
        self._unrecorded: list[int] = []

    async def carry_out(self, drop_because: str | None) -> None:
        """This raises nothing. If the export cannot be ended, it stays open and gets another job."""
        about = {"run": self._export.run_id, "place": self._export.options.place}
        try:
            ending = {"state": "dropped", "reason": drop_because} if drop_because else await self._ending()
            if ending["state"] in ("dropped", "failed"):
                self._crew.waiting_for = None
                with suppress(GraphquiltError):
                    await self._perform({0: "discard"})
            await _patiently(self._ledger.catalog.delete_prefix, self._export.receipts_prefix)
            await self._record(**ending)
            log.info("export ended", extra=about | ending)
        except _WithdrawnError:
            log.info("export withdrawn", extra=about)
        except Exception:
            log.exception("cannot end an export", extra=about)

    async def _ending(self) -> dict[str, Any]:
        """Write the export, and return the fields that say how that ended."""
        for beginning in range(1, BEGINNINGS + 1):
            try:
                await self._write(resume=beginning == 1)
            except _WithdrawnError:
                raise
            except OutOfReachError as error:
                return {"state": "left to the client", "reason": f"the fleet cannot write there: {error}"}
            except Exception as error:
                if not isinstance(error, TakenOverError) or beginning == BEGINNINGS:
                    return {"state": "failed", "reason": describe(error)}
            else:
                break
        return {"state": "complete", "reason": None}

    async def _write(self, *, resume: bool) -> None:
        contents = await _patiently(self._read_contents)
        selection = await asyncio.to_thread(Selection.of, contents, self._export.options)
        if resume and self._export.tag == selection.tag:
            for batch in (await _patiently(self._ledger.catalog.scan, self._export.receipts_prefix)).values():
                self._receipts |= _RECEIPTS.validate_json(batch.value)
        else:
            await _patiently(self._ledger.catalog.delete_prefix, self._export.receipts_prefix)
            self._receipts, self._unrecorded = {}, []
            await self._record(state="writing", marker=new_marker(), tag=None, tasks=len(contents.shards))
            await self._perform({0: "begin"})
            await self._record(tag=selection.tag)
        left = ((n, shard) for n, shard in enumerate(contents.shards) if n not in self._receipts)
        await self._perform({n: Write(selection=selection, number=n, shard=shard) for n, shard in left})
        while not (run := await _patiently(self._ledger.run, self._export.run_id)).has_vectors:
            await asyncio.sleep(POLL_SECONDS / 2)
        if await _patiently(self._exports.reason_to_drop, self._export, run):
            raise _WithdrawnError
        if Selection.of(await _patiently(self._read_contents), self._export.options) != selection:
            raise _WithdrawnError  # The run was started again after its shards were drafted.
        await self._commit(run)

    async def _commit(self, run: RunRecord) -> None:
        assert run.facts, "a run that has vectors has facts"
        drafts = [draft for _, receipt in sorted(self._receipts.items()) for draft in receipt.drafts]
        whole = Commit(step="clear", run_id=run.id, digest=run.facts.digest, drafts=drafts)
        shares = (drafts[at : at + REVEALS_PER_TASK] for at in range(0, len(drafts), REVEALS_PER_TASK))
        reveals = (whole.model_copy(update={"step": "reveal", "drafts": share}) for share in shares)
        crash_point("before-clearing-export")
        await self._perform({0: whole})
        await self._perform(dict(enumerate(reveals)))
        crash_point("after-revealing-export")
        await self._perform({0: whole.model_copy(update={"step": "mark"})})
        crash_point("after-marking-export")

    def _read_contents(self) -> Contents:
        if (ref := _contents(self._ledger, self._ledger.run(self._export.run_id))) is None:
            raise _WithdrawnError
        return Contents.read(self._blobs, ref)

    async def _perform(self, actions: dict[int, Literal["begin", "discard"] | Write | Commit]) -> None:
        """Have the workers do these things, and meanwhile keep the record up to date."""

        def on_done(number: int, done: Done) -> None:
            if isinstance(actions[number], Write):
                self._receipts[number] = done
                self._unrecorded.append(number)

        export = self._export
        task = partial(ExportTask, options=export.options, ticket=export.ticket, marker=export.marker)
        tasks = {number: task(action=action) for number, action in actions.items()}
        work = asyncio.create_task(self._crew.perform(tasks, on_done))
        try:
            while not work.done() or self._unrecorded:
                await asyncio.wait([work], timeout=2 * POLL_SECONDS)
                if self._unrecorded or self._crew.waiting_for != self._export.reason:
                    await self._record(reason=self._crew.waiting_for)
            work.result()
        finally:
            work.cancel()

    async def _record(self, **fields: Any) -> None:
        """Change the record, and save a batch of new receipts in the same commit."""
        batch, self._unrecorded = self._unrecorded[:RECEIPTS_PER_KEY], self._unrecorded[RECEIPTS_PER_KEY:]
        put = {}
        if batch:
            key = f"{self._export.receipts_prefix}{batch[0]}"
            put[key] = _RECEIPTS.dump_json({number: self._receipts[number] for number in batch})
        receipts = self._receipts.values()
        fields |= {
            "done": len(receipts),
            "vectors": sum(receipt.vectors for receipt in receipts),
            "bytes": sum(draft.size for receipt in receipts for draft in receipt.drafts),
            "cpu_seconds": round(sum(receipt.cpu_seconds for receipt in receipts), 2),
            "seconds": round(time.monotonic() - self._began, 2),
        }
        changed = await _patiently(
            lambda: self._exports.change(self._export, OPEN, fence=self._fence, also_put=put, **fields)
        )
        if changed is None:
            raise _WithdrawnError
        self._export = changed


async def _patiently(job: Callable[..., T], *arguments: object) -> T:
    """Run a blocking job in a thread, and repeat it while the machines that it needs do not answer."""
    give_up = time.monotonic() + PATIENCE_SECONDS
    while True:
        try:
            return await asyncio.to_thread(job, *arguments)
        except (UnavailableError, BlobLostError):
            if time.monotonic() >= give_up:
                raise
            await asyncio.sleep(POLL_SECONDS)
