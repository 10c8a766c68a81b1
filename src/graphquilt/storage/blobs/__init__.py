"""The contract of a blob store.

A blob is immutable, named by the SHA-256 of its bytes, and has one of two shapes:

* *sections*: a list of byte strings, each read whole. A shuffle writes one section for each reader.
* *table*: rows of one width, of which a reader gathers just those that it needs.

Every section and every row carries a checksum that is bound to its blob and its position and is checked
by the reader, so a partial read is as safe as a whole one.

The name of a blob's space says how well the blob must be kept. *Scratch* can be recomputed, so it may lie
on a worker and is never synced to the disk. Every other blob is *precious*.
"""

import math
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from enum import Enum, auto
from pathlib import Path
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from graphquilt.errors import BlobLostError, UnavailableError
from graphquilt.storage import formats
from graphquilt.storage.blobs.disk import Copies
from graphquilt.storage.blobs.readings import Reading, Sections, TableRows, Whole
from graphquilt.storage.catalog.ownership import Decision
from graphquilt.storage.formats import SCRATCH, BlobRef, Bytes, Sealed, is_scratch
from graphquilt.storage.kinds import copies_wanted
from graphquilt.storage.laggards import Wait
from graphquilt.storage.shares import Shares

__all__ = ["SCRATCH", "BlobRef", "Blobs", "Sealed", "Whereabouts", "is_scratch"]

DIRECTIONS = "directions-"
"""The start of the name of every space in which a driver keeps its `Blobs.directions`."""


class Whereabouts(Enum):
    THERE = auto()
    """It has a sound copy."""
    AWAY = auto()
    """A disk that cannot be asked now may have one. So nothing that is precious may be dropped for it."""
    GONE = auto()
    """Every store has answered from its listed disk, or an operator has accepted the loss."""


