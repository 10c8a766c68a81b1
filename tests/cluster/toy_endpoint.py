"""A supervisor's server with toy answers: CREDENTIALS GATE. Its standard input is the socket that listens.

Each answer is its number. One to a request that says `wait` waits until the file GATE exists.
"""

import itertools
import socket
import sys
import time
from pathlib import Path

from graphquilt.cluster.endpoint import Endpoint, Reply, Request
from graphquilt.home import Credentials


def answer(request: Request) -> Reply:
    number = next(numbers)
    if b"wait" in request.body:
        gate.with_name(f"begun-{number}").touch()
        while not gate.exists():
            time.sleep(0.01)
    return Reply(200, b"%d" % number, lasts=600 * (b"hint" in request.body))


if __name__ == "__main__":
    numbers, gate = itertools.count(1), Path(sys.argv[2])
    Endpoint(socket.socket(fileno=0), Credentials(Path(sys.argv[1])), answer).serve()
