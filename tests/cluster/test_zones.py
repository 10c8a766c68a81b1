"""A cluster outlasts the loss of a zone, or says that it would not."""

import json
import re
import shutil
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest

from graphquilt.cluster import local
from graphquilt.cluster.health import weaknesses
from graphquilt.driver.guest import _name_crowded_zone
from graphquilt.engines import Machine
from graphquilt.home import ClusterDescription, Home
from graphquilt.runs.copies import Inventory
from graphquilt.runs.ledger import Ledger
from tests.cluster.test_coordinator import is_clear
from tests.local_cluster import LocalCluster, eventually
from tests.runs.calm_run import DIGEST, run_until_saved, train_starts
from tests.runs.commands import Commands

ROLES = {"m": "catalog", "c": "coordinator", "s": "store", "w": "worker"}


def described(layout: str, copies: int = 2) -> ClusterDescription:
    """Zones are parted by bars, and each word is a machine, with a letter for each of its roles."""
    nodes = [
        {"name": f"{zone}{number}", "roles": [ROLES[letter] for letter in word], "zone": zone}
        for zone, words in zip("abcde", layout.split("|"), strict=False)
        for number, word in enumerate(words.split())
    ]
    return ClusterDescription.model_validate({"nodes": nodes, "copies": copies})


@pytest.mark.parametrize("zones", [3, 4, 5, 9])
def test_the_default_layout_outlasts_any_zone(zones: int) -> None:
    cluster = ClusterDescription.model_validate({"nodes": local._describe(None, None, zones)})
    assert len(set(cluster.zones.values())) == zones
    assert list(weaknesses(cluster)) == []


@pytest.mark.parametrize(
    ("layout", "said"),
    [
        ("mcsw | mcsw | mcsw | m", None),
        ("mc m sw sw sw | mc m sw sw | m m sw sw", None),
        ("mc m sw | mc sw | m sw", "losing the zone a would stop the catalog, which needs 3 of its 4"),
        ("mc m sw | mc m sw | m sw", "losing the zone a or b would stop the catalog, which needs 4 of its 5"),
        ("mcsw s | mcsw s | mcsw s", "losing the zone a or b or c would stop the catalog, which needs 3 of"),
        ("mc c sw | m sw | m sw | m", "losing the zone a would leave no coordinator"),
        ("mcs | mcs | mcsw | m", "losing the zone c would leave no worker"),
        ("mc s s | mcw | mw | m", "losing the zone a would destroy every copy"),
        ("mcs | mcsw | mw | m", "losing the zone a or b would leave too few stores for 2 copies"),
        (
            "mc s s s s | mcw s | mw s | m",
            "the zone a has 4 of the 6 stores, so each of the others holds 2.0",
        ),
    ],
)
def test_a_layout_that_would_not_outlast_a_zone_is_told_so(layout: str, said: str | None) -> None:
    found = list(weaknesses(described(layout)))
    assert [text[: len(said or "")] for text in found] == ([said] if said else [])


def test_init_takes_zones_and_copies_and_warns_of_a_weak_layout(tmp_path: Path) -> None:
    cli = Commands(tmp_path)
    hosts = ["cluster", "init", "--catalog", "m[0-3]", "--stores", "m[4-9]", "--workers", "m[4-9]"]
    assert "m0 is in two zones" in cli.call(*hosts, "--zone", "a=m0", "--zone", "b=m[0-1]", expect=2)
    assert "x, which has no role" in cli.call(*hosts, "--zone", "a=x", expect=2)
    assert "7 copies need at least 7" in cli.call(*hosts, "--copies", 7, expect=2)
    zones = ["--zone", "a=m[0-1],m[4-5]", "--zone", "b=m2,m[6-7]", "--zone", "c=m3,m[8-9]"]
    _, warnings = cli.start(*hosts, *zones, "--copies", 3).communicate()
    assert warnings.startswith("warning: losing the zone a would stop the catalog")
    cluster = Home(cli.home.path).require_cluster()
    assert ("".join(cluster.zones.values()), cluster.copies) == ("aabcaabbcc", 3)


@pytest.fixture
def in_zones(tmp_path: Path, cli: Commands) -> Iterator[LocalCluster]:
    local.create(home := Home(tmp_path / "zoned"), workers=3, stores=3, zones=3)
    cluster = LocalCluster(home.path, workers=3)
    cli.home = cluster.home
    yield cluster
    cluster.down()


