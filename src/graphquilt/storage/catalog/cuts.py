"""The one check for a copy of a folder or a bucket that was cut short. Whoever opens a home makes it first.

It writes nothing, and nothing is written before it. So the cut stays in sight, and the copy can be finished.
"""

from collections.abc import Callable

from graphquilt.errors import UsageError
from graphquilt.storage.catalog import ABSENT
from graphquilt.storage.catalog.commit_log import Files, State
from graphquilt.storage.catalog.log_end import FILE, RESTORED, End


class CutShortError(UsageError):
    """The catalog shows that it once went further."""


def require_whole(files: Files, peek: Callable[[], State]) -> None:
    """`peek` replays the log that is in these files, and mends nothing.

    The note is read first, since the home may be in use, and a writer notes a commit after making it.
    """
    noted, state = End.parse(files.get(FILE)), peek()
    if state.notes_its_end and not noted:  # Its first writer may have come in between.
        noted, state = End.parse(files.get(FILE)), peek()
    if lack := _lack(noted, state):
        raise CutShortError(
            f"{files.url} lacks {lack}, as a copy does that was cut short. Finish the copying, with {FILE}. "
            "If there is no more to be had, `graphquilt verify --accept-cut` takes it as far as it goes"
        )


def _lack(noted: End | None, state: State) -> str | None:
    if state.revision == ABSENT:
        return None
    if noted is None:
        return f"a sound {FILE}" if state.notes_its_end else None
    if noted == RESTORED:
        return "its home's last restore, and all that came after"
    if noted.log != state.log:  # It came late, to a home that had been emptied.
        return None
    reached = state.last_to_note if noted.is_lasting else state.revision
    return "its last commits" if noted.revision > reached else None
