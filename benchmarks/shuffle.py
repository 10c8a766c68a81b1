"""What does a shuffle cost on a fleet of many small machines?

    taskset -c 0-3 python -m benchmarks shuffle --machines 49

Each machine is a store and a task process, and all share this machine's cores. A fleet makes a connection
for each pair of machines, and a request for each pair of a task and a machine. So 49 machines on four cores
put as many of those on each core as 600 machines of one core do. The first round also makes the connections.
"""

import functools
import multiprocessing
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import httpx
import numpy as np
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.common import make_parser, print_table
from benchmarks.storage import processor_seconds
from graphquilt.storage.blobs import SCRATCH, BlobRef, Blobs
from support.services import Authority, Stores

TASKS_FOR_EACH_MACHINE = 1024 / 600

stores: Stores


@functools.cache
def client(machine: int) -> Blobs:
    return stores.client(here=stores.nodes[machine])


def write(task: int, space: str, tasks: int, blob_bytes: int) -> BlobRef:
    sections = [bytes(blob_bytes // tasks)] * tasks
    return client(task % len(stores.nodes)).put_sections(space, sections, task)


def read(task: int, refs: list[BlobRef]) -> None:
    client(task % len(stores.nodes)).read_sections([(ref, task) for ref in refs])


def count_requests() -> float:
    with httpx.Client(verify=stores.authority.client(), trust_env=False, timeout=60) as http:
        pages = [http.get(f"{node.url}/metrics").text for node in stores.nodes]
    families = [family for page in pages for family in text_string_to_metric_families(page)]
    return sum(family.samples[0].value for family in families if family.name.endswith("requests"))


def shuffle(machines: list[ProcessPoolExecutor], number: int, blob_bytes: int) -> dict[str, object]:
    tasks = round(TASKS_FOR_EACH_MACHINE * len(machines))

    def step(work: functools.partial) -> list:
        futures = [machines[task % len(machines)].submit(work, task) for task in range(tasks)]
        return [future.result() for future in futures]

    def cpu_seconds() -> np.ndarray:
        clients = [child.pid for child in multiprocessing.active_children()]
        nodes = [node.process.pid for node in stores.nodes]
        return np.array([processor_seconds(clients), *(processor_seconds([node]) for node in nodes)])

    requests = count_requests() + len(machines)
    before = cpu_seconds()
    began = time.monotonic()
    refs = step(
        functools.partial(write, space=f"round-{number}{SCRATCH}", tasks=tasks, blob_bytes=blob_bytes)
    )
    step(functools.partial(read, refs=refs))
    seconds = time.monotonic() - began
    spent = cpu_seconds() - before
    return {
        "blob, bytes": blob_bytes,
        "seconds": round(seconds, 2),
        "requests": int(count_requests() - requests),
        "tasks' CPU s": round(spent[0], 2),
        "stores' CPU s": round(spent[1:].sum(), 2),
        "busiest store's": round(spent[1:].max(), 2),
    }


def main() -> None:
    global stores
    parser = make_parser(__doc__)
    parser.add_argument("--machines", type=int, default=49)
    parser.add_argument("--blob-bytes", type=int, nargs="+", default=[10_000, 10_000, 10_000, 4_000_000])
    options = parser.parse_args()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        stores = stack.enter_context(closing(Stores(folder, Authority(folder), options.machines, cores=1)))
        stores.workers = stores.urls
        machines = [stack.enter_context(ProcessPoolExecutor(1)) for _ in stores.nodes]
        for machine in machines:
            machine.submit(int).result()
        print_table([shuffle(machines, number, size) for number, size in enumerate(options.blob_bytes)])
