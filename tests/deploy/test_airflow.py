"""The DAG in deploy/airflow, under a real Airflow, which scripts/setup gives an environment of its own."""

import os
import subprocess
import sys
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from tests.runs.commands import Commands

pytestmark = pytest.mark.integration

ROOT = Path(__file__).parents[2]
RECORDING_COMMAND = """#!/bin/sh
{python} -m graphquilt "$@"
code=$?
[ "$1" = run ] && echo $code >>{tries}
exit $code
"""


class Airflow:
    def __init__(self, folder):
        self.graphs = folder / "graphs"
        self.exports = folder / "exports"
        self.cli = Commands(folder)
        self._tries = folder / "tries"
        command = folder / "graphquilt"
        command.write_text(RECORDING_COMMAND.format(python=sys.executable, tries=self._tries))
        command.chmod(0o755)
        self._environment = os.environ | {
            "AIRFLOW_HOME": str(folder / "airflow"),
            "AIRFLOW__CORE__DAGS_FOLDER": str(ROOT / "deploy/airflow"),
            "AIRFLOW__CORE__LOAD_EXAMPLES": "false",
            "AIRFLOW_VAR_GRAPHQUILT_COMMAND": str(command),
            "AIRFLOW_VAR_GRAPHQUILT_GRAPHS": str(self.graphs),
            "AIRFLOW_VAR_GRAPHQUILT_HOME": self.cli.home.location,
            "AIRFLOW_VAR_GRAPHQUILT_EXPORTS": str(self.exports),
        }
        self.cli.home.path.mkdir(exist_ok=True)
        with (self.cli.home.path / "graphquilt.toml").open("a") as settings:
            settings.write(f'\n[[output]]\nname = "all"\nkind = "vectors"\nto = "{self.exports}/{{run}}"\n')
        assert self._call("db", "migrate") == 0

    def night(self, date, **environment):
        """Whether the DAG succeeded, and the exit code of each try."""
        self._tries.write_text("")
        has_succeeded = self._call("dags", "test", "graphquilt_nightly", date, **environment) == 0
        return has_succeeded, [int(code) for code in self._tries.read_text().split()]

    def _call(self, *words, **environment):
        command = [ROOT / ".venv/airflow/bin/airflow", *words]
        return subprocess.run(command, env=self._environment | environment, check=False).returncode


def test_a_crash_is_retried_and_resumes_but_a_held_or_missing_night_is_not(tmp_path):
    airflow = Airflow(tmp_path)
    cli = airflow.cli
    cli.call("synth", airflow.graphs / "2027-01-02", "--edges", 50_000)
    cli.call("synth", airflow.graphs / "2027-01-03", "--edges", 10_000)

    crash = {"GRAPHQUILT_CRASH_AT": "before-publication", "GRAPHQUILT_CRASH_ONCE": str(tmp_path / "crashed")}
    assert airflow.night("2027-01-02", **crash) == (True, [137, 0])
    assert {count for task, count in cli.starts("2027-01-02").items() if task.step == "train"} == {1}
    assert pq.read_table(airflow.exports / "2027-01-02").num_rows == cli.status()["nodes"]

    assert airflow.night("2027-01-03") == (False, [3])
    assert airflow.night("2027-01-04") == (False, [2])

    cli.call("synth", airflow.graphs / "2027-01-01", "--edges", 10_000)
    assert airflow.night("2027-01-01") == (True, [0])
    assert (airflow.exports / "2027-01-01/_SUCCESS").exists()
    assert cli.current() == "2027-01-02"
