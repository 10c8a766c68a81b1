import subprocess
import sys

import pytest


def graphquilt(*arguments, cwd):
    command = [sys.executable, "-m", "graphquilt", *arguments]
    return subprocess.run(command, cwd=cwd, capture_output=True, text=True, check=False)


def test_a_graph_is_generated_stored_listed_and_removed(tmp_path):
    assert graphquilt("synth", "market", "--edges=5e3", "--night=1", cwd=tmp_path).returncode == 0
    assert "2 files" in graphquilt("upload", "market", "store://a", "--home=h", cwd=tmp_path).stdout
    graphquilt("synth", "store://b", "--edges=5e3", "--part=1/2", "--home=h", cwd=tmp_path)
    listed = graphquilt("graphs", "--home=h", "--remove=store://a", cwd=tmp_path).stdout
    assert listed == "store://b is incomplete: it lacks 1 part(s), among them 0/2\n"


@pytest.mark.parametrize(
    ("arguments", "complaint"),
    [
        (["out", "--hub-type=cat"], "hub_type"),
        (["store://a"], "--home"),
        (["store://a", "--part=2/2"], "--part"),
    ],
)
def test_a_mistake_is_named(tmp_path, arguments, complaint):
    result = graphquilt("synth", *arguments, cwd=tmp_path)
    assert result.returncode == 2
    assert complaint in result.stderr
