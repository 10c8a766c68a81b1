"""What folders and buckets have in common: the names of our own files, and the errors."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Final

from graphquilt.errors import UsageError

CLAIM: Final = "_EXPORT"
SUCCESS: Final = "_SUCCESS"
PARTIAL: Final = ".graphquilt-partial-"
"""A file has such a name until it is whole. Spark and PyArrow skip names that begin with a dot."""
DRAFT: Final = f"{PARTIAL}mark-"
UNSTOPPABLE: Final = f"{PARTIAL}unstoppable"
"""In a store that will not copy, each try at `_SUCCESS` first leaves a note that begins so.

The note is empty for as long as that mark may yet arrive.
"""
PARTIAL_CLAIM: Final = f"{PARTIAL}claim"
PART_BYTES: Final = 16 << 20


class OutOfReachError(UsageError):
    """This machine cannot write to the place, and waiting will not help. Another machine may be able to."""


class TooLargeError(UsageError):
    """The store will not copy a file, and only an upload in parts can write it."""


class TakenError(UsageError):
    """The place holds something else."""


@dataclass(frozen=True)
class Content:
    """A file's bytes, as often as they are asked for. `check` raises if the place is no longer ours."""

    chunks: Callable[[], Iterator[bytes]]
    check: Callable[[], object] = lambda: None
    most_bytes: int = 0
    run_id: str = ""
    tag: str = ""
    may_upload: bool = False
    """Whether the file has proved too large to copy, and the catalog has recorded that."""

    def __iter__(self) -> Iterator[bytes]:
        yield from self.chunks()
        self.check()


class BasePlace(ABC):
    name: str

    @abstractmethod
    def partials(self) -> list[str]: ...

    @abstractmethod
    def has(self, name: str) -> bool: ...

    @abstractmethod
    def remove(self, name: str) -> None: ...

    def marks_under_way(self) -> list[str]:
        """Their notes. Only a bucket can have any."""
        return []

    def tidy(self, prefix: str = PARTIAL) -> None:
        """Delete the partial files that killed writers have left. A lifecycle rule must end their uploads."""
        names = self.partials()
        if names and prefix != DRAFT and not self.has(SUCCESS):
            return  # The place was emptied after its mark, so these may be the next export's.
        spared = self.marks_under_way() if any(name.startswith(UNSTOPPABLE) for name in names) else ()
        for name in names:
            if name.startswith(prefix) and name not in spared:
                self.remove(name)
