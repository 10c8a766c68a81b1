"""A bucket is copied back by hand while a sweep's request is still on its way."""

import pytest

from graphquilt.home import Home
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.retention import sweeper
from graphquilt.storage.blobs import BlobRef, late_deletions
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.formats import seal_sections

VECTORS = seal_sections("run-0-publish", [b"vectors"])
SPACE = VECTORS.ref.space


@pytest.fixture
def scene(s3_url, monkeypatch):
    """Its blobs, a way to sweep them, and a call that lets the request arrive."""
    home, delayed = Home(s3_url), []
    blobs = home.storage.blobs(home.catalog_identity)
    home.catalog_identity()
    blobs.put(VECTORS)
    sweep = sweeper(Ledger(home.catalog()), blobs)
    with monkeypatch.context() as patch:
        patch.setattr(Bucket, "delete", lambda _, names: delayed.extend(names))
        sweep(SPACE, ())
    assert delayed
    blobs.put(VECTORS)
    return blobs, sweep, lambda: Bucket(s3_url).delete(delayed)


@pytest.mark.parametrize("seen_by", ["verify", "a quick audit", "retention"])
def test_a_blob_that_was_seen_to_be_needed_outlasts_the_request_and_can_still_be_deleted(scene, seen_by):
    blobs, sweep, arrive = scene
    if seen_by == "retention":
        sweep(SPACE, [VECTORS.ref])
    else:
        assert blobs.audit([VECTORS.ref], deep=seen_by == "verify") == [1]
    arrive()
    sweep(SPACE, [VECTORS.ref])
    assert blobs.read_sections([(VECTORS.ref, 0)]) == [b"vectors"]
    assert [blobs.audit([VECTORS.ref], deep=deep) for deep in (True, False)] == [[1], [1]]
    assert blobs.contents([SPACE]) == [BlobRef.listed(*VECTORS.ref[:3])]
    sweep(SPACE, ())
    assert not blobs.spaces()


def test_notes_go_once_no_request_can_be_that_late(scene, s3_url, monkeypatch):
    _, sweep, _ = scene
    [note] = Bucket(s3_url).list("deleting")
    monkeypatch.setattr(late_deletions, "_LATE_SECONDS", -1)
    sweep(SPACE, ())
    assert note not in Bucket(s3_url).list("deleting")
