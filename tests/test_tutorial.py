"""The tutorial and the demo, as a newcomer would run them."""

import os
import re
import subprocess
import sys
from pathlib import Path

import graphquilt

TUTORIAL = Path(__file__).parents[1] / "docs/tutorial.md"
ENVIRONMENT = os.environ | {"PYTHON": sys.executable, "PYTHONPATH": str(Path(graphquilt.__file__).parents[1])}
SHELL = 'graphquilt() { "$PYTHON" -m graphquilt "$@"; }\n'


def run(language: str, code: str, folder: Path) -> str:
    command = {"python": [sys.executable, "-c", code], "sh": ["sh", "-ec", SHELL + code]}[language]
    done = subprocess.run(command, cwd=folder, env=ENVIRONMENT, capture_output=True, text=True, check=False)
    assert done.returncode == 0, f"{code}\n{done.stdout}\n{done.stderr}"
    return done.stdout


def test_every_example_in_the_tutorial_runs(tmp_path):
    examples = re.findall(r"^```(\w*)\n(.*?)^```$", TUTORIAL.read_text(), re.DOTALL | re.MULTILINE)
    printed = "".join(run(language, code, tmp_path) for language, code in examples)
    assert len(re.findall(r"\tproduct\tcamping-", printed)) == 10
    assert len(re.findall(r"\tproduct\tbaking-", printed)) == 3
    assert len(re.findall(r"\tproduct\tcycling-", printed)) == 3
    with graphquilt.open(tmp_path / "home") as current:
        assert current.id == "monday"


def test_the_demo_scores_a_run_and_keeps_its_report(tmp_path):
    printed = run("sh", "graphquilt demo --edges 2e5 --keep .", tmp_path)
    assert float(re.search(r"^community +([\d.]+)", printed, re.MULTILINE)[1]) > 0.8
    assert "fraud ring 0" in printed
    page = (tmp_path / "report.html").read_text()
    for heading in ("Partition sizes", "Alignment error", "Before and after", "Scores", "Quality by degree"):
        assert f"<h2>{heading}" in page
