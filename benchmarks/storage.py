"""How fast is the replicated blob store, and how much CPU time does a gigabyte cost?

    python -m benchmarks storage --clients 6

It starts three storage nodes and the clients on this machine, and they talk over loopback.
The sections are precious, so each node hashes and syncs them. The tables are scratch.
"""

import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

import numpy as np
import psutil

from benchmarks.common import make_parser
from graphquilt.storage.blobs import BlobRef
from graphquilt.storage.transport.replicated import ReplicatedBlobs
from support.services import Authority, Stores

BLOBS = 256
CONTENT = np.random.default_rng(0).integers(0, 256, (16_000, 256), np.uint8)
SOME_ROWS = np.sort(np.random.default_rng(0).choice(16_000, 1500, replace=False)).astype(np.uint32)

blobs: ReplicatedBlobs


def put_sections(number: int) -> BlobRef:
    CONTENT[0, 0] = number
    return blobs.put_sections("bench", list(CONTENT.reshape(BLOBS, -1)))


def put_table(number: int) -> BlobRef:
    CONTENT[0, 0] = number
    return blobs.put_table("bench.scratch", CONTENT)


def read_sections(refs: list[BlobRef], number: int) -> int:
    return sum(map(len, blobs.read_sections([(ref, number % BLOBS) for ref in refs])))


def gather_rows(refs: list[BlobRef], _: int) -> int:
    return blobs.gather_rows([(ref, SOME_ROWS) for ref in refs]).nbytes


def processor_seconds(pids: list[int]) -> float:
    children = [each.pid for each in psutil.process_iter(["ppid"]) if each.info["ppid"] in pids]
    # Linux numbers a process's CPU clock so. `cpu_times` drops up to 20 ms for each of hundreds of processes.
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in [*pids, *children])


def measure(pool: ProcessPoolExecutor, stores: Stores, name: str, work: Callable, calls: int) -> list:
    nodes = [node.process.pid for node in stores.nodes]

    def clocks() -> np.ndarray:
        clients = [child.pid for child in psutil.Process().children() if child.pid not in nodes]
        return np.array([time.monotonic(), processor_seconds(clients), processor_seconds(nodes)])

    before = clocks()
    results = list(pool.map(work, range(calls)))
    gigabytes = sum(getattr(result, "size", result) for result in results) / 1e9
    wall, client, node = (clocks() - before) / gigabytes
    print(f"{name:14} {1 / wall:5.2f} GB/s   CPU s/GB: clients {client:.2f}, nodes {node:.2f}")
    return results


def main() -> None:
    global blobs
    parser = make_parser(__doc__)
    parser.add_argument("--clients", type=int, default=6)
    clients = parser.parse_args().clients
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(Stores(Path(folder), Authority(Path(folder)), 3)) as stores,
        ProcessPoolExecutor(clients) as pool,
    ):
        with closing(stores.client()) as warm:
            warm.put_table("warm", CONTENT)
        blobs = stores.client()  # It has not connected yet, so each forked client will do so itself.
        refs = measure(pool, stores, "put_sections", put_sections, BLOBS)
        measure(pool, stores, "read_sections", partial(read_sections, refs), 3 * BLOBS)
        refs = measure(pool, stores, "put_table", put_table, BLOBS)
        measure(pool, stores, "gather_rows", partial(gather_rows, refs), 32)
