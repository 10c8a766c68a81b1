"""While a cluster of 0.6 is upgraded, the members and the readers of both releases work together."""

from contextlib import closing

import pytest

from graphquilt.home import Home
from graphquilt.home.setup import create_reader
from graphquilt.runs.patience import patiently
from graphquilt.storage.catalog.holds import Holds
from tests.earlier_releases import Release
from tests.local_cluster import LocalCluster

HOLD = """
import sys
from graphquilt.home import Home
from graphquilt.runs.patience import patiently
from graphquilt.storage.catalog.holds import Holds
catalog = Home(sys.argv[1], is_reader=True).catalog()
hold = patiently(lambda: Holds(catalog).take("old", {}), 120)
print(patiently(lambda: catalog.renew(hold.id), 120))
hold.release()
"""


def test_readers_of_both_releases_take_and_renew_holds_at_each_step(idle_cluster: LocalCluster, tmp_path):
    cluster, old, reader = idle_cluster, Release("0.6", tmp_path), tmp_path / "reader"
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", old.path)
        cluster.start(*cluster.names("catalog"), *cluster.names("store"))
    cluster.wait_until_ready(*cluster.names("catalog"))
    assert {cluster.report(name).format for name in cluster.names("catalog")} == {6}
    create_reader(cluster.home, Home(reader))
    with closing(Home(reader, is_reader=True).catalog()) as catalog:
        first = patiently(lambda: Holds(catalog).take("first", {}), 120)
        for name in cluster.names("catalog")[:3]:
            cluster.restart(name)
            assert old.start("-c", HOLD, reader).communicate()[0] == "True\n"
            hold = patiently(lambda: Holds(catalog).take("new", {}), 120)
            assert all(patiently(lambda each=each: catalog.renew(each.id), 120) for each in (first, hold))
            hold.release()
        first.release()
