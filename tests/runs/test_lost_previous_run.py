"""If a part of last night's run is lost or damaged, tonight's run makes it anew, in the same space."""

import errno
import json
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

import pytest
from typer.testing import CliRunner

import graphquilt
from graphquilt.cli import app
from graphquilt.cluster.health import cluster_status
from graphquilt.home import Home
from graphquilt.published.format import Manifest
from graphquilt.runs.copies import plan_without_lost_blobs
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.pipeline_loader import PIPELINE_VARIABLE
from graphquilt.tools.synth.recipe import Recipe
from graphquilt.tools.synth.writing import write_graph
from tests.local_cluster import LocalCluster, eventually
from tests.runs.commands import Commands


@pytest.fixture(scope="module")
def graph(tmp_path_factory):
    folder = tmp_path_factory.mktemp("market") / "graph"
    write_graph(folder, Recipe(edges=100_000), threads=1)
    return folder


def command(home, *words):
    return CliRunner().invoke(app, [*map(str, words), "--home", str(home)])


def first_night(home, graph):
    """Returns the run's manifest, and the ref that names it. The run has several shards."""
    home.mkdir(exist_ok=True)
    with (home / "graphquilt.toml").open("a") as settings:
        settings.write("[run]\ntask_memory_gib = 0.01\npartitions = 2\n")
    assert command(home, "run", graph, "--run-id=one").exit_code == 0
    with closing(Home(home).catalog()) as catalog, closing(Home(home).blobs()) as blobs:
        ref = Ledger(catalog).run("one").manifest
        return Manifest.read(blobs, ref), ref


def damage(home, refs, how):
    for ref in refs:
        copies = list(home.rglob(f"{ref.space}/{ref.digest}"))
        assert copies
        for copy in copies:
            if how == "deleted":
                copy.unlink()
            else:
                copy.write_bytes(bytes(ref.size))


def second_night(home, graph):
    exit_code = command(home, "run", graph, "--run-id=two").exit_code
    return exit_code, json.loads(command(home, "status", "--run=two", "--json").stdout)


@pytest.mark.parametrize(
    ("part", "how"),
    [
        ("keys", "deleted"),
        ("vectors", "zeroed"),
        ("degrees", "zeroed"),
        ("signatures", "deleted"),
        ("memory", "deleted"),
        ("memory_rows", "zeroed"),
    ],
)
def test_the_nodes_of_a_lost_shard_are_trained_again(tmp_path, graph, part, how):
    manifest, _ = first_night(tmp_path, graph)
    damage(
        tmp_path,
        [
            getattr(
                manifest.parts[1] if part in ("vectors", "memory", "memory_rows") else manifest.shards[1],
                part,
            )
        ],
        how,
    )
    exit_code, status = second_night(tmp_path, graph)
    assert (exit_code, status["state"]) == (0, "published")
    assert status["nodes"] == sum(kind.nodes for kind in manifest.types)
    assert status["drift"] < 0.1
    assert command(tmp_path, "verify", "--run=two").exit_code == 0


def test_verify_fails_for_a_blob_that_a_later_run_did_without_until_it_is_back(tmp_path, graph):
    manifest, _ = first_night(tmp_path, graph)
    ref = manifest.parts[1].vectors
    [file] = tmp_path.rglob(f"{ref.space}/{ref.digest}")
    sound = file.read_bytes()
    damage(tmp_path, [ref], "zeroed")
    _, without = second_night(tmp_path, graph)
    verified = command(tmp_path, "verify")
    assert verified.exit_code == 1
    assert "run two (published) is sound" in verified.output
    assert "(run two did without it)" in verified.output
    file.write_bytes(sound)
    assert command(tmp_path, "verify").exit_code == 0
    exit_code, repeated = second_night(tmp_path, graph)
    assert (exit_code, repeated["digest"]) == (0, without["digest"])


def late_damage(cli, graph):
    """Publish a night. Returns a file of its vectors, and the environment in which that is zeroed late."""
    manifest, _ = first_night(cli.home.path, graph)
    ref = manifest.parts[1].vectors
    [file] = cli.home.path.rglob(f"{ref.space}/{ref.digest}")
    return file, {PIPELINE_VARIABLE: "tests.runs.late_damage", "DAMAGE_BEFORE_PUBLISH": file}


