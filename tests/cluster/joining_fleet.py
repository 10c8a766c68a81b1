"""Many workers connect to a scheduler that is too busy to answer. Exits 0 if all join and none hangs up."""

import asyncio
import os
import threading
import time

from graphquilt.cluster import dask_setup

WORKERS = 64
BUSY_SECONDS = 8
"""With Dask's own settings, a worker gives up a handshake after six."""


async def lead():
    from distributed import Scheduler, Security, Worker
    from distributed.comm.tcp import TLSConnector

    dialled = []
    abandoned = []
    connect = TLSConnector.connect

    async def counting_connect(self, address, **options):
        dialled.append(address)
        try:
            return await connect(self, address, **options)
        except BaseException:
            abandoned.append(address)
            raise

    async def work():
        await asyncio.gather(*(Worker(scheduler.address, nthreads=1, **options) for _ in range(WORKERS)))
        await asyncio.Event().wait()

    TLSConnector.connect = counting_connect
    options = {
        "protocol": "tls",
        "host": "127.0.0.1",
        "security": Security.temporary(),
        "dashboard": False,
        "dashboard_address": "127.0.0.1:0",
    }
    scheduler = await Scheduler(port=0, **options)
    fleet = threading.Thread(target=asyncio.run, args=[work()], daemon=True)
    fleet.start()
    while len(dialled) < WORKERS and fleet.is_alive():
        time.sleep(0.05)  # This blocks the scheduler's loop, as a crowd of handshakes would.
    time.sleep(BUSY_SECONDS)
    while len(scheduler.workers) < WORKERS and fleet.is_alive() and not abandoned:
        await asyncio.sleep(0.05)
    print(f"{len(scheduler.workers)} joined, and {len(abandoned)} handshakes were abandoned", flush=True)
    os._exit(len(scheduler.workers) < WORKERS or bool(abandoned))


if __name__ == "__main__":
    dask_setup.configure()
    asyncio.run(lead())
