"""A catalog that was put back deletes nothing that a later run may use, and has all of that cared for."""

import shutil
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest

import graphquilt
from graphquilt.driver.driver import Driver
from graphquilt.driver.recorder import End
from graphquilt.home import Home
from graphquilt.pipeline.plan import plan
from graphquilt.runs import unknown
from graphquilt.runs.copies import Inventory
from graphquilt.runs.ledger import Ledger
from graphquilt.storage.catalog.holds import Holds
from graphquilt.storage.catalog.ownership import IDENTITY_KEY, Epoch, catalog_identity
from graphquilt.storage.formats import OVERLAY
from tests import earlier_homes
from tests.earlier_homes import command
from tests.export.test_every_night import Team
from tests.following.shop import eventually
from tests.runs.commands import Commands


@pytest.fixture(autouse=True)
def _no_tasks_to_wait_for(monkeypatch):
    monkeypatch.setattr("graphquilt.runs.cancelling.SETTLING_SECONDS", 0)


def write(nights, run, step="publish"):
    return nights.blobs.put_sections(run.space_of(step), [run.id.encode()])


def publish(nights, run_id):
    vectors = write(nights, run := nights.submit(run_id))
    nights.complete(run)
    return vectors


def submit_refresh(nights, run_id):
    """As version 0.5 recorded one, which shared the blobs of the run before it."""
    run = nights.submit(run_id)
    spec = run.spec.model_copy(update={"continuation": "incremental"})
    assert nights.ledger.change(nights.ledger.find(run_id), expect={}, spec=spec)
    return nights.ledger.run(run_id)


def is_there(nights, ref):
    return nights.blobs.audit([ref], deep=True) == [1]


def back_up(nights):
    shutil.copytree(nights.folder / "home/catalog", nights.folder / "backup")


def put_back(nights):
    nights.ledger.catalog.close()
    shutil.rmtree(nights.folder / "home/catalog")
    shutil.copytree(nights.folder / "backup", nights.folder / "home/catalog")
    home = Home(nights.folder / "home")
    nights.ledger, nights.blobs = Ledger(home.catalog()), home.blobs()


def begin_an_epoch(nights):
    """As `cluster restore` does."""
    catalog = nights.ledger.catalog
    catalog.commit(expect={}, put={IDENTITY_KEY: str(Epoch.draw(2, catalog_identity(catalog))).encode()})
    nights.blobs = Home(nights.folder / "home").blobs()
    nights.blobs.adopt()


@pytest.fixture
def shared(nights):
    """A blob of the backup's night. The catalog no longer knows the refresh that may share it."""
    vectors = publish(nights, "monday")
    back_up(nights)
    nights.complete(submit_refresh(nights, "noon"))
    put_back(nights)
    return vectors


def test_what_an_unknown_refresh_may_share_stays_until_it_is_given_up(nights, shared):
    assert nights.clean_up(keep=1) == ["monday"]
    later = publish(nights, "tuesday")
    nights.publish("wednesday")
    assert nights.clean_up(keep=1) == ["wednesday"]
    assert is_there(nights, shared) and not is_there(nights, later)

    assert nights.command("adopt", "--delete-unknown").exit_code == 0
    nights.clean_up(keep=1)
    assert all(map(nights.ledger.run("wednesday").owns, nights.blobs.spaces()))


@pytest.mark.parametrize("is_later", [True, False])
def test_a_restore_that_dropped_a_step_can_be_undone_and_one_that_dropped_none_keeps_nothing(
    tmp_path, idle_cluster, is_later
):
    team = Team(tmp_path, idle_cluster.home.path)
    team.ask("keep_runs = 1\nkeep_hours = 0\n")
    idle_cluster.up()
    team.nights("monday")
    team.nights("morning", incremental=True)
    command(team.home, "cluster", "backup", tmp_path / "early")
    team.nights("noon", incremental=True)
    command(team.home, "cluster", "backup", tmp_path / "late")
    at_noon = team.expected()

    def is_kept() -> bool:
        return any(team.home.glob(f"nodes/*/store/*{OVERLAY}/*"))

    assert is_kept()
    command(team.home, "cluster", "restore", tmp_path / ("early" if is_later else "late"), "--accept-loss")
    team.nights("tuesday", "wednesday")
    eventually(lambda: "monday" not in command(team.home, "runs"))
    if is_later:
        command(team.home, "cluster", "restore", tmp_path / "late", "--accept-loss")
        assert team.degrees() == at_noon
    else:
        eventually(lambda: not is_kept())


