"""The README, the tutorial and the guides, as a newcomer would run them.

Fenced `python` and `sh` blocks are run in order, and a `text` block shows what the one before it prints.
`python -m tests.test_pages` writes those afresh.
"""

import contextlib
import io
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

import graphquilt

ROOT = Path(__file__).parents[1]
PAGES = ("README.md", "docs/tutorial.md", "docs/recommendation.md", "docs/fraud.md", "docs/dated-lake.md")
EXAMPLE = re.compile(
    r"^```(?P<language>python|sh)\n(?P<code>.*?)^```\n(?:\n```text\n(?P<output>.*?)^```\n)?",
    re.DOTALL | re.MULTILINE,
)
ENVIRONMENT = os.environ | {"PYTHON": sys.executable, "PYTHONPATH": str(Path(graphquilt.__file__).parents[1])}
SHELL = 'graphquilt() { "$PYTHON" -m graphquilt "$@"; }\n'


def run_in_a_shell(code: str) -> str:
    command = ["sh", "-ec", SHELL + code]
    done = subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True, check=False)
    assert done.returncode == 0, f"{code}\n{done.stdout}\n{done.stderr}"
    return done.stdout


def run_in_python(code: str, names: dict) -> str:
    with contextlib.redirect_stdout(io.StringIO()) as printed:
        exec(code, names)
    return printed.getvalue()


def rerun(page: str, folder: Path) -> str:
    """Run a page's examples, and return the page with what they print now."""
    names = {}

    def run(example: re.Match) -> str:
        code = example["code"]
        printed = run_in_a_shell(code) if example["language"] == "sh" else run_in_python(code, names)
        if example["output"] is None:
            return example[0]
        lines = "".join(line.rstrip() + "\n" for line in printed.splitlines())
        return f"```{example['language']}\n{code}```\n\n```text\n{lines}```\n"

    shutil.copytree(ROOT / "examples", folder / "examples", dirs_exist_ok=True)
    with contextlib.chdir(folder):
        return EXAMPLE.sub(run, (ROOT / page).read_text())


def outputs(text: str) -> str:
    return "".join(example["output"] or "" for example in EXAMPLE.finditer(text))


def figures(text: str) -> list[float]:
    return [float(figure) for figure in re.findall(r"-?\d+\.\d+", text)]


def check(page: str, folder: Path, *, tolerance: float) -> str:
    """Return what the page prints. Its figures may move a little with the method, and ties may swap."""
    shown = outputs((ROOT / page).read_text())
    printed = outputs(rerun(page, folder))
    assert len(printed.splitlines()) == len(shown.splitlines()), printed
    assert figures(printed) == pytest.approx(figures(shown), abs=tolerance), printed
    return printed


def test_the_readme_recommends_from_each_customers_own_aisle(tmp_path):
    printed = check("README.md", tmp_path, tolerance=0.2)
    assert len(re.findall(" 1 .* (sleeping-bag|lantern|cooler|hammock|compass|flask|tarp) ", printed)) == 3
    assert len(re.findall(" 2 .* (yeast|butter|whisk|sugar|scales|vanilla|apron) ", printed)) == 3


def test_the_readme_is_short():
    readme = (ROOT / "README.md").read_text()
    assert len(readme.split()) < 1000
    others = [section for section in readme.split("\n## ") if not section.startswith("Known issues")]
    assert len("\n## ".join(others).split()) < 900


def test_every_example_in_the_tutorial_runs(tmp_path):
    rerun("README.md", tmp_path)  # A newcomer comes from there, in the same folder.
    printed = check("docs/tutorial.md", tmp_path, tolerance=0.2)
    assert (
        len(
            re.findall(
                r"\tproduct\t(sleeping-bag|stove|lantern|mat|cooler|hammock|compass|flask|tarp)", printed
            )
        )
        == 3
    )
    assert (
        len(re.findall(r"\tproduct\t(yeast|butter|whisk|sugar|loaf-tin|scales|vanilla|sieve|apron)", printed))
        == 3
    )
    assert "[('product', 50), ('shopper', 300)]" in printed
    with graphquilt.open(tmp_path / "home") as current:
        assert current.id == "monday"


def test_the_guide_to_recommendations_has_the_scores_that_it_shows(tmp_path):
    printed = check("docs/recommendation.md", tmp_path, tolerance=0.3)
    shown = outputs((ROOT / "docs/recommendation.md").read_text())
    assert figures(printed)[-4:] == pytest.approx(figures(shown)[-4:], abs=0.015), printed


def test_the_guide_to_fraud_has_the_scores_that_it_shows(tmp_path):
    check("docs/fraud.md", tmp_path, tolerance=0.1)


def test_the_guide_to_a_dated_lake_exports_every_night(tmp_path):
    printed = check("docs/dated-lake.md", tmp_path, tolerance=0)
    assert printed == outputs((ROOT / "docs/dated-lake.md").read_text())
    assert len(list(tmp_path.glob("exports/*/_SUCCESS"))) == 6


def test_the_demo_scores_a_run_and_keeps_its_report(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    printed = run_in_a_shell("graphquilt demo --edges 2e5 --keep .")
    assert float(re.search(r"^community +([\d.]+)", printed, re.MULTILINE)[1]) > 0.8
    assert "fraud ring 0" in printed
    page = (tmp_path / "report.html").read_text()
    for heading in (
        "Partition sizes",
        "Alignment error",
        "How well it recommends",
        "Scores",
        "Quality by degree",
    ):
        assert f"<h2>{heading}" in page


if __name__ == "__main__":
    for name in sys.argv[1:] or PAGES:
        with tempfile.TemporaryDirectory() as scratch:
            (ROOT / name).write_text(rerun(name, Path(scratch)))
