"""How much CPU time and memory does it take to export a gigabyte, in each precision?

    python -m benchmarks export --home DIR --to FOLDER_OR_URL [--shards N]

One thread drafts the first shards of the current run, as a worker's task would, and then discards the drafts.
"""

import resource
import time

import graphquilt
from benchmarks.common import make_parser, print_table
from graphquilt.export import parquet, staging
from graphquilt.export.options import ExportOptions, Precision, place_named
from graphquilt.export.places import open_place
from graphquilt.reading.run import Run


def measure(run: Run, to: str, precision: Precision, shards: int) -> dict[str, object]:
    selection = parquet.Selection.of(run.manifest, ExportOptions(place=to, precision=precision))
    (place := open_place(to)).create()
    staging.begin(place)
    try:
        parquet.write_shard(run.blobs, place, selection, 0, run.manifest.shards[0])  # This warms up.
        place.drafts.clear()
        cpu, some = time.process_time(), enumerate(run.manifest.shards[:shards])
        nodes = sum(parquet.write_shard(run.blobs, place, selection, *shard) for shard in some)
        cpu = time.process_time() - cpu
    finally:
        place.withdraw()
    size = sum(draft.size for draft in place.drafts)
    return {
        "precision": precision,
        "bytes a node": round(size / nodes),
        "CPU s a GB": round(cpu / size * 1e9, 2),
        "CPU us a node": round(cpu / nodes * 1e6, 2),
        "peak MB": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1000,
    }


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--home", required=True)
    parser.add_argument("--to", required=True, type=place_named, help="an empty folder or S3 prefix")
    parser.add_argument("--shards", type=int, default=2)
    options = parser.parse_args()
    with graphquilt.open(options.home) as run:
        print_table([measure(run, options.to, each, options.shards) for each in ("float32", "float16")])
