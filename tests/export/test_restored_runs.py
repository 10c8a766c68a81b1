"""A run that was under way in a backup is resumed by repeating its command."""

import os
import subprocess
import sys

from tests.export.looking import contents
from tests.export.test_stamps import command


def test_a_run_that_is_resumed_in_a_restored_home_may_have_been_exported(tmp_path):
    (orders := tmp_path / "orders.csv").write_text("src,dst\n1,2\n")
    backup, place = tmp_path / "backup", tmp_path / "place"
    words = "run", orders, "--run-id", "night", "--export", place, "--workers=1", "--home"
    crashing = os.environ | {"GRAPHQUILT_CRASH_AT": "before-publication"}
    line = [sys.executable, "-m", "graphquilt", *words, tmp_path / "home"]
    assert subprocess.run(line, env=crashing, check=False).returncode
    assert command("backup", backup, "--home", tmp_path / "home").exit_code == 0
    exported = []
    for home in (tmp_path / "first", tmp_path / "second"):
        assert command("restore", backup, "--home", home).exit_code == 0
        assert command(*words, home).exit_code == 0
        exported.append(contents(str(place)))
    assert exported[0] == exported[1]
