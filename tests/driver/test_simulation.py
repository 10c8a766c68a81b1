import os
from functools import cache

import pytest

from graphquilt.driver.recorder import End
from graphquilt.storage.blobs import BlobRef
from tests.driver.simulation import Simulation

SEEDS = int(os.environ.get("GRAPHQUILT_SIMULATION_SEEDS", 300))


@cache
def calm_end(partitions: int) -> End:
    return Simulation(0, faults=0, partitions=partitions).run()


def other_saved_outputs(simulation: Simulation) -> list[BlobRef]:
    """These stay until the run ends. A stitch that is made again needs them, and only training gives them."""
    return [result.blobs["more"] for result in simulation.schedule.backlog.steps["train"].all_results()]


@pytest.mark.parametrize("seed", range(SEEDS))
def test_faults_cost_time_and_never_the_answer(seed):
    partitions = (1, 4, 10)[seed % 3]
    simulation = Simulation(seed, faults=1 + seed % 25, partitions=partitions)
    end = simulation.run()
    assert end.state == "published", end.reason
    assert end == calm_end(partitions)
    assert {
        *simulation.schedule.backlog.kept(),
        *other_saved_outputs(simulation),
    } <= simulation.blobs.data.keys()


@pytest.mark.parametrize("seed", range(SEEDS // 3))
def test_a_worker_that_fails_every_task_costs_time_and_never_the_answer(seed):
    assert Simulation(seed, faults=seed % 10, sick=True).run() == calm_end(10)


@pytest.mark.parametrize("seed", range(10))
def test_a_calm_run_starts_each_task_once_and_frees_all_its_scratch(seed):
    simulation = Simulation(seed, faults=0)
    simulation.run()
    assert set(simulation.starts.values()) == {1}
    assert simulation.failures == 0
    backlog = simulation.schedule.backlog
    assert set(backlog.stored()) == {*backlog.kept(), *other_saved_outputs(simulation)}


@pytest.mark.parametrize("seed", range(SEEDS // 3))
def test_changes_of_leader_cost_time_and_never_the_answer(seed):
    assert Simulation(seed, faults=seed % 25, leaders=4).run() == calm_end(10)


def test_a_seed_replays_exactly():
    first, second = Simulation(7, faults=20), Simulation(7, faults=20)
    first.run()
    second.run()
    assert (first.now, first.starts) == (second.now, second.starts)
