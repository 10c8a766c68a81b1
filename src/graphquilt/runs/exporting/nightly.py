"""The catalog's records of the outputs that graphquilt.toml asks of every night, and their deletion.

nightly/HASH  the name that a place was given, from before it is written until its files are deleted

A deletion is first committed, on condition that no other run has become current. So what is live is never
deleted, and what is half deleted is never live.
"""

import math
import time
from contextlib import closing, suppress
from itertools import dropwhile
from typing import Final, NamedTuple

from pydantic import ValidationError

from graphquilt import children
from graphquilt.crashpoints import crash_point
from graphquilt.errors import GraphquiltError, UsageError
from graphquilt.home import Home
from graphquilt.inputs.erased import Erased
from graphquilt.published.export import places, removal, stamps
from graphquilt.published.export.options import Kind
from graphquilt.runs.exporting import owners
from graphquilt.runs.exporting.outputs import (
    NIGHTLY,
    OUTPUTS,
    SILENT_HOURS,
    Listed,
    Output,
    Outputs,
    nightly_key,
    with_the_outdated,
)
from graphquilt.runs.ledger import CURRENT, Ledger
from graphquilt.runs.records import RunRecord
from graphquilt.storage.catalog import ABSENT

_ANOTHER: Final = "another home"
_TRIES: Final = 3
"""Retention changes the record of an old output as it deletes that run, which is at about the same time."""


class Named(Output):
    """Its `writer` is whoever has begun to delete it."""

    order: float
    """Its place among these records. A restore would take the catalog's own counter back."""
    owner: str
    """The home that asked for it: see `owners`."""
    work: str = ""
    """Where groups have their table of suspects, which stays if their writer is killed."""

    @property
    def is_being_deleted(self) -> bool:
        is_recent = abs(time.time() - self.changed) < SILENT_HOURS * 3600
        is_another = self.writer not in ("", children.own_name())
        return is_another and is_recent and not children.has_ended(self.writer)


class Pruned(NamedTuple):
    deleted: list[str]
    spared: dict[str, str]
    """The old places that may still have files, each with the reason why it stays."""


class _Stored(NamedTuple):
    named: Named
    revision: int


def listed(home: Home, ledger: Ledger) -> list[Listed]:
    """Like `Outputs.listed`, under these names, and with those that no writer has begun."""
    wanted = by_place(ledger)
    outputs = Outputs(ledger)
    found, runs = outputs.listed(), outputs.runs()
    rows = []
    for output, run in found:
        if named := wanted.get((output.place, output.space)):
            output = output.model_copy(update={"name": named.name, "with_run": True})
        rows.append(Listed(output, run))
    begun = {(each.output.place, each.output.space) for each in found}
    rows += (Listed(each, runs.get(each.space)) for key, each in wanted.items() if key not in begun)

    def erased_now() -> Erased:
        with closing(home.blobs()) as blobs:
            return Erased.read(ledger.catalog, blobs)

    return with_the_outdated(rows, erased_now)


def by_place(ledger: Ledger) -> dict[tuple[str, str], Named]:
    """And by space."""
    return {(each.place, each.space): each for each, _ in _all(ledger).values()}


def _all(ledger: Ledger) -> dict[str, _Stored]:
    found = {}
    for key, entry in ledger.catalog.scan(NIGHTLY).items():
        with suppress(ValidationError):
            found[key] = _Stored(Named.model_validate_json(entry.value), entry.revision)
    return found


