"""Retention never takes the copies that a snapshot has borrowed from an earlier run."""

import time

import pytest

from graphquilt.dataflow.tasks import Result, Step
from graphquilt.home import Config
from graphquilt.inputs.snapshot import snapshot_blobs
from graphquilt.runs import caches
from graphquilt.runs.submission import Submission, Submitter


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
