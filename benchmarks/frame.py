"""What does each task of the frame cost on a very large graph, and how good are the seeds of the cut?

    python -m benchmarks frame --edges 4e9
    python -m benchmarks frame --edges 4e9 --pieces 1

The landmarks' links are made up, so no graph is needed. Most stay within a community, and the others lead
anywhere, which gives a piece as many neighbours as it can have. It takes about 3 GB of disk for a million
landmarks. `strays` is the share of pairs in a community that the seeds separate.
"""

import tempfile
from pathlib import Path

import numpy as np

from benchmarks.common import make_parser, print_table
from graphquilt.dataflow import Lookup, Task, outputs
from graphquilt.dataflow.tasks import Result, RunSpec
from graphquilt.inputs.splits import Snapshot
from graphquilt.kernels.columns import I64
from graphquilt.kernels.quantization import WIDTH_8
from graphquilt.kernels.randomness import hashes
from graphquilt.method import handles
from graphquilt.method.landmarks import LINKS, quota
from graphquilt.pipeline import layout as layouts
from graphquilt.pipeline.common import Links, Nodes, Owners
from graphquilt.pipeline.frame.vectors import Linked
from graphquilt.pipeline.history import Changes
from graphquilt.pipeline.index.numbering import NodeCounts
from graphquilt.pipeline.layout import layout
from graphquilt.published.format import Vectors
from graphquilt.settings import RunSettings
from graphquilt.storage.blobs.folder import FolderBlobs
from support.inprocess import Run

EDGES_PER_NODE = 19
COMMUNITY = 97
"""So many landmarks of consecutive numbers, which lie in different shards, form a community."""
INSIDE = 0.6


def handles_of(numbers: I64) -> I64:
    return handles.make(numbers, np.zeros(numbers.shape, np.int32), 1 << 4 + hashes(0, numbers) % 8)


def landmarks_of_a_shard(spec: RunSpec) -> int:
    return quota(spec.snapshot.node_rows // layout(spec).shards, layout(spec).shards)


def made_up(task: Task) -> tuple[Result, Result]:
    """The results of `recall` and of `link`."""
    shards, count = layout(task.spec).shards, landmarks_of_a_shard(task.spec)
    own, random = np.arange(count) * shards + task.index, np.random.default_rng(task.index)
    tails = own.repeat(LINKS)
    near = tails // COMMUNITY * COMMUNITY + random.integers(COMMUNITY, size=len(tails))
    heads = np.where(random.random(len(tails)) < INSIDE, near, random.integers(2**62, size=len(tails)))
    links = handles_of(heads % (count * shards)) << 8 | random.integers(1, 16, len(tails))
    columns = Links(links.reshape(-1, LINKS)), Vectors(np.empty((0, WIDTH_8), np.uint8))
    [offered] = Lookup.write(task, Nodes(handles_of(own))).parts
    linked = Linked(*(Lookup.write(task, rows) for rows in columns))
    return Result(blobs={"offered": offered}), outputs.store(task, linked)


def no_counts(task: Task) -> Result:
    """`fit_planes` is given the counts of the nodes, but needs them only on a continued night."""
    changes = Changes(**dict.fromkeys(Changes.model_fields, 0))
    counts = NodeCounts(
        by_type_code=[],
        connected={},
        at_hubs={},
        survivors={},
        changes=changes,
        arcs_of_new_nodes=0,
        shards_with_erasures=0,
    )
    return Result(blobs={"counts": outputs.store(task, counts).blobs["result"]})


def strays(done: Run, last: str) -> float:
    parts = [result.blobs["result"] for result in done.results[last]]
    labels = (
        Lookup(done.blobs, parts, Owners).read().partitions.reshape(layout(done.spec).shards, -1).T.ravel()
    )
    by_community = labels[: len(labels) // COMMUNITY * COMMUNITY].reshape(-1, COMMUNITY)
    return float((by_community != np.roll(by_community, 1, axis=1)).mean())


def written(results: list[Result]) -> int:
    return sum(ref.size for result in results for ref in result.blobs.values())


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--edges", type=float, default=4e9)
    parser.add_argument("--pieces", type=int, help="in place of the number that a run would choose")
    parser.add_argument("--processes", type=int, default=8)
    parser.add_argument("--work", type=Path, help="a folder for scratch")
    options = parser.parse_args()
    if options.pieces:
        layouts._pieces = lambda *_: options.pieces

    edges = int(options.edges)
    snapshot = Snapshot.model_construct(edge_rows=edges, node_rows=edges // EDGES_PER_NODE, splits=1)
    with tempfile.TemporaryDirectory(dir=options.work) as scratch:
        spec = RunSpec(snapshot=snapshot, settings=RunSettings())
        done = Run(spec, FolderBlobs(scratch), processes=options.processes)
        steps = [name for name, step in done.steps.items() if step.stage == "frame"]
        done.results = {name: [Result()] for name, step in done.steps.items() if step.stage == "index"}
        tasks = (Task(spec, shard, done.blobs, done.space, {}, {}) for shard in range(layout(spec).shards))
        done.results["number"] = [no_counts(Task(spec, 0, done.blobs, done.space, {}, {}))]
        done.results["recall"], done.results["link"] = map(list, zip(*map(made_up, tasks), strict=True))
        done.finish(until=steps[-1])
        print_table([
            {
                "step": step,
                "tasks": len(seconds := done.seconds[step]),
                "median cpu_seconds": round(float(np.median(seconds)), 2),
                "most": round(max(seconds), 2),
                "written MB": written(done.results[step]) >> 20,
                "peak GiB": round(max(done.peaks[step]) / 2**30, 2),
            }
            for step in steps[2:]
        ])  # fmt: skip
        print(f"strays: {strays(done, steps[-1]):.3f}")
