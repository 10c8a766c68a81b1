"""Open bugs of what a rollback knows about the writers that it must stop."""

# ruff: noqa: F811

from contextlib import suppress

from graphquilt.cli.runs import rollback
from graphquilt.errors import GraphquiltError
from graphquilt.home import Home
from graphquilt.runs import backups
from tests.export.test_rollbacks import before_the_mark, fleet, run  # noqa: F401
from tests.known_bugs.expected import open_bug, where_it_shows


@open_bug("le1")
def test_a_rollback_knows_of_a_paused_writer_whose_path_was_used_on_another_disk(
    fleet, run, tmp_path, monkeypatch
):
    place = tmp_path / "place"

    def on_another_machine():
        ours = place.rename(tmp_path / "our-disk")
        run.groups("product", seeds=[1], out=place)
        rollback(Home(fleet.home))
        place.rename(tmp_path / "their-disk")
        ours.rename(place)

    before_the_mark(monkeypatch, place, on_another_machine)
    with suppress(GraphquiltError):
        run.groups("product", seeds=[1], out=place)
        with where_it_shows():
            assert not (place / "_SUCCESS").exists()


@open_bug("rb2")
def test_a_rollback_after_a_restore_stops_the_paused_export_of_a_night(fleet, tmp_path, monkeypatch):
    def restore_and_roll_back():
        backups.restore(Home(tmp_path / "backup"), Home(fleet.home))
        rollback(Home(fleet.home))

    fleet.publish("sun")
    fleet.request("mon", place := tmp_path / "place")
    backups.back_up(Home(fleet.home), Home(tmp_path / "backup"))
    before_the_mark(monkeypatch, place, restore_and_roll_back)
    with suppress(GraphquiltError):
        fleet.end_due()
    with where_it_shows():
        assert not (place / "_SUCCESS").exists()