class Nightly:
    def __init__(self, home: Home, ledger: Ledger) -> None:
        self._home = home
        self._ledger = ledger
        self._catalog = ledger.catalog
        self._owner = owners.own(home, ledger.catalog)

    def begin(self, name: str, kind: Kind, place: str, run: RunRecord, work: str) -> None:
        """Before the place is touched. Whatever an earlier try has left of a deletion is deleted first."""
        assert run.facts, "only a complete run has outputs"
        named = Named(
            name=name,
            kind=kind,
            run_id=run.id,
            space=run.space,
            place=place,
            digest=run.facts.digest,
            with_run=True,
            state="waiting",
            changed=time.time(),
            order=self._order_of(run),
            owner=self._owner,
            work=work,
        )
        key = nightly_key(run.space, place)
        while True:
            earlier = _all(self._ledger).get(key)
            if earlier and earlier.named.writer and earlier.named.owner == self._owner:
                self._delete(key, earlier, expect={})
            elif earlier and (earlier.named.name, earlier.named.work) == (name, work):
                return
            else:
                named = named.model_copy(update={"owner": self._owner_of(place, run)})
                put = {key: named.model_dump_json().encode()}
                self._catalog.commit(expect={key: earlier.revision if earlier else ABSENT}, put=put)

    def _order_of(self, run: RunRecord) -> float:
        """Above all others, unless later nights have theirs already."""
        known = [named for named, _ in _all(self._ledger).values()]
        if own := [each.order for each in known if each.space == run.space]:
            return min(own)
        after = set(dropwhile(run.id.__ne__, self._ledger.succession())) - {run.id}
        spaces = {each.space for each in self._ledger.runs() if each.order > run.order and each.rolled_back}
        if later := [each.order for each in known if each.run_id in after or each.space in spaces]:
            return math.nextafter(min(later), -math.inf)
        return max((each.order for each in known), default=0) + 1

    def _owner_of(self, place: str, run: RunRecord) -> str:
        """Another home may have made the same run, to the bit. Its export stays its own."""
        claim = places.read_claim(places.open_place(place))
        owners = [each.owner for each, _ in _all(self._ledger).values() if each.place == place]
        is_begun = claim and run.facts and (claim.run_id, claim.digest) == (run.id, run.facts.digest)
        return min(owners, key=self._owner.__ne__, default=_ANOTHER) if is_begun else self._owner

    def make_room(self, place: str, run: RunRecord) -> None:
        """Delete what the place has of an earlier run with that ID, which a restore has left."""
        left = {output.space for output, of in listed(self._home, self._ledger) if output.is_left(of)} - {
            run.space
        }
        for key, stored in _all(self._ledger).items():
            if (stored.named.place, stored.named.owner) == (
                place,
                self._owner,
            ) and stored.named.space in left:
                self._delete(key, stored, expect={})

    def clear(self, place: str, run: RunRecord) -> bool:
        """Delete what an unfinished or outdated try of ours has left. Returns whether the place had that."""
        stored = _all(self._ledger).get(key := nightly_key(run.space, place))
        there = [
            each
            for each, _ in listed(self._home, self._ledger)
            if each.place == place and each.state != "waiting"
        ]
        is_ours = stored is not None and stored.named.owner == self._owner
        if not is_ours and any(each.state == "outdated" for each in there):
            raise UsageError(f"{place} is outdated, but is not shown to be this home's: delete it yourself")
        is_live = any(each.state in ("complete", "replaced") for each in there) and removal.is_complete(place)
        if not (stored and is_ours and (there or stored.named.work)) or is_live:
            return False
        if not self._delete(key, stored, expect={}):
            raise GraphquiltError(
                f"{place} was begun from other input, and its writer may be at work. "
                f"If that is surely dead, give `graphquilt outputs --abandon {place}`"
            )
        return True

    def prune(self, name: str, keep: int) -> Pruned:
        """Delete all that are older than the last so many live ones."""
        current, pointer = self._ledger.pointer()
        named = {key: stored for key, stored in _all(self._ledger).items() if stored.named.name == name}
        live = {
            (each.output.place, each.output.space) for each in listed(self._home, self._ledger) if each.stands
        }
        orders = sorted({each.order for each, _ in named.values() if (each.place, each.space) in live})
        oldest = orders[-keep] if len(orders) >= keep else -math.inf
        old = {
            key: stored
            for key, stored in named.items()
            if stored.named.order < oldest or stored.named.writer
            if current and stored.named.space != current.record.space and not stored.named.is_being_deleted
        }
        # A night that is made again after a restore may have taken over the same files.
        wanted = {each.place for key, (each, _) in _all(self._ledger).items() if key not in old}
        pruned = Pruned([], {})
        for key, stored in old.items():
            place = stored.named.place
            if place in wanted:
                continue
            if stored.named.owner != self._owner:
                with suppress(GraphquiltError):  # We may have no rights there.
                    if removal.has_files_of(place, stored.named.run_id, stored.named.digest):
                        pruned.spared[place] = "it is not shown to be this home's, and not its original's"
            elif all(each.is_written_off for each in self._writers(stored.named)):
                self._catalog.commit(expect={key: stored.revision}, delete=[key])
            elif not any(each.is_in_sight() for each in self._writers(stored.named)):
                pruned.spared[place] = "this machine does not see where it was written"
            elif not stored.named.writer and removal.has_unclaimed_files(place):
                pruned.spared[place] = f"it has files, and no {places.CLAIM} that says whose"
            elif any(self._delete(key, stored, expect={CURRENT: pointer}) for _ in range(_TRIES)):
                pruned.deleted.append(place)
        return pruned

    def _writers(self, named: Named) -> list[Output]:
        there = [each.output for each in Outputs(self._ledger).recorded(named.place)]
        return [each for each in there if each.space == named.space] or [named]

    def _delete(self, key: str, stored: _Stored, expect: dict[str, int]) -> bool:
        """What another machine's disk has at that path keeps its record."""
        named = stored.named
        if named.is_being_deleted:
            raise GraphquiltError(f"another command is deleting {named.place}")
        there = [each for each in Outputs(self._ledger).recorded(named.place) if each.key.startswith(OUTPUTS)]
        if not named.writer and any(
            each.output.is_unfinished and each.output.keeps_its_place for each in there
        ):
            return False
        around = stamps.around(named.place)
        deleted = {"state": "deleted", "name": named.name, "writes_directly": False, "around": around}
        changed = {
            each.key: each.output.model_copy(update=deleted)
            for each in there
            if each.output.space == named.space and each.output.is_in_sight()
        }
        changed[key] = named.model_copy(update={"writer": children.own_name(), "changed": time.time()})
        revision = self._catalog.commit(
            expect=expect | {key: stored.revision} | {each.key: each.revision for each in there},
            put={key: record.model_dump_json().encode() for key, record in changed.items()},
        )
        if revision is None:
            return False
        crash_point("before-deleting-output")
        for place in filter(None, (named.work, named.place)):
            removal.remove(place, named.run_id, named.digest)
        return self._catalog.commit(expect={key: revision}, delete=[key]) is not None
