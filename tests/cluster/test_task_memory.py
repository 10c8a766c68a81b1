"""A task process keeps its heap from one task to the next, and gives it back when it is idle."""

import os
import platform
import subprocess
import sys

import pytest

from graphquilt.children import FOR_ONE_CORE

SCRIPT = """
import multiprocessing, numpy, psutil
from graphquilt.cluster.fork_server import serve_then_release_heap

def answer(request):
    if request == b"work":
        numpy.ones(200 << 20, numpy.uint8)
    else:
        print((psutil.Process().memory_info().rss - before) >> 20)
    return b""

line, worker = multiprocessing.Pipe()
before = psutil.Process().memory_info().rss
worker.send_bytes(b"work")
worker.send_bytes(b"measure")
serve_then_release_heap(line, answer, seconds=3)
answer(b"measure")
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="the settings are those of glibc's allocator")
def test_freed_arrays_stay_from_one_request_to_the_next_and_go_after_a_while():
    printed = subprocess.check_output([sys.executable, "-c", SCRIPT], env=os.environ | FOR_ONE_CORE)
    busy, idle = map(int, printed.split())
    assert busy > 150
    assert idle < 50
