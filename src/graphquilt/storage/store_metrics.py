"""A storage node's Prometheus metrics, counted in memory that all its processes share."""

import mmap
import shutil
import threading
from collections.abc import Iterator
from pathlib import Path

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

_COUNTERS = {
    "requests": "Requests received.",
    "refusals": "Requests answered with an error.",
    "stored_bytes": "Bytes stored for clients.",
    "sent_bytes": "Bytes read for clients.",
    "rotten_copies": "Times that an audit found a corrupt copy.",
}
_SLOTS = {name: slot for slot, name in enumerate(_COUNTERS)}


class StoreMetrics:
    """A Prometheus collector. Create it before forking, since each process counts in its own shared row."""

    def __init__(self, data_dir: Path, processes: int) -> None:
        self.process = 0
        """Which row this process counts in."""
        self._data_dir = data_dir
        self._counts = memoryview(mmap.mmap(-1, 8 * processes * len(_COUNTERS))).cast("Q")
        self._lock = threading.Lock()

    def add(self, name: str, amount: int = 1) -> None:
        with self._lock:
            self._counts[self.process * len(_COUNTERS) + _SLOTS[name]] += amount

    def collect(self) -> Iterator[Metric]:
        for name, slot in _SLOTS.items():
            total = sum(self._counts[slot :: len(_COUNTERS)])
            yield CounterMetricFamily(f"graphquilt_store_{name}", _COUNTERS[name], total)
        if self._data_dir.exists():
            free = shutil.disk_usage(self._data_dir).free
            yield GaugeMetricFamily("graphquilt_store_free_bytes", "Room left on the disk.", free)
