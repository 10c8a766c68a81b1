"""What the DAGs in deploy/airflow ask of the command. The home is real, and Airflow is a stand-in."""

import json
import runpy
import subprocess
import sys
from datetime import UTC, datetime
from pathlib import Path
from subprocess import CalledProcessError
from unittest.mock import Mock

import numpy as np
import pytest

from support.shapes import edge_table, write_graph
from tests.runs.commands import Commands


@pytest.fixture
def at(tmp_path, monkeypatch):
    """Runs the hourly task, which returns the place of its export if it made a night."""
    cli, hours = Commands(tmp_path), np.arange(24 * 9)
    times = np.datetime64("2026-01-01", "s") + 3600 * hours
    write_graph(tmp_path / "lake", edge_table(hours, -1 - hours % 3, time=times))
    variables = {
        "graphquilt_command": str(Path(sys.executable).with_name("graphquilt")),
        "graphquilt_graphs": str(tmp_path / "lake"),
        "graphquilt_home": cli.home.location,
        "graphquilt_exports": str(tmp_path / "exports"),
        "graphquilt_window": "14d",
    }
    airflow = Mock(task=lambda **_: lambda work: work)
    airflow.Variable.get = lambda name, **given: variables.get(name, given.get("default"))
    for module in ("airflow", "airflow.sdk", "airflow.sdk.exceptions"):
        monkeypatch.setitem(sys.modules, module, airflow)
    dags = runpy.run_path(Path(__file__).parents[2] / "deploy/airflow/graphquilt_nightly.py")

    def at(day, hour, year=2026):
        airflow.get_current_context.return_value = {"logical_date": datetime(year, 1, day, hour, tzinfo=UTC)}
        return dags["night_or_refresh"]()

    return at


def test_the_hourly_dag_makes_another_night_if_the_days_night_was_rolled_back(at, tmp_path):
    assert at(6, 23)
    assert at(7, 0)
    cli = Commands(tmp_path)
    cli.call("rollback", "--home", cli.home.location)
    assert at(7, 1)
    assert (tmp_path / "exports/2026-01-07T0100/_SUCCESS").exists()


def crashed(at, monkeypatch, point, *time):
    with monkeypatch.context() as patch:
        patch.setenv("GRAPHQUILT_CRASH_AT", point)
        with pytest.raises(CalledProcessError):
            at(*time)


def test_a_dead_run_with_the_wrong_year_stops_no_hour(at, monkeypatch):
    assert at(6, 23)
    with monkeypatch.context() as patch:
        get = sys.modules["airflow"].Variable.get
        patch.setattr(
            sys.modules["airflow"].Variable,
            "get",
            lambda name, **given: "99999d" if name == "graphquilt_window" else get(name, **given),
        )
        crashed(at, monkeypatch, "before-publication", 7, 0, 2096)
    assert at(7, 0)


def test_no_refresh_follows_a_night_that_lacks_its_export(at, monkeypatch):
    crashed(at, monkeypatch, "after-publication", 7, 0)
    assert at(7, 1)
    assert not at(7, 2)


def test_a_refresh_is_repeated_as_one_though_it_has_been_exported_since(at, monkeypatch):
    assert at(7, 0)
    assert not at(7, 1)
    ask = subprocess.check_output

    def with_an_export(words):
        """As a cluster of our own records one that a reader asks for."""
        status = json.loads(ask(words))
        return json.dumps(
            status | {"exports": [*status["exports"], {"with_run": False, "state": "complete"}]}
        )

    monkeypatch.setattr(subprocess, "check_output", with_an_export)
    assert not at(7, 1)
