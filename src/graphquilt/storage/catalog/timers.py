"""How long something has waited, by what leaders have seen pass. No machine's wall clock ends a wait.

timers/NAME  the seconds counted so far for each that waits, and when that was

A leader counts from the last one's look if it has the same boot, and so the same monotonic clock. Otherwise
a cluster counts nothing, since it is seldom without a leader. A folder or a bucket has none between nights,
and each night may be a new machine's. So there the clock of the store is believed, but for only half a wait.
"""

import time
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from pydantic import BaseModel

from graphquilt.storage.catalog import ABSENT, Catalog, Entry


class Look(NamedTuple):
    boot: str
    since_boot: float
    by_the_store: float


class _Counts(BaseModel):
    look: Look
    seconds: dict[str, float]


def _look(catalog: Catalog) -> Look:
    boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return Look(boot, time.clock_gettime(time.CLOCK_BOOTTIME), getattr(catalog, "store_time", 0.0))


def overdue(catalog: Catalog, name: str, waiting: Mapping[str, Entry], hours: float) -> set[str]:
    """Those keys that have waited so long, from the first call that found them at their revision."""
    if not (waiting and hours):
        return set(waiting)
    limit, entry = hours * 3600, catalog.get(key := f"timers/{name}")
    now = _look(catalog)
    last = _Counts.model_validate_json(entry.value) if entry else _Counts(look=now, seconds={})
    if now.boot == last.look.boot:
        passed = now.since_boot - last.look.since_boot
    else:
        passed = min(now.by_the_store - last.look.by_the_store, limit / 2)
    timers = {f"{each} {found.revision}": each for each, found in waiting.items()}
    seconds = {
        timer: min(last.seconds[timer] + max(passed, 0), limit) if timer in last.seconds else 0
        for timer in timers
    }
    if seconds != last.seconds or now.boot != last.look.boot:
        put = {key: _Counts(look=now, seconds=seconds).model_dump_json().encode()}
        catalog.commit(expect={key: entry.revision if entry else ABSENT}, put=put)
    return {each for timer, each in timers.items() if seconds[timer] >= limit}
