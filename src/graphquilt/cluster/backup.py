"""A catalog's keys as one value: read from running members or from a folder, kept in a file, and loaded."""

import gzip
import re
import shutil
import tempfile
import zlib
from base64 import b64decode, b64encode
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from itertools import groupby
from pathlib import Path
from typing import TYPE_CHECKING, Final, Literal, NamedTuple, Self

from pydantic import ValidationError, model_validator

from graphquilt.cluster import reports
from graphquilt.cluster.etcd_database import read_database
from graphquilt.cluster.marks import HEAD_KEY, Head
from graphquilt.cluster.membership.etcd import Admin, etcd_alone
from graphquilt.cluster.membership.member_disk import KeptDatabase, MemberDisk
from graphquilt.errors import UnavailableError, UsageError
from graphquilt.home import Home, Node
from graphquilt.settings import Frozen
from graphquilt.storage.catalog.etcd import FORMING, as_text, is_forming, key_span
from graphquilt.storage.catalog.etcd_members import Json
from graphquilt.storage.catalog.holds import (
    BEGUN,
    HOLD_SECONDS,
    LAPSED,
    LASTING,
    LASTING_SECONDS,
    LIVE,
    space_key,
)
from graphquilt.storage.catalog.ownership import IDENTITY_KEY, Epoch
from graphquilt.storage.catalog.versions import FORMAT, FORMAT_KEY, MENDED, require_format
from graphquilt.storage.durable import replace_file
from graphquilt.storage.grouping import grouped

if TYPE_CHECKING:
    from graphquilt.storage.blobs import Blobs

_PAGE: Final = 1000
_PAGE_SECONDS: Final = 20
_CONNECT_SECONDS: Final = 3
_OF_HOLDS: Final = (LIVE.encode(), LASTING.encode(), LAPSED.encode())
_OF_THE_MEMBERS: Final = re.compile(rb"asking-witnesses|witnessed/|restarts/|passed-over/|era(?!sed)")
"""The keys that members keep for themselves, or did in version 0.4. They mean nothing in another epoch."""

_ELSEWHERE = "the catalog was restored on other machines or disks"
_UNPROVEN: Final = "the catalog was restored on disks that may be copies"
_ELSEWHERE_KEY: Final = "restored-elsewhere"


class Key(NamedTuple):
    """Its name and its value are in Base64, as etcd gives them."""

    revision: int
    name: str
    value: str
    lease: int

    @property
    def is_a_hold(self) -> bool:
        return b64decode(self.name).startswith(_OF_HOLDS)

    @property
    def lease_seconds(self) -> int:
        return LASTING_SECONDS if b64decode(self.name).startswith(LASTING.encode()) else HOLD_SECONDS

    @property
    def notes_a_beginning(self) -> bool:
        return b64decode(self.name).startswith(space_key("").encode()) and b64decode(self.value) == BEGUN


