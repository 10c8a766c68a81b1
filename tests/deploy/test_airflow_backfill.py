"""The DAG's task, with a stand-in for Airflow."""

import runpy
import sys
from datetime import datetime
from pathlib import Path
from types import SimpleNamespace

import pytest

from tests.runs.commands import Commands, toy_environment

DAG = Path(__file__).parents[2] / "deploy/airflow/graphquilt_nightly.py"


class AirflowFailError(Exception):
    pass


def test_a_night_that_is_backfilled_does_not_replace_a_later_one(tmp_path, monkeypatch):
    cli = Commands(tmp_path)
    (command := tmp_path / "graphquilt").write_text(f'#!/bin/sh\n{sys.executable} -m graphquilt "$@"\n')
    command.chmod(0o755)
    variables = {"graphquilt_command": str(command), "graphquilt_home": cli.home.location}
    variables |= {"graphquilt_graphs": f"{tmp_path}/", "graphquilt_exports": f"{tmp_path}/exports/"}
    sdk = SimpleNamespace(
        Variable=SimpleNamespace(get=lambda name, default=None: variables.get(name, default)),
        dag=lambda **_: lambda _: lambda: None,
        task=lambda **_: lambda function: function,
        get_current_context=lambda: {"logical_date": datetime.fromisoformat("2027-01-01")},
    )
    monkeypatch.setitem(sys.modules, "airflow.sdk", sdk)
    exceptions = SimpleNamespace(AirflowFailException=AirflowFailError)
    monkeypatch.setitem(sys.modules, "airflow.sdk.exceptions", exceptions)
    for name, value in toy_environment().items():
        monkeypatch.setenv(name, value)
    dag = runpy.run_path(str(DAG))
    (tmp_path / "2027-01-01").mkdir()
    (tmp_path / "2027-01-01/edges.csv").write_text("src,dst\n1,2\n")

    cli.run("2027-01-06")
    with pytest.raises(AirflowFailError, match="this one is older"):
        dag["run_and_export"]()
    assert cli.current() == "2027-01-06"
    dag["refuse_old_night"](str(command), f"--home={cli.home.location}", "2027-01-07")
    dag["refuse_old_night"](str(command), f"--home={tmp_path}/new", "2027-01-01")
