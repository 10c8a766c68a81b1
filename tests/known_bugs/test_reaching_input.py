"""Rows of the input that reach the wrong user, and input that is swapped just after it was checked."""

# ruff: noqa: F811

import json
import os
import uuid
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from deltalake import DeltaTable, write_deltalake

from graphquilt import GraphquiltError
from graphquilt.inputs import delta_log
from graphquilt.inputs.files import open_local
from graphquilt.inputs.snapshot import count_rows
from graphquilt.paths import opened
from graphquilt.settings import InputSettings
from graphquilt.storage.transport.wire import READER
from tests.inputs.test_exact_conditions import EVENTS
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.storage.conftest import stores  # noqa: F401


@open_bug("jg2")
def test_a_clusters_reader_gets_no_copy_of_the_input(stores):
    ref = stores.client().put_sections("run-0123", [b"rows of the input"])
    with where_it_shows(pytest.fail.Exception), pytest.raises(GraphquiltError):
        stores.client(READER).read_sections([(ref, 0)])


@open_bug("jg5")
def test_a_checkpoint_that_comes_after_our_check_reaches_nothing_outside_its_table(tmp_path, monkeypatch):
    def check_and_then_swap(*arguments, check=delta_log.refuse_foreign_sidecars):
        check(*arguments)
        (log / f"{0:020}.checkpoint.{uuid.uuid4()}.json").write_text("\n".join(map(json.dumps, checkpoint)))

    write_deltalake(tmp_path / "private", EVENTS)
    DeltaTable(tmp_path / "private").create_checkpoint()
    foreign = next(tmp_path.glob("private/_delta_log/*.checkpoint.parquet"))
    [private_file] = tmp_path.glob("private/*.parquet")
    write_deltalake(tmp_path / "table", EVENTS)
    log = tmp_path / "table/_delta_log"
    actions = map(json.loads, (log / f"{0:020}.json").read_text().splitlines())
    checkpoint = [
        {"checkpointMetadata": {"version": 0}},
        *(each for each in actions if each.keys() & {"protocol", "metaData"}),
        {"sidecar": {"path": foreign.as_uri(), "sizeInBytes": foreign.stat().st_size, "modificationTime": 0}},
    ]
    monkeypatch.setattr(delta_log, "refuse_foreign_sidecars", check_and_then_swap)
    with pytest.raises(GraphquiltError) as refusal:
        count_rows(str(tmp_path / "table"), InputSettings())
    with where_it_shows():
        assert private_file.name not in str(refusal.value)


@open_bug("jg6")
def test_a_file_that_is_swapped_for_a_pipe_after_its_listing_hangs_nobody(tmp_path):
    (file := tmp_path / "edges.csv").write_text("src,dst\n1,2\n")
    listed = open_local(file, file.name, "edges")
    file.unlink()
    os.mkfifo(file)
    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(listed.read, 0, listed.size)
        has_ended = bool(wait([reading], 3).done)
        with opened(file, os.O_RDWR):  # A writer ends the wait.
            wait([reading])
    with where_it_shows():
        assert has_ended
