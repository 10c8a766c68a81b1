import subprocess
import sys


def test_numpy_is_not_loaded_before_the_command_has_limited_its_threads():
    subprocess.run(
        [sys.executable, "-c", "import sys, graphquilt; assert 'numpy' not in sys.modules"], check=True
    )
