import time
from contextlib import closing

import pytest

from graphquilt.storage.sqlite import SqliteCatalog


@pytest.fixture
def leased(tmp_path):
    with closing(SqliteCatalog(tmp_path / "catalog")) as catalog:
        lease = catalog.grant(600)
        catalog.commit(expect={}, put={"key": b"1"}, lease=lease)
        yield catalog, lease


@pytest.mark.parametrize("step", [-7200, 7200])
def test_a_step_of_the_wall_clock_ends_no_lease(leased, monkeypatch, step):
    catalog, lease = leased
    now = time.time()
    monkeypatch.setattr(time, "time", lambda: now + step)
    assert catalog.get("key")
    assert catalog.renew(lease)


def test_a_lease_does_not_outlive_a_reboot(leased, monkeypatch):
    catalog, lease = leased
    now = time.monotonic()
    monkeypatch.setattr(time, "monotonic", lambda: now - 7200)
    assert catalog.get("key") is None
    assert not catalog.renew(lease)
