"""Operators tell incompatible builds apart by the version, and look it up in the changelog."""

import tomllib
from pathlib import Path

ROOT = Path(__file__).parent.parent


def test_the_version_is_the_latest_that_the_changelog_names():
    version = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]
    headings = [line for line in (ROOT / "CHANGELOG.md").read_text().splitlines() if line.startswith("## ")]
    assert next(each for each in headings if each != "## Unreleased") == f"## {version}"
