"""Every benchmark can be started through the one entry point, and is described on the one page."""

import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.__main__ import main, questions

ROOT = Path(__file__).parents[2]


@pytest.mark.parametrize("name", questions())
def test_a_benchmark_explains_itself_and_is_on_the_page(name, monkeypatch, capsys):
    monkeypatch.setattr(sys, "argv", ["benchmarks", name, "--help"])
    with pytest.raises(SystemExit) as ended:
        main()
    assert ended.value.code == 0
    assert questions()[name] in capsys.readouterr().out
    assert f"| `{name}` |" in (ROOT / "benchmarks/README.md").read_text()


def test_nightly_imports_nothing_of_graphquilt_so_that_it_can_time_any_version():
    script = "import sys; sys.modules['graphquilt'] = None; from benchmarks.__main__ import main; main()"
    subprocess.run(
        [sys.executable, "-c", script, "nightly", "--help"], cwd=ROOT, check=True, capture_output=True
    )
