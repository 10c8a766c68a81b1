"""docs/promises.md stays true."""

import ast
import re
from pathlib import Path

from tests.faults.checker import PROMISES

ROOT = Path(__file__).parents[2]


def test_the_list_names_every_rule_and_only_tests_that_exist() -> None:
    named = set(re.findall(r"`(\w+)`", (ROOT / "docs/promises.md").read_text()))
    sources = "".join(path.read_text() for path in (ROOT / "tests").rglob("test_*.py"))

    assert {name for name in named if name.startswith("test_")} <= set(re.findall(r"def (test_\w+)", sources))
    assert {promise.__name__ for promise in PROMISES} <= named


def test_the_package_unpickles_nothing() -> None:
    """It imports no unpickler, and never lets NumPy use one."""
    for path in (ROOT / "src").rglob("*.py"):
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import | ast.ImportFrom):
                assert not re.search(r"pickle|marshal|shelve|joblib|dill", ast.unparse(node)), path
            elif isinstance(node, ast.keyword) and node.arg == "allow_pickle":
                assert ast.unparse(node.value) == "False", path
