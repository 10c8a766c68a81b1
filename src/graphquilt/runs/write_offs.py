"""Gives up stores' earlier disks, and with them the blobs that no other disk can have."""

from collections.abc import Callable, Mapping, Sequence

from graphquilt.runs.copies import found_again
from graphquilt.storage.blobs import BlobRef, Blobs, is_scratch
from graphquilt.storage.catalog import Catalog, disk_list, given_up


def write_off(catalog: Catalog, blobs: Blobs, present: Mapping[str, str], kept: Sequence[BlobRef]) -> int:
    """`present` has the disk that each of those stores has now. Returns how many blobs are still awaited."""
    for store, disk in present.items():
        disk_list.write_off(catalog, store, present=disk)
    verdicts = blobs.write_off(present, kept)
    given_up.add(catalog, {ref: stores for ref, stores in verdicts.items() if stores is not None})
    return len(verdicts.keys() - _with_no_copy(given_up.blobs(catalog)))


def _with_no_copy(unreadable: Mapping[BlobRef, Sequence[str]]) -> set[BlobRef]:
    return {ref for ref, stores in unreadable.items() if not stores}


def reconcile(catalog: Catalog, blobs: Blobs, wanted: Callable[[], list[BlobRef]]) -> None:
    """The leader's pass. A blob that is given up keeps no disk listed, unless it has turned up again."""
    recorded = given_up.blobs(catalog)
    lost = _with_no_copy(recorded)
    if recorded:
        void = set(found_again(blobs, list(recorded)))
        if all(blobs.disks().values()):  # Otherwise a list of wanted blobs may be out of reach.
            void |= recorded.keys() - wanted()
        given_up.remove(catalog, list(void))
        lost -= void

    def has_all_copies() -> bool:
        return not blobs.unsaved([ref for ref in wanted() if not (is_scratch(ref.space) or ref in lost)])

    disk_list.reconcile(catalog, blobs.disks, has_all_copies)
