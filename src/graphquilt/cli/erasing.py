"""The command `erase`."""

import json
import time
from contextlib import closing
from functools import partial
from typing import TYPE_CHECKING, Annotated, Any

from typer import Argument, Option, echo

import graphquilt
from graphquilt.cli.options import HomeOption, JsonOption, input_flags, input_settings, open_ledger
from graphquilt.errors import UsageError
from graphquilt.home import Home
from graphquilt.runs.noted_end import require_noted_end
from graphquilt.runs.patience import patiently
from graphquilt.settings import InputSettings

if TYPE_CHECKING:
    import pyarrow as pa

    from graphquilt.inputs.erased import Erased
    from graphquilt.kernels.columns import Mask
    from graphquilt.published.format import NodeType


@input_flags("column", "csv_header", "csv_delimiter")
def erase(
    home: HomeOption,
    type: Annotated[str | None, Argument(help="The type of the nodes.")] = None,
    ids: Annotated[
        str | None, Option(metavar="FILE", help="Their ids: one on a line, or a table with the column id.")
    ] = None,
    status: Annotated[bool, Option("--status", help="List all that may still hold erased nodes.")] = False,
    as_json: JsonOption = False,
    # Erases people before their first night, or after their last. Off, because a file that was misread would
    # erase nobody, and exit 0. See journal/bugs/jp1-erase-erased-nobody.md.
    allow_unknown: Annotated[
        bool, Option("--allow-unknown", help="The ids that the run lacks are meant just as they stand.")
    ] = False,
    **flags: Any,
) -> None:
    """Hide some nodes from all readers at once, and leave their rows out of later runs. This is for good."""
    if status and not (type or ids):
        _print_status(Home(home.location, is_reader=True), as_json=as_json)
    elif type and ids and not (status or as_json):
        # Nobody may be passed over as a bad row.
        reading = input_settings(home.config.input, **flags, max_bad_rows=0)
        _erase(home, type, ids, reading, allow_unknown=allow_unknown)
    else:
        raise UsageError(
            "say either `erase TYPE --ids FILE` or `erase --status`, and only the second has --json"
        )


def _erase(home: Home, type: str, file: str, reading: InputSettings, *, allow_unknown: bool) -> None:
    from graphquilt.inputs.erased import Erased
    from graphquilt.progress import say
    from graphquilt.published.filter_rule import are_known
    from graphquilt.published.filters import given_ids, read_ids
    from graphquilt.runs import erasures
    from graphquilt.runs.exporting.erasures import wait_for_writers

    with graphquilt.open(home.location) as run, open_ledger(home) as ledger:
        before = patiently(partial(Erased.read, ledger.catalog, run.blobs))
        kind = run.kind(type)
        ids = read_ids(given_ids(run, file, reading, kind)._replace(may_all_be_unknown=True), say).unique()
        is_known = are_known(run, kind, ids)
        known = int(is_known.sum())
        if known < len(ids) and not allow_unknown:
            _require_understood(run, kind, file, ids.filter(~is_known), before, has_known=bool(known))
        repeated = int(before.among(type, ids, run.blobs).sum())
    limits = home.config.checks
    if known > max(limits.max_shrink * kind.nodes, limits.ignored_loss):
        raise UsageError(
            f"{file} has {known:,} of the {kind.nodes:,} nodes of type {type!r}, which is more than "
            "max_shrink allows. Nothing was erased, since that cannot be undone. "
            "If it is meant, give it in parts"
        )
    with open_ledger(home) as ledger, closing(home.blobs()) as blobs:
        wait_for_writers(ledger.catalog, say)
        patiently(partial(erasures.add, ledger.catalog, blobs, type, ids, is_understood=not allow_unknown))
    require_noted_end(home)
    echo(f"erased {len(ids) - repeated:,} node(s) of type {type}, and {repeated:,} had been already")
    if unknown := len(ids) - known:
        echo(
            f"warning: run {run.id} lacks {unknown:,} of them. If it should not, check their spelling",
            err=True,
        )
    echo("`graphquilt erase --status` lists what may still hold them")


def _require_understood(
    run: "graphquilt.Run",
    kind: "NodeType",
    file: str,
    unknown: "pa.Array",
    erased: "Erased",
    *,
    has_known: bool,
) -> None:
    from graphquilt.published.filter_rule import are_known
    from graphquilt.published.near_ids import near_id

    def are_served(ids: "pa.Array") -> "Mask":
        return are_known(run, kind, ids) & ~erased.among(kind.name, ids, run.blobs)

    doubted = [each.digest for each in erased.erasures if not each.is_understood]
    is_settled = erased.since(doubted[-1] if doubted else "").among(kind.name, unknown, run.blobs)
    were_erased = erased.among(kind.name, unknown, run.blobs)
    is_a_repeat = were_erased.all() or were_erased[1:].any()  # The first may be a header, erased with them.
    if kind.textual and (near := near_id(run, kind, unknown.filter(~is_settled), are_served)):
        doubt = (
            f"{file} has {near.text[:80]!r}, which is no {kind.name} of the run, though {near.id[:80]!r} is. "
            "Spell each id as the run does, one on a line, or name a table's column by --column id=NAME"
        )
    elif not (has_known or is_a_repeat):
        doubt = f"{file} has no {kind.name} of the run, and none that was erased before. Check its ids"
    else:
        return
    raise UsageError(f"{doubt}. Nothing was erased. If they are meant as they stand, give --allow-unknown")


def _print_status(home: Home, *, as_json: bool) -> None:
    from graphquilt.cli.status import print_table
    from graphquilt.inputs.erased import Erased
    from graphquilt.pin import connected
    from graphquilt.runs import erasing

    with connected(home) as (ledger, blobs):
        erased = Erased.read(ledger.catalog, blobs)
        holders = list(erasing.holders(home, ledger, blobs)) if erased else []
    reach = [(each, erased.count_at(each.no_ids), erased.count_at(each.no_trace)) for each in holders]
    total = len(erased.erasures)
    no_ids = min((ids for _, ids, _ in reach), default=total)
    no_trace = min((trace for _, _, trace in reach), default=total)
    erasures = [
        {
            "number": at + 1,
            "time": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(each.time)),
            "type": each.type,
            "nodes": each.nodes,
            "left": "ids" if at >= no_ids else "trace" if at >= no_trace else "nothing",
        }
        for at, each in enumerate(erased.erasures)
    ]
    rows = [
        {
            "kind": each.kind,
            "name": each.name,
            "ids_from": ids + 1 if ids < total else None,
            "trace_from": min(ids, trace) + 1,
            "goes": each.goes,
        }
        for each, ids, trace in reach
        if min(ids, trace) < total
    ]
    if as_json:
        echo(json.dumps({"finished": not rows, "erasures": erasures, "holders": rows}, indent=2))
    elif not erased:
        echo("nothing has been erased")
    else:
        print_table(erasures)
        echo("\nThese may hold the erasures from those numbers on:" if rows else "\nNothing of them is left.")
        if rows:
            print_table(rows)
