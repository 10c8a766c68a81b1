"""A store checks its own precious copies as soon as it has a reason to, so that audits know of bad ones."""

import logging
import random
import threading
import time
from contextlib import suppress
from typing import Final, NoReturn

from graphquilt.storage.blobs.disk import Condition, Disk
from graphquilt.storage.formats import is_scratch

log = logging.getLogger(__name__)

_SOUND_IN_A_ROW: Final = 20
"""After one bad copy, others are picked at random until so many are sound. The whole disk may be failing."""


class Doubts:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._doubted: set[tuple[str, str]] = set()
        self._failed_at = 0.0
        """When a copy was found to be bad, unless others have been looked at since."""
        self._has_work = threading.Event()

    def doubt(self, space: str, digest: str) -> None:
        """A read gave nothing. The copy may be bad, or missing, or the request may have been wrong."""
        if not is_scratch(space) and self._disk.inspect(space, digest, deep=False) is Condition.SOUND:
            self._doubted.add((space, digest))
            self._has_work.set()

    def doubt_the_others(self) -> None:
        self._failed_at = time.time()
        self._has_work.set()

    def keep_checking(self) -> NoReturn:
        while True:
            self._has_work.wait()
            self._has_work.clear()
            while self._doubted:
                if self._turns_out_bad(*self._doubted.pop()):
                    self._failed_at = time.time()
            if failed_at := self._failed_at:
                self._failed_at = 0
                with suppress(OSError):
                    self._check_others(written_before=failed_at)

    def _check_others(self, written_before: float) -> None:
        copies = self._disk.precious(written_before)
        random.shuffle(copies)
        sound = 0
        while copies and sound < _SOUND_IN_A_ROW:
            space, digest = copies.pop()
            if self._disk.inspect(space, digest, deep=False) is Condition.SOUND:
                sound = 0 if self._turns_out_bad(space, digest) else sound + 1

    def _turns_out_bad(self, space: str, digest: str) -> bool:
        found = self._disk.inspect(space, digest, deep=True)
        if is_bad := found not in (Condition.SOUND, Condition.MISSING):
            log.warning("the copy of %s/%s is %s", space, digest, found.name.lower())
        return is_bad
