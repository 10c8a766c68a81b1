"""Which steps a night has, and which of them readers get. `stepping` makes them.

The catalog has a night's last step, and those that were given an ID. Each step's blob lists those before it,
so a day of steps adds nothing more there. A step's blobs stay for as long as its night does. These are the
sections of its own:

0  its `published.overlay.Overlay`
1  the steps before it, back to the last round number, and those with round numbers before that
2  the blobs that it was the first to name
3  whatever its maker recorded
"""

from collections.abc import Iterable, Sequence
from typing import Final, NamedTuple

from pydantic import TypeAdapter

from graphquilt.errors import BlobMissedError, UnknownRunError
from graphquilt.runs.ledger import (
    CURRENT,
    HALTED,
    PINNED,
    Ledger,
    line_key,
    named_step_key,
    past_step_key,
    run_key,
)
from graphquilt.runs.records import Line, RunRecord, Step
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.catalog import ABSENT

FOLLOWING: Final = "following/"
_ROUND: Final = 64
_EARLIER, _NAMED, _FACTS = 1, 2, 3
_STEPS: Final = TypeAdapter(list[Step])
_REFS: Final = TypeAdapter(list[BlobRef])


class Tip(NamedTuple):
    """What readers get now, and so what the next step builds on."""

    night: RunRecord
    line: Line
    fence: dict[str, int]
    is_pinned: bool = False

    @property
    def step(self) -> Step | None:
        return self.line.last

    @property
    def record(self) -> RunRecord:
        return self.night.at(self.step, self.line)

    def without_steps(self) -> "Tip":
        """Readers were given them, so they can still be opened, and are kept like the rest."""
        return self._replace(line=self.line.back_to(None))


class Steps:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._catalog = ledger.catalog

    def tip(self) -> Tip | None:
        current, pointer = self._ledger.pointer()
        if current is None:
            return None
        line, revision = self._ledger.line(current.record)
        pinned, of_pin = self._ledger.pinned()
        fence = {CURRENT: pointer, PINNED: of_pin, line_key(current.record): revision}
        return Tip(current.record, line, fence, is_pinned=bool(pinned))

    def current(self) -> RunRecord | None:
        """The current night, at its last step."""
        if (night := self._ledger.current()) is None:
            return None
        line, _ = self._ledger.line(night)
        return night.at(line.last, line)

    def listed(self) -> list[RunRecord]:
        """The runs, each followed by those of its steps that were given an ID, and by its last."""
        records = []
        for night in self._ledger.runs():
            line, _ = self._ledger.line(night)
            steps = (
                {*self._ledger.named_steps(night), *filter(None, [line.last])}
                if line.turns or line.last
                else ()
            )
            records += [night, *(night.at(step, line) for step in sorted(steps, key=lambda step: step.made))]
        return records

    def is_catching_up(self, record: RunRecord) -> bool:
        """Whether followers are alive, and none has yet had all the rows since its night by this step."""
        levels = [entry.value.decode().rpartition(" ") for entry in self._catalog.scan(FOLLOWING).values()]
        number = record.step.number if record.step else 0
        is_level = any(space == record.space and int(first) <= number for space, _, first in levels)
        return bool(levels) and not is_level and not self._ledger.pinned()[0]

    def named(self, run_id: str) -> Step | None:
        """The step that was given this ID. Raises if that has gone, since no other may take the ID."""
        entry = self._catalog.get(named_step_key(run_id))
        if not entry and self._catalog.get(past_step_key(run_id)):
            raise UnknownRunError(f"run {run_id} ended earlier, and retention has removed it")
        return Step.model_validate_json(entry.value) if entry else None

    def find(self, run_id: str, blobs: Blobs | None) -> RunRecord:
        """A run, or a night at one of its steps. Only the named and the last are found without blobs."""
        try:
            return self._ledger.run(run_id)
        except UnknownRunError:
            step = self.named(run_id) or self._unnamed(run_id, blobs)
            stored = step and self._ledger.stored(step.night)
            if not stored or stored.record.retired:
                raise
        return self._ledger.find_again(run_id, stored.record.space, step).record

    def _unnamed(self, run_id: str, blobs: Blobs | None) -> Step | None:
        night, *rest = run_id.rsplit(".", 2)
        if len(rest) < 2 or not (stored := self._ledger.stored(night)):
            return None
        missed = None
        for end in self._ledger.line(stored.record)[0].ends:
            try:
                steps = [end] if end.id == run_id or not blobs else up_to(blobs, end)
            except BlobMissedError as error:  # Another line may have it.
                missed, steps = error, []
            if found := next((step for step in steps if step.id == run_id), None):
                return found
        if missed:
            raise missed
        return None

    def given(self, night: RunRecord) -> list[Step]:
        """Each step that can be opened is one of these, or leads to one."""
        line, _ = self._ledger.line(night)
        return [*line.ends, *self._ledger.named_steps(night)] if line.ends or line.turns else []

    def append(self, tip: Tip, step: Step, *, is_named: bool) -> Tip | None:
        """Give readers the step, unless the tip has moved. It writes no key that a night's commit expects."""
        if not is_named:
            return self._swap(tip, tip.line.model_copy(update={"last": step}), {}, {})
        key = named_step_key(step.id)
        free = dict.fromkeys([key, run_key(step.id)], ABSENT)
        return self._swap(tip, tip.line.model_copy(update={"last": step}), free, {key: step})

    def drop(self, tip: Tip) -> Tip | None:
        """Give up an overlay that has lost a blob. Readers get the night alone, until it is made again."""
        return self._swap(tip, tip.without_steps().line, {}, {})

    def _swap(self, tip: Tip, line: Line, expect: dict[str, int], also: dict[str, Step]) -> Tip | None:
        key = line_key(tip.night)
        put = {name: value.model_dump_json().encode() for name, value in ((key, line), *also.items())}
        revision = not tip.is_pinned and self._catalog.commit(
            expect=tip.fence | expect | {HALTED: ABSENT}, put=put
        )
        return Tip(tip.night, line, tip.fence | {key: revision}) if revision else None


