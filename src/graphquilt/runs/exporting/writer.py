"""The one way to write an output: record it, claim its place, write the files, mark it, and make it live.

Each commit is on condition that the run is not rolled back. A writer drafts `_SUCCESS`, and then commits that
it is marking. So a rollback either comes first, or knows of the draft, and deletes it. Each is also on
condition that none of its nodes has been erased: see `erasures`.
"""

import secrets
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import Final, NamedTuple, TypeVar

from pydantic import ValidationError

from graphquilt import children
from graphquilt.crashpoints import crash_point
from graphquilt.errors import (
    GraphquiltError,
)
from graphquilt.inputs.erased import Erased, ListLostError, digest_now
from graphquilt.published.export import formats, stamps
from graphquilt.published.export.options import TableReport
from graphquilt.published.export.places import SUCCESS, Claim
from graphquilt.published.export.stamps import Stamp
from graphquilt.published.export.table import TableJob
from graphquilt.published.export.tasks import Action, ExportTask, Finish, Given, PerformAll, Written
from graphquilt.published.format import Manifest
from graphquilt.published.overlay import read_contents
from graphquilt.runs import forgetting
from graphquilt.runs.exporting.erasures import ErasedMeanwhileError
from graphquilt.runs.exporting.outputs import Output, Outputs, Recorded, output_key
from graphquilt.runs.exporting.records import ExportRecord, NotDueError, rolled_back
from graphquilt.runs.ledger import Ledger, run_key
from graphquilt.runs.patience import patiently
from graphquilt.runs.records import RunRecord
from graphquilt.storage.blobs import BlobRef, Blobs

T = TypeVar("T")

_DRAFTS: Final = 3
_TWINS_AT_ONCE: Final = 50
_INHERITED: Final = ("claimed", "writes_directly", "with_run")
"""A writer answers for the twins whose records it replaces."""


class Exported(NamedTuple):
    vectors: int
    bytes: int
    report: TableReport | None


