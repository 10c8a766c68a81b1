"""The commands that make and keep input graphs."""

import re
from collections.abc import Iterator
from contextlib import closing, contextmanager
from functools import partial
from typing import TYPE_CHECKING, Annotated

from typer import Argument, Option, echo

from graphquilt.cli.options import HomeOption, OptionalHome, open_ledger
from graphquilt.errors import BadInputError, BlobMissedError, UsageError
from graphquilt.home import Home
from graphquilt.runs.noted_end import require_noted_end
from graphquilt.runs.patience import until_answered
from graphquilt.settings import validated
from graphquilt.storage.catalog.holds import HOLD_SECONDS

if TYPE_CHECKING:
    from graphquilt.inputs.stored import StoredGraphs
    from graphquilt.runs.ledger import Ledger


def synth(
    out: Annotated[str, Argument(help="A new folder, or store://NAME.")],
    edges: Annotated[float, Option(help="About how many, such as 300e6.")] = 2e6,
    seed: int = 0,
    night: Annotated[int, Option(help="The same market after so many nights of change.")] = 0,
    lake: Annotated[bool, Option("--lake", help="Keep 30 days of events in files by date and hour.")] = False,
    hour: Annotated[int, Option(help="With --lake: so many hours after that night.")] = 0,
    hub_share: Annotated[float, Option(help="The share of all edges that one node has.")] = 0.1,
    hub_type: Annotated[str, Option(help="shopper, product, term or seller.")] = "product",
    hub_end: Annotated[str, Option(help="src or dst.")] = "dst",
    # `Recipe` says what this and `times` gain, why they are off and when to turn them on.
    hub_distinct: Annotated[bool, Option("--hub-distinct", help="Never repeat a hub's neighbour.")] = False,
    rings: Annotated[int | None, Option(help="Fraud rings. By default, one for 5,000 nodes.")] = None,
    weights: bool = True,
    times: Annotated[bool, Option("--times", help="Give each edge a time. Each night adds a day.")] = False,
    # Writes no edges, and took 0.65 CPU seconds for 2.5 M; the saving was not measured. Off, because a run
    # needs the edges. Give it to score a graph that is in the stores. See
    # journal/plainer-kernels-and-readers.md.
    only_truth: Annotated[
        bool, Option("--only-truth", help="Write truth/ alone, for a stored graph or a lake.")
    ] = False,
    home: OptionalHome = None,
    part: Annotated[str, Option(help="With store://NAME: make only part I/N, counting from 0.")] = "0/1",
    threads: Annotated[int | None, Option(min=1, help="How many cores to use; by default up to 32.")] = None,
) -> None:
    """Generate a retail graph with planted communities, a hub and fraud rings."""
    from graphquilt.inputs.stored import is_stored
    from graphquilt.tools.synth import (
        Recipe,
        store_part,
        write_graph,
        write_lake,
        write_lake_truth,
        write_truth,
    )

    recipe = validated(
        Recipe,
        {
            "edges": edges,
            "seed": seed,
            "night": night,
            "rings": rings,
            "weights": weights,
            "times": times,
            "hub_share": hub_share,
            "hub_type": hub_type,
            "hub_end": hub_end,
            "hub_distinct": hub_distinct,
        },
    )

    index, of = _parse_part(part)
    if of > 1 and not is_stored(out):
        raise UsageError("--part is for store://NAME; a folder is written whole")
    if hour and not lake:
        raise UsageError("--hour is for --lake")
    if lake and not only_truth:
        changed = write_lake(out, recipe, hour, threads)
        echo(f"{out}: {changed.files:,} files, {changed.added:,} added and {changed.dropped:,} dropped")
        return
    if lake:
        written = write_lake_truth(out, recipe, hour, threads)
    elif not is_stored(out):
        written = (write_truth if only_truth else write_graph)(out, recipe, threads)
    elif not home or only_truth:
        raise UsageError(f"{out} needs --home, and holds no truth")
    else:
        with _stored_graphs(home, to_write=True) as stored:
            written = store_part(stored, out, recipe, index=index, of=of, threads=threads)
    echo(f"{out}: {written.nodes:,} nodes, {written.edges:,} edges" + (f" in part {part}" if of > 1 else ""))


def upload(
    graph: Annotated[str, Argument(help="A folder, a file of edges, or an s3:// URL.")],
    url: Annotated[str, Argument(help="store://NAME")],
    home: HomeOption,
    keep: Annotated[
        list[str] | None,
        Option(metavar="COLUMN", help="Store this column with the standard ones, and leave out all others."),
    ] = None,
) -> None:
    """Copy a graph into storage, so that runs of store://NAME start at once."""
    from graphquilt.inputs.unread import for_an_upload
    from graphquilt.progress import say
    from graphquilt.runs.copies import warn_of_missing_extras

    with _stored_graphs(home, to_write=True) as stored:
        stored.upload(graph, url, partial(for_an_upload, keep or (), say))
        echo(_describe(stored, url))
        if home.cluster:
            with closing(home.blobs()) as blobs:
                warn_of_missing_extras(blobs, lambda: stored.blobs(url), say)


def graphs(
    home: HomeOption,
    remove: Annotated[str | None, Option(metavar="store://NAME", help="First remove this one.")] = None,
) -> None:
    """List the stored graphs, or remove one."""
    with _stored_graphs(home) as stored:
        if remove:
            with open_ledger(home) as ledger:
                until_answered(lambda: stored.remove(remove, lambda: _require_unused(ledger, remove)))
        for url in stored.urls():
            echo(_describe(stored, url))
        if remove:
            require_noted_end(home)
            stored.require_swept()


def _require_unused(ledger: "Ledger", url: str) -> None:
    for run in ledger.runs():
        if run.is_resumable and run.spec.snapshot.source == url:
            raise UsageError(f"run {run.id} ({run.state}) still needs {url}: finish or cancel it")


def _describe(stored: "StoredGraphs", url: str) -> str:
    try:
        files = stored.files(url)
    except BadInputError as incomplete:
        return str(incomplete)
    except BlobMissedError as error:
        return f"{url}: {error}" if error.unreached else f"{url} is lost: store it again, or remove it"
    return f"{url}: {len(files):,} files, {sum(file.size for file, _ in files) / 1e6:,.1f} MB"


def _parse_part(part: str) -> tuple[int, int]:
    if not (match := re.fullmatch(r"(\d+)/(\d+)", part)) or int(match[1]) >= int(match[2]):
        raise UsageError(f"--part {part}: expected I/N, with I from 0 to N-1")
    return int(match[1]), int(match[2])


@contextmanager
def _stored_graphs(home: Home, *, to_write: bool = False) -> Iterator["StoredGraphs"]:
    """A writer may have copied for hours, so it waits for a busy catalog for as long as its hold lasts."""
    from graphquilt.inputs.stored import LAST_USE, StoredGraphs

    catalog = home.catalog() if to_write else home.existing_catalog()
    if to_write and home.cluster:
        with closing(catalog):
            catalog.get(LAST_USE)  # A cluster that is down is reported at once.
        catalog = home.clients.catalog(patience=HOLD_SECONDS)
    with closing(catalog), closing(home.blobs()) as blobs:
        yield StoredGraphs(catalog, blobs)
    if to_write:
        require_noted_end(home)
