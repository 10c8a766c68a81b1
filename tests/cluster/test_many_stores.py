"""A real cluster with so many stores that its workers read through multiplexers."""

import threading
from contextlib import suppress

import psutil
import pytest

from graphquilt.cores import usable_cores
from graphquilt.storage.transport.multiplexed import FEWEST_STORES
from tests.local_cluster import LocalCluster
from tests.runs.test_lost_previous_run import first_night, graph

__all__ = ["graph"]


@pytest.mark.skipif(usable_cores() == 1, reason="such a machine has no multiplexer")
def test_a_night_has_the_same_bits_through_multiplexers_and_if_one_is_killed(tmp_path, graph) -> None:
    def kill_the_first() -> None:
        """It is the only child of a fork server that keeps its priority."""
        while not is_over.wait(0.05):
            with suppress(psutil.Error, OSError):
                for child in psutil.Process(cluster.pgid("worker-0")).children(recursive=True):
                    is_forked = "graphquilt.cluster.fork_server" in child.parent().cmdline()
                    if is_forked and child.nice() == child.parent().nice() and child.net_connections():
                        if not seen:
                            child.kill()
                        seen.add(child.pid)

    cluster = LocalCluster(tmp_path / "cluster", workers=1, stores=FEWEST_STORES)
    seen, is_over = set(), threading.Event()
    killer = threading.Thread(target=kill_the_first, daemon=True)
    try:
        cluster.up()
        killer.start()
        manifest, _ = first_night(cluster.home.path, graph)
    finally:
        is_over.set()
        if killer.is_alive():
            killer.join()
        cluster.down()
    alone, _ = first_night(tmp_path / "alone", graph)
    assert manifest.digests == alone.digests
    assert len(seen) >= 2
