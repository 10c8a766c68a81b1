"""Taking steps. Each is a function of the night and of the rows that it and the steps before it recorded.

So any number of followers may run, and any may be killed: one whose commit loses takes the winner's step
again for itself, and then looks for what is still new.
"""

import math
import time
from collections.abc import Callable, Collection
from contextlib import ExitStack, closing
from dataclasses import replace
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np

from graphquilt.crashpoints import crash_point
from graphquilt.errors import BadInputError
from graphquilt.following.batch import Batch, Facts
from graphquilt.following.copies import Earlier, NightRows, Reading
from graphquilt.following.night import Night
from graphquilt.following.pages import PLACED, Pages
from graphquilt.following.table import KEYED, NodeTable, lock
from graphquilt.inputs.arrivals import Arrivals, Found
from graphquilt.inputs.erased import Erased
from graphquilt.inputs.roster import Entry, FileKey
from graphquilt.kernels.columns import I32, I64, Mask
from graphquilt.kernels.grouping import group, inverse
from graphquilt.kernels.keys import Keys
from graphquilt.method import spring, tuning
from graphquilt.method.recency import UNDATED
from graphquilt.method.spring import Nodes, Records, Rows
from graphquilt.published.export import stamps
from graphquilt.published.format import NodeType
from graphquilt.published.overlay import Touched
from graphquilt.runs import forgetting
from graphquilt.runs.exporting.outputs import Output, Outputs
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import Step
from graphquilt.runs.step_audits import Damage, StepAudits
from graphquilt.runs.stepping import StepWriter
from graphquilt.runs.steps import Steps, Tip, facts_of, up_to
from graphquilt.runs.windows import Input
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.catalog.holds import Hold

_RECORD = np.dtype([*KEYED, *PLACED, *spring.NODE])
ROWS_OF_A_STEP = 400_000
"""At most. That bounds the memory of a step."""
_BYTES_OF_AN_AUDIT: Final = 256 << 20
_SECONDS_FOR_OLD_FILES: Final = 5
"""In each round, so that a large compaction does not hold up the fresh rows."""
_SMALL_FILE: Final = 4 * tuning.FEWEST_PROBES_OF_A_FILE
"""Those with fewer rows are checked together."""


class OvertakenError(Exception):
    """Another follower, a night or a rollback came first."""


class _Loaded(NamedTuple):
    keys: Keys
    hashes: I64
    slots: I64
    nodes: Nodes

    def touched_by(self, rows: Rows) -> tuple["_Loaded", Rows]:
        is_touched = np.bincount(rows.ends(), minlength=len(self.slots)) > 0
        if is_touched.all():
            return self, rows
        at, places = np.flatnonzero(is_touched), np.cumsum(is_touched, dtype=np.int32) - 1
        rows = replace(rows, sources=places[rows.sources], targets=places[rows.targets])
        return _Loaded(self.keys.take(at), self.hashes[at], self.slots[at], self.nodes.take(at)), rows


