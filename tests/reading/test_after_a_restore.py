"""An open run is that run for good, whatever its ID and its home's name have come to mean."""

import pytest

import graphquilt
from graphquilt import pin
from graphquilt.errors import UnknownRunError
from graphquilt.home import Home
from graphquilt.pin import connected
from graphquilt.published.export.options import ExportOptions
from graphquilt.runs import backups
from graphquilt.runs.exporting.client import ExportClient
from graphquilt.storage.catalog import HomeRestoredError
from tests.local_cluster import eventually
from tests.published_runs import publish, random_nodes
from tests.reading.test_forks import play


@pytest.fixture
def home(tmp_path):
    publish(home := tmp_path / "home", random_nodes(shopper=range(10)), run_id="monday")
    backups.back_up(Home(home), Home(tmp_path / "backup"))
    publish(home, random_nodes(shopper=range(11)), run_id="tuesday")
    return home


def test_a_forked_child_reads_its_parents_run(home):
    play(
        home,
        """
        from graphquilt.runs import backups
        run = graphquilt.open(home)
        backups.restore(Home(home + "/../backup"), Home(home))
        join(fork(lambda: run.vectors("shopper", [10])))
        """,
    )


def test_a_table_is_not_made_in_the_restored_home(home, tmp_path):
    with graphquilt.open(home) as run:
        backups.restore(Home(tmp_path / "backup"), Home(home))
        with pytest.raises(HomeRestoredError):
            run.similar_all("shopper", out=tmp_path / "table", workers=1)


def test_a_hold_is_taken_again_on_the_same_run_though_its_id_is_anothers(home, monkeypatch):
    monkeypatch.setattr(pin, "_CHECK_SECONDS", 0.01)
    with graphquilt.open(home) as run, connected(Home(home)) as (ledger, _):
        other = ledger.run("monday").model_copy(update={"id": "tuesday"})
        ledger.catalog.commit(expect={}, put={"runs/tuesday": other.model_dump_json().encode()})
        [first] = ledger.catalog.scan("holds/")
        run._pin._hold.let_lapse()
        eventually(lambda: first not in ledger.catalog.scan("holds/"))
        assert ledger.holds.spaces() == {"run-tuesday"}


def test_a_run_that_was_finished_again_is_not_the_one_that_is_open(home, tmp_path):
    with graphquilt.open(home) as run, connected(Home(home)) as (ledger, blobs):
        opened = ledger.run("tuesday")
        again = opened.changed(manifest=ledger.run("monday").manifest)
        ledger.catalog.commit(expect={}, put={"runs/tuesday": again.model_dump_json().encode()})
        with pytest.raises(UnknownRunError, match="these vectors"):
            ExportClient(ledger, blobs, print, has_fleet=False).export(
                opened, ExportOptions(place=f"{tmp_path}/out")
            )
        with pytest.raises(UnknownRunError, match="these vectors"):
            run.similar_all("shopper", out=tmp_path / "table", workers=1)
        with graphquilt.open(home) as other:
            assert other.chosen.key != run.chosen.key
