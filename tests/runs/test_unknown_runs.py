"""A catalog that was put back deletes nothing that a later run may use, and has all of that cared for."""

import shutil
from unittest.mock import Mock

import pytest

from graphquilt.home import Home
from graphquilt.pipeline.plan import plan
from graphquilt.runs.ledger import Ledger
from graphquilt.storage.catalog.ownership import IDENTITY_KEY, Epoch, catalog_identity


def write(nights, run, step="publish"):
    return nights.blobs.put_sections(run.space_of(step), [run.id.encode()])


def publish(nights, run_id):
    vectors = write(nights, run := nights.submit(run_id))
    nights.complete(run)
    return vectors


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
    nights.complete(nights.submit("noon", incremental=True))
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
    assert nights.command("cancel", "monday").exit_code == 0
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
    assert nights.command("cancel", "monday").exit_code == 0
    assert is_there(nights, vectors)
