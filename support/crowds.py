"""Many clients that store the parts of one graph, all beginning at the same instant."""

import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

from graphquilt.cli.graphs import _stored_graphs
from graphquilt.errors import UnavailableError
from graphquilt.home import Home
from graphquilt.inputs.stored import Part
from graphquilt.storage.transport.wire import allow_many_sockets

UPLOADING_PROCESSES = 8


def upload_parts(home: Path, numbers: range, parts: int, begin_at: float) -> list[float | None]:
    """The seconds after which each part was stored, or None if it failed. Each has connections of its own."""

    def upload(number: int) -> float | None:
        own = Home(home)
        time.sleep(max(0, begin_at - time.time()))
        try:
            with _stored_graphs(own, to_write=True) as graphs:
                graphs.add_part("store://crowd", Part(index=number, of=parts), lambda _: [])
        except UnavailableError as error:
            print(f"part {number}: {error}")
            return None
        return time.time() - begin_at

    allow_many_sockets()
    with ThreadPoolExecutor(len(numbers)) as pool:
        return list(pool.map(upload, numbers))


def upload_at_once(home: Path, parts: int) -> dict[str, object]:
    """The parts are empty, so that only the catalog is loaded."""
    shares = [range(first, parts, UPLOADING_PROCESSES) for first in range(min(parts, UPLOADING_PROCESSES))]
    with ProcessPoolExecutor(len(shares), get_context("spawn")) as pool:
        job = partial(upload_parts, home, parts=parts, begin_at=time.time() + 10)
        ends = [end for some in pool.map(job, shares) for end in some]
    return {
        "failed uploads": ends.count(None),
        "last upload, s": round(max(filter(None, ends), default=0), 1),
    }
