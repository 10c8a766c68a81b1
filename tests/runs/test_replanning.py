"""A step may ask for another plan. The run then starts again, and ends the same whatever crashes."""

from contextlib import closing

import pytest

from graphquilt.driver.driver import MAX_RESTARTS
from tests.driver.simulation import Simulation
from tests.runs.commands import Commands

KILLED = -9
DIGEST_OF_FOUR = Simulation(0, faults=0, partitions=4).run().manifest.facts["digest"]


@pytest.fixture
def cli(tmp_path):
    return Commands(tmp_path)


@pytest.mark.parametrize("point", ["before-restart", "after-restart", "before-publication"])
def test_a_replanned_run_is_resumed_by_its_id_after_a_crash(cli, point):
    cli.run("a", expect=KILLED, TOY_REPLAN=4, GRAPHQUILT_CRASH_AT=point)
    assert "started again from its snapshot because it has 4 nodes" in cli.run("a", TOY_REPLAN=4)
    status = cli.status()
    assert status["digest"] == DIGEST_OF_FOUR
    assert status["reason"].endswith("because it has 4 nodes")
    assert [partition["saved"] for partition in status["partitions"]] == [True] * 4
    assert {count for task, count in cli.starts("a").items() if task.step == "train"} == {1}
    assert "is sound" in cli.call("verify")
    with closing(cli.home.catalog()) as catalog, closing(cli.home.blobs()) as blobs:
        assert len({key.split("/")[1] for key in catalog.scan("receipts/")}) == 1
        assert not [space for space in blobs.spaces() if space.endswith("gather") and "-1-" not in space]


def test_a_plan_that_never_settles_fails_the_run(cli):
    assert f"after {MAX_RESTARTS} restarts" in cli.run("a", expect=1, TOY_REPLAN="for ever")


def test_a_second_replan_does_not_hide_the_reason_for_the_first(cli):
    cli.run("a", expect=KILLED, TOY_REPLAN=4, GRAPHQUILT_CRASH_AT="after-restart")
    both = "started again from its snapshot because it has 4 nodes, and again because it has 5 nodes"
    assert both in cli.run("a", TOY_REPLAN=5)
    assert cli.status()["reason"] == both


def test_a_night_that_a_replan_makes_fresh_is_held(cli):
    cli.run("a")
    assert "could not continue the previous run" in cli.run("b", expect=3, TOY_REPLAN=4)
    status = cli.status("b")
    assert (status["state"], status["continues"], status["digest"]) == ("held", None, DIGEST_OF_FOUR)
    assert cli.current() == "a"
