"""The catalog and the blobs that lie in a home itself, be it a folder or a bucket."""

import os
import secrets
import stat
from collections.abc import Callable
from contextlib import suppress
from itertools import filterfalse
from pathlib import Path
from typing import TYPE_CHECKING

from graphquilt.errors import AccessDeniedError, GraphquiltError, UsageError
from graphquilt.storage.catalog import (
    CatalogDamagedError,
    CatalogReplacedError,
    barrier,
    commit_log,
    generations,
    log_end,
    ownership,
)
from graphquilt.storage.catalog.bucket_catalog import BucketCatalog
from graphquilt.storage.catalog.commit_log import NotWrittenError
from graphquilt.storage.catalog.folder_catalog import FolderCatalog
from graphquilt.storage.catalog.folder_files import FolderFiles
from graphquilt.storage.catalog.generations import prefix_of
from graphquilt.storage.catalog.versions import MENDED
from graphquilt.storage.durable import make_folder
from graphquilt.upgrade import UpgradeNeededError, logs
from graphquilt.upgrade.old_catalog import OldCatalog

if TYPE_CHECKING:
    from graphquilt.storage.blobs import Blobs
    from graphquilt.storage.bucket import Bucket


class OwnStorage:
    def __init__(self, location: str, bucket: "Bucket | None", generation: str, *, is_reader: bool) -> None:
        self.root = f"{location}/{prefix_of(generation)}".rstrip("/")
        """The folder or the prefix that has this generation's catalog and blobs."""
        self._location = location
        self._bucket = bucket
        self._generation = generation
        self.is_reader = is_reader
        self._log: BucketCatalog | None = None
        """The client of the catalog, which is shared because each replays the log. It outlasts `close`."""
        self._is_guarded = False
        """Whether we have given spares to a bucket that was put back."""

    def files(self) -> "Bucket":
        """This generation as plain files, whether it is in a bucket or a folder."""
        from graphquilt.storage.bucket import Bucket

        return self._bucket if self._bucket and not self._generation else Bucket(self.root)

    def catalog(self, *, start_over: bool) -> BucketCatalog:
        try:
            if log := self._existing_log():
                return logs.opened(log, is_reader=self.is_reader)
        except CatalogDamagedError:
            if not start_over:
                raise
        if start_over:
            self.new_log().set_aside()
            if not self._bucket:
                OldCatalog(Path(self.root)).set_aside(f"damaged-{secrets.token_hex(4)}")
        elif restored := [name for name in self._restored_logs() if name > self._generation]:
            raise UsageError(
                f"{self._location} has a restored catalog that nothing points to: put pointers/ back, "
                f"or give `graphquilt restore {self._location}/{prefix_of(max(restored))} --is-whole`"
            )
        elif self._generation:
            raise UsageError(
                f"{self.root} has no catalog, though it is in use: put it back, or restore again"
            )
        elif self.blobs().spaces():
            if log := self._existing_log():  # Another process may have begun both since we looked.
                return log
            raise UsageError(
                f"{self._location} has blobs, but catalog/ is missing: "
                "put it back, or start over with `graphquilt adopt`"
            )
        elif self._log:
            self._log.exists()  # This raises if we knew a catalog here: its mount may only have gone away.
        log = self._log = self.new_log()
        self.make_top()
        log.prepare()
        ownership.catalog_identity(log, MENDED)  # Its first commit creates it.
        return log

    def exists(self) -> bool:
        try:
            return bool(
                self._generation or self._existing_log() or self.blobs().spaces() or self._restored_logs()
            )
        except (CatalogDamagedError, UpgradeNeededError, log_end.CutShortError, log_end.PutBackError):
            return True

    def peek(self) -> commit_log.State:
        """What the catalog holds, even if it has yet to be upgraded. This writes nothing."""
        return logs.peek(self._log_files())

    def peek_when_fenced(self) -> commit_log.State:
        """What the catalog held when a restore ended this generation."""
        return BucketCatalog(commit_log.WithoutFence(self._log_files())).latest()

    def upgrade(self) -> bool:
        """Returns whether there was anything to do."""
        self.require_whole()
        files = self._log_files()
        was_old = logs.needs_the_command(files)
        if isinstance(files, FolderFiles):
            logs.move_old_file(Path(self.root))
        if was_old:
            self.new_log().shut_out_older_releases()
        self.catalog(start_over=False)
        assert self._log
        return logs.upgrade(self._log) or was_old

    def make_top(self) -> None:
        """A new folder is ours alone, unless it lies in a setgid one. One that exists keeps its mode."""
        if not self._bucket:
            top = Path(self._location)
            with suppress(OSError):  # Preparing the catalog says why it cannot be made.
                make_folder(top.parent)
                top.mkdir(mode=0o770 if top.parent.stat().st_mode & stat.S_ISGID else 0o700)

    def top(self) -> commit_log.Files:
        """The home's own files, which are above any later generation."""
        return self._bucket or FolderFiles(Path(self._location))

    def close_the_top(self) -> None:
        """Earlier releases know only the first generation. They must not begin again where that has ended."""
        top = self.top()
        if self._generation and not barrier.stands(top.list(commit_log.FOLDER)):
            if not self._bucket:
                OldCatalog(Path(self._location)).retire()
            top.make_folder(commit_log.FOLDER)
            barrier.put_up(top)

    def mark_as_in_use(self) -> None:
        """So that no older release's `restore` switches away from us, and no plain copy passes without us.

        Each writer sees to this, since a restore may have been killed, or been an older release's.
        """
        top = self.top()
        with suppress(AccessDeniedError, NotWrittenError):  # A full disk must still be emptied.
            generations.keep_older_restores_out(top, self._generation)
        for ended in generations.lineage(top)[:-1] if self._generation else ():
            is_noted = log_end.End.parse(top.get(prefix_of(ended) + log_end.FILE)) == log_end.RESTORED
            if not is_noted and top.list(prefix_of(ended) + commit_log.FOLDER):
                earlier = OwnStorage(self._location, self._bucket, ended, is_reader=False)
                log_end.LogEnd(earlier._log_files()).note(log_end.RESTORED)

    def mend_the_logs_end(self) -> None:
        if self._log:
            self._log.mend_its_end()
            self.record_the_notes_time()

    def record_the_notes_time(self) -> None:
        if self._bucket:
            with suppress(AccessDeniedError):  # A reader's keys may not write.
                log_end.record_time(self.files(), is_guarded=self._is_guarded)

    def require_whole(self) -> None:
        log_end.require_whole(self._log_files(), self.new_log().peek)

    def require_readable(self) -> None:
        """For a command that reads every blob, and must not take one that is closed to us for a lost one."""
        from graphquilt.storage.formats import is_for_readers, is_scratch

        spaces = [] if self._bucket else filterfalse(is_for_readers, self.blobs().spaces())
        precious = filterfalse(is_scratch, spaces)
        for path in (path for space in precious for path in Path(self.root, "blobs", space).glob("*")):
            if not os.access(path, os.R_OK, effective_ids=True) and path.exists():
                raise AccessDeniedError(
                    f"{path} holds input, which only those who may write to the home can read: "
                    "give this command as one of them"
                )

    def guard_if_put_back(self) -> None:
        """`mend_the_logs_end` then lets others in. Check the blobs first: a missing one got no spare."""
        if self._bucket and log_end.is_exposed(self.files()):
            from graphquilt.storage.blobs import bucket_blobs, late_deletions

            late_deletions.guard_all(self.files(), bucket_blobs.FOLDER)
            self._is_guarded = True

    def accept_cut(self) -> None:
        """From now on, the catalog counts as whole as it is."""
        try:
            self.require_whole()
        except GraphquiltError:  # The note may also be unreadable.
            state = self.new_log().peek()
            end = log_end.End(state.revision, state.log)
            if self._bucket:
                log_end.expose(self.files(), end)
            log_end.LogEnd(self._log_files()).write(end)

    def _log_files(self) -> "Bucket | FolderFiles":
        return self.files() if self._bucket else FolderFiles(Path(self.root))

    def _restored_logs(self) -> list[str]:
        """The later generations that have a catalog, whether or not the home was switched to them."""
        if self._bucket:
            names = self._bucket.folders(generations.FOLDER)
        else:
            names = {path.name for path in Path(self._location, generations.FOLDER).glob("*")}
        logs = {name: self.top().list(f"{prefix_of(name)}{commit_log.FOLDER}") for name in names}
        return [name for name, log in logs.items() if log]

    def _existing_log(self) -> BucketCatalog | None:
        """A client that found no log is not kept, since a cut copy may yet arrive."""
        with suppress(CatalogReplacedError):
            if self._log:
                return self._log if self._log.exists() else None
        if not (log := self._open_log()).exists():
            return None
        self._log = log
        return log

    def _open_log(self) -> BucketCatalog:
        log = self.new_log()
        log_end.require_whole(self._log_files(), log.peek)
        if logs.needs_the_command(self._log_files()):
            raise UpgradeNeededError(self._location)
        if self._bucket and not self._is_guarded:
            log_end.require_unexposed(self.files())
        return log

    def new_log(self) -> BucketCatalog:
        if self._bucket:
            files = self.files()
            return BucketCatalog(
                files, is_reader=self.is_reader, end=log_end.LogEnd(files), before_writing=self.mark_as_in_use
            )
        return FolderCatalog(Path(self.root), is_reader=self.is_reader, before_writing=self.mark_as_in_use)

    def blobs(self, catalog_identity: Callable[[], str] = ownership.no_catalog) -> "Blobs":
        if self._bucket:
            from graphquilt.storage.blobs.bucket_blobs import BucketBlobs

            return BucketBlobs(self.files(), catalog_identity)
        from graphquilt.storage.blobs.folder import FolderBlobs

        return FolderBlobs(Path(self.root, "blobs"), catalog_identity, has_catalog=self._has_catalog_files)

    def _has_catalog_files(self) -> bool:
        """This reads none of them, and counts the SQLite file that version 0.3 kept."""
        return Path(self.root, "catalog").is_dir() or Path(self.root, "catalog.sqlite").exists()
