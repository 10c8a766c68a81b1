"""Finding all that may still hold erased nodes, in the home and around it. `inputs.erased` has their list.

erased-backups/HASH  a `Holder` that is a backup, from before it is begun

Nothing is searched. Each thing records the list as it was when it was made, and may hold any node that was
erased later. Whatever records nothing may hold them all.
"""

from collections.abc import Iterator
from contextlib import closing, suppress
from itertools import chain
from pathlib import Path
from typing import Final, Literal

from graphquilt.errors import GraphquiltError
from graphquilt.home import Home
from graphquilt.inputs.erased import ERASED, Erased
from graphquilt.inputs.stored import SPACE_PREFIX as GRAPH_SPACE_PREFIX
from graphquilt.inputs.stored import StoredGraphs
from graphquilt.published.export import places, removal, stamps
from graphquilt.runs import forgetting, sharing
from graphquilt.runs.copies import Inventory, name_of
from graphquilt.runs.exporting import nightly
from graphquilt.runs.exporting.outputs import Output, Outputs
from graphquilt.runs.exporting.records import hashed
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import SPACE_PREFIX, RunRecord
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import DIRECTIONS, Blobs, is_scratch
from graphquilt.storage.bucket import in_parallel
from graphquilt.storage.catalog import generations, readable_values
from graphquilt.storage.object_stores import is_object_url

_BACKUPS: Final = f"{ERASED}-backups/"
_BY_HAND: Final = "when you delete it"
_ELSEWHERE: Final = ". It is on another machine's disk, so then give `outputs --abandon {}`"


class Holder(Frozen):
    kind: Literal[
        "run",
        "cache",
        "overlay",
        "graph",
        "leftovers",
        "store",
        "workers",
        "replaced",
        "output",
        "follower",
        "backup",
    ]
    name: str
    goes: str
    """When or how."""
    no_ids: str = ""
    no_trace: str = ""
    """These two are digests of the list. A *trace* is what erased rows did to the vectors of other nodes."""
    around: tuple[str, ...] = ()
    """Of a backup, as of an `Output`."""


def holders(home: Home, ledger: Ledger, blobs: Blobs) -> Iterator[Holder]:
    """Including those that turn out to hold nothing."""
    yield from _in_the_home(home, ledger, blobs)
    # A driver takes its directions away as it clears its workers, and the next one does both for it.
    if not home.cluster and any(space.startswith(DIRECTIONS) for space in blobs.spaces()):
        yield Holder(
            kind="workers",
            name="the scratch on Dask or Ray",
            goes="when a run or a table next ends on that scheduler. If its workers' disks have gone, "
            "give `graphquilt adopt --delete-unknown`",
        )
    for name in [] if home.cluster else sorted({generations.FIRST, *_restored(home.location)}):
        if name != home.generation and Home(home.location, generation=name).storage.blobs().spaces():
            yield Holder(
                kind="replaced", name=f"{home.location}/{generations.prefix_of(name)}blobs", goes=_BY_HAND
            )
    keeps = {each.name: each.keep for each in home.config.output}
    outputs = [each for each, _ in nightly.listed(ledger) if each.state not in ("waiting", "replaced")]
    taken = {each.place for each in outputs if each.claimed and each.state != "deleted"}
    outputs += [each.output for each in Outputs(ledger).noted() if each.output.place not in taken]
    for output, is_gone in zip(outputs, in_parallel(_is_gone, outputs), strict=True):
        if not is_gone:
            keep = keeps.get(output.name)
            goes = f"after {keep} later ones, or {_BY_HAND}" if keep else _BY_HAND
            goes = goes if output.name else f"when a follower takes a later night there, or {_BY_HAND}"
            if output.is_elsewhere:
                goes += _ELSEWHERE.format(output.place)
            yield Holder(
                kind="output" if output.name else "follower",
                name=output.place,
                goes=goes,
                no_ids=output.erased,
                no_trace=output.forgotten,
            )
    for backup in readable_values(ledger.catalog, _BACKUPS, Holder.model_validate_json).values():
        if stamps.is_elsewhere(backup.name, backup.around):
            yield backup.model_copy(update={"goes": _BY_HAND + _ELSEWHERE.format(backup.name)})
        elif _is_there(backup):
            yield backup


