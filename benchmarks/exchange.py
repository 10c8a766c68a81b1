"""What does one part of a production-sized exchange cost, in the reader and in the stores?

    python -m benchmarks exchange --blobs 8192 --stores 32

Each read takes one section, or a few rows, from every blob, as each task of a shuffle or a stitch does.
The stores run on this machine, and are reached over loopback.
"""

import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import numpy as np

from benchmarks.common import make_parser, print_table
from benchmarks.storage import processor_seconds
from graphquilt.storage import formats
from graphquilt.storage.blobs import BlobRef, Sealed
from graphquilt.storage.transport.placement import Ring
from support.services import Authority, Stores

SECTIONS = 16
ROW_BYTES = 132
READS = 12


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


def measure(stores: Stores, name: str, parts: int, read: Callable[[int], object]) -> dict[str, object]:
    pids = [node.process.pid for node in stores.nodes]
    read(0)
    before = np.array([processor_seconds(pids), time.process_time()])
    for number in range(READS):
        read(number)
    after = np.array([time.process_time(), processor_seconds(pids)])
    reader, nodes = ((after - before[::-1]) * 1e6 / (READS * parts)).round(1)
    return {"part": name, "reader, us": reader, "stores, us": nodes, "both, us": round(reader + nodes, 1)}


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--blobs", type=int, default=8192)
    parser.add_argument("--stores", type=int, default=32)
    parser.add_argument("--section-bytes", type=int, default=8192)
    parser.add_argument("--table-rows", type=int, default=2000, help="production has 250,000")
    parser.add_argument("--rows", type=int, default=150, help="how many a reader gathers from each table")
    options = parser.parse_args()
    random, count = np.random.default_rng(0), options.blobs
    table = random.integers(0, 256, (options.table_rows, ROW_BYTES), np.uint8)
    sections = [b"", *random.integers(0, 256, (SECTIONS, options.section_bytes), np.uint8)]
    picks = np.sort(random.integers(0, len(table), (READS, count, options.rows), np.uint32))
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(Stores(Path(folder), Authority(Path(folder)), options.stores)) as stores,
    ):
        blobs = stores.client()
        sent = plant(stores, count, lambda place: formats.seal_sections("sections", sections, place))
        tables = plant(stores, count, lambda place: formats.seal_table("tables", table, place))
        reads = {
            "an empty section": lambda _: blobs.read_sections([(ref, 0) for ref in sent]),
            f"{options.section_bytes} bytes": lambda n: blobs.read_sections([(ref, 1 + n) for ref in sent]),
            "one row": lambda n: blobs.gather_rows(list(zip(tables, picks[n, :, :1], strict=True))),
            f"{options.rows} rows": lambda n: blobs.gather_rows(list(zip(tables, picks[n], strict=True))),
        }
        rows = [measure(stores, name, count, read) for name, read in reads.items()]
        rows.append(measure(stores, "a request", len(stores.nodes), lambda _: blobs.unreachable(60)))
        rows.append(
            measure(stores, "a connection", len(stores.nodes), lambda _: stores.client().unreachable(60))
        )
    print_table(rows)
