import pytest

from graphquilt.method import tuning


@pytest.fixture
def any_number_of_landmarks(monkeypatch):
    """Lets `nodes_per_landmark` leave very few, so that a small graph can show what a partition does then."""
    monkeypatch.setattr(tuning, "FEWEST_LANDMARKS", 0)
