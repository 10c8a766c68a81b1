"""A follower has only the times by which to tell new rows from copies of the night's."""

import pytest

from tests.following.shop import Shop, hour, purchases
from tests.known_bugs.expected import open_bug, where_it_shows

YESTERDAY, TODAY = "date=2027-01-09", "date=2027-01-10"


def after_one_step(shop: Shop):
    with shop.followed() as follower:
        follower.says("step night.1")
        return shop.degrees()


@open_bug("fw1")
@pytest.mark.parametrize("dated", [True, False])
def test_a_copy_of_the_nights_rows_is_not_counted_again(tmp_path, dated):
    shop = Shop(tmp_path, dated=dated)
    shop.write(f"{YESTERDAY}/wrong-clock", purchases([1, 2, 3], 1, 400 * 1440))
    shop.night()
    shop.write(f"{TODAY}/0", hour(0))
    expected = shop.expected()
    shop.write(f"{YESTERDAY}/compacted", shop.files[f"{YESTERDAY}/a"], shop.files[f"{YESTERDAY}/wrong-clock"])
    degrees = after_one_step(shop)
    with where_it_shows():
        assert degrees == expected


@open_bug("fw2")
def test_one_fast_clock_in_the_night_hides_no_new_row(tmp_path):
    shop = Shop(tmp_path)
    shop.write(f"{YESTERDAY}/fast-clock", purchases(1, 1, minutes=30))
    shop.night()
    shop.write(f"{TODAY}/0", hour(0))
    degrees = after_one_step(shop)
    with where_it_shows():
        assert degrees == shop.expected()
