"""What a machine needs."""

from tests.known_bugs.expected import open_bug, where_it_shows
from tests.pipeline.test_estimate import ORDINARY, production


@open_bug("k48")
def test_the_full_size_needs_under_two_gib_a_core():
    needed = production().memory_gib
    with where_it_shows():
        assert needed < 2 * ORDINARY.cores
