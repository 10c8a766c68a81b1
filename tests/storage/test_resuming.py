"""A failed run's snapshot is read through before the run is resumed."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from graphquilt.inputs.snapshot import snapshot_blobs
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.pipeline_loader import PIPELINE_VARIABLE
from graphquilt.storage.transport.connections import Timing
from support.services import Stores
from tests.runs.nights import Nights
from tests.storage.test_replicated_faults import FOREVER


def test_resuming_waits_for_no_silent_store(stores: Stores, tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setenv(PIPELINE_VARIABLE, "tests.runs.toy")
    blobs = stores.client(timing=Timing(2, FOREVER, FOREVER))
    nights = Nights(tmp_path, ledger := Ledger(stores.catalog), blobs)
    nights.terms[0].lease.release()
    refs = snapshot_blobs(blobs, nights.submit("a").spec.snapshot)
    assert ledger.change(ledger.find("a"), expect={}, state="failed")
    silent = stores.holders(refs[-1])[0]
    silent.pause()
    with ThreadPoolExecutor(1) as thread:
        try:
            assert thread.submit(nights.submit, "a").result(timeout=60).state == "running"
        finally:
            silent.resume()
    assert all(len(set(stores.holders(ref)) - {silent}) == 2 for ref in refs)
