"""Every error that graphquilt raises on purpose.

GraphquiltError                 exit code 1
├── UsageError                  exit code 2: the caller can fix it, and a retry cannot
│   ├── AccessDeniedError
│   ├── BadInputError
│   ├── UnknownNodeError
│   └── UnknownRunError
├── RefusedError                exit code 3: a partition would not align
│   └── HeldError               the run is complete, but a check kept it from becoming current
├── UnavailableError            a retry may succeed
│   ├── OutcomeUnknownError     a write may or may not have happened: read it back
│   └── BlobUnreachedError      a disk that gave no answer may have the blob; also a BlobMissedError
├── UnreadableRecordError       a newer version wrote it
├── BlobMissedError             for those who can make the blob again, or wait for it either way
│   └── BlobLostError           it is gone: every disk has answered, or an operator has accepted the loss
│       └── NodesLostError      of these nodes alone: the others can be read
└── BrokenPromiseError          a bug of ours, never retried
"""

import errno
import os
import re
from collections.abc import Iterable
from typing import Final

LOST_ADVICE: Final = "bring a disk back, or see `graphquilt cluster lost`"
LONGEST_MESSAGE: Final = 2000
_LONGEST_USAGE_MESSAGE: Final = 1000
_GAP: Final = " [...] "
_MACHINE_ERRORS: Final = (
    *(errno.EIO, errno.ENOSPC, errno.EDQUOT, errno.ENOMEM, errno.EMFILE, errno.ENFILE),
    *(errno.ESTALE, errno.ETIMEDOUT, errno.ENOTCONN, errno.EHOSTDOWN),
)


def brief(message: str, longest: int = LONGEST_MESSAGE) -> str:
    """Shorten a message to valid UTF-8 that fits in the catalog, since it may quote any kind of input.

    The middle is left out, because the start says where a mistake is, and the end what to do.
    """
    message = message.encode(errors="backslashreplace").decode()
    half = (longest - len(_GAP)) // 2
    return message if len(message) <= longest else message[:half] + _GAP + message[-half:]


def describe(error: BaseException) -> str:
    """A message for people. If we did not raise the error on purpose, the message includes its type."""
    return brief(str(error) if isinstance(error, GraphquiltError) else f"{type(error).__name__}: {error}")


def is_the_machines(error: Exception) -> bool:
    """Whether a disk has failed, say. Libraries that are written in Rust give the number only in words."""
    quotes_data = isinstance(error, ValueError)
    in_words = None if quotes_data else re.search(r"\(os error (\d{1,3})\)", str(error))
    return (int(in_words[1]) if in_words else getattr(error, "errno", None)) in _MACHINE_ERRORS


class GraphquiltError(Exception):
    exit_code = 1


class UsageError(GraphquiltError):
    """The caller made a mistake. Long messages are shortened, because they quote whatever the user gave."""

    exit_code = 2

    def __init__(self, message: str) -> None:
        super().__init__(brief(message, longest=_LONGEST_USAGE_MESSAGE))


class AccessDeniedError(UsageError):
    """An object store or the catalog does not let these credentials do this."""


class BadInputError(UsageError):
    """The input is wrong. The message names the file and, where there is one, the column."""


class UnknownNodeError(UsageError, LookupError):
    """The run has no node of this type and id."""


class UnknownRunError(UsageError):
    """No run has this ID, or retention has removed it."""


class RefusedError(GraphquiltError):
    exit_code = 3


class HeldError(RefusedError):
    """The run can be opened by its ID, and becomes current only if it is promoted."""


class UnavailableError(GraphquiltError):
    """Too few machines answered. The message says what is being waited for."""


class OutcomeUnknownError(UnavailableError):
    """A write was sent and no answer came, so it may or may not have been applied."""


class FirstVersionError(UsageError):
    """The home has a run of version 0.1, whose record lacks the `terms` that every later version writes."""

    def __init__(self) -> None:
        super().__init__("this home was made by graphquilt 0.1, whose runs cannot be read: start a new home")


class UnreadableRecordError(GraphquiltError):
    def __init__(self, run_id: str) -> None:
        super().__init__(f"this version cannot read the record of run {run_id}: upgrade this machine")


class BlobMissedError(GraphquiltError):
    """A read found no sound copy of these blobs. Nothing may be dropped for that alone."""

    digests: tuple[str, ...]
    unreached: tuple[str, ...] = ()
    """The storage nodes that gave no answer, and so may still have a copy."""

    def _blobs(self) -> str:
        return f"{len(self.digests)} blob(s), among them {self.digests[0]}"


class BlobLostError(BlobMissedError):
    def __init__(self, digests: Iterable[str]) -> None:
        self.digests = tuple(digests)
        super().__init__(self.digests)

    def __str__(self) -> str:
        return f"no sound copy of {self._blobs()}"


class NodesLostError(BlobLostError):
    """Some of the nodes that were asked for were in blobs that are lost. `ids` lists them."""

    def __init__(self, digests: Iterable[str], run_id: str, type: str, ids: Iterable[object]) -> None:
        super().__init__(digests)
        self.ids = list(ids)
        self.args = (self.digests, run_id, type, self.ids)

    def __str__(self) -> str:
        _, run_id, type, _ = self.args
        more = f", and {len(self.ids) - 1:,} more of those asked for" if len(self.ids) > 1 else ""
        return (
            f"run {run_id} has lost the {type} with id {self.ids[0]!r}{more}: {super().__str__()}. "
            "Its other nodes can be read, unless retention has deleted the run"
        )


class BlobUnreachedError(BlobMissedError, UnavailableError):
    """No handler of a loss catches this."""

    def __init__(self, digests: Iterable[str], unreached: Iterable[str]) -> None:
        self.digests, self.unreached = tuple(digests), tuple(unreached)
        super().__init__(self.digests, self.unreached)

    def __str__(self) -> str:
        nodes = f"{len(self.unreached)} storage node(s), among them {self.unreached[0]}"
        return f"cannot reach a sound copy of {self._blobs()}: no answer came from {nodes}"


class BrokenPromiseError(GraphquiltError):
    """An invariant does not hold, so nothing may be published."""


def tells_of_a_full_disk(message: str) -> bool:
    """Another machine's error reaches us only as text, which quotes the system's own words."""
    return any(os.strerror(code) in message for code in (errno.ENOSPC, errno.EDQUOT))
