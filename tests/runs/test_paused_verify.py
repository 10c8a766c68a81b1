"""`verify` is paused until its hold has ended, while later runs push out the one that it reads."""

import pytest

from graphquilt.runs import copies
from graphquilt.storage.catalog.holds import Holds


@pytest.fixture
def paused(nights, monkeypatch):
    verify = copies.verify

    def after_a_pause(*arguments):
        nights.ledger.catalog.delete_prefix("holds/")
        nights.ledger.catalog.delete_prefix("lasting/")
        nights.publish("b", "c")
        nights.clean_up(keep=1)
        return verify(*arguments)

    nights.publish("a")
    monkeypatch.setattr(copies, "verify", after_a_pause)


def test_in_a_folder_it_keeps_its_run(nights, paused):
    assert nights.command("verify", "--run", "a").exit_code == 0
    assert [run.id for run in nights.ledger.runs()] == ["a", "c"]
    assert nights.clean_up(keep=1) == ["c"]


def test_where_it_can_lock_nothing_it_does_not_call_a_deleted_run_sound(nights, paused, monkeypatch):
    monkeypatch.setattr(Holds, "lock", lambda *_: None)
    verified = nights.command("verify", "--run", "a")
    assert "is sound" not in verified.stdout
    assert "deleted while" in str(verified.exception)
