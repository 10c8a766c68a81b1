"""Open bugs of a driver."""

import time

from graphquilt.driver.recorder import Deadlines
from tests.known_bugs.expected import open_bug, where_it_shows


@open_bug("hi4")
def test_a_deadline_passes_while_there_is_no_leader(nights):
    nights.submit("night", deadline=600)
    all_but_a_second = 599 - nights.ledger.seconds_used(nights.ledger.run("night"))
    Deadlines(nights.ledger, nights.fence, clock=iter([0, all_but_a_second]).__next__).keep_time()
    assert nights.ledger.run("night").state == "running"
    time.sleep(2)
    Deadlines(nights.ledger, nights.fence, clock=lambda: all_but_a_second + 2).keep_time()
    with where_it_shows():
        assert nights.ledger.run("night").state == "failed"