def _in_the_home(home: Home, ledger: Ledger, blobs: Blobs) -> Iterator[Holder]:
    spaces, unheard = blobs.all_spaces()  # This comes first, so that the catalog knows the owner of each.
    for store in sorted(unheard):
        yield Holder(kind="store", name=store, goes="it gives no answer: repeat this when it is back")
    runs = ledger.runs()
    for run in runs:
        yield from _of_run(run, ledger, home)
    graphs = StoredGraphs(ledger.catalog, blobs)
    for url in graphs.urls():
        yield Holder(kind="graph", name=url, goes="when `graphquilt graphs` removes it")
    spaces = {
        each for each in spaces - graphs.spaces() if each.startswith((SPACE_PREFIX, GRAPH_SPACE_PREFIX))
    }
    spaces -= {space for run in runs for space in spaces if _is_kept_by(run, space)}
    named = set(map(name_of, chain(Inventory(ledger, blobs).refs(), *map(sharing.lists_of, runs))))
    left = set(filter(is_scratch, spaces))
    left |= {ref.space for ref in blobs.contents(spaces - left) if name_of(ref) not in named}
    if left:
        goes = "when retention next looks. If they outlast a night, give `graphquilt adopt --delete-unknown`"
        yield Holder(kind="leftovers", name=f"{len(left):,} space(s), such as {min(left)}", goes=goes)


def _is_kept_by(run: RunRecord, space: str) -> bool:
    """A run that has ended gives up its scratch and its copy of the input."""
    return run.owns(space) and (run.is_resumable or not (is_scratch(space) or space in run.snapshot_spaces()))


def _of_run(run: RunRecord, ledger: Ledger, home: Home) -> Iterator[Holder]:
    own = Holder(
        kind="run",
        name=run.id,
        goes=f"after {home.config.keep_runs} later runs and keep_hours, once nobody reads it",
        no_ids=run.spec.snapshot.erased,
        no_trace=forgetting.forgotten(run),
    )
    if run.is_resumable:  # Its copy of the input has the rows that it leaves out.
        yield Holder(kind="run", name=run.id, goes=f"when it is finished, or on `graphquilt cancel {run.id}`")
        return
    if not (run.has_vectors or ledger.kept(run)):
        return
    if due := forgetting.due_date(run):
        own = own.model_copy(update={"goes": f"{own.goes}. Nights hand the trace on until that of {due}"})
    yield own
    if run.cache:
        yield own.model_copy(update={"kind": "cache", "goes": "when another night becomes current"})
    if ledger.line(run)[0].ends:
        yield own.model_copy(update={"kind": "overlay", "goes": f"with run {run.id}"})


def _is_gone(output: Output) -> bool:
    """Where we cannot look, only the catalog's word for a deletion will do."""
    with suppress(GraphquiltError):
        if removal.is_in_sight(output.place, output.run_id) and not output.is_elsewhere:
            place = places.open_place(output.place)
            if output.state == "deleted":
                return not ((claim := places.read_claim(place)) and claim.digest == output.digest)
            return not (place.sizes() or place.partials())
    return output.state == "deleted"


def _restored(location: str) -> set[str]:
    """The generations that copying has made there."""
    return Home(location, generation=generations.FIRST).storage.files().folders(generations.FOLDER)


def _is_there(backup: Holder) -> bool:
    with suppress(GraphquiltError, OSError):
        if is_object_url(backup.name) or Path(backup.name).parent.is_dir():
            return bool(_restored(backup.name))
    return True


def note_backup(home: Home, place: str, *, is_new: bool) -> None:
    """A new one will be no worse than the home is now. Of one that we have no note of, we know nothing."""
    key = _BACKUPS + hashed(place)
    with closing(home.existing_catalog()) as catalog, closing(home.blobs()) as blobs:
        if not is_new and catalog.get(key):
            return
        erased = Erased.read(catalog)
        copied = list(_in_the_home(home, Ledger(catalog), blobs)) if erased and is_new else []
        backup = Holder(
            kind="backup",
            name=place,
            goes=_BY_HAND,
            no_ids=min((each.no_ids for each in copied), key=erased.count_at, default=""),
            around=stamps.around(place),
            no_trace=min((each.no_trace for each in copied), key=erased.count_at, default=""),
        )
        catalog.commit(expect={}, put={key: backup.model_dump_json().encode()})


def abandon_backup(ledger: Ledger, place: str) -> bool:
    """Take the user's word that no other machine's disk has one there. Returns whether that was in doubt."""
    entry = ledger.catalog.get(key := _BACKUPS + hashed(place))
    if not (entry and stamps.is_elsewhere(place, (backup := Holder.model_validate_json(entry.value)).around)):
        return False
    put = {key: backup.model_copy(update={"around": ()}).model_dump_json().encode()}
    return ledger.catalog.commit(expect={key: entry.revision}, put=put) is not None
