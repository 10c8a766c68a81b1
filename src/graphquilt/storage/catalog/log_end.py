"""A folder's log notes how far it has got, so that a plain copy of it can be seen to be whole.

The start of a log is a sound log too, and `cp -r` goes in no useful order. But a copy either has this file,
which names the last commit that changed anything lasting, or lacks it although its commits say it exists.
"""

from contextlib import suppress
from itertools import count
from typing import Final

from graphquilt.errors import AccessDeniedError, UnavailableError
from graphquilt.storage.catalog.commit_log import FOLDER, State, path_of
from graphquilt.storage.catalog.folder_files import FolderFiles

FILE: Final = f"{FOLDER}/last-commit"


def note(files: FolderFiles, state: State) -> bool:
    """Returns whether it could. No commit fails for it."""
    with suppress(UnavailableError, AccessDeniedError):
        files.replace(FILE, f"{state.revision} {state.log}\n".encode())
        last = next(each for each in count(state.revision) if files.get(path_of(each + 1)) is None)
        if last > state.revision:  # We may have replaced a later writer's note.
            files.replace(FILE, f"{last} {state.log}\n".encode())
        return True
    return False


def is_reached(noted: bytes, state: State) -> bool:
    """Whether this state, as replayed from a copy, has all that the copy's file says it must."""
    if not noted:
        return not state.notes_its_end
    revision, _, log = noted.strip().partition(b" ")
    return log != state.log.encode() or not revision.isdigit() or int(revision) <= state.revision
