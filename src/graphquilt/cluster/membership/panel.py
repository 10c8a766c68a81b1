"""Which of a member's witnesses must hear a mark, and which must answer before it starts from its disk.

The two sets always share a witness, so a disk that lacks a head which its member has shown is found out.
"""

from collections.abc import Set
from itertools import zip_longest
from typing import Final, NamedTuple, Self

from graphquilt.home import ClusterDescription, Node
from graphquilt.storage.grouping import grouped

_MOST_STORES: Final = 3
_ONLY_THREE: Final = (
    "the catalog has three members, so it waits whenever one is down. To add a fourth: stop every node, "
    "give another machine the `catalog` role in every cluster.toml, start the nodes, "
    "and give `graphquilt cluster restore`"
)


class Panel(NamedTuple):
    """The witnesses of one member, by name."""

    members: frozenset[str]
    stores: frozenset[str]
    """The first that are no members. They can expose a disk, but nothing waits for them."""
    quorum: int

    @classmethod
    def of(cls, cluster: ClusterDescription, member: Node) -> Self:
        others = [node.name for node in cluster.having("catalog") if node.name != member.name]
        apart = [node for node in cluster.having("store") if "catalog" not in node.roles]
        by_zone = grouped((node.zone, node.name) for node in apart)
        stores = [name for turn in zip_longest(*by_zone.values()) for name in turn if name]
        return cls(frozenset(others), frozenset(stores[:_MOST_STORES]), cluster.quorum)

    @property
    def names(self) -> frozenset[str]:
        return self.members | self.stores

    @property
    def needs_all(self) -> bool:
        """Whether a quorum takes every member, as it does of three."""
        return self.quorum > len(self.members)

    def complete_a_quorum(self, names: Set[str]) -> bool:
        """So many must hear a mark before the member answers, and answer before it starts."""
        return len(self.members & names) + 1 >= self.quorum

    def can_vouch(self, sound: Set[str]) -> bool:
        """Whether one of these has heard every mark. If all must hear, one may have lost its disk since."""
        return len(self.members & sound) + 1 >= self.quorum - self.needs_all


def want_of_a_fourth(cluster: ClusterDescription) -> str | None:
    """The warning for a catalog that cannot spare a member."""
    return _ONLY_THREE if cluster.quorum == len(cluster.having("catalog")) else None
