"""A compaction's first part comes long before its others."""

from tests.following.shop import Shop, hour
from tests.known_bugs.expected import open_bug, where_it_shows


@open_bug("lg6")
def test_a_part_with_under_a_tenth_of_its_original_counts_once_when_that_has_gone(tmp_path):
    shop = Shop(tmp_path)
    shop.night()
    old = shop.files[original := "date=2027-01-09/a"]
    with shop.looking() as look:
        shop.write("date=2027-01-10/first", old[:300], hour(0))
        look()
        shop.write("date=2027-01-10/rest", old[300:])
        shop.remove(original)
        for _ in range(3):
            look()
    with where_it_shows():
        assert shop.degrees() == shop.expected()
