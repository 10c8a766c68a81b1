"""The writer of a client that has a run open, and asks no leader.

No rollback knows of a client that may only read the catalog, nor perhaps of one whose catalog has been
replaced. Such a client looks before and after it marks, and takes a late mark back.
"""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, closing, contextmanager, nullcontext, suppress
from functools import partial
from typing import TypeVar

from graphquilt.errors import AccessDeniedError, GraphquiltError, UnavailableError, UnknownRunError
from graphquilt.home import Home
from graphquilt.inputs.erased import Erased
from graphquilt.published.export import places, removal
from graphquilt.published.export.options import ExportOptions, TableInputs
from graphquilt.published.export.stamps import Stamp
from graphquilt.published.export.tasks import Finish, Given, PerformAll, Written
from graphquilt.runs.exporting import erasures, rollbacks
from graphquilt.runs.exporting.outputs import Outputs
from graphquilt.runs.exporting.records import ExportRecord, NotDueError, rolled_back, too_late
from graphquilt.runs.exporting.writer import Exported, Writer
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.patience import patiently
from graphquilt.runs.records import RunRecord
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.catalog import CatalogReplacedError
from graphquilt.storage.catalog.commit_log import NotWrittenError
from graphquilt.storage.object_stores import is_object_url

T = TypeVar("T")


class _RestoredError(NotDueError):
    """The catalog that the run was opened in has been replaced."""


