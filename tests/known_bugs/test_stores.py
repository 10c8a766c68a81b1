"""Open bugs of a cluster's stores."""

from tests.known_bugs.expected import open_bug, where_it_shows
from tests.runs.test_unknown_runs import give_up_on, is_there, write
from tests.storage.test_write_offs import last_night

__all__ = ["last_night"]


@open_bug("kn29")
def test_a_night_goes_on_after_two_stores_were_replaced(last_night):
    last_night.replace(last_night.holders())
    with where_it_shows():
        assert not last_night.is_waited_for()


@open_bug("op4")
def test_writing_off_the_lost_stores_frees_the_night_though_the_others_have_restarted(last_night):
    last_night.replace(lost := last_night.holders())
    last_night.restart([node for node in last_night.stores.nodes if node not in lost])
    last_night.write_off(lost)
    with where_it_shows():
        assert not last_night.is_waited_for()


@open_bug("sw1")
def test_a_write_off_spares_what_a_third_store_had_before_it_went_back_with_its_memory(last_night):
    lost, resumed = holders = last_night.holders()
    other = next(node for node in last_night.stores.nodes if node not in holders)
    last_night.forget(resumed)
    last_night.replace([lost, other])
    assert last_night.is_waited_for()
    last_night.write_off([lost, other])
    with where_it_shows():
        assert last_night.is_waited_for()


@open_bug("k39")
def test_a_run_that_failed_before_its_manifest_gives_up_what_it_would_have_published(nights):
    vectors = write(nights, nights.submit("monday"))
    give_up_on(nights, "monday", "failed")
    nights.submit("tuesday")
    nights.clean_up(keep=3)
    with where_it_shows():
        assert not is_there(nights, vectors)
