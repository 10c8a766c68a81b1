"""Open bugs of stores that are slow."""

import threading
import time
from contextlib import closing

from graphquilt.storage.transport.connections import Timing
from support.services import Authority, Stores
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.storage.test_replicated_faults import FOREVER, put_some, read_back


@open_bug("k28")
def test_reads_go_round_a_store_that_is_always_slow_and_never_late(tmp_path, tmp_path_factory):
    with closing(Stores(tmp_path, Authority(tmp_path_factory.mktemp("authority")), 3)) as stores:
        refs, blobs = put_some(stores.client(), count=40), stores.client(timing=Timing(*[FOREVER] * 3))
        slow, waited = stores.nodes[0], []
        for _ in range(6):
            slow.pause()
            began = time.monotonic()
            (waking := threading.Timer(1.5, slow.resume)).start()
            assert read_back(blobs, refs)
            waited.append(time.monotonic() - began > 1)
            waking.join()
    with where_it_shows():
        assert not all(waited)
