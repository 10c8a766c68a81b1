"""How much CPU time and memory does it take to export a gigabyte, in each precision?

    python -m benchmarks export --home DIR --to FOLDER_OR_URL [--partitions N]

One thread writes the first partitions of the current run, as a worker would, and leaves the files there.
"""

import resource
import time
from collections.abc import Sequence

import graphquilt
from benchmarks.common import make_parser, print_table
from graphquilt.published.export import places, tasks
from graphquilt.published.export.options import ExportOptions, Precision, place_named
from graphquilt.reader import Run


def measure(run: Run, to: str, precision: Precision, partitions: int) -> dict[str, object]:
    options = ExportOptions(place=place_named(f"{to}/{precision}", run.id), precision=precision)
    places.prepare(options, run.id)
    contents = run.manifest.model_copy(
        update={"parts": run.manifest.parts[:partitions], "partition_count": partitions}
    )
    nodes = sum(part.vectors.count for part in contents.parts)
    next(run.scan())  # This loads the kernels.

    def in_turn(some: Sequence[tasks.ExportTask]) -> list[tasks.Written]:
        return [tasks.perform(run.blobs, task) for task in some]

    began = time.process_time()
    size = tasks.write_export(contents, options, in_turn, run_id=run.id, digest=run.digest).bytes
    cpu = time.process_time() - began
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
    parser.add_argument("--to", required=True, help="an empty folder or S3 prefix")
    parser.add_argument("--partitions", type=int, default=2)
    options = parser.parse_args()
    with graphquilt.open(options.home) as run:
        print_table([measure(run, options.to, each, options.partitions) for each in ("float32", "float16")])
