"""Only an operator gives a blob up, and by its name.

A disk that has died, a volume that is mounted late and a machine that was resumed from a snapshot all lack
blobs in the same way, for any length of time. So a run waits for what it cannot make again. Giving a blob up
deletes nothing, and lasts only until a sound copy turns up.
"""

from collections.abc import Callable, Collection

from graphquilt.errors import UsageError
from graphquilt.runs.copies import Inventory, found_again, name_of
from graphquilt.runs.ledger import Ledger
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.catalog import Catalog, given_up
from graphquilt.storage.formats import FOR_NEXT_RUN


def awaited(ledger: Ledger, blobs: Blobs, absent: Collection[str]) -> list[BlobRef]:
    """The kept blobs that have no sound copy, and are not given up. This reads every copy."""
    inventory = Inventory(ledger, blobs, absent)
    kept = set(inventory.all_kept()) - given_up.blobs(ledger.catalog)
    needed = [ref for ref in kept if not (ref.space.endswith(FOR_NEXT_RUN) or inventory.is_only_cached(ref))]
    lost = _without_a_copy(blobs, needed, absent)
    return sorted(lost and lost.intersection(inventory.all_kept()))  # Some may have been freed meanwhile.


def accept(ledger: Ledger, blobs: Blobs, names: Collection[str], absent: Collection[str]) -> set[str]:
    """Give up those of the named blobs that have no sound copy, and return their names."""
    wanted = set(names)
    named = [ref for ref in Inventory(ledger, blobs, absent).all_kept() if name_of(ref) in wanted]
    if strange := wanted.difference(map(name_of, named)):
        raise UsageError(
            f"expected names from `graphquilt cluster lost`, but the cluster keeps no blob {min(strange)!r}. "
            "Nothing was given up"
        )
    lost = _without_a_copy(blobs, named, absent)
    given_up.add(ledger.catalog, list(lost))
    return set(map(name_of, lost))


def _without_a_copy(blobs: Blobs, refs: list[BlobRef], absent: Collection[str]) -> set[BlobRef]:
    examined = blobs.examine(refs, without=absent)
    return {ref for ref, copies in zip(refs, examined, strict=True) if not copies.sound}


def forget_void(catalog: Catalog, blobs: Blobs, wanted: Callable[[], list[BlobRef]]) -> set[BlobRef]:
    """The leader's pass. It drops what has turned up again or is no longer kept, and returns the rest."""
    if not (recorded := given_up.blobs(catalog)):
        return recorded
    void = set(found_again(blobs, list(recorded)))
    if all(blobs.disks().values()):  # Otherwise a list of wanted blobs may be out of reach.
        void |= recorded.difference(wanted())
    given_up.remove(catalog, list(void))
    return recorded - void
