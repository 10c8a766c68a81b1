"""The driver's side of the cache: which run may use one, what it leaves, and how it goes on without."""

from collections.abc import Collection, Sequence
from contextlib import suppress
from typing import Final

from graphquilt.dataflow import cache
from graphquilt.dataflow.tasks import Replan, Result, RunSpec, Step
from graphquilt.errors import BlobMissedError
from graphquilt.inputs.known import known_blobs
from graphquilt.pipeline.index.origins import cache_use
from graphquilt.runs import sharing
from graphquilt.runs.copies import SHORT_PING_SECONDS, out_of_reach
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.pipeline_loader import load_pipeline
from graphquilt.runs.records import RunRecord
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.formats import FOR_NEXT_RUN

_SETTINGS_OF_THE_CACHE: Final = {"relation_weights", "holdout_share"}
"""They decide which edges and which tickets are kept. The other settings are applied anew by each run."""


def offered_to(run: RunRecord, ledger: Ledger, blobs: Blobs) -> RunSpec:
    """The run's spec, with the cache of the run that it continues if that suits it and is all there."""
    use = None
    previous = ledger.stored(run.continues) if run.continues and run.spec.continues else None
    if previous and (index := previous.record.cache) and _suits(previous.record, run):
        with suppress(BlobMissedError):
            refs = cache.outputs(blobs, index)
            refs = [
                ref
                for ref, sound in zip(refs, blobs.audit(refs, deep=False, quick=True), strict=True)
                if not sound
            ]
            if sharing.still_there(blobs, refs) == refs and all(blobs.audit(refs, deep=False)):
                use = cache_use(run.spec, blobs, index)
    if use and not run.spec.settings.low_disk and blobs.nodes:
        use = use.model_copy(update={"on_workers": True})
    return run.spec.model_copy(update={"cache": use})


def _suits(previous: RunRecord, run: RunRecord) -> bool:
    def terms(each: RunRecord) -> object:
        settings = each.spec.settings.model_dump(include=_SETTINGS_OF_THE_CACHE)
        return (
            each.code_version,
            load_pipeline().layout(each.spec).shards,
            each.spec.snapshot.has_times,
            each.spec.snapshot.is_counted,
            settings,
        )

    # The stamps of the kept splits come from the previous run's own blobs.
    is_next = previous.spec.snapshot.erased == run.spec.snapshot.erased_before
    return is_next and not (run.terms.reread or run.spec.lost) and terms(previous) == terms(run)


def leave(blobs: Blobs, run: RunRecord, results: Sequence[tuple[Step, Sequence[Result]]]) -> BlobRef | None:
    """Write the index of a complete run's cache.

    It leaves none if it has borrowed one that is lost, or if it made room and has not made all of it again.
    """
    with suppress(BlobMissedError):
        copies = known_blobs(blobs, run.spec.snapshot.known_files)
        index = cache.write_index(blobs, run.space_of("index") + FOR_NEXT_RUN, results, copies)
        doubtful = cache.outputs(blobs, index) if index and run.snapshot_space != run.space else []
        if not doubtful or sharing.still_there(blobs, doubtful) == doubtful:
            return index
    return None


def plan_without_lost_cache(
    run: RunRecord, blobs: Blobs, missed: Collection[str], *, overdue: bool = True
) -> Replan | None:
    """A replan if one of the `missed` digests is of the cache, and is gone, or away and `overdue`."""
    if run.spec.cache is None:
        return None
    index = run.spec.cache.index
    suspects = [index]  # It may have been freed with the rest, once the last task had read it.
    with suppress(BlobMissedError):
        suspects += cache.outputs(blobs, index)
    if not (unfound := out_of_reach(blobs, [ref for ref in suspects if ref.digest in missed])):
        return None
    is_any_store_silent = blobs.nodes and blobs.unreachable(SHORT_PING_SECONDS)  # `gone` would wait for it.
    if not overdue and (is_any_store_silent or not blobs.gone(unfound, overdue=True)):
        return None
    return Replan(run.spec.model_copy(update={"cache": None}), "part of the cache is lost", keeps_saved=True)
