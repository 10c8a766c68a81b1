"""The DAG's task, with a stand-in for Airflow."""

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
    cli.home.path.mkdir(exist_ok=True)
    with (cli.home.path / "graphquilt.toml").open("a") as settings:
        settings.write(f'\n[[output]]\nname = "all"\nkind = "vectors"\nto = "{tmp_path}/exports/{{run}}"\n')

    def night(day, run_type="scheduled", begun=1):
        dag_run = SimpleNamespace(run_type=run_type, start_date=datetime(2026, 2, begun))
        context.update(logical_date=datetime(2026, 1, day, 1), dag_run=dag_run)
        return tmp_path / "exports" / tasks["night"]()

    return SimpleNamespace(cli=cli, variables=variables, night=night)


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
    assert (again.name, shoppers(again)) == ("2026-01-08-backfill-20260201T000000", [5, 6, 7])
    assert airflow.cli.current() == "2026-01-08"


def test_a_night_may_be_backfilled_again_once_late_rows_have_come(airflow, tmp_path):
    write(tmp_path / "graphs/2026-01-01", [1])
    assert shoppers(airflow.night(1, "backfill")) == [1]
    write(tmp_path / "graphs/2026-01-01/late", [2])
    assert shoppers(airflow.night(1, "backfill", begun=2)) == [1, 2]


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


def test_a_retry_finishes_the_night_and_its_output(airflow, lake, monkeypatch):
    for day, point in (5, "before-publication"), (6, "after-publication"), (7, "before-marking-export"):
        crash(monkeypatch, point, airflow.night, day)
        export = airflow.night(day)
        assert (last_hour(export), airflow.cli.current()) == ((day, 0), export.name)
    assert last_hour(airflow.night(6)) == (6, 0), "someone has cleared the night's task"
    assert airflow.cli.current() == "2026-01-07"


def test_a_night_queues_behind_an_incremental_night_that_is_still_under_way(airflow, lake):
    airflow.night(5)
    refresh = lake("2026-01-05T2300", "--reread")
    with closing(airflow.cli.home.catalog()) as catalog:
        eventually(lambda: Ledger(catalog).stored("2026-01-05T2300"))
    assert last_hour(airflow.night(6)) == (6, 0)
    airflow.cli.finish(refresh)
    night = airflow.cli.status()
    assert (night["run_id"], night["continues"]) == ("2026-01-06", "2026-01-05T2300")


def test_another_schedulers_steps_neither_hold_nor_stretch_the_night(airflow, lake):
    airflow.night(5)
    airflow.cli.finish(lake("2026-01-06T0100"))
    assert airflow.cli.status()["night"] == "2026-01-05"
    assert (last_hour(airflow.night(6)), airflow.cli.current()) == ((6, 0), "2026-01-06")


def test_a_night_that_another_schedulers_has_overtaken_is_a_backfill(airflow, lake, tmp_path):
    airflow.night(5)
    airflow.cli.finish(lake("2026-01-06T0100", "--reread"))
    assert (last_hour(airflow.night(6)), airflow.cli.current()) == ((6, 0), "2026-01-06T0100")
    assert last_hour(tmp_path / "exports/2026-01-06T0100") == (6, 1)
