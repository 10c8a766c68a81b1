"""What one version accepted, in a run's record or in graphquilt.toml, the next must still read."""

import pytest

from graphquilt.errors import UsageError
from graphquilt.home import Config
from graphquilt.settings import RunSettings, parse_toml


def test_the_record_of_a_run_of_version_0_2_is_still_read():
    recorded = '{"seed": 7, "stitches": 16, "start": "random", "checkpoint_pairs": 1000}'
    assert RunSettings.model_validate_json(recorded).seed == 7


def test_a_retired_setting_is_ignored_and_a_misspelt_one_is_refused():
    config = parse_toml(b"[run]\nseed = 7\nstitches = 16\nrefresh_nights = 1", Config, source="it")
    assert config.run_settings({}) == RunSettings(seed=7)
    with pytest.raises(UsageError, match="no such setting"):
        parse_toml(b"[run]\nstiches = 16", Config, source="it")
