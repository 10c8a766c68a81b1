"""Commands that start at once, in a process that has already imported the package.

A new process takes a second to start, and a small run is over in two. A command that is to race with a run
has to be quicker than that.
"""

import json
import os
import select
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from tests.faults.commands import HANG_SECONDS, Commands

SERVER = """
import contextlib, io, json, sys
from graphquilt.cli import main

for line in sys.stdin:
    sys.argv[1:], output, errors, code = json.loads(line), io.StringIO(), io.StringIO(), 0
    with contextlib.redirect_stdout(output), contextlib.redirect_stderr(errors):
        try:
            main()
        except SystemExit as end:
            code = end.code or 0
    print(json.dumps([code, output.getvalue(), errors.getvalue()[-600:].strip()]), flush=True)
"""


@dataclass(frozen=True)
class _WarmCommands(Commands):
    server: subprocess.Popen[str] = field(kw_only=True)

    def attempt(self, *arguments: object, seconds: float = HANG_SECONDS) -> tuple[int | None, str, str]:
        assert self.server.stdin
        assert self.server.stdout
        print(json.dumps([*map(str, arguments), "--home", self.location]), file=self.server.stdin, flush=True)
        if not select.select([self.server.stdout], [], [], seconds)[0]:
            self.server.kill()
            return None, "", f"killed after {seconds:.1f} s"
        code, output, errors = json.loads(self.server.stdout.readline())
        return code, output, errors


@contextmanager
def warm(commands: Commands) -> Iterator[Commands]:
    """For one thread."""
    environment = {**os.environ, **commands.environment}
    with subprocess.Popen(
        [sys.executable, "-c", SERVER],
        env=environment,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as server:
        try:
            yield _WarmCommands(commands.home, commands.environment, commands.url, server=server)
        finally:
            server.kill()
