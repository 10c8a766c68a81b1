"""Going on without the parts of the previous run that are lost.

Which parts those are is written into the run's spec, and the run starts again. So its tasks stay pure, even
if a lost blob turns up later.
"""

from collections.abc import Collection
from typing import Final

from graphquilt.dataflow.tasks import Replan
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import RunRecord
from graphquilt.storage.blobs import Blobs

_PING_SECONDS: Final = 5.0
_MOST_LOST_BLOBS: Final = 2000
"""The catalog could not hold a much longer list."""


def plan_without_lost_blobs(
    run: RunRecord, ledger: Ledger, blobs: Blobs, missed: Collection[str], *, overdue: bool
) -> Replan | None:
    """A replan if some of the `missed` digests are of the previous run, and have no sound copy left.

    A storage node that is down may have one, so it is waited for until the blobs are `overdue`.
    """
    if not (previous := run.continues and ledger.stored(run.continues)):
        return None
    kept = ledger.kept(previous.record, saved_partitions=False)  # Tonight reads only what was published.
    suspects = [ref for ref in kept if ref.digest in missed]
    if not suspects or (not overdue and blobs.unreachable(_PING_SECONDS)):
        return None
    if all(blobs.audit(suspects, deep=True)):
        return None
    # One audit of the whole run saves a restart for each further blob that a task would find lost.
    lost = [ref for ref, copies in zip(kept, blobs.audit(kept, deep=True), strict=True) if not copies]
    if not lost or (not overdue and blobs.unreachable(_PING_SECONDS)):
        return None
    if run.spec.previous in lost or len(lost) > _MOST_LOST_BLOBS:
        return Replan(run.spec.model_copy(update={"previous": None}), "too much of the previous run is lost")
    digests = tuple(sorted({*run.spec.lost, *(ref.digest for ref in lost)}))
    reason = f"{len(digests):,} blob(s) of the previous run are lost, and what they held is made anew"
    return Replan(run.spec.model_copy(update={"lost": digests}), reason)
