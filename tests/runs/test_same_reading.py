"""How a run's input is read depends on no fault, and not on when or how the run is repeated."""

from types import SimpleNamespace

import pyarrow as pa
import pytest
from deltalake import write_deltalake

from graphquilt import Table
from graphquilt.driver.recorder import End
from graphquilt.errors import BlobLostError, BlobUnreachedError
from graphquilt.home import Config
from graphquilt.inputs.splits import read_identities
from graphquilt.published.format import Manifest
from graphquilt.runs import patience
from graphquilt.runs.request import Submission
from graphquilt.runs.submission import Submitter
from tests.inputs.reading import all_rows, write

MOSTLY_INTEGERS = "src,dst\ngift,1\n" + "".join(f"{number},1\n" for number in range(100))


def submit(nights, source):
    with Submitter(nights.ledger, nights.blobs, Config(), print).submitted(
        Submission(source, "night")
    ) as run:
        return run


def fail_and_lose_snapshot(nights, run):
    """Returns what its tasks were given to read."""
    identities = read_identities(nights.blobs, run.spec.snapshot)
    nights.writer(run).conclude(End("failed", "a worker died"))
    nights.submit("another")
    assert nights.ledger.run(run.id).made_room
    return identities


@pytest.fixture
def manifests(nights, monkeypatch):
    """For each read of the current run's manifest, an error or whether it has strings. The last repeats."""
    answers = []

    def read(*_):
        answer = answers.pop(0) if len(answers) > 1 else answers[0]
        if isinstance(answer, Exception):
            raise answer
        return SimpleNamespace(types=[SimpleNamespace(name="node", textual=answer)])

    nights.publish("first")
    monkeypatch.setattr(Manifest, "read", read)
    monkeypatch.setattr(patience, "RETRY_SECONDS", 0.01)
    return answers


def test_a_night_waits_to_learn_which_ids_are_strings(nights, manifests):
    manifests += [BlobUnreachedError(["manifest"], unreached=["store-1"]), True]
    run = submit(nights, write(nights.folder / "a.csv", MOSTLY_INTEGERS))
    assert [row[1] for row in all_rows(nights.blobs, run.spec.snapshot)[:2]] == ["gift", "0"]


def test_a_night_does_not_wait_for_a_manifest_that_is_surely_lost(nights, manifests):
    manifests.append(BlobLostError(["manifest"]))
    nights.blobs.sweep(nights.ledger.current().manifest.space)
    assert submit(nights, write(nights.folder / "a.csv", MOSTLY_INTEGERS)).state == "running"


@pytest.mark.parametrize("had_strings", [True, False])
def test_a_snapshot_that_is_taken_again_has_the_same_kinds_of_ids(nights, manifests, had_strings):
    manifests.append(had_strings)
    file = write(nights.folder / "a.csv", MOSTLY_INTEGERS)
    identities = fail_and_lose_snapshot(nights, submit(nights, file))
    manifests[0] = not had_strings
    assert read_identities(nights.blobs, submit(nights, file).spec.snapshot) == identities


@pytest.mark.parametrize("spelling", [".", "../orders/", "../latest"])
def test_a_failed_run_is_resumed_under_any_spelling_of_its_path(nights, monkeypatch, spelling):
    folder = write(nights.folder / "orders/a.csv", "1,2\n").parent
    folder.with_name("latest").symlink_to(folder)
    identities = fail_and_lose_snapshot(nights, submit(nights, str(folder)))
    monkeypatch.chdir(folder)
    assert read_identities(nights.blobs, submit(nights, spelling).spec.snapshot) == identities


def test_a_failed_run_is_resumed_after_its_delta_table_has_gained_a_later_day(nights):
    table = Table(nights.folder / "orders", until="2027-01-02")
    write_deltalake(table.source, pa.table({"src": [1], "dst": [2], "time": ["2027-01-01"]}))
    identities = fail_and_lose_snapshot(nights, submit(nights, table))
    write_deltalake(table.source, pa.table({"src": [1], "dst": [3], "time": ["2027-01-02"]}), mode="append")
    assert read_identities(nights.blobs, submit(nights, table).spec.snapshot) == identities
