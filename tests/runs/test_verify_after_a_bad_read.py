"""`verify` vouches for nothing that it could not list."""

from graphquilt.errors import BlobLostError
from graphquilt.inputs.stored import StoredGraphs
from graphquilt.runs.copies import verify_the_rest


def test_a_corrupt_graph_is_not_sound_because_its_list_failed_to_read_once(nights, monkeypatch):
    (source := nights.folder / "g.csv").write_text("src,dst\na,b\n")
    graphs = StoredGraphs(nights.ledger.catalog, nights.blobs)
    graphs.upload(str(source), "store://g")
    listing, rows = graphs.blobs("store://g")
    (nights.folder / "home/blobs" / rows.space / rows.digest).write_bytes(b"rotten")
    read_sections = nights.blobs.read_sections

    def fail_once(_):
        monkeypatch.setattr(nights.blobs, "read_sections", read_sections)
        raise BlobLostError([listing.digest])

    monkeypatch.setattr(nights.blobs, "read_sections", fail_once)
    assert verify_the_rest(nights.ledger, nights.blobs, ()).problems
