"""Lets the nemesis step the wall clock of one node's Python processes, or of all the commands.

STEPPED_CLOCKS names a folder. A symbolic link there, named for the node or `client`, has the offset in
seconds as its target, since a link is written and read in one call.
"""

import os
import re
import sys
import time


def node_name():
    names = (word for word in sys.orig_argv if re.fullmatch(r"(catalog|coordinator|store|worker)-\d+", word))
    return next(names, "client")


def install(folder):
    link = f"{folder}/{node_name()}"
    true_time, true_time_ns = time.time, time.time_ns

    def offset():
        try:
            return int(os.readlink(link))  # noqa: PTH115  (It is called far too often for pathlib.)
        except OSError:
            return 0

    time.time = lambda: true_time() + offset()
    time.time_ns = lambda: true_time_ns() + offset() * 10**9
