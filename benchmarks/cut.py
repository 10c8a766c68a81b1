"""The cut, beside a hash and Mt-KaHyPar, which holds the whole graph in one machine's memory.

    pip install '.[benchmarks]'
    python benchmarks/cut.py --edges 2e6 --partitions 8

A node's hyperedge is the node and its neighbours, as the index leaves them: a hub keeps a sample.
`fan_out` is the mean number of partitions in a hyperedge, which is what Mt-KaHyPar is asked to minimise.
`halo` is how many outside neighbours a partition has for each node of its own, before any are dropped.
`balance` is the largest partition's work over the median's.
"""

import argparse
import tempfile
import time
from pathlib import Path

import numpy as np
from inprocess import Run, prepare, run
from meter import add_graph_options, chosen_graph, print_table

from graphquilt.kernels.columns import I32, I64
from graphquilt.kernels.grouping import bounds_of, distinct
from graphquilt.kernels.randomness import hashes
from graphquilt.method import handles
from graphquilt.method.arcs import Arcs
from graphquilt.method.partitioning import WORK_OF_A_NODE
from graphquilt.pipeline.common import locate
from graphquilt.pipeline.plan import layout, plan


def whole_graph(done: Run) -> tuple[I64, Arcs]:
    """Every node's handle and arcs, shard after shard."""
    graphs = [done.output("collect", shard, "graph") for shard in range(layout(done.spec).shards)]
    shards = [(graph.handles, graph.arcs) for graph in graphs]
    starts = bounds_of([arcs.nodes for _, arcs in shards])
    heads = np.concatenate([nodes[arcs.heads] for nodes, arcs in shards])
    owners, ranks = locate(handles.numbers(heads), len(shards))
    return np.concatenate([nodes[: arcs.nodes] for nodes, arcs in shards]), Arcs(
        bounds_of(np.concatenate([arcs.counts() for _, arcs in shards])),
        (starts[owners] + ranks).astype(np.int32),
        np.concatenate([arcs.weights for _, arcs in shards]),
    )


def owners_of(done: Run) -> I32:
    shards = range(layout(done.spec).shards)
    return np.concatenate([done.output("assign", shard, "owners").partitions for shard in shards])


def by_mtkahypar(arcs: Arcs, partitions: int, threads: int) -> tuple[I32, float]:
    import mtkahypar

    library = mtkahypar.initialize(threads, False)
    context = library.context_from_preset(mtkahypar.PresetType.DEFAULT)
    context.set_partitioning_parameters(partitions, 0.05, mtkahypar.Objective.KM1)
    pins = [[node, *heads.tolist()] for node, heads in enumerate(np.split(arcs.heads, arcs.bounds[1:-1]))]
    work = (arcs.counts() + WORK_OF_A_NODE).tolist()
    graph = library.create_hypergraph(context, arcs.nodes, arcs.nodes, pins, work, [1] * arcs.nodes)
    started = time.process_time()
    return np.array(graph.partition(context).get_partition(), np.int32), time.process_time() - started


def describe(arcs: Arcs, owners: I32) -> dict[str, float]:
    tails = arcs.tails().astype(np.int64)
    cut = np.flatnonzero(owners[tails] != owners[arcs.heads])
    tails, heads, work = tails[cut], arcs.heads[cut].astype(np.int64), arcs.counts() + WORK_OF_A_NODE
    loads = np.bincount(owners, work)
    return {
        "arcs_cut": round(len(cut) / len(arcs.heads), 3),
        "fan_out": round(1 + len(distinct(tails << 16 | owners[heads])[0]) / arcs.nodes, 2),
        "halo": round(len(distinct(heads << 16 | owners[tails])[0]) / arcs.nodes, 2),
        "balance": round(loads.max() / float(np.median(loads)), 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add_graph_options(parser)
    parser.add_argument("--partitions", type=int, default=32)
    parser.add_argument("--processes", type=int, default=8)
    parser.add_argument("--no-yardstick", action="store_true", help="leave out Mt-KaHyPar")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as scratch:
        spec, blobs = prepare(chosen_graph(options), Path(scratch), partitions=options.partitions)
        done = run(spec, blobs, options.processes, until="assign")
        (nodes, arcs), ours = whole_graph(done), owners_of(done)
    steps = ["sketch", *(step.name for step in plan(spec) if step.stage == "cut" and step.name != "assign")]
    cuts = {
        "hash": ((hashes(0, nodes) % options.partitions).astype(np.int32), 0.0),
        "graphquilt": (ours, sum(sum(done.seconds[step]) for step in steps)),
    }
    if not options.no_yardstick:
        cuts["Mt-KaHyPar"] = by_mtkahypar(arcs, options.partitions, options.processes)
    print_table([
        {"cut": name, **describe(arcs, owners), "cpu_seconds": round(seconds, 1)}
        for name, (owners, seconds) in cuts.items()
    ])  # fmt: skip


if __name__ == "__main__":
    main()
