"""What does each night of a lake cost in CPU time, bytes sent, reads and barriers, step by step?

    python -m benchmarks chain --edges 20e6 --partitions 32 --shards 16 --nights 2

It moves `synth --lake` on, and runs each night's steps with no engine and no network. The bytes are those
that a large fleet would send: the blobs' second copies, and every read of a blob that a task with another
number wrote. The input does not count. `traffic` checks such figures on a real cluster.
With `--on-workers` it stashes what a cluster of ours would, and keeps the halo.

A *barrier* is a wait for every task of a step. Steps that run side by side share theirs, so this counts them
along the longest path through the plan. `halo` is how many outside neighbours are gathered for each node.

A *round* is a read of the blobs of four or more other tasks, which on a fleet goes to nearly every store. Any
other read is a *call*. A round has a *part* for each section, or for each block of a table's rows. These and
the puts are given for each partition, so a step with half as many tasks counts half.
"""

import ctypes
import multiprocessing
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.common import GRAPHQUILT, make_parser, print_table
from graphquilt.dataflow.tasks import Step
from graphquilt.pipeline import layout
from graphquilt.storage.blobs import SCRATCH, BlobRef, Sealed
from graphquilt.storage.blobs.folder import FolderBlobs
from graphquilt.storage.blobs.readings import Reading, Sections, TableRows
from graphquilt.storage.formats import FOR_NEXT_RUN
from support.inprocess import Run, prepare

_M_TRIM_THRESHOLD = -1
_M_MMAP_MAX = -4
_BYTES_TO_ASK_FOR_A_ROW = 1.3
_FEWEST_OF_A_ROUND = 4
_COUNTED = ("bytes", "rounds", "parts", "calls", "puts")
_counts = multiprocessing.get_context("fork").Array("d", len(_COUNTED))

Counts = dict[str, dict[str, float]]
"""By step, and then by what is counted."""


class CountedBlobs(FolderBlobs):
    reader = 0

    def put(self, blob: Sealed) -> BlobRef:
        count(bytes=blob.ref.size, puts=1)
        return super().put(blob)

    def stash(self, blob: Sealed) -> None:
        super().put(blob)

    def read(self, reading: Reading) -> None:
        super().read(reading)
        refs = reading.refs
        remote = [at for at, ref in enumerate(refs) if ref.space != "input" and ref.affinity != self.reader]
        count(bytes=sum(size_of(reading, item) for item in remote))
        if len({refs[item].affinity for item in remote}) >= _FEWEST_OF_A_ROUND:
            count(rounds=1, parts=len(refs))
        elif refs:
            count(calls=1)


class CountedRun(Run):
    def perform(self, step, index, work=None):
        CountedBlobs.reader = index
        return super().perform(step, index, work)


def count(**amounts: float) -> None:
    with _counts.get_lock():
        for name, amount in amounts.items():
            _counts[_COUNTED.index(name)] += amount


def size_of(reading: Reading, item: int) -> float:
    if isinstance(reading, Sections):
        return len(reading.sections[item])
    if isinstance(reading, TableRows):
        return len(reading.indices(item)) * (reading.refs[item].width + _BYTES_TO_ASK_FOR_A_ROW)
    return reading.refs[item].size


def barriers(steps: Sequence[Step]) -> int:
    waits: dict[str, int] = {}
    for step in steps:
        after_all = (waits[read.step] + 1 for read in step.reads_all)
        waits[step.name] = max([0, *after_all, *(waits[read.step] for read in step.reads_own)])
    return max(waits.values()) + 1


def finish(run: Run) -> Counts:
    """Run step after step, and return what each sent and read. A replan starts the count again."""
    sent: Counts = {}
    while step := next((name for name in run.steps if name not in run.results), None):
        spec = run.spec
        _counts[:] = [0] * len(_COUNTED)
        run.finish(until=step)
        assert run.refusal is None, run.refusal
        sent[step] = dict(zip(_COUNTED, _counts[:], strict=True))
        if run.spec != spec:
            print(f"{step} started the run again")
            run.results.clear()
            sent.clear()
    return sent


