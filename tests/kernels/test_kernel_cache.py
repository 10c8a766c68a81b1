"""Kernels work when neither the installation nor the user's home directory can be written."""

import os
import subprocess
import sys

import pytest

PROGRAM = """
from graphquilt.kernels.compiling import kernel

@kernel("int64(int64)")
def double(number):
    return 2 * number

assert double(21) == 42
print("loaded" if double.stats.cache_hits else "compiled")
"""


@pytest.fixture
def fallback(tmp_path):
    (tmp_path / "tmp").mkdir()
    return tmp_path / "tmp" / f"graphquilt-kernels-{os.geteuid()}"


@pytest.fixture
def start(tmp_path, fallback):
    """Permissions do not stop root, so a plain file stands wherever Numba would make a folder."""
    (tmp_path / "program.py").write_text(PROGRAM)
    blocked = tmp_path / "__pycache__"
    blocked.touch()
    places = dict.fromkeys(["HOME", "XDG_CACHE_HOME", "NUMBA_CACHE_DIR"], str(blocked))
    environment = os.environ | places | {"TMPDIR": str(fallback.parent)}
    command = [sys.executable, tmp_path / "program.py"]
    return lambda: subprocess.check_output(command, env=environment, text=True).strip()


def test_machine_code_is_kept_in_a_private_temporary_folder(start, fallback):
    assert [start(), start()] == ["compiled", "loaded"]
    assert fallback.stat().st_mode & 0o777 == 0o700


@pytest.mark.parametrize("flaw", ["open to others", "a link", "in an unprotected folder"])
def test_a_folder_that_someone_else_could_fill_is_not_used(start, fallback, tmp_path, flaw):
    if flaw == "a link":
        (tmp_path / "elsewhere").mkdir(mode=0o700)
        fallback.symlink_to(tmp_path / "elsewhere")
    else:
        fallback.mkdir(mode=0o700)
        (fallback if flaw == "open to others" else fallback.parent).chmod(0o777)
    assert start() == "compiled"
    assert not any(fallback.iterdir())
