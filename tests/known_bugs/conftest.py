import pytest

from tests.runs.commands import toy_environment
from tests.runs.conftest import nights
from tests.storage.conftest import authority

__all__ = ["authority", "nights"]


@pytest.fixture
def toy_pipeline(monkeypatch):
    for name, value in toy_environment().items():
        monkeypatch.setenv(name, value)
