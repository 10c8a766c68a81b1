"""Keeps a coordinator's Dask scheduler running, and knows whether it answers."""

import logging
import os
import socket
import threading
import time
from contextlib import suppress
from typing import Final

from graphquilt.cluster import dask_setup, processes
from graphquilt.hangs import IDLE_SECONDS, HangDetector, HungError
from graphquilt.home import Home, Node, Port
from graphquilt.paths import PYTHON

log = logging.getLogger(__name__)

POLL_SECONDS: Final = 0.1
PROBE_SECONDS: Final = 2.0
LATELY_SECONDS: Final = 10.0
SILENT_SECONDS: Final = 60.0
"""A scheduler that greets no caller for this long is replaced. No worker would wait longer to join it."""


class Scheduler:
    """A standby's scheduler is running too, so that the workers can join it as soon as it is elected."""

    def __init__(self, home: Home, node: Node) -> None:
        self._home = home
        self._node = node
        self._answered_at: float | None = None

    @property
    def answers(self) -> bool:
        return self._answered_at is not None and time.monotonic() - self._answered_at < LATELY_SECONDS

    def start(self) -> None:
        for job in (self._keep_running, self._keep_probing):
            threading.Thread(target=job, daemon=True).start()

    def _keep_running(self) -> None:
        node = self._node
        for _ in processes.attempts():
            if processes.is_taken(node.listen, node.port_of(Port.SCHEDULER)):
                os._exit(1)  # We must not lead without a scheduler. The supervisor will say what is wrong.
            self._answered_at = None
            started = time.monotonic()
            with processes.child(
                [*PYTHON, "-m", dask_setup.__name__, self._home.location, node.name]
            ) as child:
                hangs = HangDetector(child.pid)
                try:
                    while child.poll() is None:
                        hangs.look()
                        self._check_silence(started)
                        time.sleep(POLL_SECONDS)
                except HungError as error:
                    child.kill()  # The log may be what blocks it, and would then block us.
                    log.warning("killing the scheduler", extra={"reason": str(error)})
            log.warning("the scheduler has stopped", extra={"exit_code": child.returncode})

    def _check_silence(self, started: float) -> None:
        """One that loops, or has no descriptors left, uses the processor as a sound one does."""
        answered_at = self._answered_at
        limit = SILENT_SECONDS if answered_at else IDLE_SECONDS  # A busy machine may be slow to load it.
        if time.monotonic() - (answered_at or started) > limit:
            raise HungError(f"answered nobody for {limit:g} s")

    def _keep_probing(self) -> None:
        tls = self._home.credentials.client_context()
        address = (self._node.host, self._node.port_of(Port.SCHEDULER))
        while True:
            with (
                suppress(OSError),
                socket.create_connection(address, timeout=SILENT_SECONDS) as plain,
                tls.wrap_socket(plain) as line,
            ):
                if line.recv(1):  # Dask speaks first.
                    self._answered_at = time.monotonic()
            time.sleep(PROBE_SECONDS)
