"""Starting a run again under another plan, if the graph that it has counted needs one."""

from graphquilt.dataflow import Facts, Replan, Task, step
from graphquilt.dataflow.tasks import RunSpec
from graphquilt.method import tuning
from graphquilt.method.recency import DAY, UNDATED
from graphquilt.pipeline.facts import SAME_END
from graphquilt.pipeline.history import last_run
from graphquilt.pipeline.index.dated import Excused
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.numbering import NodeCounts
from graphquilt.pipeline.index.reserve import unseen_last_night
from graphquilt.pipeline.index.stale import Unaffected
from graphquilt.pipeline.layout import layout


class Approved(Facts):
    """No step that comes later in the plan starts without this."""


@step("index", per="run")
def approve(
    task: Task, labels: Labels, counts: NodeCounts, excused: Excused | None, _: Unaffected | None
) -> Approved | Replan:
    """Check that the layout has room for the nodes, and that the run can continue the last one as planned."""
    counted = task.spec.model_copy(update={"nodes": sum(counts.by_type_code)})
    needed = layout(counted)
    if needed != layout(task.spec):
        tasks = f"{needed.shards:,} shard(s) and {needed.partitions:,} partition(s)"
        tasks += f", and a frame in {needed.pieces:,} piece(s)," if needed.pieces > 1 else ""
        return Replan(counted, f"its {counted.nodes:,} nodes need {tasks} to keep to task_memory_gib")
    if task.spec.follows and _ends_earlier(labels, excused, task.spec.previous_end):
        afresh = task.spec.model_copy(update={"continuation": "space", "previous_is_later": True})
        return Replan(afresh, "the previous run has later edges")
    if task.spec.continues and unseen_last_night(task) is None:
        afresh = task.spec.model_copy(update={"continuation": "space"})
        return Replan(afresh, "the record of what last night's vectors were trained on is lost")
    if replan := plan_to_forget(task.spec, labels, has_lost_rows=counts.shards_with_erasures > 0):
        return replan
    if task.spec.keeps_cut and (reason := _reason_to_recut(task, labels, counts)):
        return Replan(task.spec.model_copy(update={"continuation": "full", "recut": True}), reason)
    return Approved()


def plan_to_forget(spec: RunSpec, labels: Labels, *, has_lost_rows: bool) -> Replan | None:
    """If that is due. Its client could not tell, if that depends on the newest edge or on tonight's rows."""
    debt = spec.debt
    today = labels.period.end // DAY if debt.today is None else debt.today
    if not (spec.continues and (debt.is_owed or has_lost_rows) and debt.is_due(today, spec.settings)):
        return None
    return Replan(spec.model_copy(update={"continuation": "forget"}), "it is time to forget erased rows")


def _ends_earlier(labels: Labels, excused: Excused | None, previous_end: int | None) -> bool:
    end = max(labels.period.lenient_end, (excused and excused.end) or UNDATED)
    return previous_end is not None and UNDATED < end < previous_end - SAME_END


def _reason_to_recut(task: Task, labels: Labels, counts: NodeCounts) -> str | None:
    partitions = last_run(task).partition_count
    if partitions != layout(task.spec).partitions:
        return f"last night's run had {partitions:,} partition(s)"
    return "too much of the graph is new to keep last night's cut" if has_churned(labels, counts) else None


def has_churned(labels: Labels, counts: NodeCounts) -> bool:
    arcs = 2 * sum(edges.count for edges in labels.relations.values())
    return counts.arcs_of_new_nodes > tuning.MOST_NEW_ARCS_OF_A_KEPT_CUT * arcs or not counts.changes.are_few