class ReadersWriter(Writer):
    """`run` is the record as it was opened."""

    def __init__(
        self,
        home: Home,
        ledger: Ledger,
        blobs: Blobs,
        run: RunRecord,
        erased: Erased,
        options: ExportOptions,
        perform_all: PerformAll,
        inputs: TableInputs | None = None,
    ) -> None:
        export = ExportRecord.of(run, options, with_run=False).model_copy(update={"inputs": inputs})
        super().__init__(ledger, blobs, export, run, erased, perform_all)
        self._home = home
        self._has_begun = False
        self._is_marking = False
        self._is_a_read = False
        """Vectors that cannot be recorded are written all the same, and look at the catalog only to mark."""

    def write(
        self, *, given: Given | None = None, may_claim: bool = True, stamp: Stamp | None = None
    ) -> Exported:
        place = self._output.place
        was_complete = patiently(partial(removal.is_complete, place))
        try:
            exported = super().write(given=given, may_claim=may_claim, stamp=stamp)
        except erasures.ErasedMeanwhileError as error:
            if was_complete or self._output.has_uploaded:
                raise erasures.not_taken_back(place) from error
            if self._output.claimed:
                patiently(partial(erasures.take_back, self._outputs, place, self._run.id, self._claim.digest))
            raise
        if self.was_late:
            raise too_late(self._output.place)
        return exported

    def _patiently(self, job: Callable[[], T]) -> T:
        def once() -> T:
            try:
                return job()
            except CatalogReplacedError as error:
                raise _RestoredError(
                    f"the home was restored or replaced after run {self._run.id} was opened, and may have "
                    "rolled that back since. So this is not confirmed as complete: open the run again"
                ) from error
            except NotWrittenError as error:
                if self._has_begun:
                    raise
                if isinstance(error.__cause__, OSError):
                    raise GraphquiltError(
                        f"nothing was written to {self._output.place}, since the home's disk takes no record "
                        f"of it, and no rollback or erasure would find it: {error.__cause__.strerror}"
                    ) from error
                raise AccessDeniedError(str(error)) from None  # An earlier version still has the catalog.

        return patiently(once)

    def _begin(self) -> None:
        is_vectors = self._output.kind == "vectors"
        if is_vectors and self._home.cluster and not self._home.credentials.is_node:
            self.is_recorded, self._is_a_read = False, True
            with suppress(UnavailableError), self._any_ledger() as ledger:
                self._export = self._as_meant(ledger)
        try:
            if not self._is_a_read:
                self._export = self._patiently(partial(self._as_meant, self._ledger))
                self._output = self._output.model_copy(update={"after_rollback": self._export.after_rollback})
            super()._begin()
        except AccessDeniedError:
            self.is_recorded, self._is_a_read = False, is_vectors
        except _RestoredError:
            if not is_vectors:
                raise
            self.is_recorded, self._is_a_read = False, True
            self._patiently(self._require_free)
            with self._present_ledger() as ledger, suppress(AccessDeniedError):
                self._export = self._patiently(partial(self._as_meant, ledger))
                self._patiently(partial(Outputs(ledger).note, self._output))
        self._has_begun = True

    def _as_meant(self, ledger: Ledger) -> ExportRecord:
        return Outputs(ledger).as_meant(self._export, is_rolled_back=self._is_rolled_back(ledger))

    def _require_free(self) -> None:
        if self._is_a_read and not is_object_url(self._output.place):
            return  # In a folder the claim stops every late writer, so a reader needs no catalog.
        try:
            super()._require_free()
        except CatalogReplacedError:
            with self._present_ledger() as ledger:
                Outputs(ledger).require_free(self._export.options, self._run.id, self._claim.digest)

    def _conditions(self) -> dict[str, int]:
        """If the catalog has lost the run, no rollback can leave it. A read does not wait for the catalog."""
        if not self._is_a_read:
            with suppress(UnknownRunError):
                return super()._conditions()
            return self._lacks_the_erased()
        if self._is_marking:
            with suppress(UnavailableError), self._any_ledger() as ledger:
                if self._is_rolled_back(ledger) and not self._export.after_rollback:
                    raise rolled_back(self._run.id)
                self._lacks_the_erased(ledger)
        return {}

    def _make_live(self) -> None:
        """One that has nothing to commit has had its last look, just after the mark."""
        if not self._is_a_read:
            super()._make_live()

    def _mark(self, sizes: dict[str, int | None]) -> int:
        self._is_marking = True
        return super()._mark(sizes)

    def _try_mark(self, finish: Finish) -> Written:
        place = places.open_place(self._output.place)
        may_be_ours = not place.has(places.SUCCESS)
        try:
            return super()._try_mark(finish)
        finally:  # Even an error may have come after the mark.
            if may_be_ours:
                self._take_back_if_late(place)

    def _take_back_if_late(self, place: places.Place) -> None:
        try:
            self._patiently(self._conditions)
        except NotDueError as error:
            if isinstance(error, _RestoredError):  # The mark may be a later command's.
                with self._present_ledger() as ledger:
                    if patiently(lambda: self._is_rolled_back(ledger)):
                        self._take_back(place)
                raise
            own = self._patiently(self._own_record)
            if not self.is_recorded or (own and own.output.state == "marking"):  # No rollback has reached us.
                self._take_back(place)
                raise

    def _take_back(self, place: places.Place) -> None:
        try:
            places.require_claim(place, self._claim)
            place.remove(places.SUCCESS)
        except (UnavailableError, places.OutOfReachError) as error:
            raise NotDueError(
                f"run {self._run.id} was rolled back as {place.name} was being marked complete. "
                f"Delete its {places.SUCCESS} yourself, since we could not: {error}"
            ) from error

    def _give_up(self, *, has_no_mark_under_way: bool) -> None:
        """Unlike a leader, we can reach the place, and stop our own mark."""
        if not has_no_mark_under_way and (found := self._own_record()) and found.output.state == "marking":
            rollbacks.stop(self._outputs, found)
        super()._give_up(has_no_mark_under_way=has_no_mark_under_way)

    def _is_rolled_back(self, ledger: Ledger) -> bool:
        with suppress(UnknownRunError):
            return ledger.find_again(self._run.id, self._run.space, self._run.step).record.rolled_back
        return False

    def _any_ledger(self) -> AbstractContextManager[Ledger]:
        """That in which the run was opened, unless a restore has replaced it."""
        try:
            self._ledger.pinned()
        except CatalogReplacedError:
            return self._present_ledger()
        return nullcontext(self._ledger)

    @contextmanager
    def _present_ledger(self) -> Iterator[Ledger]:
        with closing(
            patiently(lambda: Home(self._home.location, is_reader=True).existing_catalog())
        ) as catalog:
            yield Ledger(catalog)
