"""Serves the disk of a storage node or a worker over mutual TLS. It keeps no state about other nodes.

A few processes share the listening socket, with a thread for each connection. Reading a small section takes
four system calls, and the threads of one process would spend longer on passing the GIL at each of them.
"""

import _thread
import os
import socket
import ssl
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from prometheus_client import REGISTRY

from graphquilt import children
from graphquilt.cores import usable_cores
from graphquilt.paths import close_to_others
from graphquilt.storage.blobs.disk import Disk, Fill
from graphquilt.storage.blobs.parts import map_table_once
from graphquilt.storage.catalog.disk_list import OwnDisk
from graphquilt.storage.transport import handshakes, wire
from graphquilt.storage.transport.routes import MAX_PROCESSES, Store
from graphquilt.storage.transport.session import Session

_MAPPED_SECONDS = 5


def serve(
    name: str,
    data_dir: Path | str,
    listener: socket.socket,
    tls: ssl.SSLContext,
    *,
    cores: int | None = None,
    fill: Fill | None = None,
    own_catalog: Callable[[], str] | None = None,
    own_disk: OwnDisk | None = None,
    own_format: Callable[[], int] | None = None,
) -> NoReturn:
    """Serve until killed, as there is nothing to flush. A store that caches a home's blobs has a `fill`.

    An empty disk goes to the catalog whose identity `own_catalog` gives, or else to the first that writes.
    This forks a process for each of the `cores` that it may use, so call it in a fresh process.
    """
    wire.allow_many_sockets()
    with suppress(OSError):
        # Or a thread that wakes would take the core from the one that has the GIL, only to wait for it.
        if os.sched_getscheduler(0) == os.SCHED_OTHER:
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    tls.verify_mode = ssl.CERT_REQUIRED
    tls.num_tickets = 0  # Clients keep their connections and never resume a session.
    handshakes.guarded(tls)
    with suppress(OSError):  # A disk that cannot be written can still be read.
        close_to_others(Path(data_dir))
    disk = Disk(Path(data_dir), name, cache_tables=True, volume=own_disk.volume if own_disk else None)
    store = Store(disk, fill, own_catalog, own_disk, own_format)
    with suppress(OSError):  # A disk too full for a stamp can still be read.
        store.disk.stamp.claim()
    store.disk.drop_drafts(older_than=0)
    REGISTRY.register(store)  # So that the node's supervisor serves the metrics too.
    store.process = _fork_together(min(cores or MAX_PROCESSES, MAX_PROCESSES, usable_cores()))
    threading.Thread(target=_keep_unmapping_tables, daemon=True).start()
    threading.Thread(target=store.doubts.keep_checking, daemon=True).start()
    if own_disk and store.process == 0:
        threading.Thread(target=own_disk.list_soon, daemon=True).start()

    def handle(plain: socket.socket) -> None:
        # The handshake runs in the connection's own thread, so a stranger who stalls holds up nobody.
        with suppress(OSError), plain:
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            with tls.wrap_socket(plain, server_side=True) as connection:
                connection.settimeout(wire.IDLE_SECONDS)
                Session(connection, store.count).serve(store.answer)

    while True:
        try:
            # Linux wakes those that block here in turn, which spreads the connections evenly.
            connection, _ = listener.accept()
            if handshakes.has_hung_up(connection):
                connection.close()
            else:
                # `Thread.start` would wait for ever for a thread that finds no memory.
                _thread.start_new_thread(handle, (connection,))
        except (OSError, RuntimeError):
            time.sleep(0.1)  # Out of descriptors or threads, until some connection ends.


def _keep_unmapping_tables() -> None:
    """A deleted file keeps its disk space while it is mapped."""
    while True:
        time.sleep(_MAPPED_SECONDS)
        map_table_once.cache_clear()


def _fork_together(processes: int) -> int:
    """Fork into this many processes, and return each one's number. When any of them ends, they all do."""
    parent_alive, held_by_parent = os.pipe()
    for number in range(1, processes):
        if os.fork() == 0:
            os.close(held_by_parent)
            children.end_after(lambda: os.read(parent_alive, 1))
            return number
    if processes > 1:
        children.end_after(os.wait)
    return 0