def test_verify_reads_what_stays_for_an_unknown_run(nights, shared):
    nights.publish("tuesday")
    nights.clean_up(keep=1)
    sound = nights.command("verify")
    assert sound.exit_code == 0 and "--delete-unknown" in sound.stdout
    (nights.folder / "home/blobs" / shared.space / shared.digest).write_bytes(b"rotten")
    verified = nights.command("verify")
    assert verified.exit_code == 1 and shared.digest in verified.stdout


@pytest.mark.parametrize("was_published", [True, False])
def test_cancel_spares_a_run_that_was_published_after_a_backup_from_its_middle(nights, was_published):
    vectors = write(nights, run := nights.submit("monday"))
    back_up(nights)
    if was_published:
        nights.complete(run)
    put_back(nights)
    begin_an_epoch(nights)
    assert nights.command("cancel", "monday").exit_code == was_published
    nights.publish("tuesday")
    assert nights.clean_up(keep=1) == ["tuesday"]
    assert is_there(nights, vectors) == was_published


def test_after_a_restore_old_runs_stay_until_enough_stores_have_said_what_they_hold(nights, monkeypatch):
    vectors = publish(nights, "monday")
    begin_an_epoch(nights)
    with monkeypatch.context() as patch:
        patch.setattr(nights.blobs, "disks", Mock(return_value={"up": "disk", "silent": ""}))
        nights.clean_up(keep=1)
        later = publish(nights, "tuesday")
        nights.publish("wednesday")
        nights.clean_up(keep=1)
        assert is_there(nights, vectors) and not is_there(nights, later)
    nights.clean_up(keep=1)
    assert not is_there(nights, vectors)


def test_the_real_pipelines_manifest_shows_that_a_run_went_on(nights):
    vectors = write(nights, run := nights.submit("monday"))
    write(nights, run, step=plan(run.spec)[-1].name)
    begin_an_epoch(nights)
    assert nights.command("cancel", "monday").exit_code == 1
    assert is_there(nights, vectors)


@pytest.fixture
def revived(nights):
    """The blobs of a night, and of a published refresh that the catalog takes for running, in one epoch."""
    shared = publish(nights, "monday")
    own = write(nights, run := submit_refresh(nights, "noon"))
    back_up(nights)
    nights.complete(run)
    put_back(nights)
    return shared, own


def give_up_on(nights, run_id, how):
    writer = nights.writer(run := nights.ledger.run(run_id))
    if how == "cancelled":
        assert f"run {run_id} is cancelled" in nights.command("cancel", run_id).stdout
    elif how == "started again":
        nights.complete(writer.restart(run.spec, "next", "for a test"))
    else:
        writer.conclude(End(how))


@pytest.mark.parametrize("how", ["cancelled", "failed", "refused", "started again"])
def test_a_published_run_stays_though_its_catalog_went_back_with_no_new_epoch(nights, revived, how):
    give_up_on(nights, "noon", how)
    later = publish(nights, "tuesday")
    nights.publish("wednesday")
    nights.clean_up(keep=1)  # A failed run keeps the one that it continues for one more pass.
    assert nights.clean_up(keep=1) == ["wednesday"]
    assert [is_there(nights, ref) for ref in (*revived, later)] == [True, True, False]

    assert nights.command("adopt", "--delete-unknown").exit_code == 0
    nights.clean_up(keep=1)
    assert all(map(nights.ledger.run("wednesday").owns, nights.blobs.spaces()))


def test_a_revived_run_that_was_cancelled_can_be_given_up_at_once(nights, revived):
    give_up_on(nights, "noon", "cancelled")
    assert "--delete-unknown" in nights.command("verify").stdout
    assert nights.command("adopt", "--delete-unknown").exit_code == 0
    nights.clean_up(keep=3)
    assert [is_there(nights, ref) for ref in revived] == [True, False]


def test_a_revived_run_that_is_finished_again_goes_like_any_other(nights, revived):
    nights.clean_up(keep=1)
    nights.complete(nights.ledger.run("noon"))
    nights.publish("tuesday")
    nights.clean_up(keep=1)
    assert all(map(nights.ledger.run("tuesday").owns, nights.blobs.spaces()))


