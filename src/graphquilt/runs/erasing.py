"""Finding all that may still hold erased nodes, in the home and around it. `inputs.erased` has their list.

erased-backups/HASH/DISK  a `Holder` that is a backup, from before it is begun

Nothing is searched. Each thing records the list as it was when it was made, and may hold any node that was
erased later. Whatever records nothing may hold them all.

A place outside the home is noted before any id reaches it, under a key that outlasts runs and restores. It
counts until a machine that has its disk sees it empty, or an operator names it to `abandon`.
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
from graphquilt.published.export.options import place_named
from graphquilt.runs import forgetting, keepers, retention, sharing
from graphquilt.runs.copies import Inventory, name_of
from graphquilt.runs.exporting import nightly, owners
from graphquilt.runs.exporting.outputs import Output, Outputs
from graphquilt.runs.exporting.records import hashed
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import SPACE_PREFIX, RunRecord
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import DIRECTIONS, Blobs, is_scratch
from graphquilt.storage.blobs.folder import FolderBlobs
from graphquilt.storage.bucket import in_parallel
from graphquilt.storage.catalog import generations, readable_values
from graphquilt.storage.formats import FOR_NEXT_RUN
from graphquilt.storage.grouping import grouped
from graphquilt.storage.object_stores import is_object_url

_BACKUPS: Final = f"{ERASED}-backups/"
_BY_HAND: Final = "when you delete it"
_UNSEEN: Final = ", and then give `graphquilt outputs --abandon {}`"
"""For what this machine cannot see."""
_ALL_KEEPERS: Final = "workers"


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
    is_written_off: bool = False
    """These two are of a backup, as of an `Output`."""


def holders(home: Home, ledger: Ledger, blobs: Blobs) -> Iterator[Holder]:
    """Including those that turn out to hold nothing."""
    yield from _in_the_home(home, ledger, blobs)
    yield from _scratch(home, ledger, blobs)
    yield from _outputs(home, ledger)
    for backup in readable_values(ledger.catalog, _BACKUPS, Holder.model_validate_json).values():
        is_there = _is_there(backup)
        if is_there or (is_there is None and not backup.is_written_off):
            yield backup.model_copy(
                update={"goes": _BY_HAND + ("" if is_there else _UNSEEN.format(backup.name))}
            )


def _scratch(home: Home, ledger: Ledger, blobs: Blobs) -> Iterator[Holder]:
    names = keepers.of_turns(ledger)
    for name in sorted(names):
        goes = "when a run or a table next ends on that disk. Or delete its scratch" + _UNSEEN.format(name)
        yield Holder(kind="workers", name=name, goes=goes)
    # The driver that left these directions may be one that notes no keepers.
    if not (names or home.cluster) and any(space.startswith(DIRECTIONS) for space in blobs.spaces()):
        yield Holder(
            kind="workers",
            name="the scratch on Dask or Ray",
            goes="when a run or a table next ends on that scheduler. If its workers' disks have gone, "
            "give `graphquilt adopt --delete-unknown`",
        )


def _outputs(home: Home, ledger: Ledger) -> Iterator[Holder]:
    named, owner = nightly.by_place(ledger), owners.owner(home, ledger.catalog)
    keeps = {each.name: each.keep for each in home.config.output}
    listed = [each for each, _ in nightly.listed(home, ledger) if each.state != "waiting"]
    outputs = [each for each in listed if each.state != "replaced"]
    claims = grouped((each.place, each) for each in outputs if each.claimed and each.state != "deleted")
    earlier = [each for each in listed if each.state == "replaced"] + [
        each.output for each in Outputs(ledger).noted()
    ]
    # A place was empty when it was claimed.
    outputs += (each for each in earlier if not any(map(each.shares_a_disk_with, claims.get(each.place, ()))))
    for output, is_there in zip(outputs, in_parallel(_has_files, outputs), strict=True):
        ours = named.get((output.place, output.space))
        is_deleted = output.state == "deleted" and not (ours and ours.writer)
        if is_there or (is_there is None and not (is_deleted or output.is_written_off)):
            goes = _BY_HAND + ("" if is_there else _UNSEEN.format(output.place))
            if not output.name:
                goes = f"when a follower takes a later night there, or {goes}"
            elif is_there and ours and ours.owner == owner and (keep := keeps.get(output.name)):
                goes = f"after {keep} later ones, or {goes}"
            yield Holder(
                kind="output" if output.name else "follower",
                name=output.place,
                goes=goes,
                no_ids=output.erased,
                no_trace=output.forgotten,
            )


def _in_the_home(home: Home, ledger: Ledger, blobs: Blobs) -> Iterator[Holder]:
    spaces, unheard = blobs.all_spaces()  # This comes first, so that the catalog knows the owner of each.
    drafts = blobs.drafts() if isinstance(blobs, FolderBlobs) else set()
    for store in sorted(unheard):
        yield Holder(kind="store", name=store, goes="it gives no answer: repeat this when it is back")
    for name in [] if home.cluster else sorted(_generations_with_blobs(home.location) - {home.generation}):
        yield Holder(
            kind="replaced", name=f"{home.location}/{generations.prefix_of(name)}blobs", goes=_BY_HAND
        )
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
    # A worker's copies of a cache are among no store's contents.
    left |= {each for each in spaces if each.endswith(FOR_NEXT_RUN)} - sharing.as_far_as_known(blobs, runs)[
        0
    ].keys()
    if drafts and isinstance(blobs, FolderBlobs):  # A live writer's is gone by now.
        left |= drafts & blobs.drafts()
    if left:
        goes = "when retention next looks. If they outlast a night, give `graphquilt adopt --delete-unknown`"
        yield Holder(kind="leftovers", name=f"{len(left):,} space(s), such as {min(left)}", goes=goes)


def _is_kept_by(run: RunRecord, space: str) -> bool:
    """A run that has ended gives up its scratch and its copy of the input."""
    return run.owns(space) and (run.is_resumable or not (is_scratch(space) or space in run.snapshot_spaces()))


def _of_run(run: RunRecord, ledger: Ledger, home: Home) -> Iterator[Holder]:
    snapshot = run.spec.snapshot
    own = Holder(
        kind="run",
        name=run.id,
        goes=f"after {home.config.keep_runs} later runs and keep_hours, once nobody reads it",
        no_ids=snapshot.erased if snapshot.unnamed_until is None else snapshot.unnamed_until,
        no_trace=forgetting.forgotten(run),
    )
    if run.is_resumable:  # Its copy of the input has the rows that it leaves out.
        yield Holder(kind="run", name=run.id, goes=f"when it is finished, or on `graphquilt cancel {run.id}`")
        return
    if not (run.has_vectors or ledger.kept(run)):
        return
    if due := forgetting.due_date(run):
        own = own.model_copy(update={"goes": f"{own.goes}. Nights hand the trace on until that of {due}"})
    if snapshot.unnamed_until not in (None, snapshot.folders_erased):  # Leaving out folders did not help.
        advice = "First move the files out of the input's folders that are named for erased nodes"
        own = own.model_copy(update={"goes": f"{own.goes}. {advice}"})
    yield own
    if run.cache:
        yield own.model_copy(update={"kind": "cache", "goes": "when another night becomes current"})
    if ledger.line(run)[0].ends:
        yield own.model_copy(update={"kind": "overlay", "goes": f"with run {run.id}"})


def _has_files(output: Output) -> bool | None:
    """None if this machine cannot tell: it does not see the place, or only files with no claim."""
    with suppress(GraphquiltError):
        if output.is_in_sight():
            place = places.open_place(output.place)
            has_claim, has_partials = place.has(places.CLAIM), bool(place.partials())
            if output.state == "deleted":
                return (
                    has_partials
                    if not has_claim
                    else removal.has_files_of(output.place, output.run_id, output.digest)
                )
            if has_claim or has_partials or not place.sizes():
                return has_claim or has_partials
            return None if output.name else True
    return None


def _restored(location: str) -> set[str]:
    """The generations that copying has made there."""
    return Home(location, generation=generations.FIRST).storage.files().folders(generations.FOLDER)


def _generations_with_blobs(location: str) -> set[str]:
    names = {generations.FIRST, *_restored(location)}
    return {name for name in names if Home(location, generation=name).storage.blobs().spaces()}


def _is_there(backup: Holder) -> bool | None:
    """None if this machine does not see where it was."""
    with suppress(GraphquiltError, OSError):
        is_in_sight = is_object_url(backup.name) or Path(backup.name).parent.is_dir()
        if is_in_sight and not stamps.is_elsewhere(backup.name, backup.around):
            return bool(_restored(backup.name) or _generations_with_blobs(backup.name))
    return None


def note_backup(home: Home, place: str, *, is_sealed: bool) -> None:
    """Until it is sealed, it may get anything that the home has or gains. Then it is judged by itself."""
    backup = Holder(kind="backup", name=place, goes=_BY_HAND, around=stamps.around(place))
    with closing(home.existing_catalog()) as catalog, closing(home.blobs()) as blobs:
        if is_sealed and (erased := Erased.read(catalog, blobs)) and (copied := _in_a_backup(place)):
            no_ids = min((each.no_ids for each in copied), key=erased.count_at)
            no_trace = min((each.no_trace for each in copied), key=erased.count_at)
            backup = backup.model_copy(update={"no_ids": no_ids, "no_trace": no_trace})
        key = "/".join([prefix := _BACKUPS + hashed(place), *backup.around[-1:]])
        earlier = readable_values(catalog, prefix, Holder.model_validate_json)
        here = {
            prefix + each for each, note in earlier.items() if not stamps.is_elsewhere(place, note.around)
        }
        catalog.commit(expect={}, put={key: backup.model_dump_json().encode()}, delete=sorted(here - {key}))


def _in_a_backup(place: str) -> list[Holder]:
    """Nothing, if it cannot be read as it is."""
    with (
        suppress(GraphquiltError),
        closing((copy := Home(place, is_reader=True)).existing_catalog()) as catalog,
    ):
        return list(_in_the_home(copy, Ledger(catalog), copy.storage.blobs()))
    return []


def abandon(ledger: Ledger, blobs: Blobs, name: str) -> int:
    """Take an operator's word for what no machine has seen go. Counts the records that this has changed."""
    known = keepers.of_turns(ledger)
    if named := known if name == _ALL_KEEPERS else known & {name}:
        keepers.give_up(ledger, named)
        if not (left := keepers.of_turns(ledger)):
            retention.free_old_directions(ledger, blobs)
        return len(named - left)
    count = Outputs(ledger).abandon(place := place_named(name, "{run}"))
    for key, entry in ledger.catalog.scan(_BACKUPS + hashed(place)).items():
        backup = Holder.model_validate_json(entry.value)
        if _is_there(backup) is None and not backup.is_written_off:
            put = {key: backup.model_copy(update={"is_written_off": True}).model_dump_json().encode()}
            count += ledger.catalog.commit(expect={key: entry.revision}, put=put) is not None
    return count