class Backup(Frozen):
    format: Literal["graphquilt-catalog-1"] = "graphquilt-catalog-1"
    revision: int = 0
    keys: tuple[Key, ...] = ()
    """In the order in which they were last written. Of those with a lease, only the holds are kept."""

    @classmethod
    def of_member(cls, member: Admin, revision: int = 0) -> Self:
        """As it was at this revision, or else as it is now."""
        request = {**key_span(""), "limit": _PAGE}
        pairs: list[Json] = []
        while True:
            page = member.call("kv/range", _PAGE_SECONDS, **request, revision=revision)
            revision = revision or int(page["header"]["revision"])
            pairs += page.get("kvs", ())
            if not page.get("more"):
                return cls._of_pairs(member.node, revision, pairs)
            request["key"] = b64encode(b64decode(pairs[-1]["key"]) + b"\0").decode()

    @classmethod
    def of_folder(cls, home: Home, node: Node, folder: Path, *, scratch: Path | None = None) -> Self:
        """From a member's folder, or one slot of it. If its data was overwritten, it is as before that."""
        slot = folder / (MemberDisk(folder, node.address).slot() or "")
        if not any(slot.glob("member/wal/*.wal")):
            raise UsageError(f"{folder} holds no catalog")
        before = None
        if not (kept := KeptDatabase(slot)).is_etcds():
            with suppress(UnavailableError):  # The marks tell if it was needed.
                before = cls._of_pairs(node, *read_database(kept.path))
        try:
            now = cls._of_log(home, node, slot / "member", scratch)
        except UnavailableError:
            if before is None:
                raise
            return before
        return now if before is None or now.head.includes(before.head) else before

    @classmethod
    def _of_log(cls, home: Home, node: Node, data: Path, scratch: Path | None) -> Self:
        """etcd runs on a copy, since it rewrites the log."""
        with tempfile.TemporaryDirectory(prefix="reading-", dir=scratch) as copy:
            Path(copy, "a").mkdir(mode=0o700)
            shutil.copytree(data, Path(copy, "a", "member"))
            with etcd_alone(home, node, Path(copy), slot="a", is_a_copy=True) as etcd:
                return cls.of_member(etcd)

    @classmethod
    def _of_pairs(cls, node: Node, revision: int, pairs: list[Json]) -> Self:
        keys = []
        for pair in pairs:
            name, lease = b64decode(pair["key"]), int(pair.get("lease", 0))
            if name == FORMING.encode() and not is_forming(b64decode(pair.get("value", ""))):
                continue  # A new epoch gets its bolt once it has formed.
            if name.startswith(_OF_HOLDS) or not (lease or _OF_THE_MEMBERS.match(name)):
                keys.append(Key(int(pair["mod_revision"]), pair["key"], pair.get("value", ""), lease))
        try:
            return cls(revision=revision, keys=tuple(sorted(keys)))
        except ValidationError as error:
            raise UnavailableError(f"{node.name}'s copy of the catalog is damaged") from error

    @classmethod
    def of_file(cls, file: Path) -> Self:
        try:
            backup = cls.model_validate_json(gzip.decompress(file.read_bytes()))
            if not backup.model_fields_set >= cls.model_fields.keys():
                raise ValueError("a field is missing")
            return backup
        except (gzip.BadGzipFile, EOFError, zlib.error, ValueError) as error:
            raise UsageError(f"{file} is damaged, or was not written by `cluster backup`") from error
        except OSError as error:
            raise UsageError(f"cannot read {file}: {error.strerror}") from error

    @model_validator(mode="after")
    def _is_legible(self) -> Self:
        _ = self.epoch, self.head
        return self

    @property
    def epoch(self) -> Epoch:
        return Epoch.parse(self.get(IDENTITY_KEY).decode())

    @property
    def head(self) -> Head:
        return Head.parse(self.get(HEAD_KEY))

    def get(self, name: str) -> bytes:
        wanted = as_text(name)
        return next((b64decode(key.value) for key in self.keys if key.name == wanted), b"")

    def unleased(self) -> tuple[Key, ...]:
        return tuple(key for key in self.keys if not key.lease)

    def in_our_format(self) -> Self:
        """An earlier release's backup must not let that release in again. Its records are mended later."""
        stated = self.get(FORMAT_KEY)
        require_format(int(stated or FORMAT), "that backup's cluster")
        ours = Key(0, as_text(FORMAT_KEY), as_text(str(FORMAT)), 0)
        return self.model_copy(update={"keys": (ours, *(key for key in self.keys if key.name != ours.name))})

    def with_holds_of(self, latest: "Backup") -> Self:
        """Since the backup was made, runs may have been opened, outputs begun, and nodes erased."""
        from graphquilt.runs.exporting.restores import OUTLASTING, settled  # A supervisor must stay light.

        writers = latest.values(*OUTLASTING)
        later = (key for key in latest.keys if key.is_a_hold or b64decode(key.name) in writers)
        keys = {key.name: key for key in (*self.keys, *later)}
        merged = self.model_copy(update={"keys": tuple(sorted(keys.values()))})
        is_the_same = self.unleased() == latest.unleased()
        return merged if is_the_same else merged._with(settled(self._plain(), latest._plain()))

    def with_erasures_on(self, blobs: "Blobs") -> Self:
        """The stores have the whole list of erased nodes, even if every member's disk is lost."""
        from graphquilt.inputs.erased import ERASED  # A supervisor must stay light.
        from graphquilt.runs.erasures import gathered_for

        _, put = gathered_for(blobs, self._plain(ERASED))
        return self._with(put)

    def with_readers_of(self, folders: Iterable["Backup"]) -> Self:
        """Holds are not chained, so after a fork any folder of the epoch may have one that we lack.

        Only those on runs are taken. A writer's may have been ended since, and what it wrote deleted.
        """
        from graphquilt.runs.records import RunOutline  # A supervisor must stay light.

        spaces = {RunOutline.of(b64decode(record)).space for record in self.values("runs/").values()}
        wanted = tuple(f"{prefix}{space}/".encode() for space in spaces for prefix in (LIVE, LASTING))
        theirs = (key for folder in folders if folder.epoch == self.epoch for key in folder.keys if key.lease)
        keys = {key.name: key for key in theirs if b64decode(key.name).startswith(wanted)}
        keys |= {key.name: key for key in self.keys}
        return self.model_copy(update={"keys": tuple(sorted(keys.values()))})

    @property
    def was_restored_elsewhere(self) -> bool:
        """It may then be a rehearsal's for good, though its disks no longer show that."""
        told = self.values(_ELSEWHERE_KEY, "exports/").values()
        return any(_ELSEWHERE.encode() in b64decode(value) for value in told)

    def with_exports_left_to_clients(self) -> Self:
        """A client that is waiting writes its export. Otherwise that takes a repeat of its command."""
        from graphquilt.runs.exporting.restores import in_a_copy  # A supervisor must stay light.

        told = {} if self.get(_ELSEWHERE_KEY) else {_ELSEWHERE_KEY: _ELSEWHERE.encode()}
        return self._with(told | in_a_copy(self._plain(), _ELSEWHERE))

    def with_owner_of(self, replaced: "Backup | None") -> Self:
        """Only a catalog that is `replaced` on its own disks hands on the owner of its outputs."""
        told = replaced.get(_ELSEWHERE_KEY) if replaced else _UNPROVEN.encode()
        if self.was_restored_elsewhere and _ELSEWHERE.encode() not in told:
            told = _ELSEWHERE.encode()
        return self if told == self.get(_ELSEWHERE_KEY) else self._with({_ELSEWHERE_KEY: told})

    def with_writers_in_doubt(self) -> Self:
        from graphquilt.runs.exporting.restores import in_doubt  # A supervisor must stay light.

        return self._with(in_doubt(self._plain()))

    def _plain(self, *prefixes: str) -> dict[str, bytes]:
        found = self.values(*prefixes or ("exports/", "outputs/", "runs/", "line/")).items()
        return {name.decode(): b64decode(value) for name, value in found}

    def _with(self, put: dict[str, bytes]) -> Self:
        changed = {as_text(name): as_text(value.decode()) for name, value in put.items()}
        keys = [key._replace(value=changed.pop(key.name, key.value)) for key in self.keys]
        added = (Key(0, name, value, 0) for name, value in changed.items())
        return self.model_copy(update={"keys": (*added, *keys)})

    def values(self, *prefixes: str) -> dict[bytes, str]:
        wanted = tuple(prefix.encode() for prefix in prefixes)
        return {name: key.value for key in self.keys if (name := b64decode(key.name)).startswith(wanted)}


