"""How Dask is set up on both sides. It moves orders and outcomes; the decisions are the schedule's."""

import logging
import warnings
from typing import Final

import dask
from distributed.batched import BatchedSend
from distributed.comm.core import Comm, CommClosedError
from distributed.security import Security

from graphquilt.home import Credentials

TOPIC: Final = "graphquilt"
"""Of the events in which workers say which attempts are still under way."""

_CONFIG: Final[dict[str, object]] = {
    "scheduler.work-stealing": False,
    "scheduler.worker-saturation": float("inf"),
    "scheduler.worker-ttl": None,  # Its floor is a minute at 1,000 workers, so the engine has a watchdog.
    "scheduler.active-memory-manager.start": False,
    "scheduler.http.routes": [],
    "worker.http.routes": [],
    "worker.use-file-locking": False,
    # Dask drops a handshake after a fifth of this and dials again, which lengthens a busy leader's queue.
    # A dead leader is not waited for so long: the worker sees the next one in the catalog.
    "comm.timeouts.connect": "60s",
    "comm.timeouts.tcp": "15s",
    # The rest feed a dashboard that nobody can open, at a cost to every task or every idle second.
    "worker.profile.enabled": False,
    "diagnostics.computations.nframes": 0,
    "diagnostics.nvml": False,
    "admin.low-level-log-length": 0,
    "admin.tick.interval": "2s",
    "admin.tick.limit": "1h",
    "admin.tick.cycle": "1h",
    "admin.system-monitor.interval": "1h",
    "client.scheduler-info-interval": "1h",
}


class PromptSend(BatchedSend):
    """Dask's stream gathers messages on a timer, which idles a slot and costs as much as the sending."""

    comm: Comm

    async def _background_send(self) -> None:  # type: ignore[override]
        try:
            while not self.please_stop:
                await self.waker.wait()
                self.waker.clear()
                messages, self.buffer[:] = self.buffer[:], []
                if messages:
                    await self.comm.write(messages, on_error="raise")
        except CommClosedError:
            self.abort()  # type: ignore[no-untyped-call]
        finally:
            self.stopped.set()


def configure() -> None:
    dask.config.set({f"distributed.{key}": value for key, value in _CONFIG.items()})
    # Dask logs every lost peer at length, and to us that is routine.
    logger = logging.getLogger("distributed")
    logger.handlers.clear()
    logger.propagate = True
    logger.setLevel(logging.ERROR)
    warnings.filterwarnings("ignore", "Couldn't detect a suitable IP address")


def mutual_tls(credentials: Credentials) -> Security:
    """An open Dask port runs any code, so this trusts the CA that does not vouch for readers."""
    files = {
        f"tls_{role}_{kind}": str(path)
        for role in ("scheduler", "worker")
        for kind, path in (("cert", credentials.cert), ("key", credentials.key))
    }
    return Security(require_encryption=True, tls_ca_file=str(credentials.ca), **files)
