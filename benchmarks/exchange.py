"""What does a production-sized exchange cost one pair of machines: in CPU time, requests and connections?

    python -m benchmarks exchange --stores 120 --slots 8

One machine's tasks run in its slots, and each takes one section, or a few rows, from every blob, as in a
shuffle or a stitch. Each store is a process on this machine, and holds what as many tasks wrote.
"""

import ctypes
import mmap
import os
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path

import numpy as np
import psutil

from benchmarks.common import make_parser, print_table
from benchmarks.storage import processor_seconds
from graphquilt.driver import broadcast
from graphquilt.driver.broadcast import InboxPool, shared_memory
from graphquilt.storage import formats
from graphquilt.storage.blobs import BlobRef, Sealed
from graphquilt.storage.transport.placement import Ring
from support.services import Authority, Stores

ROW_BYTES = 132
TASKS = 14
"""Production has 8,192 tasks on 600 machines."""

reads: dict[str, Callable[[int], object]] = {}
memory = shared_memory()


def plant(stores: Stores, blobs: int, seal: Callable[[int], Sealed]) -> list[BlobRef]:
    """Write both copies of each blob as one file with two names, which is much faster than putting it."""
    ring, nodes, refs = Ring(stores.urls), {node.folder.name: node for node in stores.nodes}, []
    for ref, data in map(seal, range(blobs)):
        first, second = (nodes[name].file(ref) for name in ring.likely_holders(ref)[:2])
        for file in (first, second):
            file.parent.mkdir(parents=True, exist_ok=True)
        first.write_bytes(data)
        second.hardlink_to(first)
        refs.append(ref)
    return refs


def read(name: str, computing: float, task: int) -> None:
    reads[name](task)
    time.sleep(computing)


def keep_heap() -> None:
    """As a task's process does."""
    ctypes.CDLL(None).mallopt(-4, 0)
    ctypes.CDLL(None).mallopt(-1, 2**31 - 1)


def count_requests(stores: Stores) -> float:
    """The mean of a few stores."""
    return float(np.mean([node.requests() for node in stores.nodes[:8]]))


def measure(
    stores: Stores, pool: ProcessPoolExecutor, name: str, repeats: int, computing: float
) -> dict[str, object]:
    pids = [node.process.pid for node in stores.nodes]

    def clocks() -> np.ndarray:
        machine = [child.pid for child in psutil.Process().children() if child.pid not in pids]
        return np.array([processor_seconds(machine), processor_seconds(pids)])

    requests, before, began = count_requests(stores) + 1, clocks(), time.monotonic()
    for _ in range(repeats):
        memory.obj.madvise(mmap.MADV_REMOVE)
        list(pool.map(read, [name] * TASKS, [computing] * TASKS, range(TASKS)))
    wall = (time.monotonic() - began) / repeats
    reader, store = (clocks() - before) * 1e3 / (repeats * len(pids))
    return {
        "each part": name,
        "reader, ms": round(reader, 2),
        "store, ms": round(store, 2),
        "both, ms": round(reader + store, 2),
        "requests": round((count_requests(stores) - requests) / repeats, 1),
        "connections": round(
            np.mean([len(psutil.Process(pid).net_connections()) - 1 for pid in pids[:8]]), 1
        ),
        "exchange, s": round(wall, 2),
    }


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--stores", type=int, default=120)
    parser.add_argument("--store-cores", type=int, default=1)
    parser.add_argument("--slots", type=int, default=8)
    parser.add_argument("--section-bytes", type=int, default=8192)
    parser.add_argument("--table-rows", type=int, default=2000, help="production has 250,000")
    parser.add_argument("--rows", type=int, default=150, help="how many a reader gathers from each table")
    parser.add_argument("--repeats", type=int, default=4)
    parser.add_argument("--direct", action="store_true", help="without the multiplexer")
    parser.add_argument("--computing", type=float, default=0, help="seconds that each task then sleeps")
    options = parser.parse_args()
    random, count = np.random.default_rng(0), options.stores * TASKS
    table = random.integers(0, 256, (options.table_rows, ROW_BYTES), np.uint8)
    sections = [b"", *random.integers(0, 256, (TASKS, options.section_bytes), np.uint8)]
    picks = np.sort(random.integers(0, len(table), (TASKS, count, options.rows), np.uint32))
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(
            Stores(Path(folder), Authority(Path(folder)), options.stores, cores=options.store_cores)
        ) as stores,
        ProcessPoolExecutor(options.slots, initializer=keep_heap) as pool,
    ):
        if not options.direct:
            os.environ |= {"MALLOC_MMAP_MAX_": "0", "MALLOC_TRIM_THRESHOLD_": str(2**31 - 1)}
            stores.multiplex()
        blobs = stores.client()  # It has not connected yet, so each forked process will do so itself.
        sent = plant(stores, count, lambda place: formats.seal_sections("sections.scratch", sections, place))
        tables = plant(stores, count, lambda place: formats.seal_table("tables.scratch", table, place))
        reads["the first, which connects"] = reads["an empty section"] = lambda _: blobs.read_sections(
            [(ref, 0) for ref in sent]
        )
        reads[f"{options.section_bytes} bytes"] = lambda n: blobs.read_sections(
            [(ref, 1 + n) for ref in sent]
        )

        def pooled(number: int) -> object:
            mates = range(1 + number % options.slots, 1 + TASKS, options.slots)
            return InboxPool(blobs, memory, 0, 1, 1 + number, mates)(sent)

        broadcast.SMALL_REPLY_BYTES *= options.stores  # The tasks are numbered as if on one machine.
        reads["... as a machine's pool"] = pooled
        reads["one row"] = lambda n: blobs.gather_rows(list(zip(tables, picks[n, :, :1], strict=True)))
        reads[f"{options.rows} rows"] = lambda n: blobs.gather_rows(list(zip(tables, picks[n], strict=True)))
        print_table(
            [
                measure(stores, pool, name, options.repeats if at else 1, options.computing)
                for at, name in enumerate(reads)
            ]
        )
