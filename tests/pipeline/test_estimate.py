"""What `graphquilt plan` says, against the runs that were measured."""

import json

import pytest
from typer.testing import CliRunner

from graphquilt.cli import app
from graphquilt.settings import RunSettings
from graphquilt.tools.estimate import MEASURED, Fleet, estimate, rates
from graphquilt.tools.synth import Recipe, write_graph

NODES, EDGES = 2_100_000_000, 40_000_000_000
ORDINARY = Fleet(machines=200, cores=8, memory_gib=32, gbit=1, slowness=1.6)


def production(fleet=ORDINARY, edges=EDGES, kept_runs=3, **settings):
    return estimate(NODES, edges, fleet, RunSettings(**settings), kept_runs)


def plan_command(*flags):
    return CliRunner().invoke(app, ["plan", *flags], catch_exceptions=False).stdout


@pytest.mark.parametrize("run", MEASURED, ids="{0.edges:g}-{0.fleet.machines}x{0.fleet.cores}".format)
def test_it_is_within_25_percent_of_each_measured_night(run):
    edges = int(run.edges)
    found = estimate(edges // 19, edges, run.fleet, RunSettings(partitions=run.partitions), kept_runs=3)
    assert found.seconds == pytest.approx(run.fresh, rel=0.25) and not found.warnings
    assert run.continued is None or found.continued_seconds == pytest.approx(run.continued, rel=0.25)


def test_the_fit_gives_no_work_a_negative_cost():
    assert min(*rates("fresh"), *rates("continued")) >= 0


def test_plan_is_within_25_percent_of_the_night_of_4_b_edges_or_warns():
    found = estimate(211_000_000, 4_010_000_000, Fleet(60, 4, 16, 10, 1), RunSettings(partitions=1024), 3)
    assert found.warnings or found.seconds == pytest.approx(255.7, rel=0.25)


def test_the_link_matters_only_between_machines():
    alone = ORDINARY._replace(machines=1)
    assert production(alone).seconds == production(alone._replace(gbit=0.001)).seconds
    assert production(ORDINARY._replace(gbit=0.1)).seconds > 2 * production().seconds


def test_smaller_tasks_need_less_memory():
    assert production(task_memory_gib=0.5).memory_gib < production().memory_gib < 2.5 * ORDINARY.cores


def test_every_kept_run_takes_at_least_two_copies_of_its_vectors():
    added = production(kept_runs=2).disk_gb - production(kept_runs=1).disk_gb
    assert added * ORDINARY.machines > 2 * 128 * NODES / 1e9


@pytest.mark.parametrize(("machines", "copies"), [(3, 2), (4, 3)])
def test_the_third_copy_of_every_kept_run_is_counted(machines, copies):
    def taken_by_a_run(fleet):
        return fleet.machines * (
            production(fleet, kept_runs=2).disk_gb - production(fleet, kept_runs=1).disk_gb
        )

    one_copy = taken_by_a_run(ORDINARY._replace(machines=1))
    assert taken_by_a_run(ORDINARY._replace(machines=machines)) == pytest.approx(copies * one_copy)


def test_the_cache_saves_time_and_takes_disk():
    usual, frugal = production(), production(low_disk=True)
    assert usual.continued_seconds < usual.seconds == frugal.continued_seconds
    assert frugal.disk_gb < usual.disk_gb


@pytest.mark.parametrize(("low_disk", "disk_gb"), [(False, 1.073), (True, 0.877)])
def test_it_asks_for_a_little_more_disk_than_continued_nights_took(low_disk, disk_gb):
    """By `benchmarks fleet rehearse --edges-each 2e6 --integer-ids`, with `keep_runs = 1`."""
    edges = 7_921_642
    found = estimate(edges // 19, edges, Fleet(4, 4, 16, 1), RunSettings(low_disk=low_disk), 1, 10)
    assert disk_gb < found.disk_gb < 1.25 * disk_gb


def test_it_asks_for_a_little_more_disk_than_192_machines_took_for_a_lake_with_uuids():
    found = estimate(68_000_000, 1_300_000_000, Fleet(192, 1, 4, 10), RunSettings(), kept_runs=2)
    assert 700 < found.disk_gb * 192 / 1.3 < 1.25 * 700


def test_it_does_not_promise_the_night_that_stalled_on_full_disks():
    assert (
        estimate(34_000_000, 645_000_000, Fleet(8, 2, 8, 10), RunSettings(), 1, input_bytes=0).disk_gb > 24.7
    )


@pytest.mark.parametrize(
    ("edges", "partitions", "fleet", "peak_gb"),
    [(665_000_000, 256, Fleet(12, 2, 8, 10), 4.0), (1_300_000_000, 512, Fleet(192, 1, 4, 10), 3.1)],
)
def test_it_asks_for_a_little_more_memory_than_machines_took(edges, partitions, fleet, peak_gb):
    found = estimate(edges // 19, edges, fleet, RunSettings(partitions=partitions), kept_runs=1)
    assert peak_gb < found.machine_memory_gib * 2**30 / 1e9 < 1.25 * peak_gb


def test_a_sparse_graph_is_priced_by_its_nodes():
    assert production(edges=NODES).seconds > production().seconds / 2


def test_the_command_counts_a_graph(tmp_path):
    written = write_graph(str(tmp_path / "graph"), Recipe(edges=5000), 1)
    counted = json.loads(plan_command(str(tmp_path / "graph"), "--json"))
    assert (counted["nodes"], counted["edges"], counted["warnings"]) == (written.nodes, written.edges, [])


@pytest.mark.parametrize(
    ("flags", "warning"),
    [
        (["--machines=20"], "the number of nodes is a guess"),
        (["--nodes=2.1e8", "--machines=1000", "--cores=2"], " machines\n"),
        (["--nodes=2.1e8", "--machines=20", "--cores=16", "--memory-gib=64"], "cores on each machine"),
        (["--nodes=2.1e9", "--machines=60"], "outside what was measured: a graph of over"),
        (["--nodes=2.1e8", "--machines=1"], "outside what was measured: more scratch than memory"),
        (["--nodes=2.1e8", "--machines=20", "--memory-gib=8"], "would not fit in 8 GiB"),
    ],
)
def test_the_command_warns(flags, warning):
    assert warning in plan_command("--edges=4e9", *flags).partition("warning")[2]
    assert (
        warning
        not in plan_command("--edges=1e9", "--nodes=5e7", "--machines=20", "--cores=2").partition("warning")[
            2
        ]
    )
