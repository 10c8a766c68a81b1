"""Machines with the same `CODE_VERSION` share a run, so the version must rise whenever the bits change."""

import json
import sys
import tempfile
from pathlib import Path

import numpy as np

from graphquilt.pipeline.plan import CODE_VERSION
from support.inprocess import prepare, run
from support.shapes import communities, edge_table, star, write_graph

PINNED = Path(__file__).with_name("digests.json")
HOW_TO_PIN = (
    "If the change is meant, raise CODE_VERSION in src/graphquilt/pipeline/plan/__init__.py, "
    "and run `python -m tests.pipeline.test_digests` to pin the new digests."
)


def digests(folder: Path) -> dict[str, str]:
    """Of a fresh run, and of the next two nights. Each has a few more edges and nodes.

    Last comes a fresh run of a graph without times, in many partitions and shards.
    """
    edges = np.hstack([communities(2000), star(2100)])
    times = np.arange(edges.shape[1]).astype("datetime64[m]").astype("datetime64[s]")
    found, previous = {"code_version": CODE_VERSION}, None
    for night, count in {"fresh": -150, "continued": -80, "third": None}.items():
        graph = write_graph(
            folder / night, edge_table(edges[0, :count], edges[1, :count], time=times[:count])
        )
        done = run(*prepare(graph, folder / "blobs", previous, partitions=4))
        [found[night]] = done.facts("write_manifest", "digest")
        previous = done.manifest

    graph = write_graph(folder / "untimed", edge_table(edges[0], edges[1]))
    done = run(*prepare(graph, folder / "blobs", partitions=16, task_memory_gib=0.002))
    [found["untimed"]] = done.facts("write_manifest", "digest")
    return found


def test_the_digests_are_those_of_this_code_version(tmp_path):
    assert digests(tmp_path) == json.loads(PINNED.read_text()), HOW_TO_PIN


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        now = digests(Path(scratch))
    before = json.loads(PINNED.read_text())
    if now != before and before["code_version"] == CODE_VERSION:
        sys.exit(f"The digests have changed, but CODE_VERSION is still {CODE_VERSION}. Raise it first.")
    PINNED.write_text(json.dumps(now, indent=2) + "\n")
