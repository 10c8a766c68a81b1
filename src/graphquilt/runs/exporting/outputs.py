"""An *output* is an export, a table or groups. Its `_SUCCESS` means whole, and its record says if it is live.

outputs/TOKEN         one writer's output, from before it touches its place until long after its run has gone
erased-places/HASH    the little that `erase --status` needs of an older one, of suspects, or of a follower
deliveries/SPACE/HASH what versions 0.4 and 0.5 kept of a writer that might still mark one. Until 0.5 is shut
                      out we leave it one of each output, which we call an *echo* and never read
"""

import socket
import time
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from typing import Final, Literal, NamedTuple, Self, TypeAlias

from pydantic import Field, ValidationError

from graphquilt import children
from graphquilt.errors import GraphquiltError, UnavailableError, UsageError
from graphquilt.inputs.erased import ERASED, Erased, digest_now
from graphquilt.published.export import places, removal, stamps
from graphquilt.published.export.options import ExportOptions, Kind
from graphquilt.published.export.stamps import Stamp
from graphquilt.runs.exporting.records import ExportRecord, Exports, hashed
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import RunRecord, Step
from graphquilt.settings import Frozen
from graphquilt.storage.catalog import ABSENT
from graphquilt.storage.catalog.versions import MENDED
from graphquilt.storage.object_stores import is_object_url
from graphquilt.upgrade.records import ECHO

OutputState: TypeAlias = Literal[
    "waiting", "writing", "marking", "complete", "stopped", "deleted", "replaced", "outdated"
]
"""A writer cannot go from writing to marking once its run is rolled back. After that, only its place can
stop it. The first state and the last two are never stored."""

OUTPUTS: Final = "outputs/"
NIGHTLY: Final = "nightly/"
_DELIVERIES: Final = "deliveries/"
_NOTES: Final = f"{ERASED}-places/"
_NOTED: Final = {
    "name",
    "kind",
    "run_id",
    "space",
    "place",
    "state",
    "erased",
    "forgotten",
    "around",
    "is_written_off",
}
OF_WRITERS: Final = (OUTPUTS, _DELIVERIES)
REMEMBERED: Final = 500
"""So many finished outputs of deleted runs keep their records. Of the others a note is left."""
SILENT_HOURS: Final = 6
"""A writer that has not ended by then no longer keeps others from its place. They stop it first."""


class Output(Frozen):
    name: str
    kind: Kind
    run_id: str
    space: str
    step: Step | None = Field(default=None, exclude_if=lambda step: not step)
    place: str
    asked: str = ""
    """A hash of the run's ID and the options."""
    digest: str = ""
    forgot: bool = False
    date: str | None = None
    window: str | None = None
    newest_edge: str | None = None
    erased: str = ""
    """The digest of a list of erased nodes, of which its files have no id."""
    removes: str = Field(default="", exclude_if=lambda digest: not digest)
    """That of a longer list, whose further ids an export of changes has as removed."""
    forgotten: str = ""
    """Likewise, of which they have no trace either."""
    around: tuple[str, ...] = ()
    """The signs of the folders that it lies in. Another machine may have other folders with those paths."""
    with_run: bool = False
    after_rollback: bool = False
    state: OutputState = "writing"
    changed: float = 0
    """By its writer's wall clock."""
    writer: str = ""
    claimed: int = 0
    """The time of its `_EXPORT` by the place's own clock. That tells it from another disk's, too."""
    draft: str = ""
    stamp: Stamp | None = None
    has_uploaded: bool = False
    """Whether it has begun an upload that nothing can stop, which may arrive at any later time."""
    writes_directly: bool = False
    """Whether its store will not copy, so that nothing stops any of its files, nor its mark."""
    run_was_held: bool = False
    """Whether its run was still waiting for `promote` when retention deleted it."""
    run_has_expired: bool = False
    """Whether retention has deleted its run, which no rollback or restore has left."""
    is_written_off: bool = Field(default=False, exclude_if=lambda given: not given)
    """Whether an operator has said that it is gone, where no machine could see that."""

    @classmethod
    def of(cls, export: ExportRecord, **fields: object) -> Self:
        options = export.options
        return cls(
            name="changes" if options.changed_since else options.kind,
            kind=options.kind,
            run_id=export.run_id,
            space=export.space,
            step=export.step,
            place=options.place,
            asked=asked(options, export.run_id),
            with_run=export.with_run,
            after_rollback=export.after_rollback,
            changed=export.requested,
        ).model_copy(update=fields)

    def is_twin_of(self, other: "Output") -> bool:
        """Whether both write the same bytes to one place, as far as their records tell."""
        pairs = (self.asked, other.asked), (self.digest, other.digest)
        is_alike = all(ours == theirs or not (ours and theirs) for ours, theirs in pairs)
        return (self.place, self.run_id) == (other.place, other.run_id) and is_alike

    @property
    def obeyed(self) -> str:
        """The digest of the list of erased nodes when it was written."""
        return self.removes or self.erased

    @property
    def night(self) -> str:
        return self.step.night if self.step else self.run_id

    @property
    def is_unfinished(self) -> bool:
        return self.state in ("writing", "marking")

    @property
    def leaves_an_upload(self) -> bool:
        """If someone else ends it now. A direct mark may arrive late, like a large file."""
        return self.has_uploaded or (self.writes_directly and self.state == "marking")

    @property
    def is_unstoppable(self) -> bool:
        return self.has_uploaded or (self.writes_directly and self.state != "complete")

    @property
    def is_elsewhere(self) -> bool:
        return stamps.is_elsewhere(self.place, self.around)

    def is_in_sight(self) -> bool:
        """Whether this machine sees its very claim, or where that was. Only then can it see the files go."""
        if removal.is_in_sight(self.place, self.run_id) and not self.is_elsewhere:
            return True
        return self.claimed > 0 and places.open_place(self.place).time_of(places.CLAIM) == self.claimed

    def shares_a_disk_with(self, other: "Output") -> bool:
        """Given that they have one path. Two machines may each have a disk of their own there."""
        is_one_claim = self.claimed > 0 and self.claimed == other.claimed
        return is_one_claim or not (
            self.around and other.around and set(self.around).isdisjoint(other.around)
        )

    @property
    def keeps_its_place(self) -> bool:
        """If two race for a place, the claim decides. So one that has made none keeps nobody out."""
        is_recent = abs(time.time() - self.changed) < SILENT_HOURS * 3600
        may_wake = self.is_unfinished and self.claimed > 0 and is_recent
        return self.is_unstoppable or (may_wake and not children.has_ended(self.writer))

    @property
    def may_be_dropped(self) -> bool:
        """Once its run has gone."""
        return not self.is_unstoppable and (self.state != "marking" or self.run_has_expired)

    def is_left(self, run: RunRecord | None) -> bool:
        """Whether a rollback has left its run, or a restore has. `run` is None if the catalog lacks that."""
        return run.rolled_back if run else not self.run_has_expired


