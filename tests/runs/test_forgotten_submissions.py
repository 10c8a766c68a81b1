"""A catalog may go back while a run is taking its snapshot, and keep that snapshot's hold."""

import pytest

from graphquilt.errors import GraphquiltError
from graphquilt.runs.ledger import ORDER, past_key
from graphquilt.storage.catalog.ownership import IDENTITY_KEY


@pytest.mark.parametrize(
    ("is_a_repeat", "put", "delete"),
    [(False, {}, [past_key("late")]), (True, {ORDER: b"2"}, []), (True, {IDENTITY_KEY: b"a-2-b"}, [])],
    ids=["others have caught up", "the counter is behind", "neither shows it"],
)
def test_no_run_is_queued_with_a_number_that_the_catalog_has_forgotten(
    nights, pause, is_a_repeat, put, delete
):
    nights.publish("first")
    if is_a_repeat:
        nights.ledger.take_order("late", "an earlier try")
    pause(lambda: nights.ledger.catalog.commit(expect={}, put=put, delete=delete))
    with pytest.raises(GraphquiltError, match="the catalog went back"):
        nights.submit("late")
    assert nights.ledger.queue() == []


def test_a_restore_that_kept_the_submission_keeps_its_place(nights):
    assert nights.ledger.has_given_order(nights.submit("kept"), was_restored=True)
