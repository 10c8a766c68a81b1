"""Prints a run's status, and tables."""

import sys
from collections.abc import Mapping, Sequence

from rich.console import Console
from rich.table import Table
from rich.text import Text
from typer import echo

from graphquilt.pipeline.facts import Recall
from graphquilt.progress import warning
from graphquilt.runs.exporting.records import ExportStatus
from graphquilt.runs.forgetting import news
from graphquilt.runs.status import RunStatus


def print_status(status: RunStatus) -> None:
    saved = sum(partition.saved for partition in status.partitions)
    errors = [p.alignment_error for p in status.partitions if p.alignment_error is not None]
    echo(f"run {status.run_id}: {status.state}" + (f" ({status.reason})" if status.reason else ""))
    if status.pinned:
        echo("it is pinned, so nights are held and no step is taken until `graphquilt unpin`")
    if status.rolled_back:
        echo("it was rolled back")
    if step := status.step:
        aside = f", and set {step.set_aside:,} aside" if step.set_aside else ""
        echo(f"it is step {step.number:,} on run {step.night}. The steps took {step.edges:,} rows{aside}")
        if step.skipped:
            echo(f"warning: they skipped {step.skipped:,} bad rows")
        if step.reason:
            echo(f"warning: {step.reason}")
        echo("but for the newest edge, the counts, the digest and the exports, the rest is of that night")
    if status.date:
        echo(f"its date is {status.date}")
    if status.newest_edge:
        echo(f"its newest edge is of {status.newest_edge}")
    for line in news(status.run_id, forgot=status.forgot, due=status.forget_due):
        echo(line)
    if status.state == "running":
        for concern in status.concerns:
            echo(warning(concern))
    if status.digest:
        echo(f"{status.nodes:,} nodes, {status.edges:,} edges, digest {status.digest}")
    if status.splits_read < status.splits:
        echo(f"the cache had {status.splits - status.splits_read:,} of the input's {status.splits:,} splits")
    if status.redone:
        cost = f"{status.redone_cpu_seconds:,.1f} CPU s"
        echo(f"{status.redone:,} finished task(s) were redone, since their blobs were lost: {cost} more")
    for line in status.census.skipped if status.census else ():
        echo(line)
    if holdout := status.holdout:
        if holdout.inherited:
            echo("this refresh changed too little to be scored, so the scores are the last scored run's")
        if not holdout.edges:
            echo(f"not scored on held-out edges: {holdout.note}")
        _print_recall(holdout, edges="held-out edges", rival="popularity alone")
        _print_recall(holdout.newest, edges="of the newest edges", rival="recent best sellers")
    for export in status.exports:
        echo(_describe_export(export))
    allowed = status.settings.max_alignment_error
    worst = f"; worst alignment error {max(errors):.3f} of {allowed} allowed" if errors else ""
    echo(f"{saved} of {len(status.partitions)} partition(s) saved{worst}\n")
    rows = [
        {"stage": s.name, "tasks": f"{s.done}/{s.tasks}", "seconds": s.seconds, "cpu_seconds": s.cpu_seconds}
        for s in status.stages
        if s.tasks
    ]
    print_table(rows)
    for stage in status.stages:
        if stage.note:
            echo(f"\n{stage.name}: {stage.note}")


def _print_recall(score: Recall | None, *, edges: str, rival: str) -> None:
    if score and score.edges:
        ours = f"{score.recall:.3f} (standard error {score.standard_error:.3f})"
        echo(f"Recall@20 on {score.edges:,} {edges}: {ours}, and {score.popular_recall:.3f} by {rival}")


def _describe_export(export: ExportStatus) -> str:
    reason = f" ({news})" if (news := export.reason or export.progress) else ""
    line = f"export to {export.options.place}: {export.state}{reason}"
    if export.state != "complete":
        return line
    return f"{line}; {export.bytes / 1e6:,.1f} MB in {export.seconds:,.1f} s"


def print_table(rows: Sequence[Mapping[str, object]]) -> None:
    table = Table(*(name.replace("_", " ") for row in rows[:1] for name in row), box=None, pad_edge=False)
    for row in rows:
        table.add_row(*(Text(_cell(value)) for value in row.values()))
    Console(width=None if sys.stdout.isatty() else 1000).print(table)


def _cell(value: object) -> str:
    if value is None or isinstance(value, bool):
        return "*" if value else ""
    return f"{value:,.1f}" if isinstance(value, float) else str(value)
