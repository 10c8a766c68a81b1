"""A large export is written by child processes, with the same bytes and the same errors."""

import pytest

import graphquilt
from graphquilt import children
from graphquilt.errors import UsageError
from graphquilt.published.export import tasks
from graphquilt.published.export.formats import File
from graphquilt.runs.exporting import processes
from tests.published_runs import publish, random_nodes


def contents(folder):
    return {path.name: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.fixture
def run(tmp_path, monkeypatch):
    publish(tmp_path / "home", random_nodes(product=list(range(500)), term=list("abcdefgh")))
    with graphquilt.open(tmp_path / "home") as run:
        run.export(tmp_path / "threads")
        monkeypatch.setattr(processes, "NODES_PER_WRITER", 100)
        monkeypatch.setattr(processes, "usable_cores", lambda: 4)
        yield run


def test_the_children_write_every_file(run, tmp_path, monkeypatch):
    def perform_no_file(blobs, task, perform=tasks.perform):
        assert not isinstance(task.action, File)
        return perform(blobs, task)

    monkeypatch.setattr(tasks, "perform", perform_no_file)
    assert run.export(tmp_path / "children") == 508
    assert contents(tmp_path / "children") == contents(tmp_path / "threads")


def test_children_that_die_cost_only_time(run, tmp_path, monkeypatch):
    def start_and_kill(*arguments, start=children.start, **options):
        child, socket = start(*arguments, **options)
        child.kill()
        return child, socket

    monkeypatch.setattr(children, "start", start_and_kill)
    run.export(tmp_path / "children")
    assert contents(tmp_path / "children") == contents(tmp_path / "threads")


def test_an_error_in_a_child_reaches_the_user(run, tmp_path):
    max((tmp_path / "threads").glob("*.parquet")).write_bytes(b"cut short")
    with pytest.raises(UsageError, match="holds a damaged"):
        run.export(tmp_path / "threads")
