"""Publishing a step: its segment, any merge that is due, its blob, and one commit.

Eight segments of as many steps each are merged into one, once as many further steps have come as each of them
has. So a reader meets under 40 in two days, the same steps always give the same segments, and a large merge
has minutes to finish in the background. See journal/the-overlay.md.
"""

import hashlib
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import Final

from graphquilt.crashpoints import crash_point
from graphquilt.errors import UnavailableError, UsageError
from graphquilt.published.format import NodeType, read_outline, read_relations, read_shards
from graphquilt.published.overlay import Overlay, Piece, Segment, Touched
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import RunRecord, Step
from graphquilt.runs.steps import FOLLOWING, Steps, Tip, sections_after_the_first
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.catalog import Lease

MERGED = 8
_MERGING_THREADS: Final = 2
_LIFE_SECONDS: Final = 60


class StepWriter:
    """Its user holds the night. That of `follow` also merges between the steps."""

    def __init__(self, ledger: Ledger, blobs: Blobs, *, followed: bool) -> None:
        self._catalog = ledger.catalog
        self._followed = followed
        self._sign_of_life: Lease | None = None
        self._level: tuple[object, ...] = ()
        self._steps = Steps(ledger)
        self._blobs = blobs
        self._pools = defaultdict[int, ThreadPoolExecutor](partial(ThreadPoolExecutor, _MERGING_THREADS))
        """By the steps of a segment, so that no small merge waits behind a large one."""
        self._merging: dict[tuple[Segment, ...], list[Future[Piece]]] = {}
        self._show_life()

    def _show_life(self) -> None:
        """While a follower lives, servers give it time to catch up on a new night."""
        if self._followed and not (self._sign_of_life and self._sign_of_life.alive):
            lease = self._sign_of_life = Lease(self._catalog, _LIFE_SECONDS)
            self._catalog.commit(expect={}, put={f"{FOLLOWING}{lease.id}": b"1"}, lease=lease.id)

    def has_caught_up(self, tip: Tip) -> None:
        """The follower has taken all that it could find. It need say so only once for a line of steps."""
        self._show_life()
        if (lease := self._sign_of_life) and self._level != (
            level := (lease.id, tip.night.space, tip.line.turns)
        ):
            news = f"{tip.night.space} {tip.step.number if tip.step else 0}".encode()
            self._catalog.commit(expect={}, put={f"{FOLLOWING}{lease.id}": news}, lease=lease.id)
            self._level = level

    def add(
        self,
        tip: Tip,
        touched: Touched,
        *,
        types: Sequence[NodeType],
        relations: Sequence[str],
        latest: int,
        edges: int,
        stray: int | None = None,
        skipped: int = 0,
        set_aside: int = 0,
        reason: str | None = None,
        facts: bytes = b"",
        inputs: Sequence[BlobRef] = (),
        run_id: str | None = None,
        erased: str = "",
        commits: bool = True,
    ) -> Tip | None:
        """None if the tip has moved, or the ID is taken. The `inputs` lie in `step_input_space`.

        Unless it `commits`, readers get this step only with the next.
        """
        night, before, blobs = tip.night, tip.step, self._blobs
        self._show_life()
        space = night.overlay_space
        was = Overlay.read(blobs, before.contents) if before else _bare(blobs, night)
        overlay = was.of(was.segments, types=types, relations=relations)
        own = overlay.written(blobs, space, touched)
        overlay = self._with_merges(overlay.of([*overlay.segments, own]), space)

        named = [*sorted(set(overlay.refs).difference(was.refs)), *inputs]
        sections = [
            overlay.model_dump_json().encode(),
            *sections_after_the_first(blobs, before, named, facts),
        ]
        contents = blobs.put_sections(space, sections)
        if lost := blobs.secure([contents, *named]):
            self._merging.clear()
            raise UnavailableError(f"{len(lost)} blob(s) of a new step are missing, so it is taken again")
        crash_point("before-committing-step")

        number, digest = before.number + 1 if before else 1, _digest(tip.record, overlay, own)
        step = Step(
            id=run_id or f"{night.id}.{number}.{digest[:12]}",
            night=night.id,
            number=number,
            turns=tip.line.turns_of_next,
            digest=digest,
            contents=contents,
            nodes=sum(kind.nodes for kind in types),
            edges=edges + (before.edges if before else 0),
            set_aside=set_aside + (before.set_aside if before else 0),
            reason=reason,
            latest=latest,
            stray=stray,
            skipped=skipped,
            followed=self._followed,
            made=time.time(),
            erased=erased,
        )
        if not commits:
            return tip._replace(line=tip.line.model_copy(update={"last": step}))
        return self._steps.append(tip, step, is_named=run_id is not None)

    def _with_merges(self, overlay: Overlay, space: str) -> Overlay:
        """Put in the merges that are due, and begin those that will be."""
        segments = list(overlay.segments)
        begun, self._merging = self._merging, {}
        while due := next((at for at, is_due in _groups(segments) if is_due), None):
            group = tuple(segments[due])
            pieces = begun.pop(group, []) or self._begin(overlay.of(group), space)
            segments[due] = [
                Segment(steps=MERGED * group[0].steps, pieces=tuple(each.result() for each in pieces))
            ]
        for at, _ in _groups(segments) if self._followed else ():
            group = tuple(segments[at])
            self._merging[group] = begun.pop(group, []) or self._begin(overlay.of(group), space)
        for pieces in begun.values():
            for piece in pieces:
                piece.cancel()
        return overlay.of(segments)

    def _begin(self, some: Overlay, space: str) -> list[Future[Piece]]:
        return [
            self._pools[some.segments[0].steps].submit(some.merged_piece, self._blobs, space, type, at)
            for type in range(len(some.types))
            for at in range(some.stretches(type))
        ]

    def close(self) -> None:
        for pool in self._pools.values():
            pool.shutdown(cancel_futures=True)
        if self._sign_of_life:
            self._sign_of_life.release()


def _groups(segments: Sequence[Segment]) -> Iterator[tuple[slice, bool]]:
    """Those that are to be merged, and whether that is due."""
    spans = [segment.steps for segment in segments]
    for span in sorted(set(spans)):
        first = spans.index(span)
        if spans.count(span) >= MERGED:
            yield slice(first, first + MERGED), sum(spans[first + MERGED :]) >= span


def _bare(blobs: Blobs, night: RunRecord) -> Overlay:
    assert night.manifest, "a current run has one"
    outline = read_outline(blobs, night.manifest)
    if not outline.part_count:
        raise UsageError(
            f"run {night.id} was made by version 0.4 or earlier, and takes no steps: make a night"
        )
    return Overlay(
        night=night.manifest,
        night_tables=outline.part_count,
        has_queries=read_shards(blobs, night.manifest, [0])[0].popularity is not None,
        types=outline.types,
        relations=read_relations(blobs, night.manifest),
    )


def _digest(before: RunRecord, overlay: Overlay, own: Segment) -> str:
    """Of the content alone. A step that touches no node changes none."""
    assert before.facts
    if not own.pieces:
        return before.facts.digest
    names = [kind.name for kind in overlay.types] + list(overlay.relations)
    digests = [ref.digest for piece in own.pieces for ref in piece.refs]
    return hashlib.sha256(repr([before.facts.digest, names, digests]).encode()).hexdigest()
