"""What `graphquilt plan` says, against the runs that were measured."""

import csv
import json
from pathlib import Path

import pytest
from typer.testing import CliRunner

from graphquilt.cli import app
from graphquilt.settings import RunSettings
from graphquilt.tools.estimate import Fleet, estimate
from graphquilt.tools.synth import Recipe, write_graph

MEASURED = list(csv.DictReader((Path(__file__).parents[2] / "benchmarks/runs.csv").read_text().splitlines()))
NODES, EDGES = 2_100_000_000, 40_000_000_000
ORDINARY = Fleet(machines=200, cores=8, memory_gib=32, gbit=1, slowness=1.6)


def production(fleet=ORDINARY, edges=EDGES, kept_runs=3, **settings):
    return estimate(NODES, edges, fleet, RunSettings(**settings), kept_runs)


def plan_command(*flags):
    return CliRunner().invoke(app, ["plan", *flags], catch_exceptions=False).stdout


@pytest.mark.parametrize("run", MEASURED, ids="{0[edges]}-{0[machines]}x{0[cores]}-{0[gbit]}".format)
def test_it_warns_of_the_fleet_that_it_gets_wrong_and_is_within_25_percent_of_the_others(run):
    cores = int(run["cores"])
    fleet = Fleet(int(run["machines"]), cores, 4 * cores, float(run["gbit"]), float(run["slowness"]))
    settings = RunSettings(partitions=run["partitions"])
    found = estimate(int(run["nodes"]), int(run["edges"]), fleet, settings, kept_runs=3)
    assert (found.seconds == pytest.approx(float(run["seconds"]), rel=0.25)) != bool(found.warnings)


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


@pytest.mark.parametrize(("low_disk", "disk_gb"), [(False, 0.829), (True, 0.595)])
def test_it_asks_for_a_little_more_disk_than_continued_nights_took(low_disk, disk_gb):
    """By `benchmarks fleet rehearse --edges-each 2e6 --integer-ids`, with `keep_runs = 1`."""
    edges = 7_921_642
    found = estimate(edges // 19, edges, Fleet(4, 4, 16, 1), RunSettings(low_disk=low_disk), 1)
    assert disk_gb < found.disk_gb < 1.25 * disk_gb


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
        (["--nodes=2.1e8", "--machines=61", "--cores=4"], "outside what was measured: over 60 machines"),
        (["--nodes=2.1e9", "--machines=60"], "outside what was measured: a graph of over 6 B edges"),
        (["--nodes=2.1e8", "--machines=1"], "outside what was measured: more scratch than memory"),
        (["--nodes=2.1e8", "--machines=20", "--memory-gib=8"], "would not fit in 8 GiB"),
    ],
)
def test_the_command_warns(flags, warning):
    [line] = [line for line in plan_command("--edges=4e9", *flags).splitlines() if "warning" in line]
    assert warning in line
