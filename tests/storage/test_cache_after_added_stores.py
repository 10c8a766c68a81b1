"""Adding stores changes where a blob is expected, and moves none."""

from contextlib import closing
from types import SimpleNamespace
from unittest.mock import Mock

from graphquilt.dataflow import cache
from graphquilt.dataflow.tasks import Result, Step
from graphquilt.home import Home
from graphquilt.runs import caches
from graphquilt.runs.copies import Inventory
from graphquilt.runs.ledger import Ledger
from support.services import Stores
from tests.published_runs import publish, random_nodes
from tests.storage.test_failing_disks import PATIENT


def test_a_cache_on_unlikely_stores_is_repaired_and_used(tmp_path, authority, monkeypatch):
    run = publish(home := tmp_path / "home", random_nodes(shopper=range(3)))
    with closing(Stores(tmp_path, authority, 6, cores=1)) as stores, closing(Home(home).catalog()) as catalog:
        blobs, ledger = stores.client(timing=PATIENT), Ledger(catalog)
        part = blobs.put_sections(run.space_of("collect.cache"), [b"edges"], affinity=0)
        step = Step("collect", "index", 1, Result, caches=("out",))
        results = [(step, [Result(blobs={"out": part})])]
        index = cache.write_index(blobs, run.space_of("index.cache"), results)
        ledger.change(ledger.find(run.id), expect={}, cache=index)
        unlikely = [node for node in stores.nodes if node.folder.name not in blobs._ring.likely_holders(part)]
        for holder, other in zip(stores.holders(part), unlikely, strict=True):
            other.file(part).parent.mkdir(parents=True)
            holder.file(part).rename(other.file(part))

        assert part in Inventory(ledger, blobs).refs()
        monkeypatch.setattr(caches, "_suits", lambda *_: True)
        monkeypatch.setattr(caches, "cache_use", cache_use := Mock())
        caches.offered_to(SimpleNamespace(continues=run.id, spec=Mock()), ledger, blobs)
        assert cache_use.called
