"""Open bugs of the runs that version 0.3 rolled back without recording it."""

# ruff: noqa: F811

from graphquilt.runs.exporting.client import ExportClient
from tests.export.test_exporter import fleet  # noqa: F401
from tests.known_bugs.expected import open_bug, where_it_shows


@open_bug("rb8")
def test_a_retry_does_not_export_a_run_that_0_3_rolled_back_to_the_same_input(fleet, tmp_path):
    fleet.publish("sun")
    export = fleet.request("mon", place := tmp_path / "place")
    ledger, unmarked = fleet.ledger, fleet.ledger.run("mon").model_dump_json().encode()
    ledger.roll_back()
    ledger.catalog.commit(expect={}, put={"runs/mon": unmarked})
    fleet.end_due()
    ExportClient(ledger, fleet.blobs, print, has_fleet=False).wait(export)
    with where_it_shows():
        assert not (place / "_SUCCESS").exists()
