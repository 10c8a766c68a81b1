"""A 128-d vector for every node of a huge typed graph.

with graphquilt.open(home) as run:
    run.vectors("product", [17, 42])
"""

import os
from typing import TYPE_CHECKING

from graphquilt.errors import GraphquiltError, UnavailableError, UnknownNodeError, UsageError

if TYPE_CHECKING:
    from graphquilt.reading.run import Run

__all__ = ["GraphquiltError", "UnavailableError", "UnknownNodeError", "UsageError", "open"]


def open(home: str | os.PathLike[str], run: str | None = None) -> "Run":
    """Open the run with this ID, or else the current one. The reader stays on that run until it is closed."""
    from graphquilt.reading.run import Run  # Imported late, since few of our processes read vectors.

    return Run(home, run)
