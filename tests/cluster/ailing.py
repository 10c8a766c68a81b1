"""The toy pipeline, on coordinators that are quick to relieve each other, and that a test can make ill.

A coordinator has the ailment that is named in the file `$AILMENTS/NAME`, for as long as that is there.
"""

import os
import sys
import time
from contextlib import suppress
from pathlib import Path

from tests.runs.toy import CODE_VERSION, layout, plan

__all__ = ["CODE_VERSION", "layout", "plan"]


def has(ailment):
    with suppress(FileNotFoundError):
        return Path(os.environ["AILMENTS"], sys.argv[-1]).read_text() == ailment
    return False


def infect(owner, method, ailment, symptom):
    sound = getattr(owner, method)
    setattr(owner, method, lambda *args, **kw: (symptom if has(ailment) else sound)(*args, **kw))


def raising(error):
    def symptom(*_, **__):
        raise error

    return symptom


if sys.argv[1:2] == ["coordinator"]:
    from graphquilt.cluster import coordinator, failover, handicaps, processes
    from graphquilt.driver.fleet import Fleet
    from graphquilt.driver.loop import Loop
    from graphquilt.engines.dask import DaskEngine
    from graphquilt.errors import UnavailableError

    failover.RELIEVE_SECONDS = handicaps.JOIN_SECONDS = float(os.environ["RELIEVE_SECONDS"])
    coordinator.SILENT_SECONDS = float(os.environ["SILENT_SECONDS"])
    infect(Loop, "turn", "blocked", lambda _: time.sleep(3600))
    infect(Loop, "later", "short of memory", raising(RuntimeError("can't start new thread")))
    infect(Fleet, "roster_of", "cut off from the stores", raising(UnavailableError("waiting for a store")))
    infect(DaskEngine, "machines", "cut off from the workers", lambda _: {})
    infect(DaskEngine, "machines", "cut off from most workers", lambda e: dict(list(e._machines.items())[:1]))
    infect(processes, "is_taken", "short of descriptors", raising(OSError("too many open files")))
