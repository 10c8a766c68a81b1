"""Writing a whole export from this process, with a thread for each core."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from graphquilt.errors import GraphquiltError, UsageError
from graphquilt.export import parquet, staging
from graphquilt.export.options import ExportOptions
from graphquilt.export.places import Place, open_place
from graphquilt.export.small_formats import Job, SmallFormats
from graphquilt.pipeline.published import Contents
from graphquilt.storage.blobs import Blobs


class Exported(NamedTuple):
    vectors: int
    bytes: int


def export_here(
    blobs: Blobs, contents: Contents, run_id: str, digest: str, options: ExportOptions
) -> Exported:
    place = open_place(options.place)
    jobs = _jobs(blobs, place, contents, options)
    place.create()
    try:
        staging.begin(place)
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            vectors = sum(pool.map(lambda job: job(), jobs))
        drafts = list(place.drafts)
        claim = staging.Claim.of(run_id, digest, options, drafts)
        staging.clear(place, claim, drafts)
        place.reveal(drafts)
        staging.mark(place, claim, drafts)
    except BaseException:
        with suppress(GraphquiltError):
            place.withdraw()
        raise
    return Exported(vectors, sum(draft.size for draft in drafts))


def _jobs(blobs: Blobs, place: Place, contents: Contents, options: ExportOptions) -> list[Job]:
    selection = parquet.Selection.of(contents, options)
    match options.format:
        case "parquet":
            return [
                partial(parquet.write_shard, blobs, place, selection, *s) for s in enumerate(contents.shards)
            ]
        case "npy":
            return SmallFormats(blobs, place, selection, contents.shards).npy()
        case "word2vec" if options.precision == "float32":
            return SmallFormats(blobs, place, selection, contents.shards).word2vec()
    raise UsageError(
        f"an export cannot have the format {options.format} and the precision {options.precision}"
    )
