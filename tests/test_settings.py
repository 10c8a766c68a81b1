"""A run's record holds its settings, so what one version accepted the next must still read."""

from graphquilt.settings import RunSettings


def test_the_most_stitches_that_version_0_2_allowed_are_still_read():
    assert RunSettings.model_validate_json('{"stitches": 16}').stitches == 16
