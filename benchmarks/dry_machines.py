"""Many machines in one process, for `dry_run`: `python -m benchmarks.dry_machines HOME NAME...`.

Each has a real Dask worker with our plugin. Its tasks sleep, and its store and supervisor are stand-ins that
answer under TLS and claim to have every blob. So the leader and its scheduler do all of their real work.
"""

import asyncio
import gc
import hashlib
import json
import sys
import threading
from collections import defaultdict
from collections.abc import Callable
from contextlib import closing, suppress
from functools import cache, partial
from types import SimpleNamespace

from benchmarks import dry_plan
from graphquilt.cluster import dask_setup
from graphquilt.cluster.membership.witnesses import MARK_PATH
from graphquilt.cluster.reports import REPORT_PATH, NodeReport
from graphquilt.driver import election
from graphquilt.engines import Machine, Report
from graphquilt.engines.task_processes import TaskProcesses
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Node, Port
from graphquilt.pipeline.facts import Census, PartitionFacts, RunFacts
from graphquilt.storage.blobs.disk import Condition, Disk
from graphquilt.storage.transport import wire

_CENSUS = Census(nodes={"node": 2}, edges={"edge": 1})
_FACTS = {
    "census": _CENSUS,
    "train": PartitionFacts(nodes=2, edges=1, anchors=1, held_out_anchors=1, work=1, errors=(0.1,)),
    "write_manifest": RunFacts(nodes=2, edges=1, partitions=1, digest="dry", drift=None, census=_CENSUS),
}
_QUIET = {"admin.system-monitor.interval": "60s", "admin.tick.interval": "10s", "admin.tick.cycle": "60s"}
"""Each worker would otherwise watch the one process that all of them share."""


@cache
def outputs() -> dict[str, set[str]]:
    names = defaultdict(set)
    for step in dry_plan.plan():
        names[step.name].update(step.keeps)
        for source, blob in step.reads_all + step.reads_own:
            names[source].update([blob] if blob else [])
    return names


class Sleepers:
    """Stands in for a machine's task processes."""

    lag = SimpleNamespace(seconds=0)

    def __init__(self, *, name: str, **_: object) -> None:
        self.name = name
        self.running: dict[int, threading.Event] = {}

    def warm(self, tell: Callable[[Machine], None]) -> None:
        tell(Machine(code_version=dry_plan.CODE_VERSION))

    def perform(self, call: int, request: str) -> Report:
        asked = json.loads(request)
        step, number = asked["task"][:2]
        seconds = dry_plan.seconds_of(step, number)
        self.running.setdefault(call, threading.Event()).wait(seconds)
        del self.running[call]
        blobs = {}
        for output in outputs()[step]:
            digest = hashlib.sha256(f"{step} {number} {output}".encode()).hexdigest()
            blobs[output] = [asked["space"], digest, int(digest[:6], 16), int(digest[-13:], 16), 1, 0, number]
        facts = _FACTS[step].model_dump(mode="json") if step in _FACTS else {}
        cost = {"started": 0, "seconds": seconds, "cpu_seconds": seconds}
        answer = {"result": {"blobs": blobs, "facts": facts}, "cost": cost}
        return Report(call, "answered", self.name, json.dumps(answer))

    def cancel(self, call: int) -> None:
        if cancelled := self.running.get(call):
            cancelled.set()

    def close(self, **_: object) -> None:
        for call in list(self.running):
            self.cancel(call)


def reply(disk: Disk, path: str, body: bytes) -> bytes:
    if path == REPORT_PATH:
        return NodeReport(name=disk.name, pgid=None, data_dir="", store_start="1").model_dump_json().encode()
    if path.startswith(MARK_PATH):
        return b""
    if path.startswith("/blobs/"):
        disk.write(*path.split("/")[2:], [memoryview(body)])
        return b""
    items = json.loads(wire.split_request(body)[0])
    parts = []
    match path:
        case "/audit" | "/scrub":
            parts = [Condition.SOUND.value] * len(items)
        case "/sections":
            with closing(disk.parts()) as reader:
                parts = [bytes(reader.section(*item)) for item in items]
    return b"".join(wire.LENGTH.pack(len(part)) + part for part in parts)


async def serve(disk: Disk, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with suppress(OSError, EOFError):
        while True:
            head = (await reader.readuntil(b"\r\n\r\n")).decode()
            length, *_ = head.lower().partition("content-length:")[2].split() or ["0"]
            answer = reply(disk, head.split()[1], await reader.readexactly(int(length)))
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(answer), answer))
    writer.close()


async def follow_the_leaders(home: Home, nodes: list[Node]) -> None:
    import dask
    from distributed import Worker

    dask.config.set({f"distributed.{key}": value for key, value in _QUIET.items()})
    catalog = home.catalog()
    joined = set()
    while True:
        leader = None
        with suppress(UnavailableError):
            leader = await asyncio.to_thread(election.leader, catalog)
        if leader and (address := leader.address) not in joined:
            joined.add(address)
            for node in nodes:
                options = dask_setup.server_options(home, node)
                await Worker(address, name=node.name, nthreads=node.slots, memory_limit=0, **options)
            gc.freeze()
        await asyncio.sleep(1)


async def host(home: Home, names: list[str]) -> None:
    nodes = [home.require_cluster().node(name) for name in names]
    tls = home.credentials.server_context()
    for node in nodes:
        answer = partial(serve, Disk(home.data_dir(node.name), node.name))
        for port in (Port.SUPERVISOR, Port.STORE):
            await asyncio.start_server(answer, node.host, node.port_of(port), ssl=tls)
    await follow_the_leaders(home, nodes)


if __name__ == "__main__":
    wire.allow_many_sockets()
    dask_setup.configure()
    TaskProcesses.on_node = Sleepers
    asyncio.run(host(Home(sys.argv[1]), sys.argv[2:]))
