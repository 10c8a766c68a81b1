"""Open bugs of scratch."""

from graphquilt.home import Home
from graphquilt.home.guest import WorkerStore, invite
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.published_runs import publish, random_nodes
from tests.runs.test_scratch import is_repeated_under_low_disk


@open_bug("kn27")
def test_low_disk_keeps_a_checkpoint_on_bare_machines():
    is_repeated = is_repeated_under_low_disk(is_in_home=False)
    with where_it_shows():
        assert not is_repeated


@open_bug("qe3")
def test_a_table_that_ends_leaves_a_killed_nights_scratch_on_its_worker(tmp_path):
    """This is how any command's store is closed when its turn ends."""
    night = publish(home := tmp_path / "home", random_nodes(product=[1, 2, 3]), state="running")
    store = WorkerStore(invite(Home(home)), name="w", host="127.0.0.1", default_folder=tmp_path)
    (scratch := store.folder / f"{night.space}-pack.scratch").mkdir()
    (scratch / ("0" * 64)).touch()
    store.close(remove=True)
    with where_it_shows():
        assert scratch.exists()
