"""Open bugs of a catalog in an etcd that someone else runs."""

from contextlib import closing

from graphquilt.storage.catalog.etcd import shut_out_older_releases
from tests.cluster.test_external_etcd import authority, etcd, idle_cluster, whole_etcd
from tests.earlier_releases import Release
from tests.home.test_older_releases import OPEN_CLIENT
from tests.known_bugs.expected import open_bug, where_it_shows

__all__ = ["authority", "etcd", "idle_cluster", "whole_etcd"]


@open_bug("uc8")
def test_a_client_of_0_3_commits_nothing_after_the_bolt(idle_cluster, tmp_path):
    with closing(idle_cluster.home.catalog()) as catalog:
        assert shut_out_older_releases(catalog, {})
        Release("0.3", tmp_path).start("-c", OPEN_CLIENT, idle_cluster.home.path).communicate("\n" * 3)
        with where_it_shows():
            assert catalog.get("old") is None
