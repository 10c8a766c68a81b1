"""Copies of a cluster whose cluster.toml was edited only in part, or not at all."""

import shutil
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import pytest

from graphquilt.cluster import local, reports
from graphquilt.errors import UnavailableError
from graphquilt.home import Home
from graphquilt.runs.patience import patiently
from tests.cluster.epochs import catalog, commit, commits, copy_of, describe, go_on, start
from tests.cluster.members import (
    A,
    B,
    assert_whole,
    copy_volume,
    four,
    identity_of,
    layout,
    make_leader,
    write,
)
from tests.local_cluster import LocalCluster, eventually

__all__ = ["catalog", "four"]
five = layout(5, has_stores=False)


def test_a_copys_clients_change_nothing_through_a_member_of_the_original_that_they_name(
    catalog: LocalCluster, tmp_path: Path
) -> None:
    shared, *copied = catalog.names("catalog")
    node = catalog.description.node(shared)
    for name in copied:
        catalog.pause(name)
    with copy_of(catalog, copied, tmp_path / "copy") as copy:
        for name in copied:
            catalog.resume(name)
        describe(copy, {shared: (node.host, node.port)})
        start(copy, *copied)
        with closing(copy.home.catalog()) as client, suppress(UnavailableError):
            client.delete_prefix("runs/")
        go_on(copy)
        commit(copy, "the copy's own")
        assert (commits(catalog), commits(copy)) == ({"early"}, {"early", "the copy's own"})


def test_a_client_that_lists_four_of_five_members_is_told_to_update_its_file(
    five: LocalCluster, tmp_path: Path
) -> None:
    """It would believe three that agree. One that asks only four, but knows of five, needs them all."""
    *listed, added = five.description.gateways
    outdated = Home(tmp_path / "outdated")
    shutil.copytree(five.home.credentials.folder, outdated.credentials.folder)
    entries = five.home.description_file.read_text().split("[[nodes]]")
    outdated.description_file.write_text(
        "[[nodes]]".join(entry for entry in entries if f'name = "{added.name}"' not in entry)
    )
    commit(five, "early")
    with closing(Home(outdated.path).catalog()) as client:
        with pytest.raises(UnavailableError, match="too few catalog members, so update it"):
            client.scan("runs/")
        with pytest.raises(UnavailableError, match="too few catalog members, so update it"):
            client.commit(expect={}, put={"runs/late": b"{}"})
    for believes_one in (False, True):
        with closing(five.home.clients.catalog(listed, believes_one=believes_one)) as client:
            assert set(patiently(partial(client.scan, "runs/"), 120)) == {"runs/early"}


@pytest.mark.parametrize("disk", ["as it is now", "old"])
def test_a_clone_of_a_machine_does_not_take_the_place_of_its_original(
    four: LocalCluster, tmp_path: Path, disk: str
) -> None:
    """It has an address of its own, but its cluster.toml still has the original's."""
    node, before = four.description.node(A), identity_of(four, A)
    clone = Home(tmp_path / "clone")
    shutil.copytree(four.home.credentials.folder, clone.credentials.folder)
    description = four.home.description_file.read_text()
    clone.description_file.write_text(
        description.replace(f'listen = "{node.listen}"', 'listen = "127.0.7.1"')
    )
    make_leader(four, B)
    write(four, "early", through=B)
    four.pause(A)
    copy_volume(four.home.data_dir(A), clone.data_dir(A), node.address)
    four.resume(A)
    if disk == "old":
        write(four, "early", through=A)

    def reason() -> str:
        report = reports.ask(clone, [node.model_copy(update={"host": "127.0.7.1"})]).get(A)
        return report.waiting.get("catalog", "") if report else ""

    group = local.start(clone, A)
    try:
        eventually(lambda: "another machine answers" in reason())
        write(four, "late", through=A)
        assert_whole(four, {"early", "late"})
        assert identity_of(four, A).id == before.id
    finally:
        local.kill_groups({group})
        shutil.rmtree(clone.path)