class Blobs(Protocol):
    """Safe to share between threads.

    A put returns once the blob has all the copies that can be made, which are durable unless it is scratch.
    It raises `UnavailableError` if those are under `formats.fewest_copies`.
    A read returns sound bytes. It raises `BlobLostError` for what is gone, and else `UnavailableError`.
    Reads take lists so that thousands of small parts cost one request for each node.

    The bodies that are given here suit a store that has no nodes.
    """

    def put_sections(self, space: str, sections: Sequence[Bytes], affinity: int | None = None) -> BlobRef:
        return self.put(formats.seal_sections(space, sections, affinity))

    def put_table(self, space: str, rows: NDArray[np.uint8], affinity: int | None = None) -> BlobRef:
        """`rows` is (count, width), with a width that is a multiple of 4."""
        return self.put(formats.seal_table(space, rows, affinity))

    def put(self, blob: Sealed) -> BlobRef:
        """Store a blob that `formats` has already sealed."""

    def read_sections(self, wanted: Sequence[tuple[BlobRef, int]]) -> list[memoryview]:
        reading = Sections(wanted)
        self.read(reading)
        return reading.sections

    def gather_rows(self, wanted: Sequence[tuple[BlobRef, NDArray[np.uint32]]]) -> NDArray[np.uint8]:
        """The given rows of one or more tables of one width, in the order asked, as (rows, width)."""
        reading = TableRows(wanted)
        self.read(reading)
        return reading.words.view(np.uint8)

    def read_whole(self, ref: BlobRef) -> Sealed:
        reading = Whole([ref])
        self.read(reading)
        return Sealed(ref, reading.data)

    def read(self, reading: Reading) -> None:
        """Get the parts that the reading still lacks."""

    def stash(self, blob: Sealed) -> None:
        """Keep one copy, on the blob's home, if that has room. It is deleted like any other blob."""
        with suppress(UnavailableError):
            self.put(blob)

    def unstash(self, reading: Reading) -> None:
        """Get the parts of a stashed blob, unless that would mean waiting."""
        with suppress(BlobLostError, UnavailableError):
            self.read(reading)

    def delete(self, refs: Sequence[BlobRef]) -> None:
        """Delete the copies that can be reached. A later sweep takes the others."""

    def sweep(self, space: str, keep: Sequence[BlobRef] = (), *, decided_by: Decision | None = None) -> None:
        """Delete every blob in the space except `keep`. It is safe to repeat, and skips nodes that are down.

        Nothing is deleted if the catalog that `decided_by` read has been replaced or restored since.
        """

    @property
    def folder(self) -> Path | None:
        """Where they all lie, if that is one folder of this machine."""
        return None

    def require_swept(self) -> None:
        """Raise if a sweep has left blobs in a folder for lack of rights. A sweep itself goes on."""
        return

    def adopt(self) -> list[str]:
        """Make this catalog the owner of every storage node, and return the nodes that did not answer."""
        return []

    def spaces(self) -> set[str]: ...

    def all_spaces(self) -> tuple[set[str], set[str]]:
        """The `spaces`, and the nodes that may have others, since they or their disks did not answer."""
        return self.spaces(), set()

    def contents(self, spaces: Collection[str]) -> list[BlobRef]:
        """The blobs in these precious spaces, on the nodes that answer. See `BlobRef.listed`."""

    def offer_beside(self, blob: Sealed, others: Sequence[BlobRef]) -> None:
        """Offer a copy to every node that has one of the `others`. Any of them may fail to take it."""
        return

    def unreachable(self, seconds: float) -> list[str]:
        """The nodes that do not answer within this time."""
        return []

    def few_silent(self, seconds: float) -> list[str]:
        """The stores and workers that do not answer within this time, if most do. Else it may be our link."""
        return []

    def quiet(self, nodes: Collection[str]) -> Collection[str]:
        """Those of the nodes that are far slower than others to answer a ping. It may be a false alarm."""
        return ()

    def avoid(self, nodes: Collection[str]) -> None:
        """Until the next call, read from and write to these nodes only when no others will do."""
        return

    def weigh(self, speeds: Mapping[str, float]) -> None:
        """Until the next call, place and seek blobs by the `Shares` that these speeds give."""
        return

    def take_waits(self) -> dict[str, Wait]:
        """By store, the answers since the last call that were far slower than the others'."""
        return {}

    def probe(self, suspects: Mapping[str, float], without: Collection[str]) -> dict[str, Wait]:
        """Time these stores and a few others, and return those far slower than most, or than their limits."""
        return {}

    def leaving(self, workers: Collection[str]) -> set[str]:
        """Those of the workers that are waiting to leave. They wait for as long as they are asked."""
        return set()

    def release(self, workers: Collection[str]) -> None:
        """Let these workers leave."""
        return

    def audit(self, refs: Sequence[BlobRef], *, deep: bool, quick: bool = False) -> list[int]:
        """How many sound copies each blob has."""
        return [copies.sound for copies in self.examine(refs, deep=deep, quick=quick)]

    def examine(
        self,
        refs: Sequence[BlobRef],
        *,
        deep: bool = True,
        quick: bool = False,
        without: Collection[str] = (),
    ) -> list[Copies]:
        """Count each blob's copies, on all nodes except those in `without`.

        Only a `deep` examination reads the bytes. A `quick` one asks only the few nodes that are likely to
        hold a blob, so it may count too few. Copies that needlessly share a zone count as one.
        """

    def unsaved(self, refs: Sequence[BlobRef]) -> list[BlobRef]:
        """The blobs that have less than a put insists on. A put passes over a zone that takes no copy."""
        counts = zip(refs, self.audit(refs, deep=False), strict=True)
        fewest = formats.fewest_copies(self.copies)
        return [ref for ref, sound in counts if sound < copies_wanted(ref.space, fewest)]

    def crowded_zones(self, refs: Sequence[BlobRef], without: Collection[str] = ()) -> dict[BlobRef, str]:
        """The blobs whose copies needlessly share a zone, each with that zone."""
        return {}

    def repair(
        self, refs: Sequence[BlobRef], *, deep: bool, without: Collection[str] = (), patient: bool = True
    ) -> list[BlobRef]:
        """Bring each blob back to `copies` sound copies if it can, and return those that showed none.

        The copies on the nodes in `without` may be read, but do not count.
        Only if it is `patient` or `deep` does it wait for silent nodes before it gives up a blob.
        """
        return [ref for ref, sound in zip(refs, self.audit(refs, deep=deep), strict=True) if not sound]

    def locate(self, refs: Sequence[BlobRef], *, overdue: bool) -> list[Whereabouts]:
        """This reads the copies. A file that fails to read is away, until it is `overdue`."""
        return [Whereabouts.THERE if sound else Whereabouts.GONE for sound in self.audit(refs, deep=True)]

    def gone(self, refs: Sequence[BlobRef], *, overdue: bool) -> list[BlobRef]:
        located = zip(refs, self.locate(refs, overdue=overdue) if refs else (), strict=True)
        return [ref for ref, where in located if where is Whereabouts.GONE]

    def surely_lost(self, refs: Sequence[BlobRef], *, overdue: bool) -> list[BlobRef]:
        """Those that are gone, and that a night may do without, though that changes its vectors.

        A disk that has been replaced may yet return. So on storage nodes an operator must give them up.
        """
        return self.gone(refs, overdue=overdue)

    def disks(self) -> dict[str, str]:
        """The ID of each storage node's disk. It is empty if the node is silent or the disk unlisted."""
        return {}

    def secure(self, refs: Sequence[BlobRef], *, deep: bool = False) -> list[BlobRef]:
        """Like `repair`, but it raises `UnavailableError` unless all the others end up saved.

        Nobody repairs a blob until the catalog names it. So a writer calls this just before that commit.
        """
        lost = set(self.repair(refs, deep=deep))
        for ref in self.unsaved([ref for ref in refs if ref not in lost]):
            try:
                self.put(self.read_whole(ref))
            except BlobLostError:
                lost.add(ref)
        return [ref for ref in refs if ref in lost]

    def refresh(self) -> None:
        """Take in the nodes, the zones and the number of copies that cluster.toml has now."""
        return

    def place_of(self, node: str) -> tuple[str | None, str | None]:
        """The node's URL and its zone, as this client has them."""
        return None, None

    def reconnect(self) -> None:
        """Give up the connections that are open, since a host's name may now mean another machine."""
        return

    def trim(self, refs: Sequence[BlobRef], may_trim: Callable[[], bool], *, margins: int = 1) -> None:
        """Remove one copy of each blob that has too many, and extra copies from disks that are nearly full.

        A disk should have so many of its `margins` free. Beyond one, no copy is moved to another disk.
        `may_trim` must be True only if no other call has been told so within `surplus.WARRANT_SECONDS`.
        """
        return

    def free_bytes(self) -> float:
        """How many more bytes would fit, if they were spread evenly over the disks that answer."""
        return math.inf

    def room_left(self) -> float:
        """How many more bytes could be put anywhere, on disks that both keep runs and hold stashes."""
        return math.inf

    def is_cramped(self) -> bool:
        """Whether a disk is so full that `trim` would take its extra copies."""
        return False

    def is_in_home(self, space: str) -> bool:
        """Whether a bucket or a shared folder keeps this space, so that our machines only cache it."""
        return False

    def note_stores(self, urls: Mapping[str, str], zones: Mapping[str, str] | None = None) -> None:
        """On the driver: these are now the workers' stores, by name. A fixed cluster already knows."""
        return

    def roster_of(self, space: str) -> Sequence[str]:
        """On the driver, before a space's first task: fix its *roster* of workers for good, and return it.

        A blob with affinity p prefers worker number p, modulo their number, unless that is slow.
        This is empty if no machine is better than another.
        """
        return ()

    def shares_of(self, space: str, speeds: Mapping[str, float]) -> Shares:
        """On the driver, once the space has its roster: which machines are the best for which tasks."""
        return Shares(self.roster_of(space), lambda _: (), speeds)

    def directions(self) -> str:
        """On the driver: a short text from which a task learns the present stores and rosters."""
        return ""

    def follow(self, directions: str) -> None:
        """In a task process, before each task."""
        return

    @property
    def nodes(self) -> Sequence[str]:
        """The storage nodes that hold precious blobs, unless the home holds those itself."""
        return ()

    @property
    def copies(self) -> int:
        """How many copies a blob should have."""
        return 1

    def close(self) -> None:
        return
