"""The configuration of Dask that the leader and the workers share."""

import functools
import logging
import sys
import time
import warnings
from typing import Final

import dask
import distributed.metrics
from distributed.security import Security
from tornado.ioloop import IOLoop

from graphquilt.home import Credentials

_EPOCH: Final = time.time() - time.monotonic()

_CONFIG: Final[dict[str, object]] = {
    # Dask drops a handshake after a fifth of this and dials again, which lengthens a busy leader's queue.
    "comm.timeouts.connect": "60s",
    "comm.timeouts.tcp": "15s",
}


def steady_time() -> float:
    """A time that is close to the wall clock's, but advances with the monotonic clock."""
    return _EPOCH + time.monotonic()


@functools.cache
def _use_steady_time() -> None:
    """Make Dask and Tornado use `steady_time`. They use the wall clock, and have no setting for this.

    If the wall clock stepped back, a handshake would wait until it had caught up. If it stepped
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
    """Dask may unpickle what it is sent, so this trusts only the CA that signs for nodes."""
    files = {
        f"tls_{role}_{kind}": str(path)
        for role in ("scheduler", "worker")
        for kind, path in (("cert", credentials.cert), ("key", credentials.key))
    }
    return Security(require_encryption=True, tls_ca_file=str(credentials.ca), **files)
