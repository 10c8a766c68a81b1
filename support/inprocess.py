"""Run the pipeline's steps directly, with no catalog, engine or receipts: for experiments and tests.

calm = run(*prepare("graph", "scratch", partitions=8))
idle = calm.again("train", effort=0)                    # reuses every step before "train"
other = calm.again("stitch", replace={"stitch": mine})  # `mine` takes and returns what the step does
graph = calm.output("pack", 0, "graph")
"""

import multiprocessing
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property, partial
from pathlib import Path
from resource import RUSAGE_SELF, getrusage
from typing import Any, NamedTuple, cast

import numpy as np

from graphquilt.dataflow import outputs
from graphquilt.dataflow.cache import write_index
from graphquilt.dataflow.planning import StepCall
from graphquilt.dataflow.tasks import PARTITION_STEP, Continuation, Output, Result, RunSpec, Step, Task
from graphquilt.inputs.snapshot import take_snapshot
from graphquilt.kernels.columns import F32, I32, I64
from graphquilt.kernels.grouping import bounds_of, renumber
from graphquilt.kernels.keys import Keys
from graphquilt.method.arcs import Arcs
from graphquilt.pipeline.index.origins import cache_use
from graphquilt.pipeline.plan import layout, plan
from graphquilt.published.directory import read_shard
from graphquilt.published.format import Manifest, gather_codes, published_vectors
from graphquilt.settings import InputSettings, RunSettings
from graphquilt.storage.blobs import SCRATCH, BlobRef, Blobs
from graphquilt.storage.blobs.folder import FolderBlobs

Work = Callable[..., Any]
"""Stands in for a step's function."""

_SPACE = f"run{SCRATCH}"
"""An experiment need not survive a power cut, and scratch is not synced."""


class Published(NamedTuple):
    """Every node of a run. `keys.types` are places in `manifest.types`."""

    manifest: Manifest
    keys: Keys
    partitions: I32
    vectors: F32


@dataclass
class Run:
    spec: RunSpec
    blobs: Blobs
    space: str = _SPACE
    processes: int = 1
    results: dict[str, list[Result]] = field(default_factory=dict)
    seconds: dict[str, list[float]] = field(default_factory=dict)
    """The CPU time of each task that was run, and not reused."""
    peaks: dict[str, list[int]] = field(default_factory=dict)
    """The peak resident bytes of its process meanwhile."""
    threads: int = 1

    def task(self, step: str, index: int) -> Task:
        """It sees only the outputs that its step declares, as on a cluster."""
        reads = self.steps[step].reads_all, self.steps[step].reads_own

        def declared(reads: tuple[Output, ...], name: str, result: Result) -> Result:
            blobs = {blob: ref for blob, ref in result.blobs.items() if Output(name, blob) in reads}
            return Result.model_construct(blobs=blobs, facts=result.facts)

        every, own = ({read.step for read in some} for some in reads)
        return Task(
            *(self.spec, index, self.blobs, self.space),
            {name: [declared(reads[0], name, each) for each in self.results[name]] for name in every},
            {name: declared(reads[1], name, self.results[name][index]) for name in own},
            threads=self.threads,
        )

    @cached_property
    def steps(self) -> dict[str, Step]:
        return {step.name: step for step in plan(self.spec)}

    def call(self, step: str) -> StepCall:
        return cast(StepCall, self.steps[step].work)

    def perform(self, step: str, index: int, work: Work | None = None) -> Result:
        """Run one task, without recording its result."""
        task, call = self.task(step, index), self.call(step)
        return call.store(task, call.invoke(work, task)) if work else self.steps[step].work(task)

    def output(self, step: str, index: int, name: str = "result") -> Any:
        """One output of one task. Of a shuffle, this is the part for the receiver with the same index."""
        [wanted] = (each for each in self.call(step).step.fields if each.name == name)
        return outputs.load(self.task(step, index), wanted, [self.results[step][index]])

    def finish(
        self, replace: Mapping[str, Work] | None = None, until: str | None = None, before: str | None = None
    ) -> "Run":
        """Run each step that has no results yet. Stops after `until`, at the step `before`, or at a refusal.

        If a step asks for a replan, this starts again under the revised `spec`, as a coordinator would.
        """
        for step in plan(self.spec):
            if step.name == before:
                break
            if step.name not in self.results:
                perform = partial(self._measure, step.name, (replace or {}).get(step.name))
                outcomes = _each(perform, step.tasks, self.processes)
                columns = map(list, zip(*outcomes, strict=True))
                self.results[step.name], self.seconds[step.name], self.peaks[step.name] = columns
            if replan := self.results[step.name][0].replan:
                names = list(self.steps)
                kept = names[: names.index(PARTITION_STEP) + 1] if replan.keeps_saved else []
                results = {name: self.results[name] for name in kept if replan.spec.cache == self.spec.cache}
                self.spec, self.results, self.seconds, self.peaks = replan.spec, results, {}, {}
                vars(self).pop("steps", None)
                return self.finish(replace, until, before)
            if step.name == until or self.refusal:
                break
        return self

    def again(
        self,
        start: str,
        /,
        replace: Mapping[str, Work] | None = None,
        until: str | None = None,
        **settings: Any,
    ) -> "Run":
        """Another run, with these settings changed, that reuses the results of the steps before `start`."""
        changed = RunSettings(**self.spec.settings.model_dump() | settings)
        names = [step.name for step in plan(self.spec)]
        reused = {name: self.results[name] for name in names[: names.index(start)]}
        spec = self.spec.model_copy(update={"settings": changed})
        return Run(spec, self.blobs, self.space, self.processes, reused).finish(replace, until)

    def facts(self, step: str, name: str) -> list[Any]:
        return [result.facts[name] for result in self.results[step]]

    @property
    def summary(self) -> Mapping[str, Any]:
        """The facts of the whole run, such as its digest, its drift and its score."""
        return self.results[list(self.steps)[-1]][0].facts

    @property
    def refusal(self) -> str | None:
        return next((each.refusal for step in self.results.values() for each in step if each.refusal), None)

    @property
    def manifest(self) -> BlobRef:
        """What `RunSpec.previous` takes."""
        assert self.refusal is None, self.refusal
        return self.results["write_manifest"][0].blobs["manifest"]

    def leave_cache(self) -> BlobRef | None:
        """What `prepare` takes, for a next night with the same shards and settings."""
        return write_index(
            self.blobs, "cache", [(step, self.results[name]) for name, step in self.steps.items()]
        )

    def published(self) -> Published:
        manifest = Manifest.read(self.blobs, self.manifest)
        entries = [read_shard(self.blobs, shard, number) for number, shard in enumerate(manifest.shards)]
        codes = [gather_codes(self.blobs, manifest.vector_tables, each.tables, each.rows) for each in entries]
        return Published(
            manifest,
            Keys.joined([each.keys for each in entries]),
            np.concatenate([each.partitions for each in entries]),
            published_vectors(np.concatenate(codes)),
        )

    def _measure(self, step: str, work: Work | None, index: int) -> tuple[Result, float, int]:
        with suppress(OSError):
            Path("/proc/self/clear_refs").write_text("5")  # Resets the peak.
        started, result = time.process_time(), self.perform(step, index, work)
        return result, time.process_time() - started, getrusage(RUSAGE_SELF).ru_maxrss * 1024


