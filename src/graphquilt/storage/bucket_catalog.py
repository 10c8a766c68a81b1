"""The catalog in an object store: a log of commits, which every client replays.

Commit number n is the object `catalog/n`. A conditional write lets only one client create it, and that client
has checked its expectations against all the commits before it. A *checkpoint*, `catalog/n.checkpoint`, holds
the whole catalog as of commit n. It lets a new client skip the commits up to n, and lets us delete them.

Once a commit has been deleted, a writer that was paused could create it a second time. So a checkpoint also
voids every commit that may have been deleted for its sake, and a client believes a commit, even its own, only
after a listing has shown no checkpoint that voids it. journal/a-bucket-as-the-home.md has the argument.
"""

import secrets
import threading
import time
import zlib
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import Final, NamedTuple, Self

from pydantic import BaseModel, ConfigDict, Field

from graphquilt.errors import AccessDeniedError, OutcomeUnknownError, UnavailableError, UsageError
from graphquilt.storage.bucket import Bucket, Listed, in_parallel
from graphquilt.storage.catalog import ABSENT, Entry

FOLDER: Final = "catalog"
COMMITS_PER_CHECKPOINT: Final = 128
"""Also how many commits are kept behind a checkpoint, so a client that keeps up never loads one."""
_CHECKPOINT: Final = ".checkpoint"
_PROBE: Final = "conditional-write-probe"
_CATCH_UP_TRIES: Final = 5
_RECENT_SECONDS: Final = 0.5
_CLOCK_SLACK_SECONDS: Final = 10
"""An object store's timestamps are coarse, come from many servers, and may give the start of a slow write."""


class _Document(BaseModel):
    model_config = ConfigDict(ser_json_bytes="base64", val_json_bytes="base64")

    def encode(self) -> bytes:
        return zlib.compress(self.model_dump_json(exclude_defaults=True).encode(), level=1)

    @classmethod
    def decode(cls, data: bytes | memoryview) -> Self:
        return cls.model_validate_json(zlib.decompress(data))


class _Commit(_Document):
    nonce: str = Field(default_factory=lambda: secrets.token_hex(8))
    """Lets a writer that got no answer recognise its own commit."""
    put: Mapping[str, bytes] = {}
    delete: Sequence[str] = ()
    lease: int | None = None
    """The lease that the keys are put under."""
    grant: int | None = None
    """The seconds of a new lease, whose ID is this commit's revision."""
    renew: int | None = None
    revoke: Sequence[int] = ()


class _Lease(NamedTuple):
    seconds: int
    renewed: float
    """By the object store's clock."""


class _State(_Document):
    revision: int = ABSENT
    written: float = 0
    """When the last commit was written, by the object store's clock."""
    entries: dict[str, Entry] = {}
    leases: dict[int, _Lease] = {}
    lease_of: dict[str, int] = {}

    def apply(self, commit: _Commit, written: float) -> None:
        self.revision += 1
        self.written = written
        expired = [key for key, lease in self.lease_of.items() if lease in commit.revoke]
        for key in [*expired, *commit.delete, *commit.put]:
            self.entries.pop(key, None)
            self.lease_of.pop(key, None)
        for key, value in commit.put.items():
            self.entries[key] = Entry(value, self.revision)
            if commit.lease is not None:
                self.lease_of[key] = commit.lease
        for lease in commit.revoke:
            del self.leases[lease]
        if commit.grant is not None:
            self.leases[self.revision] = _Lease(commit.grant, written)
        if commit.renew is not None:
            self.leases[commit.renew] = self.leases[commit.renew]._replace(renewed=written)

    def revision_of(self, key: str) -> int:
        return self.entries[key].revision if key in self.entries else ABSENT


