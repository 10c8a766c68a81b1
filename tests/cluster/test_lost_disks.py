"""With four stores, two lost disks lose nothing, and no night waits for a third copy."""

import pytest

import graphquilt
from graphquilt.cluster import local
from graphquilt.cluster.health import cluster_status
from graphquilt.home import ClusterDescription
from graphquilt.tools.synth.recipe import Recipe
from graphquilt.tools.synth.writing import write_graph
from tests.local_cluster import LocalCluster, eventually
from tests.runs.test_lost_previous_run import command


@pytest.mark.parametrize(
    ("stores", "stated", "copies"), [(2, {}, 2), (3, {}, 2), (4, {}, 3), (9, {}, 3), (9, {"copies": 2}, 2)]
)
def test_four_stores_keep_three_copies_unless_the_file_says_otherwise(stores, stated, copies):
    nodes = local._describe(None, stores, 0)
    assert ClusterDescription.model_validate({"nodes": nodes, **stated}).copies == copies


def test_two_disks_that_are_lost_together_lose_nothing_and_stop_no_night(tmp_path, capfd):
    def night(run_id):
        graphquilt.embed(tmp_path / "graph", home=home, run_id=run_id)

    def vectors():
        with graphquilt.open(home, run="one") as run:
            return [batch.to_pydict() for batch in run.scan("product")]

    def is_verified():
        verified = command(home, "verify")
        return verified.exit_code == 0 and "3 copies of each" in verified.output

    def is_warned():
        return any("lack a copy" in each for each in cluster_status(cluster.home).warnings)

    write_graph(tmp_path / "graph", Recipe(edges=20_000), threads=1)
    cluster = LocalCluster(home := tmp_path / "home", workers=1, stores=4)
    unstated = cluster.home.description_file.read_text()
    cluster.home.description_file.write_text("copies = 2\n" + unstated)  # As earlier versions stored them.
    try:
        cluster.up()
        night("one")
        published = vectors()
        assert "2 copies of each" in command(home, "verify").output
        cluster.home.description_file.write_text(unstated)
        eventually(is_verified)

        cluster.kill(*(lost := cluster.names("store")[:2]))
        for name in lost:
            cluster.wipe(name)
        assert vectors() == published
        assert "fewer than 3 copies" not in capfd.readouterr().err
        night("two")
        assert "fewer than 3 copies" in capfd.readouterr().err
        assert "fewer than 3 copies" in command(home, "upload", tmp_path / "graph", "store://graph").output
        with graphquilt.open(home) as run:
            assert run.id == "two"
        assert command(home, "cluster", "lost").stdout == ""
        assert "has 2 sound copies, and should have 3" in command(home, "verify").output
        eventually(is_warned)

        cluster.up()
        eventually(lambda: is_verified() and not is_warned())
    finally:
        cluster.down()
