"""`adopt` holds no run, so retention may free what it is about to read."""

import json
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


def test_adopt_spares_what_a_cache_hands_on_while_it_looks(nights, monkeypatch):
    blobs, ledger = nights.blobs, nights.ledger
    shared = blobs.put_sections(ledger.run("mon").space_of("copy"), [b"rows"])
    indexes = {
        run.id: blobs.put_sections(run.space_of("index"), [b"", json.dumps(shared).encode()])
        for run in ledger.runs()
    }
    ledger.erase(ledger.stored("mon"), nights.fence)
    ledger.change(ledger.stored("tue"), expect={}, cache=indexes["tue"])

    def refresh():
        nights.publish("wed")
        index = blobs.put_sections(ledger.run("wed").space_of("index"), [b"", json.dumps(shared).encode()])
        ledger.change(ledger.stored("wed"), expect={}, cache=index)
        ledger.change(ledger.stored("tue"), expect={}, cache=None)
        blobs.delete([indexes["tue"]])

    assert shared.space not in unknown_spaces(ledger, blobs)
    just_before(monkeypatch, sharing, "by_space", refresh)
    assert shared.space not in unknown_spaces(ledger, blobs)


def test_adopt_does_without_a_run_that_is_half_deleted(nights, monkeypatch):
    monkeypatch.setattr(Ledger, "erase", Mock())
    nights.clean_up(keep=1)
    assert unknown_spaces(nights.ledger, nights.blobs) == []


def test_adopt_still_fails_if_it_cannot_tell_what_a_kept_run_shares(nights):
    nights.blobs.delete([nights.ledger.run("mon").manifest])
    with pytest.raises(BlobLostError):
        unknown_spaces(nights.ledger, nights.blobs)
