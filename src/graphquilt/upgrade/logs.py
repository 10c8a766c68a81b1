"""Upgrades the catalog of a folder or a bucket, which is a log."""

from pathlib import Path
from typing import cast

from graphquilt.storage.catalog import barrier
from graphquilt.storage.catalog.bucket_catalog import BucketCatalog
from graphquilt.storage.catalog.commit_log import Files, State
from graphquilt.storage.catalog.folder_files import FolderFiles
from graphquilt.storage.catalog.versions import MENDED
from graphquilt.upgrade import records
from graphquilt.upgrade.old_catalog import JUST_MOVED, OldCatalog
from graphquilt.upgrade.records import Converted


def peek(files: Files) -> State:
    """What the catalog holds, whichever release wrote it. This writes nothing."""
    log = BucketCatalog(files).peek()
    return ((old := _old_file(files)) and old.state_unless_moved(log)) or log


def needs_the_command(files: Files) -> bool:
    """Whether the catalog is of 0.4 or earlier. A later one shows that by its barrier, or by its commits."""
    if not (has_old_file := bool(_old_file(files))) and barrier.was_begun(files):
        return False
    state = peek(files)
    if has_old_file and state.nonce == JUST_MOVED:
        return True
    is_later = not state.entries or state.notes_its_end or MENDED in state.entries
    return not (is_later or barrier.was_begun(files))  # A new home may have begun meanwhile.


def opened(log: BucketCatalog, *, is_reader: bool) -> BucketCatalog:
    """The log must just have been read."""
    if MENDED in log.last_read.entries:
        return log
    return cast(BucketCatalog, Converted(log, admit=lambda: None, upgrade=lambda: is_reader or upgrade(log)))


def move_old_file(folder: Path) -> None:
    old, log = OldCatalog(folder), BucketCatalog(FolderFiles(folder))
    if old.exists():
        if state := old.state_unless_moved(log.peek()):
            old.freeze(state)
            # The earlier version may have made one more commit.
            if state := old.state_unless_moved(log.peek()):
                old.move(state)
        old.remove()
    old.tidy()


def upgrade(log: BucketCatalog) -> bool:
    """Returns whether there was anything to do. A run that an earlier release drives is left to end."""
    log.shut_out_older_releases()
    return records.mend(log)


def _old_file(files: Files) -> OldCatalog | None:
    if isinstance(files, FolderFiles) and (old := OldCatalog(Path(files.url))).exists():
        return old
    return None
