"""A pipeline with the real one's shapes and none of its arithmetic: every blob is a hash of its inputs.

`TOY_*` variables make it slow, large or faulty.
"""

import hashlib
import os
import resource
import signal
import time
from collections.abc import Iterable
from pathlib import Path
from types import SimpleNamespace

from graphquilt.dataflow.tasks import Output, Replan, Result, RunSpec, Step, Task
from graphquilt.errors import BadInputError
from graphquilt.home import Home
from graphquilt.pipeline.facts import Census, PartitionFacts, RunFacts
from graphquilt.storage.blobs import BlobRef

CODE_VERSION = os.environ.get("TOY_VERSION", "toy")
STUCK_SEED = 13


def layout(spec: RunSpec) -> SimpleNamespace:
    return SimpleNamespace(partitions=spec.settings.partitions or spec.nodes or 10)


def plan(spec: RunSpec) -> list[Step]:
    n = layout(spec).partitions
    return [
        Step("scatter", "index", n, _scatter),
        Step("gather", "index", n, _gather, reads_all=(Output("scatter", "out"),), keeps=("ids",)),
        Step("frame", "frame", 1, _frame, reads_all=(Output("gather", "out"),), threaded=True),
        Step("pack", "pack", n, _pack, reads_all=(Output("gather", "out"), Output("scatter"))),
        Step(
            "train",
            "train",
            n,
            _train,
            reads_all=(Output("frame", "out"),),
            reads_own=(Output("pack", "out"),),
            keeps=("out",),
            saved=True,
        ),
        Step(
            "stitch",
            "stitch",
            n,
            _stitch,
            reads_all=(Output("train", "out"), Output("train", "more")),
            reads_own=(Output("pack", "out"),),
            keeps=("out",),
        ),
        Step("manifest", "publish", 1, _manifest, reads_all=(Output("stitch", "out"),), keeps=("manifest",)),
    ]


def _all_of(task: Task, step: str) -> list[BlobRef]:
    return [result.blobs["out"] for result in task.every[step]]


def _mix(task: Task, label: str, inputs: Iterable[BlobRef]) -> BlobRef:
    time.sleep(float(os.environ.get("TOY_SECONDS", 0)))
    digest = hashlib.sha256(f"{label} {task.index} {task.spec.settings.seed}".encode())
    for section in task.blobs.read_sections([(ref, 0) for ref in inputs]):
        digest.update(section)
    affinity = [task.index] if "TOY_AFFINITY" in os.environ else []
    return task.blobs.put_sections(task.space, [digest.digest()], *affinity)


def _wait_for_file(variable: str) -> None:
    while (gate := os.environ.get(variable)) and not Path(gate).exists():
        time.sleep(0.02)


def _scatter(task: Task) -> Result:
    if os.environ.get("TOY_FAULT") == "bad input":
        raise BadInputError("edges/0.parquet, column src: has nulls")
    if os.environ.get("TOY_FAULT") == "monstrous message":
        raise BadInputError("the type " + "\udcff" * 3_000_000 + " has mixed ids")
    if os.environ.get("TOY_FAULT") == "no catalog":
        Home.catalog = None
    task.blobs.read_sections([(task.spec.snapshot.listing, 0)])
    previous = [task.spec.previous] if task.spec.previous else []
    return Result(blobs={"out": _mix(task, "scatter", previous)})


def _gather(task: Task) -> Result:
    same_for_all = task.blobs.put_sections(task.space, [b"ids"])
    return Result(blobs={"out": _mix(task, "gather", _all_of(task, "scatter")), "ids": same_for_all})


def _frame(task: Task) -> Result:
    if wanted := os.environ.get("TOY_REPLAN"):
        nodes = (task.spec.nodes or 0) + 1 if wanted == "for ever" else int(wanted)
        if (spec := task.spec.model_copy(update={"nodes": nodes, "previous": None})) != task.spec:
            return Result(replan=Replan(spec, f"it has {nodes} nodes"))
    _wait_for_file("TOY_FRAME_AFTER")
    if os.environ.get("TOY_FAULT") == "out of memory":
        os.kill(os.getpid(), signal.SIGKILL)
    if os.environ.get("TOY_FAULT") == "segfault":
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        os.kill(os.getpid(), signal.SIGSEGV)
    if os.environ.get("TOY_FAULT") == "hang" and not (flag := Path(os.environ["TOY_HUNG"])).exists():
        flag.touch()
        os.kill(os.getpid(), signal.SIGSTOP)
    return Result(blobs={"out": _mix(task, "frame", _all_of(task, "gather"))})


def _pack(task: Task) -> Result:
    return Result(blobs={"out": _mix(task, f"pack {len(task.every['scatter'])}", _all_of(task, "gather"))})


def _train(task: Task) -> Result:
    out = _mix(task, "train", [task.own["pack"].blobs["out"], *_all_of(task, "frame")])
    facts = PartitionFacts(nodes=5, edges=9, anchors=3, held_out_anchors=1, work=1, errors=(0.25,))
    refused = task.spec.settings.max_alignment_error < 0.25
    more = _mix(task, "more", [out])
    _wait_for_file("TOY_TRAINED_AFTER")
    return Result(
        blobs={"out": out, "more": more},  # The run does not keep the second.
        facts=facts.model_dump(mode="json"),
        refusal=f"partition {task.index} has error 0.25" if refused else None,
    )


def _stitch(task: Task) -> Result:
    if (folder := os.environ.get("TOY_STUCK_PIDS")) and task.spec.settings.seed == STUCK_SEED:
        Path(folder, str(os.getpid())).touch()
        signal.pause()
    _wait_for_file("TOY_STITCH_AFTER")
    task.blobs.read_sections([(result.blobs["more"], 0) for result in task.every["train"]])
    return Result(
        blobs={"out": _mix(task, "stitch", [task.own["pack"].blobs["out"], *_all_of(task, "train")])}
    )


def _manifest(task: Task) -> Result:
    manifest = _mix(task, "manifest", _all_of(task, "stitch"))
    partitions = len(task.every["stitch"])
    digest = task.blobs.read_sections([(manifest, 0)])[0].hex()
    drift = float(os.environ.get("TOY_DRIFT", "0.01")) if task.spec.previous else None
    census = Census(nodes={"node": 5}, edges={"edge": 9})
    facts = RunFacts(nodes=5, edges=9, partitions=partitions, digest=digest, drift=drift, census=census)
    return Result(blobs={"manifest": manifest}, facts=facts.model_dump())
