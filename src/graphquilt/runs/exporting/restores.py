"""The writers of outputs outlast the catalog that recorded them, so a copy or a restore must allow for them.

writers-of/GENERATION  the revision up to which we have the records of a generation that was replaced
"""

from collections.abc import Mapping
from contextlib import closing, suppress
from typing import Final, TypeVar

from pydantic import ValidationError

from graphquilt.errors import GraphquiltError
from graphquilt.home import Home
from graphquilt.inputs.erased import ERASED, LAST, OF_0_6, Erased
from graphquilt.runs import erasures
from graphquilt.runs.exporting.outputs import NIGHTLY, OF_WRITERS, OUTPUTS, Output, output_key
from graphquilt.runs.exporting.records import EXPORTS, OPEN, ExportRecord
from graphquilt.runs.ledger import line_key, run_key
from graphquilt.runs.records import Line, RunRecord
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.catalog import ABSENT, Catalog, Entry
from graphquilt.storage.catalog.commit_log import State
from graphquilt.storage.formats import ERASED_LIST

Record = TypeVar("Record", bound=Frozen)

OUTLASTING: Final = (*OF_WRITERS, NIGHTLY, ERASED)
"""A restore takes these keys from the catalog that it replaces, since it undoes nothing that they tell of."""
_REPLACED: Final = "writers-of/"
_LINES: Final = "line/"


def in_doubt(values: Mapping[str, bytes]) -> dict[str, bytes]:
    """What to put in a catalog that may lack later commits, by which any writer may have begun to mark."""
    outputs = _parsed(values, OUTPUTS, Output)
    put = {
        key: each.model_copy(update={"state": "marking"})
        for key, each in outputs.items()
        if each.state == "writing"
    }
    complete = [each for each in outputs.values() if each.state == "complete"]
    for export in _parsed(values, EXPORTS, ExportRecord).values():
        doubted = Output.of(export, state="marking", stamp=export.whole_stamp)
        is_over = export.state not in OPEN or any(map(doubted.is_twin_of, complete))
        if not (is_over or export.options.is_for_suspects):
            put[output_key(doubted.asked)] = doubted
    return {key: output.model_dump_json().encode() for key, output in put.items()}


def settled(copy: Mapping[str, bytes], replaced: Mapping[str, bytes]) -> dict[str, bytes]:
    """What to put in a copy that replaces a catalog, so that nothing which only that had passes for its own.

    Only the copy can say that a run which it lacks has expired, and is not lost. And its nights' lines take
    a turn, as by a rollback, since a lost step may be made again under the same ID.
    """
    own = _parsed(copy, OUTPUTS, Output)
    expired = {each.space for each in own.values() if each.run_has_expired}
    whole = {(each.place, each.claimed) for each in own.values() if each.state in ("complete", "deleted")}
    put: dict[str, Frozen] = {}
    for key, taken in _parsed(replaced, OUTPUTS, Output).items():
        later = max(taken, own.get(key, taken), key=_progress)
        fields: dict[str, object] = {
            "run_has_expired": own[key].run_has_expired if key in own else taken.space in expired
        }
        if key not in own and taken.is_unfinished and (taken.place, taken.claimed) in whole:
            fields["state"] = "stopped"  # A twin has finished it, and has replaced its record.
        if (later := later.model_copy(update=fields)) != taken:
            put[key] = later
    ours, theirs = (_parsed(values, _LINES, Line) for values in (copy, replaced))
    for night in _parsed(copy, run_key(""), RunRecord).values():
        if night.state == "published":
            line, other = (lines.get(line_key(night), Line()) for lines in (ours, theirs))
            put[line_key(night)] = line.model_copy(update={"turns": max(line.turns, other.turns) + 1})
    return {key: each.model_dump_json().encode() for key, each in put.items()}


def _progress(output: Output) -> tuple[bool, bool, float, bool]:
    """Of two records of one writer. The copy's may be the later, as in a standby that is restored again."""
    return output.state == "deleted", output.state == "complete", output.changed, output.state == "stopped"


def in_a_copy(values: Mapping[str, bytes], reason: str) -> dict[str, bytes]:
    """A copy's places are the original's too, which may have rolled their runs back. So no leader writes."""
    left = {"state": "left to the client", "reason": reason}
    return in_doubt(values) | {
        key: export.model_copy(update=left).model_dump_json().encode()
        for key, export in _parsed(values, EXPORTS, ExportRecord).items()
        if export.state in OPEN
    }


def _parsed(values: Mapping[str, bytes], prefix: str, model: type[Record]) -> dict[str, Record]:
    found = {}
    for key, value in values.items():
        if key.startswith(prefix):
            with suppress(ValidationError):
                found[key] = model.model_validate_json(value)
    return found


def before_the_switch(copy: State, blobs: Blobs, replaced: Home) -> None:
    """Give the copy of a folder's or a bucket's catalog the records of the one that it is to replace."""
    for key in [key for key in copy.entries if key.startswith(_REPLACED)]:
        del copy.entries[key]
    note = _REPLACED + replaced.generation
    own, theirs = {key: entry.value for key, entry in copy.entries.items()}, {}
    try:
        last = replaced.storage.peek()
    except GraphquiltError:
        taken = {note: b"0"}
    else:
        theirs = {key: entry.value for key, entry in last.entries.items()}
        taken = {key: value for key, value in theirs.items() if key.startswith((*OUTLASTING, _REPLACED))}
        if last.revision != ABSENT:
            taken[note] = str(last.revision).encode()
    taken |= settled(own, theirs)
    taken |= in_a_copy(own | taken, "the home was copied by a backup or a restore")
    earlier_blobs = replaced.storage.blobs()
    if LAST in theirs or ERASED_LIST in earlier_blobs.spaces():
        for keys in (copy.entries, taken):
            for key in [key for key in keys if key.startswith((LAST, OF_0_6))]:
                del keys[key]
        if head := erasures.carried_over(blobs, own, earlier_blobs, theirs):
            taken[LAST] = head
    copy.entries |= {key: Entry(value, copy.revision) for key, value in taken.items()}


def after_the_switch(home: Home, catalog: Catalog) -> None:
    """Take what writers recorded just before the switch. A rollback does too, as a restore may be killed."""
    for note, known in catalog.scan(_REPLACED).items():
        late, replaced = {}, Home(home.location, generation=note.removeprefix(_REPLACED)).storage
        with suppress(GraphquiltError):  # It may be damaged, which must stop neither command.
            last = replaced.peek_when_fenced()
            late = {
                key: entry.value
                for key, entry in last.entries.items()
                if key.startswith(OUTLASTING) and entry.revision > int(known.value)
            }
        if late.pop(LAST, None):
            records = [late.pop(key) for key in sorted(late) if key.startswith(OF_0_6)]
            with closing(home.blobs()) as blobs:
                erasures.copy_segments(replaced.blobs(), blobs)
                erasures.gather(catalog, blobs, [Erased.of_records(records)])
        if late:
            late |= settled({key: entry.value for key, entry in catalog.scan(OUTPUTS).items()}, late)
            catalog.commit(expect={note: known.revision}, put=late | in_doubt(late), delete=[note])
