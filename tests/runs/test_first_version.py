"""A home of version 0.1 cannot be read, and is refused."""

import shutil
import tarfile
from pathlib import Path

import pytest
from typer.testing import CliRunner

from graphquilt.cli import app
from graphquilt.errors import UsageError
from graphquilt.runs.ledger import run_key

FIXTURE = Path(__file__).parents[1] / "fixtures/catalog-0.1.tar.xz"


@pytest.mark.parametrize(
    "command", [["status"], ["verify"], ["export", "out"], ["run", "edges.csv"], ["upgrade"]], ids=str
)
def test_a_folder_of_the_first_version_is_refused_and_left_as_it_is(tmp_path, monkeypatch, command):
    monkeypatch.chdir(tmp_path)
    Path("edges.csv").write_text("src,dst\n1,2\n")
    Path("home").mkdir()
    with tarfile.open(FIXTURE) as archive, Path("home/catalog.sqlite").open("wb") as file:
        shutil.copyfileobj(archive.extractfile("catalog.sqlite"), file)
    before = Path("home/catalog.sqlite").read_bytes()
    error = CliRunner().invoke(app, [*command, "--home", "home"]).exception
    assert isinstance(error, UsageError) and "graphquilt 0.1" in str(error)
    assert Path("home/catalog.sqlite").read_bytes() == before


def test_a_record_of_the_first_version_is_refused_in_any_catalog(nights):
    record = nights.submit("old").model_dump_json(exclude={"terms"})
    nights.ledger.catalog.commit(expect={}, put={run_key("old"): record.encode()})
    with pytest.raises(UsageError, match="start a new home"):
        nights.ledger.runs()
