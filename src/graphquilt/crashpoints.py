"""Named places where a test can have the process killed.

    GRAPHQUILT_CRASH_AT=name      die on reaching `crash_point("name")`
    GRAPHQUILT_CRASH_AT=name:3    die the third time that this process reaches it
    GRAPHQUILT_CRASH_ONCE=path    die only if this file does not exist, and create it

The marker file lets a restarted process, which inherits the environment, survive. It also shows the test
that the point was reached.
"""

import itertools
import os
import signal
from collections import defaultdict
from pathlib import Path

_hits: defaultdict[str, "itertools.count[int]"] = defaultdict(lambda: itertools.count(1))


def crash_point(name: str) -> None:
    """Kill this process if the environment names this point. Otherwise do nothing."""
    # For tests alone, which gain a crash at an exact place; nothing was measured, and no journal entry covers
    # it. Off, because it kills the process.
    wanted, _, nth = os.environ.get("GRAPHQUILT_CRASH_AT", "").partition(":")
    if wanted != name or next(_hits[name]) < int(nth or 1):
        return
    if marker := os.environ.get("GRAPHQUILT_CRASH_ONCE"):
        try:
            Path(marker).touch(exist_ok=False)
        except FileExistsError:
            return
    os.kill(os.getpid(), signal.SIGKILL)
