"""Does night after night of a real-looking lake pass unheld, and what does each cost?

    python -m benchmarks lake --edges 1e6 --nights 60 --hours 1
    python -m benchmarks lake --edges 20e6 --nights 2 --hours 23 --from-night 2

It moves `synth --lake` on in place, and runs each night as a scheduler would, with its date as its ID. With
`--hours`, that many hourly steps follow each night. It exits with 1 if any run did not become current.
Options that are not listed here go to `graphquilt run`.
"""

import json
import resource
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

from benchmarks.common import GRAPHQUILT, make_parser, print_table

END_OF_NIGHT_ZERO = datetime.fromisoformat("2026-01-01")


def run(lake: Path, home: Path, night: int, hour: int, options: Sequence[str]) -> dict[str, Any]:
    now = END_OF_NIGHT_ZERO + timedelta(days=night, hours=hour)
    run_id = f"{now:%Y-%m-%d}-at-{hour}" if hour else f"{now - timedelta(days=1):%Y-%m-%d}"
    step = ["--incremental", "--date", now.isoformat()] if hour else []
    command = [*GRAPHQUILT, "run", lake, "--home", home, "--run-id", run_id, *step, *options]
    cpu = -sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    ended = subprocess.run(command, capture_output=True, text=True, check=False)
    cpu += sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    if ended.returncode not in (0, 3):
        sys.exit(ended.stderr)
    asked = [*GRAPHQUILT, "status", "--json", "--home", home, "--run", run_id]
    status = json.loads(subprocess.check_output(asked))
    return {
        "run": run_id,
        "state": status["state"],
        "edges": status["edges"],
        "cpu_seconds": round(cpu, 1),
        "recall": (status["holdout"] or {}).get("recall"),
        "reason": status["reason"] or "",
    }


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--edges", default="1e6")
    parser.add_argument("--seed", default="0")
    parser.add_argument("--nights", type=int, default=60)
    parser.add_argument("--every", type=int, default=1, help="run only on one night in so many")
    parser.add_argument("--hours", type=int, default=0)
    parser.add_argument("--from-night", type=int, default=0, help="the first that steps follow")
    options, run_options = parser.parse_known_args()

    runs = []
    with tempfile.TemporaryDirectory() as scratch:
        lake, home = Path(scratch, "lake"), Path(scratch, "home")
        synth = [*GRAPHQUILT, "synth", lake, "--lake", "--edges", options.edges, "--seed", options.seed]
        for night in range(0, options.nights + 1, options.every):
            for hour in range(options.hours + 1 if night >= options.from_night else 1):
                subprocess.run(
                    [*synth, f"--night={night}", f"--hour={hour}"], check=True, capture_output=True
                )
                runs.append(run(lake, home, night, hour, run_options))
                print(json.dumps(runs[-1]), file=sys.stderr)
    print_table(runs)
    last_day = runs[-options.hours - 1 :]
    cost = 1e6 * sum(each["cpu_seconds"] / each["edges"] for each in last_day)
    print(f"the last night and its steps took {cost:.1f} CPU us a row")
    stopped = sum(each["state"] != "published" for each in runs)
    print(f"{stopped} of {len(runs)} runs did not become current")
    sys.exit(1 if stopped else 0)
