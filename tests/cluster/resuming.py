"""Machine A, resumed from a snapshot with its memory.

A paused node is such a snapshot. What the machine did after it was taken is done by a copy. The others reach
whichever of the two a relay leads to.
"""

import selectors
import shutil
import socket
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from graphquilt.cluster import local
from graphquilt.home import Home, Port
from tests.cluster.members import A, copy_volume, running, start_all
from tests.local_cluster import LocalCluster

_PUBLIC, _COPY = "127.0.5.1", "127.0.6.1"


class Relay:
    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        self._target = local.LOOPBACK
        self._open: set[socket.socket] = set()

    @contextmanager
    def later_life(self) -> Iterator[None]:
        """A is paused, and its copy runs in its place. Afterwards A is still paused."""
        home, node = self.cluster.home, self.cluster.description.node(A)
        self.cluster.pause(A)
        copy = Home(home.path.with_name("copy"))
        shutil.copytree(home.credentials.folder, copy.credentials.folder)
        description = home.description_file.read_text()
        copy.description_file.write_text(
            description.replace(f'listen = "{node.listen}"', f'listen = "{_COPY}"')
        )
        copy_volume(home.data_dir(A), copy.data_dir(A), node.address)
        self._lead_to(_COPY)
        group = local.start(copy, A)
        try:
            yield
        finally:
            local.kill_groups({group})
            self._lead_to(local.LOOPBACK)
            shutil.rmtree(copy.path)

    def serve(self, listener: socket.socket) -> None:
        with suppress(OSError):
            while True:
                threading.Thread(target=self._pass_on, args=[listener.accept()[0]], daemon=True).start()

    def _lead_to(self, target: str) -> None:
        self._target = target
        for caller in self._open.copy():
            with suppress(OSError):
                caller.shutdown(socket.SHUT_RDWR)

    def _pass_on(self, caller: socket.socket) -> None:
        self._open.add(caller)
        with caller, socket.socket() as callee, selectors.DefaultSelector() as ends, suppress(OSError):
            callee.connect((self._target, caller.getsockname()[1]))
            for one, other in (caller, callee), (callee, caller):
                one.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                ends.register(one, selectors.EVENT_READ, other)
            while data := (end := ends.select()[0][0]).fileobj.recv(1 << 16):
                end.data.sendall(data)
        self._open.discard(caller)


@contextmanager
def resumable(path: Path, size: int, *, has_stores: bool) -> Iterator[Relay]:
    with ExitStack() as stack:
        cluster = stack.enter_context(
            running(path / "cluster", size, has_stores=has_stores, host_of_a=_PUBLIC)
        )
        relay = Relay(cluster)
        for service in Port:
            address = (_PUBLIC, cluster.description.node(A).port_of(service))
            listener = stack.enter_context(socket.create_server(address))
            stack.callback(listener.shutdown, socket.SHUT_RDWR)
            threading.Thread(target=relay.serve, args=[listener], daemon=True).start()
        start_all(cluster)
        yield relay
