"""Open bugs of a cluster's stores."""

from tests.known_bugs.expected import open_bug, where_it_shows
from tests.runs.test_unknown_runs import give_up_on, is_there, write


@open_bug("k39")
def test_a_run_that_failed_before_its_manifest_gives_up_what_it_would_have_published(nights):
    vectors = write(nights, nights.submit("monday"))
    give_up_on(nights, "monday", "failed")
    nights.submit("tuesday")
    nights.clean_up(keep=3)
    with where_it_shows():
        assert not is_there(nights, vectors)
