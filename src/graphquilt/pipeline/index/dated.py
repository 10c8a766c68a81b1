"""Merging the splits' counts of their dated rows, and setting them against the last run's."""

from collections import Counter
from dataclasses import replace
from itertools import islice
from typing import Final

import numpy as np

from graphquilt.checks.counts import HEAD, NO_DAY, PAIRS, Counts, hash_of
from graphquilt.checks.feeds import Scope, feeds_of
from graphquilt.checks.findings import ErasedNodes, Log, Overlap
from graphquilt.checks.overlap import Night, compare, erased_nodes, log_of, most_expired
from graphquilt.checks.sample_of_0_5 import SECTIONS_IN_0_5, night_of_0_5
from graphquilt.dataflow import Cached, Kept, Outputs, Shuffle, Task, cache, step
from graphquilt.dataflow.transport import pack_sections, read_columns, unpack_sections
from graphquilt.kernels.grouping import distinct, take
from graphquilt.method.expiry import Expiry
from graphquilt.method.recency import DAY
from graphquilt.pipeline.facts import largest_that_fit, short_name, with_short_names
from graphquilt.pipeline.history import SEVERAL_EDGES, last_run
from graphquilt.pipeline.index.foresight import NewRows, Questions
from graphquilt.pipeline.index.kept import Stock
from graphquilt.pipeline.index.labels import Labels
from graphquilt.pipeline.index.parse import SplitCounts
from graphquilt.pipeline.index.reserve import tickets_of, unseen_last_night
from graphquilt.pipeline.layout import layout
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef

_MOST_LOGGED_RELATIONS: Final = 1024
_MOST_LOGS: Final = 1024
"""Beyond so many pairs of a relation and a feed, each feed is listed only once."""
_MOST_LOSSES: Final = 64
"""So many relations have their losses listed, beside the largest, which have all their figures."""


class Findings(Frozen):
    """All are as in the `Census`."""

    logs: dict[str, Log]
    overlaps: dict[str, Overlap]
    has_lost_rows: bool
    expired_rows: dict[str, int]
    expired_nodes: dict[str, int]


class Merged(Outputs):
    by_split: Cached[SplitCounts]
    by_table: Counts
    """The origin of any one of a table's splits stands for it, and its complement for the erased rows."""


@step("index", per="shard")
def merge_days(task: Task, new: Shuffle[SplitCounts], stock: Stock | None) -> Merged:
    """Merge the counts of the shard's days. If each split mixes many days, no one task could hold all."""
    by_split, erased = new.rows, new.rows.where(new.rows.tables < 0)
    if len(erased.tables):
        by_split = by_split.where(by_split.tables >= 0)
    if stock:
        kept = read_columns(task.blobs, SplitCounts, [cache.left_for(task, "merge_days.by_split")])
        by_split = SplitCounts.concatenated(
            [kept.where(take(np.array(stock.is_live), kept.tables)), by_split]
        )

    def by_table(counts: SplitCounts) -> Counts:
        firsts, tables = distinct(counts.table_names)
        merged = replace(Counts.concatenated([counts]), tables=take(counts.tables[firsts], tables))
        return merged.of_a_shard(layout(task.spec).shards)

    return Merged(by_split, Counts.concatenated([by_table(by_split), by_table(erased)]))


def _read_and_erased(merged: Counts, labels: Labels) -> tuple[Counts, Counts]:
    read, erased = merged.where(merged.tables >= 0), merged.where(merged.tables < 0)
    return (
        replace(read, tables=labels.tables_of(read.tables)).of_a_night(),
        replace(erased, tables=labels.tables_of(~erased.tables)).of_a_night(),
    )


class Excused(Frozen):
    nodes: dict[str, dict[str, ErasedNodes]]
    end: int | None
    """Both are as in the `Census`."""


