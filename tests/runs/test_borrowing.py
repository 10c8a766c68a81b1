"""Retention never takes a blob that a run has borrowed from an earlier one."""

import time
from unittest.mock import Mock

import pytest

from graphquilt.dataflow.tasks import Result, Step
from graphquilt.home import Config
from graphquilt.inputs.snapshot import snapshot_blobs
from graphquilt.method.bias import Ranking
from graphquilt.published.format import Manifest
from graphquilt.runs import caches
from graphquilt.runs.copies import Inventory, verify
from graphquilt.runs.request import Submission
from graphquilt.runs.submission import Submitter


def submit(nights, run_id):
    submitter = Submitter(nights.ledger, nights.blobs, Config(), print)
    with submitter.submitted(Submission(str(nights.folder / "lake.csv"), run_id)) as run:
        return run


@pytest.fixture
def lent(nights):
    """The copy of a file, which is in the cache of the current run."""
    (nights.folder / "lake.csv").write_text("src,dst\na,b\n")
    time.sleep(0.1)
    run = submit(nights, "lender")
    nights.complete(run)
    step = Step("any", "index", 1, Result, caches=("out",))
    out = nights.blobs.put_sections(run.space_of("any.cache"), [b""])
    index = caches.leave(nights.blobs, run, [(step, [Result(blobs={"out": out})])])
    assert nights.ledger.change(nights.ledger.stored(run.id), expect={}, cache=index)
    return snapshot_blobs(nights.blobs, run.spec.snapshot)[-1]


def is_there(nights, ref):
    return nights.blobs.audit([ref], deep=True) == [1]


def test_a_queued_run_keeps_what_it_borrowed_until_it_ends(nights, lent):
    borrower = submit(nights, "borrower")
    assert lent in snapshot_blobs(nights.blobs, borrower.spec.snapshot)
    nights.publish("later")
    nights.ledger.change(nights.ledger.stored("borrower"), expect={}, continues="later")
    assert "lender" not in nights.clean_up(keep=1)
    assert is_there(nights, lent)

    listing = nights.blobs.read_whole(borrower.spec.snapshot.listing)
    nights.blobs.delete([listing.ref])  # As if its stores were down.
    nights.clean_up(keep=1)
    assert is_there(nights, lent)

    nights.blobs.put(listing)
    nights.ledger.cancel("borrower")
    nights.clean_up(keep=1)
    assert not is_there(nights, lent)


def test_a_snapshot_is_taken_again_if_the_cache_goes_before_it_is_queued(nights, lent, pause):
    def replace_the_lender():
        nights.publish("later")
        assert "lender" in nights.clean_up(keep=5)
        assert not is_there(nights, lent)

    pause(replace_the_lender)
    refs = snapshot_blobs(nights.blobs, submit(nights, "borrower").spec.snapshot)
    assert all(is_there(nights, ref) for ref in refs)


def refresh_of_0_5(nights):
    spec = nights.submit("refresh").spec.model_copy(update={"continuation": "incremental"})
    assert nights.ledger.change(nights.ledger.stored("refresh"), expect={}, spec=spec)
    return nights.ledger.run("refresh")


def test_a_blob_that_a_refresh_publishes_again_is_kept_and_verified_with_that_run(nights):
    night = nights.submit("night")
    shared = nights.blobs.put_sections(night.space_of("publish"), [b"vectors"])
    unshared = nights.blobs.put_sections(night.space_of("publish"), [b"others"])
    nights.complete(night)
    refresh = refresh_of_0_5(nights)
    nights.complete(refresh)
    empty = {"types": (), "relations": (), "shards": (), "partition_count": 1, "night": 1}
    manifest = Manifest(**empty, ranking=Ranking(temperature=1), cells=(shared,))
    written = manifest.write(nights.blobs, refresh.space_of("manifest"))
    assert nights.ledger.change(nights.ledger.stored("refresh"), expect={}, manifest=written)

    assert nights.clean_up(keep=1) == ["refresh"]
    assert is_there(nights, shared) and not is_there(nights, unshared)
    assert shared in verify(nights.ledger, nights.blobs, nights.ledger.run("refresh")).refs
    assert shared in Inventory(nights.ledger, nights.blobs).refs(with_caches=False)
    nights.publish("next")
    assert nights.clean_up(keep=1) == ["next"]
    assert not is_there(nights, shared)


def test_a_refreshs_lost_manifest_keeps_what_came_before_it_and_not_what_came_after(nights):
    night = nights.submit("night")
    shared = nights.blobs.put_sections(night.space_of("publish"), [b"vectors"])
    nights.complete(night)
    nights.complete(refresh_of_0_5(nights))
    later = nights.submit("later")
    _, copy = snapshot_blobs(nights.blobs, later.spec.snapshot)
    nights.complete(later)
    nights.blobs.delete([nights.ledger.run("refresh").manifest])
    assert nights.clean_up(keep=2) == ["refresh", "later"]
    assert is_there(nights, shared) and not is_there(nights, copy)


def test_verify_only_notes_a_cache_that_is_not_there_as_in_a_backup(nights, lent):
    assert "cache" not in nights.command("verify").stdout
    nights.blobs.delete([lent, nights.ledger.run("lender").cache])
    verified = nights.command("verify")
    assert verified.exit_code == 0 and "run lender has no cache any more" in verified.stdout


def test_a_freed_cache_is_given_up_only_if_a_task_misses_it(nights, lent):
    index = nights.ledger.run("lender").cache
    run = submit(nights, "borrower")
    run = run.changed(spec=run.spec.model_copy(update={"cache": Mock(index=index)}))
    nights.blobs.delete([index])
    assert caches.plan_without_lost_cache(run, nights.blobs, {lent.digest}) is None
    assert caches.plan_without_lost_cache(run, nights.blobs, {index.digest}).spec.cache is None
