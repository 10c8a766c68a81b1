"""Open bugs of a cluster's stores."""

from tests.known_bugs.expected import open_bug, where_it_shows
from tests.storage.test_write_offs import last_night

__all__ = ["last_night"]


@open_bug("kn29")
def test_a_night_goes_on_after_two_stores_were_replaced(last_night):
    last_night.replace(last_night.holders())
    with where_it_shows():
        assert not last_night.is_waited_for()
