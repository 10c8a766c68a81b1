"""Gathering all that the checks need to know of tonight's graph."""

from collections.abc import Sequence

from graphquilt.dataflow import Replan, Task, step
from graphquilt.method.recency import UNDATED
from graphquilt.pipeline.facts import Census, largest_that_fit, short_name
from graphquilt.pipeline.history import last_run
from graphquilt.pipeline.imprints import Imprints, Sample
from graphquilt.pipeline.index.approval import Approved, has_churned, plan_to_forget
from graphquilt.pipeline.index.dated import Excused, Findings
from graphquilt.pipeline.index.distinct import Fingerprints, Shares, count_distinct
from graphquilt.pipeline.index.foresight import KnownEnds, NewRows, foreseen, misplaced
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.numbering import NodeCounts
from graphquilt.storage.blobs import BlobRef


@step("index", per="run")
def census(
    task: Task,
    _: Approved,
    _stamps: Sequence[BlobRef],
    labels: Labels,
    counts: NodeCounts,
    tonight: Sample,
    last_night: Imprints,
    dated: Findings | None,
    excused: Excused | None,
    new_rows: NewRows | None,
    their_ends: KnownEnds | None,
    new_edges: Sequence[Fingerprints],
    kept_edges: Sequence[Fingerprints],
) -> Census | Replan:
    """Report the size of the graph, so that the driver knows early if tonight's looks wrong.

    It waits for the stamps, so that training does. They are made from the previous run's.
    """
    has_lost_rows = bool(counts.shards_with_erasures or (dated and dated.has_lost_rows))
    if replan := plan_to_forget(task.spec, labels, has_lost_rows=has_lost_rows):
        return replan  # Some losses show only in the counts by day, which `approve` does not wait for.
    hubs = {short_name(name): sorted(each.values()) for name, each in counts.hubs.items()}
    sizes = {short_name(name): labels.relations[name].count for name in counts.hubs}
    return Census(
        nodes=dict(zip(labels.types, counts.by_type_code, strict=True)),
        edges=labels.rows,
        connected=counts.connected,
        at_hubs=counts.at_hubs,
        hubs=largest_that_fit(hubs, sizes),
        states=[short_name(name) for name in labels.states if name in counts.hubs],
        distinct=count_distinct(Shares.of(task.spec, labels.rows), [*new_edges, *kept_edges]),
        tables=labels.tables,
        stray_times=labels.period.strays,
        end=None if labels.period.end == UNDATED else labels.period.end,
        lenient_end=labels.period.lenient_end if labels.period.lenient_end > labels.period.end else None,
        first_stray=labels.period.first_stray,
        last_time=labels.last_time,
        previous_latest=_unrecorded_end(task),
        undated=[short_name(name) for name in labels.undated_relations],
        dated=dated.logs if dated else {},
        overlaps=dated.overlaps if dated else {},
        foreseen=foreseen(new_rows, their_ends, labels) if new_rows and their_ends else {},
        misplaced=misplaced(new_rows, their_ends, labels) if new_rows and their_ends else {},
        expired_rows=dated.expired_rows if dated else {},
        expired_nodes=dated.expired_nodes if dated else {},
        erased_end=excused.end if excused else None,
        checksum=labels.checksum,
        survivors=counts.survivors,
        renamed=tonight.compare(last_night, labels.relations_with_edges, list(labels.types)),
        erased=excused.nodes if excused else {},
        has_churned=task.spec.previous is not None and has_churned(labels, counts),
        has_lost_rows=has_lost_rows,
        may_be_another_graph=task.spec.forgets and not counts.changes.show_the_same_graph(last_run(task)),
        other_kind_of_id=_types_with_other_ids(task, labels),
    ).fitting()


def _types_with_other_ids(task: Task, labels: Labels) -> list[str]:
    before = last_run(task).types if task.spec.follows else ()
    return [kind.name for kind in before if labels.types.get(kind.name, kind.textual) != kind.textual]


def _unrecorded_end(task: Task) -> int | None:
    if task.spec.previous is None or task.spec.continuation == "none" or task.spec.previous_end is not None:
        return None
    latest = last_run(task).latest
    return None if latest == UNDATED else latest
