"""One end of the connection between a worker and a coordinator."""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import Any, Final

from distributed.comm.core import Comm

from graphquilt.cluster.dask_engine import messages
from graphquilt.cluster.dask_engine.messages import Message

PING_SECONDS: Final = 3
"""An end that has sent nothing for this long sends an empty batch."""
SILENT_SECONDS: Final = 10
"""An end that has heard nothing for this long closes the connection."""
_CLOCK_READINGS: Final = 16


class Connection:
    """Messages travel in batches, because the cost of a packet is many times that of a message in it."""

    def __init__(self, comm: Comm) -> None:
        self._comm = comm
        comm.allow_offload = False  # To decide whether to use a thread, Dask would measure every batch.
        self._outbox: list[tuple[Any, ...]] = []
        self._flush = asyncio.Event()
        self._seconds_unheard = self._seconds_unsent = 0
        self._clock_offsets: deque[float] = deque(maxlen=_CLOCK_READINGS)

    def send(self, message: Message, *, urgent: bool = True) -> None:
        """A message that is not urgent waits for the next one that is."""
        self._outbox.append(messages.encode(message))
        if urgent:
            self._flush.set()

    def peer_time(self) -> float:
        """The least that the other end's monotonic clock can show now.

        Each batch carries the time at which it was sent. The one that was delayed least gives the best bound.
        """
        return time.monotonic() + max(self._clock_offsets)

    def close(self) -> None:
        self._comm.abort()

    async def serve(self, receive: Callable[[Message], None]) -> None:
        """Pass each message that arrives to `receive`, until the connection is closed or falls silent."""
        jobs = [asyncio.create_task(job) for job in (self._keep_sending(), self._keep_watching())]
        try:
            with suppress(OSError):
                while True:
                    sent, batch = await self._comm.read()
                    self._seconds_unheard = 0
                    self._clock_offsets.append(sent - time.monotonic())
                    for message in messages.decode(batch):
                        receive(message)
        finally:
            self.close()
            for job in jobs:
                job.cancel()

    async def _keep_sending(self) -> None:
        try:
            with suppress(OSError):
                while await self._flush.wait():
                    self._flush.clear()
                    batch, self._outbox, self._seconds_unsent = self._outbox, [], 0
                    await self._comm.write((time.monotonic(), batch), on_error="raise")
        finally:
            self.close()

    async def _keep_watching(self) -> None:
        """This counts its waits and reads no clock, so that our own pause is not blamed on the peer."""
        while self._seconds_unheard <= SILENT_SECONDS:
            await asyncio.sleep(1)
            self._seconds_unheard += 1
            self._seconds_unsent += 1
            if self._seconds_unsent >= PING_SECONDS:
                self._flush.set()
        self.close()
