"""The real plan, in which all but the first task of the step $GATED_STEP wait for the file `go` in $GATE."""

import os
import time
from dataclasses import replace
from functools import partial
from pathlib import Path

from graphquilt.pipeline import plan as real
from graphquilt.pipeline.plan import CODE_VERSION, layout  # noqa: F401


def plan(spec):
    gated = os.environ["GATED_STEP"]
    return [replace(s, work=partial(_wait, s.work)) if s.name == gated else s for s in real.plan(spec)]


def _wait(work, task):
    gate = Path(os.environ["GATE"])
    while task.index and not (gate / "go").exists():
        (gate / "waiting").touch()
        time.sleep(0.05)
    return work(task)
