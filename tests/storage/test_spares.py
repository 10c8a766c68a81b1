"""A kept halo has one copy, which nobody misses."""

from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest

from graphquilt.driver.chores import Repairer
from graphquilt.storage.formats import FOR_NEXT_RUN, SPARE
from support.services import Authority, Stores


@pytest.fixture
def stores(tmp_path: Path, authority: Authority) -> Iterator[Stores]:
    with closing(Stores(tmp_path, authority, 4)) as stores:
        stores.workers = dict(stores.urls)
        yield stores


@pytest.mark.parametrize(("kind", "alarms"), [(SPARE, 0), (FOR_NEXT_RUN, 1)])
def test_no_alarm_asks_for_a_copy_of_a_rotten_halo(stores: Stores, kind: str, alarms: int) -> None:
    blobs = stores.client()
    rotten = blobs.put_sections("run" + kind, [b"rows"], affinity=0)
    for holder in stores.holders(rotten):
        holder.file(rotten).write_bytes(b"?" * rotten.size)
    assert blobs.audit([rotten], deep=True) == [0]
    repairer = Repairer(Mock(blobs=blobs, engine=Mock(machines=dict)), lasting=lambda: [rotten], passing=list)
    repairer.repair()
    assert (repairer.short, repairer.lost) == (alarms, alarms)
