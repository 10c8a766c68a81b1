"""What do a month's nights cost, and how well do they recommend, in this version or in an older one?

    python -m benchmarks month --lake 10e6 --seed 21
    python -m benchmarks month --graph GRAPHS/gowalla --partitions 16 --python OLD/bin/python
    python -m benchmarks month --events GRAPHS/events/beauty.parquet --first 60 --ahead 6

Night 0 is fresh, and each of the others continues the last. A lake slides, with its late files and erasures.
Of a graph, 3.5% of the edges come or go. A log of purchases grows by a day, and is scored on the days ahead.
The score is the referee's Recall@20 of the export. CPU time is that of `run`, with all its processes.
The last line printed is one JSON object. Options that are not listed here go to `graphquilt run`.
"""

import argparse
import json
import resource
import subprocess
import sys
import tempfile
from pathlib import Path

import pandas as pd

from benchmarks.common import GRAPHQUILT, make_parser, recall
from benchmarks.nights import write_churned


def write_log(events: pd.DataFrame, graph: Path, day: int, ahead: int) -> None:
    kind = {"src_type": "user", "relation": "bought", "dst_type": "item"}
    edges = events.rename(columns={"user": "src", "item": "dst"}).assign(**kind)
    edges["time"] = pd.Timestamp("2020-01-01", tz="UTC") + pd.to_timedelta(edges.pop("day"), "D")
    past, coming = edges[events.day <= day], edges[events.day.between(day + 1, day + ahead)]
    known = coming[coming.src.isin(past.src) & coming.dst.isin(past.dst)]
    for name, rows in (("edges/all.parquet", past), ("truth/heldout.parquet", known)):
        (graph / name).parent.mkdir(parents=True, exist_ok=True)
        rows.to_parquet(graph / name, index=False)


def write_night(graph: Path, night: int, options: argparse.Namespace) -> None:
    if options.graph:
        write_churned(options.graph, graph, night, replaces_nodes=False)
    elif options.events:
        events = pd.read_parquet(options.events).astype("int64")
        write_log(events, graph, options.first + night, options.ahead)
    else:
        synth = [*GRAPHQUILT, "synth", graph, "--lake", f"--edges={options.lake}", f"--seed={options.seed}"]
        subprocess.run([*synth, f"--night={night}"], check=True, stdout=sys.stderr)
        if night in options.scored:
            subprocess.run([*synth, f"--night={night}", "--only-truth"], check=True, stdout=sys.stderr)


def cpu_seconds(*command: object) -> float:
    before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    subprocess.run(list(map(str, command)), check=True, stdout=sys.stderr)
    return round(sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before, 1)


def main() -> None:
    parser = make_parser(__doc__)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--lake", help="so many rows of `synth --lake`")
    source.add_argument("--graph", type=Path, help="a graph with its truth")
    source.add_argument("--events", type=Path, help="a Parquet file with user, item and day")
    parser.add_argument("--first", type=int, default=60, help="the last day of the log that night 0 knows")
    parser.add_argument("--ahead", type=int, default=6, help="the days of the log that a night is scored on")
    parser.add_argument("--seed", type=int, default=0, help="seeds the runs, and the lake")
    parser.add_argument("--scored", type=int, nargs="+", default=[0, 1, 7, 30], help="these nights")
    parser.add_argument("--sources", type=int, default=0, help="how many a recall asks. 0 is all")
    parser.add_argument("--python", default=sys.executable, help="has the version that makes the vectors")
    options, run_options = parser.parse_known_args()

    tested = [options.python, "-m", "graphquilt"]
    costs, recalls = [], {}
    with tempfile.TemporaryDirectory() as scratch:
        graph, home = Path(scratch, "graph"), ["--home", Path(scratch, "home")]
        for night in range(max(options.scored) + 1):
            write_night(graph, night, options)
            costs.append(cpu_seconds(*tested, "run", graph, *home, f"--seed={options.seed}", *run_options))
            if night in options.scored:
                with tempfile.TemporaryDirectory(dir=scratch) as export:
                    subprocess.run([*tested, "export", export, *home], check=True, stdout=sys.stderr)
                    recalls[night] = recall(graph, Path(export), options.sources)["recall"]
    print(json.dumps({"recall": recalls, "cpu_seconds": costs}))
