import pytest

from graphquilt.errors import LONGEST_MESSAGE, UsageError, brief, describe


@pytest.mark.parametrize("middle", ["t" * 9_000_000, "\udcff" * 1000, "\U0001f9f5" * 5000], ids=len)
def test_a_message_of_any_size_and_encoding_is_made_brief_and_keeps_both_ends(middle):
    message = brief(f"the type {middle} has mixed ids")
    assert len(message.encode().decode()) <= LONGEST_MESSAGE
    assert message.startswith("the type")
    assert message.endswith("has mixed ids")
    assert brief(message) == message


def test_only_an_unexpected_error_is_named_by_its_type():
    assert (describe(UsageError("no")), describe(ValueError("no"))) == ("no", "ValueError: no")
