"""Lets the nemesis cut the link from one node to another's store, in both directions, while both live.

DEAD_LINKS names a folder, in which a file named `FROM TO` stands for a dead link. A request over such a link
gets no answer at all, as when packets are dropped, even if its connection was made earlier.
"""

import functools
import itertools
import os
import socket
from pathlib import Path

import stepped_clock


def is_dead(one, other):
    folder = Path(os.environ["DEAD_LINKS"])
    return (folder / f"{one} {other}").exists() or (folder / f"{other} {one}").exists()


@functools.cache
def dead_end():
    """A port that never answers."""
    return socket.create_server(("127.0.0.1", 0))


def cut_requests(links):
    begin = links.Links.begin

    def unless_dead(self, node, request, relay):
        way = [stepped_clock.node_name(), *([relay.name] if relay else []), node.name]
        if any(is_dead(one, other) for one, other in itertools.pairwise(way)):
            nowhere = node._replace(url=f"https://127.0.0.1:{dead_end().getsockname()[1]}")
            return begin(self, nowhere, request, None)
        return begin(self, node, request, relay)

    links.Links.begin = unless_dead


PLANTS = {"storage.transport.links": cut_requests}
