"""With readers upgraded first, as upgrading.md asks, sound outputs are listed as rolled back, and stay so.

Promise: outputs.md: an output is live if it is "complete, and of a run that is neither rolled back nor waiting".

Trigger: 0.5.1 still makes the nights. This version exports night 1, which retention deletes after night 2. Nothing is ever
rolled back. In the control this version makes night 2.

Cause: runs/exporting/outputs.py, `Output.is_left`, takes a missing run for a rolled back one unless `run_has_expired`,
which only this version's retention sets. The upgrade's mends do not look at `past/ID` or the succession.

0.5.1 is built from the checkout's history, unless $GRAPHQUILT_OLD names its command.
"""
import os, random, subprocess, sys, sysconfig, venv
from pathlib import Path

import harness
import pyarrow as pa
import pyarrow.parquet as pq

CONTROL = "--control" in sys.argv


def release(folder):
    venv.create(folder, symlinks=True)
    [packages] = folder.glob("lib/python*/site-packages")
    top = subprocess.check_output(["git", "-C", Path(harness.GQ).parent, "rev-parse", "--show-toplevel"], text=True).strip()
    tree = subprocess.check_output(["git", "-C", top, "archive", "cb86d8b6^", "src"])
    subprocess.run(["tar", "-x", "--strip-components=1", "-C", packages], input=tree, check=True)
    (packages / "libraries.pth").write_text(sysconfig.get_path("purelib") + "\n")
    (info := packages / "graphquilt-0.5.1.dist-info").mkdir()
    (info / "METADATA").write_text("Metadata-Version: 2.1\nName: graphquilt\nVersion: 0.5.1\n")
    (command := folder / "bin" / "graphquilt").write_text(f'#!/bin/sh\nexec "{folder}/bin/python" -m graphquilt "$@"\n')
    command.chmod(0o755)
    return str(command)


def scenario(s):
    new, old = harness.GQ, os.environ.get("GRAPHQUILT_OLD") or release(s.dir / "old")
    (lake := s.dir / "lake").mkdir(), s.home.mkdir()
    (s.home / "graphquilt.toml").write_text("keep_runs = 1\n")
    draw = random.Random(0)

    def night(number, command):
        src = [draw.randrange(400) for _ in range(6000 if number == 1 else 300)]
        pq.write_table(pa.table({"src": src, "dst": [1000 + each % 8 * 20 + draw.randrange(20) for each in src]}), lake / f"{number}.parquet")
        harness.GQ = command
        s.must("run", lake, "--run-id", f"n{number}", "--workers", 1)
        harness.GQ = new

    night(1, old)
    s.must("export", s.dir / "out")
    night(2, new if CONTROL else old)
    night(3, new)
    assert list(s.runs()) == ["n3"]
    [output] = s.json("outputs")["outputs"]
    s.note(output={key: output[key] for key in ("run_id", "state", "live", "rolled_back")})
    if output["rolled_back"] or not output["live"]:
        return "nothing was rolled back, and after the upgrade `outputs` says that n1's export was, and is not live"


harness.main(scenario)
