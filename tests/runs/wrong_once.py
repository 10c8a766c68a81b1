"""The toy pipeline, in which the first task of `WRONG_STEP` first gives a wrong blob, which is later lost."""

import os
from dataclasses import replace
from functools import partial
from pathlib import Path

from graphquilt.dataflow.tasks import Result, RunSpec, Step, Task
from tests.runs import toy

CODE_VERSION = toy.CODE_VERSION
layout = toy.layout


def plan(spec: RunSpec) -> list[Step]:
    return [replace(step, work=partial(_work, step)) for step in toy.plan(spec)]


def _work(step: Step, task: Task) -> Result:
    result = step.work(task)
    note = Path(os.environ["WRONG_NOTE"])
    if (step.name, task.index) == (os.environ["WRONG_STEP"], 0) and not note.exists():
        wrong = task.blobs.put_sections(task.space, [b"wrong"])
        note.write_text(f"{wrong.space}/{wrong.digest}")
        return Result(blobs={**result.blobs, "out": wrong}, facts=result.facts)
    if (step.name, task.index) == (os.environ.get("WRONG_UNTIL", "manifest"), 0):
        for file in note.parent.rglob(note.read_text()):
            file.unlink()
    return result
