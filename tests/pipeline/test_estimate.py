"""What `graphquilt plan` says, against the plan that really runs and the runs that were measured."""

import json

import pytest
from typer.testing import CliRunner

from graphquilt.cli import app
from graphquilt.dataflow.tasks import RunSpec
from graphquilt.inputs.splits import Snapshot
from graphquilt.pipeline.estimate import Fleet, Job, estimate, fewest_machines
from graphquilt.pipeline.plan import plan
from graphquilt.settings import RunSettings
from graphquilt.storage.blobs import BlobRef
from graphquilt.synth import Recipe, write_graph

MARKET = Job.of(15_800_000, 300_000_000, RunSettings())
PRODUCTION = Job.of(2_100_000_000, 40_000_000_000, RunSettings())
SMALL = Fleet(machines=144, cores=1, memory_gib=4, gbit=10)
ORDINARY = Fleet(machines=600, cores=8, memory_gib=32, gbit=1, slowness=1.6)


def test_every_step_of_a_run_is_estimated():
    sizes = {"edge_rows": MARKET.edges, "node_rows": MARKET.nodes, "splits": MARKET.splits}
    snapshot = Snapshot(source="", fingerprint="", listing=BlobRef("", "", 0, 0, 0, 0), **sizes)
    steps = plan(RunSpec(snapshot=snapshot, settings=RunSettings()))
    assert [cost[:3] for cost in estimate(MARKET, SMALL).steps] == [(s.name, s.stage, s.tasks) for s in steps]


@pytest.mark.parametrize(("machines", "measured"), [(36, 92.7), (144, 38.3), (197, 36.4)])
def test_it_is_within_30_percent_of_the_measured_runs(machines, measured):
    assert estimate(MARKET, SMALL._replace(machines=machines)).seconds == pytest.approx(measured, rel=0.3)


def test_a_slow_link_becomes_the_bound():
    steps = {cost.step: cost for cost in estimate(MARKET, SMALL._replace(gbit=0.1)).steps}
    assert steps["stitch-1"].bound_by == "network"


def test_the_fewest_machines_meet_the_deadline_and_one_fewer_do_not():
    fewest = fewest_machines(PRODUCTION, ORDINARY, 7200)
    enough, short = (estimate(PRODUCTION, ORDINARY._replace(machines=n)) for n in (fewest, fewest - 1))
    assert enough.seconds <= 7200 < short.seconds
    assert fewest_machines(PRODUCTION, ORDINARY, 10) is None


def test_it_says_when_memory_is_short():
    assert estimate(PRODUCTION, ORDINARY).fits_memory
    assert not estimate(PRODUCTION, ORDINARY._replace(memory_gib=8)).fits_memory


def test_a_sparse_graph_gets_more_partitions_for_its_rows():
    assert Job.of(21_000_000_000, 21_100_000_000, RunSettings()).partitions > PRODUCTION.partitions


def test_the_command_counts_a_graph_or_takes_its_size(tmp_path):
    written = write_graph(str(tmp_path / "graph"), Recipe(edges=5000), 1)
    counted = json.loads(CliRunner().invoke(app, ["plan", str(tmp_path / "graph"), "--json"]).stdout)
    assert (counted["nodes"], counted["edges"]) == (written.nodes, written.edges)
    table = CliRunner().invoke(app, ["plan", "--nodes=2.1e9", "--edges=40e9", "--machines=600"]).stdout
    assert "8,192 partitions" in table
    assert "would meet 6 hours" in table


def test_the_export_is_estimated_in_either_precision_and_may_be_bound_by_its_destination():
    def export(*flags):
        words = ["plan", "--nodes=2.1e9", "--edges=40e9", "--machines=600", "--json", *flags]
        return json.loads(CliRunner().invoke(app, words).stdout)["export"]

    assert export()["gb"] == pytest.approx(1100, rel=0.05)
    assert export("--precision=float16")["gb"] == pytest.approx(600, rel=0.05)
    slow = export("--export-gbit=8")
    assert (slow["bound_by"], slow["seconds"]) == ("destination", pytest.approx(slow["gb"], rel=0.01))
