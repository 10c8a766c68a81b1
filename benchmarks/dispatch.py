"""How much time does the coordinator add to each task and each step, and how soon does a new one resume?

    python -m benchmarks dispatch --workers 250 --slots 4 --tasks 8192 --steps 25 --seconds 0.1

The schedule, the driver, the connections, TLS, the receipts and the step indexes are real. The workers share
a few processes, and their tasks only sleep and name some blobs.
"""

import asyncio
import gc
import hashlib
import itertools
import multiprocessing
import re
import resource
import tempfile
import time
from contextlib import AsyncExitStack
from types import SimpleNamespace

import uvloop
from distributed.security import Security

from benchmarks.common import make_parser
from graphquilt.cluster.coordinator import avoid_pauses
from graphquilt.cluster.dask_engine.engine import dask_engine
from graphquilt.cluster.dask_engine.task_worker import working_for
from graphquilt.cluster.election import campaign
from graphquilt.dataflow.tasks import Output, RunSpec, Step
from graphquilt.home import Home
from graphquilt.inputs.splits import Snapshot
from graphquilt.pipeline.facts import RunFacts
from graphquilt.runs.execution.driver import Driver
from graphquilt.runs.ledger import Ledger, run_key
from graphquilt.runs.records import Cost, RunRecord
from graphquilt.runs.scheduling.blame import WorkerHealth
from graphquilt.runs.task_requests import TaskFailure
from graphquilt.settings import RunSettings
from graphquilt.storage.blobs import BlobRef

PROCESSES = 4
BLOBS = ("manifest", "b", "c", "d", "e")
FACTS = RunFacts(nodes=0, edges=0, partitions=1, digest="", drift=None).model_dump_json()
TASK = re.compile(rb'"task":(.+?),"space":"([^"]+)"')


class Sleeper:
    def __init__(self, seconds: float) -> None:
        self._seconds = seconds

    async def ask(self, request: bytes, expires: float) -> bytes:
        await asyncio.sleep(self._seconds)
        task, space = map(bytes.decode, TASK.search(request).groups())
        digests = {name: hashlib.sha256(f"{task}{name}".encode()).hexdigest() for name in BLOBS}
        blobs = ",".join(
            f'"{name}":["{space}","{digest}",27000000,{int(digest[::4], 16)},4096,0,1]'
            for name, digest in digests.items()
        )
        cost = f'{{"started":0,"seconds":{self._seconds},"cpu_seconds":0}}'
        return f'{{"result":{{"blobs":{{{blobs}}},"facts":{FACTS}}},"cost":{cost}}}'.encode()


class SickWorker:
    async def ask(self, request: bytes, expires: float) -> bytes:
        return TaskFailure(kind="crash", message="MemoryError").model_dump_json().encode()


def host_workers(address: str, names: range, options: SimpleNamespace, tls: Security) -> None:
    async def work() -> None:
        async with AsyncExitStack() as stack:
            for name in names:
                pool = SickWorker() if name < options.sick else Sleeper(options.seconds)
                about = {"name": str(name), "slots": options.slots, "security": tls}
                await stack.enter_async_context(working_for(address, pool, "1", **about))
            gc.freeze()
            await asyncio.Event().wait()

    uvloop.run(work())


def make_plan(steps: int, tasks: int) -> list[Step]:
    """Each step reads two outputs of every task of the step before it, and three of its own task's."""
    plan = [Step("step-0", "index", tasks, print)]
    for number in range(1, steps):
        outputs = tuple(Output(plan[-1].name, blob) for blob in BLOBS)
        plan.append(Step(f"step-{number}", "index", tasks, print, outputs[:2], outputs[2:]))
    return plan


def submit(ledger: Ledger) -> RunRecord:
    listing = BlobRef("none", "0" * 64, 1, 0, 1, 0)
    snapshot = Snapshot(source="", fingerprint="", edge_rows=0, node_rows=0, splits=0, listing=listing)
    spec, cost = RunSpec(snapshot=snapshot, settings=RunSettings()), Cost(started=0, seconds=0, cpu_seconds=0)
    run = RunRecord(
        id="a", order=1, space="run-a", spec=spec, code_version="1", partitions=1, snapshot_cost=cost
    )
    ledger.catalog.commit(expect={}, put={run_key(run.id): run.model_dump_json().encode()})
    return run


async def note_ticks(ticks: list[float]) -> None:
    while True:
        ticks.append(time.monotonic())
        await asyncio.sleep(0.01)


async def measure(home: Home, options: SimpleNamespace) -> None:
    workers, steps, tasks = options.workers, options.steps, options.tasks
    pipeline = SimpleNamespace(CODE_VERSION="1", plan=lambda _: make_plan(steps, tasks))
    ledger, blobs, tls = Ledger(home.catalog()), home.blobs(), Security.temporary()
    blobs.delete = lambda refs: None  # None of them exists.
    term, run, ticks = campaign(ledger.catalog, "bench", "", seconds=600, is_dead=bool), submit(ledger), []
    async with dask_engine("127.0.0.1", 0, tls) as engine:
        for first in range(PROCESSES):
            share = (engine.address, range(first, workers, PROCESSES), options, tls)
            multiprocessing.get_context("spawn").Process(target=host_workers, args=share, daemon=True).start()
        while engine.workers < workers:
            await asyncio.sleep(0.1)
        avoid_pauses()
        with engine.leading(term.fence):
            ticking = asyncio.create_task(note_ticks(ticks))
            wall, cpu = time.monotonic(), time.process_time()
            state = await Driver(run, ledger, blobs, engine, term, WorkerHealth(workers)).drive(pipeline)
            wall, cpu, resuming = time.monotonic() - wall, time.process_time() - cpu, time.process_time()
            ticking.cancel()
            memory = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
            await Driver(run, ledger, blobs, engine, term, WorkerHealth(workers)).drive(pipeline)
            resuming = time.process_time() - resuming
        for process in multiprocessing.active_children():
            process.kill()
    assert state == "published", ledger.run("a").reason
    ideal = steps * options.seconds * -(-tasks // (workers * options.slots))
    stall = max(later - earlier for earlier, later in itertools.pairwise(ticks))
    stored = sum(len(key) + len(entry.value) for key, entry in ledger.catalog.scan("").items())
    print(f"{wall:.2f} s against an ideal {ideal:.2f} s: {1000 * (wall - ideal) / steps:.0f} ms lost a step")
    print(
        f"{steps * tasks / wall:.0f} tasks/s; {1000 * cpu / steps / tasks:.3f} ms of the leader's CPU a task"
    )
    print(f"longest stall {stall:.2f} s; {memory} MiB of memory; {stored / 1e6:.0f} MB in the catalog")
    print(f"{resuming:.1f} CPU s for another leader to resume from all the receipts")


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--workers", type=int, default=250)
    parser.add_argument("--slots", type=int, default=4)
    parser.add_argument("--steps", type=int, default=5)
    parser.add_argument("--tasks", type=int, default=8192)
    parser.add_argument("--seconds", type=float, default=0.1)
    parser.add_argument("--sick", type=int, default=0, help="workers that fail every task at once")
    options = SimpleNamespace(**vars(parser.parse_args()))
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    with tempfile.TemporaryDirectory() as folder:
        uvloop.run(measure(Home(folder), options))