def sections_after_the_first(
    blobs: Blobs, before: Step | None, named: Sequence[BlobRef], facts: bytes
) -> list[bytes]:
    """For the blob of the step that follows `before`."""
    earlier = [*_earlier(blobs, [before])[0], before] if before else []
    if before and before.number % _ROUND == 0:
        earlier = [step for step in earlier if step.number % _ROUND == 0]
    return [_STEPS.dump_json(earlier), _REFS.dump_json(list(named)), facts]


def _earlier(blobs: Blobs, steps: Sequence[Step]) -> list[list[Step]]:
    return [_STEPS.validate_json(each) for each in _read(blobs, steps, _EARLIER)]


def _read(blobs: Blobs, steps: Sequence[Step], section: int) -> list[bytes]:
    return list(map(bytes, blobs.read_sections([(step.contents, section) for step in steps])))


def up_to(blobs: Blobs, last: Step | None) -> list[Step]:
    """The steps that lead to this one, from the first, and itself."""
    if last is None:
        return []
    [listed] = _earlier(blobs, [last])
    rest = _earlier(blobs, [step for step in listed if step.number % _ROUND == 0])
    by_number = {step.number: step for some in (*rest, listed, [last]) for step in some}
    return [by_number[number] for number in sorted(by_number)]


def facts_of(blobs: Blobs, steps: Sequence[Step]) -> list[bytes]:
    """What their maker recorded."""
    return _read(blobs, steps, _FACTS)


def blobs_up_to(blobs: Blobs, *lasts: Step) -> list[BlobRef]:
    """All that those steps name. If one's own blob cannot be read, only what it lists is missing."""
    known = {step.contents: step for step in lasts}
    for is_round_only in (False, True):
        listing = [step for step in known.values() if not is_round_only or step.number % _ROUND == 0]
        for section in _readable(blobs, listing, _EARLIER):
            known |= {step.contents: step for step in _STEPS.validate_json(section)}
    named = (ref for each in _readable(blobs, known.values(), _NAMED) for ref in _REFS.validate_json(each))
    return list(dict.fromkeys([*known, *named]))


def _readable(blobs: Blobs, steps: Iterable[Step], section: int) -> list[bytes]:
    while steps := list(steps):
        try:
            return _read(blobs, steps, section)
        except BlobMissedError as error:
            missed = set(error.digests)
            steps = [step for step in steps if step.contents.digest not in missed]
    return []
