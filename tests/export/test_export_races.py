"""However two exports to one place interleave, only one writes there, and `_SUCCESS` means it is whole."""

import itertools
import json
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext
from pathlib import Path

import pytest

import graphquilt
from graphquilt.errors import UsageError
from graphquilt.published import scan
from graphquilt.published.export import tasks
from graphquilt.published.export.places import Bucket, Folder
from graphquilt.runs.exporting.outputs import Outputs
from tests.export.looking import contents, exported_run
from tests.published_runs import publish, random_nodes


class Exporters:
    """Two runs. Their exports are NumPy arrays, so that both use the same names."""

    def __init__(self, home, runs, folder):
        self.home = home
        self.runs = runs
        self.truth = {}
        for name in runs:
            assert self.export(name, folder / name)
            self.truth[name] = contents(folder / name)

    def export(self, name, out, *, apart=False) -> bool:
        """Returns False if the place was taken by the other run. `apart`, it shares no lock with another."""
        try:
            with graphquilt.open(self.home, name) if apart else nullcontext(self.runs[name]) as run:
                run.export(out, format="npy")
        except UsageError as error:
            assert "holds the export of run" in str(error)
            return False
        return True

    def check(self, out):
        """The process might die at any moment, so the place must always be sound."""
        found = {name: data for name, data in contents(out).items() if not name.startswith(".")}
        if found:
            truth = self.truth[json.loads(found["_EXPORT"])["run_id"]]
            assert found == truth if "_SUCCESS" in found else found.items() < truth.items()


@pytest.fixture
def exporters(tmp_path, monkeypatch):
    """They use no threads, so that the order of their operations is fixed."""
    monkeypatch.setattr(
        tasks, "in_threads", lambda blobs: lambda some: [tasks.perform(blobs, task) for task in some]
    )
    with ExitStack() as stack:
        runs = {}
        for seed, name in enumerate("ab"):
            publish(tmp_path / "home", random_nodes(seed, product=[seed, 7]), name, shards=1)
            runs[name] = stack.enter_context(graphquilt.open(tmp_path / "home"))
        yield Exporters(tmp_path / "home", runs, tmp_path / "truth")


class Interleaver:
    """Runs something else just before the n-th request or file operation of an export."""

    def __init__(self, monkeypatch, home):
        """Not in the `home`, where the catalog's client holds a lock."""
        self.home = home
        self.countdown = -1
        self.meanwhile = None
        operations = {Bucket: ["_our_errors"], Path: ["hardlink_to", "unlink", "rglob", "exists", "open"]}
        for owner, names in operations.items():
            for name in names:
                monkeypatch.setattr(owner, name, self._wrapped(getattr(owner, name)))

    def _wrapped(self, operation):
        def wrapped(*arguments, **options):
            is_of_catalog = isinstance(arguments[0], Path) and arguments[0].is_relative_to(self.home)
            is_ours = threading.current_thread() is threading.main_thread()  # Another renews the runs' holds.
            if is_ours and not is_of_catalog:
                self.countdown -= 1
                if self.countdown == -1:
                    self.meanwhile()
            return operation(*arguments, **options)

        return wrapped


@pytest.mark.parametrize(("other", "apart"), [("a", False), ("a", True), ("b", False)])
def test_an_export_may_be_overtaken_at_any_step(exporters, place, monkeypatch, other, apart):
    interleaver = Interleaver(monkeypatch, exporters.home)
    for step in itertools.count():
        out = f"{place}/{step}"
        outcomes = []

        def overtake(out=out, outcomes=outcomes):
            exporters.check(out)
            outcomes.append((other, exporters.export(other, out, apart=apart)))
            exporters.check(out)

        interleaver.countdown = step
        interleaver.meanwhile = overtake
        outcomes.append(("a", exporters.export("a", out)))
        interleaver.countdown = -1
        [winner] = {name for name, succeeded in outcomes if succeeded}
        assert all(succeeded == (name == winner) for name, succeeded in outcomes)
        assert contents(out) == exporters.truth[winner]
        if len(outcomes) == 1:
            assert step > 20
            return


def test_of_many_exports_at_once_those_of_exactly_one_run_succeed(exporters, place):
    names = list("abababab")
    with ThreadPoolExecutor(len(names)) as pool:
        succeeded = list(pool.map(lambda name: exporters.export(name, place), names))
    winner = exported_run(place)
    assert succeeded == [name == winner for name in names]
    assert contents(place) == exporters.truth[winner]


def test_a_paused_writer_adds_nothing_to_a_folder_that_was_emptied_and_used_again(
    exporters, tmp_path, monkeypatch
):
    out = tmp_path / "out"
    batches = scan.batches

    def paused(*arguments):
        monkeypatch.setattr(scan, "batches", batches)
        shutil.rmtree(out)
        Outputs(exporters.runs["a"]._pin.ledger).abandon(str(out))
        exporters.runs["b"].export(out)
        return batches(*arguments)

    monkeypatch.setattr(scan, "batches", paused)
    assert not exporters.export("a", out)
    exporters.runs["b"].export(tmp_path / "calm")
    assert contents(out) == contents(tmp_path / "calm")


def test_the_partial_file_of_a_killed_writer_goes_when_the_export_is_finished(exporters, tmp_path):
    (out := tmp_path / "out").mkdir()
    (out / ".graphquilt-partial-0").write_text("half")
    assert exporters.export("a", out)
    assert contents(out) == exporters.truth["a"]


def test_partial_files_are_spared_until_even_the_mark_is_there(exporters, tmp_path, monkeypatch):
    """One of them may be the mark of another writer of the same export, which would then fail."""
    seen = []
    monkeypatch.setattr(Folder, "tidy", lambda place: seen.append(place.has("_SUCCESS")))
    assert exporters.export("a", tmp_path / "out")
    assert seen == [True]


def test_every_file_is_synced_before_success_is(exporters, tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    out = tmp_path / "out"
    assert exporters.export("a", out)
    before = synced[: synced.index((out / "_SUCCESS").stat().st_ino)]
    assert {path.stat().st_ino for path in out.rglob("*") if path.name != "_SUCCESS"} <= set(before)
