"""Makes the second copy of a step's cached blobs by doing the step again, where that copy belongs.

A partition's second holder has last night's arcs too, so it need only fetch what has changed. Nothing waits
for this *twin*. Until it is done the step's inputs are kept, so a lost first copy can be made again at once.
"""

import logging
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from typing import Any, cast

from graphquilt.dataflow.tasks import Output, Result, Step, Task
from graphquilt.storage.blobs import BlobRef, Blobs, Sealed
from graphquilt.storage.formats import FOR_NEXT_RUN

log = logging.getLogger(__name__)


class _Diverted:
    """A blob store that writes in another way."""

    put_sections = Blobs.put_sections
    put_table = Blobs.put_table

    def __init__(
        self, blobs: Blobs, put: Callable[[Sealed], BlobRef], stash: Callable[[Sealed], object]
    ) -> None:
        self._blobs = blobs
        self.put = put
        self.stash = stash

    def __getattr__(self, name: str) -> Any:
        return getattr(self._blobs, name)


def of(step: Step) -> Sequence[Step]:
    """The step, changed so that it writes one copy, and its twin."""
    twin = Step(
        name=f"{step.name}_again",
        stage=step.stage,
        tasks=step.tasks,
        work=partial(_again, step),
        reads_all=step.reads_all,
        reads_own=(*step.reads_own, *(Output(step.name, output) for output in step.caches)),
        twin_of=step.name,
    )
    return replace(step, work=partial(_first, step)), twin


def _first(step: Step, task: Task) -> Result:
    def put(blob: Sealed) -> BlobRef:
        return task.blobs.put_here(blob) if blob.ref.space.endswith(FOR_NEXT_RUN) else task.blobs.put(blob)

    return step.work(replace(task, blobs=cast(Blobs, _Diverted(task.blobs, put, task.blobs.stash))))


def _again(step: Step, task: Task) -> Result:
    """Anywhere but on a holder, or if the bytes differ, the copy is made by sending it."""
    refs = [task.own[step.name].blobs[output] for output in step.caches]
    copies = task.blobs.audit(refs, deep=False, quick=True)
    wanted = {ref.digest: ref for ref, count in zip(refs, copies, strict=True) if count < 2}

    def put(blob: Sealed) -> BlobRef:
        if ref := wanted.pop(blob.ref.digest, None):
            task.blobs.put_here(Sealed(ref, blob.data))
        return blob.ref

    if wanted and all(map(task.blobs.is_holder, refs)):
        step.work(replace(task, blobs=cast(Blobs, _Diverted(task.blobs, put, put))))
        if wanted:
            log.warning("%s gave another result when it was done again", step.name)
    task.blobs.repair(refs, deep=False, patient=False)
    return Result()
