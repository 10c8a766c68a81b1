"""Importing this loads what a fork server does. `shared_fork_server` forks from the process that has."""

import tests.shared_fork_server  # noqa: F401
from graphquilt.cluster import fork_server

fork_server.load()