class BucketCatalog:
    """Implements `Catalog`. Reading needs no right to write.

    A lease ends by a commit, which any client makes on finding it overdue. So all agree on when it ended.
    """

    def __init__(self, bucket: Bucket) -> None:
        self._bucket = bucket
        self._lock = threading.Lock()
        self._state = _State()
        self._checkpoint = 0
        """The revision of the newest checkpoint that we know of."""
        self._listed_at = 0.0
        """When we began the last listing that we have caught up with, by our monotonic clock."""
        self._seen_renewed: dict[int, float] = {}
        """When we learnt of each lease's last renewal, by the same clock."""
        self._has_probed = False

    def exists(self) -> bool:
        with self._lock:
            self._catch_up()
            return self._state.revision != ABSENT

    def get(self, key: str) -> Entry | None:
        asked = time.monotonic()
        with self._lock:
            self._refresh(asked)
            return self._state.entries.get(key)

    def scan(self, prefix: str) -> dict[str, Entry]:
        asked = time.monotonic()
        with self._lock:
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
        def decide() -> _Commit | None:
            if any(self._state.revision_of(key) != revision for key, revision in expect.items()):
                return None
            if put and lease is not None and lease not in self._state.leases:
                return None
            return _Commit(put=put or {}, delete=delete, lease=lease)

        return self._transact(decide)

    def delete_prefix(self, prefix: str) -> None:
        self._transact(lambda: _Commit(delete=keys) if (keys := self._keys(prefix)) else None)

    def grant(self, seconds: int) -> int:
        lease = self._transact(lambda: _Commit(grant=seconds))
        assert lease is not None
        return lease

    def renew(self, lease: int) -> bool:
        return bool(self._transact(lambda: _Commit(renew=lease) if lease in self._state.leases else None))

    def revoke(self, lease: int) -> None:
        self._transact(lambda: _Commit(revoke=[lease]) if lease in self._state.leases else None)

    def close(self) -> None:
        """Connections belong to the process, which shares them."""

    def _keys(self, prefix: str) -> list[str]:
        return sorted(key for key in self._state.entries if key.startswith(prefix))

    def _transact(self, decide: Callable[[], _Commit | None]) -> int | None:
        """Append what `decide` makes of the present state, and ask it again if another writer was first."""
        asked = time.monotonic()
        with self._lock:
            # If the state is stale, appending fails. So only a refusal needs a listing as new as the call.
            self._refresh(asked - _RECENT_SECONDS)
            revision = None
            while revision is None:
                if commit := decide():
                    revision = self._append(commit)
                elif self._listed_at > asked:
                    return None
                else:
                    self._refresh(asked)
            if revision < self._checkpoint + COMMITS_PER_CHECKPOINT or not threading.main_thread().is_alive():
                return revision
            self._checkpoint = self._state.revision
            copies = {name: value.copy() for name, value in self._state if isinstance(value, dict)}
            state = self._state.model_copy(update=copies)
        # Compacting can take seconds, in which a lease may need renewing.
        threading.Thread(target=self._compact, args=[state], name="checkpoint").start()
        return revision

    def _refresh(self, asked: float) -> None:
        """Catch up, unless another thread has done so since we were `asked`, and end the overdue leases."""
        if self._listed_at <= asked:
            self._catch_up()
        with suppress(AccessDeniedError):
            while overdue := [lease for lease in self._state.leases if self._is_overdue(lease)]:
                self._append(_Commit(revoke=overdue))

    def _is_overdue(self, lease: int) -> bool:
        """Whether we have watched it run out, or the log shows that it ran out before we began to watch."""
        seconds, renewed = self._state.leases[lease]
        if self._listed_at - self._seen_renewed[lease] > seconds:
            return True
        return self._state.written - renewed > seconds + _CLOCK_SLACK_SECONDS

    def _append(self, commit: _Commit) -> int | None:
        """Try to make this the next commit, and return its revision unless another writer was first."""
        self._require_conditional_writes()
        revision = self._state.revision + 1
        try:
            created = self._bucket.create(_path(revision), commit.encode())
            applied = self._catch_up({revision: commit} if created else {})
        except UnavailableError as error:
            raise OutcomeUnknownError(str(error)) from error
        if revision in applied:
            return revision if applied[revision].nonce == commit.nonce else None
        if self._state.revision < revision and not created:
            return self._append(commit)  # Two writes collided, and the store may have refused both.
        raise OutcomeUnknownError(f"the catalog at {self._bucket.url} moved far on while a commit was made")

    def _require_conditional_writes(self) -> None:
        if not self._has_probed and self._bucket.create(_PROBE, b"") and self._bucket.create(_PROBE, b""):
            raise UsageError(f"{self._bucket.url} cannot be a home, because it ignores conditional writes")
        self._has_probed = True

    def _catch_up(self, known: Mapping[int, _Commit] | None = None) -> dict[int, _Commit]:
        """Apply the new commits, and return them. Those that are `known` are not fetched."""
        applied: dict[int, _Commit] = {}
        for _ in range(_CATCH_UP_TRIES):
            began = time.monotonic()
            # A listing can show a gap while others write, and what it shows can be compacted away.
            with suppress(FileNotFoundError):
                self._replay(known or {}, applied)
                self._listed_at = began
                return applied
        raise UnavailableError(
            f"waiting for {self._bucket.url}/{_path(self._state.revision + 1)}: it is gone"
        )

    def _replay(self, known: Mapping[int, _Commit], applied: dict[int, _Commit]) -> None:
        listing = self._bucket.list(FOLDER, after=_name(self._state.revision))
        commits = {int(name): listed for name, listed in listing.items() if name.isdigit()}
        if checkpoints := [name for name in listing if name.endswith(_CHECKPOINT)]:
            newest = max(checkpoints)
            self._checkpoint = max(self._checkpoint, _revision(newest))
            if self._state.revision == ABSENT or _is_void(self._state.revision + 1, _revision(newest)):
                self._state = _State.decode(self._fetch(newest, listing[newest]))
                self._seen_renewed = dict.fromkeys(self._state.leases, time.monotonic())

        def fetch(revision: int) -> _Commit:
            if revision not in commits:
                raise FileNotFoundError
            return known.get(revision) or _Commit.decode(self._fetch(_name(revision), commits[revision]))

        revisions = range(self._state.revision + 1, max(commits, default=ABSENT) + 1)
        for revision, commit in zip(revisions, in_parallel(fetch, revisions), strict=True):
            self._state.apply(commit, commits[revision].written)
            applied[revision] = commit
            if commit.grant is not None or commit.renew is not None:
                self._seen_renewed[commit.renew or revision] = time.monotonic()

    def _fetch(self, name: str, listed: Listed) -> memoryview:
        """The very object that was listed, and not one that a paused writer has since put in its place."""
        data = self._bucket.get(f"{FOLDER}/{name}", listed.size, {"if_match": listed.etag})
        if data is None:
            raise FileNotFoundError
        return data

    def _compact(self, state: _State) -> None:
        """If this fails, the next checkpoint does its work."""
        with suppress(UnavailableError, AccessDeniedError):
            self._bucket.put(_path(state.revision) + _CHECKPOINT, state.encode())
            void = [name for name in self._bucket.list(FOLDER) if _is_void(_revision(name), state.revision)]
            self._bucket.delete([f"{FOLDER}/{name}" for name in void])


def _is_void(revision: int, checkpoint: int) -> bool:
    return revision <= checkpoint - COMMITS_PER_CHECKPOINT


def _name(revision: int) -> str:
    return f"{revision:012}"


def _path(revision: int) -> str:
    return f"{FOLDER}/{_name(revision)}"


def _revision(name: str) -> int:
    return int(name.removesuffix(_CHECKPOINT))
