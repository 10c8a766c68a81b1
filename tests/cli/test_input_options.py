import pytest

from graphquilt.cli.options import input_settings
from graphquilt.errors import UsageError
from graphquilt.settings import InputSettings


def test_flags_override_only_the_settings_that_they_name():
    configured = InputSettings(columns={"src": "a", "dst": "b"}, csv_ids="string", csv_header=True)
    chosen = input_settings(configured, ["dst=x=y"], ["relation=saw"], csv_ids=None, csv_header=False)
    assert chosen == InputSettings(
        columns={"src": "a", "dst": "x=y"}, defaults={"relation": "saw"}, csv_ids="string", csv_header=False
    )


@pytest.mark.parametrize(("column", "complaint"), [("src", "COLUMN=VALUE"), ("source=a", "source")])
def test_a_mistaken_flag_is_named(column, complaint):
    with pytest.raises(UsageError, match=complaint):
        input_settings(InputSettings(), [column], None)
