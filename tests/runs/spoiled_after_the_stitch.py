"""The real pipeline, but partition 1 turns to noise once the last round of the stitch has passed it.

That happens as often as SPOILED_TIMES says, and the file SPOILED_LOG gets a character each time.
"""

import os
from dataclasses import replace
from functools import partial
from pathlib import Path

from graphquilt.dataflow import Lookup
from graphquilt.pipeline import plan as real
from graphquilt.pipeline.common import Embedding
from support.damages import SPOILS, spoiled

CODE_VERSION, layout = real.CODE_VERSION, real.layout


def _spoil(work, task):
    result = work(task)
    log = Path(os.environ["SPOILED_LOG"])
    so_far = log.read_text() if log.exists() else ""
    if task.index != 1 or len(so_far) >= int(os.environ["SPOILED_TIMES"]):
        return result
    log.write_text(so_far + ".")
    rows = Lookup(task.blobs, [result.blobs["embedding"]], Embedding).read()
    [part] = Lookup.write(task, spoiled(rows, SPOILS["noise"])).parts
    return result.model_copy(update={"blobs": result.blobs | {"embedding": part}})


def plan(spec):
    return [
        replace(step, work=partial(_spoil, step.work)) if step.name == "last_stitch" else step
        for step in real.plan(spec)
    ]
