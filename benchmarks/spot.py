"""What do checkpoints cost a calm night on Dask, and what does the loss of many workers cost?

    python -m benchmarks spot calm unprotected calm unprotected
    python -m benchmarks spot calm lose:0.25:rank_targets lose:1:stitch-1 drain:0.5:pack power-cut:0.25:train

Each night is `calm`, or a fault with its share of the workers and its step. The workers that are lost or
drained are replaced. After a power cut they are silent for 10 s, and then start again with their disks.
An `unprotected` night is calm, and has no checkpoints. A first night, which is not shown, warms up.

With `--continued` each night is the second of a lake, which cannot be `unprotected` or have a `power-cut`.
The scene `new` then replaces all the workers before the night begins.
"""

import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path

from benchmarks.common import GRAPHQUILT, make_parser, print_table
from benchmarks.referee.reclaim import Fleet, family, graphquilt, kill, night, reclaim

POWER_CUT_SECONDS = 10
NOTICE_SECONDS = 30
SAMPLE_SECONDS = 0.5


def power_cut(fleet: Fleet, run_id: str, share: float, step: str) -> Iterator[None]:
    while not fleet.has_begun(run_id, step):
        yield
    names = random.Random(0).sample(sorted(fleet.workers), round(share * len(fleet.workers)))
    commands = {name: fleet.workers[name].cmdline() for name in names}
    environments = {name: fleet.workers[name].environ() for name in names}
    processes = [each for name in names for each in family(fleet.workers[name])]
    for process in processes:
        process.suspend()
    until = time.monotonic() + POWER_CUT_SECONDS
    try:
        while time.monotonic() < until:
            yield
    finally:
        kill(processes)
        for name in names:
            fleet.workers[name].wait()
            with (fleet.folder / "logs" / name / "output").open("a") as log:
                start = type(fleet.workers[name])
                fleet.workers[name] = start(commands[name], env=environments[name], stdout=log, stderr=log)


def sizes(folder: Path, ending: str) -> dict[str, int]:
    found = {}
    for parent, _, names in os.walk(folder):
        for name in names if parent.endswith(ending) else ():
            with suppress(OSError):
                found[f"{parent}/{name}"] = Path(parent, name).stat().st_size
    return found


def measure(fleet: Fleet, graph: Path, run_id: str, scene: str, settings: str) -> dict[str, object]:
    kind, _, where = scene.partition(":")
    share, _, step = where.partition(":")
    trouble: Iterator[None] = iter(())
    if kind == "power-cut":
        settings += f'[scratch]\nfolder = "{fleet.folder / "disks"}"\n'
        trouble = power_cut(fleet, run_id, float(share), step)
    elif kind == "unprotected":
        settings += "[scratch]\ncheckpoints = false\n"
    elif kind != "calm":
        notice = {"lose": 0, "drain": NOTICE_SECONDS}[kind]
        trouble = reclaim(fleet, run_id, share=float(share), step=step, replace=True, notice=notice)
    checkpointed: dict[str, int] = {}
    on_disks = [0]

    def watch() -> Iterator[None]:
        while True:
            checkpointed.update(sizes(fleet.folder / "homes" / run_id / "blobs", ".scratch"))
            on_disks.append(sum(sizes(fleet.folder / "disks", ".scratch").values()))
            until = time.monotonic() + SAMPLE_SECONDS
            while time.monotonic() < until:
                yield next(trouble, None)

    result = night(fleet, graph, run_id, settings, timeout=900, trouble=watch())
    shutil.rmtree(fleet.folder / "homes" / run_id / "blobs")
    return {
        "night": scene,
        "tasks": result["tasks"],
        "seconds": result["wall_seconds"],
        "CPU s": result["cpu_seconds"],
        "checkpoint MB": round(sum(checkpointed.values()) / 1e6),
        "blobs": len(checkpointed),
        "peak disk MB": round(max(on_disks) / 1e6),
        "digest": (result["digest"] or "none")[:8],
    }


def continue_lake(fleet: Fleet, lake: Path, home: Path, run_id: str, scene: str) -> dict[str, object]:
    kind, _, where = scene.partition(":")
    share, _, step = where.partition(":")
    before = set(fleet.workers)
    trouble: Iterator[None] = iter(())
    if kind == "new":
        fleet.destroy(list(before))
        fleet.add(len(before))
    elif kind != "calm":
        notice = {"lose": 0, "drain": NOTICE_SECONDS}[kind]
        trouble = reclaim(fleet, run_id, share=float(share), step=step, replace=True, notice=notice)
    flags = ["--home", home, "--run-id", run_id, "--scheduler", fleet.address, "--no-promote"]
    began = time.monotonic()
    with subprocess.Popen([*GRAPHQUILT, "run", lake, *flags], stdout=subprocess.DEVNULL) as run:
        while run.poll() is None:
            next(trouble, None)
            time.sleep(0.02)
    seconds = time.monotonic() - began
    if run.returncode or (kind != "calm" and set(fleet.workers) == before):
        raise SystemExit(f"{scene}: the night failed, or no worker was lost")
    list(trouble)
    return {
        "night": scene,
        "tasks": len(fleet.attempts(run_id, "task-starts.jsonl")),
        "seconds": round(seconds, 1),
        "CPU s": round(sum(each["user"] + each["system"] for each in fleet.attempts(run_id)), 1),
        "digest": json.loads(graphquilt("status", "--home", home, "--run", run_id, "--json"))["digest"][:8],
    }


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("nights", nargs="+")
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--edges", type=float, default=3e6)
    parser.add_argument("--partitions", type=int, default=32)
    parser.add_argument("--continued", action="store_true")
    options = parser.parse_args()

    memory = 1.5 * 200 * options.edges / options.partitions / 2**30  # As the referee has it.
    settings = f"[run]\npartitions = {options.partitions}\ntask_memory_gib = {memory}\n"
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        graph = Path(folder, "graph")
        synth = ["synth", graph, "--edges", options.edges, *["--lake"] * options.continued]
        graphquilt(*synth)
        with closing(Fleet(Path(folder, "fleet"))) as fleet:
            fleet.add(options.workers)
            scenes = enumerate(["calm", *options.nights])
            if options.continued:
                (home := Path(folder, "home")).mkdir()
                (home / "graphquilt.toml").write_text(settings)
                graphquilt("run", graph, "--home", home, "--scheduler", fleet.address)
                graphquilt(*synth, "--night", 1)
                _, *rows = (continue_lake(fleet, graph, home, f"night{n}", scene) for n, scene in scenes)
            else:
                _, *rows = (measure(fleet, graph, f"night{n}", scene, settings) for n, scene in scenes)
    print_table(rows)
