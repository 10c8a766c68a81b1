"""`adopt` holds no run, so retention may free what it is about to read."""

from unittest.mock import Mock

import pytest

from graphquilt.errors import BlobLostError
from graphquilt.runs import sharing
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.retention import unknown_spaces
from tests.runs.test_uploads import just_before


@pytest.fixture(autouse=True)
def refreshes(nights, monkeypatch):
    """As for a refresh, only its manifest says what each run shares."""
    nights.publish("mon")
    nights.publish("tue")
    monkeypatch.setattr(sharing, "published_again", sharing.named_by_manifest)


def test_adopt_looks_again_if_a_run_is_deleted_meanwhile(nights, monkeypatch):
    just_before(monkeypatch, sharing, "by_space", lambda: nights.clean_up(keep=1))
    assert unknown_spaces(nights.ledger, nights.blobs) == []


def test_adopt_does_without_a_run_that_is_half_deleted(nights, monkeypatch):
    monkeypatch.setattr(Ledger, "erase", Mock())
    nights.clean_up(keep=1)
    assert unknown_spaces(nights.ledger, nights.blobs) == []


def test_adopt_still_fails_if_it_cannot_tell_what_a_kept_run_shares(nights):
    nights.blobs.delete([nights.ledger.run("mon").manifest])
    with pytest.raises(BlobLostError):
        unknown_spaces(nights.ledger, nights.blobs)
