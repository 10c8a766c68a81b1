"""A worker's process. One thread answers requests, and others load the editions that it is told to."""

import asyncio
import gc
import logging
import os
import signal
import socket
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from multiprocessing.connection import Connection
from multiprocessing.reduction import recv_handle
from typing import Final

import uvicorn
import uvloop

from graphquilt import logs
from graphquilt.errors import brief, describe
from graphquilt.inputs.erased import Erased
from graphquilt.published.matching import Attributes
from graphquilt.serving.app import THREADS, make_app
from graphquilt.serving.connections import KEEP_ALIVE_SECONDS, accept
from graphquilt.serving.editions import Edition, Editions, mapped
from graphquilt.serving.guard import Guard
from graphquilt.serving.options import Order, ServerOptions
from graphquilt.serving.shared import Shared
from graphquilt.storage.transport.wire import allow_many_sockets

log = logging.getLogger("graphquilt.serving.worker")

_BEAT_SECONDS: Final = 0.1
_FINISHING_SECONDS: Final = 10


def _obey(pipe: Connection, editions: Editions, slot: int, take_requests: Callable[[], None]) -> None:
    """Returns when the pipe ends."""
    replying = threading.Lock()

    def load(number: int, descriptor: int, order: str) -> None:
        failure = ""
        try:
            editions.load(
                number, Edition.of(mapped(descriptor)), despite_losses=order == Order.LOAD_WHAT_IS_LEFT
            )
        except Exception as error:
            failure = describe(error) or repr(error)
        with replying, suppress(ConnectionError):
            pipe.send_bytes(f"{number} {brief(failure)}".encode(errors="replace"))

    with suppress(EOFError, ConnectionError):
        while True:
            editions.shared.beats[slot] += 1
            if not pipe.poll(_BEAT_SECONDS):
                continue
            order, _, number = pipe.recv_bytes().decode().partition(" ")
            if order == Order.ANSWER:
                take_requests()
            elif order == Order.ERASE:
                with os.fdopen(recv_handle(pipe), "rb") as file:
                    editions.erased = Erased.model_validate_json(file.read())
            elif order == Order.TAKE_ATTRIBUTES:
                editions.take(number, Attributes(mapped(recv_handle(pipe))))
            elif order == Order.DROP:
                editions.drop(int(number))
            else:
                threading.Thread(
                    target=load, args=(int(number), recv_handle(pipe), order), daemon=True
                ).start()


async def _answer(server: uvicorn.Server, listener: socket.socket, ended: Future[None]) -> None:
    listener.setblocking(False)
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(THREADS))
    try:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(server.serve(sockets=[]))
            accepting = tasks.create_task(accept(server, listener))
            await asyncio.wrap_future(ended)
            accepting.cancel()
            await asyncio.wait([accepting])
            listener.close()
            server.should_exit = True
    except BaseException:  # The process must end, so that it is replaced.
        log.exception("a worker has stopped answering")
        os._exit(1)


def main(pipe: Connection, listener: socket.socket, memory: int, slot: int) -> None:
    allow_many_sockets()
    options = ServerOptions.model_validate_json(pipe.recv_bytes())
    editions = Editions(options, Shared(memory, options.workers))
    config = uvicorn.Config(
        Guard(make_app(editions), editions, options, slot),
        http="h11",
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
    config.load()
    server, ended = uvicorn.Server(config), Future[None]()
    answering = threading.Thread(target=lambda: uvloop.run(_answer(server, listener, ended)), daemon=True)
    gc.freeze()  # A collection of the libraries' objects would hold up every request for 0.1 s.
    _obey(pipe, editions, slot, take_requests=answering.start)
    ended.set_result(None)
    if answering.ident:
        answering.join()
    editions.close()
    os._exit(0)  # A thread may still be waiting for a store.


if __name__ == "__main__":
    # These often go to the whole group. The server's process then closes our pipe.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    logs.configure(worker=os.getpid())
    pipe, listener, memory, slot = map(int, sys.argv[1:])
    main(Connection(pipe), socket.socket(fileno=listener), memory, slot)
