"""A run too large for `erase` to read all its ids."""

# ruff: noqa: F811

import pytest

from graphquilt import UsageError
from graphquilt.published import near_ids
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.runs.test_lists_to_erase import erase, first_night  # noqa: F401


@open_bug("jp1")
def test_an_id_in_other_mixed_capitals_is_refused_in_a_large_run_too(erase, monkeypatch):
    monkeypatch.setattr(near_ids, "_MOST_NODES_COMPARED", 0)
    with where_it_shows(pytest.fail.Exception), pytest.raises(UsageError, match="though 'McCoy"):
        erase("first\nmccoy@shop.example")
