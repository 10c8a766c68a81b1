"""The catalog in an object store: a log of commits, which every client replays. See `commit_log`."""

import secrets
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, suppress
from typing import Final, NamedTuple, TypeVar

from graphquilt.errors import AccessDeniedError, OutcomeUnknownError, UnavailableError, UsageError
from graphquilt.storage.bucket import Listed, in_parallel
from graphquilt.storage.catalog import ABSENT, RENEWALS, CatalogDamagedError, CatalogReplacedError, Entry
from graphquilt.storage.commit_log import (
    CHECKPOINT,
    FOLDER,
    Commit,
    Document,
    Files,
    Listing,
    NotWrittenError,
    State,
    Uptime,
    name_of,
    path_of,
)
from graphquilt.storage.ownership import IDENTITY_KEY
from graphquilt.storage.tickets import Place, Queue

D = TypeVar("D", bound=Document)

COMMITS_PER_CHECKPOINT: Final = 128
"""At least so many commits are kept behind a checkpoint, so a client that keeps up never loads one."""
_PROBE: Final = "conditional-write-probe"
_CATCH_UP_TRIES: Final = 5
_RECENT_SECONDS: Final = 0.5
_CLOCK_SLACK_SECONDS: Final = 10
"""An object store's timestamps are coarse, come from many servers, and may give the start of a slow write."""
_STAND_BACK_SECONDS: Final = 60.0
_MOST_LOST_RACES: Final = 100
_LONG_ROUND_SECONDS: Final = 0.05
"""A writer whose tries take longer than this joins the queue at its first lost race, and others later."""
_QUICK_RACES: Final = 4


class _Anchor(NamedTuple):
    name: str
    etag: str | None
    nonce: str | None
    """None if it is a checkpoint."""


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


