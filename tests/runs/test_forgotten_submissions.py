"""A catalog may go back while a run is taking its snapshot, and keep that snapshot's hold."""

import pytest

from graphquilt.errors import GraphquiltError
from tests.runs.test_unknown_runs import begin_an_epoch


@pytest.mark.parametrize("later_submissions", [0, 3])
@pytest.mark.parametrize("earlier_tries", [0, 1, 2])
def test_no_run_is_queued_with_a_number_that_the_catalog_has_forgotten(
    nights, pause, earlier_tries, later_submissions
):
    def submissions():
        entries = nights.ledger.catalog.scan("").items()
        return {key: entry.value for key, entry in entries if key.startswith(("order", "past/", "repeats/"))}

    def go_back():
        nights.ledger.catalog.commit(expect={}, put=backup, delete=list(submissions().keys() - backup.keys()))
        for number in range(later_submissions):
            nights.ledger.take_order(f"later-{number}", "elsewhere")

    nights.publish("first")
    for _ in range(earlier_tries):
        nights.ledger.take_order("late", "an earlier try")
    backup = submissions()
    pause(go_back)
    with pytest.raises(GraphquiltError, match="the catalog went back"):
        nights.submit("late")
    assert nights.ledger.queue() == []


@pytest.mark.parametrize("earlier_tries", [0, 1])
def test_a_restore_that_kept_the_submission_keeps_its_place(nights, pause, earlier_tries):
    for _ in range(earlier_tries):
        nights.ledger.take_order("kept", "an earlier try")
    pause(lambda: begin_an_epoch(nights))
    assert nights.submit("kept").order == earlier_tries + 1
