"""Taking steps. Each is a function of the night and of the rows that it and the steps before it recorded.

So any number of followers may run, and any may be killed: one whose commit loses takes the winner's step
again for itself, and then looks for what is still new.
"""

import math
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import replace
from functools import partial
from itertools import compress
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np

from graphquilt.crashpoints import crash_point
from graphquilt.errors import BadInputError
from graphquilt.following import waiting
from graphquilt.following.batch import Batch, Facts
from graphquilt.following.copies import judge
from graphquilt.following.known_rows import KnownRows, Piece, Readable
from graphquilt.following.night import Night
from graphquilt.following.pages import PLACED, Pages
from graphquilt.following.table import KEYED, NodeTable, lock
from graphquilt.following.waiting import Waiting
from graphquilt.inputs.arrivals import Arrival, Arrivals, ForNowError, Found
from graphquilt.inputs.erased import Erased
from graphquilt.inputs.erased_folders import named_for
from graphquilt.inputs.roster import Entry, FileKey
from graphquilt.inputs.rows import CheckedRows, Tally, by_table, check_tallies
from graphquilt.inputs.spans import Span
from graphquilt.kernels.columns import I32, I64, Mask
from graphquilt.kernels.grouping import group, inverse
from graphquilt.kernels.keys import Keys
from graphquilt.method import spring, tuning
from graphquilt.method.recency import UNDATED
from graphquilt.method.spring import Nodes, Records, Rows
from graphquilt.pipeline.index.stray_times import Milestones
from graphquilt.published.export import stamps
from graphquilt.published.format import NodeType
from graphquilt.published.overlay import Touched
from graphquilt.runs import forgetting
from graphquilt.runs.exporting.outputs import Output, Outputs
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import Step
from graphquilt.runs.step_audits import Damage, StepAudits
from graphquilt.runs.stepping import StepWriter
from graphquilt.runs.steps import Steps, Tip, up_to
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
"""Those with fewer rows are checked together, if they cannot be checked alone."""
_COPIES_OF_A_STEP: Final = 4_000_000
_COMPACTED: Final = 0.1
"""Fewer of a file's rows are repeated by chance or by retries, and remaking the steps delays new rows."""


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
        elif folder:  # Whoever has it deletes it in the end.
            folder = folder.parent
        self._day = self._stack.enter_context(
            closing(NodeTable(folder, "day", _RECORD, is_named=bool(locked)))
        )
        # A copy of the night costs as much as to read its directory twice. A follower will need it for long.
        pages = Pages(folder, is_named=bool(locked), patience=0.02 if is_following else 2)
        self._pages = self._stack.enter_context(closing(pages))
        self._folder, self._known = folder, KnownRows(folder)
        self._erased = Erased()
        self._to_replace: dict[str, int] | None = None
        self._has_files = bool(locked)
        self._vouches_for: tuple[str, str] | None = None
        self._night_key: object = None
        self._noted: list[Step] = []
        self._refused: dict[FileKey, str] = {}
        self._said: set[str] = set()
        self._gone: set[FileKey] = set()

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
        for step, facts in zip(new, Facts.of_steps(self._blobs, new), strict=True):
            self._note(step, facts)

    def _forget(self) -> None:
        night = self.night
        snapshot = night.record.spec.snapshot
        self.arrivals = Arrivals(snapshot, self._blobs, night.times, is_following=self._is_following)
        self._noted, self._facts = [], list[Facts]()
        self._types, self._relations = list(night.manifest.types), list(night.manifest.relations)
        self._waiting = Waiting(waiting.WAIT_SECONDS if self._is_following else 0)
        self._refused.clear()
        self._skipped: dict[FileKey, int] = {}
        self._shared = Counter[FileKey]()
        self._shuffled: dict[FileKey, float] = {}
        """The error of each file of several parts that has failed the ranking check as a whole."""
        self._know_again()

    def _know_again(self) -> None:
        self._known.clear(has_erasures=bool(self._erased))
        self._known.record(self._as_piece(entry) for entry in self.arrivals.roster if entry.rows)
        self._known.of_the_night = len(self._known.pieces)
        for step, facts in zip(self._noted, self._facts, strict=True):
            self._known.record(facts.readable(self._blobs, self._erased.since(step.erased)))

    def _as_piece(self, entry: Entry) -> Readable:
        def read() -> I64 | None:
            batch = self._batch()
            parts = self.arrivals.read_again(entry, batch.strings, self._erased, batch.hashes_and_times)
            return None if parts is None else np.sort(_side_by_side(parts)[0])

        span = Span(*np.floor(self.arrivals.span_read(entry)).tolist())
        if entry.is_dated is not None:
            span = (
                Span(max(span.earliest, UNDATED + 1), span.latest)
                if entry.is_dated
                else Span(UNDATED, UNDATED)
            )
        return Piece(entry.seen[:3], span, entry.rows), read

    def _note(self, step: Step, facts: Facts, *, is_ours: bool = False) -> None:
        pieces = facts.readable(self._blobs, self._erased.since(step.erased))
        (self._known.confirm if is_ours else self._known.record)(pieces)
        self._skipped.update(facts.skipped)
        self._shared.update(dict(facts.shared))
        self._noted.append(step)
        self._facts.append(facts)
        self._types, self._relations = facts.types, facts.relations
        self.arrivals.note(facts.files, ((piece.file, piece.span) for piece in facts.pieces))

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
            loaded = self._moved(loaded, rows, facts.relations, step.latest)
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
        before = self._erased
        self._erased = Erased.read(self._ledger.catalog, self._blobs, before).loaded(self._blobs)
        if self._erased.digest != before.digest:
            try:
                self._know_again()
            except BaseException:
                self._erased = before
                raise

    def find(self, source: Input) -> Found:
        reach, waits = self.tip.record.reach, self._waiting
        found = self.arrivals.find(
            source,
            self._ledger.catalog,
            -math.inf if reach is None else reach,
            waits.originals | self._repeated(),
            waits.has_no_news_for,
        )
        waits.keep_only(self.arrivals.present.keys())
        return found

    def take(self, found: Found, run_id: str | None = None, should_stop: Callable[[], bool] = bool) -> None:
        """Take as many steps as the new rows need. The last gets the ID, and is then taken even if empty."""
        self._learn_of_erasures()
        self._known.undo()
        self._gone = found.gone
        batch, faults, is_done = self._batch(), list(found.faults), True
        late = time.monotonic() + _SECONDS_FOR_OLD_FILES
        for arrival in found.arrivals:
            is_old = arrival.file and arrival.seen.span.latest <= self.arrivals.end < math.inf
            if self._is_following and is_old and time.monotonic() > late:
                is_done = False
                continue
            with self._set_aside_if_bad(arrival, faults):
                if refusal := self._refused.get(file := arrival.seen[:3]):
                    raise BadInputError(refusal)
                parts, is_finished = self._judged(arrival, found, batch)
                for checked, chosen in parts:
                    if batch.rows + chosen.sum() > ROWS_OF_A_STEP or batch.copies > _COPIES_OF_A_STEP:
                        self._step(
                            batch, None, commits=self._is_following and self.tip.fence != self._to_replace
                        )
                        if should_stop():
                            return
                        batch = self._batch()
                    if chosen.any():
                        self._known.add(*batch.add(file, checked, chosen))
                is_empty = is_finished and not self._known.rows_of(file)
                if is_empty and named_for([self.arrivals.present[file]], self._erased, self._blobs):
                    self.arrivals.note([arrival.seen])  # No step may record its name.
                    batch.skipped.pop(file, None)
                elif is_finished:
                    batch.files.append(arrival.seen)
        for fault in sorted(set(faults) - self._said):
            self._say(f"warning: a file is left out until it changes: {fault}")
        self._said = set(faults)
        if batch.pieces or batch.skipped or run_id or (self.tip.step and self.tip.fence == self._to_replace):
            self._step(batch, run_id)
        self.arrivals.note(batch.files)
        if is_done:
            self.has_caught_up(self.tip)
            if self._is_following and (gone := self._repeated() & found.gone):
                self._say(
                    f"{min(gone)[1]} has gone, whose rows had counted twice, so the steps are made again"
                )
                self._to_replace = self.tip.fence

    def _repeated(self) -> set[FileKey]:
        """If one of these goes, and no file takes all its rows, what counted as repeats were only copies."""
        shared = self._shared.items()
        return {file for file, count in shared if 0 < _COMPACTED * self._known.rows_of(file) <= count}

    def has_caught_up(self, tip: Tip) -> None:
        """Servers wait for this before they turn to a new night."""
        self._writer.has_caught_up(tip)

    @contextmanager
    def _set_aside_if_bad(self, arrival: Arrival, faults: list[str]) -> Iterator[None]:
        try:
            yield
        except BadInputError as error:
            if not self._is_following:
                raise
            faults.append(str(error))
            if not isinstance(error, ForNowError):
                self._refused[arrival.seen[:3]] = str(error)

    def _judged(
        self, arrival: Arrival, found: Found, batch: Batch
    ) -> tuple[Iterable[tuple[CheckedRows, Mask]], bool]:
        """A file's parts, each with those of its useful rows that count now, and whether that is all of it.

        The batch gets the rows that are excused. A large file is read twice.
        """
        file, name = arrival.seen[:3], arrival.seen.name
        read = partial(arrival.rows, batch.strings, ROWS_OF_A_STEP, self._erased)
        kept = list(read()) if _rows_of(arrival) <= ROWS_OF_A_STEP else []
        stride = -(-_rows_of(arrival) // (ROWS_OF_A_STEP // 2 or 1))
        hashed, sample, tallies = [], self._batch(), {}
        for checked in kept or read():
            hashed.append(batch.hashes_and_times(checked))
            tallies[id(checked.tally)] = checked.tally
            if not kept and (chosen := np.arange(hashed[-1].shape[1]) % stride == 0).any():
                sample.add(file, checked, chosen)
        hashes, times = _side_by_side(hashed)
        verdict = judge(file, hashes, times, self._known, found, self.arrivals.end) if len(hashes) else None
        for tally in by_table(tallies.values()):
            self._count_bad_rows(file, tally, batch, found, has_copies=bool(verdict and verdict.has_copies))
        if verdict is None:
            return (), True
        if sample.rows and verdict.is_new.any():
            self._check_whole(file, sample)
        if verdict.has_copies:
            self._known.add(*batch.note(verdict.copies, verdict.hashes))
        if verdict.in_doubt:
            self._say(
                f"warning: {verdict.in_doubt:,} rows of {name} wait for the next night. "
                "They may be copies of the last one's, which are too many to compare, or are gone"
            )
        if (wait := self._waiting.begin_or_end(file, verdict)) and wait.is_for_good:
            self._say(
                f"warning: {name} does little but repeat rows of {min(verdict.originals)[1]} or others. "
                f"So {verdict.is_repeat.sum():,} of its rows are left out while those stay"
            )
        if not wait:
            batch.shared += verdict.shared
        counts = verdict.is_new if wait else verdict.is_new | verdict.is_repeat
        by_part = np.split(counts, np.cumsum([each.shape[1] for each in hashed[:-1]], dtype=np.int64))
        return zip(kept or read(), by_part, strict=True) if counts.any() or kept else (), not wait

    def _count_bad_rows(
        self, file: FileKey, tally: Tally, batch: Batch, found: Found, *, has_copies: bool
    ) -> None:
        """The limit is for a table, from its night on. A copy of a file has the bad rows of its original."""
        if not tally.skipped:
            return
        earlier = self._skipped | batch.skipped
        others = sum(
            count
            for key, count in earlier.items()
            if key[0] == file[0] and key != file and key not in found.gone
        )
        census, step = self.night.record.census, self.tip.step
        night = [each for each in census.tables if each.table == tally.table] if census else []
        rows = tally.rows + sum(each.rows for each in night) + (step.edges if step else 0) + batch.rows
        others += sum(each.skipped for each in night)
        check_tallies(
            [
                tally.model_copy(
                    update={
                        "rows": rows + others,
                        "skipped": tally.skipped + others * (not has_copies),
                        "had_edges": False,
                    }
                )
            ]
        )
        if file not in earlier:
            self._say(f"warning: skipped {tally.describe()}")
        batch.skipped[file] = tally.skipped

    def _check_whole(self, file: FileKey, sample: Batch) -> None:
        """In a file that is sorted by target, each part alone would look like a few targets' surge."""
        self.replay()
        keys, rows, _ = sample.joined()
        loaded, rows = self._load(keys, rows, list(sample.types))
        errors = spring.ranking_errors(loaded.nodes, rows, rows.relations * 0, self._share_with(rows))
        if errors.get(0, 0) > tuning.WORST_ERROR_OF_A_FILE:
            self._shuffled[file] = errors[0]

    def _share_with(self, rows: Rows) -> float:
        """The rows since the night, as a share of its own."""
        return (len(rows.times) + (self.tip.step.edges if self.tip.step else 0)) / self.night.edges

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
        is_used = (counts > 0) | (
            np.arange(len(counts)) < len(self._types)
        )  # A type comes with its first node.
        types = [
            NodeType(name=name, textual=textual, nodes=count)
            for (name, textual), count in compress(
                zip(batch.types.items(), counts.tolist(), strict=True), is_used
            )
        ]
        codes = np.cumsum(is_used, dtype=np.int32) - 1
        loaded = loaded._replace(keys=replace(loaded.keys, types=codes[loaded.keys.types]))
        marks = (self._facts[-1].marks if self._facts else None) or self.night.marks
        marks = Milestones.merged([marks, Milestones.of(rows.times)])
        latest = self.night.believed_end(
            before.latest if before else self.night.end or UNDATED, rows.times, marks
        )
        facts = batch.recorded(self._blobs, self.tip.night.step_input_space, loaded.keys, rows, types, marks)
        loaded = self._moved(loaded, rows, batch.relations, latest)
        last = int(rows.times.max(initial=(before and before.stray) or latest))
        tip = self._writer.add(
            self.tip,
            _as_touched(loaded),
            types=types,
            relations=batch.relations,
            latest=latest,
            stray=last if last > latest else None,
            skipped=sum(
                count for file, count in (self._skipped | batch.skipped).items() if file not in self._gone
            ),
            edges=len(rows.times),
            set_aside=int(is_unsound.sum()),
            reason=reason,
            facts=facts.for_readers(),
            inputs=[facts.data],
            run_id=run_id,
            erased=self._erased.digest,
            commits=commits,
        )
        if not (tip and tip.step):
            raise OvertakenError
        crash_point("after-committing-step")
        self.tip = tip
        self._note(tip.step, facts, is_ours=True)
        self._day.apply(self._name(tip.step), *loaded)
        if reason:
            self._say(f"warning: {reason}")
        if strays := np.count_nonzero(rows.times > latest):
            self._say(f"warning: {strays:,} new rows are dated long after the others, and count as undated")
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
        share = self._share_with(rows)
        by_piece = spring.ranking_errors(nodes, rows, pieces, share)
        errors = np.array(
            [self._shuffled.get(each.file) or by_piece.get(at, np.nan) for at, each in enumerate(batch.read)]
        )
        is_pooled = np.isnan(errors) & (np.bincount(pieces, minlength=len(errors)) < _SMALL_FILE)
        if is_pooled.sum() > 1:
            pool = spring.ranking_errors(nodes, rows, (~is_pooled[pieces]).astype(np.int32), share)
            errors[is_pooled] = pool.get(0, np.nan)
        is_unsound = errors > tuning.WORST_ERROR_OF_A_FILE
        if not is_unsound.any():
            return is_unsound[pieces], None
        name, error = batch.read[int(is_unsound.argmax())].file[1], errors[is_unsound.argmax()]
        return is_unsound[pieces], (
            f"{is_unsound[pieces].sum():,} rows wait for the next night, such as those of {name}. Their "
            f"targets suit their sources hardly better than at random: the error is {error:.2f}, "
            f"chance scores 1, and the limit is {tuning.WORST_ERROR_OF_A_FILE}"
        )

    def _moved(self, loaded: _Loaded, rows: Rows, relations: list[str], latest: int) -> _Loaded:
        rows = replace(rows, times=np.where(rows.times > latest, UNDATED, rows.times))
        slots, nodes = self._day.allot(loaded.slots), self.night.counted(loaded.nodes, rows)
        weights = self.night.weights(relations, rows.relations, rows.logarithms)
        spring.move(nodes, slots, rows, *weights, self._day.records)
        if len(new := np.flatnonzero(nodes.records["tie"] == 0)):
            usual = self.night.usual_base_bias(loaded.keys.types[new], nodes.degrees().of()[new])
            nodes.records["base_bias"][new] = usual
        return loaded._replace(slots=slots, nodes=nodes)


def _rows_of(arrival: Arrival) -> int:
    return arrival.file.metadata.rows if arrival.file else 0


def _side_by_side(parts: list[I64]) -> I64:
    """What `Batch.hashes_and_times` gives for each."""
    return np.hstack([np.empty((2, 0), np.int64), *parts])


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
