"""The catalog's records of the outputs that graphquilt.toml asks of every night, and their deletion.

nightly/HASH  the name that a place was given, from before it is written until its files are deleted

A deletion is first committed, on condition that no other run has become current. So what is live is never
deleted, and what is half deleted is never live.
"""

import time
from contextlib import suppress
from typing import Final, NamedTuple

from pydantic import ValidationError

from graphquilt import children
from graphquilt.crashpoints import crash_point
from graphquilt.errors import GraphquiltError
from graphquilt.home import Home
from graphquilt.published.export import places, removal
from graphquilt.published.export.options import Kind
from graphquilt.runs.exporting.outputs import (
    NIGHTLY,
    OUTPUTS,
    SILENT_HOURS,
    Listed,
    Output,
    Outputs,
    nightly_key,
)
from graphquilt.runs.ledger import CURRENT, RESTORED_ELSEWHERE, Ledger
from graphquilt.runs.records import RunRecord
from graphquilt.storage.catalog import ABSENT, value_of

_ANOTHER: Final = "another home"
_TRIES: Final = 3
"""Retention changes the record of an old output as it deletes that run, which is at about the same time."""


class Named(Output):
    """Its `writer` is whoever has begun to delete it."""

    order: float
    """When its run was submitted. A restore would take the catalog's own counter back."""
    owner: str
    """The home that asked for it. A copy of that has the same records, and must not delete its files."""
    work: str = ""
    """Where groups have their table of suspects, which stays if their writer is killed."""

    @property
    def is_being_deleted(self) -> bool:
        is_recent = abs(time.time() - self.changed) < SILENT_HOURS * 3600
        is_another = self.writer not in ("", children.own_name())
        return is_another and is_recent and not children.has_ended(self.writer)


class _Stored(NamedTuple):
    named: Named
    revision: int


def listed(ledger: Ledger) -> list[Listed]:
    """Like `Outputs.listed`, under these names, and with those that no writer has begun."""
    wanted = {(each.place, each.space): each for each, _ in _all(ledger).values()}
    outputs = Outputs(ledger)
    found, runs = outputs.listed(), outputs.runs()
    rows = []
    for output, run in found:
        if named := wanted.get((output.place, output.space)):
            output = output.model_copy(update={"name": named.name, "with_run": True})
        rows.append(Listed(output, run))
    begun = {(each.output.place, each.output.space) for each in found}
    return rows + [Listed(each, runs.get(each.space)) for key, each in wanted.items() if key not in begun]


def _all(ledger: Ledger) -> dict[str, _Stored]:
    found = {}
    for key, entry in ledger.catalog.scan(NIGHTLY).items():
        with suppress(ValidationError):
            found[key] = _Stored(Named.model_validate_json(entry.value), entry.revision)
    return found


class Nightly:
    def __init__(self, home: Home, ledger: Ledger) -> None:
        self._ledger = ledger
        self._catalog = ledger.catalog
        # A cluster's home is a folder on each of its clients.
        self._owner = value_of(ledger.catalog, RESTORED_ELSEWHERE).decode() if home.cluster else home.location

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
            order=run.snapshot_cost.started,
            owner=self._owner,
            work=work,
        )
        key = nightly_key(run.space, place)
        while True:
            earlier = _all(self._ledger).get(key)
            if earlier and earlier.named.writer:
                self._delete(key, earlier, expect={})
            elif earlier and (earlier.named.name, earlier.named.work) == (name, work):
                return
            else:
                named = named.model_copy(update={"owner": self._owner_of(place, run)})
                put = {key: named.model_dump_json().encode()}
                self._catalog.commit(expect={key: earlier.revision if earlier else ABSENT}, put=put)

    def _owner_of(self, place: str, run: RunRecord) -> str:
        """Another home may have made the same run, to the bit. Its export stays its own."""
        claim = places.read_claim(places.open_place(place))
        owners = [each.owner for each, _ in _all(self._ledger).values() if each.place == place]
        is_begun = claim and run.facts and (claim.run_id, claim.digest) == (run.id, run.facts.digest)
        return min(owners, key=self._owner.__ne__, default=_ANOTHER) if is_begun else self._owner

    def make_room(self, place: str, run: RunRecord) -> None:
        """Delete what the place has of an earlier run with that ID, which a restore has left."""
        left = {output.space for output, of in listed(self._ledger) if output.is_left(of)} - {run.space}
        for key, stored in _all(self._ledger).items():
            if (stored.named.place, stored.named.owner) == (
                place,
                self._owner,
            ) and stored.named.space in left:
                self._delete(key, stored, expect={})

    def clear(self, place: str, run: RunRecord) -> bool:
        """Delete what an unfinished try of ours has left. Returns whether that is what the place had."""
        stored = _all(self._ledger).get(key := nightly_key(run.space, place))
        there = Outputs(self._ledger).recorded(place)
        is_ours = stored is not None and stored.named.owner == self._owner
        is_live = any(each.output.state == "complete" for each in there) and removal.is_complete(place)
        if not (stored and is_ours and (there or stored.named.work)) or is_live:
            return False
        if not self._delete(key, stored, expect={}):
            raise GraphquiltError(
                f"{place} was begun from other input, and its writer may be at work. "
                f"If that is surely dead, give `graphquilt outputs --abandon {place}`"
            )
        return True

    def prune(self, name: str, keep: int) -> list[str]:
        """Delete all that are older than the last so many live ones, and return their places."""
        current, pointer = self._ledger.pointer()
        own = [
            (key, stored)
            for key, stored in _all(self._ledger).items()
            if (stored.named.name, stored.named.owner) == (name, self._owner)
        ]
        live = {(each.output.place, each.output.space) for each in listed(self._ledger) if each.is_live}
        orders = sorted({named.order for _, (named, _) in own if (named.place, named.space) in live})
        oldest = orders[-keep] if len(orders) >= keep else 0
        old = {
            key: stored
            for key, stored in own
            if stored.named.order < oldest or stored.named.writer
            if current and stored.named.space != current.record.space and not stored.named.is_being_deleted
        }
        # A night that is made again after a restore may have taken over the same files.
        wanted = {named.place for key, (named, _) in _all(self._ledger).items() if key not in old}
        return [
            stored.named.place
            for key, stored in old.items()
            if stored.named.place not in wanted
            if removal.is_in_sight(stored.named.place, stored.named.run_id)
            if any(self._delete(key, stored, expect={CURRENT: pointer}) for _ in range(_TRIES))
        ]

    def _delete(self, key: str, stored: _Stored, expect: dict[str, int]) -> bool:
        named = stored.named
        if named.is_being_deleted:
            raise GraphquiltError(f"another command is deleting {named.place}")
        there = [each for each in Outputs(self._ledger).recorded(named.place) if each.key.startswith(OUTPUTS)]
        if not named.writer and any(
            each.output.is_unfinished and each.output.keeps_its_place for each in there
        ):
            return False
        deleted = {"state": "deleted", "name": named.name, "writes_directly": False}
        changed = {
            each.key: each.output.model_copy(update=deleted)
            for each in there
            if each.output.space == named.space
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