def free_scratch(run: Run) -> None:
    named = [(step, result.blobs) for step in run.steps.values() for result in run.results[step.name]]
    kept = [ref for step, blobs in named for name, ref in blobs.items() if name in step.keeps]
    run.blobs.sweep(run.space, keep=kept)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--edges", default="20e6")
    parser.add_argument("--nights", type=int, default=2, help="how many follow the fresh one")
    parser.add_argument("--partitions", type=int)
    parser.add_argument("--shards", type=int, help="a power of two: a fleet has one for two partitions")
    parser.add_argument("--processes", type=int, default=8)
    parser.add_argument("--steps", action="store_true", help="list the steps of the first and last nights")
    parser.add_argument("--reread", action="store_true", help="use no cache")
    parser.add_argument("--on-workers", action="store_true", help="as on a cluster of ours")
    parser.add_argument("--versus-fresh", action="store_true", help="run the last night from nothing too")
    options = parser.parse_args()

    if options.shards:
        usual = layout.layout_for
        patch.object(layout, "layout_for", lambda *it: usual(*it)._replace(shards=options.shards)).start()

    # Like a worker's processes, these keep their freed memory, and do not fault it in again.
    ctypes.CDLL(None).mallopt(_M_MMAP_MAX, 0)
    ctypes.CDLL(None).mallopt(_M_TRIM_THRESHOLD, 2**31 - 1)

    nights = []
    with tempfile.TemporaryDirectory() as scratch:
        store = Path(scratch, "blobs")
        # The first chain only loads the kernels, which the forked processes then inherit.
        for edges, last, processes in (("5e4", 1, 1), (options.edges, options.nights, options.processes)):
            lake = Path(scratch, f"lake-{edges}")
            previous = cache = None
            for night in range(last + 1):
                synth = ["synth", lake, "--lake", f"--edges={edges}", f"--night={night}"]
                subprocess.run(
                    [*GRAPHQUILT, *synth, f"--threads={processes}"], check=True, capture_output=True
                )
                spec, _ = prepare(lake, store, previous, cache=cache, partitions=options.partitions)
                if spec.cache and options.on_workers:
                    spec = spec.model_copy(
                        update={"cache": spec.cache.model_copy(update={"on_workers": True})}
                    )
                run = CountedRun(spec, CountedBlobs(store), f"night-{night}{SCRATCH}", processes)
                sent = finish(run)
                previous = run.manifest
                cache = None if options.reread else run.leave_cache()
                run.blobs.sweep(f"night-{night - 1}{FOR_NEXT_RUN}")
                if edges == options.edges:
                    nights.append({"night": night, **describe(run, sent)})
                    if options.steps and night in (0, last):
                        print_table([{"step": step, **costs(run, sent, [step])} for step in sent])
                    if options.versus_fresh and night == last:
                        afresh = spec.model_copy(update={"previous": None, "cache": None})
                        fresh = Run(afresh, run.blobs, processes=processes).finish()
                        nights.append({"night": f"{night}, fresh", **quality(fresh)})
                free_scratch(run)
    print_table(nights)


def costs(run: Run, sent: Counts, steps: Sequence[str]) -> dict[str, object]:
    rows, partitions = run.spec.snapshot.edge_rows, run.steps["pack"].tasks
    sums = {name: sum(sent[step][name] for step in steps) for name in _COUNTED}
    return {
        "CPU us a row": round(1e6 * sum(sum(run.seconds[step]) for step in steps) / rows, 3),
        "bytes a row": round(sums.pop("bytes") / rows, 1),
        **{name: round(amount / partitions, 1) for name, amount in sums.items()},
    }


def describe(run: Run, sent: Counts) -> dict[str, object]:
    steps = list(run.steps.values())
    return {**costs(run, sent, list(sent)), "barriers": barriers(steps), "steps": len(steps), **quality(run)}


def quality(run: Run) -> dict[str, object]:
    facts = run.results["write_manifest"][0].facts
    graphs = (run.output("pack", index, "graph") for index in range(facts["partitions"]))
    rows = sum(np.count_nonzero(np.bincount(graph.heads)[len(graph.lengths) :]) for graph in graphs)
    return {"halo": round(rows / facts["nodes"], 3), "recall": facts["holdout"]["recall"]}
