"""Which of the blobs that a run did without a backup may lack."""

import pytest

from graphquilt.runs import backups, sharing


@pytest.fixture
def lost(nights):
    """A blob of Monday's, which Wednesday did without."""
    nights.publish("monday", "tuesday", "wednesday")
    lost, wednesday = nights.ledger.run("monday").manifest, nights.ledger.find("wednesday")
    spec = wednesday.record.spec.model_copy(update={"lost": (lost.digest,)})
    assert nights.ledger.change(wednesday, expect={}, spec=spec)
    assert backups._done_without(nights.blobs, nights.ledger, [lost])
    return lost


def test_a_run_that_is_later_than_the_current_one_excuses_no_blob(nights, lost):
    nights.ledger.roll_back("tuesday")
    assert not backups._done_without(nights.blobs, nights.ledger, [lost])


def test_the_current_run_excuses_no_blob_that_it_shares(nights, lost, monkeypatch):
    monkeypatch.setattr(sharing, "published_again", lambda *_: [lost])
    assert not backups._done_without(nights.blobs, nights.ledger, [lost])
