"""Open bugs of machines that are lost, replaced or copied."""

from graphquilt.cluster.marks import Mark
from graphquilt.storage.catalog.head import Head
from tests.cluster.test_vouching import EPOCH, THREE_MACHINES, empty, may_start, sound
from tests.known_bugs.expected import open_bug, where_it_shows

__all__ = ["may_start"]


@open_bug("we5")
def test_two_sound_machines_need_no_empty_third(may_start):
    running = sound("c", commit=2, catalog_has_run=True, marks_heard_alone=[Mark("b", EPOCH, Head(2))])
    assert may_start(THREE_MACHINES, empty("b"), running)
    with where_it_shows():
        assert may_start(THREE_MACHINES, running)