class Founding(Frozen):
    """What a new epoch begins with. It takes no commit until these `members` vote."""

    epoch: Epoch
    members: list[str]
    backup: Backup

    def load(self, home: Home, node: Node, folder: Path, slot: str) -> None:
        """Keys keep the order of their revisions, and readers their leases.

        What had only begun may have been confirmed since, so its note must not let it be deleted.
        """
        own = {
            as_text(IDENTITY_KEY): as_text(str(self.epoch)),
            as_text(FORMING): as_text(" ".join(self.members)),
        }
        if not self.backup.keys:
            own |= {as_text(FORMAT_KEY): as_text(str(FORMAT)), as_text(MENDED): as_text("1")}
        keys = [Key(0, name, value, 0) for name, value in own.items()]
        keys += (key for key in self.backup.unleased() if key.name not in own and not key.notes_a_beginning)
        with etcd_alone(home, node, folder, slot=slot, is_a_copy=False) as etcd:
            for _, together in groupby(keys, key=lambda key: key.revision):
                puts = [{"key": key.name, "value": key.value} for key in together]
                etcd.call("kv/txn", success=[{"request_put": put} for put in puts])
            # Last, or they might run out.
            for lease, held in grouped((key.lease, key) for key in self.backup.keys if key.lease).items():
                etcd.call("lease/grant", ID=lease, TTL=max(key.lease_seconds for key in held))
                for key in held:
                    etcd.call("kv/put", key=key.name, value=key.value, lease=lease)
            etcd.probe()  # A log says that an entry was committed only with the next one.


def our_members(home: Home) -> list[Node]:
    home.credentials.require_node()
    if not (members := home.require_cluster().having("catalog")):
        raise UsageError("this cluster's catalog is in an etcd that graphquilt does not run")
    return members


def back_up(home: Home, file: Path) -> Backup:
    """Write what most members give alike. This asks only their etcd, so they may be of any version."""
    members = our_members(home)
    if file.is_symlink() or (file.exists() and not file.is_file()):
        raise UsageError(f"cannot write {file}: it is a link, a folder or a device. Name a plain file")
    found: Counter[Backup] = Counter()
    revision = 0
    with reports.client(home, _CONNECT_SECONDS) as http:
        for member in (Admin(http, node) for node in members):
            with suppress(UnavailableError):
                member.confirm()
                backup = Backup.of_member(member, revision)
                revision = backup.revision
                found[backup] += 1
                if found[backup] > len(members) // 2:
                    break
        else:
            raise UnavailableError("too few members gave the same catalog: see `graphquilt cluster status`")
    try:
        replace_file(
            file, gzip.compress(backup.model_dump_json().encode(), compresslevel=1), keeps_owner=False
        )
    except OSError as error:
        raise UsageError(f"cannot write {file}: {error.strerror}") from error
    return backup
