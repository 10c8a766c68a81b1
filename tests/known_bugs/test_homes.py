"""Open bugs of erasure."""

from graphquilt.runs import completion
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.runs.test_unknown_runs import is_there, write


@open_bug("wb2")
def test_a_cancelled_run_is_freed_while_two_stores_are_silent(nights, monkeypatch):
    work = write(nights, nights.submit("monday"))
    monkeypatch.setattr(type(nights.blobs), "disks", lambda _: {"up": "disk", "down": "", "off": ""})
    assert nights.command("cancel", "monday").exit_code == 0
    nights.clean_up(keep=1)
    with where_it_shows():
        assert not is_there(nights, work)


@open_bug("wb5")
def test_cancel_frees_a_run_whose_driver_died_as_it_published(nights):
    work = write(nights, run := nights.submit("monday"))
    completion.store(nights.blobs, run)
    assert nights.command("cancel", "monday").exit_code == 0
    with where_it_shows():
        assert not is_there(nights, work)
