"""A reader that can take no hold keeps its run: in a folder while it is open, and in a bucket for a time."""

import json
import subprocess
import sys
import tempfile
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest

from graphquilt import reader
from graphquilt.errors import AccessDeniedError
from graphquilt.home import Home
from graphquilt.runs import ledger
from graphquilt.runs.retention import clean_up
from graphquilt.storage.holds import Holds
from tests.published_runs import publish, random_nodes
from tests.runs.commands import Commands

AS_NOBODY = """
import graphquilt, os, sys
graphquilt.open(sys.argv[1]).close()  # Our own files may be closed to another user.
if os.geteuid() == 0:
    os.setgid(65534)
    os.setuid(65534)
else:
    os.system(f"chmod -R a-w {sys.argv[1]}")
print(graphquilt.open(sys.argv[1]).vectors("shopper", [3]).shape)
"""


def test_it_opens_a_run_in_a_folder():
    with tempfile.TemporaryDirectory(dir="/tmp") as home:
        publish(Path(home), random_nodes(shopper=range(10)))
        subprocess.run(["chmod", "-R", "a+rX", home], check=True)
        assert subprocess.check_output([sys.executable, "-c", AS_NOBODY, home], text=True) == "(1, 128)\n"


def test_its_run_stays_in_a_folder_until_it_is_closed(nights, monkeypatch):
    nights.publish("a")
    with monkeypatch.context() as patch:
        patch.setattr(Holds, "take", Mock(side_effect=AccessDeniedError("no")))
        pin = reader.Pin(nights.folder / "home", None)
    with closing(pin):
        nights.publish("b", "c")
        assert nights.clean_up(keep=1) == ["a", "c"]
    assert nights.clean_up(keep=1) == ["c"]


def test_in_a_bucket_a_burst_of_runs_does_not_push_out_the_one_that_was_just_current(tmp_path, s3_url):
    cli = Commands(tmp_path, Home(s3_url))
    for run_id in "abcd":
        cli.run(run_id, "--fresh")
    assert [run["run_id"] for run in json.loads(cli.call("runs", "--json"))["runs"]] == list("abcd")


@pytest.mark.parametrize("hours_later", [25, -25])
def test_a_replaced_run_goes_when_its_time_is_up(nights, monkeypatch, hours_later):
    def kept():
        clean_up(nights.ledger, nights.blobs, nights.fence, keep_runs=1, keep_hours=24)
        return [run.id for run in nights.ledger.runs()]

    nights.publish("a", "b")
    assert kept() == ["a", "b"]
    then = ledger._now() + hours_later * 3600
    monkeypatch.setattr(ledger, "_now", lambda: then)
    assert kept() == ["b"]
    assert not nights.ledger.catalog.scan("replaced/")
