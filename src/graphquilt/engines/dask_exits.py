"""Holds a Dask worker back until it has handed over its scratch.

Dask has three ways out. A worker that is retired closes, and waits for its plugins. One that gets SIGTERM
ends without closing. A nanny that closes kills its worker in seconds, but first waits for its plugins.
"""

import asyncio
import os
import signal
import threading
from contextlib import suppress
from typing import Any, Final

import distributed
from distributed.protocol.serialize import to_serialize

from graphquilt.storage.blobs.notice import Notice

_NANNY_SECONDS: Final = 2.0


class _NannyPlugin(distributed.NannyPlugin):
    def __init__(self, notice: Notice) -> None:
        self._notice = notice

    async def teardown(self, nanny: distributed.Nanny) -> None:
        if nanny.status == distributed.Status.closing:
            await asyncio.to_thread(self._notice.give_and_wait)


class HeldExits:
    """Use it from the worker's event loop."""

    def __init__(self, worker: distributed.Worker, notice: Notice, name: str) -> None:
        self._worker = worker
        self._notice = notice
        self._name = name
        self._usual_handler: Any = None

    async def start(self) -> None:
        # A worker in another thread is a part of someone's program, whose signals are not ours.
        if threading.current_thread() is threading.main_thread():
            self._usual_handler = signal.signal(signal.SIGTERM, self._on_sigterm) or signal.SIG_DFL
        await self._ask_nanny("plugin_add", plugin=to_serialize(_NannyPlugin(self._notice)))

    async def close(self) -> None:
        if self._worker.status == distributed.Status.closing:
            await asyncio.to_thread(self._notice.give_and_wait)
        if signal.getsignal(signal.SIGTERM) == self._on_sigterm:
            signal.signal(signal.SIGTERM, self._usual_handler)
        self._worker.loop.add_callback(self._ask_nanny, "plugin_remove")

    def _on_sigterm(self, *_: object) -> None:
        def drain_and_end() -> None:
            self._notice.give_and_wait()
            os.kill(os.getpid(), signal.SIGTERM)

        signal.signal(signal.SIGTERM, self._usual_handler)
        threading.Thread(target=drain_and_end, daemon=True).start()

    async def _ask_nanny(self, request: str, **arguments: object) -> None:
        if self._worker.nanny:
            with suppress(OSError):  # It may be closing, or paused.
                ask = getattr(self._worker.rpc(str(self._worker.nanny)), request)
                await asyncio.wait_for(ask(name=self._name, **arguments), _NANNY_SECONDS)
