"""A task process keeps its heap from one task to the next, and gives it back when it is idle."""

import os
import platform
import subprocess
import sys

import pytest

from graphquilt.engines.task_processes import _ENVIRONMENT

SCRIPT = """
import multiprocessing, numpy, psutil
from graphquilt.cluster.nursery import release_heap_if_idle

line, worker = multiprocessing.Pipe()
before = psutil.Process().memory_info().rss
numpy.ones(200 << 20, numpy.uint8)
worker.send(b"!")
for _ in range(2):
    release_heap_if_idle(line, seconds=0)
    print((psutil.Process().memory_info().rss - before) >> 20)
    line, worker = multiprocessing.Pipe()
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="the settings are those of glibc's allocator")
def test_freed_arrays_stay_while_requests_come_and_go_when_none_does():
    printed = subprocess.check_output([sys.executable, "-c", SCRIPT], env=os.environ | _ENVIRONMENT)
    busy, idle = map(int, printed.split())
    assert busy > 150
    assert idle < 50