def most_trainings_of_a_partition(cli):
    return max(count for task, count in cli.starts("two").items() if task.step == "train")


@pytest.mark.parametrize("flag", ["--seed=0", "--partitions=3"])
def test_damage_that_comes_after_training_costs_nothing(tmp_path, graph, flag):
    cli = Commands(tmp_path)
    _, environment = late_damage(cli, graph)
    cli.call("run", graph, "--run-id=two", "--workers=1", flag, **environment)
    with closing(cli.home.catalog()) as catalog:
        assert Ledger(catalog).run("two").spec.lost == ()
    assert most_trainings_of_a_partition(cli) == 1
    assert cli.status("two")["drift"] < 0.1
    assert "is sound" in cli.call("verify", "--run=two")


@pytest.mark.parametrize("flag", ["--seed=0", "--partitions=3"])
def test_damage_that_comes_before_training_is_made_good_by_any_kind_of_night(tmp_path, graph, flag):
    cli = Commands(tmp_path)
    manifest, _ = first_night(cli.home.path, graph)
    ref = manifest.parts[1].vectors
    damage(cli.home.path, [ref], "zeroed")
    cli.call(
        "run", graph, "--run-id=two", "--workers=2", flag, **{PIPELINE_VARIABLE: "graphquilt.pipeline.plan"}
    )
    with closing(cli.home.catalog()) as catalog:
        assert Ledger(catalog).run("two").spec.lost == (ref.digest,)
    assert cli.status("two")["drift"] < 0.1
    assert "is sound" in cli.call("verify", "--run=two")


def test_a_run_whose_scratch_is_lost_too_fails_and_keeps_its_saved_partitions(tmp_path, graph):
    cli = Commands(tmp_path)
    file, environment = late_damage(cli, graph)
    sound = file.read_bytes()
    words = "run", graph, "--run-id=two", "--workers=1"
    said = cli.call(*words, expect=1, SCRATCH_LOST_IN=cli.home.path, **environment)
    assert "it has saved partitions" in " ".join(said.split())
    file.write_bytes(sound)
    cli.call(*words, **{PIPELINE_VARIABLE: "graphquilt.pipeline.plan"})
    assert most_trainings_of_a_partition(cli) == 1


def test_the_same_id_starts_again_if_the_blobs_stay_lost(tmp_path, graph):
    cli = Commands(tmp_path)
    file, environment = late_damage(cli, graph)
    words = "run", graph, "--run-id=two", "--workers=1"
    cli.call(*words, expect=1, SCRATCH_LOST_IN=cli.home.path, **environment)
    cli.call(*words, **{PIPELINE_VARIABLE: "graphquilt.pipeline.plan"})
    with closing(cli.home.catalog()) as catalog:
        assert Ledger(catalog).current().spec.lost == (file.name,)
    assert cli.status("two")["drift"] < 0.1
    assert "is sound" in cli.call("verify", "--run=two")


def test_a_reader_is_told_which_nodes_are_lost_and_can_read_the_others(tmp_path, graph):
    manifest, _ = first_night(tmp_path, graph)
    with graphquilt.open(tmp_path) as run:
        ids = [one for batch in run.scan("shopper") for one in batch["id"].to_pylist()][::20]
        before = dict(zip(ids, run.vectors("shopper", ids).tolist(), strict=True))
        damage(tmp_path, [manifest.shards[0].keys, manifest.parts[1].vectors], "deleted")
        with pytest.raises(graphquilt.NodesLostError, match="run one has lost the shopper with id") as caught:
            run.vectors("shopper", iter(ids))
        others = [one for one in ids if one not in caught.value.ids]
        assert run.vectors("shopper", others).tolist() == [before[one] for one in others] != []
        for one in caught.value.ids:
            with pytest.raises(graphquilt.NodesLostError):
                run.find("shopper", [one])


def test_last_nights_saved_partitions_do_not_count_as_lost(tmp_path, graph):
    manifest, _ = first_night(tmp_path, graph)
    with closing(Home(tmp_path).catalog()) as catalog:
        ledger, lost = Ledger(catalog), manifest.shards[1].signatures
        saved = [ref for receipt in ledger.receipts(ledger.run("one"), "train") for ref in receipt.kept()]
        assert saved
        damage(tmp_path, [lost, *saved], "deleted")
        assert second_night(tmp_path, graph)[0] == 0
        assert ledger.run("two").spec.lost == (lost.digest,)