class Writer:
    """One try at one output. It touches the place only by its tasks, so a leader needs no mount."""

    def __init__(
        self,
        ledger: Ledger,
        blobs: Blobs,
        export: ExportRecord,
        run: RunRecord,
        erased: Erased,
        perform_all: PerformAll,
    ) -> None:
        assert run.facts and run.manifest, "only a run that has vectors is exported"
        self._ledger = ledger
        self._blobs = blobs
        self._export = export
        self._run = run
        self._perform_all = perform_all
        self._manifest = run.contents
        axes = run.axes_from.digest if run.axes_from else ""
        self._erased = self._erased_now = erased
        self._hidden = erased.since(run.spec.snapshot.erased)
        lacked, known = since.erased if (since := export.options.changed_since) else ("", erased.digest)
        self._unseen = erased.until(known).since(lacked) if since else Erased()
        is_older = self._hidden or known != erased.digest
        self._claim = Claim.of(
            export.options, run_id=run.id, digest=run.facts.digest, forgot=run.forgot, axes=axes
        ).model_copy(update={"erased": erased.digest if is_older else "", **run.dates})
        self._outputs = Outputs(ledger)
        self._key = output_key(secrets.token_hex(8))
        self._output = Output.of(
            export,
            digest=run.facts.digest,
            forgot=run.forgot,
            erased=known,
            removes="" if known == erased.digest else erased.digest,
            forgotten=forgetting.forgotten(run),
            writer=children.own_name(),
            **run.dates,
        )
        self.is_recorded = not export.options.is_for_suspects
        self.was_late = False
        """Whether the run was rolled back between the mark and the last commit."""

    def write(
        self, *, given: Given | None = None, may_claim: bool = True, stamp: Stamp | None = None
    ) -> Exported:
        """The `stamp` is that of the client's place, unless the client performs the tasks itself."""
        claim, inputs, since = self._claim, self._export.inputs, self._export.options.changed_since
        contents = patiently(partial(self._read, self._manifest))
        baseline = patiently(partial(self._read, since.manifest)) if since else None
        table = TableJob.of(contents, self._output.place, claim, inputs, self._hidden) if inputs else None
        files: Sequence[formats.File | Given] = [given] if given else []
        if not (table or given):
            files = formats.list_files(contents, self._run.axes, claim, self._hidden, self._unseen, baseline)
        around = stamps.around(self._output.place, stamp)
        self._output = self._output.model_copy(update={"around": around})
        try:
            self._begin()
            if may_claim:
                [claimed] = self._perform(["claim"], stamp=stamp)
                self._note_claim(claimed)
            written = self._perform([table]) if table else self._write_files(files)
            crash_point("before-marking-export")
            sizes: dict[str, int | None] = dict.fromkeys(table.names if table else ())
            sizes |= {file.name: each.bytes for file, each in zip(files, written, strict=not table)}
            size = self._mark(sizes)
        except (Exception, KeyboardInterrupt) as error:
            with suppress(GraphquiltError):
                self._give_up(has_no_mark_under_way=isinstance(error, ErasedMeanwhileError))
            raise
        try:
            self._make_live()
        except ErasedMeanwhileError:
            self._patiently(partial(self._give_up, has_no_mark_under_way=True))
            raise
        vectors = sum(kind.nodes for kind in formats.chosen_types(contents, claim).values())
        if baseline or table or self._hidden:
            vectors = sum(each.changed for each in written)
        return Exported(vectors=vectors, bytes=size, report=written[0].report)

    def _perform(
        self, actions: Sequence[Action], *, stamp: Stamp | None = None, may_upload: bool = False
    ) -> list[Written]:
        self._patiently(self._conditions)
        task = partial(
            ExportTask, place=self._output.place, claim=self._claim, stamp=stamp, may_upload=may_upload
        )
        return self._perform_all([task(action=action) for action in actions])

    def _patiently(self, job: Callable[[], T]) -> T:
        """For each use of the catalog."""
        return patiently(job)

    def _read(self, manifest: BlobRef) -> Manifest:
        try:
            return read_contents(self._blobs, manifest)
        except ValidationError as error:
            raise GraphquiltError(f"this version cannot read the manifest of run {self._run.id}") from error

    def _begin(self) -> None:
        """Our record takes the place of any twin's that was killed. A live one records itself again."""

        def is_killed(twin: Output) -> bool:
            """The files of one from before an erasure have other nodes, so its record must stay."""
            is_same = twin.erased == self._output.erased
            return is_same and twin.state in ("writing", "stopped") and not twin.has_uploaded

        self._patiently(self._require_free)
        if self._export.options.is_for_suspects:
            self._patiently(partial(self._outputs.note, self._output))
        self._record(replacing=is_killed)

    def _require_free(self) -> None:
        self._outputs.require_free(self._export.options, self._run.id, self._claim.digest)

    def _note_claim(self, found: Written) -> None:
        """A twin that was complete under another claim has been deleted since."""
        self._patiently(self._require_free)  # An earlier writer may have begun an upload since we looked.
        self._record(
            claimed=found.claimed,
            writes_directly=found.will_not_copy or self._output.writes_directly,
            replacing=lambda twin: twin.state == "complete" and twin.claimed != found.claimed,
        )

    def _write_files(self, files: Sequence[formats.File | Given]) -> list[Written]:
        written = self._perform(files)
        if large := [at for at, each in enumerate(written) if each.is_too_large]:
            if not self.is_recorded:
                self._perform(["reserve"])
            self._record(has_uploaded=True)
            for at, each in zip(
                large, self._perform([files[at] for at in large], may_upload=True), strict=True
            ):
                written[at] = each
        return written

    def _mark(self, sizes: dict[str, int | None]) -> int:
        """Returns the size of the whole output."""
        for _ in range(_DRAFTS):
            [drafted] = self._perform(["draft"])
            self._record(state="marking", draft=drafted.draft, claimed=drafted.claimed)
            marked = self._try_mark(Finish(sizes=sizes, draft=drafted.draft))
            if marked.may_be_marked_again:
                self._record(has_uploaded=True, conditions=dict)
            if marked.is_marked:
                return marked.bytes
        raise GraphquiltError(f"something keeps deleting the draft of {SUCCESS} in {self._output.place}")

    def _try_mark(self, finish: Finish) -> Written:
        """The commit has just given us leave."""
        return self._perform_all([ExportTask(place=self._output.place, claim=self._claim, action=finish)])[0]

    def _make_live(self) -> None:
        def is_ended(twin: Output) -> bool:
            """A twin that is marking may have another disk under the same path."""
            return twin.state != "marking" or twin.claimed in (0, self._output.claimed)

        try:
            self._record(state="complete", replacing=is_ended)
        except NotDueError:
            self.was_late = True
            self._record(state="complete", replacing=is_ended, conditions=self._lacks_the_erased)

    def _give_up(self, *, has_no_mark_under_way: bool) -> None:
        """A mark that may be on its way stays on record."""
        ending = ("writing", "marking") if has_no_mark_under_way else ("writing",)
        if (found := self._own_record()) and found.output.state in ending:
            if found.output.claimed or found.output.has_uploaded:
                self._outputs.change(found, state="stopped")
            else:
                self._outputs.drop([found])

    def _own_record(self) -> Recorded | None:
        there = self._outputs.recorded(self._output.place) if self.is_recorded else []
        return next((each for each in there if each.key == self._key), None)

    def _conditions(self) -> dict[str, int]:
        """What a commit must expect. This raises if the output is no longer due."""
        stored = self._ledger.find_again(self._run.id, self._run.space, self._run.step)
        if not self._export.is_due(stored.record):
            raise rolled_back(self._run.id)
        return {run_key(self._run.night): stored.revision} | self._lacks_the_erased()

    def _lacks_the_erased(self, ledger: Ledger | None = None) -> dict[str, int]:
        """Likewise. The groups that are found among suspects answer for those."""
        if self._export.options.is_for_suspects:
            return {}
        catalog = (ledger or self._ledger).catalog
        try:
            self._erased_now = Erased.read(catalog, self._blobs, self._erased_now)
        except ListLostError as error:  # After a restore, the list goes on in other blobs than ours.
            if digest_now(catalog) == self._erased.digest:
                raise
            raise ErasedMeanwhileError from error
        table = self._claim.table
        types = (table.type, table.among) if table else self._claim.types
        erased = self._erased_now.since(self._erased.digest).types
        if erased.intersection(types or erased):
            raise ErasedMeanwhileError
        return self._erased_now.fence

    def _record(
        self,
        *,
        replacing: Callable[[Output], bool] | None = None,
        conditions: Callable[[], dict[str, int]] | None = None,
        **fields: object,
    ) -> None:
        """Commit our record with these fields, in place of those of the twins that `replacing` chooses."""

        def commit() -> bool:
            expect = (conditions or self._conditions)()
            output = self._output.model_copy(update=fields | {"changed": time.time()})
            if self.is_recorded:
                twins = self._twins(output, replacing) if replacing else []
                if any(each.output.leaves_an_upload for each in twins):
                    output = output.model_copy(update={"has_uploaded": True})
                for field in _INHERITED:
                    if twins and not getattr(output, field):
                        most = max(getattr(each.output, field) for each in twins)
                        output = output.model_copy(update={field: most})
                if not self._outputs.put(self._key, output, twins, expect):
                    return False
            self._output = output
            return True

        while not self._patiently(commit):
            pass

    def _twins(self, ours: Output, is_chosen: Callable[[Output], bool]) -> list[Recorded]:
        """One that has files on another machine's disk keeps its record."""
        others = (each for each in self._outputs.recorded(self._output.place) if each.key != self._key)
        twins = [each for each in others if ours.is_twin_of(each.output) and is_chosen(each.output)]
        return [
            each
            for each in twins
            if each.output.state == "deleted"
            or not each.output.claimed
            or ours.shares_a_disk_with(each.output)
        ][:_TWINS_AT_ONCE]
