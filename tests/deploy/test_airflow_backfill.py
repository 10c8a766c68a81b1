"""The DAGs' tasks, with a stand-in for Airflow."""

import runpy
import subprocess
import sys
from contextlib import closing
from datetime import datetime
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from graphquilt.runs.ledger import Ledger
from support.shapes import edge_table
from tests.faults.commands import Commands as RealCommands
from tests.local_cluster import eventually
from tests.runs.commands import Commands

DAG = Path(__file__).parents[2] / "deploy/airflow/graphquilt_nightly.py"


class AirflowFailError(Exception):
    pass


@pytest.fixture
def airflow(tmp_path, monkeypatch):
    """Its `night` runs the task, and returns the place of the export."""
    cli = Commands(tmp_path)
    (command := tmp_path / "graphquilt").write_text(f'#!/bin/sh\n{sys.executable} -m graphquilt "$@"\n')
    command.chmod(0o755)
    variables = {"graphquilt_command": str(command), "graphquilt_home": cli.home.location}
    variables |= {"graphquilt_graphs": f"{tmp_path}/graphs/", "graphquilt_exports": f"{tmp_path}/exports/"}
    context = {}
    sdk = SimpleNamespace(
        Variable=SimpleNamespace(get=lambda name, default=None: variables.get(name, default)),
        dag=lambda **_: lambda _: lambda: None,
        task=lambda **_: lambda function: function,
        get_current_context=lambda: context,
    )
    monkeypatch.setitem(sys.modules, "airflow.sdk", sdk)
    exceptions = SimpleNamespace(AirflowFailException=AirflowFailError)
    monkeypatch.setitem(sys.modules, "airflow.sdk.exceptions", exceptions)
    tasks = runpy.run_path(str(DAG))

    def night(day, run_type="scheduled"):
        context.update(logical_date=datetime(2026, 1, day, 1), dag_run=SimpleNamespace(run_type=run_type))
        return Path(tasks["run_and_export"]())

    def hour(day, hour):
        context.update(logical_date=datetime(2026, 1, day, hour, 15))
        export = tasks["night_or_refresh"]()
        return export and Path(export)

    return SimpleNamespace(cli=cli, variables=variables, night=night, hour=hour)


def shoppers(export):
    assert (export / "_SUCCESS").exists()
    table = pq.read_table(export)
    return sorted(table["id"].filter(pc.equal(table["type"], "shopper")).to_pylist())


def write(folder, days, **columns):
    """One shopper for each day, whose id it is."""
    folder.mkdir(parents=True)
    edges = edge_table(days, [100] * len(days), src_type="shopper", dst_type="product", **columns)
    pq.write_table(edges, folder / "0.parquet")


def test_a_night_that_is_backfilled_does_not_replace_a_later_one(airflow, tmp_path):
    for day in (6, 1):
        write(tmp_path / f"graphs/2026-01-0{day}", [day])
        assert shoppers(airflow.night(day)) == [day]
    assert airflow.cli.current() == "2026-01-06"
    assert airflow.cli.status("2026-01-01")["backfill"]
    with pytest.raises(AirflowFailError, match="The input or a setting is wrong"):
        airflow.night(7)


def test_a_lake_is_read_up_to_the_night_and_a_night_may_be_made_again(airflow, tmp_path):
    days = np.arange(1, 10)
    write(tmp_path / "graphs", days, time=np.datetime64("2025-12-31") + days)
    airflow.variables["graphquilt_window"] = "3d"
    assert shoppers(airflow.night(8)) == [5, 6, 7]
    again = airflow.night(8, "backfill")
    assert (again.name, shoppers(again)) == ("2026-01-08-backfill", [5, 6, 7])
    assert airflow.cli.current() == "2026-01-08"


