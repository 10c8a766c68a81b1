"""How many arcs does the cut separate, and how even are the partitions, compared with a hash?

    python -m benchmarks cut --edges 20e6 --partitions 32

`fan_out` is the mean number of partitions that a node and its neighbours lie in. A hub counts only the
sample of its arcs that the index keeps. `halo` is how many outside neighbours a partition has for each node
of its own. The nodes and the work of the smallest and the largest partition are given as shares of the mean.
"""

import tempfile

import numpy as np

from benchmarks.common import add_graph_options, chosen_graph, make_parser, print_table
from graphquilt.kernels.columns import I32
from graphquilt.kernels.grouping import distinct
from graphquilt.kernels.randomness import hashes
from graphquilt.method import tuning
from graphquilt.method.arcs import Arcs
from graphquilt.pipeline.plan import plan
from support.inprocess import prepare, run, whole_graph


def describe(arcs: Arcs, owners: I32, partitions: int) -> dict[str, object]:
    tails = arcs.tails().astype(np.int64)
    cut = np.flatnonzero(owners[tails] != owners[arcs.heads])
    tails, heads, work = tails[cut], arcs.heads[cut].astype(np.int64), arcs.counts() + tuning.WORK_OF_A_NODE
    sizes = {
        "nodes": np.bincount(owners, minlength=partitions),
        "work": np.bincount(owners, work, partitions),
    }
    return {
        "arcs_cut": round(len(cut) / len(arcs.heads), 3),
        "fan_out": round(1 + len(distinct(tails << 16 | owners[heads])[0]) / arcs.nodes, 2),
        "halo": round(len(distinct(heads << 16 | owners[tails])[0]) / arcs.nodes, 2),
        **{
            name: f"{each.min() / each.mean():.2f} to {each.max() / each.mean():.2f}"
            for name, each in sizes.items()
        },
    }


def main() -> None:
    parser = make_parser(__doc__)
    add_graph_options(parser)
    parser.add_argument("--partitions", type=int, default=32)
    parser.add_argument("--processes", type=int, default=8)
    parser.add_argument("--nodes-per-landmark", type=int, help="force the share of landmarks")
    options = parser.parse_args()

    graph = chosen_graph(options)
    with tempfile.TemporaryDirectory(dir=options.work) as scratch:
        spec, blobs = prepare(
            graph, scratch, partitions=options.partitions, nodes_per_landmark=options.nodes_per_landmark
        )
        done = run(spec, blobs, options.processes, until="pack")
        nodes, arcs, ours = whole_graph(done)
    steps = {step.name for step in plan(spec) if step.stage in ("frame", "cut")} - {"link", "assign"}
    cuts = {
        "hash": ((hashes(0, nodes) % options.partitions).astype(np.int32), 0.0),
        "graphquilt": (ours, sum(sum(done.seconds[step]) for step in steps)),
    }
    print_table([
        {"cut": name, **describe(arcs, owners, options.partitions), "cpu_seconds": round(seconds, 1)}
        for name, (owners, seconds) in cuts.items()
    ])  # fmt: skip
