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
    wrappers = {last.name: _after_loss, "parse": _after_listing}
    return [replace(s, work=partial(wrappers[s.name], s.work)) if s.name in wrappers else s for s in steps]


def _after_listing(work, task):
    """Note what is left of the spared scratch when the night begins again."""
    home = Path(os.environ["LOSING_HOME"])
    if not task.spec.cache and task.index == 0:
        (home.parent / "left").write_text(" ".join(map(str, _spared(home))))
    return work(task)


def _spared(home):
    return list(home.glob(f"blobs/*-{os.environ.get('SPARED_STEP', 'none')}*.scratch/*"))


def _after_loss(work, task):
    home = Path(os.environ["LOSING_HOME"])
    if task.spec.cache and task.index == 0:
        spared = _spared(home)
        (home.parent / "lost").write_text(" ".join(map(str, spared)))
        for file in {*home.glob("blobs/*.cache/*"), *home.glob("blobs/*.scratch/*")}.difference(spared):
            file.unlink(missing_ok=True)
    return work(task)
