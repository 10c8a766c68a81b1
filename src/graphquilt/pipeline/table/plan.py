"""The plan of a table."""

import secrets
from concurrent.futures import ThreadPoolExecutor

from graphquilt.cores import usable_cores
from graphquilt.dataflow import build, every, joined, total
from graphquilt.dataflow.tasks import Result, RunSpec, Step, Task
from graphquilt.pipeline.table.cells import deal_sources, draft_cells, fill_cells, find_cells
from graphquilt.pipeline.table.lists import report_table, search_exactly, try_searches, write_lists
from graphquilt.pipeline.table.nodes import judge_filters, name_exclusions, name_nodes, read_filters
from graphquilt.published.export.options import TableReport
from graphquilt.published.export.table import TableJob
from graphquilt.storage.blobs import Blobs


def plan_table(spec: RunSpec) -> list[Step]:
    job = TableJob.model_validate_json(spec.table)

    # Give each source and each target a name, and bring it to its partition.
    given = read_filters(job)
    judged = judge_filters(job, every(given.seen))
    nodes = name_nodes(job, ends=given.ends, stock=given.stock, judged=judged)
    excluded = name_exclusions(job, pairs=given.pairs, answers=nodes.answers)

    # Make cells in each partition. Then move each target, and each source, to the nearest of any partition.
    drafts = draft_cells(job, targets=nodes.targets)
    found = find_cells(job, joined(drafts), sources=nodes.sources, targets=nodes.targets)
    filled = fill_cells(job, drafts, members=found.members, visits=found.visits)
    dealt = deal_sources(
        job,
        joined(filled.crowds),
        sources=found.sources,
        with_edges=total(found.with_edges),
        excluded=excluded,
    )

    # Unless the table is exact, find how wide a search a sample needs, and give every source that.
    head, cells, contents = joined(nodes.head), joined(filled.cells), every(filled.contents)
    exact = search_exactly(job, sample=joined(dealt.sample), cells=cells, contents=filled.contents)
    trials = None
    if not job.options.exact:
        trials = joined(
            try_searches(job, askers=dealt.askers, head=head, cells=cells, contents=contents, exact=exact)
        )
    written = write_lists(
        job,
        askers=dealt.askers,
        head=head,
        cells=cells,
        contents=contents,
        exact=exact,
        trials=trials,
        ids=nodes.ids,
        text=nodes.text,
    )
    report = report_table(job, judged, total(nodes.counts), total(written))
    return build(
        report,
        {
            "split": max(spec.snapshot.splits, 1),
            "shard": job.shards,
            "partition": job.partitions,
            "piece": job.files,
        },
    )


def tabulate_here(blobs: Blobs, job: TableJob) -> TableReport:
    """Follow the plan in this process's threads, for a place that the fleet cannot reach."""
    spec = job.spec
    space = f"{job.inputs.space}-{secrets.token_hex(4)}"
    results: dict[str, list[Result]] = {}
    with ThreadPoolExecutor(usable_cores()) as pool:
        for step in plan_table(spec):
            tasks = [
                Task(spec, at, blobs, space, results, {name: results[name][at] for name, _ in step.reads_own})
                for at in range(step.tasks)
            ]
            results[step.name] = list(pool.map(step.work, tasks))
    return TableReport.model_validate(results[step.name][0].facts)
