"""A few processes that share one listening socket, with a thread for each connection.

Reading a small section takes four system calls, and threads that pass the GIL at each of them spend more
time on that than on reading. journal/storage-transport.md has the figures.
"""

import os
import signal
import socket
import threading
import time
from collections.abc import Callable
from typing import NoReturn


def fork_together(processes: int) -> int:
    """Fork into this many processes, and return each one's number. When any of them ends, they all do."""
    parent_alive, held_by_parent = os.pipe()
    children_alive = []
    for number in range(1, processes):
        child_alive, held_by_child = os.pipe()
        if os.fork() == 0:
            os.close(held_by_parent)
            threading.Thread(target=_die_with, args=[parent_alive], daemon=True).start()
            return number
        os.close(held_by_child)
        children_alive.append(child_alive)
    for pipe in children_alive:
        threading.Thread(target=_die_with, args=[pipe], daemon=True).start()
    return 0


def accept_forever(listener: socket.socket, handle: Callable[[socket.socket], None]) -> NoReturn:
    while True:
        try:
            # Linux wakes those that block here in turn, which spreads the connections evenly.
            connection, _ = listener.accept()
            threading.Thread(target=handle, args=[connection], daemon=True).start()
        except (OSError, RuntimeError):
            time.sleep(0.1)  # Out of descriptors or threads, until some connection ends.


def _die_with(pipe: int) -> None:
    """Nothing is ever written to the pipe: the read returns when the process at its other end is gone."""
    os.read(pipe, 1)
    os.kill(os.getpid(), signal.SIGKILL)
