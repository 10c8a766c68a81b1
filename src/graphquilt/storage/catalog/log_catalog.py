"""A catalog that is a log of commits, which every client replays. See `commit_log`.

It knows no key by name, and nothing of releases, restores or copies of a home. `bucket_catalog` adds those.
"""

import math
import secrets
import threading
import time
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, closing, contextmanager, nullcontext, suppress
from itertools import compress
from typing import Final, NamedTuple, Self, TypeVar

from graphquilt.errors import AccessDeniedError, OutcomeUnknownError, UnavailableError, UsageError
from graphquilt.storage.bucket import in_parallel
from graphquilt.storage.catalog import ABSENT, RENEWALS, CatalogDamagedError, CatalogReplacedError, Entry
from graphquilt.storage.catalog.commit_log import (
    CHECKPOINT,
    FOLDER,
    Commit,
    Delete,
    Files,
    Listing,
    Names,
    NotWrittenError,
    State,
    Uptime,
    is_copy,
    name_of,
    path_of,
)
from graphquilt.storage.catalog.log_reading import Pair, Reading, Step
from graphquilt.storage.catalog.tickets import Place, Queue

T = TypeVar("T")
Item = TypeVar("Item")

COMMITS_PER_CHECKPOINT: Final = 128
"""At least so many commits are kept behind a checkpoint, so a client that keeps up never loads one."""
PROBE: Final = "conditional-write-probe"
_CATCH_UP_TRIES: Final = 5
_RECENT_SECONDS: Final = 0.5
_CLOCK_SLACK_SECONDS: Final = 10
"""An object store's timestamps are coarse, come from many servers, and may give the start of a slow write."""
_STAND_BACK_SECONDS: Final = 60.0
_MOST_LOST_RACES: Final = 100
_LONG_ROUND_SECONDS: Final = 0.05
"""A writer whose tries take longer than this joins the queue at its first lost race, and others later."""
_QUICK_RACES: Final = 4
_MEND_AGAIN_SECONDS: Final = 60
_FIRST_COPY: Final = Names.of_commit(1, parent="").copy
"""Every log has this name, so it is never deleted: a late request would take it from the next."""


class Anchor(NamedTuple):
    etags: Mapping[str, str | None]
    step: Step | None
    """None if it is a checkpoint."""
    has_copy: bool

    @classmethod
    def at(cls, pair: Pair, step: Step | None = None, *, has_copy: bool = True) -> Self:
        return cls({name: listed.etag for name, listed in pair.sound.items()}, step, has_copy)


class _UrgentFirstLock:
    """In a slow store, a lease could run out while its renewal waits behind other threads' requests."""

    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._urgent: list[object] = []
        self._others: list[object] = []
        self._is_held = False

    @contextmanager
    def held(self, *, urgent: bool = False) -> Iterator[None]:
        line = self._urgent if urgent else self._others
        me = object()
        with self._changed:
            line.append(me)
            try:
                self._changed.wait_for(lambda: not self._is_held and (self._urgent or line)[0] is me)
            finally:
                line.remove(me)
                self._changed.notify_all()
            self._is_held = True
        try:
            yield
        finally:
            with self._changed:
                self._is_held = False
                self._changed.notify_all()


