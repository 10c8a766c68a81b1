"""The process that loads the pipeline once, and forks a task process for each socket that it is sent."""

import ctypes
import gc
import os
import select
import signal
import socket
import sys
import traceback
from contextlib import closing, suppress
from pathlib import Path
from typing import Final

from graphquilt import logs
from graphquilt.home import Home
from graphquilt.runs.execution.executor import Executor
from graphquilt.runs.maintenance import repair
from graphquilt.runs.pipeline_loader import Pipeline, load_pipeline
from graphquilt.runs.workers import EXPORT_REQUEST

KEEP_HEAP_SECONDS: Final = 10.0


def main(home_path: str, name: str) -> None:
    """Serve the worker whose socket is our standard input, and kill our children when it closes."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The worker decides what Ctrl-C means.
    home = Home(home_path)
    home.data_dir(name).mkdir(parents=True, exist_ok=True)
    logs.configure(home.log_file, node=name, role="task")
    pipeline = load_pipeline()
    gc.freeze()  # Otherwise each child's garbage collector would touch, and so copy, every page.
    worker = socket.socket(fileno=sys.stdin.fileno())
    children: set[int] = set()
    while fds := socket.recv_fds(worker, 1, 1)[1]:
        children -= {pid for pid in children if os.waitpid(pid, os.WNOHANG)[0]}
        with socket.socket(fileno=fds[0]) as line:
            if pid := os.fork():
                children.add(pid)
                continue
            try:
                _serve(line, home, name, pipeline)
            except ConnectionError:
                pass
            except BaseException:
                traceback.print_exc()
            os._exit(0)
    for pid in children:
        os.kill(pid, signal.SIGKILL)
    for pid in children:
        os.waitpid(pid, 0)
    os._exit(0)  # We skip the orderly exit, since unloading the compiler is slow and the worker waits.


def _serve(line: socket.socket, home: Home, name: str, pipeline: Pipeline) -> None:
    """The life of a task process: say who we are, and then answer one request on each line."""
    with suppress(OSError):
        # When memory runs out, the kernel should take the task, and not the machine's other roles.
        Path("/proc/self/oom_score_adj").write_text("1000")
    # Tasks get the lowest priority, because other machines wait for this one's store and heartbeats.
    os.nice(19)

    def catalog_identity() -> str:
        return executor.catalog or home.catalog_identity()

    with closing(home.blobs(here=name, catalog_identity=catalog_identity)) as blobs:
        executor: Executor = Executor(pipeline, blobs, home.data_dir(name))
        line.sendall(f"{os.getpid()} {pipeline.CODE_VERSION}\n".encode())
        for request in line.makefile("rb"):
            expires, request = request.split(b" ", 1)
            if request.startswith(EXPORT_REQUEST):
                from graphquilt.runs.exporting import crew  # Most processes never need it.

                line.sendall(crew.answer(blobs, request.removeprefix(EXPORT_REQUEST)) + b"\n")
            elif request.startswith(repair.REPAIR_REQUEST):
                line.sendall(repair.answer(blobs, request.removeprefix(repair.REPAIR_REQUEST)) + b"\n")
            else:
                line.sendall(executor.answer(request, float(expires)) + b"\n")
            release_heap_if_idle(line)


def release_heap_if_idle(line: socket.socket, seconds: float = KEEP_HEAP_SECONDS) -> None:
    """The heap keeps its pages for the next task. If none comes soon, give them back to the machine."""
    waiting = select.poll()
    waiting.register(line, select.POLLIN)
    if not waiting.poll(seconds * 1000):
        gc.collect()
        with suppress(AttributeError):  # Only glibc has this function.
            ctypes.CDLL(None).malloc_trim(0)
