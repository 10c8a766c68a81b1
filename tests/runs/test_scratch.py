"""Scratch, the cache and the temporary folder: what is left there, who can read it, and if it is lost."""

import logging
import os
import shutil
from contextlib import closing
from pathlib import Path

import graphquilt
from graphquilt import logs
from graphquilt.dataflow.tasks import Output, Result
from graphquilt.driver.backlog import Backlog
from graphquilt.home import Home
from graphquilt.home.guest import guest_blobs, invite
from graphquilt.runs import caches
from graphquilt.runs.keepers import sweep_local_scratch
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import TaskId
from graphquilt.settings import RunSettings
from tests.driver.bench import ref, step
from tests.driver.fakes import MemoryBlobs, toy_run
from tests.published_runs import publish, random_nodes
from tests.runs.test_cache import ROWS, Lake, night


def test_a_driver_on_dask_sweeps_the_scratch_that_an_embedded_run_left_in_the_home(tmp_path):
    home, space = Home(tmp_path), "run-0-parse.scratch"
    with closing(home.blobs()) as embedded:
        embedded.put_sections(space, [b"ids and edges"])
        with closing(guest_blobs(invite(home), here=None, catalog_identity=home.catalog_identity)) as on_dask:
            on_dask.sweep(space)
        assert space not in embedded.spaces()


def test_scratch_stays_private_after_the_temporary_folder_was_emptied(s3_url, request):
    umask = os.umask(0o022)
    request.addfinalizer(lambda: os.umask(umask))
    home = Home(s3_url)
    with closing(home.blobs(here="local")) as blobs:
        shutil.rmtree(home.path)
        blob = blobs.put_sections("run-0-parse.scratch", [b"ids and edges"])
    [file] = home.path.parent.rglob(blob.digest)
    folders = [folder for folder in file.parents if home.path.parent in folder.parents]
    assert any(path.stat().st_mode & 0o077 == 0 for path in (file, *folders))


def test_a_table_leaves_no_copy_of_its_run_in_the_temporary_folder(s3_url, tmp_path):
    record = publish(s3_url, random_nodes(shopper=list(range(100)), product=list(range(100))))
    with graphquilt.open(s3_url) as run:
        run.recommend_all("shopper", among="product", out=tmp_path / "lists", workers=1)
    assert (tmp_path / "lists" / "_SUCCESS").exists()
    assert list(Home(s3_url).path.glob(f"scratch/{record.space}*/*")) == []


def test_a_log_on_a_full_disk_fails_no_command(capsys):
    with logs.diverted_to(Path("/dev/full")):
        logging.getLogger("graphquilt").error("a line for which there is no room")
    assert not capsys.readouterr().err


def test_a_night_is_published_though_the_cache_is_lost_after_its_last_task(tmp_path, monkeypatch):
    monkeypatch.setattr("graphquilt.inputs.splits.split_rows", lambda _: ROWS)
    lake, home = Lake(tmp_path / "lake", seed=0), tmp_path / "home"
    night(lake, home)
    lake._add(lake.today, lake._rows(lake.today, 10))

    def leave_after_a_loss(*arguments, leave=caches.leave):
        for file in home.glob("blobs/*.cache/*"):
            file.unlink(missing_ok=True)
        return leave(*arguments)

    monkeypatch.setattr(caches, "leave", leave_after_a_loss)
    assert night(lake, home).manifest


def test_low_disk_repeats_no_step_before_a_checkpoint_that_it_keeps():
    run = toy_run(MemoryBlobs(), 1)
    run = run.changed(spec=run.spec.model_copy(update={"settings": RunSettings(low_disk=True)}))
    plan = [
        step("x", 1, checkpointed={"out": "z"}),
        step("y", 1, reads_all=(Output("x", "out"),)),
        step("z", 1, reads_all=(Output("y", "out"),)),
    ]
    backlog = Backlog(run, plan)
    backlog.always_keeps_checkpoints = True
    for name in "xy":
        backlog.finish(TaskId(name, 0), Result(blobs={"out": ref(name)}))
    backlog.free(at_once=True)
    backlog.lose([ref("y")])
    assert backlog.steps["y"].due
    assert not backlog.steps["x"].due


def test_a_machine_sweeps_its_scratch_of_runs_that_have_ended_elsewhere(s3_url):
    nodes, home = random_nodes(product=[1, 2]), Home(s3_url)
    ended, failed = publish(s3_url, nodes, "ended"), publish(s3_url, nodes, "failed", state="failed")
    with closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
        for space in ended.space, failed.space, "run-erased":
            blobs.put_sections(f"{space}-parse.scratch", [b"ids and edges"])
        sweep_local_scratch(Ledger(catalog), blobs)
        assert blobs.scratch.spaces() == {f"{failed.space}-parse.scratch"}
