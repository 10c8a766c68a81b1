"""Open bugs of a cluster's catalog, and of the rehearsal of its restore."""

import re
import shutil

from graphquilt.cluster import local
from graphquilt.cluster.membership.panel import Panel
from graphquilt.home import ClusterDescription, Home
from graphquilt.pin import connected
from graphquilt.published.export import places
from graphquilt.published.export.options import ExportOptions
from graphquilt.runs.exporting.records import Exports
from graphquilt.runs.patience import patiently
from graphquilt.runs.pipeline_loader import PIPELINE_VARIABLE
from graphquilt.runs.submission import Submission, Submitter
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.local_cluster import LocalCluster, eventually
from tests.runs.commands import Commands


def panel_of(member, roles, **settings):
    """A node's zone is the first letter of its name."""
    nodes = [{"name": name, "zone": name[0], "roles": each.split()} for name, each in roles.items()]
    cluster = ClusterDescription(nodes=nodes, **settings)
    return Panel.of(cluster, cluster.node(member))


@open_bug("kn10")
def test_three_members_go_on_without_a_zone_and_one_more_store():
    roles = ["catalog coordinator worker", "store", "store"]
    panel = panel_of("b0", {f"{zone}{n}": each for zone in "abc" for n, each in enumerate(roles)}, copies=3)
    assert panel.can_vouch(panel.names & {"b1", "c0", "c1", "c2"}, panel.members)
    with where_it_shows():
        assert panel.can_vouch(panel.names & {"b2", "c0", "c1", "c2"}, panel.members)


@open_bug("kn16")
def test_two_of_three_machines_go_on_after_a_power_cut():
    panel = panel_of("a", dict.fromkeys("abc", "catalog coordinator store worker"))
    assert panel.can_vouch({"b"}, listeners={"b"})
    with where_it_shows():
        assert panel.can_vouch({"b"}, listeners={"b", "c"})


@open_bug("tc10")
def test_a_rehearsal_writes_nothing_to_the_place_of_the_originals_export(tmp_path):
    original, place = LocalCluster(tmp_path / "original", workers=1, stores=2), tmp_path / "export"
    graph = tmp_path / "edges.csv"
    graph.write_text("src,dst\n" + "".join(f"{n % 50},{100 + n % 7}\n" for n in range(200)))
    try:
        original.up()
        original.kill("worker-0")  # This only keeps the night queued.
        with connected(original.home) as (ledger, blobs):
            night = Submission(str(graph), "night", export=ExportOptions(place=str(place)))
            places.prepare(night.export, night.run_id)
            with Submitter(ledger, blobs, original.home.config, print).submitted(night) as run:
                assert run.state == "running"
    finally:
        original.down()

    folder = shutil.copytree(original.home.path, tmp_path / "copy", ignore=shutil.ignore_patterns("locks"))
    ports = iter(local.take_base_ports(len(original.description.nodes)))
    description = original.home.description_file.read_text()
    (folder / "cluster.toml").write_text(
        re.sub(r"port = \d+", lambda _: f"port = {next(ports)}", description)
    )
    copy = Commands(tmp_path, Home(folder))
    try:
        copy.call("cluster", "up", **{PIPELINE_VARIABLE: "graphquilt.pipeline.plan"})
        with connected(copy.home) as (ledger, _):
            eventually(lambda: patiently(lambda: not ledger.queue() and not Exports(ledger).due()), 400)
    finally:
        copy.call("cluster", "down")
    with where_it_shows():
        assert not (place / "_SUCCESS").exists()
