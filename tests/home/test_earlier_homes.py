"""A folder and a bucket of the last build of 0.4 come through an upgrade whole."""

import pytest

from tests import earlier_homes


@pytest.mark.parametrize("kind", ["folder", "bucket"])
def test_a_home_with_refreshes_and_a_stored_graph_opens_whole_and_is_continued(kind, tmp_path, request):
    home, beside = earlier_homes.upgraded(
        tmp_path, request.getfixturevalue("s3_url") if kind == "bucket" else None
    )
    earlier_homes.assert_whole(home, beside)
    earlier_homes.assert_continued(home, beside)