@pytest.fixture
def lake(airflow, tmp_path):
    """Shopper N buys in the Nth hour of the year. Calling this starts another scheduler's `--incremental`."""
    hours = np.arange(24 * 9)
    write(tmp_path / "graphs", hours, time=np.datetime64("2026-01-01T00:30:00") + 3600 * hours)
    airflow.variables["graphquilt_window"] = "90d"
    words = "run", tmp_path / "graphs", "--window=90d", "--incremental", "--run-id"
    return partial(RealCommands(airflow.cli.home.path).start, *words)


def last_hour(export):
    day, hour = divmod(shoppers(export)[-1] + 1, 24)
    return day + 1, hour


def crash(monkeypatch, where, task, *when):
    with monkeypatch.context() as once, pytest.raises(subprocess.CalledProcessError):
        once.setenv("GRAPHQUILT_CRASH_AT", where)
        task(*when)


def test_with_hourly_refreshes_each_day_has_a_night_that_is_current_and_exported(airflow, lake, monkeypatch):
    def night(day, hour):
        export = airflow.hour(day, hour)
        assert (last_hour(export), airflow.cli.current()) == ((day, hour), export.name)

    def refresh(day, hour):
        assert airflow.hour(day, hour) is None
        assert airflow.cli.current() == f"2026-01-0{day}T{hour:02}00"

    night(5, 0)
    refresh(5, 23)

    crash(monkeypatch, "before-publication", airflow.hour, 6, 0)
    night(6, 0)
    crash(monkeypatch, "before-committing-step", airflow.hour, 6, 1)
    refresh(6, 1)
    assert last_hour(airflow.hour(6, 0)) == (6, 0), "someone has cleared the night's task"

    crash(monkeypatch, "before-committing-step", airflow.hour, 6, 23)
    refresh(6, 23)  # It has run into the next day, so Airflow skips the hour of midnight.
    night(7, 1)
    assert airflow.hour(7, 0) is None

    crash(monkeypatch, "before-publication", airflow.hour, 8, 0)  # It is left running, and is not retried.
    night(8, 1)
    refresh(8, 2)
    assert airflow.cli.status()["night"] == "2026-01-08T0100"


def test_a_night_queues_behind_an_incremental_night_that_is_still_under_way(airflow, lake):
    airflow.hour(5, 0)
    refresh = lake("2026-01-05T2300", "--reread")
    with closing(airflow.cli.home.catalog()) as catalog:
        eventually(lambda: Ledger(catalog).stored("2026-01-05T2300"))
    assert last_hour(airflow.hour(6, 0)) == (6, 0)
    airflow.cli.finish(refresh)
    night = airflow.cli.status()
    assert (night["run_id"], night["continues"]) == ("2026-01-06T0000", "2026-01-05T2300")


def test_another_schedulers_steps_neither_hold_nor_stretch_the_night(airflow, lake):
    airflow.night(5)
    airflow.cli.finish(lake("2026-01-06T0100"))
    assert airflow.cli.status()["night"] == "2026-01-05"
    assert (last_hour(airflow.night(6)), airflow.cli.current()) == ((6, 0), "2026-01-06")


def test_the_nightly_dag_is_exported_beside_another_schedulers_nights(airflow, lake, monkeypatch):
    airflow.night(5)
    airflow.cli.finish(lake("2026-01-06T0100", "--reread"))
    assert (last_hour(airflow.night(6)), airflow.cli.current()) == ((6, 1), "2026-01-06")

    crash(monkeypatch, "before-publication", airflow.night, 7)
    airflow.cli.finish(lake("2026-01-07T0200", "--reread"))
    assert (last_hour(airflow.night(7)), airflow.cli.current()) == ((7, 0), "2026-01-07T0200")


def test_so_it_is_beside_one_that_has_no_date(airflow, lake):
    airflow.night(5)
    airflow.cli.finish(lake("refresh", "--until=2026-01-06T01:00", "--reread"))
    assert (last_hour(airflow.night(6)), airflow.cli.current()) == ((6, 1), "2026-01-06")
