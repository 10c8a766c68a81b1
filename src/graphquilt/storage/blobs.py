"""The contract of a blob store.

A blob is immutable, named by the SHA-256 of its bytes, and has one of two shapes:

* *sections*: a list of byte strings, each read whole. A shuffle writes one section for each reader.
* *table*: rows of one width, of which a reader gathers just those that it needs.

Every section and every row carries a checksum that is bound to its blob and its position and is checked
by the reader, so a partial read is as safe as a whole one.

The name of a blob's space says how well the blob must be kept. *Scratch* can be recomputed, so it may lie
on a worker and is never synced to the disk. Every other blob is *precious*.
"""

from collections.abc import Collection, Sequence
from typing import Any, Final, NamedTuple, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

Bytes: TypeAlias = bytes | bytearray | memoryview | NDArray[Any]

SCRATCH: Final = ".scratch"
"""The end of the name of every space that holds scratch."""


def is_scratch(space: str) -> bool:
    return space.endswith(SCRATCH)


class BlobRef(NamedTuple):
    """Names a blob. It does not say where the copies are, so it stays valid when a repair moves them."""

    space: str
    """The group that it belongs to, like a folder. Spaces share nothing, so each can be freed alone."""
    digest: str
    size: int
    salt: int
    """A hash of the content, which seeds the checksums of its sections or rows."""
    count: int  # type: ignore[assignment]  # Hides tuple.count, which a ref has no use for.
    """How many sections or rows it has."""
    width: int
    """The bytes in each row of a table, or 0 for a blob of sections."""
    place: int | None = None
    """The number of the task that wrote it, which decides the machine that holds its first copy."""


class Sealed(NamedTuple):
    """A blob that is ready to be stored."""

    ref: BlobRef
    data: memoryview


class Copies(NamedTuple):
    """How many copies of a blob were found."""

    sound: int
    corrupt: int


class Blobs(Protocol):
    """Safe to share between threads.

    A put returns once the blob has all its copies, which are durable unless it is scratch, and raises
    `UnavailableError` if they cannot be made. A read returns sound bytes, or raises `BlobLostError` or
    `UnavailableError`. Reads take lists so that thousands of small parts cost one request for each node.
    """

    def put_sections(self, space: str, sections: Sequence[Bytes], place: int | None = None) -> BlobRef: ...

    def put_table(self, space: str, rows: NDArray[np.uint8], place: int | None = None) -> BlobRef:
        """`rows` is (count, width), with a width that is a multiple of 4."""

    def put(self, blob: Sealed) -> BlobRef:
        """Store a blob that `formats` has already sealed."""

    def read_sections(self, wanted: Sequence[tuple[BlobRef, int]]) -> list[memoryview]: ...

    def gather_rows(self, wanted: Sequence[tuple[BlobRef, NDArray[np.uint32]]]) -> NDArray[np.uint8]:
        """The given rows of one or more tables of one width, in the order asked, as (rows, width)."""

    def delete(self, refs: Sequence[BlobRef]) -> set[BlobRef]:
        """Delete what can be reached, and return the blobs of which a silent node may still have a copy."""

    def sweep(self, space: str, keep: Sequence[BlobRef] = (), *, decided_by: str | None = None) -> None:
        """Delete every blob in the space except `keep`. It is safe to repeat, and skips nodes that are down.

        `decided_by` is the identity of the catalog whose records allowed this. If another catalog has taken
        its place since, nothing is deleted.
        """

    def adopt(self) -> list[str]:
        """Make this catalog the owner of every storage node, and return the nodes that did not answer."""

    def spaces(self) -> set[str]: ...

    def unreachable(self, seconds: float) -> list[str]:
        """The nodes that do not answer within this time."""

    def avoid(self, nodes: Collection[str]) -> None:
        """Until the next call, read from and write to these nodes only when no others will do."""

    def take_waits(self) -> dict[str, float]:
        """The seconds for which each node has held up reads and puts since the last call."""

    def audit(self, refs: Sequence[BlobRef], *, deep: bool, quick: bool = False) -> list[int]:
        """Count each blob's sound copies. Only a `deep` audit reads the bytes.

        A `quick` one asks only the few nodes that are likely to hold a blob, so it may count too few.
        """

    def examine(self, refs: Sequence[BlobRef], *, without: Collection[str] = ()) -> list[Copies]:
        """Read every copy of each blob once, on all the nodes at the same time, except those in `without`."""

    def repair(self, refs: Sequence[BlobRef], *, deep: bool) -> list[BlobRef]:
        """Bring each blob back to `copies` sound copies if possible, and return those that have none."""

    @property
    def nodes(self) -> Sequence[str]:
        """The storage nodes, which alone hold precious blobs."""

    @property
    def homes(self) -> Sequence[str]:
        """The workers, in order. A blob with place p prefers worker number p, modulo their number.

        So that is the best machine for task number p. This is empty if no machine is better than another.
        """

    @property
    def copies(self) -> int:
        """How many copies a put makes."""

    def close(self) -> None: ...