class Recorded(NamedTuple):
    output: Output
    key: str
    revision: int


class Listed(NamedTuple):
    output: Output
    run: RunRecord | None

    @property
    def is_held(self) -> bool:
        return self.run.awaits_decision if self.run else self.output.run_was_held

    @property
    def stands(self) -> bool:
        """Whether it is live, or would be but for an erasure."""
        is_whole = self.output.state in ("complete", "outdated")
        return is_whole and not (self.output.is_left(self.run) or self.is_held)

    @property
    def is_live(self) -> bool:
        return self.stands and self.output.state == "complete"


def with_the_outdated(listed: list[Listed], erased_now: Callable[[], Erased]) -> list[Listed]:
    """Once a loader may have dropped an erased node, it is offered nothing that would bring that back.

    A loader goes by one name, and may go to any other once a rollback or a restore has left its run.
    """
    if len({each.output.obeyed for each in listed}) < 2:
        return listed
    erased, dropped = erased_now(), Counter[str]()

    def feed(output: Output) -> str:
        return "vectors" if output.name == "changes" else output.name

    for each in listed:
        if each.output.state in ("complete", "deleted", "replaced") and not each.is_held:
            if (is_left := each.output.is_left(each.run)) and each.output.after_rollback:
                continue  # It was never live.
            name = "" if is_left else feed(each.output)
            dropped[name] = max(dropped[name], erased.count_at(each.output.obeyed))

    def shown(output: Output) -> Output:
        is_behind = erased.count_at(output.obeyed) < max(dropped[""], dropped[feed(output)])
        return (
            output.model_copy(update={"state": "outdated"})
            if is_behind and output.state == "complete"
            else output
        )

    return [each._replace(output=shown(each.output)) for each in listed]


def latest_of(listed: list[Listed], name: str, run: RunRecord) -> Listed | None:
    """The last live output of that name, of a night or its steps. None stands in for a `run --export`."""
    named = [each for each in listed if (each.output.name, each.output.space) == (name, run.space)]
    own = [each for each in named if each.output.with_run]
    in_order = sorted(own or named, key=lambda each: each.output.step.number if each.output.step else 0)
    return next((each for each in reversed(in_order) if each.is_live), None)


def require_not_replaced(output: Output) -> None:
    """The catalog does not know every writer. If we cannot look at the place, its word must do."""
    with suppress(UnavailableError, places.OutOfReachError):
        claim = places.read_claim(places.open_place(output.place))
        if claim and (claim.run_id != output.run_id or output.digest not in ("", claim.digest)):
            raise GraphquiltError(f"{output.place} has since been given to an output of run {claim.run_id}")


