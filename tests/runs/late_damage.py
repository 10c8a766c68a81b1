"""The real pipeline, except that the file named in DAMAGE_BEFORE_PUBLISH is zeroed once training is over.

If SCRATCH_LOST_IN names a home, the run's scratch there is lost at the same moment.
"""

import os
from dataclasses import replace
from functools import partial
from pathlib import Path

from graphquilt.pipeline import plan as real
from graphquilt.storage.blobs import SCRATCH

CODE_VERSION, layout = real.CODE_VERSION, real.layout


def _damage_first(work, task):
    file = Path(os.environ["DAMAGE_BEFORE_PUBLISH"])
    damaged = file.parents[3] / f"damaged-{task.space}"
    if not damaged.exists():
        damaged.touch()
        with file.open("r+b") as blob:
            blob.write(bytes(file.stat().st_size))
    if home := os.environ.get("SCRATCH_LOST_IN"):
        for blob in Path(home).glob(f"blobs/*{SCRATCH}/*"):
            blob.unlink(missing_ok=True)
    return work(task)


def plan(spec):
    return [
        replace(step, work=partial(_damage_first, step.work)) if step.name == "publish" else step
        for step in real.plan(spec)
    ]
