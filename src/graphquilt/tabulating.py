"""Making a table of everyone's best targets, for `--all` and for `Run.recommend_all` and `Run.similar_all`.

A table is an export whose files take a plan to compute. This process pins and checks what the user gave.
On a cluster of our own it then leaves the table to the leader, and otherwise it leads by itself.
"""

import json
import os
import secrets
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import lru_cache, partial
from typing import Final, NamedTuple, TypedDict

import numpy as np

from graphquilt import logs
from graphquilt.cores import usable_cores
from graphquilt.driver import exports
from graphquilt.driver.caller import Caller, check_scheduler
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.guest import Scheduler
from graphquilt.errors import UnavailableError, UsageError
from graphquilt.home import Home
from graphquilt.inputs.rows import CheckedRows
from graphquilt.inputs.snapshot import snapshot_blobs
from graphquilt.inputs.splits import Snapshot
from graphquilt.inputs.tables import Graph, Source
from graphquilt.pin import Pin, connected
from graphquilt.progress import say as say_aloud
from graphquilt.published.export import places, stamps
from graphquilt.published.export.options import (
    ExportOptions,
    Screen,
    TableInputs,
    TableOptions,
    TableReport,
    place_named,
)
from graphquilt.published.export.stamps import Stamp
from graphquilt.published.export.tasks import PerformAll
from graphquilt.published.filter_rule import Relations
from graphquilt.published.filters import Given, given_edges, given_ids, rows_of_split
from graphquilt.published.format import Manifest, NodeType
from graphquilt.published.ids import Ids, check_counts
from graphquilt.published.lookup import Published
from graphquilt.published.search import HOW_TO_CHOOSE, exactness
from graphquilt.runs.exporting.client import ExportClient
from graphquilt.runs.exporting.erasures import again_if_erased
from graphquilt.runs.exporting.exporter import in_this_process
from graphquilt.runs.exporting.readers import ReadersWriter
from graphquilt.runs.exporting.records import Exports
from graphquilt.runs.exporting.writer import Exported
from graphquilt.runs.keepers import sweep_local_scratch
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.patience import patiently
from graphquilt.runs.pipeline_loader import load_pipeline
from graphquilt.runs.records import SPACE_PREFIX
from graphquilt.settings import InputSettings
from graphquilt.storage.blobs import Blobs

SOURCES_PER_WORKER: Final = 5_000
"""With fewer than this for each, starting another task process costs more time than it saves."""
MOST_PAIRS: Final = 10**13
"""Of a source and a target, in a table that is exact by default. They take three hours of CPU."""
_SPLITS_BETWEEN_NEWS: Final = 64


class Wanted(NamedTuple):
    source: NodeType
    target: NodeType
    k: int
    with_bias: bool
    relations: Relations = Relations()
    exclude_edges: Graph | None = None
    only: Source | Ids | None = None
    screen: Screen | None = None


class How(TypedDict, total=False):
    """The keywords of `tabulate`."""

    approximate: bool
    exact: bool | None
    scheduler: "Scheduler | None"
    workers: int | None
    progress: bool
    reading: InputSettings | None
    """How to read the files that are given. By default, as the home's `[input]` says."""


