"""Open bugs of the places to which exports, tables and groups are written."""

from graphquilt.published.export import places
from tests.export.test_reused_places import exporters, runs, visible, wake_after_the_last_look  # noqa: F401
from tests.known_bugs.expected import open_bug, where_it_shows


@open_bug("tb1")
def test_a_late_file_that_is_too_large_to_copy_spares_the_next_export(runs, s3_url, monkeypatch):  # noqa: F811
    for limit in "_LARGEST_COPY", "_LARGEST_CREATE":
        monkeypatch.setattr(places, limit, 10)
    confirmed = wake_after_the_last_look(runs, s3_url, monkeypatch, "npy")
    with where_it_shows():
        assert visible(s3_url) == confirmed
