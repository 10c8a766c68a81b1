"""Open bugs of scratch."""

from tests.known_bugs.expected import open_bug, where_it_shows
from tests.runs.test_scratch import is_repeated_under_low_disk


@open_bug("kn27")
def test_low_disk_keeps_a_checkpoint_on_bare_machines():
    is_repeated = is_repeated_under_low_disk(is_in_home=False)
    with where_it_shows():
        assert not is_repeated
