"""What reaches a bucket after its writer was stopped."""

import threading
from contextlib import closing

from graphquilt.home import Home
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.local_cluster import eventually
from tests.runs.commands import Commands


@open_bug("jk10")
def test_cancel_does_not_exit_0_while_a_write_is_on_its_way(tmp_path, s3_url, bucket_proxy):
    def slow(method: str, path: str) -> None:
        if method == "PUT" and "/blobs/run-" in path and "-train" in path:
            is_on_its_way.set()
            may_land.wait(600)

    is_on_its_way, may_land = threading.Event(), threading.Event()
    bucket_proxy.before = slow
    cli = Commands(tmp_path, Home(s3_url))
    driver = cli.start_run("a", "--workers=1")
    assert is_on_its_way.wait(600)
    cancel = cli.start("cancel", "a")
    cancel.communicate()
    cli.finish(driver, 1)
    may_land.set()
    with closing(cli.home.blobs()) as blobs:
        eventually(lambda: any("-train" in space for space in blobs.spaces()))
    with where_it_shows():
        assert cancel.returncode != 0
