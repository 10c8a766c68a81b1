"""Many workers connect to a leader that is too busy to answer. Exits 0 if all join and none hangs up."""

import asyncio
import os
import socket
import threading
import time

from distributed.comm.tcp import TLSConnector
from distributed.security import Security

from graphquilt.cluster.dask_engine.engine import dask_engine
from graphquilt.cluster.dask_engine.task_worker import working_for

WORKERS = 64
BUSY_SECONDS = 4
"""On 1,000 machines, a queue of three seconds was enough to keep every worker out."""

dialled, abandoned = [], []
connect = TLSConnector.connect


async def counting_connect(self, address, **options):
    dialled.append(address)
    try:
        return await connect(self, address, **options)
    except BaseException:
        abandoned.append(address)
        raise


async def work(address, tls):
    async def one(name):
        async with working_for(address, None, "toy", name=name, slots=1, security=tls):
            await asyncio.Event().wait()

    await asyncio.gather(*(one(str(number)) for number in range(WORKERS)))


async def lead():
    tls = Security.temporary()
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    async with dask_engine(host="127.0.0.1", port=port, security=tls) as engine:
        fleet = threading.Thread(target=asyncio.run, args=[work(engine.address, tls)], daemon=True)
        fleet.start()
        while len(dialled) < WORKERS and fleet.is_alive():
            time.sleep(0.05)  # This blocks the leader's loop, as a crowd of handshakes would.
        time.sleep(BUSY_SECONDS)
        while engine.workers < WORKERS and fleet.is_alive() and not abandoned:
            await asyncio.sleep(0.05)
        print(f"{engine.workers} workers joined, and {len(abandoned)} handshakes were abandoned", flush=True)
        os._exit(engine.workers < WORKERS or bool(abandoned))


if __name__ == "__main__":
    TLSConnector.connect = counting_connect
    asyncio.run(lead())