def test_a_night_outlasts_the_leaders_zone_and_then_another_once_the_first_is_replaced(
    in_zones: LocalCluster, cli: Commands, gate: Path
) -> None:
    def lose(zone: str) -> None:
        names = [name for name, its in zones.items() if its == zone]
        in_zones.kill(*names)
        for name in names:
            in_zones.wipe(name)

    in_zones.up()
    zones = {
        node["name"]: node["zone"] for node in json.loads(cli.call("cluster", "status", "--json"))["nodes"]
    }
    client = run_until_saved(cli)
    lose(zones[in_zones.leader()])
    starts = train_starts(cli)
    gate.touch()
    cli.finish(client)
    assert train_starts(cli) == starts

    in_zones.up()
    eventually(lambda: is_clear(cli))
    lose("zone-2")
    cli.run("b", "--fresh")
    assert cli.status("a")["digest"] == cli.status("b")["digest"] == DIGEST


def test_zones_and_copies_that_are_added_to_a_running_cluster_take_effect(
    cli: Commands, cluster: LocalCluster, gate: Path
) -> None:
    def holders() -> set[frozenset[str]]:
        with closing(cli.home.catalog()) as catalog, closing(cli.home.blobs()) as blobs:
            refs = Inventory(Ledger(catalog), blobs).refs(with_caches=False)
        files = (cli.home.path.glob(f"nodes/*/store/{ref.space}/{ref.digest}") for ref in refs)
        return {frozenset(path.parents[2].name for path in paths) for paths in files}

    def rewrite(text: str) -> None:
        cli.home.description_file.write_text(text)
        cli.home = Home(cli.home.path)

    gate.touch()
    cli.run("a")
    eventually(lambda: is_clear(cli))
    assert {"store-0", "store-1"} in holders()
    text = cli.home.description_file.read_text()
    text = re.sub(r'name = "(.*)"', lambda m: f'{m[0]}\nzone = "{"b" if m[1] == "store-2" else "a"}"', text)
    for name in cluster.names("coordinator"):
        cluster.pause(name)
    rewrite(text)
    assert "has several copies in the zone a" in cli.call("verify", expect=1)
    assert "or share a zone" in cli.call("cluster", "status")
    for name in cluster.names("coordinator"):
        cluster.resume(name)
    eventually(lambda: "or share a zone" not in cli.call("cluster", "status"))
    assert all("store-2" in names for names in holders())
    cli.call("verify")

    rewrite("copies = 3\n" + text)
    eventually(lambda: "copies may still be lacking" not in cli.call("cluster", "status"))
    cli.run("b", "--fresh")
    assert set(map(len, holders())) == {3}
    assert "3 copies of each" in cli.call("verify")


def test_partitions_whose_disks_have_all_been_replaced_are_trained_again_at_once(
    cli: Commands, cluster: LocalCluster, gate: Path
) -> None:
    """Without zones. The snapshot is spared, as it is if the input lies in a bucket."""
    client, starts = run_until_saved(cli), train_starts(cli)
    with closing(cli.home.catalog()) as catalog:
        snapshot = Ledger(catalog).run("a").snapshot_space
    for name in cluster.names("worker"):  # Their tasks may have read the partitions already.
        cluster.kill(name)
    cluster.kill("store-0", "store-1")
    for name in ("store-0", "store-1"):
        if (folder := cli.home.data_dir(name) / "store" / snapshot).exists():
            shutil.copytree(folder, cli.home.data_dir("store-2") / "store" / snapshot, dirs_exist_ok=True)
        cluster.wipe(name)
    cluster.up()
    gate.touch()
    eventually(lambda: client.poll() is not None)
    cli.finish(client)
    assert cli.status()["digest"] == DIGEST
    assert 0 < sum(count > starts[task] for task, count in train_starts(cli).items()) < len(starts)


@pytest.mark.parametrize(
    ("zones", "warns"), [("aaab", True), ("aaa-", True), ("aabb", False), ("aaaa", False), ("---a", False)]
)
def test_a_user_of_dask_or_ray_is_told_if_a_few_workers_must_hold_a_copy_of_everything(zones, warns) -> None:
    said: list[str] = []
    _name_crowded_zone([Machine(store_url="url", zone=zone.strip("-")) for zone in zones], said.append)
    assert len(said) == warns
