"""Every error that graphquilt raises on purpose.

GraphquiltError                 exit code 1
├── UsageError                  exit code 2: the caller can fix it, and a retry cannot
│   ├── BadInputError
│   └── UnknownNodeError
├── RefusedError                exit code 3: a partition would not align
├── UnavailableError            a retry may succeed
│   └── OutcomeUnknownError     a write may or may not have happened: read it back
├── BlobLostError               no sound copy was found
└── BrokenPromiseError          a bug of ours, never retried
"""

from collections.abc import Iterable


class GraphquiltError(Exception):
    exit_code = 1


class UsageError(GraphquiltError):
    exit_code = 2


class BadInputError(UsageError):
    """The message names the file and, where there is one, the column."""


class UnknownNodeError(UsageError, LookupError):
    """The run has no node of this type and id."""


class RefusedError(GraphquiltError):
    exit_code = 3


class UnavailableError(GraphquiltError):
    """Too few machines answered. The message says what is being waited for."""


class OutcomeUnknownError(UnavailableError):
    """A write was sent, and no answer came."""


class BlobLostError(GraphquiltError):
    """No storage node that answered has a sound copy of these blobs."""

    def __init__(self, digests: Iterable[str]) -> None:
        self.digests = tuple(digests)
        super().__init__(self.digests)

    def __str__(self) -> str:
        return f"no sound copy of {len(self.digests)} blob(s), among them {self.digests[0]}"


class BrokenPromiseError(GraphquiltError):
    """An invariant does not hold, so nothing may be published."""
