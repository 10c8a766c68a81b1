from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest

from support.services import Authority, Stores


@pytest.fixture(scope="session")
def authority(tmp_path_factory: pytest.TempPathFactory) -> Authority:
    return Authority(tmp_path_factory.mktemp("authority"))


@pytest.fixture
def stores(tmp_path: Path, authority: Authority) -> Iterator[Stores]:
    """Three nodes that are the test's own to break."""
    with closing(Stores(tmp_path, authority, 3)) as stores:
        yield stores


@pytest.fixture(scope="module")
def shared_stores(tmp_path_factory: pytest.TempPathFactory, authority: Authority) -> Iterator[Stores]:
    with closing(Stores(tmp_path_factory.mktemp("stores"), authority, 3)) as stores:
        yield stores
