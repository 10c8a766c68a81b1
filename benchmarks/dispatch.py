"""How much time does the coordinator add to each task and each step?

    python -m benchmarks dispatch --workers 512 --tasks 512 --seconds 0.5

The schedule, the driver, Dask, TLS, the receipts and the step indexes are real. The workers share a few
processes.
"""

import asyncio
import gc
import multiprocessing
import resource
import socket
import tempfile
import time
from contextlib import AsyncExitStack
from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace

import uvloop
from distributed.security import Security

from benchmarks.common import make_parser
from graphquilt.cluster.coordinator import collect_rarely
from graphquilt.cluster.dask_engine.dask_scheduler import dask_engine
from graphquilt.cluster.dask_engine.dask_worker import working_for
from graphquilt.cluster.election import campaign
from graphquilt.dataflow.tasks import Output, Result, RunSpec, Step
from graphquilt.home import Home
from graphquilt.inputs.splits import Snapshot
from graphquilt.pipeline.facts import RunFacts
from graphquilt.runs.execution.driver import Driver
from graphquilt.runs.ledger import Ledger, run_key
from graphquilt.runs.records import Cost, RunRecord
from graphquilt.runs.scheduling.blame import WorkerHealth
from graphquilt.runs.task_requests import TaskFailure, TaskSuccess
from graphquilt.settings import RunSettings
from graphquilt.storage.blobs import BlobRef

STEPS = 10
PROCESSES = 4
REF = BlobRef("none", "0" * 64, 1, 0, 1, 0)
FACTS = RunFacts(nodes=0, edges=0, partitions=1, digest="", drift=None).model_dump()


class Sleeper:
    def __init__(self, seconds: float) -> None:
        self._seconds = seconds

    async def ask(self, order: bytes, expires: float) -> bytes:
        cost = Cost(started=time.time(), seconds=self._seconds, cpu_seconds=0)
        await asyncio.sleep(self._seconds)
        return (
            TaskSuccess(result=Result(blobs={"manifest": REF}, facts=FACTS), cost=cost)
            .model_dump_json()
            .encode()
        )


class SickWorker:
    async def ask(self, request: bytes, expires: float) -> bytes:
        return TaskFailure(kind="crash", message="MemoryError").model_dump_json().encode()


def host_workers(address: str, names: range, seconds: float, sick: int, folder: Path, tls: Security) -> None:
    async def work() -> None:
        async with AsyncExitStack() as stack:
            for name in names:
                options = {
                    "name": str(name),
                    "slots": 1,
                    "folder": folder,
                    "host": "127.0.0.1",
                    "security": tls,
                }
                pool = SickWorker() if name < sick else Sleeper(seconds)
                await stack.enter_async_context(working_for(address, pool, "1", **options))
            gc.freeze()
            await asyncio.Event().wait()

    asyncio.run(work())


def submit(ledger: Ledger) -> RunRecord:
    snapshot = Snapshot(source="", fingerprint="", edge_rows=0, node_rows=0, splits=0, listing=REF)
    spec, cost = RunSpec(snapshot=snapshot, settings=RunSettings()), Cost(started=0, seconds=0, cpu_seconds=0)
    run = RunRecord(
        id="a", order=1, space="run-a", spec=spec, code_version="1", partitions=1, snapshot_cost=cost
    )
    ledger.catalog.commit(expect={}, put={run_key(run.id): run.model_dump_json().encode()})
    return run


async def measure(home: Home, workers: int, tasks: int, seconds: float, sick: int) -> None:
    names = [f"step-{number}" for number in range(STEPS)]
    plan = [Step(names[0], "index", tasks, print)]
    plan += [Step(name, "index", tasks, print, (Output(before),)) for before, name in pairwise(names)]
    ledger, tls = Ledger(home.catalog()), Security.temporary()
    term = campaign(ledger.catalog, "bench", "", seconds=600, is_dead=bool)
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    async with dask_engine(host="127.0.0.1", port=port, protocol="tls", security=tls) as engine:
        for first in range(PROCESSES):
            share = (
                f"tls://127.0.0.1:{port}",
                range(first, workers, PROCESSES),
                seconds,
                sick,
                home.path,
                tls,
            )
            multiprocessing.get_context("spawn").Process(target=host_workers, args=share, daemon=True).start()
        while engine.workers < workers:
            await asyncio.sleep(0.1)
        collect_rarely()
        wall, cpu = time.monotonic(), time.process_time()
        driver = Driver(submit(ledger), ledger, home.blobs(), engine, term, WorkerHealth(workers))
        state = await driver.drive(SimpleNamespace(CODE_VERSION="1", plan=lambda _: plan))
        wall, cpu = time.monotonic() - wall, time.process_time() - cpu
        for process in multiprocessing.active_children():
            process.kill()
    assert state == "published", ledger.run("a").reason
    ideal = STEPS * seconds * -(-tasks // workers)
    print(f"{wall:.2f} s against an ideal {ideal:.2f} s: {1000 * (wall - ideal) / STEPS:.0f} ms lost a step")
    print(
        f"{STEPS * tasks / wall:.0f} tasks/s; {1000 * cpu / STEPS / tasks:.2f} ms of coordinator CPU a task"
    )


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--workers", type=int, default=512)
    parser.add_argument("--tasks", type=int, default=512)
    parser.add_argument("--seconds", type=float, default=0.5)
    parser.add_argument("--sick", type=int, default=0, help="workers that fail every task at once")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    with tempfile.TemporaryDirectory() as folder:
        uvloop.run(measure(Home(folder), options.workers, options.tasks, options.seconds, options.sick))
