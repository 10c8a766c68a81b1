"""The catalog and the blobs that lie in a home itself, be it a folder or a bucket."""

from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING

from graphquilt.errors import UsageError
from graphquilt.storage.catalog import Catalog, CatalogDamagedError, CatalogReplacedError, ownership
from graphquilt.storage.catalog.bucket_catalog import BucketCatalog
from graphquilt.storage.catalog.folder_catalog import FolderCatalog
from graphquilt.storage.catalog.generations import prefix_of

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
        self._is_reader = is_reader
        self._log: BucketCatalog | None = None
        """The client of the catalog, which is shared because each replays the log. It outlasts `close`."""

    def files(self) -> "Bucket":
        """This generation as plain files, whether it is in a bucket or a folder."""
        from graphquilt.storage.bucket import Bucket

        return self._bucket if self._bucket and not self._generation else Bucket(self.root)

    def catalog(self, *, start_over: bool) -> Catalog:
        try:
            if log := self._existing_log():
                return log
        except CatalogDamagedError:
            if not start_over:
                raise
        if start_over:
            self.new_log().set_aside()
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
        if start_over or not self._bucket:
            log.prepare()
            ownership.catalog_identity(log)  # Its first commit creates it.
        return log

    def exists(self) -> bool:
        try:
            return bool(self._generation or self._existing_log() or self.blobs().spaces())
        except CatalogDamagedError:
            return True

    def _existing_log(self) -> BucketCatalog | None:
        log = self._log = self._log or self.new_log()
        try:
            return log if log.exists() else None
        except CatalogReplacedError:
            if not (log := self.new_log()).exists():
                return None
            self._log = log
            return log

    def new_log(self) -> BucketCatalog:
        if self._bucket:
            return BucketCatalog(self.files())
        return FolderCatalog(Path(self.root), is_reader=self._is_reader)

    def blobs(self, catalog_identity: Callable[[], str] = ownership.no_catalog) -> "Blobs":
        if self._bucket:
            from graphquilt.storage.blobs.bucket_blobs import BucketBlobs

            return BucketBlobs(self.files(), catalog_identity)
        from graphquilt.storage.blobs.folder import FolderBlobs

        return FolderBlobs(Path(self.root, "blobs"), catalog_identity, has_catalog=self._has_catalog_files)

    def _has_catalog_files(self) -> bool:
        """This reads none of them, and counts the SQLite file that version 0.3 kept."""
        return Path(self.root, "catalog").is_dir() or Path(self.root, "catalog.sqlite").exists()
