"""The cluster looks after a table's inputs until the table is written."""

from tests.export.looking import contents
from tests.faults.commands import Commands
from tests.local_cluster import eventually
from tests.table.market import publish_market
from tests.table.test_faults import calm, gate, reach

__all__ = ["calm", "gate"]


def test_the_inputs_of_a_table_are_repaired_while_it_is_under_way(gate, cluster, calm, tmp_path):
    words, expected = calm
    publish_market(cluster.home.path)
    with Commands(cluster.home.path).start(*words, tmp_path / "out") as client:
        reach(gate, client)
        client.kill()

    def copies():
        folders = [cluster.home.data_dir(name) / "store" for name in cluster.names("store")]
        return [file for folder in folders for file in folder.glob(f"run-{'[0-9a-f]' * 16}/*")]

    one_of_each = {file.name: file for file in copies()}
    assert len(one_of_each) > 2
    for file in one_of_each.values():
        file.unlink()
    # The exclusions, the stock list and the list of both. The two lists that this joined are not needed.
    eventually(lambda: len(copies()) >= len(one_of_each) + 3)
    (gate / "go").touch()
    eventually((tmp_path / "out/_SUCCESS").exists)
    assert contents(tmp_path / "out") == expected
