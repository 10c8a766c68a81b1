"""The real commands of earlier releases, from this repository's history."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

COMMITS = {
    "0.2": "2985486",
    "0.3": "3bd8dba",
    "0.4": "6f955a3",
    "0.4-late": "9a4aec29",
    "0.5": "e68a9a18",
    "0.6": "f82213be",
}


class Release:
    def __init__(self, version: str, folder: Path) -> None:
        git = ["git", "-C", Path(__file__).parents[1], "archive", COMMITS[version], "src"]
        archive = subprocess.run(git, capture_output=True, check=False)
        if archive.returncode:
            pytest.skip(f"this checkout lacks the history of {version}")
        (folder := folder / f"release-{version}").mkdir()
        subprocess.run(["tar", "-x", "-C", folder], input=archive.stdout, check=True)
        self.path = str(folder / "src")

    def start(self, *words: object) -> subprocess.Popen[str]:
        """Python, with these arguments."""
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        line = [sys.executable, *map(str, words)]
        return subprocess.Popen(line, env=os.environ | {"PYTHONPATH": self.path}, text=True, **pipes)

    def command(self, home: object, *words: object) -> tuple[int, str]:
        process = self.start("-m", "graphquilt", *words, "--home", home)
        said, _ = process.communicate()
        return process.returncode, said
