"""A 128-d vector for every node of a huge typed graph.

>>> run = graphquilt.embed(edges)
>>> run.recommend("shopper", [1, 2], among="product").to_pandas()
>>> graphquilt.open(home).vectors("product", [17, 42])
"""

# Every process of ours imports this module, so each function imports what it needs when it is called.

import os
from contextlib import ExitStack
from typing import TYPE_CHECKING

from graphquilt import forks as forks  # It must see a fork that comes before our first use.
from graphquilt.errors import (
    BadInputError,
    GraphquiltError,
    HeldError,
    NodesLostError,
    RefusedError,
    UnavailableError,
    UnknownNodeError,
    UsageError,
)
from graphquilt.inputs.tables import Graph, Table

if TYPE_CHECKING:
    import datetime
    from collections.abc import Mapping, Sequence

    from distributed import Client

    from graphquilt.reader import Run
    from graphquilt.serving.server import Server
    from graphquilt.tabulating import How

__all__ = [
    "BadInputError",
    "GraphquiltError",
    "HeldError",
    "NodesLostError",
    "RefusedError",
    "Run",
    "Table",
    "UnavailableError",
    "UnknownNodeError",
    "UsageError",
    "embed",
    "open",
    "serve",
]

_HOME_VARIABLE = "GRAPHQUILT_HOME"
_DEFAULT_HOME = "graphquilt-home"


def __getattr__(name: str) -> object:
    if name != "Run":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    from graphquilt.reader import Run

    return Run


def embed(
    edges: Graph,
    home: str | os.PathLike[str] | None = None,
    *,
    run_id: str | None = None,
    date: "str | datetime.date | None" = None,
    window: "str | datetime.timedelta | None" = None,
    backfill: bool = False,
    # `Submission` says what these four gain, why they are off and when to turn them on.
    fresh: bool = False,
    forget: bool = False,
    incremental: bool = False,
    reread: bool = False,
    promote: bool = True,
    deadline: str | None = None,
    scheduler: "str | Client | None" = None,
    workers: int | None = None,
    progress: bool = True,
    **settings: object,
) -> "Run":
    """Give every node of a graph a vector, publish them, and return the run, open for reading.

    >>> run = graphquilt.embed("graph", home="home", partitions=16)

    Args:
        edges: A path or a URL, a pandas, Polars or Arrow table, a `Table` that says what its columns mean, or
            a list of those. The usual columns are `src_type`, `src`, `relation`, `dst_type` and `dst`, and
            optionally `weight` and `time`.
        home: Where runs are kept. Each run there continues the one before it, in the same space, and is
            checked against it. By default it is `$GRAPHQUILT_HOME`. If that is not set either, it is the
            folder `graphquilt-home`, in which every run is fresh, so that graphs can be tried in turn.
        run_id: Repeat an ID to resume its run, or to open it if it has ended.
        date: The day or the time that the run stands for, which puts runs in order. By default it is a
            `run_id` that is a date, or else the time of the newest edge.
        window: Keep only the edges of so long up to the date, such as "90d". A day is included whole.
        backfill: Use nothing that is later than the date, and leave the current run alone.
        fresh: Ignore the previous run.
        forget: Train from nothing, in the previous run's space, so as to leave no trace of erased rows.
        incremental: Lay the new rows over the current night as a step, unless a night is needed.
        reread: Read every file, and use no graph kept from the last run. The vectors are the same.
        promote: If false, the run is held, and readers do not get it until `graphquilt promote`.
        deadline: Fail the run after so long, such as "6h" or "90m".
        scheduler: A Dask scheduler's address, a Dask `Client`, or `ray://ADDRESS`. That cluster then does the
            work, and its workers must reach the home, which is a bucket or a folder that they share.
        workers: How many processes work on this machine. By default, up to one for each core.
        progress: Whether to show how the run is going.
        settings: Any setting of `[run]` in `graphquilt.toml`, such as `partitions`, `seed` or `effort`.

    Raises:
        UsageError: An argument is wrong, or the input is (`BadInputError`).
        RefusedError: A partition would not align, or the run differs too much from the last (`HeldError`).
        GraphquiltError: The run failed in another way, or was cancelled.
    """
    from graphquilt.delivering import deliver
    from graphquilt.embedding import carried_out, once_reached, raise_unless_usable, settings_of
    from graphquilt.home import Home
    from graphquilt.inputs.table_formats import rereadable
    from graphquilt.progress import say
    from graphquilt.runs.dates import parse_date, parse_window
    from graphquilt.runs.request import Submission, new_run_id

    if workers is not None and workers < 1:
        raise UsageError(f"workers must be at least 1, found {workers}")
    named = home or os.environ.get(_HOME_VARIABLE)
    installation = Home(named or _DEFAULT_HOME)
    # As a `Table`, a plain path gets advice in Python's words, and not in those of the command line.
    is_plain_path = isinstance(edges, str | os.PathLike) and not str(edges).endswith(".toml")
    request = Submission(
        source=Table(edges) if is_plain_path else rereadable(edges),
        run_id=new_run_id() if run_id is None else run_id,
        overrides=settings,
        fresh=fresh or not (named or forget or incremental or backfill),
        forget=forget,
        incremental=incremental,
        reread=reread,
        promote=promote,
        date=None if date is None else parse_date(date),
        window=None if window is None else parse_window(window),
        backfill=backfill,
        deadline=settings_of(installation, deadline).deadline_seconds(deadline),
    )
    with carried_out(
        request, installation, scheduler=scheduler, workers=workers, progress=progress
    ) as outcome:
        raise_unless_usable(outcome.record, installation)
        if outcome.record.turned:
            say(f"run {outcome.record.id} {outcome.record.turned}")
        run = once_reached(lambda: open(named, outcome.record.id))
    with ExitStack() as undo:
        undo.callback(run.close)
        how: How = {"scheduler": scheduler, "workers": workers, "progress": progress}
        deliver(installation, outcome.record, say if progress else lambda _: None, how)
        undo.pop_all()
    return run


