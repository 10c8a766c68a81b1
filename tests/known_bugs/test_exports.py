"""Open bugs of the places to which exports, tables and groups are written."""

from tests.export.test_reused_places import exporters, large_files, named, runs, visible, wake_unseen
from tests.known_bugs.expected import open_bug, where_it_shows

__all__ = ["exporters", "large_files", "named", "runs"]


@open_bug("tb1")
def test_a_late_large_file_spares_an_export_whose_keys_may_not_list_uploads(
    runs, named, large_files, monkeypatch
):
    confirmed = wake_unseen(runs, named, monkeypatch)
    with where_it_shows():
        assert visible(named) == confirmed