@pytest.mark.parametrize("step", ["train", "publish"])
def test_a_failed_runs_work_stays_while_silent_stores_may_have_its_completion(nights, monkeypatch, step):
    """What it would have published goes as soon as a later run is submitted while the stores answer."""
    vectors = write(nights, nights.submit("monday"), step)
    give_up_on(nights, "monday", "failed")
    if step == "train":
        nights.publish("tuesday")
    with monkeypatch.context() as patch:
        patch.setattr(nights.blobs, "disks", Mock(return_value={"up": "disk", "silent": ""}))
        if step == "publish":
            nights.publish("tuesday")
        for _ in range(2):
            assert nights.clean_up(keep=1) == ["tuesday"]
        assert is_there(nights, vectors)
    nights.clean_up(keep=1)
    assert not is_there(nights, vectors)


def test_a_completion_is_kept_and_repaired_with_its_run(nights):
    nights.publish("monday")
    nights.clean_up(keep=1)
    assert (
        unknown.completion_of(nights.ledger.run("monday")).ref
        in Inventory(nights.ledger, nights.blobs).all_kept()
    )


@pytest.mark.parametrize("was_published", [True, False])
def test_cancel_tells_a_published_run_from_one_that_died_just_before(tmp_path, was_published):
    cli = Commands(tmp_path)
    catalog = cli.home.path / "catalog"
    cli.run("monday", expect=-9, GRAPHQUILT_CRASH_AT="before-publication")
    shutil.copytree(catalog, tmp_path / "backup")
    if was_published:
        cli.run("monday")
    shutil.rmtree(catalog)
    shutil.copytree(tmp_path / "backup", catalog)
    cli.call("cancel", "monday", expect=int(was_published))
    assert any(cli.home.path.glob("blobs/run-*/*")) == was_published


def test_adopt_spares_what_a_held_refresh_that_the_catalog_has_dropped_shares(tmp_path):
    home, _ = earlier_homes.upgraded(tmp_path)
    with graphquilt.open(home) as run:
        refresh, refs = run.chosen.record, list(run.manifest.refs)
    assert not all(refresh.owns(ref.space) for ref in refs)
    shutil.rmtree(Path(home, "catalog"))
    earlier_homes.command(home, "adopt")
    with closing(Home(home).catalog()) as catalog, closing(Home(home).blobs()) as blobs:
        unshared = blobs.put_sections("run-0-publish", [b"vectors"])
        hold = Holds(catalog).take(refresh.space, {})  # `cluster restore` carries it over.
        earlier_homes.command(home, "adopt", "--delete-unknown")
        hold.release()
        assert blobs.audit([*refs, unshared], deep=True) == [1] * len(refs) + [0]
        earlier_homes.command(home, "adopt", "--delete-unknown")
        assert not blobs.spaces()


def test_a_run_that_starts_again_leaves_all_but_its_scratch_to_retention(nights, revived):
    run = nights.ledger.run("noon")
    scratch = write(nights, run, "pack.scratch")
    fleet = Mock(ledger=nights.ledger, blobs=nights.blobs, code_version="next", term=Mock(fence=nights.fence))
    driver = Driver(run, fleet)
    driver._schedule = Mock(**{"backlog.unfreed.return_value": [revived[1], scratch]})
    driver._restart(run.spec, "for a test")
    assert [is_there(nights, ref) for ref in (revived[1], scratch)] == [True, False]


def test_a_revived_runs_vectors_are_cared_for_while_it_is_queued_again(nights, revived):
    unfinished = write(nights, nights.submit("evening"))
    kept = {(ref.space, ref.digest) for ref in Inventory(nights.ledger, nights.blobs).all_kept()}
    assert (revived[1].space, revived[1].digest) in kept
    assert (unfinished.space, unfinished.digest) not in kept


def test_a_revived_night_is_cared_for_after_its_completion_has_gone(nights):
    vectors = write(nights, night := nights.submit("monday"))
    back_up(nights)
    nights.complete(night)
    nights.complete(submit_refresh(nights, "noon"))
    nights.blobs.sweep(unknown.completion_of(night).ref.space)
    put_back(nights)
    for _ in "before retention has looked", "and after":
        kept = Inventory(nights.ledger, nights.blobs).all_kept()
        assert (vectors.space, vectors.digest) in {(ref.space, ref.digest) for ref in kept}
        nights.clean_up(keep=1)
