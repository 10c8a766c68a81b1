import os
import subprocess
import sys
from pathlib import Path

PROGRAM = """
from graphquilt.crashpoints import crash_point
for lap in range(3):
    crash_point("here")
    print(lap, end="", flush=True)
"""


def laps(**environment: str) -> str:
    command = [sys.executable, "-c", PROGRAM]
    return subprocess.run(command, env=os.environ | environment, capture_output=True, text=True).stdout


def test_a_process_dies_only_at_the_point_and_the_hit_that_are_named() -> None:
    assert laps() == laps(GRAPHQUILT_CRASH_AT="elsewhere") == "012"
    assert laps(GRAPHQUILT_CRASH_AT="here") == ""
    assert laps(GRAPHQUILT_CRASH_AT="here:3") == "01"


def test_a_marker_lets_the_restarted_process_survive(tmp_path: Path) -> None:
    once = {"GRAPHQUILT_CRASH_AT": "here", "GRAPHQUILT_CRASH_ONCE": str(tmp_path / "crashed")}
    assert [laps(**once), laps(**once)] == ["", "012"]
