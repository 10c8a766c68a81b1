"""The catalog of a home in an object store: a `log_catalog`, and the guards that a home needs.

A `barrier` keeps older releases out, a restore's fence ends the log, and `log_end` shows up a cut copy.
"""

import math
import time
from collections.abc import Callable, Collection
from typing import Final

from graphquilt.storage.catalog import HomeRestoredError, barrier
from graphquilt.storage.catalog.commit_log import FENCE, Commit, Files, NotWrittenError, ReadOnly, State
from graphquilt.storage.catalog.log_catalog import LogCatalog
from graphquilt.storage.catalog.log_end import End, LogEnd
from graphquilt.storage.catalog.versions import FORMAT, UNSTATED, require_format

_WATCH_SECONDS: Final = 0.2


class BucketCatalog(LogCatalog):
    def __init__(
        self,
        files: Files,
        *,
        is_reader: bool = False,
        end: LogEnd | None = None,
        before_writing: Callable[[], None] | None = None,
    ) -> None:
        """A reader's commits shut no older release out, so that readers can be upgraded first.

        `before_writing` does whatever else that takes, outside the log. It is called once.
        """
        super().__init__(files)
        self._end = end
        self._before_writing = before_writing
        self._is_reader = is_reader
        self._format = UNSTATED
        self._has_barrier = False

    def peek(self) -> State:
        """Like `latest`, but this writes nothing at all. A new client goes on from what it read."""
        other = BucketCatalog(ReadOnly(self._files))
        state = other.latest()
        if self._listed_at == -math.inf and not other._mends_after:  # What needs mending is read again.
            self._use(state, other._anchor)
            self._checkpoint = other._checkpoint
        return state

    def prepare(self) -> None:
        """Make ready for a new catalog. A bucket needs nothing."""

    def begin_with(self, state: State) -> None:
        """The place must have been prepared."""
        self._require_conditional_writes()
        barrier.put_up(self._files)
        is_noted = bool(self._end and self._end.note(End(state.revision, state.log)))
        super().begin_with(state.model_copy(update={"notes_its_end": is_noted}))

    def _change(self, decide: Callable[[], Commit | None], *, is_lasting: bool) -> int | None:
        """Holds and leases do not last, so they are not noted as the log's end."""
        self.shut_out_older_releases()
        if self._is_reader or not is_lasting or not (end := self._end):
            return self._transact(decide)

        def decide_and_say_so() -> Commit | None:
            if commit := decide():
                state = self._state
                commit.time = time.time()
                commit.notes_its_end = state.notes_its_end or end.note(End(state.revision, state.log))
            return commit

        if revision := self._transact(decide_and_say_so, compacts=False):
            end.follow(End(revision, self._state.log, is_lasting=self._state.last_to_note >= revision))
            with self._lock.held():
                self._compact_if_due()
        return revision

    def mend_its_end(self) -> None:
        """See that the commits which we know of are noted. Their writer may have failed to, or have died."""
        state = self._state
        if self._end and state.last_to_note:
            self._end.mend(End(state.last_to_note, state.log, is_lasting=True))

    def shut_out_older_releases(self) -> None:
        """This comes before any change to the catalog or its blobs. A run that one of them drives may end."""
        watched = None
        while not (self._is_reader or self._has_barrier):
            with self._lock.held():
                self._refresh(time.monotonic())
                lease = self._state.lease_of.get("leader")
                if lease is None or self._format == FORMAT:
                    if not self._has_barrier:
                        self._require_conditional_writes()
                        barrier.put_up(self._files)
                    self._has_barrier = True
                    break
                if watched not in (None, term := self._state.leases[lease]):  # So its holder lives.
                    raise NotWrittenError(f"waiting for an earlier version's run in {self._files.url} to end")
                watched = term
            time.sleep(_WATCH_SECONDS)
        if not self._is_reader and (before_writing := self._before_writing):
            before_writing()
            self._before_writing = None

    def _inspect(self, names: Collection[str]) -> None:
        if FENCE in names:
            raise HomeRestoredError(
                f"{self._files.url} was restored since this process began: start it again"
            )
        self._format = barrier.format_of(names)
        require_format(self._format, self._files.url)
        self._has_barrier = barrier.stands(names)
