"""How the nodes of a cluster set up stock Dask. Call `configure` before Dask is imported.

`python -m graphquilt.cluster.dask_setup HOME NAME` is the scheduler of the coordinator with that name.
"""

import asyncio
import gc
import logging
import os
import sys
import tempfile
import time
import warnings
from pathlib import Path
from typing import TYPE_CHECKING, Any, Final

from graphquilt import logs
from graphquilt.home import Credentials, Home, Node, Port
from graphquilt.paths import private_folder
from graphquilt.storage.transport import handshakes

if TYPE_CHECKING:
    from distributed import Security

ENGINE_NAME: Final = "graphquilt"
_CONFIG: Final[dict[str, object]] = {
    # Dask drops a handshake after a fifth of this and dials again, which lengthens a busy scheduler's queue.
    "comm.timeouts.connect": "60s",
    "comm.timeouts.tcp": "15s",
    "scheduler.worker-ttl": "15s",
    "scheduler.work-stealing": False,  # Each of our tasks is meant for one worker.
    "scheduler.active-memory-manager.start": False,
    # Dask always opens an HTTP port. It has no pages, and we close it as soon as Dask has started.
    "scheduler.http.routes": [],
    "worker.http.routes": [],
    # These only feed those pages, and were half of what an idle worker did.
    "admin.tick.interval": "500ms",
    "admin.system-monitor.interval": "10s",
    # Our tasks run in other processes, so there is nothing to profile.
    "worker.profile.enabled": False,
    "admin.system-monitor.gil.enabled": False,
}


def configure() -> None:
    _use_steady_clock()
    import dask
    import distributed  # noqa: F401  It sets up its logging when it is first imported.

    dask.config.set({f"distributed.{key}": value for key, value in _CONFIG.items()})
    # Dask logs every lost peer at length, but for us losing one is routine.
    logger = logging.getLogger("distributed")
    logger.handlers.clear()
    logger.propagate = True
    logger.setLevel(logging.ERROR)
    logging.getLogger("tornado.general").setLevel(logging.ERROR)  # It warns of each stranger that it refuses.
    warnings.filterwarnings("ignore", "Couldn't detect a suitable IP address")


def _use_steady_clock() -> None:
    """Make `time.time` advance with the monotonic clock in this process. Dates come from `datetime.now`.

    Dask times its heartbeats and batches by `time.time`. If that stepped back, they would wait for it.
    """
    epoch = time.time() - time.monotonic()
    time.time = lambda: epoch + time.monotonic()


def mutual_tls(credentials: Credentials) -> "Security":
    """Dask unpickles what it is sent, so this trusts only the CA that signs for nodes."""
    from distributed import Security

    class Guarded(Security):
        def get_listen_args(self, role: str) -> dict[str, Any]:
            """Dask would wait for ever for a caller who sends nothing."""
            arguments: dict[str, Any] = super().get_listen_args(role)  # type: ignore[no-untyped-call]
            handshakes.guarded(arguments["ssl_context"])
            return arguments

    files = {
        f"tls_{role}_{kind}": str(path)
        for role in ("client", "scheduler", "worker")
        for kind, path in (("cert", credentials.cert), ("key", credentials.key))
    }
    return Guarded(require_encryption=True, tls_ca_file=str(credentials.ca), **files)  # type: ignore[no-untyped-call]


def server_options(home: Home, node: Node) -> dict[str, Any]:
    """What a scheduler and a worker are both given."""
    return {
        "protocol": "tls",
        "host": node.listen,
        "security": mutual_tls(home.credentials),
        # Dask imports from this folder, and its default is one that any user of the machine may prepare.
        "local_directory": str(_own_folder(home, node)),
        "dashboard": False,
        "dashboard_address": "127.0.0.1:0",
    }


def _own_folder(home: Home, node: Node) -> Path:
    """Dask needs room for a folder and a lock. A node whose disk is full or has failed can still serve."""
    try:
        folder = private_folder(home.data_dir(node.name), "dask")
        with tempfile.TemporaryDirectory(dir=folder):
            return folder
    except OSError:
        return private_folder(Path(tempfile.gettempdir()), f"graphquilt-dask-{os.geteuid()}")


async def _schedule(home: Home, name: str) -> None:
    from distributed import Scheduler, versions

    # At each join Dask would compare all workers' packages, for a warning that we do not show.
    versions.error_message = lambda *_, **__: {"warning": "", "error": ""}
    node = home.require_cluster().node(name)
    async with Scheduler(port=node.port_of(Port.SCHEDULER), **server_options(home, node)) as scheduler:
        scheduler.http_server.stop()
        gc.freeze()  # By default, the search for cycles takes a seventh of a large fleet's scheduler.
        gc.set_threshold(20_000)
        await scheduler.finished()


if __name__ == "__main__":
    _, home_path, node_name = sys.argv
    logs.configure(node=node_name, role="scheduler")
    configure()
    asyncio.run(_schedule(Home(home_path), node_name))
