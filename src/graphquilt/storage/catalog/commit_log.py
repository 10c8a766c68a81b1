"""The objects of a catalog that is a log: what they are called, what they hold, and how they are replayed.

Commit number n is the object `catalog/n`. A conditional write lets only one client create it, and that client
has checked its expectations against all the commits before it. A *checkpoint*, `catalog/n.checkpoint`, holds
the whole catalog as of commit n. It lets a new client skip the commits up to n, and lets us delete them.

Once a commit has been deleted, a writer that was paused could create it a second time. So a checkpoint also
voids every commit that may have been deleted for its sake, and a client believes a commit, even its own, only
after a listing has shown no checkpoint that voids it. journal/a-bucket-as-the-home.md has the argument.

Each commit and checkpoint is kept twice, as the *original* and as a *copy*. A writer creates the original,
lists the log, creates the copy, and only then confirms. Whoever finds just one of the two makes the other.
Writers race for the copy too, in case the original was lost, and its name tells which commit it follows.

Someone may also empty the home, or restore it, under a client. So every listing must still show the last
objects that the client believed, its *anchor*. A write that was already on its way becomes a *stray* in the
next log, where it does not follow its parent and changes nothing. And no request deletes both of a pair.
"""

import re
import secrets
import zlib
from collections.abc import Callable, Mapping, Sequence
from typing import TYPE_CHECKING, Final, NamedTuple, NoReturn, Protocol, Self, TypeAlias

from pydantic import BaseModel, ConfigDict, Field

from graphquilt.errors import AccessDeniedError, UnavailableError
from graphquilt.storage.bucket import Listed
from graphquilt.storage.catalog import ABSENT, Entry
from graphquilt.storage.catalog.ownership import IDENTITY_KEY

if TYPE_CHECKING:
    from obstore import GetOptions

FOLDER: Final = "catalog"
CHECKPOINT: Final = ".checkpoint"
FENCE: Final = "999999999999"
"""It ends a log for good, when the home is restored. See `generations`."""
_NAME: Final = re.compile(r"([0-9]{12})(_[0-9]{10})?(\.checkpoint)?")

Delete: TypeAlias = Callable[[Sequence[str]], None]


class NotWrittenError(UnavailableError):
    """The write failed, and certainly left no object."""


class Files(Protocol):
    """Where a log lies. `Bucket` says what each method does."""

    url: str

    def get(self, name: str, size: int = 0, options: "GetOptions | None" = None) -> memoryview | None: ...

    def create(self, name: str, data: bytes, *, through: str = "") -> bool: ...

    def list(self, folder: str, *, after: str = "") -> dict[str, Listed]: ...

    def delete(self, names: Sequence[str]) -> None: ...

    def make_folder(self, name: str) -> None: ...


class ReadOnly:
    """Implements `Files`, for a client that must not even mend what it reads."""

    def __init__(self, files: Files) -> None:
        self.url = files.url
        self._files = files

    def get(self, name: str, size: int = 0, options: "GetOptions | None" = None) -> memoryview | None:
        return self._files.get(name, size, options)

    def list(self, folder: str, *, after: str = "") -> dict[str, Listed]:
        return self._files.list(folder, after=after)

    def _refuse(self, *arguments: object, **options: object) -> NoReturn:
        raise AccessDeniedError(f"{self.url} is only being read")

    create = delete = make_folder = _refuse


class WithoutFence(ReadOnly):
    def list(self, folder: str, *, after: str = "") -> dict[str, Listed]:
        return {name: each for name, each in super().list(folder, after=after).items() if name != FENCE}


class Document(BaseModel):
    model_config = ConfigDict(ser_json_bytes="base64", val_json_bytes="base64")

    def encode(self) -> bytes:
        return zlib.compress(self.model_dump_json(exclude_defaults=True).encode(), level=1)

    @classmethod
    def decode(cls, data: bytes | memoryview) -> Self:
        """Raises `ValueError` if the data is damaged."""
        try:
            return cls.model_validate_json(zlib.decompress(data))
        except zlib.error as error:
            raise ValueError(error) from error


class Uptime(NamedTuple):
    """A reading of a machine's monotonic clock, which means something only until that machine stops."""

    host: str
    boot: str
    seconds: float


class Commit(Document):
    nonce: str = Field(default_factory=lambda: secrets.token_hex(8))
    """Lets a writer that got no answer recognise its own commit."""
    parent: str = ""
    """The nonce of the commit before. Version 0.3 wrote neither this nor `log`."""
    log: str = ""
    needs_copy: bool = False
    """Whether its writer would confirm it only once it had a copy."""
    put: Mapping[str, bytes] = {}
    delete: Sequence[str] = ()
    lease: int | None = None
    """The lease that the keys are put under."""
    grant: int | None = None
    """The seconds of a new lease, whose ID is this commit's revision."""
    renew: int | None = None
    revoke: Sequence[int] = ()
    uptime: Uptime | None = None
    """When it was decided, if the store's clock may be nothing but each writer's wall clock."""
    gives_back: bool = False
    """Whether version 0.4 ended the log here, to give the catalog back to a folder's old file."""
    notes_its_end: bool = False
    """Whether the log has the file of `log_end` from here on, and its writer must note this commit there."""
    time: float | None = None
    """When a lasting commit was made, by its writer's clock. Copying changes only its file's time."""


