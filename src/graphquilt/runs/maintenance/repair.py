"""Makes new copies of the blobs that have lost one, with the help of the workers.

A lost machine may have held 20 GB. If all of it went through the leader, that would take minutes, in which
the run could not be published and a second loss might take the last copies.
"""

import asyncio
import random
from contextlib import suppress
from typing import Final

from graphquilt.errors import GraphquiltError, UnavailableError
from graphquilt.runs.workers import Workers
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs

REPAIR_REQUEST: Final = b"repair "
"""How a request to a task process begins, if it is for a repair."""
BYTES_PER_WORKER: Final = 64 << 20
"""A smaller share is not worth a new process and its connections."""
MOST_WORKERS: Final = 64
SETUP_SECONDS: Final = 10.0
SLOWEST_BYTES_PER_SECOND: Final = 30e6


class _Share(Frozen):
    refs: list[BlobRef]


class Repairer:
    """Make this in the event loop of `workers`, and call it from other threads."""

    def __init__(self, blobs: Blobs, workers: Workers) -> None:
        self._blobs, self._workers, self._loop = blobs, workers, asyncio.get_running_loop()

    def repair(self, refs: list[BlobRef]) -> list[BlobRef]:
        """Bring the blobs back to all their copies if possible, and return those that have none.

        The workers are only asked to help. We check their work, and do whatever they have left undone.
        """
        if (size := sum(ref.size for ref in refs)) > BYTES_PER_WORKER:
            asyncio.run_coroutine_threadsafe(self._share_out(refs, size), self._loop).result()
        return self._blobs.repair(refs, deep=False)

    async def _share_out(self, refs: list[BlobRef], size: int) -> None:
        names = list(self._workers.slots())
        count = min(len(names), len(refs), MOST_WORKERS, -(-size // BYTES_PER_WORKER))
        by_size = sorted(refs, key=lambda ref: ref.size)
        helpers = enumerate(random.sample(names, count))
        await asyncio.gather(*(self._ask(name, by_size[number::count]) for number, name in helpers))

    async def _ask(self, worker: str, refs: list[BlobRef]) -> None:
        with suppress(TimeoutError, UnavailableError):
            async with asyncio.timeout(SETUP_SECONDS + sum(r.size for r in refs) / SLOWEST_BYTES_PER_SECOND):
                await self._workers.call(
                    worker, REPAIR_REQUEST + _Share(refs=refs).model_dump_json().encode()
                )


def answer(blobs: Blobs, request: bytes) -> bytes:
    """In a task process: repair one share. The answer is empty, since the leader asks the stores anyway."""
    with suppress(GraphquiltError):
        blobs.repair(_Share.model_validate_json(request).refs, deep=False)
    return b""
