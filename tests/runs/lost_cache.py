"""The real pipeline, in a home that loses all its scratch and caches once the partitions are saved."""

import os
from dataclasses import replace
from functools import partial
from pathlib import Path

from graphquilt.pipeline import plan as real
from graphquilt.pipeline.plan import CODE_VERSION, layout

__all__ = ["CODE_VERSION", "layout", "plan"]


def plan(spec):
    steps = real.plan(spec)
    *_, last = (step for step in steps if step.stage == "stitch")
    return [replace(step, work=partial(_after_loss, step.work)) if step is last else step for step in steps]


def _after_loss(work, task):
    home = Path(os.environ["LOSING_HOME"])
    if task.spec.cache and task.index == 0:
        (home.parent / "lost").touch()
        for file in [*home.glob("blobs/*.cache/*"), *home.glob("blobs/*.scratch/*")]:
            file.unlink(missing_ok=True)
    return work(task)
