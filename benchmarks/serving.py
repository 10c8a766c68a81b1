"""How fast does the server answer, also while a store dies and steps arrive?

    python -m benchmarks serving --home DIR --type shopper --among product [--faults] [--promote RUN]

Each request names one node, by Zipf's law over all of the type. Four fifths of the targets are in stock, and
each is in one of 200 aisles, which are asked for by Zipf's law too. Both types are preloaded, unless --cold.
"Flat out" keeps every connection busy. The other phases send requests at random moments, at half that rate,
and time each from the moment when it was due. Some of the answers are compared with a reader's.

With --faults, the home must be a local cluster. Each kind of request then has a third phase, in which a step
of 1,000 rows comes every two seconds, and a store is killed a third of the way. Those steps stay in the home.
With --promote, that held run is promoted in the last one.
"""

import asyncio
import gc
import json
import signal
import subprocess
import tempfile
import threading
import time
from argparse import Namespace
from collections.abc import Iterator
from contextlib import closing, contextmanager
from functools import partial
from itertools import count, takewhile
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

import graphquilt
from benchmarks.common import GRAPHQUILT, make_parser, print_table
from benchmarks.lookups import failing_store
from support.serving import expected_answer

CONNECTIONS = 64
CHECKED = 60
AISLES = [str(number) for number in range(200)]


def ids_of(home: str, type: str) -> list[str]:
    with graphquilt.open(home) as run:
        ids = [str(id) for batch in run.scan(type) for id in batch["id"].to_pylist()]
    np.random.default_rng(0).shuffle(ids)
    return ids


def drawn(ids: list[str], rng: np.random.Generator) -> str:
    return ids[int(len(ids) ** rng.random()) - 1]


def zipf(ids: list[str], path: str, **fields: object) -> Iterator[tuple[str, dict]]:
    rng = np.random.default_rng(1)
    while True:
        yield path, {"ids": [drawn(ids, rng)], **fields}


async def send(url: str, questions: Iterator, seconds: float, rate: float | None) -> list[tuple]:
    """Each request's path, body, seconds, status and answer. httpx would cost more than the server."""
    due, rng, record = time.perf_counter(), np.random.default_rng(2), []
    end = due + seconds

    async def connection() -> None:
        nonlocal due
        reader, writer = await asyncio.open_connection("127.0.0.1", urlsplit(url).port)
        with closing(writer):
            while (began := due + rng.exponential(1 / rate) if rate else time.perf_counter()) < end:
                due = began
                await asyncio.sleep(began - time.perf_counter())
                path, body = next(questions)
                text = json.dumps(body)
                headers = f"Host: localhost\r\nContent-Type: application/json\r\nContent-Length: {len(text)}"
                writer.write(f"POST /v1/{path} HTTP/1.1\r\n{headers}\r\n\r\n{text}".encode())
                head = (await reader.readuntil(b"\r\n\r\n")).split()
                answer = await reader.readexactly(int(head[head.index(b"content-length:") + 1]))
                record.append((path, body, time.perf_counter() - began, int(head[1]), answer))

    await asyncio.gather(*(connection() for _ in range(CONNECTIONS)))
    return record


def workers_cpu() -> float:
    workers = [each for each in psutil.Process().children() if "graphquilt.serving.worker" in each.cmdline()]
    return sum(sum(worker.cpu_times()[:2]) for worker in workers)


