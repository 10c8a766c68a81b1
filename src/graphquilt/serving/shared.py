"""The memory that the server's process shares with its workers. It has no name, so no cleaner can take it."""

import mmap
import os
from typing import Final

import numpy as np

BUCKET_SECONDS: Final = (0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0, 5.0)
_MOST_PATHS: Final = 16
_STATUSES: Final = 600


class Shared:
    """Each number has one writer. A worker has a *slot*, which it leaves to its successor."""

    def __init__(self, descriptor: int, workers: int) -> None:
        self.descriptor = descriptor
        requests = workers, _MOST_PATHS, _STATUSES
        layout = np.dtype(
            [
                ("edition", np.int64),
                ("up_to_date_at", np.float64),
                ("beats", np.int64, (workers,)),
                ("seconds", np.float64, requests),
                ("counts", np.int64, (*requests, len(BUCKET_SECONDS) + 1)),
            ]
        )
        os.ftruncate(descriptor, layout.itemsize)
        fields = np.frombuffer(mmap.mmap(descriptor, 0), layout).reshape(())
        self.edition = fields["edition"]
        """The number of the one that is served, or 0."""
        self.up_to_date_at = fields["up_to_date_at"]
        self.beats = fields["beats"]
        """By slot. A worker that is not paused keeps adding to its own."""
        self.seconds = fields["seconds"]
        """How long requests have taken, by slot, path and status."""
        self.counts = fields["counts"]
        """How many those were, by the same and by their bucket."""
