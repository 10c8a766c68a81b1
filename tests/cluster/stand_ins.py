"""Light nodes: HOME NOTES NAME... Each has the real store, and follows the leaders as a worker does.

They are forked from this process, so they start at once. Each adds a byte to NOTES/NAME.calls for each
connection to a gateway, and keeps the address of its leader in NOTES/NAME.leader.
"""

import os
import sys
import threading
from pathlib import Path

from graphquilt import children
from graphquilt.cluster import role_process, worker
from graphquilt.home import Home
from graphquilt.storage.transport import node


def stand_in(name: str) -> None:
    def count(event: str, arguments: tuple) -> None:
        if event == "socket.connect" and arguments[1][1] in gateways:
            os.write(calls, b".")

    def follow() -> None:
        known = None
        for leader in worker._leaders(Home(location)):
            if leader != known:
                (notes / f"{name}.leader").write_text(known := leader)

    calls = os.open(notes / f"{name}.calls", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    sys.addaudithook(count)
    threading.Thread(target=follow, daemon=True).start()
    sys.argv = ["", "store", location, name]
    role_process.main()


if __name__ == "__main__":
    location, notes, names = sys.argv[1], Path(sys.argv[2]), sys.argv[3:]
    gateways = {member.port for member in Home(location).require_cluster().gateways}
    role_process._tell_supervisor = lambda _: None
    node.usable_cores = lambda: 1
    parent = os.getpid()
    for name in names:
        if os.fork() == 0:
            children.die_with(parent)
            stand_in(name)
    os.wait()
