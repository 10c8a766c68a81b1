"""The one step in which a partition reads all that it is told after `pack`, since each read is dear."""

from graphquilt.dataflow import Task, step
from graphquilt.pipeline.common import Rows
from graphquilt.pipeline.index.holdout import TestEdges
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.pack.neighbours import Found, find_neighbours
from graphquilt.pipeline.publish.contests import Described, describe_ends
from graphquilt.pipeline.publish.edges import DatedEdges, ForExams
from graphquilt.pipeline.publish.members import Introductions


class Met(Found, Described):
    pass


@step("pack", per="partition", stashed=True)
def meet(
    task: Task,
    enquired: Rows,
    told: Introductions,
    sent: ForExams,
    own_dated: DatedEdges | None,
    edges: TestEdges,
    held_out: TestEdges,
    labels: Labels,
) -> Met:
    """Learn who the partition's members and neighbours are, and describe those that the exams need."""
    found = find_neighbours(task, enquired, told.answers, told.askers.rows)
    return Met(**vars(found), **vars(describe_ends(task, edges, held_out, told, sent, own_dated, labels)))
