"""Counts the copies of confirmed blobs on the machines' own disks, with one look and no wait for a repair."""

from contextlib import closing
from pathlib import Path

from graphquilt.home import Home
from graphquilt.inputs.stored import is_confirmation
from graphquilt.runs.copies import Inventory, name_of
from graphquilt.runs.ledger import Ledger
from graphquilt.storage.blobs import BlobRef
from graphquilt.storage.kinds import Maker, maker_of
from tests.faults.history import Recording

_COUNTED = Maker.NOBODY, Maker.NEXT_NIGHT
"""Caches and snapshots are among these."""


def count_copies(folder: Path, recording: Recording) -> None:
    """A blob counts if the catalog names it both before and after the look."""
    home = Home(folder, is_reader=True)
    with recording.call("disks") as got, closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
        disks = [home.data_dir(node.name) / "store" for node in home.require_cluster().having("store")]
        inventory = Inventory(Ledger(catalog), blobs)

        def confirmed() -> set[BlobRef]:
            refs = inventory.refs() + inventory.holes_in_caches
            return {ref for ref in refs if maker_of(ref.space) in _COUNTED and not is_confirmation(ref)}

        holders = {
            ref: [str(each) for each in disks if (each / name_of(ref)).exists()] for ref in confirmed()
        }
        short = {ref for ref, found in holders.items() if len(found) < 2}
        got.update(
            blobs=len(holders), short={name_of(ref): holders[ref] for ref in short and short & confirmed()}
        )
