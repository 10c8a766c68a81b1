"""Which of a member's witnesses must hear a mark, and which must answer before it starts from its disk.

The two sets always share a witness, so a disk that lacks a head which its member has shown is found out.
"""

from collections.abc import Set
from itertools import zip_longest
from typing import Final, NamedTuple, Self

from graphquilt.home import ClusterDescription, Node
from graphquilt.storage.grouping import grouped

_STORE_WITNESSES: Final = 3


class Panel(NamedTuple):
    """The witnesses of one member, by name: the other members, and the first store of each of three zones."""

    members: frozenset[str]
    stores: frozenset[str]
    quorum: int

    @classmethod
    def of(cls, cluster: ClusterDescription, member: Node) -> Self:
        others = [node.name for node in cluster.having("catalog") if node.name != member.name]
        apart = [node for node in cluster.having("store") if "catalog" not in node.roles]
        by_zone = grouped((node.zone, node.name) for node in apart)
        stores = [name for turn in zip_longest(*by_zone.values()) for name in turn if name]
        return cls(frozenset(others), frozenset(stores[:_STORE_WITNESSES]), cluster.quorum)

    @property
    def names(self) -> frozenset[str]:
        return self.members | self.stores

    @property
    def is_narrow(self) -> bool:
        """Whether two quorums may share only this member, as with three. Witnesses then stand in for one."""
        return 2 * self.quorum < len(self.members) + 3

    @property
    def asks_afresh(self) -> bool:
        """Whether each answer waits for the witnesses, who would expose a machine resumed with its memory."""
        return self.is_narrow and bool(self.stores)

    @property
    def names_listeners(self) -> bool:
        """With three machines in all, a disk says which of its two witnesses were listening."""
        return self.is_narrow and not self.stores

    def can_vouch(self, answered: Set[str], listeners: Set[str]) -> bool:
        """Whether one of these would know, had the member gone on from a disk that names the `listeners`."""
        if self.members <= answered:
            return True
        if not self._complete_a_quorum(answered):
            return False
        if self.names_listeners:
            return listeners <= answered
        return not self.is_narrow or self._are_most(answered)

    def are_enough(self, heard: Set[str], listeners: Set[str]) -> bool:
        """Whether nobody can vouch any more for an earlier disk that names the `listeners`."""
        if not self._complete_a_quorum(heard):
            return False
        if self.asks_afresh:  # Any two such sets must share a witness too.
            return self.members <= heard or self._are_most(heard)
        return not self.can_vouch(self.names - heard, listeners)

    def _complete_a_quorum(self, names: Set[str]) -> bool:
        return len(self.members & names) + 1 >= self.quorum

    def _are_most(self, names: Set[str]) -> bool:
        return 2 * len(names) > len(self.names)