class LogCatalog:
    """Implements `Catalog`. Reading needs no right to write, and no client ever holds a lock on another.

    A lease ends by a commit, which any client makes on finding it overdue. So all agree on when it ended.
    """

    _pause_seconds = 10.0
    """In less, others cannot make the two checkpoints after which a commit's names are free again."""

    def __init__(self, files: Files) -> None:
        self.leaps = 0
        """How often we were too far behind to tell whether the log still held what we had read."""
        self._files = files
        self._lock = _UrgentFirstLock()
        self._queue = Queue()
        self._state = State()
        self._anchor: Anchor | None = None
        self._checkpoint = 0
        """The revision of the newest checkpoint that we know of."""
        self._listed_at = -math.inf
        """When we began the last listing that we have caught up with, by our monotonic clock."""
        self._seen_renewed: dict[int, float] = {}
        """When we learnt of each lease's last renewal, by the same clock."""
        self._store_time = 0.0
        """A time that the store's clock has passed, if we know one from elsewhere than the log."""
        self._has_probed = False
        self._mends_after = 0.0
        """A client that could not write leaves mending to others for a while."""
        self._has_doubts = False
        """Whether our compactor found the log not to be the one that we have read."""
        self._compactor: threading.Thread | None = None

    def exists(self) -> bool:
        return self.latest().revision != ABSENT

    def latest(self) -> State:
        with self._lock.held():
            self._catch_up()
            return self._state

    @property
    def last_read(self) -> State:
        return self._state

    def get(self, key: str) -> Entry | None:
        asked = time.monotonic()
        with self._lock.held():
            self._refresh(asked)
            return self._state.entries.get(key)

    def scan(self, prefix: str) -> dict[str, Entry]:
        asked = time.monotonic()
        with self._lock.held():
            self._refresh(asked)
            return {key: self._state.entries[key] for key in self._keys(prefix)}

    def commit(
        self,
        *,
        expect: Mapping[str, int],
        put: Mapping[str, bytes] | None = None,
        delete: Sequence[str] = (),
        lease: int | None = None,
    ) -> int | None:
        def decide() -> Commit | None:
            if not self._is_as(expect):
                return None
            if put and lease is not None and lease not in self._state.leases:
                return None
            return Commit(put=put or {}, delete=delete, lease=lease)

        return self._change(decide, is_lasting=lease is None and bool(put or delete))

    def delete_prefix(self, prefix: str, fence: Mapping[str, int] | None = None) -> None:
        def decide() -> Commit | None:
            keys = self._keys(prefix)
            return Commit(delete=keys) if keys and self._is_as(fence or {}) else None

        self._change(decide, is_lasting=True)

    def _change(self, decide: Callable[[], Commit | None], *, is_lasting: bool) -> int | None:
        """Every change to the keys passes here. One that is made under a lease does not last."""
        return self._transact(decide)

    def _is_as(self, expect: Mapping[str, int]) -> bool:
        return all(self._state.revision_of(key) == revision for key, revision in expect.items())

    def grant(self, seconds: int) -> int:
        lease = self._transact(lambda: Commit(grant=seconds))
        assert lease is not None
        return lease

    def renew(self, lease: int) -> bool:
        def decide() -> Commit | None:
            return Commit(renew=lease) if lease in self._state.leases else None

        term = self._state.leases.get(lease)
        return bool(self._transact(decide, due_in=term.seconds / RENEWALS if term else 0))

    def revoke(self, lease: int) -> None:
        self._transact(lambda: Commit(revoke=[lease]) if lease in self._state.leases else None)

    def close(self) -> None:
        """Connections belong to the process, which shares them."""

    def begin_with(self, state: State) -> None:
        """Start a log, in a place that has none."""
        self._require_conditional_writes()
        data = state.encode()
        for name in Names.of_checkpoint(state):
            self._files.create(f"{FOLDER}/{name}", data)

    def set_aside(self) -> None:
        """Move a log that cannot be replayed out of the way, so that a new one can begin."""
        listing = Listing(self._files)
        aside = f"{FOLDER}-damaged-{secrets.token_hex(4)}"
        names = listing.before(math.inf)
        for name in names:
            if (data := self._files.get(f"{FOLDER}/{name}", listing.names[name].size)) is not None:
                self._files.create(f"{aside}/{name}", bytes(data))
        # If this is interrupted, what is left must not look like a sound, but shorter, log.
        starts = [name for name in names if name in listing.commits.get(1, ()) or name.endswith(CHECKPOINT)]
        for some in (starts, [name for name in names if name not in starts]):
            if some:
                self._files.delete([f"{FOLDER}/{name}" for name in some])

    @property
    def store_time(self) -> float:
        """When the last commit that we know of was written, by the store's clock."""
        return self._state.written

    def _uptime(self) -> Uptime | None:
        """An object store has a clock of its own, so ours is not needed to check it."""
        return None

    def _keys(self, prefix: str) -> list[str]:
        return sorted(key for key in self._state.entries if key.startswith(prefix))

    def _transact(
        self, decide: Callable[[], Commit | None], *, due_in: float | None = None, compacts: bool = True
    ) -> int | None:
        """Append what `decide` makes of the present state, and ask it again if another writer was first.

        A commit that is `due_in` so many seconds goes before our others, and stands back for no longer.
        """
        asked = time.monotonic()
        # If the state is stale, appending fails. So only a refusal needs a listing as new as the call.
        since = asked - _RECENT_SECONDS
        lost = 0
        patience = _STAND_BACK_SECONDS if due_in is None else due_in
        with closing(Place(self._files, self._queue, patience)) as place:
            while lost < _MOST_LOST_RACES:
                with self._lock.held(urgent=due_in is not None):
                    began = time.monotonic()
                    self._refresh(since)
                    if not (commit := decide()) and self._listed_at <= asked:
                        self._refresh(asked)
                        commit = decide()
                    if not commit:
                        return None
                    is_next = place.is_next()
                    if is_next and (revision := self._append(commit)):
                        if compacts:
                            self._compact_if_due()
                        return revision
                    took = time.monotonic() - began
                if is_next:
                    lost += 1
                    is_outrun = took > _LONG_ROUND_SECONDS or lost >= _QUICK_RACES
                    if not (is_outrun and place.join(took)):
                        continue
                else:
                    place.stand_back(2 * took)
                since = time.monotonic()
        raise UnavailableError(
            f"waiting for {self._files.url}: others were first with {lost} commits in a row"
        )

    def _refresh(self, asked: float) -> None:
        """Catch up, unless another thread has done so since we were `asked`, and end the overdue leases."""
        if self._listed_at <= asked:
            self._catch_up()
        with suppress(AccessDeniedError, NotWrittenError):
            for _ in range(_QUICK_RACES):  # Whoever outruns us will find them overdue too.
                if not (overdue := [lease for lease in self._state.leases if self._is_overdue(lease)]):
                    break
                self._append(Commit(revoke=overdue))

    def _is_overdue(self, lease: int) -> bool:
        """Whether we have watched it run out, or the store's clock shows that it ran out before we began."""
        seconds, renewed = self._state.leases[lease]
        if self._listed_at - self._seen_renewed[lease] > seconds:
            return True
        age = max(self._state.written, self._store_time) - renewed
        has_run_out = age > seconds + _CLOCK_SLACK_SECONDS
        if (now := self._uptime()) is None:
            return has_run_out
        uptimes = self._state.uptimes.get(lease, ())
        if uptimes and uptimes[0].host == now.host and uptimes[0].boot != now.boot:
            # This machine has been restarted, unless another has its name. That one would go on renewing.
            return has_run_out or age > time.clock_gettime(time.CLOCK_BOOTTIME)
        # A folder's clock may have been stepped, or be each writer's own. So ours must bear it out.
        ours = (then for then in uptimes if then.boot == now.boot)
        return has_run_out and any(abs(now.seconds - then.seconds) > seconds for then in ours)

    def _append(self, commit: Commit) -> int | None:
        """Try to make this the next commit, and return its revision unless another writer was first."""
        self._require_conditional_writes()
        revision = self._state.revision + 1
        commit.parent = self._state.nonce
        commit.log = self._state.log
        commit.needs_copy = True
        commit.uptime = self._uptime()
        data = commit.encode()
        for _ in range(_CATCH_UP_TRIES):
            created = None
            try:
                created = self._files.create(path_of(revision), data)
                applied = self._catch_up({name_of(revision): data} if created else {})
                if time.monotonic() - self._listed_at > self._pause_seconds:
                    self._catch_up()  # The copy came so long after that listing that it may be void.
            except (UnavailableError, AccessDeniedError) as error:
                if created is None and isinstance(error, NotWrittenError | AccessDeniedError):
                    raise
                raise OutcomeUnknownError(str(error)) from error
            if (found := applied.get(revision)) and not _is_void(revision, self._checkpoint):
                if not found.step or found.step.is_stray or found.step.commit.nonce != commit.nonce:
                    return None
                if not found.has_copy:
                    self._mends_after = 0  # The caller will look whether it took effect.
                    raise OutcomeUnknownError(f"{self._files.url}/{path_of(revision)} could not be copied")
                return revision
            if created or self._state.revision >= revision:
                raise OutcomeUnknownError(f"the catalog at {self._files.url} moved far on during a commit")
            # Two writes collided, and the store may have refused both.
        raise OutcomeUnknownError(f"{self._files.url}/{path_of(revision)} can be neither written nor listed")

    def _require_conditional_writes(self) -> None:
        if not self._has_probed and self._files.create(PROBE, b"") and self._files.create(PROBE, b""):
            raise UsageError(f"{self._files.url} cannot be a home, because it ignores conditional writes")
        self._has_probed = True

    def _catch_up(self, known: Mapping[str, bytes] | None = None) -> dict[int, Anchor]:
        """Apply the new commits, and return them. A writer gives what it has just made as `known`."""
        applied: dict[int, Anchor] = {}
        failures: list[UnavailableError] = []
        for tries_left in reversed(range(_CATCH_UP_TRIES)):
            began = time.monotonic()
            may_mend = tries_left > 0 and (known is not None or began >= self._mends_after)
            # A listing can show a gap while others write, and what it shows can be compacted away.
            try:
                self._replay(known or {}, applied, may_mend=may_mend)
            except (CatalogDamagedError, CatalogReplacedError) as error:
                failures.append(error)
            except FileNotFoundError:
                failures.clear()
            else:
                self._listed_at = began
                return applied
        if len(failures) > 1 and str(failures[-1]) == str(failures[-2]):
            raise failures[-1]
        raise UnavailableError(
            f"waiting for {self._files.url}: its catalog changes faster than we can read it"
        )

    def _replay(self, known: Mapping[str, bytes], applied: dict[int, Anchor], *, may_mend: bool) -> None:
        began = time.monotonic()
        reading = Reading(self._files, self._each, known, since=self._state.revision)
        self._inspect(reading.names)
        self._queue.note(reading.names, began)
        if self._state.revision == ABSENT or not self._goes_on_in(reading, may_mend=may_mend):
            if self._state.revision != ABSENT:
                reading = Reading(self._files, self._each, known)
            self._start_from(reading, may_mend=may_mend)
        steps = reading.steps_after(self._state)
        have_copies = self._mend([step.pair for step in steps], may_mend=may_mend)
        for step, has_copy in zip(steps, have_copies, strict=True):
            self._apply(step)
            self._anchor = applied[step.revision] = Anchor.at(step.pair, step, has_copy=has_copy)
        if reading.newest_checkpoint <= self._state.revision:  # Otherwise it is a stray.
            self._checkpoint = max(self._checkpoint, reading.newest_checkpoint)

    def _inspect(self, names: Collection[str]) -> None:
        """Is shown the names in each listing before we act on it, and may refuse them."""

    def _each(self, request: Callable[[Item], T], items: Sequence[Item]) -> list[T]:
        return in_parallel(request, items)

    def _apply(self, step: Step) -> None:
        if step.is_stray:
            self._state.revision += 1
            return
        commit = step.commit
        self._state.apply(commit, min(listed.written for listed in step.pair.sound.values()))
        if commit.grant is not None or commit.renew is not None:
            self._seen_renewed[commit.renew or self._state.revision] = time.monotonic()
        for lease in commit.revoke:
            del self._seen_renewed[lease]

    def _mend(self, pairs: Sequence[Pair], *, may_mend: bool) -> list[bool]:
        """Return whether each is whole now. A read goes on even if it is not."""
        broken = [pair for pair in pairs if pair.missing or pair.wrong]
        mended = set()
        if broken and may_mend:
            mended = {pair.names for pair in compress(broken, self._each(self._mend_one, broken))}
            if any(pair.wrong and pair.names in mended for pair in broken):
                raise FileNotFoundError  # Look again before we write, since we may have been paused.
            if len(mended) < len(broken):
                self._mends_after = time.monotonic() + _MEND_AGAIN_SECONDS
        return [pair.names in mended or not (pair.missing or pair.wrong) for pair in pairs]

    def _mend_one(self, pair: Pair) -> bool:
        """Nothing is ever overwritten, since a late request might find another log's object there."""
        try:
            if pair.wrong:
                self._files.delete([f"{FOLDER}/{name}" for name in pair.wrong])
                return True
            for path in (f"{FOLDER}/{name}" for name in pair.missing):
                is_ours = self._files.create(path, pair.data)
                if not is_ours and bytes(self._files.get(path, len(pair.data)) or b"") != pair.data:
                    raise FileNotFoundError
        except (UnavailableError, UsageError):
            return False
        return True

    def _goes_on_in(self, reading: Reading, *, may_mend: bool) -> bool:
        """Whether the reading plainly continues what we have read. Otherwise only the whole log can tell."""
        anchor = self._anchor
        assert anchor
        if self._has_doubts or _is_void(self._state.revision, reading.newest_checkpoint):
            return False
        if not reading.shows(anchor.etags):
            return False
        if anchor.step and not anchor.has_copy:
            pair = reading.pair(anchor.step.pair.names)
            if not pair or pair.data != anchor.step.pair.data:
                return False
            [has_copy] = self._mend([pair], may_mend=may_mend)
            self._anchor = Anchor.at(pair, anchor.step, has_copy=has_copy)
        return True

    def _start_from(self, reading: Reading, *, may_mend: bool) -> None:
        """Go back, or on, to the newest sound checkpoint, or else to before the first commit."""
        state, pairs = reading.newest_start()
        if self._state.revision != ABSENT and not self._lies_on(reading, state):
            raise self._replaced()
        self._mend(pairs, may_mend=may_mend)
        self._use(state, Anchor.at(pairs[0]) if pairs else None)
        self._checkpoint = state.revision
        self._has_doubts = False

    def _lies_on(self, reading: Reading, start: State) -> bool:
        """Whether our state is one that this log has had, as far as it still shows."""
        ours = self._state
        if not ours.may_share_a_log_with(start):
            return False
        if start.revision <= ours.revision:
            steps = reading.steps_after(start)[: ours.revision - start.revision]
            nonces = [start.nonce, *(step.commit.nonce for step in steps if not step.is_stray)]
            return start.revision + len(steps) == ours.revision and nonces[-1] == ours.nonce
        if _is_void(ours.revision, start.revision) or not (self._anchor and self._anchor.step):
            self.leaps += 1
            return True
        return reading.commit_with(self._anchor.step.commit.nonce, ours.revision) is not None

    def _use(self, state: State, anchor: Anchor | None = None) -> None:
        self._state = state
        self._anchor = anchor
        self._seen_renewed = dict.fromkeys(state.leases, time.monotonic())

    def _replaced(self) -> CatalogReplacedError:
        return CatalogReplacedError(
            f"the catalog at {self._files.url} was emptied, restored or replaced since this process opened it"
        )

    def _compact_if_due(self) -> None:
        if self._state.revision < self._checkpoint + COMMITS_PER_CHECKPOINT:
            return
        last = self._anchor and self._anchor.step
        if last and not last.is_stray and threading.main_thread().is_alive():
            self._checkpoint = self._state.revision
            # Compacting can take seconds, in which a lease may need renewing.
            arguments = [self._state.as_checkpoint(), self._anchor]
            compactor = threading.Thread(target=self._compact, args=arguments, name="checkpoint")
            compactor.start()
            self._compactor = compactor

    def _compact(self, state: State, anchor: Anchor) -> None:
        """Keep one earlier checkpoint, with its commits. If this fails, the next does its work."""
        with suppress(UnavailableError, UsageError, FileNotFoundError):
            if not self._is_still_there(state, anchor):
                self._has_doubts = True
                return
            names = Names.of_checkpoint(state)
            data = state.encode()
            if not self._files.create(f"{FOLDER}/{names.original}", data):
                return
            self._files.create(f"{FOLDER}/{names.copy}", data)
            with self._deleter() as delete:
                self._prune(state, delete)

    def _deleter(self) -> AbstractContextManager[Delete]:
        return nullcontext(self._files.delete)

    def _prune(self, state: State, delete: Delete) -> None:
        """A deletion may arrive after the home was restored. So each takes only one object of a pair."""
        names = Names.of_checkpoint(state)
        for takes_copies in (False, True):
            reading = Reading(self._files, self._each, {})
            if not reading.commit_with(state.nonce, state.revision):
                self._files.delete([f"{FOLDER}/{name}" for name in names])
                return
            if not reading.names.keys() >= set(names):
                return
            spare = max((n for n in reading.checkpoints if _is_void(n, state.revision)), default=ABSENT)
            unneeded = [name for name in reading.before(spare) if is_copy(name) == takes_copies]
            if paths := [f"{FOLDER}/{name}" for name in unneeded if name != _FIRST_COPY]:
                delete(paths)

    def _is_still_there(self, state: State, anchor: Anchor) -> bool:
        """Our last copy may have come late, or our last commits have escaped whoever emptied the home."""
        reading = Reading(self._files, self._each, {})
        if not reading.shows(anchor.etags):
            return False
        try:
            start = reading.newest_start().state
        except CatalogDamagedError:
            return True  # Our checkpoint mends that.
        if start.revision == ABSENT:
            return reading.first_log() == state.log != ""
        return state.may_share_a_log_with(start)


def _is_void(revision: int, checkpoint: int) -> bool:
    return revision <= checkpoint - COMMITS_PER_CHECKPOINT
