"""What `graphquilt plan` says, against the plan that really runs and the runs that were measured."""

import csv
import json
from pathlib import Path

import pytest
from typer.testing import CliRunner

from graphquilt.cli import app
from graphquilt.pipeline.estimate import (
    Fleet,
    Job,
    disk_gb,
    fewest_machines,
    memory_gib,
    run_seconds,
    step_costs,
)
from graphquilt.pipeline.rates import RATES
from graphquilt.settings import RunSettings
from graphquilt.synth import Recipe, write_graph

MEASURED = list(csv.DictReader((Path(__file__).parents[2] / "benchmarks/runs.csv").read_text().splitlines()))
FAST_LINK = 10
"""In Gbit/s. The measured machines' links were not what limited them."""
PRODUCTION = Job(2_100_000_000, 40_000_000_000, "full", RunSettings())
ORDINARY = Fleet(machines=600, cores=8, gbit=1, slowness=1.6)


def plan_command(*flags):
    words = ["plan", "--nodes=2.1e9", "--edges=40e9", "--machines=600", *flags]
    return CliRunner().invoke(app, words, catch_exceptions=False).stdout


@pytest.mark.parametrize("night", RATES)
def test_every_step_has_a_rate_and_every_rate_a_step(night):
    jobs = [Job(edges // 19, edges, night, RunSettings()) for edges in (5000, 40_000_000_000)]
    assert {name.split("-")[0] for job in jobs for name in job.steps} == set(RATES[night])


@pytest.mark.parametrize("run", MEASURED, ids="{0[edges]}-{0[machines]}x{0[cores]}-{0[night]}".format)
def test_it_is_within_25_percent_of_each_measured_run(run):
    job = Job(int(run["nodes"]), int(run["edges"]), run["night"], RunSettings(partitions=run["partitions"]))
    seconds = float(run["seconds"])
    crashes_per_hour = int(run["crashes"]) * 3600 / seconds
    fleet = Fleet(int(run["machines"]), int(run["cores"]), FAST_LINK, crashes_per_hour=crashes_per_hour)
    assert run_seconds(job, fleet) == pytest.approx(seconds, rel=0.25)


@pytest.mark.parametrize("machines", [1, 2, 60, 600, 4096])
@pytest.mark.parametrize("gbit", [0.1, 1, 100])
def test_no_step_is_quicker_than_the_cores_and_the_links_allow(machines, gbit):
    fleet = Fleet(machines, 8, gbit)
    for cost in step_costs(PRODUCTION, fleet):
        assert cost.seconds >= max(cost.cpu_seconds / fleet.slots, cost.network_gb * 8 / gbit / machines)


def test_one_machine_needs_no_network():
    alone = ORDINARY._replace(machines=1)
    assert sum(cost.network_gb for cost in step_costs(PRODUCTION, alone)) == 0
    assert run_seconds(PRODUCTION, alone) == run_seconds(PRODUCTION, alone._replace(gbit=0.001))


def test_a_slow_link_becomes_the_bound():
    steps = {cost.step: cost for cost in step_costs(PRODUCTION, ORDINARY._replace(gbit=0.1))}
    assert steps["train"].bound_by == "network"


def test_crashes_cost_time():
    assert run_seconds(PRODUCTION, ORDINARY._replace(crashes_per_hour=60)) > run_seconds(PRODUCTION, ORDINARY)


def test_the_fewest_machines_meet_the_deadline_and_one_fewer_do_not():
    fewest = fewest_machines(PRODUCTION, ORDINARY, 7200)
    enough, short = (run_seconds(PRODUCTION, ORDINARY._replace(machines=n)) for n in (fewest, fewest - 1))
    assert enough <= 7200 < short
    assert fewest_machines(PRODUCTION, ORDINARY, 10) is None


def test_smaller_tasks_need_less_memory():
    smaller = Job(2_100_000_000, 40_000_000_000, "full", RunSettings(task_memory_gib=0.5))
    assert memory_gib(smaller, ORDINARY) < memory_gib(PRODUCTION, ORDINARY) < 2 * ORDINARY.cores


def test_every_kept_run_takes_at_least_two_copies_of_its_vectors():
    one, two = (sum(disk_gb(PRODUCTION, ORDINARY, kept)) * ORDINARY.machines for kept in (1, 2))
    assert two - one > 2 * 128 * PRODUCTION.nodes / 1e9


def test_a_sparse_graph_is_priced_by_its_nodes():
    sparse = Job(2_100_000_000, 2_100_000_000, "full", RunSettings())
    assert run_seconds(sparse, ORDINARY) > run_seconds(PRODUCTION, ORDINARY) / 2


def test_the_command_counts_a_graph(tmp_path):
    written = write_graph(str(tmp_path / "graph"), Recipe(edges=5000), 1)
    counted = json.loads(CliRunner().invoke(app, ["plan", str(tmp_path / "graph"), "--json"]).stdout)
    assert (counted["nodes"], counted["edges"]) == (written.nodes, written.edges)


def test_the_command_shows_both_nights_and_says_when_memory_is_short():
    shown = plan_command()
    assert all(words in shown for words in ("8,192 partitions", "The full run", "The incremental run"))
    assert "would not fit" not in shown
    assert "would not fit in 8 GiB" in plan_command("--memory-gib=8")


def test_the_export_is_estimated_in_either_precision_and_may_be_bound_by_its_destination():
    def export(*flags):
        return json.loads(plan_command("--json", *flags))["export"]

    assert export()["gb"] == pytest.approx(1100, rel=0.05)
    assert export("--precision=float16")["gb"] == pytest.approx(600, rel=0.05)
    slow = export("--export-gbit=8")
    assert (slow["bound_by"], slow["seconds"]) == ("destination", pytest.approx(slow["gb"], rel=0.01))