def prepare(
    graph: Path | str,
    scratch: Path | str,
    previous: BlobRef | None = None,
    continuation: Continuation = "full",
    cache: BlobRef | None = None,
    **settings: Any,
) -> tuple[RunSpec, Blobs]:
    blobs = FolderBlobs(scratch)
    snapshot = take_snapshot(str(graph), blobs, "input", InputSettings())
    chosen = RunSettings(**settings)
    spec = RunSpec(snapshot=snapshot, settings=chosen, previous=previous, continuation=continuation)
    return spec.model_copy(update={"cache": cache and cache_use(spec, blobs, cache)}), blobs


def run(
    spec: RunSpec,
    blobs: Blobs,
    processes: int = 1,
    replace: Mapping[str, Work] | None = None,
    until: str | None = None,
    space: str = _SPACE,
    before: str | None = None,
) -> Run:
    """`replace` gives other work for the steps that it names."""
    return Run(spec, blobs, space, processes).finish(replace, until, before)


def whole_graph(done: Run) -> tuple[I64, Arcs, I32]:
    """Every node's handle, arcs and owner, partition after partition."""
    graphs = [done.output("pack", partition, "graph") for partition in range(layout(done.spec).partitions)]
    own = np.concatenate([graph.handles[: graph.arcs.nodes] for graph in graphs])
    _, heads = renumber(own, np.concatenate([graph.handles[graph.heads] for graph in graphs]))
    bounds = bounds_of(np.concatenate([graph.lengths for graph in graphs]))
    owners = np.arange(len(graphs), dtype=np.int32).repeat([graph.arcs.nodes for graph in graphs])
    return own, Arcs(bounds, heads, np.concatenate([graph.weights for graph in graphs])), owners


_inherited: list[Callable[[int], Any]] = []
"""Forked processes find their function here, so that it need not be one that can be pickled."""


def _call_inherited(index: int) -> Any:
    return _inherited[0](index)


def _each(function: Callable[[int], Any], count: int, processes: int) -> list[Any]:
    if min(count, processes) == 1:
        return [function(index) for index in range(count)]
    _inherited[:] = [function]
    with multiprocessing.get_context("fork").Pool(min(count, processes)) as pool:
        return pool.map(_call_inherited, range(count), chunksize=1)
