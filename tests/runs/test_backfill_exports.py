"""Which exports let retention delete a backfill."""

from graphquilt.published.export.options import ExportOptions, TableOptions
from graphquilt.runs.exporting.records import ExportRecord, Exports
from tests.runs.test_dates import night


def test_only_its_own_export_ends_a_backfills_protection(nights):
    def record(run_id, state, *, with_run=False, table=None):
        run = nights.ledger.run(run_id)
        export = ExportRecord.of(run, ExportOptions(place="/out", table=table), with_run=with_run)
        Exports(nights.ledger).put(export.model_copy(update={"state": state}))

    night(nights, "current", date=10)
    for day, run_id in enumerate(["failed", "tabulated", "exported", "last"]):
        night(nights, run_id, date=day, backfill=True)
    record("failed", "failed", with_run=True)
    record("failed", "complete")
    table = TableOptions(type="a", among="b", k=1, with_bias=False, code_version="1")
    record("tabulated", "complete", table=table)
    record("exported", "complete", with_run=True)
    assert nights.clean_up(keep=1) == ["current", "failed", "tabulated", "last"]
