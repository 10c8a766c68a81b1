"""A page of a mapped table that the disk cannot read."""

import os
import subprocess
import sys

import numpy as np
import pytest

from graphquilt.errors import BlobLostError
from graphquilt.storage.blobs import parts
from graphquilt.storage.blobs.folder import FolderBlobs

LOOKUP_ON_A_BAD_SECTOR = """
import contextlib, mmap, os, pathlib, resource, sys
import numpy as np
from graphquilt.storage.blobs.disk import Disk
file = pathlib.Path(sys.argv[1])
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

def map_and_spoil(*arguments, real=mmap.mmap, **options):
    pages = real(*arguments, **options)
    os.truncate(file, int(sys.argv[2]))
    return pages

parts = Disk(file.parents[1]).parts()
mmap.mmap = map_and_spoil
with contextlib.suppress(OSError):
    parts.rows(file.parent.name, file.name, 128, np.arange(0, 1000, int(sys.argv[3]), np.uint32))
    sys.exit("it gave rows that it could not read")
"""
"""A mapped page that its file no longer has faults just as one that the disk cannot read."""


@pytest.mark.parametrize("stride", [999, 20])
@pytest.mark.parametrize("readable", [0, 4096])
def test_a_store_outlives_a_lookup_of_rows_that_its_disk_cannot_read(tmp_path, readable, stride):
    ref = FolderBlobs(tmp_path).put_table("run", np.zeros((1000, 128), np.uint8))
    arguments = tmp_path / ref.space / ref.digest, str(readable), str(stride)
    store = subprocess.run([sys.executable, "-c", LOOKUP_ON_A_BAD_SECTOR, *arguments])
    assert store.returncode == 0


@pytest.mark.parametrize("rows", [50_000, 5_000_000])
def test_a_sparse_gather_of_more_rows_than_one_call_takes_gives_them_in_order(rows):
    random = np.random.default_rng(0)
    table = random.integers(256, size=(rows, 13), dtype=np.uint8)
    indices = random.integers(len(table), size=3000, dtype=np.uint32)
    assert parts.take_mapped(table, indices) == table[indices].tobytes()
    with pytest.raises(IndexError):
        parts.take_mapped(table, np.array([0, len(table)], np.uint32))


def test_a_few_rows_of_many_tables_are_not_given_if_one_table_is_cut_short(tmp_path):
    blobs = FolderBlobs(tmp_path)
    rows = np.arange(3000, dtype=np.uint32).reshape(3, -1, 1).view(np.uint8)
    wanted = [(blobs.put_table("run", each), np.array([999, 0], np.uint32)) for each in rows]
    assert blobs.gather_rows(wanted).view(np.uint32).ravel().tolist() == [999, 0, 1999, 1000, 2999, 2000]
    os.truncate(tmp_path / "run" / wanted[-1][0].digest, 4096)
    with pytest.raises(BlobLostError):
        blobs.gather_rows(wanted)
