"""Compares a member's copy of the catalog with the others'. etcd itself never notices that one has rotted."""

from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

import httpx

from graphquilt.cluster.membership.etcd import Fingerprint, Identity, Peer
from graphquilt.errors import UnavailableError
from graphquilt.home import Node


class Comparison(NamedTuple):
    own: Fingerprint
    others: dict[str, Fingerprint | None]
    """For each voter that is up. It is None if that one cannot be compared just now."""

    def has_a_majority(self, members: int) -> bool:
        """Whether most of all the members agree with each other, and not with our copy."""
        differing = Counter(each for each in self.others.values() if each not in (None, self.own))
        return any(2 * count > members for count in differing.values())

    def bears_out(self, leader: str, *, is_its_copy: bool) -> bool:
        """Whether our new copy is sound. It is no surprise that a copy of the leader's equals that."""
        if is_its_copy and self.others.keys() - {leader}:
            return any(each == self.own for name, each in self.others.items() if name != leader)
        return self.own in self.others.values()


def compare(http: httpx.Client, peer_url: str, identities: Sequence[Identity], me: Node) -> Comparison:
    own = Peer(http, peer_url).fingerprint()
    others: dict[str, Fingerprint | None] = {}
    for voter in (each for each in identities if not each.is_learner and each.node != me.name):
        peer = Peer(http, voter.peer_url)
        with suppress(UnavailableError):
            peer.identities()
            others[voter.node] = None
            if (theirs := peer.fingerprint(own.revision)).compacted == own.compacted:
                others[voter.node] = theirs
    return Comparison(own, others)
