"""The order in which a drain copies, and when it lets a worker go."""

from unittest.mock import Mock

import pytest

from graphquilt.driver import drains
from graphquilt.driver.health import Health
from graphquilt.storage.blobs import BlobRef
from graphquilt.storage.blobs.disk import Copies
from tests.driver.fakes import FakeEngine, toy_fleet

SHARED, LAST, SAFE = (BlobRef("run.scratch", digest, 1, 0, 1, 0) for digest in "abc")


class Scene:
    """The engine has just dropped the worker "spot", whose store says that it is leaving."""

    def __init__(self, monkeypatch):
        self.now = 0.0
        monkeypatch.setattr(drains, "time", Mock(monotonic=lambda: self.now))
        self.elsewhere = {SHARED: 1, LAST: 0, SAFE: 2}
        self.copied = []
        self.blobs = Mock(copies=2, leaving=set, repair=self._repair)
        self.blobs.examine = lambda refs, **_: [Copies(self.elsewhere[ref], 0) for ref in refs]
        self.fleet = toy_fleet(FakeEngine(), self.blobs, Health())
        self._drains = drains.Drains(self.fleet)
        self.fleet.engine.join("spot", 1)
        self.wait(1)
        self.fleet.engine.leave("spot")

    def wait(self, seconds):
        for _ in range(seconds):
            self.now += 1
            self._drains.look()
            self._drains.hand_over()

    def _repair(self, refs, **_):
        assert "spot" in self.fleet.stores
        self.copied += refs
        self.elsewhere |= dict.fromkeys(refs, 2)
        return []


@pytest.fixture
def scene(monkeypatch):
    return Scene(monkeypatch)


def test_last_copies_are_moved_first_and_then_the_worker_is_released(scene):
    with scene.fleet.keeping(lambda: [SHARED, LAST, SAFE]):
        scene.wait(2)
    assert scene.copied == [LAST, SHARED]
    scene.blobs.release.assert_called_once_with(["spot"])


def test_a_worker_is_kept_while_a_new_driver_reads_its_receipts(scene):
    scene.wait(10)
    scene.blobs.release.assert_not_called()
    scene.fleet.ledger.queue = list
    scene.wait(1)
    scene.blobs.release.assert_called_once_with(["spot"])
