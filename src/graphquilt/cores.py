"""How many cores this process can keep busy."""

import math
import os
from contextlib import suppress
from pathlib import Path
from typing import Final

CGROUP: Final = Path("/sys/fs/cgroup")
"""A container sees its own cgroup here."""
_QUOTA_FILES: Final = (["cpu.max"], ["cpu/cpu.cfs_quota_us", "cpu/cpu.cfs_period_us"])
"""Where cgroups of version 2, and of version 1, give a quota and its period."""


def usable_cores() -> int:
    """The cores that this process may run on, or fewer if its container has a CPU quota."""
    cores = len(os.sched_getaffinity(0))
    for files in _QUOTA_FILES:
        with suppress(OSError):
            quota, period = " ".join((CGROUP / file).read_text() for file in files).split()
            if quota.isdigit():  # With no quota it is "max" or "-1".
                cores = min(cores, math.ceil(int(quota) / int(period)))
    return cores
