"""Keeping what only the next night needs from the users who may just read a home in a folder.

A new blob gets its mode by its space, as it is written. Earlier releases left more of them open.
"""

import os
from contextlib import suppress
from itertools import chain, filterfalse
from pathlib import Path

from pydantic import ValidationError

from graphquilt.errors import GraphquiltError
from graphquilt.paths import opened
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import RunRecord
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.blobs.disk import keep_for_writers
from graphquilt.storage.formats import is_for_readers


def close_to_readers(ledger: Ledger, blobs: Blobs) -> None:
    """Close every blob that is not for readers, as far as we have the right to."""
    if not (folder := blobs.folder):
        return
    refs = blobs.contents(set(filterfalse(is_for_readers, blobs.spaces())))
    for ref in chain(refs, *(_for_the_next_night(blobs, run) for run in ledger.runs())):
        # Another writer of the home could swap a blob or its folder for a link or a pipe.
        with suppress(OSError), opened(folder / ref.space, os.O_DIRECTORY | os.O_NOFOLLOW) as space:
            file = os.open(ref.digest, os.O_NOFOLLOW | os.O_NONBLOCK, dir_fd=space)
            keep_for_writers(file, folder)
            os.close(file)


def meant_for_us(blobs: Blobs, run: RunRecord, refs: list[BlobRef]) -> list[BlobRef]:
    """These blobs of the run, but for those that are rightly closed to this user."""
    if not (folder := blobs.folder):
        return refs
    denied = {ref for ref in refs if _is_denied(folder / ref.space / ref.digest)}
    unread = _for_the_next_night(blobs, run) if denied else set()
    return [ref for ref in refs if ref not in denied or (is_for_readers(ref.space) and ref not in unread)]


def _is_denied(path: Path) -> bool:
    return not os.access(path, os.R_OK, effective_ids=True) and path.exists()


def _for_the_next_night(blobs: Blobs, run: RunRecord) -> set[BlobRef]:
    from graphquilt.published.format import Manifest  # Numba must not delay the start of every command.

    with suppress(GraphquiltError, ValidationError):  # It may be another pipeline's.
        if run.manifest:
            return Manifest.read(blobs, run.manifest).for_the_next_night
    return set()
