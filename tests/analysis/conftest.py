import subprocess
import sys

import pytest


@pytest.fixture
def command():
    def command(*words, exit_code=0):
        done = subprocess.run(
            [sys.executable, "-m", "graphquilt", *map(str, words)],
            capture_output=True,
            text=True,
            check=False,
        )
        assert done.returncode == exit_code, done.stderr
        return done

    return command
