"""How fast does the server answer, also while a store dies and a run is published?

    python -m benchmarks serving --home DIR --type shopper --among product [--promote RUN]

Each request names one node, by Zipf's law over all of the type. Four fifths of the targets are in stock.
"Flat out" keeps every connection busy. The other phases send requests at random moments, at --rate,
and time each from the moment when it was due. Some of the answers are compared with a reader's.

With --promote, the home must be a local cluster with that run held. A last phase mixes lookups and
recommendations. A store is killed a third of the way into it, and then the run is promoted.
"""

import asyncio
import json
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import closing
from itertools import cycle
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import psutil

import graphquilt
from benchmarks.common import GRAPHQUILT, make_parser, print_table
from benchmarks.lookups import failing_store
from support.serving import expected_answer

CONNECTIONS = 64
CHECKED = 200


def ids_of(home: str, type: str) -> list[str]:
    with graphquilt.open(home) as run:
        ids = [str(id) for batch in run.scan(type) for id in batch["id"].to_pylist()]
    np.random.default_rng(0).shuffle(ids)
    return ids


def zipf(ids: list[str], path: str, **fields: object) -> Iterator[tuple[str, dict]]:
    rng = np.random.default_rng(1)
    while True:
        yield path, {"ids": [ids[int(len(ids) ** rng.random()) - 1]], **fields}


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
                assert answer["run"] != run_id or answer == expected_answer(run, path, body, tuple(stock))
    median, p99, worst = np.percentile([1000 * each[2] for each in record], [50, 99, 100]).round(1)
    return {
        "a second": round(len(record) / seconds),
        "a CPU second": round(len(record) / cpu),
        "median ms": median,
        "p99 ms": p99,
        "worst ms": worst,
        "failed": len(record) - len(answered),
        "runs": " ".join(runs),
    }


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--home", required=True)
    parser.add_argument("--type", default="shopper")
    parser.add_argument("--among", default="product")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=10, help="the length of each phase")
    parser.add_argument("--rate", type=float, default=200, help="requests a second, when not flat out")
    parser.add_argument("--promote", metavar="RUN")
    options = parser.parse_args()
    home, seconds = options.home, options.seconds
    sources, targets = ids_of(home, options.type), ids_of(home, options.among)
    stock = targets[: len(targets) * 4 // 5]
    kinds = {
        "lookups": zipf(sources, "lookup", type=options.type),
        "recommendations": zipf(sources, "recommend", type=options.type, among=options.among, k=20),
    }
    rows = []
    with tempfile.TemporaryDirectory() as folder:
        (file := Path(folder, "stock.txt")).write_text("\n".join(stock))
        with graphquilt.serve(home, port=0, workers=options.workers, only={options.among: file}) as server:
            for name, questions in kinds.items():
                for load, rate in ("flat out", None), ("steady", options.rate):
                    figures = phase(home, server.url, stock, questions, seconds, rate)
                    rows.append({"requests": name, "load": load, **figures})
            if options.promote:
                promote = [*GRAPHQUILT, "promote", options.promote, "--home", home]
                threading.Timer(seconds, subprocess.check_output, [promote]).start()
                with failing_store(home, signal.SIGKILL, after=seconds):
                    both = map(next, cycle(kinds.values()))
                    figures = phase(home, server.url, stock, both, 3 * seconds, options.rate)
                rows.append({"requests": "both", "load": "steady, with faults", **figures})
    print_table(rows)
