"""What does each step cost, and does any of its tasks take much longer than the others?

    graphquilt synth graph --edges 300e6 --hub-distinct
    python -m benchmarks steps --graph graph --partitions 512 --until pack

The steps run with no engine and no network. Each task runs twice, and the lesser CPU time counts. Otherwise
the slowest of hundreds would merely be the first in its process, or one that met a busy moment.
"""

import tempfile

import numpy as np

from benchmarks.common import add_graph_options, chosen_graph, make_parser, print_table
from support.inprocess import prepare, run


def describe(step: str, seconds: list[float], peaks: list[int]) -> dict[str, object]:
    median = float(np.median(seconds))
    return {
        "step": step,
        "tasks": len(seconds),
        "median cpu_seconds": round(median, 2),
        "most": round(max(seconds), 2),
        "ratio": round(max(seconds) / median, 2),
        "in task": int(np.argmax(seconds)),
        "peak GiB": round(max(peaks) / 2**30, 2),
    }


def main() -> None:
    parser = make_parser(__doc__)
    add_graph_options(parser)
    parser.add_argument("--partitions", type=int)
    parser.add_argument("--until", help="the last step to run")
    parser.add_argument("--processes", type=int, default=8)
    options = parser.parse_args()

    graph = chosen_graph(options)
    with tempfile.TemporaryDirectory(dir=options.work) as scratch:
        spec, blobs = prepare(graph, scratch, partitions=options.partitions)
        done, again = (run(spec, blobs, options.processes, until=options.until) for _ in range(2))
    seconds = {step: np.minimum(done.seconds[step], again.seconds[step]).tolist() for step in done.results}
    print_table([describe(step, seconds[step], done.peaks[step]) for step in done.results])
