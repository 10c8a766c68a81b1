"""The receipts of real nights are replayed, and after each step all the workers are lost."""

from contextlib import closing

import numpy as np
import pyarrow as pa

import graphquilt
from graphquilt.driver.backlog import Backlog
from graphquilt.home import Home
from graphquilt.pipeline.plan import plan
from graphquilt.runs import retention
from graphquilt.runs.ledger import Ledger
from graphquilt.storage.formats import CHECKPOINT, is_scratch
from tests.faults.spot import CHECKPOINTS


def due_after_a_loss(run, steps, receipts, finished):
    backlog = Backlog(run, steps)
    for name in finished:
        for receipt in receipts:
            if receipt.task.step == name:
                backlog.finish(receipt.task, receipt.result)
        backlog.free(at_once=True)
    backlog.lose({ref for ref in backlog.stored() if is_scratch(ref.space) and CHECKPOINT not in ref.space})
    return {name for name in finished if backlog.steps[name].due}


def test_no_night_goes_back_beyond_its_last_checkpoint(tmp_path, monkeypatch):
    monkeypatch.setattr(retention, "clean_up", lambda *_, **__: None)  # It deletes the receipts.
    ends = np.random.default_rng(0).integers(0, 50, (2, 20_000)) + np.arange(20_000) % 20 * 50
    edges = pa.table({"src": ends[0], "dst": ends[1]})
    for night in ("fresh", "continued"):
        options = {"partitions": 2, "workers": 2}
        graphquilt.embed(edges, home=tmp_path, run_id=night, **options).close()
        with closing(Home(tmp_path).catalog()) as catalog:
            run = Ledger(catalog).run(night)
            receipts = Ledger(catalog).receipts(run)
        steps = plan(run.spec)
        names = [step.name for step in steps]
        assert set(CHECKPOINTS) <= set(names)
        safe, ever_due = [], set()
        for count, name in enumerate(names, 1):
            safe = names[:count] if name in CHECKPOINTS else safe
            due = due_after_a_loss(run, steps, receipts, names[:count])
            assert due.isdisjoint(safe), f"{night}, after {name}"
            ever_due |= due
        assert "stitch-1" in ever_due
