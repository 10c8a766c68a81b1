"""Waiting for machines that do not answer. Every wait has a bound."""

import time
from collections.abc import Callable
from typing import Final, TypeVar

from graphquilt.errors import OutcomeUnknownError, UnavailableError
from graphquilt.storage.catalog import HomeRestoredError

T = TypeVar("T")

GIVE_UP_SECONDS: Final = 3600.0
"""A run fails once it has waited this long without finishing a task. Repeating the command resumes it."""
PATIENCE_SECONDS: Final = 600.0
"""How long anything else waits, such as an export."""
RETRY_SECONDS: Final = 0.5


def patiently(
    job: Callable[[], T],
    seconds: float = PATIENCE_SECONDS,
    *,
    meanwhile: Callable[[UnavailableError], object] | None = None,
) -> T:
    """Repeat a job while the machines that it needs do not answer. To stop sooner, raise in `meanwhile`."""
    give_up = time.monotonic() + seconds
    while True:
        try:
            return job()
        except HomeRestoredError:
            raise
        except UnavailableError as error:
            if time.monotonic() >= give_up:
                raise UnavailableError(f"gave up after {seconds / 60:.0f} minutes: {error}") from error
            if meanwhile:
                meanwhile(error)
            time.sleep(RETRY_SECONDS)


def until_answered(job: Callable[[], T]) -> T:
    """Do a job that is safe to repeat. Wait for the catalog only if the job may have written to it."""
    try:
        return job()
    except OutcomeUnknownError:
        return patiently(job)