class Term(NamedTuple):
    """The time of a lease."""

    seconds: int
    renewed: float
    """By the store's clock."""


class State(Document):
    revision: int = ABSENT
    written: float = 0
    """When the last commit was written, by the store's clock."""
    nonce: str = ""
    """That of the last commit that was not a stray."""
    log: str = ""
    """The nonce of the first commit."""
    lies_beside_commit: bool = False
    """Whether, as a checkpoint, it is a stray unless the commit with its revision has its nonce."""
    entries: dict[str, Entry] = {}
    leases: dict[int, Term] = {}
    lease_of: dict[str, int] = {}
    uptimes: dict[int, tuple[Uptime, ...]] = {}
    """For each lease, that of its last renewal, and of each other machine's first commit since."""
    is_given_back: bool = False
    notes_its_end: bool = False
    last_to_note: int = ABSENT
    """The file of `log_end` should name this revision, or a later one."""
    changed: float | None = None
    """The `time` of the last commit that has one. None has before version 0.6."""

    def is_parent_of(self, commit: Commit) -> bool:
        return not (commit.parent and self.nonce) or commit.parent == self.nonce

    def is_foreign(self, commit: Commit) -> bool:
        return bool(self.log and commit.parent) and commit.log != self.log

    def may_share_a_log_with(self, other: Self) -> bool:
        logs = {self.log, other.log} - {""}
        identities = {state.entries.get(IDENTITY_KEY) for state in (self, other)} - {None}
        return len(logs) < 2 and len(identities) < 2

    def follow(self, revision: int, commit: Commit) -> None:
        self.revision = revision
        self.nonce = commit.nonce
        self.log = commit.nonce if revision == 1 else self.log or commit.log

    def apply(self, commit: Commit, written: float) -> None:
        self.follow(self.revision + 1, commit)
        self.written = written
        self.changed = commit.time or self.changed
        self.is_given_back = commit.gives_back
        if commit.notes_its_end:
            self.notes_its_end, self.last_to_note = True, self.revision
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
            self.uptimes.pop(lease, None)
        if commit.grant is not None:
            self.leases[self.revision] = Term(commit.grant, written)
        if commit.renew is not None:
            self.leases[commit.renew] = self.leases[commit.renew]._replace(renewed=written)
        if commit.uptime:
            self.uptimes.pop(commit.renew or ABSENT, None)
            for lease in self.leases:
                earlier = self.uptimes.get(lease, ())
                if all(uptime.boot != commit.uptime.boot for uptime in earlier):
                    self.uptimes[lease] = (*earlier, commit.uptime)

    def revision_of(self, key: str) -> int:
        return self.entries[key].revision if key in self.entries else ABSENT

    def as_checkpoint(self) -> Self:
        copies = {name: value.copy() for name, value in self if isinstance(value, dict)}
        return self.model_copy(update={**copies, "lies_beside_commit": True})


class Names(NamedTuple):
    """A copy of revision n is called `n-1`, `_` and a checksum of a nonce, so no other log uses that name."""

    original: str
    copy: str

    @classmethod
    def of_commit(cls, revision: int, parent: str, suffix: str = "") -> Self:
        return cls(
            name_of(revision, suffix), name_of(revision - 1, f"_{zlib.crc32(parent.encode()):010}{suffix}")
        )

    @classmethod
    def of_checkpoint(cls, state: State) -> Self:
        return cls.of_commit(state.revision, state.nonce, CHECKPOINT)


class Listing:
    """The objects of the log, from some revision on. Whatever else lies in its folder is not ours."""

    def __init__(self, files: Files, *, since: int = ABSENT) -> None:
        self.names = files.list(FOLDER, after=name_of(since - 1) if since > 1 else "")
        self.commits: dict[int, list[str]] = {}
        """The names for each revision, with the original last."""
        self.checkpoints: dict[int, list[str]] = {}
        for name in sorted(self.names):
            if not is_reserved(name) and (match := _NAME.fullmatch(name)):
                kind = self.checkpoints if match[3] else self.commits
                kind.setdefault(int(match[1]) + is_copy(name), []).append(name)

    def before(self, revision: float) -> list[str]:
        groups = [*self.commits.items(), *self.checkpoints.items()]
        return [name for each, names in groups if each < revision for name in names]


def is_reserved(name: str) -> bool:
    """Those of the `barrier` and of the `tickets` lie around the fence, and are no part of the log."""
    return name != FENCE and name.startswith((FENCE[:-1], name_of(int(FENCE) + 1)))


def is_copy(name: str) -> bool:
    return "_" in name


def name_of(revision: int, suffix: str = "") -> str:
    return f"{revision:012}{suffix}"


def path_of(revision: int, suffix: str = "") -> str:
    return f"{FOLDER}/{name_of(revision, suffix)}"
