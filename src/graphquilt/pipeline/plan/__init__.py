"""The whole run, step by step. `graphquilt.dataflow` explains how to read it, and how to add a step.

The plan depends on the `RunSpec` alone, so resuming a run is just running it again.
"""

from graphquilt.dataflow import build
from graphquilt.dataflow.tasks import RunSpec, Step
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.plan.graph import partition
from graphquilt.pipeline.plan.publishing import conclude, examine
from graphquilt.pipeline.plan.training import embed

__all__ = ["CODE_VERSION", "layout", "plan"]

CODE_VERSION = "134"
"""Raise this whenever the bytes of any task change, since a run cannot be resumed across versions."""


def plan(spec: RunSpec) -> list[Step]:
    if spec.table:
        from graphquilt.pipeline.table.plan import plan_table  # Most processes never need it.

        return plan_table(spec)

    graph = partition(spec)  # Number the nodes, and give each to one partition, with its arcs.
    latest = graph.aside.latest if spec.snapshot.has_times else None
    embedded = embed(spec, graph, latest)  # Train each partition alone, rotate it onto the frame, and stitch.
    examined = examine(spec, graph, embedded)  # Fit the bias, and measure recall.
    manifest = conclude(spec, graph, embedded, examined)  # Write the vectors, judge them, and name it all.

    splits, parts = (spec.cache.new_splits, spec.cache.parts) if spec.cache else (spec.snapshot.splits, 0)
    return build(manifest, layout(spec).tasks | {"split": splits, "kept": parts})
