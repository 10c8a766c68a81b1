"""A command confirms a change to a folder or a bucket only once no plain copy can lack it unseen."""

from typing import Final

from graphquilt.errors import AccessDeniedError, GraphquiltError, UnavailableError
from graphquilt.home import Home
from graphquilt.runs.patience import patiently
from graphquilt.storage.catalog import log_end

NOTE_SECONDS: Final = 60.0


def require_noted_end(home: Home, remedy: str = "verify") -> None:
    """Call this last. The `remedy` is a command that is safe to give, and that tries again."""

    def mend() -> None:
        try:
            home.storage.mend_the_logs_end()
        except AccessDeniedError as error:  # The commit's own writer may be about to note it.
            raise UnavailableError(str(error)) from error

    if home.cluster:
        return
    try:
        patiently(mend, NOTE_SECONDS)
    except GraphquiltError as error:
        raise GraphquiltError(
            f"the last change to {home.location} stands, but {log_end.FILE} does not name it yet ({error}). "
            f"So a plain copy could lack it unseen. Give `graphquilt {remedy}` where that can be written"
        ) from error
