"""Fixtures for runs of the toy pipeline on a real cluster."""

import pytest

from tests.runs.commands import Commands, toy_environment


@pytest.fixture
def gate(tmp_path):
    """The toy's stitching waits until this file exists."""
    return tmp_path / "go"


@pytest.fixture
def cli(idle_cluster, tmp_path, gate, monkeypatch):
    for name, value in {**toy_environment(), "TOY_STITCH_AFTER": str(gate)}.items():
        monkeypatch.setenv(name, value)
    return Commands(tmp_path, idle_cluster.home)
