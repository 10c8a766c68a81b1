"""The command line, as a user has it."""

import json
import os
import subprocess
import sys
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import ClassVar

from tests.faults.history import Json

HANG_SECONDS = 300


class CommandError(Exception):
    pass


@dataclass(frozen=True)
class Commands:
    home: Path
    environment: Mapping[str, str] = field(default_factory=dict)
    url: str = ""
    """If the home is in a bucket. The folder then has only the nodes' disks and logs."""
    zones: int = field(default=0, kw_only=True)

    finishes_runs_alone: ClassVar[bool] = True
    """Whether a run goes on when its client dies."""

    @property
    def location(self) -> str:
        return self.url or str(self.home)

    def line(self, *arguments: object) -> list[str]:
        return [sys.executable, "-m", "graphquilt", *map(str, arguments), "--home", self.location]

    def start(self, *arguments: object) -> subprocess.Popen[str]:
        return subprocess.Popen(
            self.line(*arguments),
            env={**os.environ, **self.environment},
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )

    def attempt(self, *arguments: object, seconds: float = HANG_SECONDS) -> tuple[int | None, str, str]:
        """The exit code, or None if it had to be killed, then the output and the end of the errors."""
        with self.start(*arguments) as process:
            try:
                output, errors = process.communicate(timeout=seconds)
            except subprocess.TimeoutExpired:
                process.kill()
                return None, "", f"killed after {seconds:.1f} s"
        return process.returncode, output, errors[-600:].strip()

    def do(self, *arguments: object) -> str:
        code, output, errors = self.attempt(*arguments)
        if code != 0:
            raise CommandError(f"`{' '.join(map(str, arguments))}` exited with {code}: {errors}")
        return output

    def ask(self, *arguments: object) -> Json:
        return json.loads(self.do(*arguments, "--json"))

    def up(self) -> None:
        """Start every machine that is down."""
        zones = ["--zones", self.zones] if self.zones else []
        self.do("cluster", "up", "--workers", 4, "--stores", 2 * self.zones or 3, *zones)

    def down(self) -> None:
        self.do("cluster", "down")

    def for_readers(self, folder: Path) -> "Commands":
        self.do("cluster", "reader", folder)
        return replace(self, home=folder)

    def nodes(self) -> list[Json]:
        return self.ask("cluster", "status")["nodes"]

    def leaders(self) -> list[str]:
        return [node["name"] for node in self.nodes() if node["leader"] and node["up"] and not node["paused"]]
