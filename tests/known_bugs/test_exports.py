"""Open bugs of the places to which exports, tables and groups are written."""

from tests.export.test_reused_places import exporters, is_spared, large_files, runs, visible, wake_unseen
from tests.known_bugs.expected import open_bug, where_it_shows

__all__ = ["exporters", "large_files", "runs"]


@open_bug("tb1")
def test_a_late_large_file_spares_an_export_whose_keys_may_not_list_uploads(
    runs, s3_url, large_files, monkeypatch
):
    confirmed = wake_unseen(runs, s3_url, monkeypatch)
    with where_it_shows():
        assert visible(s3_url) == confirmed


@open_bug("zc7")
def test_another_programs_upload_is_spared_though_it_has_the_name_of_an_exports_file(runs, s3_url):
    spared = is_spared(runs, s3_url, "vectors.txt")
    with where_it_shows():
        assert spared
