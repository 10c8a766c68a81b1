"""The configuration of Dask that the leader and the workers share."""

import functools
import logging
import sys
import time
import warnings
from typing import Final

import dask
import distributed.metrics
from distributed.batched import BatchedSend
from distributed.comm.core import Comm, CommClosedError
from distributed.security import Security
from tornado.ioloop import IOLoop

from graphquilt.home import Credentials

TOPIC: Final = "graphquilt"
"""The topic of the Dask events in which workers say which attempts are still running."""
ABORT: Final = "abort-attempt"
"""The message that tells a worker to kill an attempt."""
_EPOCH: Final = time.time() - time.monotonic()

_CONFIG: Final[dict[str, object]] = {
    "scheduler.work-stealing": False,
    "scheduler.worker-saturation": float("inf"),
    "scheduler.worker-ttl": None,  # It is at least a minute with 1,000 workers, so the engine checks itself.
    "scheduler.active-memory-manager.start": False,
    "scheduler.http.routes": [],
    "worker.http.routes": [],
    "worker.use-file-locking": False,
    # Dask drops a handshake after a fifth of this and dials again, which lengthens a busy leader's queue.
    # A dead leader is not waited for so long: the worker sees the next one in the catalog.
    "comm.timeouts.connect": "60s",
    "comm.timeouts.tcp": "15s",
    # The rest only feed a dashboard that we never start, and they slow down tasks or idle machines.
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
    """Sends each message at once. Dask's own stream waits on a timer, which leaves a slot idle meanwhile."""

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


def steady_time() -> float:
    """A time that is close to the wall clock's, but advances with the monotonic clock."""
    return _EPOCH + time.monotonic()


@functools.cache
def _use_steady_time() -> None:
    """Make Dask and Tornado use `steady_time`. They use the wall clock, and have no setting for this.

    If the wall clock stepped back, a worker would send no heartbeats until it had caught up. If it stepped
    forward, every timeout would expire.
    """
    wall_time = distributed.metrics.time
    for name, module in list(sys.modules.items()):
        if name.startswith("distributed.") and vars(module).get("time") is wall_time:
            vars(module)["time"] = steady_time
    IOLoop.time = lambda self: steady_time()  # type: ignore[method-assign]


def configure() -> None:
    _use_steady_time()
    dask.config.set({f"distributed.{key}": value for key, value in _CONFIG.items()})
    # Dask logs every lost peer at length, but for us losing one is routine.
    logger = logging.getLogger("distributed")
    logger.handlers.clear()
    logger.propagate = True
    logger.setLevel(logging.ERROR)
    warnings.filterwarnings("ignore", "Couldn't detect a suitable IP address")


def mutual_tls(credentials: Credentials) -> Security:
    """Anyone who can connect to Dask can run code, so this trusts only the CA that signs for nodes."""
    files = {
        f"tls_{role}_{kind}": str(path)
        for role in ("scheduler", "worker")
        for kind, path in (("cert", credentials.cert), ("key", credentials.key))
    }
    return Security(require_encryption=True, tls_ca_file=str(credentials.ca), **files)
