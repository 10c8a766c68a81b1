"""A leader that dies while it replans a run leaves its standby all that it needs."""

import pytest

from tests.driver.simulation import Simulation
from tests.runs.commands import Commands, toy_environment

DIGEST_OF_FOUR = Simulation(0, faults=0, partitions=4).run().manifest.facts["digest"]


@pytest.mark.parametrize("point", ["before-restart", "after-restart"])
def test_a_replanned_run_outlasts_a_leader_killed_at(idle_cluster, tmp_path, monkeypatch, point):
    crashed = tmp_path / "crashed"
    crash = {"GRAPHQUILT_CRASH_AT": point, "GRAPHQUILT_CRASH_ONCE": str(crashed)}
    for name, value in {**toy_environment(), **crash, "TOY_REPLAN": "4"}.items():
        monkeypatch.setenv(name, value)
    idle_cluster.up()
    cli = Commands(tmp_path, idle_cluster.home)
    cli.run("a")
    status = cli.status()
    assert crashed.exists()
    assert (status["digest"], len(status["partitions"])) == (DIGEST_OF_FOUR, 4)
    assert status["reason"] == "started again from its snapshot because it has 4 nodes"
