"""A worker's process. One thread answers requests, and another loads the editions that it is told to."""

import asyncio
import gc
import logging
import os
import signal
import socket
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Final

import uvicorn
import uvloop

from graphquilt import logs
from graphquilt.errors import describe
from graphquilt.serving.app import make_app
from graphquilt.serving.editions import Edition, Editions, Shared
from graphquilt.serving.guard import KEEP_ALIVE_SECONDS, BoundedProtocol, Guard
from graphquilt.serving.options import SETTLE, ServerOptions

log = logging.getLogger("graphquilt.serving.worker")

_THREADS: Final = 32
_FINISHING_SECONDS: Final = 10


def _obey(pipe: Connection, editions: Editions, take_requests: Callable[[], None]) -> None:
    """Returns when the pipe ends."""
    with suppress(EOFError, ConnectionError):
        while True:
            if (order := os.fsdecode(pipe.recv_bytes())) == SETTLE:
                editions.drop_earlier()
                take_requests()
            else:
                pipe.send_bytes(_load(editions, order).encode())


def _load(editions: Editions, file: str) -> str:
    """Returns what went wrong, if anything."""
    try:
        if file:
            editions.load(Edition.read(file))
    except Exception as error:
        return describe(error) or repr(error)
    return ""


async def _answer(server: uvicorn.Server, listener: socket.socket) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_THREADS))
    try:
        await server.serve([listener])
    except BaseException:  # The process must end, so that it is replaced.
        log.exception("a worker has stopped answering")
        os._exit(1)


def main(pipe: Connection, listener: socket.socket, folder: Path) -> None:
    options = ServerOptions.model_validate_json(pipe.recv_bytes())
    editions = Editions(options, Shared.in_folder(folder))
    config = uvicorn.Config(
        Guard(make_app(editions), editions, options),
        http=BoundedProtocol,
        ws="none",
        lifespan="off",
        log_config=None,
        access_log=False,
        proxy_headers=False,
        server_header=False,
        timeout_keep_alive=KEEP_ALIVE_SECONDS,
        timeout_graceful_shutdown=_FINISHING_SECONDS,
        ssl_certfile=options.tls_certificate,
        ssl_keyfile=options.tls_key,
    )
    server = uvicorn.Server(config)
    answering = threading.Thread(target=lambda: uvloop.run(_answer(server, listener)), daemon=True)
    gc.freeze()  # A collection of the libraries' objects would hold up every request for 0.1 s.
    _obey(pipe, editions, take_requests=lambda: None if answering.ident else answering.start())
    server.should_exit = True
    if answering.ident:
        answering.join()
    editions.close()
    os._exit(0)  # A thread may still be waiting for a store.


if __name__ == "__main__":
    # These often go to the whole group. The server's process then closes our pipe.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    logs.configure(worker=os.getpid())
    main(Connection(int(sys.argv[1])), socket.socket(fileno=int(sys.argv[2])), Path(sys.argv[3]))
