"""The stores keep what a restored catalog does not know."""

import shutil
import time
from contextlib import closing
from unittest.mock import Mock

import pytest

from graphquilt.dataflow.tasks import Result
from graphquilt.home import Home
from graphquilt.inputs.stored import StoredGraphs
from graphquilt.method.bias import Ranking
from graphquilt.published.format import Manifest
from graphquilt.runs import copies, unknown
from graphquilt.runs.copies import Inventory, verify_the_rest
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import Cost, Progress, Receipt, TaskId
from tests.runs.nights import Nights


@pytest.mark.parametrize("space", ["run-0123-publish", "graph-1-g-0-0123"])
def test_what_no_record_names_outlasts_the_replacement_of_every_store(stores, tmp_path, space):
    blobs = stores.client()
    ref = blobs.put_sections(space, [b"vectors"], affinity=1)
    with closing(Home(tmp_path / "home").catalog()) as catalog:
        ledger = Ledger(catalog)
        for node in stores.holders(ref):
            node.file(ref).unlink()
            assert len(verify_the_rest(ledger, blobs, ()).problems) == 1
            blobs.repair(Inventory(ledger, blobs).all_kept(), deep=False)
            assert not verify_the_rest(ledger, blobs, ()).problems
    assert blobs.read_sections([(ref, 0)]) == [b"vectors"]


@pytest.mark.parametrize("meanwhile", ["written", "deleted"])
def test_a_blob_that_is_met_halfway_is_no_problem(stores, tmp_path, monkeypatch, meanwhile):
    blobs = stores.client()
    ref = blobs.put_sections("run-0123-publish", [b"vectors"], affinity=1)
    first, second = (node.file(ref) for node in stores.holders(ref))
    second.unlink()
    examine, looks = blobs.examine, []

    def look(refs, **how):
        if refs:
            looks.append(refs)
        if refs and len(looks) == 2:
            shutil.copy(first, second) if meanwhile == "written" else first.unlink()
        return examine(refs, **how)

    monkeypatch.setattr(blobs, "examine", look)
    with closing(Home(tmp_path / "home").catalog()) as catalog:
        assert not verify_the_rest(Ledger(catalog), blobs, ()).problems
    assert len(looks) == 2


@pytest.fixture
def nights(stores, tmp_path):
    with closing(Home(tmp_path / "home").catalog()) as catalog:
        nights = Nights(tmp_path, Ledger(catalog), stores.client())
        yield nights
        nights.terms[0].lease.release()


def halved(stores, ref):
    """As a put leaves it that is slow, or whose writer is killed between its copies."""
    stores.holders(ref)[0].file(ref).unlink()
    return ref


def reported(nights) -> set[str]:
    problems = verify_the_rest(nights.ledger, nights.blobs, ()).problems
    return {problem.split()[0].split("/")[1] for problem in problems}


@pytest.mark.parametrize("beside", ["its completion", "unexplained work"])
def test_a_blob_counts_only_once_something_has_confirmed_it(stores, nights, beside):
    run, blobs = nights.submit("a"), nights.blobs
    if beside == "its completion":
        unknown.store_completion(blobs, run)
        halved(stores, unknown.completion_of(run).ref)
    else:
        blobs.put_sections("run-0123-publish", [b"of a late writer"])
    ref = halved(stores, blobs.put_sections(run.space_of("check_stamps"), [b"stamps"]))
    assert ref.digest in {each.digest for each in Inventory(nights.ledger, blobs).all_kept()}
    assert not reported(nights)
    result, cost = Result(blobs={"stamps": ref}), Cost(started=1, seconds=1, cpu_seconds=1)
    receipt = Receipt(task=TaskId("check_stamps", 0), result=result, worker="w", cost=cost, keeps=("stamps",))
    nights.writer(run).write([receipt], [], Progress())
    assert reported(nights) == {ref.digest}


def test_what_a_run_published_before_the_catalog_went_back_counts_without_a_receipt(stores, nights):
    run, blobs = nights.submit("a"), nights.blobs
    vectors = halved(stores, blobs.put_sections(run.space_of("publish"), [b"vectors"]))
    halved(stores, blobs.put_sections(run.space_of("publish"), [b"of a writer that was killed"]))
    empty = {"types": (), "relations": (), "shards": (), "partition_count": 1, "night": 1}
    manifest = Manifest(**empty, ranking=Ranking(temperature=1), cells=(vectors,))
    manifest = halved(stores, manifest.write(blobs, run.space_of("write_manifest")))
    unknown.store_completion(blobs, run)
    assert reported(nights) == {vectors.digest, manifest.digest}


def test_an_upload_that_is_writing_its_confirmation_is_no_problem(stores, nights, tmp_path, monkeypatch):
    (edges := tmp_path / "edges.csv").write_text("src,dst\n1,2\n")
    graphs = StoredGraphs(nights.ledger.catalog, nights.blobs)
    graphs.upload(str(edges), "store://g")
    confirmation = nights.blobs.read_whole(halved(stores, *graphs.confirmations()))
    with monkeypatch.context() as patch:
        patch.setattr(copies, "_REPAIR_WAIT_SECONDS", 0)
        assert reported(nights) == {confirmation.ref.digest}, "unless it stays short"
    with monkeypatch.context() as patch:
        patch.setattr(copies, "time", Mock(wraps=time, sleep=lambda _: nights.blobs.put(confirmation)))
        assert not reported(nights)
    ref = halved(stores, graphs.blobs("store://g")[0])
    assert reported(nights) == {ref.digest}