def open(home: str | os.PathLike[str] | None = None, run: str | None = None) -> "Run":
    """Open a run for reading. The reader stays on that run, whatever is published later, until it is closed.

    Args:
        home: Where runs are kept. The default is that of `embed`.
        run: The run's ID. By default, the current one.
    """
    from graphquilt.reader import Run

    return Run(home or os.environ.get(_HOME_VARIABLE) or _DEFAULT_HOME, run)


def serve(
    home: str | os.PathLike[str] | None = None,
    *,
    port: int = 8000,
    host: str = "127.0.0.1",
    workers: int = 1,
    only: "Mapping[str, str | os.PathLike[str]] | None" = None,
    attributes: "Mapping[str, str | os.PathLike[str]] | None" = None,
    max_bad_rows: float = 0,
    preload: "Sequence[str]" = (),
    approximate: bool = False,
    token: str | None = None,
    tls_certificate: str | os.PathLike[str] | None = None,
    tls_key: str | os.PathLike[str] | None = None,
) -> "Server":
    """Start answering lookups and searches over HTTP, from whichever run is current.

    It returns once the server answers, which it does in processes of its own until it is closed.

    >>> with graphquilt.serve("home", only={"product": "stock.txt"}) as server:
    ...     server.wait()

    Args:
        home: Where runs are kept. The default is that of `embed`. It need not have a run yet.
        port: 0 takes any free port, which the server's `url` then names.
        host: The address to bind. Any but loopback needs a token.
        workers: How many processes answer. Each can use about a core, and has its own copy of what it reads.
        only: For some types, a file of the ids that searches may offer. It is read again when it changes.
        attributes: For some types, a table with the column `id`, whose other columns a request's `where` may
            name. It too is read again when it changes.
        max_bad_rows: How many rows of such a file may be skipped as bad; below 1, what share of them.
        preload: Types to keep in memory, however large, so that no request about them reads the home.
        approximate: What a request that does not say is taken to want. See `Run.recommend`.
        token: What clients must send as `Authorization: Bearer TOKEN`. By default, `$GRAPHQUILT_TOKEN`.
        tls_certificate: A PEM file, with which to serve HTTPS.
        tls_key: Its key, unless that is in the same file.
    """
    from graphquilt.serving.options import TOKEN_VARIABLE, ServerOptions
    from graphquilt.serving.server import Server
    from graphquilt.settings import validated

    options = {
        "home": home or os.environ.get(_HOME_VARIABLE) or _DEFAULT_HOME,
        "host": host,
        "port": port,
        "workers": workers,
        "only": only or {},
        "attributes": attributes or {},
        "max_bad_rows": max_bad_rows,
        "preload": preload,
        "approximate": approximate,
        "token": os.environ.get(TOKEN_VARIABLE) if token is None else token,
        "tls_certificate": tls_certificate,
        "tls_key": tls_key,
    }
    return Server(validated(ServerOptions, options))
