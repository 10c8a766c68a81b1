"""The DAG's task, with a stand-in for Airflow."""

import runpy
import sys
from datetime import datetime
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from support.shapes import edge_table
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
    task = runpy.run_path(str(DAG))["run_and_export"]

    def night(day, run_type="scheduled"):
        context.update(logical_date=datetime(2026, 1, day, 1), dag_run=SimpleNamespace(run_type=run_type))
        return Path(task())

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
    assert (again.name, shoppers(again)) == ("2026-01-08-backfill", [5, 6, 7])
    assert airflow.cli.current() == "2026-01-08"
