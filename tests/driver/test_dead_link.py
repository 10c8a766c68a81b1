"""A guest's only two workers, which cannot reach each other's scratch."""

from unittest.mock import Mock

import pytest

from graphquilt.driver.guest import LEFT_OUT_SECONDS, WithoutDeadLink
from graphquilt.driver.requests import TaskFailure
from graphquilt.engines import Machine, Report
from graphquilt.errors import BlobUnreachedError


class Scene:
    def __init__(self, names: str) -> None:
        self.now = 0.0
        self.listed = {name: Machine(1, "toy", store_url=f"https://{name}") for name in names}
        self._inner = Mock(machines=lambda: self.listed)
        self._engine = WithoutDeadLink(self._inner, lambda: self.now)

    def miss(self, machine: str, store: str) -> None:
        heard: list[Report] = []
        self._engine.submit([], heard.append)
        failure = TaskFailure.of(BlobUnreachedError(["digest"], unreached=[store]))
        report = Report(0, "answered", machine, failure.model_dump_json())
        self._inner.submit.call_args.args[1](report)
        assert heard == [report]

    def fit(self) -> str:
        return "".join(name for name, machine in self._engine.machines().items() if machine.store_url)


@pytest.fixture
def cut() -> Scene:
    scene = Scene("ab")
    scene.miss("b", "a")
    return scene


def test_one_of_the_two_is_left_out_for_a_while(cut: Scene) -> None:
    assert cut.fit() == "b"
    cut.miss("a", "b")  # One of its tasks was still running.
    assert cut.fit() == "b"
    cut.now += LEFT_OUT_SECONDS
    assert cut.fit() == "ab"


def test_it_is_back_when_the_other_goes_or_a_third_comes(cut: Scene) -> None:
    cut.listed["c"] = cut.listed["b"]
    assert cut.fit() == "abc"
    del cut.listed["b"], cut.listed["c"]
    assert cut.fit() == "a"


def test_it_is_back_once_it_has_restarted(cut: Scene) -> None:
    cut.listed["a"] = cut.listed["a"]._replace(address="another")
    assert cut.fit() == "ab"


@pytest.mark.parametrize(("names", "store"), [("ab", "a"), ("abc", "b")])
def test_nobody_is_left_out_for_a_miss_of_its_own_store_or_where_there_is_a_relay(names, store) -> None:
    scene = Scene(names)
    scene.miss("a", store)
    assert scene.fit() == names