@step("index", per="run")
def count_erased(task: Task, labels: Labels, merged: Counts) -> Excused:
    """Count the nodes of each relation that had only such rows as `erase` has newly left out."""
    read, erased = _read_and_erased(merged, labels)
    sizes = sum((Counter(table.erased) for table in labels.tables), Counter[str]())
    found = {
        short_name(name): {
            short_name(kind): erased_nodes(ours, theirs, kind, SEVERAL_EDGES) for kind in labels.types
        }
        for name, ours, theirs in ((name, read.of_relation(name), erased.of_relation(name)) for name in sizes)
    }
    last_end = task.spec.previous_end or 0
    end = min(int(erased.times[erased.days <= last_end // DAY].max(initial=0)), last_end)
    return Excused(nodes=largest_that_fit(found, with_short_names(sizes)), end=end or None)


class Compared(Outputs):
    counts: Kept[BlobRef]
    findings: Findings
    new_rows: NewRows


@step("index", per="run")
def compare_days(task: Task, labels: Labels, merged: Counts) -> Compared:
    """Find what has become of the last run's dated rows, and keep tonight's counts for the next."""
    read, erased = _read_and_erased(merged, labels)
    tonight = Night(_scope(task, labels), read)
    last = _last_night(task)
    feeds = feeds_of(tonight.scope, (last or tonight).scope)
    logs, overlaps, fronts, moves = {}, {}, {}, {}
    questions = Questions(len(labels.dated_relations))
    is_expired = np.zeros(len(last.counts.keys) if last else 0, np.bool_)
    sizes = dict.fromkeys((last and last_run(task).relations) or (), 0) | labels.rows
    shrunken = {}
    for name in sorted(sizes, key=lambda name: -sizes[name]):
        ours, theirs = tonight.of_relation(name), last.of_relation(name) if last else None
        if log := log_of(ours, theirs, feeds):
            logs[short_name(name)] = log
        if not (last and theirs and (found := compare(ours, theirs, feeds, name, erased.of_relation(name)))):
            continue
        overlaps[short_name(name)] = _with_short_types(found.overlap)
        is_expired[last.counts.places_of(name)] = found.is_expired
        if (common := found.overlap.common) and sizes[name] < common.rows_before + common.expired:
            shrunken[short_name(name)] = common.expired
        if found.fronts:
            fronts[name], moves[name] = found.fronts, found.moves
        if log and task.spec.follows and questions.has_room:
            code = labels.dated_relations.index(name)
            questions.add(code, found.new, _reserved_rows(task, theirs), theirs)
    listed = _fitting_overlaps(overlaps, with_short_names(sizes))
    unlisted = {name: rows for name, rows in shrunken.items() if rows and name not in listed}
    expired = {kind: most_expired(last.counts, is_expired, kind) for kind in last.scope.types} if last else {}
    expiries = list(labels.reach.expiries(last_run(task).reach)) if last else []
    findings = Findings(
        logs=_fitting_logs(logs),
        overlaps=listed,
        has_lost_rows=last is not None and _has_lost_rows(tonight.counts, last.counts, expiries),
        expired_rows=largest_that_fit(unlisted, unlisted),
        expired_nodes={short_name(kind): nodes for kind, nodes in expired.items() if nodes},
    )
    scope = tonight.scope.model_copy(update={"fronts": fronts, "moves": moves})
    [packed] = pack_sections(Shuffle(tonight.counts, np.array([0, len(tonight.counts.keys)])))
    counts = task.blobs.put_sections(task.space, [scope.model_dump_json().encode(), packed])
    return Compared(counts, findings, questions.rows())


def _reserved_rows(task: Task, last: Night) -> Counts:
    """The sampled rows that the last run had and was not trained on, the latest first."""
    rows = last.believed().samples().rows.sampled
    rows = rows.where(tickets_of(rows.sources, rows.targets) < (unseen_last_night(task) or 0))
    return rows.take(np.argsort(-rows.times, kind="stable"))


def _has_lost_rows(tonight: Counts, before: Counts, expiries: list[Expiry]) -> bool:
    """On a day that is leaving one table and stays in another. Stamps cannot tell them apart."""

    def staying(counts: Counts, stops: dict[tuple[int, int], int]) -> Counter[tuple[int, int]]:
        heads = counts.where((counts.keys == HEAD) & (counts.kinds == PAIRS) & (counts.days != NO_DAY))
        found = Counter[tuple[int, int]]()
        columns = heads.tables, heads.relations, heads.days, heads.rows
        for table, relation, day, rows in np.column_stack(columns).tolist():
            if day * DAY >= stops.get((table, relation), 0):
                found[relation, day] += rows
        return found

    then = {(each.table.number, hash_of(each.relation)): each.stop for each in expiries}
    now = {(each.successor.number, hash_of(each.relation)): each.stop for each in expiries if each.successor}
    return not staying(before, then) <= staying(tonight, now)


def _scope(task: Task, labels: Labels) -> Scope:
    snapshot = task.spec.snapshot
    return Scope(
        tables=[tally.declared for tally in labels.tables],
        starts=labels.starts,
        types=list(labels.types),
        end=labels.period.end,
        now=task.spec.stated or labels.period.now,
        stated=task.spec.stated,
        window=(snapshot.since, snapshot.until) if snapshot.since and snapshot.until else None,
    )


def _last_blob(task: Task) -> BlobRef | None:
    ref = last_run(task).row_sample if task.spec.previous else None
    return ref if task.spec.can_use(ref) else None


def _last_night(task: Task) -> Night | None:
    if not (ref := _last_blob(task)):
        return None
    sections = task.blobs.read_sections([(ref, at) for at in range(ref.count)])
    if len(sections) == SECTIONS_IN_0_5:
        return night_of_0_5(sections)
    return Night(Scope.model_validate_json(bytes(sections[0])), unpack_sections(Counts, sections[1:]).rows)


def _with_short_types(overlap: Overlap) -> Overlap:
    if not (common := overlap.common):
        return overlap
    shortened = {name: with_short_names(getattr(common, name)) for name in ("expired_nodes", "sampled_nodes")}
    return overlap.model_copy(update={"common": common.model_copy(update=shortened)})


def _fitting_logs(logs: dict[str, Log]) -> dict[str, Log]:
    """The census must fit in the catalog. The largest relations come first, and no feed is left out."""
    room = _MOST_LOGS
    listed: set[str | None] = set()
    fitting = {}
    for name, log in islice(logs.items(), _MOST_LOGGED_RELATIONS):
        room -= len(log.tables)
        tables = [table for table in log.tables if room >= 0 or table.feed not in listed]
        listed.update(table.feed for table in tables)
        fitting[name] = log.model_copy(update={"tables": tables})
    return fitting


def _fitting_overlaps(overlaps: dict[str, Overlap], sizes: dict[str, int]) -> dict[str, Overlap]:
    """A relation that there is no room for still has its losses listed, the gravest first."""
    whole = largest_that_fit(overlaps, sizes)
    others = sorted(overlaps.keys() - whole.keys(), key=lambda name: (-overlaps[name].gravity, name))
    return whole | {name: overlaps[name] for name in others[:_MOST_LOSSES] if overlaps[name].gravity}
