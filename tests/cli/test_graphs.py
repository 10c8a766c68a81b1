import json
import shutil
import subprocess
import sys
from unittest.mock import Mock

import pytest

from graphquilt.cli.graphs import _describe
from graphquilt.errors import BlobUnreachedError
from graphquilt.storage.object_stores import locate


def graphquilt(*arguments, cwd):
    command = [sys.executable, "-m", "graphquilt", *arguments]
    return subprocess.run(command, cwd=cwd, capture_output=True, text=True, check=False)


def test_a_graph_is_generated_stored_listed_and_removed(tmp_path, monkeypatch):
    assert graphquilt("synth", "market", "--edges=5e3", "--night=1", cwd=tmp_path).returncode == 0
    assert "2 files" in graphquilt("upload", "market", "store://a", "--home=h", cwd=tmp_path).stdout
    monkeypatch.setenv("GRAPHQUILT_HOME", "h")
    graphquilt("synth", "store://b", "--edges=5e3", "--part=1/2", cwd=tmp_path)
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


def test_a_folder_s3_and_storage_give_the_same_vectors(tmp_path, s3_url):
    graphquilt("synth", "market", "--edges=2e4", cwd=tmp_path)
    graphquilt("synth", "store://market", "--edges=2e4", "--home=h", cwd=tmp_path)
    store, prefix = locate(s3_url)
    for path in tmp_path.glob("market/*/*.parquet"):
        store.put(f"{prefix}/{path.parent.name}/{path.name}", path.read_bytes())
    digests = set()
    for source in ("market", "store://market", s3_url):
        result = graphquilt("run", source, "--home=h", "--fresh", "--workers=2", cwd=tmp_path)
        assert result.returncode == 0, result.stderr
        digests.add(json.loads(graphquilt("status", "--json", "--home=h", cwd=tmp_path).stdout)["digest"])
    assert len(digests) == 1


def test_a_graph_that_is_lost_is_named_among_the_others(tmp_path):
    (tmp_path / "edges.csv").write_text("src,dst\n1,2\n")
    graphquilt("upload", "edges.csv", "store://a", "--home=h", cwd=tmp_path)
    for space in tmp_path.glob("h/blobs/*/"):
        shutil.rmtree(space)
    graphquilt("upload", "edges.csv", "store://z", "--home=h", cwd=tmp_path)
    lost, sound = graphquilt("graphs", "--home=h", cwd=tmp_path).stdout.splitlines()
    assert lost.startswith("store://a is lost") and sound.startswith("store://z: 1 files")


def test_a_graph_whose_stores_are_down_is_not_called_lost():
    stored = Mock(**{"files.side_effect": BlobUnreachedError(["digest"], unreached=["store-1"])})
    assert "no answer came" in (line := _describe(stored, "store://a")) and "lost" not in line
