"""A task's way to the store of its own machine, which costs no connection, no TLS and no second hash."""

import logging
from pathlib import Path

from graphquilt.storage.blobs import Sealed
from graphquilt.storage.disk import Disk
from graphquilt.storage.ownership import Stamp, WrongOwnerError

log = logging.getLogger(__name__)


class OwnDisk(Disk):
    """The folder that the node called `name` serves to the other machines."""

    def __init__(self, name: str, folder: Path) -> None:
        super().__init__(folder)
        self.name = name
        self._stamp = Stamp(folder, name)

    def put(self, blob: Sealed, catalog: str) -> bool:
        """Write a copy as the node would. Returns False if the disk is full, broken or another's."""
        try:
            self._stamp.claim(catalog)
            self.write(blob.ref.space, blob.ref.digest, [blob.data])
        except (OSError, WrongOwnerError) as error:
            log.warning("cannot store %s/%s: %s", blob.ref.space, blob.ref.digest, error)
            return False
        return True