def phase(
    home: str, url: str, stock: list[str], questions: Iterator, seconds: float, rate: float | None
) -> dict:
    gc.freeze()  # Our own collections would count as the server's delays.
    cpu = workers_cpu()
    record = asyncio.run(send(url, questions, seconds, rate))
    cpu = workers_cpu() - cpu
    answered = [(path, body, answer) for path, body, _, status, answer in record if status == 200]
    sample = [
        (path, body, json.loads(answer)) for path, body, answer in answered[:: len(record) // CHECKED + 1]
    ]
    runs = list(dict.fromkeys(answer["run"] for *_, answer in sample))
    for run_id in runs:
        with graphquilt.open(home, run_id) as run:
            for path, body, answer in sample:
                if answer["run"] == run_id:
                    only = stock[int(body["where"]["aisle"]) :: len(AISLES)] if "where" in body else stock
                    assert answer == expected_answer(run, path, body, tuple(only))
    median, p99, worst = np.percentile([1000 * each[2] for each in record], [50, 99, 100]).round(1)
    return {
        "a second": round(len(record) / seconds),
        "a CPU second": round(len(record) / cpu),
        "median ms": median,
        "p99 ms": p99,
        "worst ms": worst,
        "failed": len(record) - len(answered),
        "runs": len(runs),
    }


@contextmanager
def arriving_steps(home: str, folder: Path, rows: pa.Table) -> Iterator[None]:
    """Each file pairs these ends anew."""
    lake, ended = Path(tempfile.mkdtemp(dir=folder)), threading.Event()
    with graphquilt.open(home) as run:
        newest = run.chosen.record.reach

    def write(number: int) -> None:
        some = rows.set_column(0, "src", rows["src"].take(np.random.default_rng().permutation(len(rows))))
        if newest:
            some = some.append_column(
                "time", pa.repeat(pa.scalar(newest + number, pa.timestamp("s")), len(rows))
            )
        pq.write_table(some, lake / ".draft")
        (lake / ".draft").rename(lake / f"{number}.parquet")

    def keep_writing() -> None:
        for number in takewhile(lambda _: not ended.wait(2), count(2)):
            write(number)

    write(1)
    (writer := threading.Thread(target=keep_writing)).start()
    with subprocess.Popen([*GRAPHQUILT, "follow", lake, "--home", home, "--every=0.5s"]) as follower:
        try:
            yield
        finally:
            ended.set()
            writer.join()
            follower.terminate()


def events(home: str, options: Namespace, sources: list[str], targets: list[str]) -> pa.Table:
    with graphquilt.open(home) as run:
        ends = {
            end: pa.array(np.resize(ids, 1000)).cast("string" if run.kind(type).textual else "int64")
            for end, type, ids in (("src", options.type, sources), ("dst", options.among, targets))
        }
        labels = {"src_type": options.type, "relation": run.relations[0], "dst_type": options.among}
    return pa.table(ends | {name: [label] * 1000 for name, label in labels.items()})


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--home", required=True)
    parser.add_argument("--type", default="shopper")
    parser.add_argument("--among", default="product")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=10, help="the length of each phase")
    parser.add_argument("--cold", action="store_true", help="preload nothing")
    parser.add_argument("--only", nargs="+", metavar="KIND", help="of request, such as lookups")
    parser.add_argument("--faults", action="store_true")
    parser.add_argument("--promote", metavar="RUN")
    options = parser.parse_args()
    home, seconds, among = options.home, options.seconds, options.among
    sources, targets = ids_of(home, options.type), ids_of(home, among)
    stock = targets[: len(targets) * 4 // 5]
    rng = np.random.default_rng(3)

    def recommendations(*fields: str) -> Iterator[tuple[str, dict]]:
        for path, body in zipf(sources, "recommend", type=options.type, among=among, k=20):
            more = {
                "context": [[drawn(targets, rng) for _ in range(3)]],
                "where": {"aisle": drawn(AISLES, rng)},
            }
            yield path, body | {name: more[name] for name in fields}

    kinds = {
        "lookups": zipf(sources, "lookup", type=options.type),
        "recommendations": recommendations(),
        "context": recommendations("context"),
        "where": recommendations("where"),
        "both": recommendations("context", "where"),
    }
    kinds = {name: kinds[name] for name in options.only or kinds}
    rows = []
    with tempfile.TemporaryDirectory() as name:
        (file := (folder := Path(name)) / "stock.txt").write_text("\n".join(stock))
        aisles = {"id": targets, "aisle": np.resize(AISLES, len(targets))}
        pq.write_table(pa.table(aisles), catalogue := folder / "catalogue.parquet")
        preload = () if options.cold else (options.type, among)
        with graphquilt.serve(
            home,
            port=0,
            workers=options.workers,
            only={among: file},
            attributes={among: catalogue},
            preload=preload,
        ) as server:
            rates = {}
            for name, questions in kinds.items():
                measure = partial(phase, home, server.url, stock, questions)
                rows.append({"requests": name, "load": "flat out", **measure(seconds, None)})
                rates[name] = rows[-1]["a second"] / 2
                rows.append({"requests": name, "load": "half", **measure(seconds, rates[name])})
            for name, questions in kinds.items() if options.faults else ():
                if options.promote and name == [*kinds][-1]:
                    promote = [*GRAPHQUILT, "promote", options.promote, "--home", home]
                    threading.Timer(2 * seconds, subprocess.check_output, [promote]).start()
                with (
                    arriving_steps(home, folder, events(home, options, sources, targets)),
                    failing_store(home, signal.SIGKILL, after=seconds),
                ):
                    figures = phase(home, server.url, stock, questions, 3 * seconds, rates[name])
                rows.append({"requests": name, "load": "half, with faults", **figures})
    print_table(rows)
