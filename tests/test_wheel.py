"""A wheel that is built from the tree installs without any extra, and works."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
PROGRAM = """
import importlib.util, graphquilt

assert "site-packages" in graphquilt.__file__
assert not any(map(importlib.util.find_spec, ["deltalake", "pandas", "pyiceberg", "ray"]))
orders = graphquilt.Table("orders.csv", src="buyer", dst="item", src_type="shopper", dst_type="product")
run = graphquilt.embed(orders, home="home")
print(run.recommend("shopper", ["s0"], among="product", k=1, exclude=[["p0", "p1"]])[0][0].id)
"""


@pytest.mark.integration
def test_it_installs_alone_and_works(tmp_path):
    def call(*command, check=True):
        done = subprocess.run(command, cwd=tmp_path, text=True, capture_output=True)
        assert done.returncode == 0 or not check, done.stderr
        return done

    # A copy is built, since a build leaves files behind and would pick up those of an earlier one.
    shutil.copytree(ROOT / "src", tmp_path / "tree/src", ignore=shutil.ignore_patterns("*.egg-info", "__py*"))
    for name in ("pyproject.toml", "README.md", "LICENSE"):
        shutil.copy(ROOT / name, tmp_path / "tree")
    call(sys.executable, "-m", "venv", "venv")
    call("venv/bin/pip", "wheel", "--no-deps", "./tree")
    [wheel] = tmp_path.glob("*.whl")
    install = ["venv/bin/pip", "install", "--no-compile", "--constraint", ROOT / "requirements/run.txt"]
    call(*install, wheel)

    rows = [f"s{shopper},p{shopper % 2 * 3 + (shopper + k) % 3}" for shopper in range(30) for k in range(2)]
    (tmp_path / "orders.csv").write_text("\n".join(["buyer,item", *rows]))
    first = call("venv/bin/python", "-c", PROGRAM)
    assert first.stdout == "p2\n"
    assert first.stderr.count("compiling") == 1
    call("venv/bin/graphquilt", "export", "vectors", "--home=home")
    call("venv/bin/graphquilt", "demo", "--edges=2e4", "--keep=demo")
    assert "<svg" in (tmp_path / "demo/report.html").read_text()
