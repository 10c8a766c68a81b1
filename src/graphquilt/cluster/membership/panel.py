"""Which of a member's witnesses must hear a mark, and which must answer before it starts from its disk.

The two sets always share a witness, so a disk that lacks a head which its member has shown is found out.
"""

from collections.abc import Set
from itertools import zip_longest
from typing import Final, NamedTuple, Self

from graphquilt.home import ClusterDescription, Node, Role
from graphquilt.storage.grouping import grouped

_MOST_APART: Final = 3
_STEADIEST_FIRST: Final[tuple[Role, ...]] = ("store", "coordinator", "worker")
_THREE_MACHINES: Final = (
    "a catalog on only three machines can lose commits if one is resumed from a snapshot of its memory: "
    "add a fourth machine as a member, a store or a coordinator"
)
_ONLY_WORKERS: Final = (
    "the catalog's three members have only workers as other witnesses ({}). If those are off or lose their "
    "disks, it stops while a member is down, and can lose commits if one is resumed from a snapshot of its "
    "memory: make a fourth machine, which keeps its disk, a member, a store or a coordinator"
)


class Panel(NamedTuple):
    """The witnesses of one member, by name: the other members, and up to three more machines."""

    members: frozenset[str]
    apart: frozenset[str]
    """The first stores that are no members. Three members with none take coordinators, or else workers."""
    quorum: int
    has_stand_ins: bool = False
    """Whether those apart are no stores. Earlier versions then had the rules of three machines."""

    @classmethod
    def of(cls, cluster: ClusterDescription, member: Node) -> Self:
        others = [node.name for node in cluster.having("catalog") if node.name != member.name]
        panel = cls(frozenset(others), frozenset(), cluster.quorum)
        roles = _STEADIEST_FIRST if panel.is_narrow else _STEADIEST_FIRST[:1]
        by_role = ([node for node in cluster.having(role) if "catalog" not in node.roles] for role in roles)
        by_zone = grouped((node.zone, node.name) for node in next(filter(None, by_role), []))
        apart = [name for turn in zip_longest(*by_zone.values()) for name in turn if name]
        has_stand_ins = bool(apart) and "store" not in cluster.node(apart[0]).roles
        return panel._replace(apart=frozenset(apart[:_MOST_APART]), has_stand_ins=has_stand_ins)

    @property
    def names(self) -> frozenset[str]:
        return self.members | self.apart

    @property
    def is_narrow(self) -> bool:
        """Whether two quorums may share only this member, as with three. Witnesses then stand in for one."""
        return 2 * self.quorum < len(self.members) + 3

    @property
    def asks_afresh(self) -> bool:
        """Whether each answer waits for the witnesses, who would expose a machine resumed with its memory."""
        return self.is_narrow and bool(self.apart)

    @property
    def names_listeners(self) -> bool:
        """With three machines in all, a disk says which of its two witnesses were listening."""
        return self.is_narrow and not self.apart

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
        if self.has_stand_ins and listeners < self.members and not listeners <= heard:
            return False  # The disk still has an only listener, from its time on three machines.
        if self.asks_afresh:  # Any two such sets must share a witness too.
            return self.members <= heard or self._are_most(heard)
        return not self.can_vouch(self.names - heard, listeners)

    def would_know(self, knowing: Set[str], listeners: Set[str]) -> bool:
        """Whether these, who have kept their marks, make up for the witnesses that answer without any."""
        if self.has_stand_ins:
            return not self.are_enough(self.names - knowing, listeners)
        return self.members <= knowing

    def _complete_a_quorum(self, names: Set[str]) -> bool:
        return len(self.members & names) + 1 >= self.quorum

    def _are_most(self, names: Set[str]) -> bool:
        return 2 * len(names) > len(self.names)


def risk_of(cluster: ClusterDescription) -> str | None:
    """What the catalog risks for want of a fourth machine that keeps its disk."""
    if not (members := cluster.having("catalog")):
        return None
    panel = Panel.of(cluster, members[0])
    if panel.has_stand_ins and all("coordinator" not in cluster.node(name).roles for name in panel.apart):
        return _ONLY_WORKERS.format(", ".join(sorted(panel.apart)))
    return _THREE_MACHINES if panel.names_listeners else None
