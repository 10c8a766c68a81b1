"""The entry point of a worker's fork server: `python -m graphquilt.cluster.nursery HOME NAME`.

The code is in `task_processes.fork_server`. This module keeps its name because fault tests, including some
outside this repository, find task processes by looking for "cluster.nursery" in their command lines.
"""

import sys

from graphquilt.cluster.task_processes.fork_server import main

if __name__ == "__main__":
    main(*sys.argv[1:])
