"""The real command line, in real processes, on the toy pipeline."""

import json
import os
import subprocess
import sys
from collections import Counter
from contextlib import closing
from pathlib import Path

from graphquilt.home import Home
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.pipeline_loader import PIPELINE_VARIABLE
from graphquilt.runs.records import TaskId
from graphquilt.runs.steps import Steps


def toy_environment() -> dict[str, str]:
    paths = [str(Path(__file__).parents[2]), *filter(None, [os.environ.get("PYTHONPATH")])]
    return {PIPELINE_VARIABLE: "tests.runs.toy", "PYTHONPATH": os.pathsep.join(paths)}


class Commands:
    def __init__(self, folder: Path, home: Home | None = None) -> None:
        self.home = home or Home(folder / "home")
        self.graph = folder / "edges.csv"
        self.graph.write_text("src,dst\n1,2\n2,3\n")

    def start(self, *words: object, **env: object) -> subprocess.Popen[str]:
        return subprocess.Popen(
            [sys.executable, "-m", "graphquilt", *map(str, words), "--home", self.home.location],
            env=os.environ | toy_environment() | {name: str(value) for name, value in env.items()},
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )

    def call(self, *words: object, expect: int = 0, **env: object) -> str:
        return self.finish(self.start(*words, **env), expect)

    def finish(self, process: subprocess.Popen[str], expect: int = 0) -> str:
        """Wait for the command. Its pipes close only when every process that it started has ended too."""
        out, err = process.communicate()
        assert process.returncode == expect, err
        assert "Traceback" not in err, err
        return out if expect == 0 else out + err

    def start_run(self, run_id: str, *flags: object, **env: object) -> subprocess.Popen[str]:
        return self.start("run", self.graph, "--run-id", run_id, *flags, **env)

    def run(self, run_id: str, *flags: object, expect: int = 0, **env: object) -> str:
        return self.finish(self.start_run(run_id, *flags, **env), expect)

    def status(self, run_id: str | None = None) -> dict:
        return json.loads(self.call("status", "--json", *(["--run", run_id] if run_id else [])))

    def current(self) -> str | None:
        with closing(self.home.catalog()) as catalog:
            current = Steps(Ledger(catalog)).current()
        return current.id if current else None

    def receipted(self, run_id: str, step: str | None = None) -> set[TaskId]:
        with closing(self.home.catalog()) as catalog:
            ledger = Ledger(catalog)
            stored = ledger.stored(run_id)
            return {receipt.task for receipt in ledger.receipts(stored.record, step)} if stored else set()

    def starts(self, run_id: str) -> Counter[TaskId]:
        """How often each task was started, according to the workers' own logs."""
        files = self.home.path.glob("nodes/*/task-starts.jsonl")
        lines = [json.loads(line) for file in files for line in file.read_text().splitlines()]
        return Counter(TaskId(s["step"], s["number"]) for s in lines if s["run"] == run_id)