def test_without_the_manifest_the_run_starts_from_nothing_and_is_held(tmp_path, graph):
    _, ref = first_night(tmp_path, graph)
    damage(tmp_path, [ref], "deleted")
    exit_code, status = second_night(tmp_path, graph)
    assert (exit_code, status["state"]) == (3, "held")
    assert command(tmp_path, "verify", "--run=two").exit_code == 0


def test_a_cluster_goes_on_without_damaged_blobs_once_they_are_named(tmp_path, graph):
    cluster = LocalCluster(home := tmp_path / "home")
    try:
        cluster.up()
        manifest, _ = first_night(home, graph)
        damage(home, refs := [shard.signatures for shard in manifest.shards], "zeroed")
        with ThreadPoolExecutor() as pool:
            night = pool.submit(graphquilt.embed, graph, home=home, run_id="two", deadline="5m")
            eventually(lambda: "graphquilt cluster lost" in command(home, "status", "--run=two").output)
            names = command(home, "cluster", "lost").stdout.split()
            assert set(names) == {f"{ref.space}/{ref.digest}" for ref in refs}
            assert not night.done()
            assert command(home, "cluster", "accept-loss", *names).exit_code == 0
            night.result()
        exit_code, status = second_night(home, graph)
    finally:
        cluster.down()
    assert (exit_code, status["state"]) == (0, "published")
    assert status["drift"] < 0.1


@pytest.mark.parametrize("end", ["they return", "their loss is accepted"])
def test_a_night_waits_for_two_disks_that_went_together(tmp_path, graph, end):
    def is_warned():
        warnings = cluster_status(cluster.home).warnings
        return any("have no sound copy" in each for each in warnings)

    def swap_disks(*, out, into):
        cluster.kill(*stores)
        for data in map(cluster.home.data_dir, stores):
            (data / "store").rename(data / out)
            (data / into).mkdir(exist_ok=True)
            (data / into).rename(data / "store")
        cluster.up()

    home = tmp_path / "home"
    cluster = LocalCluster(home, stores=2)
    stores = cluster.names("store")
    try:
        cluster.up()
        first_night(home, graph)
        swap_disks(out="first", into="empty")
        eventually(is_warned)
        assert command(home, "run", graph, "--run-id=two", "--deadline=20s").exit_code == 1
        with closing(cluster.home.catalog()) as catalog:
            spec = Ledger(catalog).run("two").spec
        assert spec.previous and not spec.lost
        if end == "they return":
            swap_disks(out="second", into="first")
        else:
            assert "not a store" in str(command(home, "cluster", "write-off", "store-9").exception)
            assert command(home, "cluster", "write-off", *stores).exit_code == 0
            assert is_warned() and (names := command(home, "cluster", "lost").stdout.split())
            assert command(home, "cluster", "accept-loss", *names).exit_code == 0
        exit_code = command(home, "run", graph, "--run-id=three").exit_code
        eventually(lambda: not is_warned())
    finally:
        cluster.down()
    assert exit_code == (0 if end == "they return" else 3), "a night that starts from nothing is held"


@pytest.mark.parametrize("error", [errno.EIO, errno.EMFILE, errno.EACCES])
def test_a_previous_run_that_cannot_be_read_is_not_taken_for_lost(tmp_path, graph, monkeypatch, error):
    """Only a file that still gives a disk's error when it is overdue is done without."""
    manifest, ref = first_night(tmp_path, graph)
    unreadable = manifest.parts[1].vectors

    def failing(opener):
        def fail_or_open(path, *rest, **options):
            if str(path).endswith(unreadable.digest):
                raise OSError(error, os.strerror(error))
            return opener(path, *rest, **options)

        return fail_or_open

    monkeypatch.setattr(os, "open", failing(os.open))
    monkeypatch.setattr(Path, "open", failing(Path.open))
    with closing(Home(tmp_path).catalog()) as catalog, closing(Home(tmp_path).blobs()) as blobs:
        ledger = Ledger(catalog)
        one = ledger.run("one")
        two = one.changed(continues="one", spec=one.spec.model_copy(update={"previous": ref}))
        plan = partial(plan_without_lost_blobs, two, ledger, blobs, {unreadable.digest})
        assert plan(overdue=False) is None
        assert bool(plan(overdue=True)) == (error == errno.EIO)