class Follower:
    def __init__(
        self,
        ledger: Ledger,
        blobs: Blobs,
        say: Callable[[str], None],
        *,
        is_following: bool,
        folder: Path | None = None,
    ) -> None:
        """Only one that `is_following` passes over a bad file. Its tables lie in the `folder`."""
        self._ledger, self._blobs, self._say, self._is_following = ledger, blobs, say, is_following
        self._steps = Steps(ledger)
        self._audits = StepAudits(blobs, bytes_read=_BYTES_OF_AN_AUDIT if is_following else math.inf)
        self._stack = ExitStack()
        self._hold: Hold | None = None
        self._writer = self._stack.enter_context(closing(StepWriter(ledger, blobs, followed=is_following)))
        if locked := folder and lock(folder):
            self._stack.enter_context(locked)
        self._day = self._stack.enter_context(
            closing(NodeTable(folder, "day", _RECORD, is_named=bool(locked)))
        )
        # A copy of the night costs as much as to read its directory twice. A follower will need it for long.
        pages = Pages(folder, is_named=bool(locked), patience=0.02 if is_following else 2)
        self._pages = self._stack.enter_context(closing(pages))
        self._folder, self._of_the_night = folder, self._stack.enter_context(ExitStack())
        self._erased = Erased()
        self._to_replace: dict[str, int] | None = None
        self._has_files = bool(locked)
        self._vouches_for: tuple[str, str] | None = None
        self._night_key: object = None
        self._noted: list[Step] = []
        self._refused: dict[FileKey, str] = {}
        self._said: set[str] = set()

    def close(self) -> None:
        self._stack.close()
        if self._hold:
            self._hold.release()

    def come_to(self, tip: Tip) -> None:
        """Learn what the steps up to there have recorded."""
        self.tip, night = tip, tip.night
        is_another = self._night_key != (key := (night.work_space, night.manifest))
        if is_another or not (self._hold and self._hold.alive):
            earlier, self._hold = self._hold, self._ledger.hold(night.id)
            if earlier:
                earlier.release()
        if is_another:
            self._note_folder("", "")
            self.night, self._night_key = Night(self._blobs, night, self._pages), key
            self._forget()
            if self._is_following and (unseen := self.arrivals.blind_spot):
                self._say(f"warning: run {night.id} is followed, but {unseen} wait for the next night")
        if self._noted[-1:] == ([tip.step] if tip.step else []):
            return
        steps = up_to(self._blobs, tip.step)
        if steps[: len(self._noted)] != self._noted:
            self._forget()
        new = steps[len(self._noted) :]
        for step, facts in zip(new, facts_of(self._blobs, new), strict=True):
            self._note(step, Facts.model_validate_json(facts))

    def _forget(self) -> None:
        night = self.night
        snapshot = night.record.spec.snapshot
        self.arrivals = Arrivals(snapshot, self._blobs, night.times, is_following=self._is_following)
        self._of_the_night.close()
        self._night_rows = self._of_the_night.enter_context(
            closing(NightRows(self.arrivals, self._hashes_of, self._folder))
        )
        self._noted, self._facts = [], list[Facts]()
        self._earlier: Earlier = []
        self._types, self._relations = list(night.manifest.types), list(night.manifest.relations)
        self._refused.clear()

    def _hashes_of(self, entry: Entry) -> list[I64] | None:
        batch = self._batch()
        return self.arrivals.read_again(entry, batch.strings, self._erased, batch.hashes_of)

    def _note(self, step: Step, facts: Facts) -> None:
        self._earlier += facts.earlier(self._blobs, self._erased.since(step.erased))
        self._noted.append(step)
        self._facts.append(facts)
        self._types, self._relations = facts.types, facts.relations
        self.arrivals.begun.update(piece.file for piece in facts.pieces)
        for seen in facts.files:
            self.arrivals.note(seen)

    def drop_if_lost(self, missed: Collection[str] = ()) -> bool:
        """The steps' rows are then taken from the input again. A read may have `missed` some digests."""
        tip = self.next_tip()
        if not (tip and tip.step and (damage := self._audits.damage(tip.step, missed))):
            return False
        self._say(f"part of the steps on run {tip.night.id} is lost, so they are made again")
        if damage is Damage.LAST:
            self._steps.drop(tip)
        else:
            self._to_replace = tip.fence
        return True

    def next_tip(self) -> Tip | None:
        """Steps that have lost their rows cannot be built on. Readers keep them until we catch up."""
        tip = self._steps.tip()
        return tip.without_steps() if tip and tip.fence == self._to_replace else tip

    def replay(self) -> None:
        """Bring the day to the last step."""
        names = [self._name(None), *map(self._name, self._noted)]
        if self._day.name not in names:
            self._day.clear()
        self._note_folder(self.tip.night.spec.snapshot.erased, forgetting.forgotten(self.tip.night))
        done = names.index(self._day.name) if self._day.name else 0
        for step, facts in zip(self._noted[done:], self._facts[done:], strict=True):
            loaded, rows = self._load(*facts.read(self._blobs), [kind.name for kind in facts.types])
            loaded = self._moved(loaded, rows, facts.relations)
            self._day.apply(self._name(step), *loaded)

    def _note_folder(self, erased: str, forgotten: str) -> None:
        """Its files outlast a crash, so `erase --status` must know which erasures they are free of."""
        if self._has_files and self._vouches_for != (erased, forgotten):
            night, place = self.tip.night, str(self._folder)
            note = Output(name="", kind="vectors", run_id=night.id, space=night.space, place=place)
            known = {"erased": erased, "forgotten": forgotten, "around": stamps.around(place)}
            Outputs(self._ledger).note(note.model_copy(update=known), of_this_machine=True)
            self._vouches_for = erased, forgotten

    def leave_folder(self) -> None:
        if self._has_files:
            self._day.clear()
            self._pages.turn_to("none")
            outputs = Outputs(self._ledger)
            outputs.drop(each for each in outputs.noted(str(self._folder)) if not each.output.is_elsewhere)

    def _name(self, step: Step | None) -> str:
        return f"{self.night.name} {step.contents.digest}" if step else ""

    def _learn_of_erasures(self) -> None:
        """A new file loses the erased rows. So must those that it is compared with, or a copy looks new."""
        erased = Erased.read(self._ledger.catalog, self._erased)
        if erased.digest != self._erased.digest:
            self._earlier = [
                each
                for step, facts in zip(self._noted, self._facts, strict=True)
                for each in facts.earlier(self._blobs, erased.since(step.erased))
            ]
        self._erased = erased
        self._night_rows.turn_to(erased.digest)

    def find(self, source: Input) -> Found:
        return self.arrivals.find(*source, self._ledger.catalog)

    def take(self, found: Found, run_id: str | None = None, should_stop: Callable[[], bool] = bool) -> None:
        """Take as many steps as the new rows need. The last gets the ID, and is then taken even if empty."""
        self._learn_of_erasures()
        batch, faults = self._batch(), list(found.faults)
        late = time.monotonic() + _SECONDS_FOR_OLD_FILES
        for arrival in found.arrivals:
            is_old = arrival.file and arrival.seen.span.latest <= self.arrivals.end < math.inf
            if self._is_following and is_old and time.monotonic() > late:
                continue
            reading = Reading(file := arrival.seen[:3], found.gone, self._night_rows)
            try:
                if file in self._refused:
                    raise BadInputError(self._refused[file])
                for checked in arrival.rows(batch.strings, ROWS_OF_A_STEP, self._erased):
                    if batch.rows + len(checked.columns["src"]) > ROWS_OF_A_STEP:
                        self._step(batch, None, commits=self.tip.fence != self._to_replace)
                        if should_stop():
                            return
                        batch = self._batch()
                    batch.add(reading, checked, self._earlier)
                batch.files.append(arrival.seen)
                if reading.in_doubt:
                    self._say(
                        f"warning: {reading.in_doubt:,} rows of {arrival.seen.name} wait for the next night. "
                        "They may be copies of the last one's, which are too many to compare, or are gone"
                    )
            except BadInputError as error:
                if not self._is_following:
                    raise
                faults.append(self._refused.setdefault(file, str(error)))
        for fault in sorted(set(faults) - self._said):
            self._say(f"warning: a file is left out until it changes: {fault}")
        self._said = set(faults)
        if batch.rows or run_id or (self.tip.step and self.tip.fence == self._to_replace):
            self._step(batch, run_id)
        for seen in batch.files:
            self.arrivals.note(seen)

    def _batch(self) -> Batch:
        types = {kind.name: kind.textual for kind in self._types}
        return Batch(types, self._relations, self.night.record.spec.settings.relation_weights)

    def _step(self, batch: Batch, run_id: str | None, *, commits: bool = True) -> None:
        began, before = time.monotonic(), self.tip.step
        self.replay()
        keys, rows, pieces = batch.joined()
        loaded, rows = self._load(keys, rows, list(batch.types))
        is_unsound, reason = self._check(batch, loaded.nodes, rows, pieces)
        loaded, rows = loaded.touched_by(rows.where(~is_unsound))
        is_added = (loaded.slots < 0) & (loaded.nodes.records["row"] < 0)
        counts = np.bincount(loaded.keys.types[is_added], minlength=len(batch.types))
        counts[: len(self._types)] += [kind.nodes for kind in self._types]
        types = [
            NodeType(name=name, textual=textual, nodes=count)
            for (name, textual), count in zip(batch.types.items(), counts.tolist(), strict=True)
        ]
        facts = batch.recorded(self._blobs, self.tip.night.step_input_space, loaded.keys, rows, types)
        loaded = self._moved(loaded, rows, batch.relations)
        latest = before.latest if before else self.night.end or UNDATED
        tip = self._writer.add(
            self.tip,
            _as_touched(loaded),
            types=types,
            relations=batch.relations,
            latest=max(latest, spring.believed_end(rows.times)),
            edges=len(rows.times),
            set_aside=int(is_unsound.sum()),
            reason=reason,
            facts=facts.model_dump_json().encode(),
            inputs=[facts.data],
            run_id=run_id,
            erased=self._erased.digest,
            commits=commits,
        )
        if not (tip and tip.step):
            raise OvertakenError
        crash_point("after-committing-step")
        self.tip = tip
        self._note(tip.step, facts)
        self._day.apply(self._name(tip.step), *loaded)
        if reason:
            self._say(f"warning: {reason}")
        if self._is_following and commits:
            took = f"{len(rows.times):,} rows, {len(loaded.slots):,} nodes, {time.monotonic() - began:.1f} s"
            self._say(f"step {tip.step.id}: {took}")

    def _load(self, keys: Keys, rows: Rows, type_names: list[str]) -> tuple[_Loaded, Rows]:
        """The nodes that earlier steps have touched come first."""
        hashes = keys.hashes(type_names)
        slots = self._day.find(keys, hashes)
        order, (_, old, _) = group((slots < 0).astype(np.int32), 2)
        keys, hashes, slots, places = keys.take(order), hashes[order], slots[order], inverse(order)
        records = np.zeros(len(slots), _RECORD)
        touched = self._day.read(slots[:old], records[:old])
        others = self.night.look_up(keys.take(np.arange(old, len(slots))), hashes[old:], records[old:])
        nodes = Nodes(
            records, np.append(touched.counts, others.counts), np.append(touched.lengths, others.lengths)
        )
        rows = replace(rows, sources=places[rows.sources], targets=places[rows.targets])
        return _Loaded(keys, hashes, slots, nodes), rows

    def _check(self, batch: Batch, nodes: Nodes, rows: Rows, pieces: I32) -> tuple[Mask, str | None]:
        """Which rows fail the ranking check, and what their user is told."""
        listed = batch.pieces
        groups = np.array(
            [at + 1 if piece.rows >= _SMALL_FILE else 0 for at, piece in enumerate(listed)], np.int32
        )
        since = len(pieces) + (self.tip.step.edges if self.tip.step else 0)
        errors = spring.ranking_errors(nodes, rows, groups[pieces], since / self.night.edges)
        failed = [number for number, error in errors.items() if error > tuning.WORST_ERROR_OF_A_FILE]
        is_unsound = np.isin(groups, failed)
        if not is_unsound.any():
            return is_unsound[pieces], None
        name = listed[int(np.argmax(groups == failed[0]))].file[1]
        return is_unsound[pieces], (
            f"{is_unsound[pieces].sum():,} rows wait for the next night, such as those of {name}. Their "
            f"targets suit their sources hardly better than at random: the error is {errors[failed[0]]:.2f}, "
            f"chance scores 1, and the limit is {tuning.WORST_ERROR_OF_A_FILE}"
        )

    def _moved(self, loaded: _Loaded, rows: Rows, relations: list[str]) -> _Loaded:
        slots, nodes = self._day.allot(loaded.slots), spring.counted(loaded.nodes, rows)
        weights = self.night.weights(relations, rows.relations, rows.logarithms)
        spring.move(nodes, slots, rows, *weights, self._day.records)
        if len(new := np.flatnonzero(nodes.records["tie"] == 0)):
            usual = self.night.usual_base_bias(loaded.keys.types[new], nodes.degrees().of()[new])
            nodes.records["base_bias"][new] = usual
        return loaded._replace(slots=slots, nodes=nodes)


def _as_touched(loaded: _Loaded) -> Touched:
    def column(field: str) -> Records:
        return np.ascontiguousarray(loaded.nodes.records[field])

    return Touched(
        keys=loaded.keys,
        vectors=column("vector"),
        queries=column("query"),
        base_bias=column("base_bias"),
        degrees=loaded.nodes.degrees(),
        popularity=loaded.nodes.degrees("popularity"),
        partitions=column("partition"),
        tables=column("table"),
        rows=column("row"),
    )
