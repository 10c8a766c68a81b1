"""The real pipeline, with a fault in what a refresh shares with last night.

If UNREACHED_SPACE is set, each task of `publish` is first tried by one who cannot reach that run's blobs.
The file in LOST_BEFORE_MANIFEST is deleted once the partitions are published.
"""

import os
from dataclasses import replace
from functools import partial
from pathlib import Path
from unittest.mock import Mock

from graphquilt.errors import BlobLostError, BrokenPromiseError
from graphquilt.pipeline import plan as real
from graphquilt.pipeline.plan import CODE_VERSION, layout

__all__ = ["CODE_VERSION", "layout", "plan"]


def plan(spec):
    steps = real.plan(spec)
    name, fault = ("publish", _raced) if "UNREACHED_SPACE" in os.environ else (steps[-1].name, _after_loss)
    return [replace(step, work=partial(fault, step.work)) if step.name == name else step for step in steps]


def _raced(work, task):
    def read_whole(ref):
        if ref.space.startswith(os.environ["UNREACHED_SPACE"]):
            raise BlobLostError([ref.digest], unreached=["store-0", "store-1"])
        return task.blobs.read_whole(ref)

    cut_off = Mock(wraps=task.blobs, read_whole=Mock(side_effect=read_whole))
    if work(replace(task, blobs=cut_off)) != (result := work(task)):
        raise BrokenPromiseError("two attempts differ")
    assert cut_off.read_whole.called
    return result


def _after_loss(work, task):
    Path(os.environ["LOST_BEFORE_MANIFEST"]).unlink(missing_ok=True)
    return work(task)
