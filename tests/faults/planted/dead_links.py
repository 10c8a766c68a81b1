"""Lets the nemesis cut the link from one node to another's store, in both directions, while both live.

DEAD_LINKS names a folder, in which a file named `FROM TO` stands for a dead link. A request over such a link
gets no answer at all, as when packets are dropped, even if its connection was made earlier.
"""

import os
import socket
import time
from pathlib import Path
from selectors import EVENT_READ

import stepped_clock


def is_dead(node):
    folder, here = Path(os.environ["DEAD_LINKS"]), stepped_clock.node_name()
    return (folder / f"{here} {node}").exists() or (folder / f"{node} {here}").exists()


def cut_requests(links):
    exchange = links.Link.exchange

    def unless_dead(self, request):
        if is_dead(self.via or self._name):
            self.close()
            self.answered = False
            self._socket, self._silent_end = socket.socketpair()
            while True:
                yield EVENT_READ
        yield from exchange(self, request)

    links.Link.exchange = unless_dead


def cut_relays(relay):
    connect = relay.Relay.connect

    def unless_dead(self, node):
        if is_dead(node):
            time.sleep(relay._CONNECT_SECONDS)
            raise TimeoutError
        return connect(self, node)

    relay.Relay.connect = unless_dead


PLANTS = {"storage.links": cut_requests, "storage.relay": cut_relays}
