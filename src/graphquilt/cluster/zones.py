"""Whether a cluster, as cluster.toml lays it out, would go on without any one of its zones."""

from collections import Counter
from collections.abc import Iterator

from graphquilt.home import ClusterDescription, Role
from graphquilt.storage.grouping import grouped


def weaknesses(cluster: ClusterDescription) -> Iterator[str]:
    """A cluster that has no zones has none of these."""
    if not cluster.zones:
        return
    if unplaced := [node.name for node in cluster.nodes if not node.zone]:
        yield (
            f"{len(unplaced)} node(s), such as {unplaced[0]}, have no zone, "
            "so each is taken to fail alone: give them one in cluster.toml"
        )
    zones = sorted(set(cluster.zones.values()))
    harms = grouped((harm, zone) for zone in zones for harm in _harms_of_losing(cluster, zone))
    for harm, some in harms.items():
        yield f"losing the zone {' or '.join(some)} would {harm}"
    stores = cluster.having("store")
    [(largest, size)] = Counter(node.zone or node.name for node in stores).most_common(1)
    if len(stores) / 2 < size < len(stores):
        yield (
            f"the zone {largest} has {size} of the {len(stores)} stores, so each of the others holds "
            f"{size / (len(stores) - size):.1f} times as much: add stores to the other zones"
        )


def _harms_of_losing(cluster: ClusterDescription, zone: str) -> Iterator[str]:
    left = {node.name for node in cluster.nodes if node.zone != zone}

    def count(role: Role) -> int:
        return sum(node.name in left for node in cluster.having(role))

    if not cluster.etcd and count("catalog") < cluster.quorum:
        yield (
            f"stop the catalog, which needs {cluster.quorum} of its {len(cluster.gateways)} members: "
            "put two in each of three zones, or one in each of four"
        )
    if not count("store"):
        yield "destroy every copy of every run: put stores in three zones"
    elif count("store") < 2:
        yield "leave too few stores for 2 copies, so runs would wait: add stores elsewhere"
    if not count("coordinator"):
        yield "leave no coordinator: add one in another zone"
    if not count("worker"):
        yield "leave no worker: add some in another zone"