class BucketCatalog:
    """Implements `Catalog`. Reading needs no right to write, and no client ever holds a lock on another.

    A lease ends by a commit, which any client makes on finding it overdue. So all agree on when it ended.
    """

    def __init__(self, files: Files) -> None:
        self._files = files
        self._lock = _UrgentFirstLock()
        self._queue = Queue()
        self._state = State()
        self._anchor: _Anchor | None = None
        self._checkpoint = 0
        """The revision of the newest checkpoint that we know of."""
        self._listed_at = 0.0
        """When we began the last listing that we have caught up with, by our monotonic clock."""
        self._seen_renewed: dict[int, float] = {}
        """When we learnt of each lease's last renewal, by the same clock."""
        self._store_time = 0.0
        """A time that the store's clock has passed, if we know one from elsewhere than the log."""
        self._has_probed = False
        self._compactor: threading.Thread | None = None

    def exists(self) -> bool:
        with self._lock.held():
            self._catch_up()
            return self._state.revision != ABSENT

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
            if any(self._state.revision_of(key) != revision for key, revision in expect.items()):
                return None
            if put and lease is not None and lease not in self._state.leases:
                return None
            return Commit(put=put or {}, delete=delete, lease=lease)

        return self._transact(decide)

    def delete_prefix(self, prefix: str) -> None:
        self._transact(lambda: Commit(delete=keys) if (keys := self._keys(prefix)) else None)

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

    def prepare(self) -> None:
        """Make ready for a new catalog. A bucket needs nothing."""

    def set_aside(self) -> None:
        """Move a log that cannot be replayed out of the way, so that a new one can begin."""
        listing = Listing(self._files)
        aside = f"{FOLDER}-damaged-{secrets.token_hex(4)}"
        names = [*map(name_of, listing.commits), *(name_of(n, CHECKPOINT) for n in listing.checkpoints)]
        for name in names:
            if (data := self._files.get(f"{FOLDER}/{name}", listing.names[name].size)) is not None:
                self._files.create(f"{aside}/{name}", bytes(data))
        # If this is interrupted, what is left must not look like a sound, but shorter, log.
        starts = [name for name in names if name == name_of(1) or name.endswith(CHECKPOINT)]
        for some in (starts, [name for name in names if name not in starts]):
            if some:
                self._files.delete([f"{FOLDER}/{name}" for name in some])

    def _uptime(self) -> Uptime | None:
        """An object store has a clock of its own, so ours is not needed to check it."""
        return None

    def _keys(self, prefix: str) -> list[str]:
        return sorted(key for key in self._state.entries if key.startswith(prefix))

    def _transact(self, decide: Callable[[], Commit | None], *, due_in: float | None = None) -> int | None:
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
        commit.uptime = self._uptime()
        for _ in range(_CATCH_UP_TRIES):
            try:
                created = self._files.create(path_of(revision), commit.encode())
                applied = self._catch_up({revision: commit} if created else {})
            except NotWrittenError:
                raise
            except UnavailableError as error:
                raise OutcomeUnknownError(str(error)) from error
            if revision in applied:
                return revision if applied[revision].nonce == commit.nonce else None
            if created or self._state.revision >= revision:
                raise OutcomeUnknownError(f"the catalog at {self._files.url} moved far on during a commit")
            # Two writes collided, and the store may have refused both.
        raise OutcomeUnknownError(f"{self._files.url}/{path_of(revision)} can be neither written nor listed")

    def _require_conditional_writes(self) -> None:
        if not self._has_probed and self._files.create(_PROBE, b"") and self._files.create(_PROBE, b""):
            raise UsageError(f"{self._files.url} cannot be a home, because it ignores conditional writes")
        self._has_probed = True

    def _catch_up(self, known: Mapping[int, Commit] | None = None) -> dict[int, Commit]:
        """Apply the new commits, and return them. Those that are `known` are not fetched."""
        applied: dict[int, Commit] = {}
        failures: list[UnavailableError] = []
        for _ in range(_CATCH_UP_TRIES):
            began = time.monotonic()
            # A listing can show a gap while others write, and what it shows can be compacted away.
            try:
                self._replay(known or {}, applied)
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

    def _replay(self, known: Mapping[int, Commit], applied: dict[int, Commit]) -> None:
        began = time.monotonic()
        listing = Listing(self._files, since=self._state.revision)
        self._queue.note(listing.names, began)
        newest = max(listing.checkpoints, default=ABSENT)
        if self._state.revision == ABSENT:
            self._start_from(listing)
        elif _is_void(self._state.revision, newest) or not self._check_anchor(listing):
            listing = Listing(self._files)
            self._start_from(listing)
        self._checkpoint = max(self._checkpoint, newest)
        state = self._state

        def fetch(revision: int) -> Commit:
            return known.get(revision) or self._fetch(Commit, name_of(revision), listing)

        last = state.revision
        while last + 1 in listing.commits:
            last += 1
        revisions = range(state.revision + 1, last + 1)
        for revision, commit in zip(revisions, self._each(fetch, revisions), strict=True):
            listed = listing.commits[revision]
            if state.is_parent_of(commit):
                self._apply(commit, listed)
                applied[revision] = commit
            elif state.is_foreign(commit):
                state.revision += 1
                applied[revision] = Commit()
            else:
                raise self._damaged(name_of(revision), "does not follow the commit before it")
            self._anchor = _Anchor(name_of(revision), listed.etag, commit.nonce)
        # With no start there is no log, but only strays or remains.
        beyond = (revision for revision in sorted(listing.commits) if revision > last > ABSENT)
        if not all(state.is_foreign(fetch(revision)) for revision in beyond):
            raise self._damaged(name_of(last + 1), "is gone")

    def _each(self, fetch: Callable[[int], Commit], revisions: range) -> list[Commit]:
        return in_parallel(fetch, revisions)

    def _apply(self, commit: Commit, listed: Listed) -> None:
        self._state.apply(commit, listed.written)
        if commit.grant is not None or commit.renew is not None:
            self._seen_renewed[commit.renew or self._state.revision] = time.monotonic()
        for lease in commit.revoke:
            del self._seen_renewed[lease]

    def _check_anchor(self, listing: Listing) -> bool:
        """Raise unless this is the log that we have read. Returns False if only a checkpoint can tell."""
        assert self._anchor
        name, etag, nonce = self._anchor
        if (listed := listing.names.get(name)) is None:
            raise self._replaced()
        if listed.etag != etag:  # It may only have been copied away and back.
            if nonce is None:
                return False
            if self._fetch(Commit, name, listing).nonce != nonce:
                raise self._replaced()
            self._anchor = _Anchor(name, listed.etag, nonce)
        return True

    def _start_from(self, listing: Listing) -> None:
        """Go back, or on, to the newest sound checkpoint, or else to before the first commit."""
        state, anchor = self._newest_start(listing)
        if self._state.revision != ABSENT:
            identity = self._state.entries.get(IDENTITY_KEY)
            if anchor:
                is_ours = not identity or state.entries.get(IDENTITY_KEY) == identity
            else:
                is_ours = self._first_log(listing, before=ABSENT) == self._state.log != ""
            if not is_ours or max([state.revision, *listing.commits]) < self._state.revision:
                raise self._replaced()
        self._use(state, anchor)

    def _use(self, state: State, anchor: _Anchor | None = None) -> None:
        self._state = state
        self._anchor = anchor
        self._seen_renewed = dict.fromkeys(state.leases, time.monotonic())

    def _newest_start(self, listing: Listing) -> tuple[State, _Anchor | None]:
        damage = None
        for revision in sorted(listing.checkpoints, reverse=True):
            name = name_of(revision, CHECKPOINT)
            try:
                state = self._fetch(State, name, listing)
            except CatalogDamagedError as error:
                damage = damage or error
                continue
            # A checkpoint lies beside its last commit, unless it is a stray from another log.
            if revision in listing.commits or self._first_log(listing, before=revision) in ("", state.log):
                return state, _Anchor(name, listing.names[name].etag, None)
        if damage and 1 not in listing.commits:
            raise damage
        return State(), None

    def _first_log(self, listing: Listing, *, before: int) -> str:
        """The log that the first commit begins, or else the oldest checkpoint `before` a revision, if any."""
        with suppress(CatalogDamagedError):
            if 1 in listing.commits:
                return self._fetch(Commit, name_of(1), listing).nonce
            if (oldest := min(listing.checkpoints, default=before)) < before:
                return self._fetch(State, name_of(oldest, CHECKPOINT), listing).log
        return ""

    def _fetch(self, kind: type[D], name: str, listing: Listing) -> D:
        """The very object that was listed, and not one that a paused writer has since put in its place."""
        listed = listing.names[name]
        data = self._files.get(f"{FOLDER}/{name}", listed.size, {"if_match": listed.etag})
        if data is None:
            raise FileNotFoundError
        try:
            return kind.decode(data)
        except ValueError as error:
            raise self._damaged(name, "is damaged") from error

    def _damaged(self, name: str, how: str) -> CatalogDamagedError:
        advice = "put it back, or start over with `graphquilt adopt`"
        return CatalogDamagedError(f"{self._files.url}/{FOLDER}/{name} {how}: {advice}")

    def _replaced(self) -> CatalogReplacedError:
        return CatalogReplacedError(
            f"the catalog at {self._files.url} was emptied, restored or replaced since this process opened it"
        )

    def _compact_if_due(self) -> None:
        if self._state.revision < self._checkpoint + COMMITS_PER_CHECKPOINT:
            return
        if threading.main_thread().is_alive():
            self._checkpoint = self._state.revision
            # Compacting can take seconds, in which a lease may need renewing.
            arguments = [self._state.frozen_copy(), self._anchor]
            compactor = threading.Thread(target=self._compact, args=arguments, name="checkpoint")
            compactor.start()
            self._compactor = compactor

    def _compact(self, state: State, anchor: _Anchor) -> None:
        """Keep one earlier checkpoint, with its commits. If this fails, the next does its work."""
        with suppress(UnavailableError, UsageError):
            if not self._files.create(path_of(state.revision, CHECKPOINT), state.encode()):
                return
            listing = Listing(self._files)
            if anchor.name not in listing.names or listing.names[anchor.name].etag != anchor.etag:
                self._files.delete([path_of(state.revision, CHECKPOINT)])
                return
            spare = max((n for n in listing.checkpoints if _is_void(n, state.revision)), default=ABSENT)
            unneeded = [path_of(n, CHECKPOINT) for n in listing.checkpoints if n < spare]
            unneeded += [path_of(n) for n in listing.commits if n <= spare]
            if unneeded:
                self._files.delete(unneeded)


def _is_void(revision: int, checkpoint: int) -> bool:
    return revision <= checkpoint - COMMITS_PER_CHECKPOINT
