"""Another program takes a node's port while the node is down."""

import socket
from contextlib import ExitStack

from graphquilt.cluster.health import cluster_status
from graphquilt.home import Port
from tests.local_cluster import LocalCluster, eventually
from tests.runs.calm_run import DIGEST


def occupy(cluster: LocalCluster, name: str, service: Port) -> socket.socket:
    return socket.create_server(("127.0.0.1", cluster.description.node(name).port_of(service)))


def test_workers_whose_ports_are_taken_use_others(cli, idle_cluster, gate):
    with occupy(idle_cluster, "worker-0", Port.WORKER), occupy(idle_cluster, "worker-1", Port.WORKER):
        idle_cluster.up()
        gate.touch()
        cli.run("a")
    assert cli.status()["digest"] == DIGEST


def test_a_role_whose_port_is_taken_is_named_and_starts_once_it_is_free(cli, idle_cluster):
    cluster = idle_cluster
    taken = {"store-0": Port.STORE, "coordinator-0": Port.SCHEDULER, "catalog-0": Port.CATALOG_PEER_B}

    def is_named(name):
        [node] = (node for node in cluster_status(cluster.home).nodes if node.name == name)
        port = cluster.description.node(name).port_of(taken[name])
        return f"{node.roles[0]} waits for port {port}, which another program has taken" in node.summary()

    with ExitStack() as strangers:
        for name, service in taken.items():
            strangers.enter_context(occupy(cluster, name, service))
        strangers.enter_context(occupy(cluster, "store-1", Port.SUPERVISOR))
        cluster.start(*taken)
        eventually(lambda: all(map(is_named, taken)))
        [warning] = cluster_status(cluster.home).warnings
        assert warning.startswith("store-1 cannot start, because another program has taken port")
    cluster.up()