def tabulate(
    pin: Pin,
    reader: Published,
    wanted: Wanted,
    out: str | os.PathLike[str],
    *,
    approximate: bool = False,
    exact: bool | None = None,
    scheduler: "Scheduler | None" = None,
    workers: int | None = None,
    progress: bool = True,
    reading: InputSettings | None = None,
) -> TableReport:
    # As a reader, we shut no older release out of a folder or a bucket.
    is_reader = not pin.home.cluster
    home = Home(pin.home.location, is_reader=is_reader, generation=pin.home.generation)
    run, contents = pin.record, reader.manifest
    assert run.manifest and run.facts, "a published run has both"
    check_counts(k=wanted.k, workers=1 if workers is None else workers)
    exact = exactness(exact=exact, approximate=approximate)
    if exact is None and wanted.only is None:
        _check_cost(wanted.source.nodes, wanted.target.nodes)
    if home.cluster and not home.credentials.is_node:
        raise UsageError("a table is computed by the fleet, to which a reader's credentials cannot give work")
    check_scheduler(home, scheduler)
    place = place_named(out, run.id)
    say: Callable[[str], None] = lru_cache(1)(say_aloud) if progress else lambda _: None
    reading = reading or home.config.input
    edges = only = None
    if wanted.exclude_edges is not None:
        edges = given_edges(
            reader, wanted.exclude_edges, reading, (wanted.source, wanted.target), wanted.relations
        )
    if wanted.only is not None:
        only = given_ids(reader, wanted.only, reading, wanted.target)

    with ExitStack() as stack:
        ledger, blobs = stack.enter_context(connected(home))
        patiently(partial(ledger.find_opened, run))
        if home.log_file:
            stack.enter_context(logs.diverted_to(home.log_file))
        stack.callback(sweep_local_scratch, ledger, blobs)
        caller = None
        if not home.cluster:  # This comes first, so that the task processes load while the input is pinned.
            workers = workers or min(usable_cores(), max(2, wanted.source.nodes // SOURCES_PER_WORKER))
            caller = Caller(home, ledger, blobs, say, run_id=run.id, scheduler=scheduler, workers=workers)
            stack.callback(caller.close)
        space = stack.enter_context(_new_space(ledger, blobs))
        of_edges, of_stock = (
            _pin(given, ledger, blobs, space, say) if given and not given.is_empty else None
            for given in (edges, only)
        )
        if exact is None and of_stock:
            _check_cost(wanted.source.nodes, min(of_stock.node_rows, wanted.target.nodes))
        inputs = TableInputs(
            space=space,
            manifest=run.contents,
            snapshot=patiently(
                partial(_joined, [each for each in (of_edges, of_stock) if each], contents, blobs, space)
            ),
            edge_splits=of_edges.splits if of_edges else 0,
        )
        table = TableOptions(
            type=wanted.source.name,
            among=wanted.target.name,
            k=wanted.k,
            with_bias=wanted.with_bias,
            excluded_edges=of_edges.content if of_edges else "",
            excluded_relations=wanted.relations.chosen,
            only=of_stock.content if of_stock else "nothing" if only else "",
            screen=wanted.screen,
            exact=exact is not False,
            code_version=str(load_pipeline().CODE_VERSION),
        )
        options = ExportOptions(place=place, relation=wanted.relations.predicted, table=table)
        places.prepare(options, run.id)
        if caller is None:
            return _told(ExportClient(ledger, blobs, say, has_fleet=True).tabulate(run, options, inputs))
        pin.learn_of_erasures()

        def write(perform_all: PerformAll, stamp: Callable[[], Stamp | None]) -> Exported:
            def once() -> Exported:
                writer = ReadersWriter(pin.home, ledger, blobs, run, pin.erased, options, perform_all, inputs)
                return writer.write(stamp=stamp())

            return again_if_erased(ledger.catalog, once, pin.learn_of_erasures)

        def lead(fleet: Fleet) -> Exported:
            on_workers = partial(exports.perform_all, fleet, lambda _, news: say(news))
            return write(on_workers, partial(stamps.give, place))

        try:
            report = caller.with_fleet(lead).report
        except places.OutOfReachError as error:
            say(f"this machine is writing {place} alone, because the fleet cannot write there: {error}")
            report = write(in_this_process(blobs), lambda: None).report
        assert report
        return _told(report)


def _told(report: TableReport) -> TableReport:
    """A filter's skipped rows may make lists wrong, so that is said even to one who wants no progress."""
    if report.skipped:
        say_aloud(f"warning: skipped {report.skipped:,} row(s) that lack an id or are malformed")
    return report


def _check_cost(sources: int, targets: int) -> None:
    if sources * targets > MOST_PAIRS:
        raise UsageError(
            f"an exact table would compare each of {sources:,} nodes with {targets:,}, and the limit is "
            f"{MOST_PAIRS:,} pairs. {HOW_TO_CHOOSE}"
        )


@contextmanager
def _new_space(ledger: Ledger, blobs: Blobs) -> Iterator[str]:
    """If this process dies, retention empties the space once no open export names it."""
    space = SPACE_PREFIX + secrets.token_hex(8)
    lease = patiently(partial(ledger.holds.take, space, {}))
    assert lease, "nothing was expected"
    try:
        patiently(partial(ledger.holds.note_freed, [space]))
        yield space
    finally:
        lease.release()
        with suppress(UnavailableError):
            if space not in ledger.holds.spaces() | Exports(ledger).spaces_in_use():
                for each in blobs.spaces():
                    if each.startswith(space):
                        blobs.sweep(each)


def _pin(given: Given, ledger: Ledger, blobs: Blobs, space: str, say: Callable[[str], None]) -> Snapshot:
    """A mistake in the input is refused before the place is claimed."""
    snapshot = patiently(partial(given.snapshot, blobs, space, ledger.catalog))

    def all_rows() -> Iterator[CheckedRows]:
        """A lake is often sorted by type, so a random order soonest meets the wanted ones."""
        for count, split in enumerate(np.random.default_rng(0).permutation(snapshot.splits).tolist(), 1):
            yield from patiently(partial(rows_of_split, blobs, snapshot, split))
            if count % _SPLITS_BETWEEN_NEWS == 0:
                say(f"looking for the run's nodes in {given.name}: {count:,} of {snapshot.splits:,} splits")

    patiently(lambda: given.check(all_rows()))
    return snapshot


def _joined(snapshots: list[Snapshot], contents: Manifest, blobs: Blobs, space: str) -> Snapshot:
    """One snapshot with the splits of all these, in order. It lists the run's blobs too, as input."""
    splits = blobs.read_sections([(each.listing, at) for each in snapshots for at in range(each.splits)])
    copies = contents.refs + [ref for each in snapshots for ref in snapshot_blobs(blobs, each)]
    return Snapshot(
        source=", ".join(each.source for each in snapshots),
        fingerprint="",
        edge_rows=sum(each.edge_rows for each in snapshots),
        node_rows=sum(each.node_rows for each in snapshots),
        splits=len(splits),
        listing=blobs.put_sections(space, [*splits, json.dumps(copies).encode()]),
    )
