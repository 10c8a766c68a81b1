"""Whether a hub makes any task or partition much larger than its fellows.

    graphquilt synth graph --edges 300e6 --hub-distinct
    python benchmarks/hub.py --graph graph --partitions 512 --until pack

The steps run in process, with no engine or network. Each task runs twice and the lesser CPU time counts:
else the slowest of hundreds is merely the first in its process, or one that met a busy moment.
"""

import argparse
import tempfile

import numpy as np
from inprocess import prepare, run
from meter import add_graph_options, chosen_graph, print_table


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
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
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
    for step, fact in (("pack", "arcs"), ("train", "work")):
        if step in done.results:
            sizes = done.facts(step, fact)
            print(f"The largest partition has {max(sizes) / np.median(sizes):.2f} times the median's {fact}.")


if __name__ == "__main__":
    main()
