"""Child processes that write a large export on this machine. Threads kept only three cores busy."""

import os
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from multiprocessing.connection import Connection
from queue import SimpleQueue
from typing import Final

from graphquilt import children
from graphquilt.cores import usable_cores
from graphquilt.errors import GraphquiltError
from graphquilt.hangs import HangDetector, HungError
from graphquilt.home import Home
from graphquilt.published.export import tasks
from graphquilt.published.export.tasks import ExportTask, Written
from graphquilt.storage.blobs import Blobs

NODES_PER_WRITER: Final = 600_000
"""Writing so many takes about as long as starting a process."""
_FEWEST_WRITERS: Final = 4


def perform_all(home: Home, blobs: Blobs, nodes: int, due: Sequence[ExportTask]) -> list[Written]:
    """What the writers leave undone is done in this process, which then meets any error itself."""
    count = min(usable_cores(), nodes // NODES_PER_WRITER, len(due))
    waiting = list(enumerate(due))
    written: dict[int, Written] = {}

    def feed_a_writer(_: int) -> None:
        writer, socket = children.start(__name__, home.location, env=os.environ | children.FOR_ONE_CORE)
        with writer, Connection(socket.detach()) as line, ExitStack() as afterwards:
            afterwards.callback(writer.kill)
            with suppress(IndexError, EOFError, OSError, HungError), HangDetector(writer.pid).guarding(line):
                while True:
                    number, task = waiting.pop()
                    line.send_bytes(task.model_dump_json().encode())
                    written[number] = Written.model_validate_json(line.recv_bytes())

    if count >= _FEWEST_WRITERS:
        with ThreadPoolExecutor(count) as pool:
            try:
                list(pool.map(feed_a_writer, range(count)))
            finally:
                waiting.clear()
    left = {number: task for number, task in enumerate(due) if number not in written}
    written |= zip(left, tasks.in_threads(blobs)(list(left.values())), strict=True)
    return [written[number] for number in range(len(due))]


def _write(location: str) -> None:
    line = Connection(children.parent().detach())
    requests = SimpleQueue[bytes]()

    def listen() -> None:
        with suppress(EOFError, ConnectionError):
            while True:
                requests.put(line.recv_bytes())

    children.end_after(listen)
    with suppress(GraphquiltError, KeyboardInterrupt):
        blobs = Home(location, is_reader=True).blobs()
        while True:
            task = ExportTask.model_validate_json(requests.get())
            line.send_bytes(tasks.perform(blobs, task).model_dump_json().encode())


if __name__ == "__main__":
    _write(sys.argv[1])
