"""How soon does the server answer with a new file's rows, and what does `follow` pay for each?

    python -m benchmarks follow --edges 30e6 --rate 15000 --seconds 120
    python -m benchmarks follow --edges 30e6 --rate 75000 --kill-at 60

After one night of `synth --lake`, a file comes every second. Its rows are drawn from the lake's, so their
keys are as uneven, and a twentieth of them have a new shopper. The delay is from a file's arrival until the
server knows the shopper who is in that file alone. `--kill-at` kills the follower then, and starts another.
At the end, the degrees are checked against the rows that came.
"""

import json
import shutil
import subprocess
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd
import psutil
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
import pyarrow.parquet as pq

import graphquilt
from benchmarks.common import GRAPHQUILT, make_parser, print_table

MIDNIGHT = pd.Timestamp("2026-01-01")


def write_files(lake: Path, folder: Path, rate: int, count: int) -> None:
    random, dataset = np.random.default_rng(0), ds.dataset(lake / "edges")
    share = min(rate * count / dataset.count_rows(), 1)
    rows = pa.Table.from_batches(
        each.filter(random.random(len(each)) < share) for each in dataset.to_batches()
    )
    rows = rows.combine_chunks()
    for second in range(count):
        drawn = rows.take(random.integers(len(rows), size=rate)).to_pandas()
        is_new = (drawn.src_type == "shopper") & (random.random(rate) < 0.05)
        drawn.loc[is_new, "src"] = "new-" + drawn.src[is_new].str[4:]
        drawn.loc[is_new.idxmax(), "src"] = f"probe-{second}"
        drawn["time"] = MIDNIGHT + pd.Timedelta(seconds=second)
        pq.write_table(pa.Table.from_pandas(drawn, rows.schema), folder / f"{second:05}.parquet")


def knows(url: str, second: int) -> bool:
    body = json.dumps({"type": "shopper", "ids": [f"probe-{second}"]}).encode()
    request = urllib.request.Request(f"{url}/v1/lookup", body, {"Content-Type": "application/json"})
    with urllib.request.urlopen(request) as answer:
        return bool(json.load(answer)["results"][0]["known"])


def sum_of_degrees(home: str) -> int:
    with graphquilt.open(home) as run:
        return sum(pc.sum(batch["degree"]).as_py() for batch in run.scan())


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--edges", default="3e6")
    parser.add_argument("--rate", type=int, default=15_000, help="rows a second")
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--kill-at", type=int)
    parser.add_argument("--home", help="an empty bucket or a cluster, in place of a folder")
    parser.add_argument("--keep", type=Path, help="a folder in which the night stays for the next time")
    options, follow_options = parser.parse_known_args()

    with tempfile.TemporaryDirectory(dir=options.keep and options.keep.parent) as scratch:
        folder, files = options.keep or Path(scratch), Path(scratch, "files")
        lake, home = folder / "lake", options.home or str(folder / "home")
        today = lake / "edges/date=2026-01-01"
        shutil.rmtree(today, ignore_errors=True)
        for words in (
            ["synth", lake, "--lake", "--edges", options.edges],
            ["run", lake, "--run-id=night", "--home", home],
        ):
            subprocess.run([*GRAPHQUILT, *words], check=True, capture_output=True)
        files.mkdir()
        write_files(lake, files, options.rate, options.seconds + 1)
        today.mkdir()
        before = sum_of_degrees(home)
        command = [*GRAPHQUILT, "follow", lake, "--home", home, "--state", scratch, *follow_options]
        follower = psutil.Popen(command)
        came: dict[int, float] = {}

        def delay(second: int) -> float:
            while second not in came or not knows(server.url, second):
                time.sleep(0.1)
            return time.monotonic() - came[second]

        def arrive(second: int) -> None:
            (files / f"{second:05}.parquet").rename(today / f"{second:05}.parquet")
            came[second] = time.monotonic()

        try:
            with graphquilt.serve(home, port=0) as server, ThreadPoolExecutor(1) as pool:
                arrive(0)
                delay(0)  # The follower has now loaded its kernels.
                delays = pool.map(delay, range(1, options.seconds + 1))
                cpu, began, memory = -sum(follower.cpu_times()[:2]), time.monotonic(), 0
                for second in range(1, options.seconds + 1):
                    time.sleep(max(began + second - time.monotonic(), 0))
                    arrive(second)
                    held = follower.memory_info()
                    memory = max(memory, held.rss - held.shared)
                    if second == options.kill_at:
                        cpu += sum(follower.cpu_times()[:2])
                        follower.kill()
                        follower.wait()
                        follower = psutil.Popen(command)
                found = np.array(list(delays))
                cpu += sum(follower.cpu_times()[:2])
        finally:
            follower.terminate()
            follower.wait()
        rows = options.rate * (options.seconds + 1)
        lacking = rows - (sum_of_degrees(home) - before) // 2
        subprocess.run([*GRAPHQUILT, "rollback", "night", "--home", home], check=True, capture_output=True)
    figures = {"mean delay": found.mean(), "worst delay": found.max(), "own memory, MB": memory / 1e6}
    figures["CPU us a row"] = 1e6 * cpu / (options.rate * options.seconds)
    print_table([{name: round(float(each), 1) for name, each in figures.items()} | {"rows lacking": lacking}])