def asked(options: ExportOptions, run_id: str) -> str:
    return hashed(f"{run_id} {options.model_dump_json()}")


def nightly_key(space: str, place: str) -> str:
    return NIGHTLY + hashed(f"{space} {place}")


def output_key(token: str) -> str:
    return OUTPUTS + token


class Outputs:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._catalog = ledger.catalog

    def recorded(self, place: str | None = None) -> list[Recorded]:
        found = []
        for prefix in OF_WRITERS:
            for key, entry in self._catalog.scan(prefix).items():
                with suppress(ValidationError):
                    if not key.endswith(ECHO):
                        found.append(Recorded(_parsed(key, entry.value), key, entry.revision))
        return [each for each in found if place in (None, each.output.place)]

    def standing(self) -> list[Recorded]:
        """The same, less the deliveries whose exports are complete."""
        ended = {(each.space, each.options.place) for each in self._asked() if each.state == "complete"}
        return [
            each
            for each in self.recorded()
            if each.output.asked or (each.output.space, each.output.place) not in ended
        ]

    def _asked(self) -> list[ExportRecord]:
        return [each for each in Exports(self._ledger).all() if not each.options.is_for_suspects]

    def runs(self) -> dict[str, RunRecord]:
        """By space. Read these after the outputs, so that none is of a run that is yet to come."""
        return {run.space: run for run, _ in self._ledger.all_stored()}

    def run_of(self, output: Output | ExportRecord, runs: Mapping[str, RunRecord]) -> RunRecord | None:
        night = runs.get(output.space)
        return night and self._ledger.at(night, output.step)

    def listed(self) -> list[Listed]:
        """Oldest first, with the exports that no writer has begun, and those that 0.5 or earlier wrote."""
        outputs = [each.output for each in self.standing()]
        exports, runs = self._asked(), self.runs()
        states: dict[str, OutputState] = {"complete": "complete", "refused": "stopped", "failed": "stopped"}
        for export in exports:
            state = export.status(run).state if (run := self.run_of(export, runs)) else "dropped"
            output = Output.of(export, state=states.get(state, "waiting"))
            if state != "dropped" and not any(map(output.is_twin_of, outputs)):
                outputs.append(output)
        outputs.sort(key=lambda each: each.changed)
        owners = sorted(outputs, key=lambda each: each.claimed // (10**9 if is_object_url(each.place) else 1))
        last = {each.place: each for each in owners if each.claimed or each.state == "complete"}

        def shown(output: Output) -> Output:
            is_replaced = output.state == "complete" and not output.is_twin_of(last[output.place])
            return output.model_copy(update={"state": "replaced"}) if is_replaced else output

        return [Listed(shown(each), self.run_of(each, runs)) for each in outputs]

    def is_up_to_date(self, output: Output) -> bool:
        """Whether nothing has been erased since it was begun."""
        return digest_now(self._catalog) == output.obeyed

    def stop_outdated(self, held: RunRecord) -> None:
        """Before a run is promoted, which would make live what was written of it before an erasure."""
        for each in self.recorded():
            if (each.output.space, each.output.state) == (held.space, "complete") and not self.is_up_to_date(
                each.output
            ):
                self.change(each, state="stopped")

    def as_meant(self, export: ExportRecord, *, is_rolled_back: bool) -> ExportRecord:
        """Whoever opens a run that has been rolled back means that one, and a reader stays on its vectors.

        But nobody has asked for the [[output]] of such a run, however late its writer begins.
        """
        is_meant = export.after_rollback or (is_rolled_back and export.options.kind == "vectors")
        is_meant = is_meant and not self._catalog.get(nightly_key(export.space, export.options.place))
        return export.model_copy(update={"after_rollback": is_meant})

    def require_free(self, options: ExportOptions, run_id: str, digest: str = "") -> None:
        """Refuse a place to which a writer of other bytes may yet write, even if it has been emptied."""
        place = options.place
        wanted = Output.model_construct(
            place=place, run_id=run_id, asked=asked(options, run_id), digest=digest
        )
        for other, _, _ in self.recorded(place):
            if other.keeps_its_place and not other.is_twin_of(wanted):
                raise UsageError(
                    f"{place} holds the export of run {other.run_id}, or did, and its writer may yet write "
                    "there. Choose a new place beside it, such as one with {run} in its name. Or, once "
                    f"that writer is surely dead, give `graphquilt outputs --abandon {place}`"
                )

    def put(self, key: str, output: Output, replaced: list[Recorded], expect: Mapping[str, int]) -> bool:
        """False if something has changed. A copy of this commit that arrives late does nothing."""
        entry = self._catalog.get(key)
        revisions = {key: entry.revision if entry else ABSENT} | {
            each.key: each.revision for each in replaced
        }
        delete = [each.key for each in replaced if each.key != key]
        put = {key: output.model_dump_json().encode()}
        if output.state == "marking" and not self._catalog.get(MENDED):  # 0.5 may still give a rollback.
            echo = f"{_DELIVERIES}{output.space}/{hashed(output.place)}{ECHO}"
            put[echo] = f"{output.run_id} {output.place}".encode()
        return self._catalog.commit(expect={**expect, **revisions}, put=put, delete=delete) is not None

    def change(self, found: Recorded, **fields: object) -> None:
        """Nothing happens if its writer has been first, as after someone has returned to its run."""
        key = found.key if found.key.startswith((OUTPUTS, _NOTES)) else output_key(hashed(found.key))
        self.put(key, found.output.model_copy(update=fields), [found], {})

    def drop(self, some: Iterable[Recorded], *, may_have_files: bool = False) -> None:
        for each in some:
            put = _note(each.output) if may_have_files and each.output.state != "deleted" else None
            self._catalog.commit(expect={each.key: each.revision}, put=put, delete=[each.key])

    def note(self, output: Output, *, of_this_machine: bool = False) -> None:
        """An earlier note stays, since its files may too. Only a follower answers for all in its folder."""
        put = _note(output, f"/{hashed(socket.gethostname())}" if of_this_machine else "")
        while of_this_machine and (found := self._catalog.get(key := min(put))):
            if self._catalog.commit(expect={key: found.revision}, put=put):
                return
        self._catalog.commit(expect=dict.fromkeys(put, ABSENT), put=put)

    def noted(self, place: str | None = None) -> list[Recorded]:
        found = self._catalog.scan(_NOTES + (hashed(place) if place else "")).items()
        return [Recorded(Output.model_validate_json(each.value), key, each.revision) for key, each in found]

    def abandon(self, place: str) -> int:
        """Take the user's word that no writer is left there, nor unseen files. Counts the records."""
        count = 0
        for each in self.recorded(place) + self.noted(place):
            output = each.output
            is_unseen = not (output.is_written_off or _is_plain_to_see(output))
            if output.is_unfinished or output.is_unstoppable or is_unseen:
                state = "stopped" if output.is_unfinished else output.state
                given_up = {"is_written_off": True} if is_unseen else {}
                self.change(each, state=state, has_uploaded=False, writes_directly=False, **given_up)
                count += 1
        return count

    def outlast(self, run: RunRecord) -> None:
        """Just before retention erases a run, and the exports that were asked of it."""
        known = [each.output for each in self.standing()]
        for export in self._asked():  # An earlier version kept no other record of its exports.
            output = Output.of(export, state="complete")
            if (export.space, export.state) == (run.space, "complete") and not any(
                map(output.is_twin_of, known)
            ):
                self.put(output_key(output.asked), output, [], {})
        standing = self.standing()
        self.drop(each for each in self.recorded() if each not in standing and each.output.space == run.space)
        for each in standing:
            own = self.run_of(each.output, {run.space: run})
            if own and each.output.run_has_expired == own.rolled_back:
                self.change(each, run_has_expired=not own.rolled_back, run_was_held=run.awaits_decision)
        spaces = self._ledger.spaces()
        over = [each for each in standing if each.output.space not in spaces and each.output.may_be_dropped]
        over.sort(key=lambda each: each.output.changed)
        named = self._catalog.scan(NIGHTLY)  # `keep` has yet to count these.
        old = [
            each
            for each in over[:-REMEMBERED]
            if nightly_key(each.output.space, each.output.place) not in named
        ]
        self.drop(old, may_have_files=True)


def _is_plain_to_see(output: Output) -> bool:
    """Whether this machine can tell that its files are there, or that they are not."""
    with suppress(GraphquiltError):
        place = places.open_place(output.place)
        return output.is_in_sight() and (not output.name or place.has(places.CLAIM) or not place.sizes())
    return False


def _note(output: Output, suffix: str = "") -> dict[str, bytes]:
    ended = output.model_copy(update={"state": "stopped"})
    suffix = suffix or "".join(f"/{sign}" for sign in output.around[-1:])  # Each disk has its own.
    return {_NOTES + hashed(output.place) + suffix: ended.model_dump_json(include=_NOTED).encode()}


def _parsed(key: str, value: bytes) -> Output:
    if key.startswith(OUTPUTS):
        return Output.model_validate_json(value)
    run_id, place = value.decode().split(" ", 1)
    space = key.split("/")[1]
    return Output(name="vectors", kind="vectors", run_id=run_id, space=space, place=place, state="marking")
